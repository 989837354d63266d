//! Payments that cannot go by their own set's connector go by that of the baton's set, and both sets sign.

use bitcoin::Transaction;
use chain::testing::account;
use chain::{BURIED_DEPTH, Params};
use cosign::protocol::message::Message;
use custody::Awaits;
use deposits::status::deposits::DepositState;
use policy::tx::deposit::Deposit;
use policy::tx::forward::ForwardTerms;
use policy::tx::joint::JointTerms;
use policy::tx::payout::PayoutTerms;
use policy::tx::proposal::Terms;
use policy::tx::refusal::Refusal;
use primitives::{Epoch, Millis, Sats};
use vault::{SpendPath, Tier};

use crate::bench::{Bench, COIN, devices, members};
use crate::burning::BY_SCRIPT;
use crate::forwarding::{GATHERING, LIMIT, mine, pay, state};
use crate::recovery::lose_a_deposit;
use crate::recycling::finish;
use crate::thrift::verdict;

/// A deep reorg has undone `handovers` handovers, and the forward of a sealed deposit to the last of those sets. Only the payment is
/// mined again. The signers have yet to see the rewind.
fn undo(bench: Bench, handovers: usize) -> (Bench, Deposit) {
    undo_payment(bench, handovers, |bench| pay(bench, handovers, 1, COIN, LIMIT))
}

pub(crate) fn undo_payment(
    mut bench: Bench,
    handovers: usize,
    pay: impl FnOnce(&mut Bench) -> Deposit,
) -> (Bench, Deposit) {
    bench.mine(2);
    let fork = bench.ledger.height();
    (0..handovers).for_each(|_| bench.hand_over());
    let deposit = pay(&mut bench);
    let payment = bench.ledger.transaction(&deposit.outpoint.txid).unwrap().clone();
    mine(&mut bench, BURIED_DEPTH + 2);
    bench.save(&[]);
    let depth = bench.ledger.height() - fork;
    bench.ledger.reorg(depth).unwrap();
    bench.ledger.mine_privately([payment]);
    (0..depth + BURIED_DEPTH).for_each(|_| _ = bench.ledger.mine_privately([]));
    bench.ledger.set_market_rate(basalt::Rate::from_sat_per_vb(12));
    bench.run(Millis(200));
    bench.record(&[]);
    bench.run(Millis(200));
    assert!(bench.witness().reserve().loss(&bench.chain) > Sats(COIN / 2));
    (bench, deposit)
}

fn behind_an_undone_handover() -> (Bench, Deposit) {
    undo(Bench::with_connector(&[COIN; 5]), 1)
}

#[track_caller]
fn assert_comes_back(bench: &mut Bench) {
    let (baton, before) = (bench.witness().basalt().baton().copied(), bench.balance());
    // It can take several blocks for another coordinator to step in.
    for _ in 0..3 * BURIED_DEPTH {
        if bench.witness().reserve().loss(&bench.chain) > LIMIT {
            mine(bench, 1);
        }
    }
    let loss = bench.witness().reserve().loss(&bench.chain);
    assert!(loss <= LIMIT, "the loss is put at {loss}");
    assert_eq!(bench.witness().basalt().baton().copied(), baton);
    assert!(bench.balance().held + LIMIT >= before.held + Sats(COIN));
}

fn half(
    bench: &Bench,
    signers: u32,
    deposit: Deposit,
    spend_path: SpendPath,
) -> Result<Transaction, Refusal> {
    let forward = ForwardTerms {
        from: Epoch(1),
        deposits: vec![deposit],
        spend_path,
        fee: Sats(15_000),
        connector: None,
    };
    bench.signed_for(Terms::Joint(JointTerms { signers: Epoch(signers), forward }))
}

/// What the devices get if they ask both sets.
fn signed(bench: &Bench, deposit: Deposit) -> Transaction {
    let mut tx = half(bench, 1, deposit, SpendPath::KeyPath).unwrap();
    tx.input[0] = half(bench, 0, deposit, SpendPath::KeyPath).unwrap().input.remove(0);
    tx
}

