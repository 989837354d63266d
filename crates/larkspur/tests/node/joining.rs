//! A wiped device with a separate signer joins by snapshot, while a compromised peer lies to it and its Basalt server is pruned.

use api::{ClientError, ErrorCode, Event, JoinStage, PageQuery, State, Status, SyncState};
use basalt::control::Condition;
use lab::cluster::NodeId;
use primitives::Seq;

use crate::network::{Network, TIMEOUT, eventually};

const WIPED: NodeId = NodeId::Device(0);
const LIAR: NodeId = NodeId::Device(1);

async fn until_ready(network: &Network, holds: impl Fn(&Status) -> bool) -> Status {
    let client = network.cluster.client(WIPED).unwrap();
    let is_good = |it: &Status| it.sync_state == SyncState::Ready && holds(it);
    eventually("the device is ready", async || client.status().await.ok().filter(is_good)).await
}

fn restart(network: &mut Network, fetches_no_old_blocks: bool) {
    network.cluster.kill(WIPED).unwrap();
    network.reconfigure(WIPED, |config| config.faults.fetches_no_old_blocks = fetches_no_old_blocks);
    network.cluster.restart(WIPED).unwrap();
}

/// Waits until the node puts `call` off for lack of old blocks, or answers it truly, which `call` must then say.
async fn is_not_denied(call: impl AsyncFn() -> Result<bool, ClientError>) {
    let outcome = async || match call().await {
        Ok(is_true) => Some(is_true),
        Err(ClientError::Api(error)) if error.message.contains("old blocks") => {
            Some(error.retryable && error.code == ErrorCode::NotReady)
        }
        Err(error) => (!error.is_retryable()).then_some(false),
    };
    assert!(eventually("the node answers, or names its lack", outcome).await);
}

/// Pays a withdrawal, and goes on until that lies below a snapshot which a wiped node must use.
async fn age(network: &mut Network) {
    // The books look a little way back from each election, and must stay clear of what will be pruned.
    network.cluster.basalt().mine(30).await.unwrap();
    network.still_pays_through(WIPED).await;
    // A snapshot holds the withdrawals of its last two epochs, and must lie below a buried payout.
    let paid_in = until_ready(network, |_| true).await.office;
    until_ready(network, |it| it.office.0 >= paid_in.0 + 6).await;
    network.cluster.basalt().mine(chain::BURIED_DEPTH).await.unwrap();
    // No replay can now finish, however short this history is.
    let first_kept = network.cluster.genesis().basalt.height.0 + 1;
    network.cluster.basalt().play(Condition::PrunedBelow(first_kept)).await.unwrap();
}

#[tokio::test]
async fn a_wiped_signer_and_its_node_join_by_snapshot_and_deny_nothing_of_the_past() {
    let mut network = Network::with_separate_signers_and_epochs_of(40).await;
    age(&mut network).await;
    let (client, old) = (network.cluster.client(WIPED).unwrap().clone(), network.withdrawal());
    network.cluster.compromise(LIAR).unwrap();
    network.cluster.faults_in_force().await;

    network.cluster.kill(WIPED).unwrap();
    network.cluster.wipe(WIPED).unwrap();
    restart(&mut network, true);
    let joining = until_ready(&network, |_| true).await.joining.unwrap();

    assert_eq!(joining.stage, JoinStage::Backfilling);
    assert!(network.log(WIPED).contains("fetching a snapshot"));
    let metrics = network.cluster.operator_port(WIPED).unwrap().metrics().await.unwrap();
    assert!(metrics.contains(&format!("larkspur_missing_old_blocks {}", joining.total)));
    // An operator who wipes one node after another waits for this.
    network.cluster.basalt().play(Condition::Healthy).await.unwrap();
    let port = network.cluster.operator_port(WIPED).unwrap().url().to_owned();
    let readiness = async || reqwest::get(format!("{port}/readyz")).await.ok()?.text().await.ok();
    let names_the_lack =
        async || readiness().await.filter(|it| it.contains("still fetching old blocks") || it == "ready\n");
    assert_ne!(eventually("only the old blocks are missing", names_the_lack).await, "ready\n");
    is_not_denied(async || Ok(client.request(old.id()).await?.is_some())).await;
    is_not_denied(async || Ok(client.requests(vec![old.id()]).await?[0].is_some())).await;
    is_not_denied(async || Ok(client.submit(&old).await?.id == old.id())).await;
    is_not_denied(async || Ok(client.withdrawal(Seq::ZERO).await?.is_some())).await;
    is_not_denied(async || Ok(client.withdrawals(PageQuery::default()).await?.items.len() == 1)).await;
    is_not_denied(async || client.blocks(PageQuery::default()).await.map(|_| false)).await;
    is_not_denied(async || client.raw_seals(PageQuery::default()).await.map(|_| false)).await;
    let open = async || client.events(Some("0-0-0".parse().unwrap())).await.ok();
    let mut stream = eventually("a stream opens", open).await;
    let names_the_lack = async {
        while let Event::Status(status) = stream.next().await.unwrap().unwrap() {
            if status.reason.is_some_and(|it| it.contains("old blocks")) {
                return status.sync_state;
            }
        }
        panic!("the stream has passed over the old withdrawal");
    };
    assert_eq!(tokio::time::timeout(TIMEOUT, names_the_lack).await, Ok(SyncState::CatchingUp));

    restart(&mut network, false);
    until_ready(&network, |it| it.joining.is_none()).await;
    eventually("it passes /readyz", async || readiness().await.filter(|it| it == "ready\n")).await;
    let status = eventually("the node knows the request", async || client.request(old.id()).await.ok()).await;
    assert!(status.is_some_and(|it| it.state >= State::Paid));

    // Every seal and every payout now needs the signer that has joined.
    network.cluster.kill(LIAR).unwrap();
    let office = until_ready(&network, |_| true).await.office;
    let after = until_ready(&network, |it| it.office > office).await.basalt_height.unwrap();
    eventually("a payout is mined", async || client.waypoints(after.0.into()).await.ok()?.items.pop()).await;
    assert_eq!(network.cluster.crashes(), []);
}

