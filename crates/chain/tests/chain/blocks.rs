//! What makes a block invalid, and when one is too early.

use chain::testing::Kept;
use chain::testing::{Network, Setup, account, producer};
use chain::{Added, Block, BlockError, Body, Hashrate, Header, InvalidBlock, RigId, Ticket};
use primitives::{BasaltHeight, Height, Millis, Sats, Seq};

use crate::{body, offer};

/// The verdict on a good second block whose header is changed and signed again.
fn verdict_after(change: impl FnOnce(&Network, &Header, &mut Header)) -> Result<Added, BlockError> {
    let mut net = Network::default();
    net.peg.buried = Some(BasaltHeight(5));
    let mut chain = net.chain();
    net.grow(&mut chain, [0]);
    let parent = chain.tip_header();
    let mut header = net.block(&parent, 0, Body::default()).header;
    change(&net, &parent, &mut header);
    offer(&net, &mut chain, &Block::sign(net.id(), header, Body::default(), &producer(0)))
}

#[test]
fn an_empty_block_can_be_mined_from_a_header_alone() {
    let net = Network::default();
    let mut chain = net.chain();
    let parent = net.genesis.header();
    let block = chain.lottery().mine(&parent, net.ticket(0, parent.slot), producer(3).key(), &producer(0));

    assert!(matches!(offer(&net, &mut chain, &block), Ok(Added::Accepted(_))));
    assert_eq!(offer(&net, &mut chain, &block), Ok(Added::Known));
    assert_eq!(chain.block_at(Height(1)).kept(), Some(block));
    assert_eq!(chain.tally()[0].key, producer(3).key());
}

#[test]
fn a_losing_ticket_makes_no_block() {
    let unlucky = verdict_after(|net, _, header| {
        let lottery = net.chain().lottery().clone();
        while lottery.wins(header.ticket(), Hashrate::MAX) {
            header.slot = header.slot.next();
        }
    });
    assert_eq!(unlucky, Err(InvalidBlock::LosingTicket.into()));
    assert_eq!(verdict_after(|_, _, header| header.rig = RigId(99)), Err(InvalidBlock::LosingTicket.into()));
}

#[test]
fn nobody_can_use_the_ticket_of_anothers_rig() {
    let stolen = verdict_after(|net, parent, header| {
        Ticket { slot: header.slot, rig: header.rig } = net.ticket(1, parent.slot);
    });
    assert_eq!(stolen, Err(InvalidBlock::BadSignature.into()));
}

#[test]
fn a_ticket_is_used_once_on_a_chain() {
    assert_eq!(
        verdict_after(|_, parent, header| header.slot = parent.slot),
        Err(InvalidBlock::SlotNotLater.into())
    );
}

#[test]
fn the_recorded_basalt_height_never_falls() {
    let verdict = verdict_after(|_, _, header| header.basalt_height = BasaltHeight(4));
    assert_eq!(verdict, Err(InvalidBlock::BasaltHeightFalls.into()));
}

#[test]
fn a_header_cannot_misstate_the_queue() {
    let verdict = verdict_after(|_, _, header| header.withdrawals = Seq(1));
    assert_eq!(verdict, Err(InvalidBlock::WrongWithdrawalCount.into()));
}

#[test]
fn a_header_cannot_skip_heights() {
    let verdict = verdict_after(|_, _, header| header.height = Height::MAX);
    assert!(matches!(verdict, Err(BlockError::UnknownParent(_))));
}

#[test]
fn a_block_counts_only_for_an_advertised_key() {
    let stranger = account(0).key();
    let verdict = verdict_after(|_, _, header| header.producer = stranger);
    assert_eq!(verdict, Err(InvalidBlock::UnknownProducer(stranger).into()));
}

#[test]
fn a_tampered_copy_is_a_forgery_and_does_not_spoil_the_real_block() {
    let net = Network::default();
    let mut chain = net.chain();
    let real = net.block(&chain.tip_header(), 0, body([net.withdrawal(0, 0, Sats(9_000))]));
    let tampered = Block { body: body([net.withdrawal(1, 0, Sats(9_000))]), ..real.clone() };

    assert_eq!(offer(&net, &mut chain, &tampered), Err(InvalidBlock::WrongBody.into()));
    assert!(matches!(offer(&net, &mut chain, &real), Ok(Added::Accepted(_))));
    assert_eq!(offer(&net, &mut chain, &tampered), Err(InvalidBlock::WrongBody.into()));
}

#[test]
fn a_block_holds_no_more_requests_than_genesis_allows() {
    let mut setup = Setup::default();
    setup.params.max_block_requests = 2;
    let net = Network::new(&setup);
    let mut chain = net.chain();
    let three: Vec<_> = (0..3).map(|nonce| net.withdrawal(0, nonce, Sats(9_000))).collect();

    let stuffed = net.block(&chain.tip_header(), 0, body(three.clone()));
    assert_eq!(offer(&net, &mut chain, &stuffed), Err(InvalidBlock::TooLarge.into()));

    for request in three {
        chain.submit(request).unwrap();
    }
    let sizes: Vec<_> = net.grow(&mut chain, [0, 0]).iter().map(|block| block.body.requests.len()).collect();
    assert_eq!(sizes, [2, 1]);
}

#[test]
fn a_block_that_is_slightly_early_waits_for_its_slot() {
    let net = Network::default();
    let mut chain = net.chain();
    let block = net.block(&chain.tip_header(), 0, Body::default());
    let (early, on_time) = (net.time_of(block.header.slot.minus(1)), net.time_of(block.header.slot));

    assert_eq!(chain.add_block(block.clone(), early, &net.peg), Ok(Added::Parked));
    assert!(chain.retry(early + Millis(999), &net.peg).is_empty());
    assert_eq!(chain.retry(on_time, &net.peg).connected, [block.id()]);
}

#[test]
fn a_block_from_far_in_the_future_is_not_kept() {
    let net = Network::default();
    let mut chain = net.chain();
    let origin = chain.tip_header();
    let ticket = net.ticket(0, origin.slot.plus(3_600));
    let block = chain.lottery().mine(&origin, ticket, producer(0).key(), &producer(0));

    assert_eq!(chain.add_block(block, net.time_of(origin.slot), &net.peg), Err(BlockError::FromTheFuture));
    assert_eq!(chain.unsealed_blocks(), 0);
}

#[test]
fn a_child_of_genesis_cannot_claim_height_zero() {
    let net = Network::default();
    let store = store::MemoryStore::shared();
    let mut chain = net.open(store.clone());
    let header =
        Header { height: Height::ZERO, ..net.block(&net.genesis.header(), 0, Body::default()).header };
    let imposter = net.sign(header, Body::default());
    let verdict = offer(&net, &mut chain, &imposter);

    // No seal would ever prune it, and a restart would find a block without a parent.
    net.grow(&mut chain, [0; 12]);
    net.seal_deep(&mut chain);
    assert_eq!(net.open(store).tip(), chain.tip());
    assert_eq!(verdict, Err(InvalidBlock::WrongHeight.into()));
}