#[test]
fn the_recovery_needs_no_top_up_and_the_depositor_is_credited_once() {
    let (mut bench, deposit) = behind_an_undone_handover();
    assert_comes_back(&mut bench);
    assert_eq!(bench.witness().recovery().unwrap().awaits, Awaits::Operator);

    bench.save(&[COIN]);
    finish(&mut bench);
    assert_eq!(
        (bench.paid(), bench.witness().addresses().home()),
        (bench.requested.clone(), Some(&bench.vault(1)))
    );
    assert!(
        matches!(
            state(&bench, &deposit),
            DepositState::Arrived { .. } | DepositState::Kept { height: Some(_), .. }
        ),
        "{:?}",
        state(&bench, &deposit)
    );
    assert!(bench.chain.advance(deposit.account) <= LIMIT);
    assert_eq!(crate::deposits::credited(&bench).len(), 1);
}

#[test]
fn it_comes_back_from_behind_three_handovers() {
    assert_comes_back(&mut undo(Bench::with_connector(&[COIN; 5]), 3).0);
}

#[test]
fn it_comes_back_if_only_the_script_is_left() {
    let (mut bench, _) = behind_an_undone_handover();
    bench.stall_every_session();
    assert_comes_back(&mut bench);
}

#[test]
fn it_comes_back_although_some_signers_hang() {
    let (mut bench, _) = behind_an_undone_handover();
    bench.hung = devices([0, 3, 14]).into_iter().chain(members([0])).collect();
    assert_comes_back(&mut bench);
}

#[test]
fn it_comes_back_although_some_signers_are_slow() {
    let (mut bench, _) = behind_an_undone_handover();
    bench.stall_every_session();
    (bench.job_time, bench.quick) = (Millis(400), devices(4..15).into_iter().chain(members(0..2)).collect());
    assert_comes_back(&mut bench);
}

#[test]
fn it_comes_back_by_the_emergency_leaf() {
    let params = Params { emergency_delay_blocks: 24, ..Params::default() };
    let mut bench = Bench::with(&[COIN; 5], COIN / 20, params);
    let first = bench.signed_for(Terms::Payout(bench.payout_terms())).unwrap();
    bench.ledger.mine_privately([first]);
    let (mut bench, _) = undo(bench, 1);
    bench.down = devices(9..15);
    (0..24).for_each(|_| _ = bench.ledger.mine_privately([]));
    assert_comes_back(&mut bench);
}

#[test]
fn neither_set_signs_by_the_emergency_leaf_before_its_deadline() {
    let (bench, deposit) = behind_an_undone_handover();
    let spend_path = SpendPath::Script { tier: Tier::Emergency, members: 1 };
    for signers in [0, 1] {
        assert_eq!(half(&bench, signers, deposit, spend_path).err(), Some(Refusal::BeforeDeadline));
    }
}

/// The same keys sit in both sets, and an answer says only which proposal it is for.
#[test]
fn each_proposal_of_the_one_transaction_has_its_own_name() {
    let (bench, deposit) = behind_an_undone_handover();
    let draft = |(signers, spend_path)| {
        let forward = ForwardTerms {
            from: Epoch(1),
            deposits: vec![deposit],
            spend_path,
            fee: Sats(15_000),
            connector: None,
        };
        let terms = Terms::Joint(JointTerms { signers: Epoch(signers), forward });
        custody::testing::draft(bench.witness(), &bench.chain, terms).unwrap()
    };
    let [first, second, third] = [(1, BY_SCRIPT), (0, BY_SCRIPT), (0, SpendPath::KeyPath)].map(draft);
    assert!(first.tx == second.tx && second.tx == third.tx);
    assert!(first.proposal.txid != second.proposal.txid && second.proposal.txid != third.proposal.txid);
}

#[test]
fn neither_set_can_do_without_the_other() {
    let (mut bench, deposit) = behind_an_undone_handover();
    for (signers, spend_path) in [0, 1].into_iter().flat_map(|it| [(it, SpendPath::KeyPath), (it, BY_SCRIPT)])
    {
        let mut tx = half(&bench, signers, deposit, spend_path).unwrap();
        tx.input[1 - signers as usize].witness = tx.input[signers as usize].witness.clone();
        assert!(bench.ledger.submit(tx).is_err());
    }
    // Each may take its own spend path.
    let mut tx = signed(&bench, deposit);
    tx.input[0] = half(&bench, 0, deposit, BY_SCRIPT).unwrap().input.remove(0);
    bench.ledger.submit(tx).unwrap();
}

