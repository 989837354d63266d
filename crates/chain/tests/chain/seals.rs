//! Every rule on a seal. Producers 0 to 3 sit with weights 8, 6, 4 and 2: more than half is 11, and more than a
//! third is 7.

use chain::testing::{FixedPeg, Network, Setup, account, device, federation, producer};
use chain::{Attestation, Block, Chain, Never, NotYet, Seal, SealError, Statement};
use primitives::{BasaltHeight, BlockHash, BlockId, Epoch, SealNumber, Slot, Weight};
use store::{MemoryStore, Store};
use vault::Tier;

use crate::{last, offer, run};

const DEADLINE: u32 = 4_032;

/// A chain whose blocks are all by producer 3, who therefore wins each election alone.
fn grown(net: &Network, blocks: usize) -> (Chain, Vec<Block>) {
    let mut chain = net.chain();
    let blocks = net.grow(&mut chain, run(3, blocks));
    (chain, blocks)
}

fn seal_by(net: &Network, statement: &Statement, members: &[usize]) -> Seal {
    net.commit(statement.clone(), net.attest(statement, members.iter().copied()))
}

fn too_light(epoch: u32, have: u32, need: u32) -> Never {
    Never::TooLittleWeight { epoch: Epoch(epoch), have: Weight(have), need: Weight(need) }
}

/// No device would vote for it, and no node accepts it if they do.
#[track_caller]
fn assert_refused(chain: &mut Chain, seal: Seal, why: impl Into<SealError>) {
    let (why, before) = (why.into(), (chain.sealed(), chain.office().clone()));
    assert_eq!(chain.check_statement(&seal.statement, &seal.attestations), Err(why));
    assert_eq!(chain.add_seal(seal), Err(why));
    assert_eq!((chain.sealed(), chain.office().clone()), before);
}

#[track_caller]
fn assert_accepted(chain: &mut Chain, seal: Seal) {
    assert_eq!(chain.check_statement(&seal.statement, &seal.attestations), Ok(()));
    chain.add_seal(seal.clone()).unwrap();
    assert_eq!((chain.last_seal(), chain.office().epoch()), (Some(&seal), seal.statement.office));
}

#[test]
fn the_devices_cannot_seal_without_more_than_half_the_weight() {
    let net = Network::default();
    let (mut chain, blocks) = grown(&net, 15);
    let statement = net.statement(&chain, blocks[3].id());

    assert_refused(&mut chain, seal_by(&net, &statement, &[]), too_light(0, 0, 11));
    assert_refused(&mut chain, seal_by(&net, &statement, &[0, 3]), too_light(0, 10, 11));
    assert_refused(&mut chain, seal_by(&net, &statement, &[0, 0]), too_light(0, 8, 11));
    assert_accepted(&mut chain, seal_by(&net, &statement, &[0, 2]));
    assert_eq!(chain.sealed(), blocks[3].id());
}

#[test]
fn the_members_cannot_seal_without_eleven_distinct_devices() {
    let net = Network::default();
    let (mut chain, _) = grown(&net, 15);
    let good = net.seal(&chain, chain.deep());
    let mut with_last_entry = |entry: Option<_>| {
        let commit = good.commit[..10].iter().copied().chain(entry).collect();
        chain.add_seal(Seal { commit, ..good.clone() }).unwrap_err()
    };

    assert_eq!(with_last_entry(None), Never::TooFewDevices { have: 10, need: 11 }.into());
    assert_eq!(with_last_entry(Some(good.commit[0])), Never::BadCommit(0).into());
    assert_eq!(with_last_entry(Some((10, good.commit[0].1))), Never::BadCommit(10).into());
    assert_eq!(with_last_entry(Some((15, good.commit[10].1))), Never::BadCommit(15).into());
}

#[test]
fn a_commit_holds_for_one_statement_in_one_round() {
    let net = Network::default();
    let (mut chain, blocks) = grown(&net, 15);
    let (good, other) = (net.seal(&chain, blocks[3].id()), net.seal(&chain, blocks[4].id()));

    for moved in [Seal { round: 1, ..good.clone() }, Seal { commit: other.commit, ..good }] {
        let error = chain.add_seal(moved).unwrap_err();
        assert_eq!((error, error.is_forgery()), (Never::BadCommit(0).into(), true));
    }
}

