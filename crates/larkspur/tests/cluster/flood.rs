//! More paid transfers than blocks hold.

use api::{ErrorCode, Outcome, RequestKind};
use chain::{MAX_PENDING_OTHERS, Request};
use lab::cluster::NodeId;
use lab::scenario::FederationSize;
use primitives::Sats;

use crate::stage::{Play, Stage};

#[tokio::test(flavor = "multi_thread")]
async fn a_full_pool_of_transfers_keeps_neither_withdrawals_nor_a_producers_advertisement_out_of_the_next_block()
 {
    let mut stage = Stage::open(Play { federation: FederationSize { n: 4, m: 3 }, ..Play::default() }).await;
    stage.stop_mining().await;
    let (network, keyring) = (stage.cluster().genesis().hash(), stage.cluster().keyring());
    let (miner, flooder) = (NodeId::Producer(0), keyring.bystander());

    let transfer = |nonce| Request::transfer(network, &flooder, nonce, flooder.key(), Sats(1));
    for batch in Vec::from_iter((0..MAX_PENDING_OTHERS as u64).map(transfer)).chunks(api::MAX_PAGE) {
        let outcomes = stage.ask(async || stage.api(miner).submit_batch(batch).await).await;
        assert!(outcomes.iter().all(|outcome| matches!(outcome, Outcome::Submitted(_))));
    }
    stage.withdraw_through(80, &[miner]).await;
    // The new key has no funds, so no other node takes this.
    let advertisement = Request::advertise(network, &keyring.successor(0), 0, Some(&keyring.producer(0)));
    stage.ask(async || stage.api(miner).submit(&advertisement).await).await;
    let elsewhere =
        async || stage.witness().submit(&advertisement).await.err().filter(|it| !it.is_transient());
    assert_eq!(stage.until("a device answers", elsewhere).await.code(), Some(ErrorCode::InsufficientBalance));

    let next = stage.status().await.tip.height.next();
    stage.faults().set_share(0, 0.2).unwrap();
    let block = stage.until("there is a block", async || stage.witness().block(next).await.ok()?).await;
    let kinds = Vec::from_iter(block.requests.iter().map(|request| request.kind));
    assert_eq!(block.requests[0].id, advertisement.id());
    assert_eq!(kinds[1..=80], [RequestKind::Withdraw; 80]);
    assert_eq!(kinds[81..], [RequestKind::Transfer; 919]);

    let is_drained = async || {
        let account = stage.witness().account(flooder.key()).await.ok()?;
        (account.saved.nonce == MAX_PENDING_OTHERS as u64).then_some(())
    };
    stage.until("every transfer is saved", is_drained).await;
    stage.close_for_the_checker().await;
}