#[test]
fn a_coordinator_can_neither_overcharge_nor_misname_nor_bring_in_a_bystander() {
    let (mut bench, deposit) = behind_an_undone_handover();
    let poor = Deposit { max_fee: Sats(15_000), ..deposit };
    let bystander = Deposit { account: account(2).key(), ..deposit };
    for signers in [0, 1] {
        assert_eq!(half(&bench, signers, poor, SpendPath::KeyPath).err(), Some(Refusal::OverBudget));
        assert_eq!(half(&bench, signers, bystander, SpendPath::KeyPath).err(), Some(Refusal::NotReady));
    }
    for lie in [Deposit { max_fee: Sats::MAX, ..deposit }, Deposit { amount: Sats(2 * COIN), ..deposit }] {
        let tx = signed(&bench, lie);
        assert!(bench.ledger.submit(tx).is_err());
    }
}

#[test]
fn neither_set_lets_a_coordinator_burn_a_customers_higher_limit() {
    let (bench, deposit) = behind_an_undone_handover();
    let deposits = vec![Deposit { max_fee: Sats(256), customer: Some(1), ..deposit }];
    for signers in [Epoch(0), Epoch(1)] {
        let verdict = |fee| {
            let (from, deposits) = (Epoch(1), deposits.clone());
            let forward = ForwardTerms {
                from,
                deposits,
                spend_path: SpendPath::KeyPath,
                fee: Sats(fee),
                connector: None,
            };
            bench.signed_for(Terms::Joint(JointTerms { signers, forward })).err()
        };
        assert_eq!([10_000, 90_000].map(verdict), [None, Some(Refusal::FeeTooHigh)]);
    }
}

#[test]
fn none_is_signed_for_a_later_set_outside_a_halt_or_for_the_batons_own() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.mute = devices(0..15);
    bench.elect();
    bench.run(Millis(600));
    let deposit = pay(&mut bench, 1, 0, COIN, LIMIT);
    assert_eq!(half(&bench, 1, deposit, SpendPath::KeyPath).err(), Some(Refusal::NotReady));

    bench.mute.clear();
    finish(&mut bench);
    lose_a_deposit(&mut bench, COIN);
    assert_eq!(half(&bench, 1, deposit, SpendPath::KeyPath).err(), Some(Refusal::NoConnector));
}

/// The attack that broke a connector which the operators paid for. The devices keep the forward back, or have a reorg undo it, and let
/// no other through. The operators pay, and the vault moves on until both sets are safe to forget.
#[test]
fn one_that_is_kept_back_never_pays_a_set_that_is_safe_to_forget() {
    for is_mined_first in [false, true] {
        let (mut bench, deposit) = behind_an_undone_handover();
        bench.intercepts = Box::new(|_, message| match message {
            Message::Proposal(proposal)
            | Message::SessionProposal(cosign::protocol::message::SessionProposal { proposal, .. }) => {
                matches!(proposal.terms, Terms::Forward(_) | Terms::Joint(_))
            }
            _ => false,
        });
        let kept_back = signed(&bench, deposit);
        if is_mined_first {
            bench.ledger.mine_privately([kept_back.clone()]);
            bench.mine(BURIED_DEPTH - 1);
            bench.ledger.reorg(BURIED_DEPTH).unwrap();
        }
        bench.ledger.clear_mempool();
        bench.send(&[bench.vault(0).output(Sats(2 * COIN))]);
        bench.mine_slowly(2 * BURIED_DEPTH);
        bench.save(&[]);
        assert!(bench.witness().recovery().is_none());

        let is_forgettable = |bench: &Bench, epoch| {
            bench.witness().addresses().safe_to_forget(&bench.chain).unwrap().contains(Epoch(epoch))
        };
        let can_be_mined = |bench: &Bench| {
            kept_back.input.iter().all(|it| bench.ledger.confirmed(&it.previous_output).is_some())
        };
        assert!(can_be_mined(&bench));
        for _ in 0..books::coins::FORWARDING_SETS + 3 {
            bench.elect();
            bench.mine_slowly(3);
            assert!(!can_be_mined(&bench) || !is_forgettable(&bench, 0));
        }
        (0..2_100).for_each(|_| _ = bench.ledger.mine_privately([]));
        bench.run(Millis(60_000));
        assert!(is_forgettable(&bench, 0) && is_forgettable(&bench, 1));
        assert!(bench.ledger.submit(kept_back).is_err());
        assert!(bench.ledger.confirmed(&deposit.outpoint).is_some(), "its owner can still reclaim it");
    }
}