#[test]
fn an_attestation_counts_only_from_a_member_for_that_block_and_for_a_later_number() {
    let net = Network::default();
    let (mut chain, blocks) = grown(&net, 15);
    let statement = net.statement(&chain, blocks[3].id());
    let beside_member_0 = |word| net.commit(statement.clone(), vec![net.attest(&statement, [0])[0], word]);
    let attest =
        |secret, block: &Block, after| Attestation::sign(net.id(), secret, block.id(), SealNumber(after));
    let (member, strangers) = (producer(1), [account(0), device(0)]);

    let knew_this_number = attest(&member, &blocks[3], 1);
    let of_strangers = strangers.each_ref().map(|stranger| attest(stranger, &blocks[3], 0));
    for word in [attest(&member, &blocks[4], 0), knew_this_number].into_iter().chain(of_strangers) {
        assert_refused(&mut chain, beside_member_0(word), too_light(0, 8, 11));
    }
    let backdated = Attestation { after_seal: SealNumber(0), ..knew_this_number };
    assert_refused(&mut chain, beside_member_0(backdated), Never::ForgedAttestation(member.key()));
    assert_refused(&mut chain, seal_by(&net, &statement, &[0, 1].repeat(21)), Never::TooManyAttestations);
}

#[test]
fn seals_only_go_forward_and_may_skip_numbers() {
    let net = Network::default();
    let (mut chain, blocks) = grown(&net, 19);
    let numbered = |number, block: usize| {
        let statement = Statement { number: SealNumber(number), ..net.statement(&chain, blocks[block].id()) };
        seal_by(&net, &statement, &[0, 1])
    };
    let [fifth, fifth_again, backwards, in_place, sixth] =
        [(5, 6), (5, 7), (6, 5), (6, 6), (6, 7)].map(|(number, block)| numbered(number, block));

    assert_accepted(&mut chain, fifth);
    assert_refused(&mut chain, fifth_again, Never::Stale);
    assert_refused(&mut chain, backwards, Never::NoProgress);
    assert_refused(&mut chain, in_place, Never::NoProgress);
    assert_accepted(&mut chain, sixth);
}

#[test]
fn the_proposer_order_lists_every_device_once() {
    let net = Network::new(&Setup { federation: federation(4, 3, 2), ..Setup::default() });
    let (mut chain, blocks) = grown(&net, 15);
    let statement = net.statement(&chain, blocks[3].id());
    let with = |order: &[u8]| {
        seal_by(&net, &Statement { proposer_order: order.into(), ..statement.clone() }, &[0, 1])
    };

    for order in [&[0, 1, 2][..], &[0, 1, 2, 2], &[0, 1, 2, 4], &[0, 1, 2, 3, 3]] {
        assert_refused(&mut chain, with(order), Never::BadProposerOrder);
    }
    assert_accepted(&mut chain, with(&[2, 0, 3, 1]));
    assert_eq!(chain.proposer_order(), [2, 0, 3, 1]);
}

#[test]
fn a_set_takes_office_only_when_both_it_and_the_sitting_set_attest() {
    let net = Network::default();
    let (mut chain, blocks) = grown(&net, 31);
    let handing_over = net.statement(&chain, blocks[19].id());

    assert_refused(&mut chain, seal_by(&net, &handing_over, &[3]), too_light(0, 2, 11));
    assert_refused(&mut chain, seal_by(&net, &handing_over, &[0, 1]), too_light(1, 0, 11));

    // Until the new set shows up the old one seals on, and the same block can carry the change later.
    let staying = Statement { office: Epoch(0), ..handing_over.clone() };
    assert_accepted(&mut chain, seal_by(&net, &staying, &[0, 1]));
    let at_last = Statement { number: SealNumber(2), basalt_height: BasaltHeight(77), ..handing_over };
    assert_accepted(&mut chain, seal_by(&net, &at_last, &[0, 1, 3]));
    assert_eq!((chain.office().seal, chain.office().basalt_height), (SealNumber(2), BasaltHeight(77)));

    let next = net.statement(&chain, blocks[20].id());
    assert_refused(&mut chain, seal_by(&net, &next, &[0, 1]), too_light(1, 0, 11));
    let comeback = Statement { sitting: Epoch(0), office: Epoch(0), ..next };
    assert_refused(&mut chain, seal_by(&net, &comeback, &[0, 1]), Never::NotSitting(Epoch(0)));
}

