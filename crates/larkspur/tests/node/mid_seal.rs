//! The devices lose their quorum in the middle of a seal. Nodes then answer only what that seal could not change.

use std::time::Duration;

use api::{ErrorCode, Fault, PageQuery, QuoteQuery, State};
use chain::{Request, SAVED_DEPTH};
use lab::cluster::NodeId;
use lab::scenario::AccountId;
use primitives::Sats;

use crate::network::{Network, eventually};

async fn cut(network: &Network, node: NodeId, from: &[NodeId]) {
    let mut blocked = Vec::new();
    for &other in from.iter().filter(|&&other| other != node) {
        blocked.push(network.cluster.client(other).unwrap().status().await.unwrap().node);
    }
    network.cluster.operator(node).unwrap().inject(&Fault::Partition { blocked }).await.unwrap();
}

/// Only the leader hears every prevote, so it alone precommits. It then loses two of the others. Returns the leader.
///
/// If the lead happens to change meanwhile, no device is locked, and it tries again.
async fn stop_in_the_middle_of_a_seal(network: &Network) -> NodeId {
    let client = |node| network.cluster.client(node).unwrap();
    loop {
        let seals =
            async || client(NodeId::Device(0)).raw_seals(PageQuery::default()).await.ok()?.items.pop();
        let order = eventually("it shows a seal", seals).await.statement.proposer_order;
        let devices = Vec::from_iter(order.into_iter().map(|seat| NodeId::Device(seat.into())));
        let (leader, others) = (devices[0], &devices[1..]);
        for &device in others {
            cut(network, device, others).await;
        }
        let has_stalled = |it: &api::Status| it.tip.height.since(it.sealed.height) > 2 * SAVED_DEPTH;
        eventually("seals stop", async || client(leader).status().await.ok().filter(has_stalled)).await;
        cut(network, leader, &others[1..]).await;

        let refusal =
            eventually("it refuses", async || client(leader).blocks(PageQuery::default()).await.err());
        if tokio::time::timeout(Duration::from_secs(15), refusal).await.is_ok() {
            return leader;
        }
        for device in devices {
            cut(network, device, &[]).await;
        }
        eventually("seals resume", async || client(leader).status().await.ok().filter(|it| !has_stalled(it)))
            .await;
    }
}

#[tokio::test]
async fn a_client_can_see_what_is_saved_and_make_a_request_but_is_not_told_that_one_is_unsaved() {
    let mut network = Network::start().await;
    network.still_pays_through(NodeId::Device(0)).await;
    let (paid, secret) = (network.withdrawal(), network.cluster.keyring().account(AccountId(0)));
    let node = network.cluster.client(stop_in_the_middle_of_a_seal(&network).await).unwrap();

    let account = eventually("it shows the account", async || node.account(paid.account).await.ok()).await;
    let status = eventually("it shows the payment", async || node.request(paid.id()).await.ok()?).await;
    assert!(account.saved.nonce == 1 && status.state >= State::Paid);
    let query = QuoteQuery { amount: Sats(50_000), address: None };
    eventually("it gives a quote", async || node.quote(&query).await.ok()).await;
    let request = Request::transfer(
        network.cluster.genesis().hash(),
        &secret,
        account.next_nonce,
        secret.key(),
        Sats(1),
    );
    eventually("it takes the request", async || node.submit(&request).await.ok()).await;

    let is_recorded = async || {
        let tip = node.status().await.ok()?.tip.height.0;
        let page = PageQuery::starting_at(tip.saturating_sub(50).max(1));
        let blocks = node.even_if_behind().raw_blocks(page).await.ok()?.items;
        blocks.iter().any(|it| it.body.requests.contains(&request)).then_some(())
    };
    eventually("a block records it", is_recorded).await;
    assert_eq!(node.request(request.id()).await.unwrap_err().code(), Some(ErrorCode::NotReady));
    assert_eq!(
        node.requests(vec![paid.id(), request.id()]).await.unwrap_err().code(),
        Some(ErrorCode::NotReady)
    );
    assert_eq!(node.account(paid.account).await.unwrap_err().code(), Some(ErrorCode::NotReady));
}