/// It then pays an address that the baton has left, like any late forward.
#[test]
fn one_that_the_undone_handover_overtakes_is_swept_and_credited() {
    let (mut bench, deposit) = behind_an_undone_handover();
    bench.mute = devices(0..15);
    let late = signed(&bench, deposit);
    let baton = bench.witness().basalt().baton().unwrap().outpoint;
    let handover = bench.ledger.mempool().entries().find(|it| it.tx.input[0].previous_output == baton);
    bench.ledger.mine_privately([(*handover.unwrap().tx).clone(), late]);
    bench.mine(BURIED_DEPTH);
    assert_eq!(bench.witness().addresses().home(), Some(&bench.vault(1)));
    assert!(bench.witness().reserve().loss(&bench.chain) <= LIMIT);

    bench.mute.clear();
    bench.save(&[COIN]);
    finish(&mut bench);
    bench.mine_slowly(2 * BURIED_DEPTH);
    assert_eq!((bench.paid(), bench.coins_at(0)), (bench.requested.clone(), vec![]));
    assert_eq!(crate::deposits::credited(&bench).len(), 1);
}

/// Both forwards need the same connector, so they take turns.
#[test]
fn the_payments_to_the_batons_own_set_come_in_too() {
    let (mut bench, deposit) = behind_an_undone_handover();
    let own = pay(&mut bench, 0, 1, COIN / 10, LIMIT);
    bench.mine(1);
    bench.run(GATHERING);
    mine(&mut bench, 3);
    assert!([deposit, own].iter().all(|it| bench.ledger.confirmed(&it.outpoint).is_none()));
}

/// The reorg has gone back to before the network's first payout, so the only connector is the one that the founders paid for.
#[test]
fn a_payment_is_not_lost_although_the_reorg_has_undone_the_networks_first_payout() {
    for handovers in [0, 1] {
        assert_comes_back(&mut undo(founded_with_a_connector(), handovers).0);
    }
}

fn founded_with_a_connector() -> Bench {
    Bench::new(&[COIN, books::coins::CONNECTOR.0, COIN, COIN, COIN, COIN])
}

#[test]
fn the_founders_connector_is_swept_like_any_other_before_its_set_is_safe_to_forget() {
    let mut bench = founded_with_a_connector();
    let connector = bench.connector(0).unwrap();
    for handovers in 1..=books::coins::FORWARDING_SETS + 1 {
        bench.elect();
        finish(&mut bench);
        assert_eq!(bench.connector(0), (handovers < books::coins::FORWARDING_SETS).then_some(connector));
        assert!(!bench.witness().addresses().safe_to_forget(&bench.chain).unwrap().contains(Epoch(0)));
    }
    assert!(bench.ledger.confirmed(&connector).is_none());
}

/// The baton has left `old_sets` addresses behind, and the reserve could sweep none of them.
fn with_an_empty_reserve(old_sets: usize) -> Bench {
    let mut bench = Bench::with(&[COIN], 100_000, Params { reserve_target: Sats(COIN), ..Params::default() });
    (0..old_sets).for_each(|_| bench.hand_over());
    assert_eq!(bench.witness().addresses().home(), Some(&bench.vault(old_sets)));
    bench
}

#[test]
fn a_payment_to_the_last_set_is_credited_however_small_the_reserve_is() {
    let mut bench = with_an_empty_reserve(1);
    let deposit = pay(&mut bench, 0, 1, COIN, LIMIT);
    mine(&mut bench, BURIED_DEPTH + 2);
    assert_eq!(crate::deposits::credited(&bench).len(), 1, "it waits for a top-up");

    bench.save(&[]);
    let before = state(&bench, &deposit);
    crate::deposit_answers::wipe_the_shop(&mut bench);
    mine(&mut bench, 1);
    assert_eq!(state(&bench, &deposit), before);
}

/// Its limit is too low to allow for the script at the baton's address.
#[test]
fn a_payment_that_could_just_pay_for_its_own_sets_forward_can_pay_for_a_joint_one() {
    let mut bench = with_an_empty_reserve(1);
    let deposit = pay(&mut bench, 0, 1, COIN, Sats(4_000));
    mine(&mut bench, 2);
    assert!(bench.ledger.confirmed(&deposit.outpoint).is_none());
}

