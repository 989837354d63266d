//! Amending a network: who must approve, when it comes into force, and what a build does that lacks the new rules.

use chain::testing::{Kept, Network, Setup, account, device, producer};
use chain::{
    Action, Amended, Amendment, BlockError, Chain, FeeSettings, Genesis, Params, RequestError, Rules,
    UnknownRules,
};
use primitives::{Epoch, FeeRate, Height, Sats, SecretKey};
use store::{MemoryStore, Store};

use crate::device_changes::{assert_refused, signers};
use crate::{body, last, offer, run};

const FEES: FeeSettings = FeeSettings {
    fee_cap: FeeRate::from_sat_per_vb(5_000),
    daily_fee_limit: Sats(7_000),
    reserve_target: Sats(9),
};
const OF_FEES: Amendment = Amendment {
    number: 1,
    last_height: Height(1_000),
    devices: 11,
    weight_percent: 50,
    change: Amended::Fees(FEES),
};
pub(crate) const OF_RULES: Amendment =
    Amendment { devices: 13, weight_percent: 85, change: Amended::Rules(3), ..OF_FEES };

pub(crate) fn everyone() -> Vec<SecretKey> {
    signers(15, &[0, 1, 2, 3])
}

pub(crate) fn approve(
    net: &Network,
    chain: &mut Chain,
    amendment: Amendment,
    signers: &[SecretKey],
) -> Vec<chain::Block> {
    for signer in signers {
        chain.submit(chain.sign_amendment(signer, amendment).unwrap()).unwrap();
    }
    net.grow(chain, [0])
}

fn approval(amendment: Amendment, elected: u32) -> Action {
    Action::Amend { amendment, elected: Epoch(elected) }
}

#[test]
fn an_amendment_needs_the_quorums_that_it_names_and_never_less_than_the_normal_ones() {
    let net = Network::default();
    let passes = |amendment, devices, members: &[usize]| {
        let mut chain = net.chain();
        approve(&net, &mut chain, amendment, &signers(devices, members));
        chain.incoming_amendment().is_some()
    };

    assert!(passes(OF_FEES, 11, &[0, 2]));
    assert!(!passes(OF_FEES, 15, &[0, 3]), "exactly half of the weight");
    assert!(!passes(OF_FEES, 10, &[0, 1, 2, 3]));
    assert!(passes(OF_RULES, 13, &[0, 1, 2]));
    assert!(!passes(OF_RULES, 12, &[0, 1, 2, 3]) && !passes(OF_RULES, 15, &[0, 1, 3]));
    assert!(passes(Amendment { weight_percent: 90, ..OF_RULES }, 13, &[0, 1, 2]));
    assert!(!passes(Amendment { weight_percent: 91, ..OF_RULES }, 13, &[0, 1, 2]));
}

#[test]
fn the_emergency_quorums_cannot_amend_after_the_deadline() {
    let net = Network::default().buried_at(5_000);
    let mut chain = net.chain();
    net.grow(&mut chain, [0]);
    assert!(chain.tip_header().basalt_height >= chain.office().signers.deadline());
    for lower in [Amendment { devices: 10, ..OF_FEES }, Amendment { weight_percent: 49, ..OF_FEES }] {
        assert_refused(&net, &mut chain, &device(0), approval(lower, 0), RequestError::WrongQuorum);
    }
    approve(&net, &mut chain, OF_FEES, &signers(8, &[0]));
    net.grow(&mut chain, run(0, 45));
    assert_eq!(chain.amendments().count(), 0);
}

#[test]
fn approvals_that_could_never_count_are_refused() {
    let net = Network::default();
    let mut chain = net.chain();
    net.grow(&mut chain, [0]);
    for (amendment, why) in [
        (Amendment { number: 2, ..OF_FEES }, RequestError::NotTheNextAmendment { next: 1 }),
        (Amendment { last_height: Height(1), ..OF_FEES }, RequestError::AmendmentLapsed(Height(1))),
        (Amendment { devices: 16, ..OF_FEES }, RequestError::WrongQuorum),
        (Amendment { weight_percent: 101, ..OF_FEES }, RequestError::WrongQuorum),
        (Amendment { change: Amended::Rules(1), ..OF_FEES }, RequestError::OldRules { in_force: 1 }),
    ] {
        assert_refused(&net, &mut chain, &device(0), approval(amendment, 0), why);
    }
    assert_refused(&net, &mut chain, &account(0), approval(OF_FEES, 0), RequestError::NotAnApprover);
    assert_refused(&net, &mut chain, &device(0), approval(OF_FEES, 1), RequestError::StaleApproval);
}