#[test]
fn only_the_newest_election_at_the_sealed_block_can_take_office() {
    let net = Network::default();
    let (mut chain, blocks) = grown(&net, 60);

    for (block, epoch) in [(18, 1), (39, 1), (39, 3)] {
        let statement = Statement { office: Epoch(epoch), ..net.statement(&chain, blocks[block].id()) };
        assert_refused(&mut chain, seal_by(&net, &statement, &[0, 1, 3]), Never::NotElected(Epoch(epoch)));
    }
    let passing_over_epoch_1 = net.seal(&chain, blocks[39].id());
    assert_accepted(&mut chain, passing_over_epoch_1);
    assert_eq!(chain.office().epoch(), Epoch(2));
}

#[test]
fn a_node_cannot_skip_the_seal_in_which_the_office_changed() {
    let net = Network::default();
    let ((mut ahead, blocks), (mut behind, _)) = (grown(&net, 31), grown(&net, 31));
    let change = net.seal_deep(&mut ahead);
    let later = net.seal(&ahead, blocks[20].id());

    assert_refused(&mut behind, later.clone(), NotYet::MissedOffice(Epoch(1)));
    assert_accepted(&mut behind, change);
    assert_accepted(&mut behind, later);
}

#[test]
fn from_the_deadline_on_a_third_of_the_sitting_weight_is_enough_and_nothing_else_is_lowered() {
    let mut net = Network::default().buried_at(DEADLINE - 1);
    let (mut chain, early) = grown(&net, 10);
    net.peg = FixedPeg::at(DEADLINE);
    let late = net.grow(&mut chain, run(2, 8).chain(run(3, 2)));

    let before = net.statement(&chain, last(&early).id());
    assert_refused(&mut chain, seal_by(&net, &before, &[0]), too_light(0, 8, 11));
    let after = net.statement(&chain, late[0].id());
    assert_refused(&mut chain, seal_by(&net, &after, &[1]), too_light(0, 6, 7));
    let mut eight_devices = seal_by(&net, &after, &[0]);
    eight_devices.commit.truncate(8);
    assert_eq!(chain.add_seal(eight_devices), Err(Never::TooFewDevices { have: 8, need: 11 }.into()));
    assert_accepted(&mut chain, seal_by(&net, &after, &[0]));

    // Producer 2 holds 8 of the incoming 20: more than a third, but not half.
    let handing_over = net.statement(&chain, last(&late).id());
    assert_refused(&mut chain, seal_by(&net, &handing_over, &[0, 2]), too_light(1, 8, 11));
    assert_accepted(&mut chain, seal_by(&net, &handing_over, &[0, 3]));
}

#[test]
fn a_block_that_lies_about_the_deadline_does_not_lower_the_threshold() {
    let net = Network::default();
    let (_, lying) = grown(&net.buried_at(DEADLINE), 1);
    let (mut chain, block) = (net.chain(), lying[0].id());
    net.feed(&mut chain, &lying);
    let by_a_third = seal_by(&net, &net.statement(&chain, block), &[0]);

    assert_eq!(chain.attest_tier(block), None);
    assert_refused(&mut chain, by_a_third.clone(), NotYet::Parked(block));

    chain.retry(Network::LATE, &FixedPeg::at(DEADLINE));
    assert_eq!(chain.attest_tier(block), Some(Tier::Emergency));
    assert_accepted(&mut chain, by_a_third);
}

#[test]
fn no_device_votes_for_a_parked_block_but_a_seal_pulls_the_node_onto_it() {
    let net = Network::default();
    let (_, parked) = grown(&net.buried_at(9), 5);
    let mut chain = net.chain();
    net.grow(&mut chain, run(0, 15));
    net.feed(&mut chain, &parked);
    let seal = net.seal(&chain, parked[2].id());

    let verdict = chain.check_statement(&seal.statement, &seal.attestations);
    assert_eq!(verdict, Err(NotYet::Parked(parked[2].id()).into()));
    chain.add_seal(seal).unwrap();
    assert_eq!((chain.sealed(), chain.tip()), (parked[2].id(), parked[2].id()));

    // The sealed block has vouched for the Basalt height, and the rest only repeat it.
    chain.retry(Network::LATE, &net.peg);
    assert_eq!(chain.tip(), last(&parked).id());
}