/// The other devices would have to ask for the same before they believed in a saboteur.
#[test]
fn a_higher_limit_pays_for_the_keys_by_which_a_joint_forward_goes_round_a_saboteur() {
    let mut bench = with_an_empty_reserve(1);
    (bench.garbled, bench.mute) = (devices([3]), devices(0..14));
    let terms = vault::AddressTerms::numbered(chain::testing::account(1).key(), Sats(256), 0);
    let deposit = crate::forwarding::pay_to(&mut bench, 0, terms, COIN);

    crate::stale_forwards::mine_slowly(&mut bench, 3);

    assert!(bench.ledger.confirmed(&deposit.outpoint).is_none());
}

#[test]
fn a_payment_to_the_last_set_comes_in_if_only_the_script_is_left() {
    let mut bench = with_an_empty_reserve(1);
    bench.stall_every_session();
    let deposit = pay(&mut bench, 0, 1, COIN, LIMIT);
    mine(&mut bench, 2 * BURIED_DEPTH);
    assert!(bench.ledger.confirmed(&deposit.outpoint).is_none());
}

#[test]
fn steady_payments_to_three_sets_share_one_connector_and_none_pays_for_an_eviction() {
    let (mut bench, mut deposits) = (with_an_empty_reserve(2), Vec::new());
    let handovers = bench.signed.len();
    for _ in 0..16 {
        deposits.extend([0, 1, 2].map(|epoch| pay(&mut bench, epoch, 1, COIN / 10, LIMIT)));
        mine(&mut bench, 1);
    }
    let is_forwarded = |it: &Deposit| bench.ledger.coin(&it.outpoint).is_none();
    assert!(deposits[..3].iter().all(is_forwarded));
    assert!(deposits.iter().skip(2).step_by(3).take(15).all(is_forwarded));
    assert_eq!(bench.signed.len(), handovers + 16, "one forward is signed for each block");
    assert!(bench.coins_at(0).is_empty() && bench.coins_at(1).is_empty());
}

#[test]
fn an_old_set_that_never_signs_its_half_stops_no_other_sets_deposits() {
    let mut bench = with_an_empty_reserve(2);
    bench.unsweepable = Some(Epoch(0));
    let deposits = [0, 1, 2].map(|epoch| pay(&mut bench, epoch, 1, COIN / 10, LIMIT));
    mine(&mut bench, 2 * BURIED_DEPTH);
    assert_eq!(deposits.map(|it| bench.ledger.coin(&it.outpoint).is_none()), [false, true, true]);
}

#[test]
fn no_joint_forward_is_signed_for_an_old_set_that_can_forward_by_itself() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    (0..2).for_each(|_| bench.hand_over());
    let deposit = pay(&mut bench, 1, 1, COIN, LIMIT);
    for signers in [1, 2] {
        assert_eq!(half(&bench, signers, deposit, SpendPath::KeyPath).err(), Some(Refusal::NotReady));
    }
}

#[test]
fn a_joint_forward_gets_past_a_stale_forward_of_the_batons_set_by_another_connector() {
    for has_rivals in [false, true] {
        let mut bench =
            Bench::newest(&[COIN], 100_000, Params { reserve_target: Sats(COIN), ..Params::default() });
        bench.hand_over();
        let terms = vault::AddressTerms::plain(account(9).key(), LIMIT);
        let tiny = crate::forwarding::pay_to(&mut bench, 1, terms, 1_420);
        bench.send(&vec![bench.vault(1).deposit_addresses().of(terms).output(tiny.amount); 300]);
        mine(&mut bench, 1);
        assert!(bench.ledger.mempool().spender(&tiny.outpoint).is_some());
        bench.set_market(8);

        let deposit = pay(&mut bench, 0, 1, COIN, LIMIT);
        for _ in 0..2 * BURIED_DEPTH {
            if has_rivals {
                pay(&mut bench, 1, 2, COIN / 10, LIMIT);
            }
            mine(&mut bench, 1);
        }
        let waits = [deposit, tiny].map(|it| bench.ledger.confirmed(&it.outpoint).is_some());
        assert_eq!(waits, [false, true], "with rivals: {has_rivals}");
    }
}