#[test]
fn approvals_add_up_only_for_one_amendment_between_two_elections_and_up_to_its_last_height() {
    let (net, all) = (Network::default(), everyone());
    let (devices, members) = all.split_at(15);
    let mut chain = net.chain();
    let brief = Amendment { last_height: Height(2), ..OF_FEES };
    approve(&net, &mut chain, brief, devices);
    assert_refused(&net, &mut chain, &device(0), approval(OF_FEES, 0), RequestError::StaleApproval);
    approve(&net, &mut chain, OF_FEES, &members[..1]);
    assert_eq!(chain.sign_amendment(&producer(1), brief), Err(RequestError::AmendmentLapsed(Height(2))));

    // Their first approvals have lapsed, so the devices are free again.
    approve(&net, &mut chain, OF_FEES, devices);
    assert_eq!(chain.proposed_amendments().iter().map(|it| it.1.len()).collect::<Vec<_>>(), [16]);
    net.grow(&mut chain, run(0, 17));
    assert_eq!((chain.voters().epoch(), chain.proposed_amendments().len()), (Epoch(1), 0));
    approve(&net, &mut chain, OF_FEES, &members[..1]);
    assert_eq!(chain.amendments().count(), 0);
}

#[test]
fn new_fee_settings_wait_for_a_whole_epoch_and_for_the_public_delay() {
    for delay in [1, 3_000] {
        let params = Params { device_change_delay_seconds: delay, ..Setup::default().params };
        let net = Network::new(&Setup { params: params.clone(), ..Setup::default() });
        let mut chain = net.chain();
        let approved = last(&approve(&net, &mut chain, OF_FEES, &everyone())).header;
        let second = approval(Amendment { number: 2, ..OF_FEES }, 0);
        assert_refused(&net, &mut chain, &device(0), second, RequestError::StaleApproval);

        let blocks = net.grow(&mut chain, run(0, 200));
        let is_due = |it: &chain::Header| it.height.0 >= 21 && it.slot >= approved.slot.plus(delay);
        let due = blocks.iter().map(|it| it.header).find(is_due).unwrap().height;
        assert_eq!(due == Height(21), delay == 1);
        assert_eq!(
            (chain.params_at(due.minus(1)), chain.params_at(due)),
            (params.clone(), params.with(FEES))
        );
        assert!(chain.sign_amendment(&device(0), Amendment { number: 2, ..OF_RULES }).is_ok());
    }
}

fn while_fee_settings_wait(version: u32) -> (Network, Chain) {
    let params = Params { device_change_delay_seconds: 3_000, ..Setup::default().params };
    let net = Network::with(Genesis { version, ..Setup { params, ..Setup::default() }.genesis() });
    let mut chain = net.chain();
    approve(&net, &mut chain, OF_FEES, &everyone());
    (net, chain)
}

const OF_NEXT_RULES: Amendment = Amendment { number: 2, change: Amended::Rules(5), ..OF_RULES };

fn refusal_of_new_rules(chain: &Chain) -> Option<RequestError> {
    chain.sign_amendment(&device(0), OF_NEXT_RULES).err()
}

#[test]
fn new_rules_can_be_approved_while_new_fee_settings_wait() {
    let (net, mut chain) = while_fee_settings_wait(7);
    chain.know_rules(Rules::of_version(5));
    let fees_due_at = chain.incoming_amendment().unwrap().due_at;
    let refusal = |chain: &Chain, amendment| chain.sign_amendment(&device(0), amendment).err();
    assert_eq!(refusal(&chain, Amendment { number: 2, ..OF_FEES }), Some(RequestError::StaleApproval));

    approve(&net, &mut chain, OF_NEXT_RULES, &everyone());
    for third in [OF_FEES, Amendment { change: Amended::Rules(6), ..OF_RULES }] {
        assert_eq!(refusal(&chain, Amendment { number: 3, ..third }), Some(RequestError::StaleApproval));
    }
    net.grow(&mut chain, run(0, 20));
    assert_eq!(chain.rules(), Rules::of_version(5));

    // The fee settings keep their own notice, and still hold later ones back.
    while chain.params_at(Height::MAX).fee_cap != FEES.fee_cap {
        assert!(chain.tip_header().slot < fees_due_at);
        assert_eq!(chain.incoming_amendment().map(|it| it.amendment), Some(OF_FEES));
        assert_eq!(refusal(&chain, Amendment { number: 3, ..OF_FEES }), Some(RequestError::StaleApproval));
        net.grow(&mut chain, [0]);
    }
    assert!(chain.tip_header().slot >= fees_due_at && chain.incoming_amendment().is_none());
}

