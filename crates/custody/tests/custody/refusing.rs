//! The rules of `docs/signing-policy.md`. Each test bends a proposal that the signer accepts as it stands.

use bitcoin::Txid;
use bitcoin::hashes::Hash;
use chain::testing::Kept;
use chain::testing::{device, producer};
use chain::{BURIED_DEPTH, Params, SAVED_DEPTH};
use cosign::protocol::context::Action;
use cosign::protocol::message::Message;
use custody::{Event, World, testing};
use policy::tx::delay::Delay;
use policy::tx::payout::PayoutTerms;
use policy::tx::proposal::{Proposal, Terms};
use policy::tx::refusal::Refusal;
use policy::tx::sweep::SweepTerms;
use primitives::{Epoch, FeeRate, Millis, Sats};
use vault::{SpendPath, Tier};

use crate::bench::{Bench, COIN, devices, members};
use crate::burning::BY_SCRIPT;
use crate::deposits::spend_as_old_signers;
use crate::strangers::{output, wallet};

const BY_EMERGENCY: SpendPath = SpendPath::Script { tier: Tier::Emergency, members: 2 };

/// A vault with an honest proposal that nobody has managed to get signed.
struct Case {
    bench: Bench,
    honest: Proposal,
}

impl Case {
    fn after(mut bench: Bench, story: impl FnOnce(&mut Bench)) -> Self {
        let members = members(0..4);
        let is_signature =
            |it: &Message| matches!(it, Message::Answer { .. } | Message::PartialSignatures { .. });
        bench.intercepts = Box::new(move |from, it| members.contains(&from) && is_signature(it));
        story(&mut bench);
        let honest = bench.proposals.last().unwrap().clone();
        assert_eq!(bench.verdict(&honest), Ok(()));
        Self { bench, honest }
    }

    fn payout() -> Self {
        Self::after(Bench::new(&[COIN; 5]), |bench| bench.save(&[50_000, 60_000]))
    }

    fn sweep(mut bench: Bench) -> Self {
        bench.elect();
        bench.run(Millis(50));
        Self::after(bench, |bench| {
            bench.mine(1);
            bench.run(Millis(600));
        })
    }

    fn with(&mut self, bend: impl FnOnce(&mut Proposal)) -> Refusal {
        let mut proposal = self.honest.clone();
        bend(&mut proposal);
        self.bench.verdict(&proposal).unwrap_err()
    }

    fn with_payout(&mut self, bend: impl FnOnce(&mut PayoutTerms)) -> Refusal {
        self.with(|proposal| {
            let Terms::Payout(terms) = &mut proposal.terms else { panic!("not a payout") };
            bend(terms);
        })
    }

    fn with_sweep(&mut self, bend: impl FnOnce(&mut SweepTerms)) -> Refusal {
        self.with(|proposal| {
            let Terms::Sweep(terms) = &mut proposal.terms else { panic!("not a sweep") };
            bend(terms);
        })
    }
}

fn rate(sat_per_vb: u64) -> FeeRate {
    FeeRate::from_sat_per_vb(sat_per_vb)
}

#[test]
fn any_transaction_but_the_one_that_follows_from_the_terms() {
    assert_eq!(
        Case::payout().with(|proposal| proposal.txid = Txid::all_zeros()),
        Refusal::DifferentTransaction
    );
}

#[test]
fn a_proposal_built_on_another_basalt_block() {
    let mut case = Case::payout();
    assert_eq!(case.with(|proposal| proposal.basalt_block = Hash::all_zeros()), Refusal::AheadOnBasalt);
    case.bench.mine(1);
    assert_eq!(case.with(|_| {}), Refusal::BehindOnBasalt);
}

#[test]
fn a_proposal_from_a_member_or_from_a_device_that_the_operator_refuses() {
    let mut case = Case::payout();
    case.bench.nodes.get_mut(&device(7).key()).unwrap().refuse_coordinators(vec![device(2).key()]);
    let terms = Terms::Payout(PayoutTerms { spend_path: BY_SCRIPT, ..case.bench.payout_terms() });
    let proposal = testing::draft(case.bench.witness(), &case.bench.chain, terms).unwrap().proposal;
    case.bench.mute = devices(0..15);
    let refused = Err(Refusal::NotACoordinator);
    for (from, verdict) in [(producer(0), refused), (device(2), refused), (device(3), Ok(()))] {
        case.bench.answers.clear();
        case.bench.post(from.key(), &[device(7).key()], &Message::Proposal(proposal.clone()));
        case.bench.run(Millis(50));
        assert_eq!(case.bench.answers, [(device(7).key(), verdict)]);
    }
}

