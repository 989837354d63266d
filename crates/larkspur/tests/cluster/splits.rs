//! A split in which each side grows past depth 12 by itself.

use api::{ErrorCode, PageQuery, State};
use chain::{Request, SAVED_DEPTH};
use lab::cluster::NodeId;
use lab::evidence::Evidence;
use primitives::{Height, Sats};

use crate::stage::{Play, Stage, devices, pools};

/// Pool 0 has 70% of the weight.
fn two_pools() -> Play {
    Play { pools: vec![vec![0.07; 10], vec![0.03; 10]], ..Play::default() }
}

/// Cuts `side` off, and returns the last height that the two sides share.
async fn split(stage: &mut Stage, side: &[NodeId]) -> Height {
    stage.stop_mining().await;
    stage.faults().partition(vec![Vec::new(), side.to_vec()]).unwrap();
    stage.cluster().faults_in_force().await;
    stage.status().await.tip.height
}

/// Requests that are sent once, to one node. Nobody but the network can save them from a reorg.
async fn send_once(stage: &Stage, node: NodeId, nonces: std::ops::Range<u64>) -> Vec<Request> {
    let (network, secret) = (stage.cluster().genesis().hash(), stage.cluster().keyring().bystander());
    let requests: Vec<_> =
        nonces.map(|nonce| Request::transfer(network, &secret, nonce, secret.key(), Sats(1))).collect();
    for request in &requests {
        stage.ask(async || stage.api(node).relay(request).await).await;
    }
    requests
}

/// Waits until `node` has a withdrawal and all of `requests` far past depth 12.
async fn until_deep(stage: &Stage, node: NodeId, requests: &[Request]) -> Height {
    let api = stage.api(node);
    let height = stage
        .until_at(node, "a withdrawal is recorded", |status| status.withdrawals.recorded > 0)
        .await
        .tip
        .height;
    for request in requests {
        // A side that is out of touch with the federation shows its blocks, and looks up no request.
        let is_deep = async || {
            let blocks = api
                .even_if_behind()
                .blocks(PageQuery { from: Some(1), limit: Some(api::MAX_PAGE) })
                .await
                .ok()?
                .items;
            let mut deep =
                blocks.iter().rev().skip(2 * SAVED_DEPTH as usize).flat_map(|block| &block.requests);
            deep.any(|recorded| recorded.id == request.id()).then_some(())
        };
        stage.until("a request is deep", is_deep).await;
    }
    stage
        .until_at(node, "the side grows", |status| status.tip.height > height.plus(2 * SAVED_DEPTH))
        .await
        .tip
        .height
}

/// "Saved" is never taken back, so a node that does not say it now never did.
async fn assert_nothing_is_saved(stage: &Stage, side: &[NodeId], fork: Height) {
    for &node in side {
        let status = stage.api(node).status().await.unwrap();
        assert!(status.sealed.height <= fork && status.withdrawals.saved == 0, "{node}: {status:#?}");
        // One that knows it is cut off declines to answer.
        match stage.api(node).withdrawals(PageQuery::starting_at(0)).await {
            Ok(page) => assert!(page.items.iter().all(|it| it.state < State::Saved), "{node}"),
            Err(error) => assert_eq!(error.code(), Some(ErrorCode::NotReady), "{node}: {error}"),
        }
    }
}

async fn heal(stage: &mut Stage, sent_once: &[Request]) {
    stage.faults().heal().unwrap();
    for request in sent_once {
        let is_saved =
            async || stage.witness().request(request.id()).await.ok()?.filter(|it| it.state == State::Saved);
        stage.until("a request from the split is saved", is_saved).await;
    }
    stage.pays_in_the_next_block().await;
}