#[test]
fn the_block_that_brings_fee_settings_into_force_can_complete_new_rules() {
    let net = Network::with(Genesis { version: 7, ..Setup::default().genesis() });
    let mut chain = net.chain();
    approve(&net, &mut chain, OF_FEES, &everyone());
    net.grow(&mut chain, run(0, 9).chain(run(1, 5)).chain(run(2, 3)).chain(run(3, 2)));

    approve(&net, &mut chain, OF_NEXT_RULES, &everyone());
    let heights = Vec::from_iter(chain.amendments().map(|it| (it.due_height.0, it.in_force_at)));
    assert_eq!(heights, [(21, Some(Height(21))), (41, None)]);
}

/// Both layers approve whatever they can, in every block, and prefer either kind by turns.
#[test]
fn no_order_of_amendments_shortens_a_notice_or_changes_the_fee_settings_twice_within_one() {
    const NOTICE: u64 = 2_000;
    let params = Params { device_change_delay_seconds: NOTICE, ..Setup::default().params };
    let net = Network::with(Genesis { version: chain::CHAIN_VERSION, params, ..Setup::default().genesis() });
    for turn in [1, 7, 30, 90] {
        let (mut chain, mut completed) = (net.chain(), Vec::new());
        chain.know_rules(Rules::of_version(u32::MAX));
        for round in 0..400 {
            let (number, newer) = (chain.next_amendment(), chain.rules().version() + 1);
            let mut changes = [Amended::Fees(FEES), Amended::Rules(newer)];
            changes.rotate_left(round / turn % 2);
            let may_pass = |it: &Amendment| chain.sign_amendment(&device(0), *it).is_ok();
            match changes.map(|change| Amendment { number, change, ..OF_FEES }).into_iter().find(may_pass) {
                Some(amendment) => {
                    completed.push(last(&approve(&net, &mut chain, amendment, &signers(15, &[0, 1]))).header);
                }
                None => _ = net.grow(&mut chain, [round % 2]),
            }
        }

        let slot_of = |height| chain.header_at(height).unwrap().slot;
        let (mut fees, mut rules) = (Vec::new(), 0);
        for (approved, at) in chain.amendments().zip(&completed) {
            let Some(in_force) = approved.in_force_at else { continue };
            assert!(in_force.since(at.height) >= net.genesis.params.epoch_blocks);
            match approved.amendment.change {
                Amended::Fees(_) => fees.push((at.slot, slot_of(in_force))),
                Amended::Rules(_) => rules += 1,
            }
        }
        assert_eq!(chain.amendments().count(), completed.len());
        assert!(fees.len() >= 2 && rules >= 2, "only {fees:?} and {rules} of the rules");
        assert!(fees.iter().all(|(approved, in_force)| in_force.since(*approved) >= NOTICE), "{fees:?}");
        assert!(fees.is_sorted_by(|earlier, later| earlier.1 < later.0), "two waited together: {fees:?}");
    }
}

#[test]
fn under_version_3_new_rules_can_be_approved_only_once_new_fee_settings_are_in_force() {
    let (net, mut chain) = while_fee_settings_wait(6);

    while chain.params_at(chain.tip().height.next()).fee_cap != FEES.fee_cap {
        // Release 0.4.0 would call the block invalid.
        assert_eq!(refusal_of_new_rules(&chain), Some(RequestError::StaleApproval));
        assert!(chain.tip().height < Height(200), "the settings never come into force");
        net.grow(&mut chain, [0]);
    }
    assert_eq!(refusal_of_new_rules(&chain), None);
}

