//! Each threshold of the rules, tried exactly at its value and one step past it.
//!
//! Every rig here wins every slot, so a test can choose how long an election takes.

use chain::testing::{Network, Setup, producer};
use chain::{Added, BlockError, Chain, Objection, Params, Statement, Ticket};
use primitives::{Epoch, Millis, Now, Slot, Weight};

use crate::run;

const EPOCH_BLOCKS: u64 = 600;
const DEADLINE_SLOTS: u64 = 5_000;

/// The usual rate is a block a second.
fn network() -> Network {
    let params = Params {
        block_seconds: 1,
        epoch_blocks: EPOCH_BLOCKS,
        winners_percent: 100,
        basalt_block_seconds: DEADLINE_SLOTS / 10,
        emergency_delay_blocks: 10,
        ..Params::default()
    };
    Network::new(&Setup { params, ..Setup::default() })
}

fn mine_in(net: &Network, chain: &mut Chain, slot: u64) {
    let (ticket, owner) = (net.ticket(0, Slot(slot - 1)), producer(0));
    let block = chain.lottery().mine(&chain.tip_header(), ticket, owner.key(), &owner);
    net.feed(chain, [&block]);
}

/// A chain whose first election has just closed, `slots` after its first block.
fn election_lasting(net: &Network, slots: u64) -> Chain {
    let mut chain = net.chain();
    net.feed(&mut chain, &net.branch(&net.genesis.header(), run(0, EPOCH_BLOCKS as usize - 1)));
    mine_in(net, &mut chain, 1 + slots);
    chain
}

#[test]
fn an_election_at_exactly_three_quarters_of_the_usual_rate_is_not_void() {
    let is_void = |slots| election_lasting(&network(), slots).turnout(Epoch(1)).unwrap().is_void();
    assert_eq!([800, 801].map(is_void), [false, true]);
}

#[test]
fn voters_may_vote_to_keep_their_own_election() {
    let mut chain = election_lasting(&network(), 800);
    assert_eq!(chain.voters().epoch(), Epoch(1));
    assert!(chain.submit(chain.sign_vote(&producer(0), Epoch(1)).unwrap()).is_ok());
}

#[test]
fn a_third_of_the_weight_is_enough_to_vote_from_the_slot_of_the_deadline_on() {
    let net = network();
    let mut chain = net.chain();
    let needed = [DEADLINE_SLOTS - 1, DEADLINE_SLOTS].map(|slot| {
        mine_in(&net, &mut chain, slot);
        chain.votes_needed()
    });
    assert_eq!(needed, [Weight(11), Weight(7)]);
}

/// What a node decides whose rigs won `on_chain` tickets that are blocks, and `missing` tickets that are not.
fn own_vote(net: &Network, chain: &Chain, on_chain: u64, missing: u64) -> Result<(), Objection> {
    let tickets = |by, count| (0..count).map(move |slot| net.ticket(by, Slot(slot)));
    let won: Vec<Ticket> = tickets(0, on_chain).chain(tickets(1, missing)).collect();
    chain.check_own_vote(Epoch(1), &won)
}

#[test]
fn a_node_votes_by_itself_on_ten_tickets_of_which_nine_are_blocks() {
    let net = network();
    let chain = election_lasting(&net, 900);
    assert_eq!(own_vote(&net, &chain, 9, 1), Ok(()));
    assert_eq!(own_vote(&net, &chain, 9, 0), Err(Objection::TooFewTickets(9)));
    assert_eq!(own_vote(&net, &chain, 17, 2), Err(Objection::BlocksMissing { on_chain: 17, won: 19 }));
}

#[test]
fn a_node_votes_by_itself_to_halve_the_usual_rate_but_no_more() {
    let net = network();
    let [half, less] = [1_200, 1_201].map(|slots| own_vote(&net, &election_lasting(&net, slots), 10, 0));
    assert_eq!(half, Ok(()));
    assert!(matches!(less, Err(Objection::TooSteep { .. })), "{less:?}");
}

#[test]
fn a_block_is_kept_if_its_slot_begins_within_ten_seconds() {
    let (net, owner) = (network(), producer(0));
    let mut chain = net.chain();
    let block = chain.lottery().mine(&chain.tip_header(), net.ticket(0, Slot(99)), owner.key(), &owner);
    let verdicts = [89_999, 90_000]
        .map(|ms| chain.add_block(block.clone(), Now { wall: Millis(ms), steady: Millis(ms) }, &net.peg));
    assert_eq!(verdicts, [Err(BlockError::FromTheFuture), Ok(Added::Parked)]);
    assert!(!chain.retry(Network::LATE, &net.peg).is_empty());
}

/// A peer is charged for each signature that it makes a node check.
#[test]
fn a_seal_counts_its_signatures_and_names_an_incoming_set_only_if_the_office_changes() {
    let net = network();
    let chain = net.chain();
    let seal = net.seal(&chain, chain.tip());
    assert_eq!(seal.signatures(), 11 + 4);
    assert_eq!(seal.statement.incoming(), None);
    assert_eq!(Statement { office: Epoch(2), ..seal.statement }.incoming(), Some(Epoch(2)));
}