#[test]
fn a_proposal_from_a_coordinator_that_has_thirty_two_waiting() {
    let mut case = Case::payout();
    let terms = Terms::Payout(PayoutTerms { spend_path: BY_SCRIPT, ..case.bench.payout_terms() });
    // The signer holds these, in case the block is about to arrive.
    let early = Message::Proposal(Proposal { terms, basalt_block: Hash::all_zeros(), ..case.honest });
    case.bench.mute = devices(0..15);
    case.bench.answers.clear();
    (0..33).for_each(|_| case.bench.post(device(3).key(), &[device(7).key()], &early));
    case.bench.run(Millis(50));
    assert_eq!(case.bench.answers, [(device(7).key(), Err(Refusal::Busy))]);
}

#[test]
fn any_proposal_once_an_alarm_has_been_raised() {
    let mut case = Case::payout();
    let baton = case.bench.witness().basalt().baton().unwrap().outpoint;
    let theft = spend_as_old_signers(&case.bench, &[baton], vec![output(&wallet(8).0, COIN / 2)]);
    case.bench.ledger.submit(theft).unwrap();
    case.bench.mine(1);
    assert_eq!(case.with(|_| {}), Refusal::NotReady);
}

#[test]
fn a_payout_that_relies_on_a_block_without_a_seal() {
    let mut case = Case::payout();
    case.bench.record(&[70_000]);
    let deep = case.bench.chain.deep();
    assert_eq!(case.with_payout(|terms| terms.relies_on = deep), Refusal::NotSealed);
    assert_eq!(case.with_payout(|terms| terms.relies_on.hash.0[0] ^= 1), Refusal::NotSealed);
    let by_emergency = |terms: &mut PayoutTerms| (terms.relies_on, terms.spend_path) = (deep, BY_EMERGENCY);
    assert_eq!(case.with_payout(by_emergency), Refusal::NotSealed);
}

#[test]
fn a_payout_that_relies_on_a_block_of_another_chain_however_old_it_is() {
    let mut case = Case::payout();
    case.bench.save(&[70_000]);
    assert_eq!(case.with_payout(|terms| terms.relies_on.hash.0[0] ^= 1), Refusal::NotSealed);
}

#[test]
fn a_payout_that_relies_on_an_earlier_block_than_the_mined_baton() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.save(&[50_000]);
    bench.mine(1);
    // A payout is then due for its new price alone.
    bench.mute = devices(0..15);
    bench.set_market(20);
    let height = bench.witness().basalt().baton().unwrap().relies_on.height;
    let verdicts = [height, height.minus(1)].map(|height| {
        let relies_on = bench.chain.id_at(height).unwrap();
        bench.signed_for(Terms::Payout(PayoutTerms { relies_on, ..bench.payout_terms() })).map(drop)
    });
    assert_eq!(verdicts, [Ok(()), Err(Refusal::OffParentsChain)]);
}

#[test]
fn a_payout_that_leaves_saved_withdrawals_waiting() {
    let mut case = Case::payout();
    case.bench.save(&[70_000]);
    assert_eq!(case.with(|_| {}), Refusal::StaleSeal);
}

#[test]
fn a_payout_that_sends_the_baton_anywhere_but_to_the_set_in_office() {
    let mut case = Case::after(Bench::new(&[COIN; 5]), |bench| {
        bench.elect();
        bench.run(Millis(50));
    });
    assert_eq!(case.with_payout(|terms| terms.to = Epoch(0)), Refusal::OutOfOffice);
    assert_eq!(case.with_payout(|terms| terms.to = Epoch(2)), Refusal::UnknownEpoch);
}

#[test]
fn a_payout_from_an_address_that_the_signer_has_not_derived() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.slow_to_derive = devices([7]);
    bench.elect();
    bench.run(Millis(300));
    bench.mine(1);
    assert_eq!(bench.witness().addresses().home(), None);
    assert_eq!(bench.signed_for(Terms::Payout(bench.payout_terms())), Err(Refusal::UnknownEpoch));
}