#[test]
fn an_amendment_outlasts_a_restart_and_leaves_with_its_blocks() {
    let (net, store, all) = (Network::default(), MemoryStore::shared(), everyone());
    let mut chain = net.open(store.clone());
    approve(&net, &mut chain, OF_FEES, &all[..15]);
    let fork = last(&net.grow(&mut chain, run(0, 11))).header;
    net.seal_deep(&mut chain);
    store.sync().unwrap();

    let mut chain = net.open(store.clone());
    approve(&net, &mut chain, OF_FEES, &all[15..]);
    net.grow(&mut chain, run(0, 20));
    assert_eq!(chain.params_at(Height::MAX).fee_cap, FEES.fee_cap);
    net.feed(&mut chain, &net.branch(&fork, run(0, 23).map(|_| 1)));
    assert_eq!((chain.amendments().count(), chain.params_at(Height::MAX)), (0, net.genesis.params.clone()));

    let mut chain = net.open(store.clone());
    let voters = Vec::from_iter(all.into_iter().filter(|it| chain.voters().seat_of(&it.key()).is_some()));
    approve(&net, &mut chain, OF_FEES, &voters);
    net.grow(&mut chain, run(1, 32));
    net.seal_deep(&mut chain);
    assert_eq!(net.open(store).params_at(chain.sealed().height).fee_cap, FEES.fee_cap);
}

#[test]
fn a_build_that_lacks_new_rules_stops_at_their_first_block_and_goes_on_once_it_is_upgraded() {
    let (net, store) = (Network::default(), MemoryStore::shared());
    let (mut new, mut old) = (net.chain(), net.open(store.clone()));
    old.know_rules(Rules::SECOND);
    let unknown = UnknownRules { rules: Rules::THIRD, known: Rules::SECOND, after: Height(21) };

    net.feed(&mut old, &approve(&net, &mut new, OF_RULES, &everyone()));
    net.feed(&mut old, &net.grow(&mut new, run(0, 19)));
    assert_eq!((old.approved_unknown_rules(), old.unknown_rules()), (Some(unknown), None));

    net.feed(&mut old, &net.grow(&mut new, [0]));
    assert_eq!((old.unknown_rules(), new.unknown_rules(), new.rules()), (Some(unknown), None, Rules::THIRD));
    let first = net.block(&new.tip_header(), 0, chain::Body::under(Rules::THIRD));
    net.feed(&mut new, [&first]);
    assert_eq!(offer(&net, &mut old, &first), Err(BlockError::UnknownRules(unknown)));

    let mut upgraded = net.open(store);
    upgraded.know_rules(Rules::SECOND);
    assert_eq!(upgraded.unknown_rules(), Some(unknown));
    upgraded.know_rules(Rules::THIRD);
    net.feed(&mut upgraded, [&first]);
    assert_eq!(upgraded.tip(), new.tip());
}

#[test]
fn a_build_that_lacks_the_rules_in_force_stops_whatever_was_amended_after_them() {
    let (net, store) = (Network::default(), MemoryStore::shared());
    let mut new = net.open(store.clone());
    approve(&net, &mut new, OF_RULES, &everyone());
    net.grow(&mut new, run(0, 20));
    let voters =
        Vec::from_iter(everyone().into_iter().filter(|it| new.voters().seat_of(&it.key()).is_some()));
    approve(&net, &mut new, Amendment { number: 2, ..OF_FEES }, &voters);
    assert_eq!((new.rules(), new.amendments().count()), (Rules::THIRD, 2));
    net.grow(&mut new, run(0, 11));
    net.seal_deep(&mut new);

    // Its operator has gone back to the old build.
    let mut old = net.open(store);
    old.know_rules(Rules::SECOND);
    let unknown = UnknownRules { rules: Rules::THIRD, known: Rules::SECOND, after: Height(21) };
    assert_eq!(old.unknown_rules(), Some(unknown));
    let next = net.block(&old.tip_header(), 0, body([]));
    assert_eq!(offer(&net, &mut old, &next), Err(BlockError::UnknownRules(unknown)));
}

#[test]
fn while_the_chains_time_lags_only_approvals_of_rules_are_recorded_and_no_other_keeps_a_stamp_out() {
    let net = Network::default();
    for (amendment, is_recorded) in [(OF_RULES, true), (OF_FEES, false)] {
        let mut chain = net.chain();
        chain.set_lagging(true);
        approve(&net, &mut chain, amendment, &everyone());
        assert_eq!(chain.incoming_amendment().is_some(), is_recorded);

        let nonce = chain.account(device(0).key()).nonce;
        let stamp = chain::Request::sign(net.id(), &device(0), nonce, Action::Stamp { run: 1 });
        chain.submit(stamp.clone()).unwrap();
        assert_eq!(last(&net.grow(&mut chain, [0])).body.requests, [stamp]);
    }
}