#[tokio::test]
async fn a_healed_partition_stays_healed_and_the_cookie_stays_good_when_a_join_starts_the_node_over() {
    let mut network = Network::with_epochs_of(40).await;
    age(&mut network).await;
    let others = Vec::from_iter(network.cluster.nodes().filter(|&it| it != WIPED));
    network.cluster.partition(vec![others, vec![WIPED]]).unwrap();
    network.cluster.faults_in_force().await;
    network.cluster.kill(WIPED).unwrap();
    network.cluster.wipe(WIPED).unwrap();
    network.cluster.restart(WIPED).unwrap();
    let client = network.cluster.client(WIPED).unwrap().clone();
    eventually("the node runs", async || client.status().await.ok()).await;
    let cookie_file = network.file(WIPED, "data").join(api::COOKIE_FILE);
    let cookie = std::fs::read(&cookie_file).unwrap();

    network.cluster.heal().unwrap();

    until_ready(&network, |_| true).await;
    assert!(network.log(WIPED).contains("joined by snapshot"));
    assert_eq!(std::fs::read(&cookie_file).unwrap(), cookie);
}

#[tokio::test]
async fn a_node_that_could_not_store_its_snapshot_joins_once_it_can() {
    let mut network = Network::with_epochs_of(40).await;
    age(&mut network).await;
    let others = Vec::from_iter(network.cluster.nodes().filter(|&it| it != WIPED));
    network.cluster.partition(vec![others, vec![WIPED]]).unwrap();
    network.cluster.faults_in_force().await;
    network.cluster.kill(WIPED).unwrap();
    network.cluster.wipe(WIPED).unwrap();
    network.cluster.restart(WIPED).unwrap();
    let client = network.cluster.client(WIPED).unwrap().clone();
    eventually("the node runs", async || client.status().await.ok()).await;
    // Every chunk is first written under this name, so none can be, as on a full disk.
    std::fs::create_dir(network.file(WIPED, "data/store.joining/chunk.new")).unwrap();

    network.cluster.heal().unwrap();

    until_ready(&network, |_| true).await;
    let log = network.log(WIPED);
    assert!(log.contains("cannot join by snapshot") && log.contains("joined by snapshot"));
}

#[tokio::test]
async fn a_signer_that_joins_and_prunes_fetches_the_blocks_that_its_node_has_missed() {
    let mut network = Network::with_separate_signers_and_epochs_of(40).await;
    network.cluster.basalt().mine(30).await.unwrap();
    network.still_pays_through(WIPED).await;
    let left = until_ready(&network, |_| true).await;
    network.cluster.kill(WIPED).unwrap();
    let other = network.cluster.client(LIAR).unwrap().clone();
    let is_later = |it: &Status| it.office.0 >= left.office.0 + 7;
    eventually("seven epochs pass", async || other.status().await.ok().filter(is_later)).await;
    network.cluster.basalt().mine(chain::BURIED_DEPTH).await.unwrap();
    let first_kept = network.cluster.genesis().basalt.height.0 + 1;
    network.cluster.basalt().play(Condition::PrunedBelow(first_kept)).await.unwrap();
    std::fs::remove_dir_all(network.config(WIPED).signer.unwrap().data_dir.join("store")).unwrap();
    network.reconfigure(WIPED, |config| {
        config.prune = true;
        config.api.iter_mut().for_each(|api| api.index = false);
    });

    network.cluster.restart(WIPED).unwrap();

    assert_eq!(until_ready(&network, is_later).await.pruned, None, "the node has lost no block");
}
