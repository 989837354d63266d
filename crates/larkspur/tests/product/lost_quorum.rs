//! What nodes still answer when the devices stop in the middle of a seal, and when all are down.

use api::{ClientError, DepositState, ErrorCode, PageQuery, RequestStatus, State, SyncState};
use primitives::{Bech32Key, RequestId, Sats, Seq};
use serde_json::from_value;

use crate::deposits::{address, alice, pay};
use crate::network::{EMERGENCY_DELAY, NODES, Network, Pace, RECIPIENT, until};

const SLOW: &str = "device-3";
/// The wallet asks this one.
const SURVIVOR: &str = "device-1";
const PRODUCER: &str = "producer-1";

fn is_refused<T>(answer: Result<T, ClientError>) -> bool {
    answer.err().and_then(|it| it.code()) == Some(ErrorCode::NotReady)
}

/// Freezes the third of three devices between its two votes. If it was too quick, the next seal brings another chance.
async fn lose_the_quorum_in_the_middle_of_a_seal(network: &mut Network, paid: RequestId) {
    network.configure(SLOW, |it| (it.testing, it.faults.device_operation_ms) = (true, Some(40_000)));
    network.kill(SLOW);
    network.start(SLOW);
    network.kill("device-4");
    let (survivor, key) = (network.client(SURVIVOR), network.key("device-1"));
    let is_stuck = async || {
        let seal = survivor.status().await.ok()?.seal_number;
        network.until(SURVIVOR, "the slow device votes", |it| it.seal_number.0 > seal.0 + 1).await;
        // Only an open precommit makes a roll call wait.
        let is_waiting = async || {
            let wait = std::time::Duration::from_millis(100);
            tokio::time::timeout(wait, survivor.account(key)).await.map_or(Some(()), |it| it.err().map(drop))
        };
        until("a seal is open", is_waiting).await;
        network.signal(SLOW, "STOP");
        // A node that merely lags would refuse both calls.
        for _ in 0..3 {
            if survivor.request(paid).await.is_err() || !is_refused(survivor.account(key).await) {
                network.signal(SLOW, "CONT");
                return None;
            }
        }
        Some(())
    };
    until("a seal is left undecided", is_stuck).await;
    network.kill(SLOW);
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_answer_what_no_open_seal_can_change_and_nothing_else() {
    let pace = Pace { epoch_blocks: 2_880, emergency_delay: 8 * EMERGENCY_DELAY, basalt_block_ms: 500 };
    let mut network = Network::founded_at(pace).await;
    NODES.into_iter().for_each(|node| network.start(node));
    for node in NODES {
        network.until(node, "it is ready", |it| it.sync_state == SyncState::Ready).await;
    }
    let script = address(&network.client(SURVIVOR), alice(), None).await.script;
    let saved = pay(&network, &[(&script, Sats(1_000_000))]).await;
    let payee = Bech32Key(network.key("device-1")).to_string();
    let transfer = ["wallet", "transfer", "1000sat", &payee, "--reference", "move-1", "--wait"];
    let transfer: RequestStatus = from_value(network.run(&transfer).await.unwrap()).unwrap();
    let withdrawal = ["wallet", "withdraw", "50000sat", RECIPIENT, "--reference", "order-1", "--wait"];
    let paid: RequestStatus = from_value(network.run(&withdrawal).await.unwrap()).unwrap();
    let txid = |it: &RequestStatus| it.withdrawal.as_ref().and_then(|it| it.payment).map(|it| it.txid);
    let unknown = RequestId([7; 32]);

    let is_final =
        async || network.client(SURVIVOR).deposits(saved).await.ok()?.pop().filter(|it| it.is_final);
    until("the deposit is final", is_final).await;

    lose_the_quorum_in_the_middle_of_a_seal(&mut network, paid.id).await;
    let unsaved = pay(&network, &[(&script, Sats(1_000_000))]).await;

    for node in [SURVIVOR, PRODUCER].map(|it| network.client(it)) {
        let told = until("it tells of the payment", async || node.request(paid.id).await.ok()).await.unwrap();
        assert_eq!((told.state, txid(&told)), (State::Paid, txid(&paid)));
        let told = until("it finds it by its number", async || node.withdrawal(Seq(0)).await.ok()).await;
        assert_eq!(told.unwrap().id, paid.id);
        let both = async || node.requests(vec![transfer.id, paid.id]).await.ok();
        let states = until("it looks both up", both).await.into_iter().map(|it| it.unwrap().state);
        assert_eq!(Vec::from_iter(states), [State::Saved, State::Paid]);
        let told = until("it tells of the deposit", async || node.deposits(saved).await.ok()).await;
        assert_eq!(Vec::from_iter(told.iter().map(|it| it.state)), [DepositState::Saved]);

        let unsealed = PageQuery { from: Some(node.status().await.unwrap().sealed.height.0), limit: Some(2) };
        assert!(is_refused(node.raw_blocks(unsealed).await));
        assert!(is_refused(node.requests(vec![paid.id, unknown]).await));
        assert!(is_refused(node.withdrawal(Seq(1)).await));
        assert!(is_refused(node.deposits(unsaved).await));
        assert!(is_refused(node.account(network.key("device-1")).await));
    }
    let later = ["wallet", "receipt", "--reference", "order-1", "--out", "first.json"];
    until("it writes a receipt", async || network.run(&later).await.ok()).await;

    [SURVIVOR, "device-2"].into_iter().for_each(|device| network.kill(device));

    let (node, url) = (network.client(PRODUCER), network.url(PRODUCER));
    assert!(is_refused(node.request(paid.id).await), "nothing shows that its Basalt server is current");
    let told = until("it tells of the transfer", async || node.request(transfer.id).await.ok()).await;
    assert_eq!(told.unwrap().state, State::Saved);
    let receipt = ["wallet", "receipt", "--reference", "order-1", "--out", "second.json", "--node", &url];
    let proven = until("it writes a receipt", async || network.run(&receipt).await.ok()).await;
    assert_eq!(proven["amount"], 50_000);
}