#[test]
fn behind_the_first_handover_of_the_third_rules_a_payment_comes_back_by_a_connector_that_can_name_it() {
    let mut bench = Bench::new(&[COIN; 5]);
    crate::deposits::amend_the_rules(&mut bench, chain::Rules::THIRD);
    bench.run(Millis(5_000));
    let (mut bench, deposit) = undo_payment(bench, 1, |bench| pay(bench, 2, 1, COIN, LIMIT));
    let books = bench.witness().peg().books().unwrap();
    let connectors = books.connectors_for(books.baton().address);
    let older = *connectors.iter().find(|it| !books.names_payments(it)).unwrap();
    let (from, connector) = (Epoch(2), Some(policy::tx::forward::Connector(older)));
    let forward = ForwardTerms {
        from,
        deposits: vec![deposit],
        spend_path: SpendPath::KeyPath,
        fee: Sats(5_000),
        connector,
    };
    assert_eq!(
        bench.signed_for(Terms::Joint(JointTerms { signers: from, forward })),
        Err(Refusal::NoConnector)
    );

    assert_comes_back(&mut bench);
}

fn behind_an_undone_posting() -> Bench {
    let (bench, _) = undo_payment(Bench::new(&[COIN; 5]), 0, |bench| {
        crate::deposits::amend_the_rules(bench, chain::Rules::THIRD);
        bench.run(Millis(5_000));
        bench.hand_over();
        bench.save(&[50_000]);
        pay(bench, 2, 1, COIN, LIMIT)
    });
    bench
}

#[test]
fn one_device_does_not_get_the_allowance_for_the_payout_of_a_halted_vault() {
    let mut bench = behind_an_undone_posting();
    bench.mute = devices(0..15);
    bench.run(Millis(1_200));
    let to = custody::testing::destination(bench.witness(), &bench.chain).unwrap();
    let terms = PayoutTerms { to, fee: Sats(12 * 50_000), ..bench.payout_terms() };
    assert!(bench.witness().is_halted_by_a_credit() && bench.signed_for(Terms::Payout(terms)).is_ok());

    assert_eq!(verdict(&mut bench, 0, Terms::Payout(terms)), Err(Refusal::Wasteful));
}

#[test]
fn a_halted_vault_posts_the_third_rules_again_and_pays_nobody_if_the_reorg_has_undone_their_posting() {
    let mut bench = behind_an_undone_posting();
    let books = |bench: &Bench| bench.witness().peg().books().map(|it| (it.rules(), *it.baton())).unwrap();
    let (rules, before) = books(&bench);
    assert!(!rules.names_payments() && bench.witness().is_halted_by_a_credit());

    mine(&mut bench, 3 * BURIED_DEPTH);

    let (rules, after) = books(&bench);
    assert!(bench.witness().reserve().loss(&bench.chain) <= LIMIT && rules.names_payments());
    assert_eq!((after.number, after.address, after.paid), (before.number + 1, before.address, before.paid));
    assert_eq!(bench.signed_for(Terms::Payout(bench.payout_terms())), Err(Refusal::NotReady));
}

#[test]
fn a_halted_vault_evicts_no_undone_payout_until_blocks_have_left_it_out() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.mine(2);
    let fork = bench.ledger.height();
    crate::deposits::amend_the_rules(&mut bench, chain::Rules::THIRD);
    bench.run(Millis(5_000));
    bench.hand_over();
    bench.save(&[50_000]);
    let deposit = pay(&mut bench, 2, 1, COIN, LIMIT);
    let payment = bench.ledger.transaction(&deposit.outpoint.txid).unwrap().clone();
    mine(&mut bench, BURIED_DEPTH + 2);
    bench.save(&[]);
    let baton = bench.witness().basalt().baton().unwrap().outpoint;

    bench.ledger.reorg(bench.ledger.height() - fork).unwrap();
    bench.ledger.mine_privately([payment]);
    bench.set_market(8);
    bench.record(&[]);
    bench.run(Millis(60_000));

    assert!(bench.witness().is_halted_by_a_credit());
    assert!(!bench.witness().peg().books().unwrap().rules().names_payments());
    assert!(bench.ledger.mempool().entries().any(|it| it.txid == baton.txid), "the payouts were evicted");

    mine(&mut bench, BURIED_DEPTH);
    assert!(bench.witness().peg().books().unwrap().rules().names_payments());
}