/// The commitment must name every skipped address, or the books would never find what was paid to it.
#[test]
fn a_handover_that_skips_an_address_which_the_signer_has_not_derived() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.elect();
    bench.elect();
    // The newest address is derived first, and the skipped one second.
    let mut event = Event::Tick;
    let verdicts = [(); 3].map(|()| {
        let world =
            World { chain: &bench.chain, now: bench.now, ready: true, lock: None, live: &devices([]) };
        let signer = bench.nodes.get_mut(&device(7).key()).unwrap();
        for action in signer.handle(std::mem::replace(&mut event, Event::Tick), &world) {
            if let Action::Work(job) = action {
                event = Event::Done(testing::run(job, [0; 32]));
            }
        }
        (
            bench.witness().addresses().statuses().len(),
            bench.signed_for(Terms::Payout(bench.payout_terms())).map(drop),
        )
    });
    assert_eq!(verdicts, [(1, Err(Refusal::UnknownEpoch)), (2, Err(Refusal::UnknownEpoch)), (3, Ok(()))]);
}

#[test]
fn a_payout_that_does_nothing() {
    let bench = Bench::with_connector(&[COIN; 5]);
    assert_eq!(bench.signed_for(Terms::Payout(bench.payout_terms())), Err(Refusal::NothingNew));
}

#[test]
fn a_payout_that_the_reserve_cannot_pay_for() {
    let mut bench = Bench::with(&[COIN; 5], 1_000, Params::default());
    bench.save(&[50_000]);
    assert_eq!(
        bench.signed_for(Terms::Payout(bench.payout_terms())),
        Err(Refusal::Delayed(Delay::ReserveEmpty))
    );

    let mut case =
        Case::after(Bench::with(&[COIN; 5], 10_000, Params::default()), |bench| bench.save(&[50_000]));
    assert_eq!(case.with_payout(|terms| terms.fee = Sats(6_000)), Refusal::OverBudget);
}

#[test]
fn any_payout_while_the_vault_holds_less_than_is_owed() {
    let mut bench = Bench::new(&[COIN; 5]);
    let (coin, _) = bench.witness().addresses().coins(&bench.vault(0)).next().unwrap();
    let theft = spend_as_old_signers(&bench, &[coin], vec![output(&wallet(8).0, COIN - 10_000)]);
    bench.ledger.submit(theft).unwrap();
    bench.mine(1);
    // So many pay for their own payout, with no help from the reserve.
    bench.save(&[50_000; 100]);
    assert_eq!(bench.signed_for(Terms::Payout(bench.payout_terms())), Err(Refusal::BooksDoNotBalance));
}

/// The deadline has passed, no seal can be had, and a withdrawal is 12 deep.
fn emergency() -> Bench {
    let params = Params { emergency_delay_blocks: 2, ..Params::default() };
    let mut bench = Bench::with(&[COIN; 5], COIN / 10, params);
    bench.mute = devices(0..15);
    bench.mine(BURIED_DEPTH);
    bench.record(&[50_000]);
    bench
}

fn emergency_payout(bench: &Bench, relies_on: primitives::BlockId) -> Terms {
    Terms::Payout(PayoutTerms { relies_on, spend_path: BY_EMERGENCY, ..bench.payout_terms() })
}

#[test]
fn an_emergency_payout_for_a_block_that_is_only_eleven_deep() {
    let bench = emergency();
    let deep = bench.chain.deep().height;
    let verdicts = [deep, deep.plus(1)].map(|height| {
        bench.signed_for(emergency_payout(&bench, bench.chain.id_at(height).unwrap())).map(drop)
    });
    assert_eq!(verdicts, [Ok(()), Err(Refusal::NotSealed)]);
}

/// Only a spend by the emergency leaf tells those who read Basalt that its block is settled.
#[test]
fn a_payout_for_an_unsealed_block_by_a_normal_spend_path_even_after_the_deadline() {
    let bench = emergency();
    let verdicts = [BY_EMERGENCY, BY_SCRIPT, SpendPath::KeyPath].map(|spend_path| {
        let terms = PayoutTerms { relies_on: bench.chain.deep(), spend_path, ..bench.payout_terms() };
        bench.signed_for(Terms::Payout(terms)).map(drop)
    });
    assert_eq!(verdicts, [Ok(()), Err(Refusal::NotSealed), Err(Refusal::NotSealed)]);
}