#[test]
fn the_devices_prevotes_stand_in_for_a_nodes_view_of_basalt_but_not_for_the_members() {
    let net = Network::default();
    let (_, parked) = grown(&net.buried_at(9), 5);
    let mut chain = net.chain();
    net.feed(&mut chain, &parked);
    let Seal { statement, attestations, .. } = net.seal(&chain, parked[2].id());

    assert_eq!(chain.check_prevoted_statement(&statement, &attestations), Ok(()));
    assert!(chain.check_prevoted_statement(&statement, &net.attest(&statement, [0])).is_err());
}

#[test]
fn a_seal_may_lie_below_a_settled_block_and_still_change_the_office() {
    let net = Network::default();
    let (mut chain, blocks) = grown(&net, 60);
    chain.settle(blocks[45].id()).unwrap();

    let seal = net.seal(&chain, blocks[25].id());
    assert_accepted(&mut chain, seal);

    assert_eq!((chain.sealed(), chain.office().epoch()), (blocks[45].id(), Epoch(1)));
}

#[test]
fn a_conflicting_seal_by_both_layers_raises_an_alarm_that_outlives_a_restart() {
    let net = Network::default();
    let (other, theirs) = grown(&net, 15);
    // Their block can be below ours, level with it, or above it.
    for their_block in [&theirs[1], &theirs[3], &theirs[9]] {
        let store = MemoryStore::shared();
        let mut chain = net.open(store.clone());
        net.grow(&mut chain, run(0, 15));
        net.seal_deep(&mut chain);
        theirs.iter().for_each(|block| drop(offer(&net, &mut chain, block)));
        let (ours, rival) = (chain.sealed(), net.seal(&other, their_block.id()));

        chain.add_seal(seal_by(&net, &rival.statement, &[0])).unwrap_err();
        chain.add_seal(Seal { round: 9, ..rival.clone() }).unwrap_err();
        assert_eq!(chain.conflict(), None);

        assert_eq!(chain.add_seal(rival.clone()), Err(Never::Conflicting.into()));
        let next = Statement { number: SealNumber(2), ..rival.statement.clone() };
        assert_refused(&mut chain, seal_by(&net, &next, &[0, 1]), Never::Conflicting);
        store.sync().unwrap();
        let conflict = net.open(store.after_crash()).conflict().cloned().unwrap();
        assert_eq!((conflict.ours, conflict.theirs), (ours, rival));
    }
}

#[test]
fn a_committee_that_has_left_office_cannot_raise_the_alarm() {
    let net = Network::default().buried_at(2 * DEADLINE);
    let (mut chain, blocks) = grown(&net, 35);
    net.seal_deep(&mut chain);
    let block = BlockId { hash: BlockHash([0xee; 32]), ..blocks[0].id() };
    let invented =
        Statement { block, sitting: Epoch(0), office: Epoch(0), ..net.statement(&chain, chain.sealed()) };

    assert_eq!(chain.add_seal(seal_by(&net, &invented, &[0, 1, 2])), Err(Never::Conflicting.into()));
    assert_eq!(chain.conflict(), None);

    chain.add_seal(seal_by(&net, &invented, &[3])).unwrap_err();
    assert!(chain.conflict().is_some(), "the member in office still can");
}

#[test]
fn the_devices_cannot_jump_to_a_number_that_would_leave_later_seals_none() {
    let net = Network::default();
    let (mut chain, blocks) = grown(&net, 15);
    let numbered = |number| Statement { number, ..net.statement(&chain, blocks[3].id()) };
    let [too_high, highest] = [5, 4].map(|number| seal_by(&net, &numbered(SealNumber(number)), &[0, 1]));

    assert_refused(&mut chain, too_high, Never::NumberTooHigh);
    assert_accepted(&mut chain, highest);
}

#[test]
fn a_node_may_have_missed_an_office_once_a_block_a_slot_would_have_closed_the_election() {
    let net = Network::default();
    let (mut chain, blocks) = grown(&net, 15);
    let closing = chain.genesis().params.closing_height(Epoch(1));
    chain.add_seal(net.seal(&chain, blocks[3].id())).unwrap();
    let sealed = blocks[3].header;

    let earliest = sealed.slot.0 + closing.since(sealed.height);
    let missed = |slot| chain.may_have_missed_an_office(Slot(slot));
    assert_eq!([sealed.slot.0, earliest - 1, earliest].map(missed), [false, false, true]);
    assert!(missed(sealed.slot.0 - 1), "a clock that is behind the seal proves nothing");
}