/// The lab's check has already counted the withdrawals.
fn assert_recorded_once(evidence: &Evidence, requests: &[Request]) {
    for request in requests {
        let recorded = evidence.records.larkspur.iter().flat_map(|block| &block.requests);
        assert_eq!(recorded.filter(|recorded| recorded.id == request.id()).count(), 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_side_with_both_quorums_says_saved_and_it_prevails_over_a_longer_chain() {
    let mut stage = Stage::open(two_pools()).await;
    let minority = [devices(11..15), pools([1])].concat();
    let fork = split(&mut stage, &minority).await;
    stage.set_hashrates(&[(0, 0.6), (1, 2.0)]).await;

    let sent_once = send_once(&stage, NodeId::Producer(1), 0..5).await;
    stage.withdraw_through(40, &pools([0, 1])).await;
    stage.withdraw(40);
    until_deep(&stage, NodeId::Producer(1), &sent_once).await;
    until_deep(&stage, NodeId::Producer(0), &[]).await;
    stage.until_status("the majority saves and pays", |status| status.withdrawals.accepted > 0).await;
    let is_longer = async || {
        let (sealed, rival) =
            (stage.status().await.tip, stage.api(NodeId::Producer(1)).status().await.ok()?.tip);
        (rival.height > sealed.height.plus(SAVED_DEPTH)).then_some(())
    };
    stage.until("the minority's chain is much longer", is_longer).await;
    assert_nothing_is_saved(&stage, &minority, fork).await;
    let sealed = stage.status().await.sealed;

    heal(&mut stage, &sent_once).await;
    for node in stage.running() {
        let has_it =
            async || stage.api(node).block(sealed.height).await.ok()?.filter(|it| it.hash == sealed.hash);
        stage.until("the sealed chain prevails", has_it).await;
    }
    assert_recorded_once(&stage.close().await.evidence, &sent_once);
}

#[tokio::test(flavor = "multi_thread")]
async fn with_the_devices_on_one_side_and_the_weight_on_the_other_neither_says_saved() {
    let mut stage = Stage::open(two_pools()).await;
    let weighty = [devices(11..15), pools([0])].concat();
    let fork = split(&mut stage, &weighty).await;
    stage.set_hashrates(&[(0, 1.0), (1, 1.0)]).await;

    let sent_once = send_once(&stage, NodeId::Producer(0), 0..5).await;
    stage.withdraw_through(40, &pools([0, 1])).await;
    stage.withdraw(40);
    until_deep(&stage, NodeId::Producer(0), &sent_once).await;
    until_deep(&stage, NodeId::Producer(1), &[]).await;
    assert_nothing_is_saved(&stage, &stage.running(), fork).await;
    assert!(stage.accepted().is_empty());

    heal(&mut stage, &sent_once).await;
    assert_recorded_once(&stage.close().await.evidence, &sent_once);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_missed_a_change_of_office_takes_no_withdrawal_to_the_new_address() {
    let mut stage = Stage::open(Play { epoch_blocks: 100, ..two_pools() }).await;
    let outsider = NodeId::Producer(1);
    let fork = split(&mut stage, &[devices(11..15), vec![outsider]].concat()).await;
    let known = stage.cluster().genesis().params.epoch_closed_by(fork.plus(SAVED_DEPTH));
    stage.set_hashrates(&[(0, 1.0)]).await;
    let newest = async || stage.witness().committees().await.ok()?.pop().filter(|it| it.epoch > known);
    let address = stage.until("another set takes office", newest).await.script;

    let (network, secret) = (stage.cluster().genesis().hash(), stage.cluster().keyring().bystander());
    // It does take other requests.
    send_once(&stage, outsider, 0..1).await;
    let request = Request::withdraw(network, &secret, 1, address, Sats(1_000));
    let refusal = stage.api(outsider).submit(&request).await.expect_err("the money would be lost");
    assert!(refusal.is_transient(), "{refusal}");

    stage.faults().heal().unwrap();
    let is_refused = async || {
        let refusal = stage.api(outsider).submit(&request).await.expect_err("the money would be lost");
        (refusal.code() == Some(ErrorCode::RecipientIsVault)).then_some(())
    };
    stage.until("it knows the address", is_refused).await;
    stage.close().await;
}

/// It cannot tell a short stop from a long one, after which its machine has booted with the time of its shutdown.
#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_has_been_cut_off_since_it_started_takes_no_withdrawal_that_could_pay_the_vault() {
    let mut stage = Stage::open(Play { epoch_blocks: 1_000_000, ..two_pools() }).await;
    let outsider = NodeId::Producer(1);
    split(&mut stage, &[devices(11..15), vec![outsider]].concat()).await;
    stage.kill([outsider]);
    stage.revive([outsider]);
    send_once(&stage, outsider, 0..1).await;

    let (network, secret) = (stage.cluster().genesis().hash(), stage.cluster().keyring().bystander());
    let key = bitcoin::XOnlyPublicKey::from_slice(&secret.key().0).unwrap();
    let taproot = bitcoin::ScriptBuf::new_p2tr(&primitives::SECP, key, None);
    let request = Request::withdraw(network, &secret, 1, taproot, Sats(1_000));
    // Until it has derived the addresses that it knows, it refuses for that reason.
    stage.ask(async || stage.api(outsider).known_committees().await).await;
    let refusal = stage.api(outsider).submit(&request).await.expect_err("that could be the vault");
    assert!(refusal.is_transient(), "{refusal}");

    stage.faults().heal().unwrap();
    stage.ask(async || stage.api(outsider).submit(&request).await).await;
}