#[test]
fn an_emergency_payout_for_a_block_that_conflicts_with_the_one_that_the_device_voted_to_seal() {
    let mut bench = emergency();
    let rival = bench.network.branch(&bench.network.genesis.header(), [3]).remove(0);
    bench.network.feed(&mut bench.chain, [&rival]);
    let terms = emergency_payout(&bench, bench.chain.deep());
    let proposal = testing::draft(bench.witness(), &bench.chain, terms).unwrap().proposal;
    let verdict = |lock| testing::validate(bench.witness(), &bench.chain, Some(lock), &proposal).map(drop);
    assert_eq!((verdict(bench.chain.deep()), verdict(rival.id())), (Ok(()), Err(Refusal::AgainstLock)));
}

#[test]
fn an_emergency_payout_that_pays_nobody_before_the_last_one_has_settled_its_block() {
    let mut bench = emergency();
    let payout = bench.signed_for(emergency_payout(&bench, bench.chain.deep())).unwrap();
    bench.ledger.submit(payout).unwrap();
    bench.mine(1);
    let paid_from = bench.chain.deep();
    bench.record(&[]);
    let verdict = |bench: &Bench, block| bench.signed_for(emergency_payout(bench, block)).map(drop);
    assert_eq!(verdict(&bench, bench.chain.deep()), Err(Refusal::NothingNew));

    bench.chain.settle(paid_from).unwrap();
    assert_eq!(verdict(&bench, paid_from), Err(Refusal::NothingNew));
    assert_eq!(verdict(&bench, bench.chain.deep()), Ok(()));
}

/// Nothing is due, and the seals are more than 12 blocks behind.
fn stalled(emergency_delay_blocks: u32) -> Bench {
    let params = Params { emergency_delay_blocks, ..Params::default() };
    let mut bench = Bench::with(&[COIN; 5], COIN / 10, params);
    bench.save(&[50_000]);
    bench.mine_slowly(2 * BURIED_DEPTH);
    bench.mute = devices(0..15);
    bench.record(&[]);
    bench
}

#[test]
fn a_payout_that_only_settles_before_the_deadline_or_from_a_short_vault_or_past_a_withdrawal() {
    let verdict = |bench: &Bench, block| bench.signed_for(emergency_payout(bench, block)).map(drop);
    let early = stalled(1_000);
    assert_eq!(verdict(&early, early.chain.deep()), Err(Refusal::NotSealed));

    let mut short = stalled(2);
    assert_eq!(verdict(&short, short.chain.deep()), Ok(()));
    let (coin, _) = short.witness().addresses().coins(&short.vault(0)).next().unwrap();
    let theft = spend_as_old_signers(&short, &[coin], vec![output(&wallet(8).0, COIN - 10_000)]);
    short.ledger.submit(theft).unwrap();
    short.mine(1);
    assert_eq!(verdict(&short, short.chain.deep()), Err(Refusal::BooksDoNotBalance));

    let mut waiting = stalled(2);
    let before = waiting.chain.deep();
    waiting.record(&[50_000]);
    assert_eq!(verdict(&waiting, before), Err(Refusal::StaleSeal));
}

#[test]
fn a_payout_for_another_history_than_the_mined_baton_has_paid() {
    let mut bench = emergency();
    let payout = bench.signed_for(emergency_payout(&bench, bench.chain.deep())).unwrap();
    bench.ledger.submit(payout).unwrap();
    bench.mine(1);

    // On a longer fork the same withdrawal is the second, so the baton's count would have it paid again.
    let request = bench.chain.withdrawals(primitives::Seq(0), 1).remove(0);
    let withdraw = |nonce, script| {
        chain::Request::withdraw(
            bench.network.id(),
            &chain::testing::account(0),
            nonce,
            script,
            request.amount,
        )
    };
    let requests = vec![withdraw(0, chain::testing::recipient(9)), withdraw(1, request.script.clone())];
    let first = bench.network.block(
        &bench.network.genesis.header(),
        3,
        chain::Body { requests, ..Default::default() },
    );
    let rest = bench.network.branch(&first.header, [3; SAVED_DEPTH as usize + 2]);
    bench.network.feed(&mut bench.chain, [&first].into_iter().chain(&rest));
    assert_eq!(bench.signed_for(emergency_payout(&bench, bench.chain.deep())), Err(Refusal::OffParentsChain));
}

#[test]
fn a_witness_that_cannot_be_had() {
    let mut case = Case::payout();
    assert_eq!(
        case.with_payout(|terms| terms.spend_path = SpendPath::Script { tier: Tier::Normal, members: 4 }),
        Refusal::ImpossibleWitness
    );
    assert_eq!(case.with_payout(|terms| terms.spend_path = BY_EMERGENCY), Refusal::BeforeDeadline);
}

#[test]
fn a_payout_whose_rate_is_more_than_a_quarter_from_the_estimate() {
    let mut case = Case::payout();
    // What passes the rule has another id than the honest proposal.
    for (sat_per_kvb, refusal) in [
        (3_749, Refusal::FeeTooLow),
        (3_750, Refusal::DifferentTransaction),
        (7_250, Refusal::DifferentTransaction),
        (7_251, Refusal::FeeTooHigh),
    ] {
        assert_eq!(case.with_payout(|terms| terms.rate = FeeRate::from_sat_per_kvb(sat_per_kvb)), refusal);
    }
    assert_eq!(case.with_payout(|terms| terms.fee = Sats(50_000)), Refusal::FeeTooHigh);
}

#[test]
fn a_rate_above_the_band_although_the_cap_is_no_bound() {
    let mut case = Case::after(Bench::new(&[COIN; 5]), |bench| {
        bench.set_market(950);
        bench.save(&[50_000]);
    });
    assert_eq!(case.with_payout(|terms| terms.rate = rate(1_188)), Refusal::DifferentTransaction);
    assert_eq!(case.with_payout(|terms| terms.rate = rate(1_189)), Refusal::FeeTooHigh);
}

#[test]
fn a_sweep_of_a_set_that_has_not_taken_office() {
    let mut case = Case::sweep(Bench::new(&[COIN; 50]));
    assert_eq!(case.with_sweep(|terms| terms.from = Epoch(2)), Refusal::UnknownEpoch);
}

#[test]
fn a_sweep_that_no_fee_output_pays_for() {
    let mut case = Case::sweep(Bench::new(&[COIN; 50]));
    assert_eq!(case.with_sweep(|terms| terms.from = Epoch(1)), Refusal::Unfunded);
    assert_eq!(case.with_sweep(|terms| terms.batch = 1), Refusal::Unfunded);
    assert_eq!(case.with_sweep(|terms| terms.fee = Sats(COIN)), Refusal::OverBudget);
}

#[test]
fn a_sweep_that_spends_on_the_script_what_was_sent_for_the_key_path_until_three_blocks_have_passed() {
    let mut bench = Bench::with(&[COIN; 100], 150_000, Params::default());
    bench.elect();
    bench.run(Millis(50));
    bench.mute = devices(0..15);
    let coins_in = |bench: &Bench, spend_path| {
        Ok(bench.signed_for(Terms::Sweep(bench.most_expensive_sweep(0, 0, spend_path)?))?.input.len() - 1)
    };
    for _ in 0..3 {
        bench.mine(1);
        assert_eq!(
            (coins_in(&bench, SpendPath::KeyPath), coins_in(&bench, BY_SCRIPT)),
            (Ok(89), Err(Refusal::Unfunded))
        );
    }
    bench.mine(1);
    assert!(coins_in(&bench, BY_SCRIPT).is_ok_and(|coins| (1..45).contains(&coins)));
}

#[test]
fn a_handover_that_relies_on_a_block_before_its_election_closed() {
    let mut case = Case::after(Bench::new(&[COIN; 5]), |bench| {
        bench.elect();
        bench.run(Millis(50));
    });
    let closing = case.bench.network.genesis.params.closing_height(Epoch(1));
    let [before, at] = [closing.minus(1), closing].map(|height| case.bench.chain.id_at(height).unwrap());

    assert_eq!(case.with_payout(|terms| terms.relies_on = before), Refusal::StaleSeal);
    // This is the last check, so every rule of the policy has passed.
    assert_eq!(case.with_payout(|terms| terms.relies_on = at), Refusal::DifferentTransaction);
}
