//! What a deep reorg costs, who bears that, and what the operators are told.

use bitcoin::OutPoint;
use chain::BURIED_DEPTH;
use chain::testing::account;
use custody::Losses;
use primitives::{Epoch, Millis, Sats};

use crate::bench::{Bench, COIN};
use crate::recovery::lose_a_deposit;
use crate::recycling::finish;

fn losses(bench: &Bench) -> Losses {
    bench.witness().losses(&bench.chain)
}

/// The new branch has the handover ahead of the deposit, and the old set does not sign. Returns the losses from before it was mined again.
fn with_an_undone_deposit_at_a_silent_address() -> (Bench, OutPoint, Losses) {
    let mut bench = Bench::with(&[COIN; 5], 2 * COIN, chain::Params::default());
    let (fork, deposit) = (bench.ledger.height(), bench.deposit(0, &account(1), COIN));
    let payment = bench.ledger.transaction(&deposit.txid).unwrap().clone();
    bench.mine(BURIED_DEPTH);
    bench.save(&[]);
    bench.ledger.reorg(bench.ledger.height() - fork).unwrap();
    bench.ledger.clear_mempool();
    bench.mine(BURIED_DEPTH);
    bench.save(&[]);
    bench.hand_over();
    finish(&mut bench);
    let before = losses(&bench);
    assert!(before.loss > Sats(COIN / 2));

    bench.unsweepable = Some(Epoch(0));
    bench.ledger.mine_privately([payment]);
    (bench, deposit, before)
}

#[test]
fn an_undone_deposit_counts_as_lost_while_it_is_stuck_at_an_address_whose_signers_are_gone() {
    let (mut bench, deposit, before) = with_an_undone_deposit_at_a_silent_address();
    bench.mine_slowly(2 * BURIED_DEPTH);
    assert_eq!(losses(&bench), Losses { unswept: before.loss, ..Losses::default() });

    bench.mine_slowly(2 * BURIED_DEPTH);
    assert!(bench.ledger.coin(&deposit).is_some());
    assert_eq!(losses(&bench), Losses { stuck: before.loss, ..before }, "the stuck deposit counts as repaid");
}

#[test]
fn a_stuck_deposit_holds_up_no_withdrawal_and_counts_again_once_its_signers_return() {
    let (mut bench, ..) = with_an_undone_deposit_at_a_silent_address();
    bench.mine_slowly(4 * BURIED_DEPTH);
    bench.save(&[COIN]);
    bench.mine_slowly(1);
    assert!(bench.paid() == bench.requested && losses(&bench).stuck > Sats::ZERO);

    bench.unsweepable = None;
    bench.mine_slowly(3 * BURIED_DEPTH);
    assert_eq!(losses(&bench), Losses::default());
}

fn balance_of(bench: &Bench, owner: usize) -> Sats {
    bench.chain.account(account(owner).key()).balance
}

/// A sealed credit can be withdrawn at once, so it is never taken back.
#[test]
fn a_deposit_that_its_sender_takes_back_in_a_deep_reorg_costs_the_reserve_its_credit_and_no_account_anything()
{
    let mut bench = Bench::new(&[COIN; 5]);
    let (reserve, opening) = (bench.balance().reserve, balance_of(&bench, 0));
    let credit = Sats(COIN / 100).saturating_sub(bench.deposit_fee());
    lose_a_deposit(&mut bench, COIN / 100);
    bench.save(&[]);

    assert_eq!((bench.balance().reserve + credit, balance_of(&bench, 0)), (reserve, opening + credit));
    bench.save(&[opening.0]);
    bench.mine_slowly(2);
    assert_eq!(bench.paid(), bench.requested);
}

/// Neither chain shows who is behind a payment, and an undone one can come back under another txid.
#[test]
fn an_accounts_next_deposits_give_back_just_what_its_undone_one_brought_it_whoever_sends_them() {
    let mut bench = Bench::new(&[COIN; 5]);
    let opening = balance_of(&bench, 0);
    lose_a_deposit(&mut bench, COIN / 100);
    bench.save(&[]);
    let (advance, fee) = (bench.chain.advanced(), bench.deposit_fee());
    let mut credit = |owner, sats| {
        bench.deposit(0, &account(owner), sats + fee.0);
        bench.mine(BURIED_DEPTH);
        bench.save(&[]);
        (balance_of(&bench, owner), bench.chain.advanced())
    };

    assert_eq!(credit(1, 700_000), (Sats(700_000), advance));
    assert_eq!(credit(0, 400_000), (opening + advance, Sats(advance.0 - 400_000)));
    assert_eq!(credit(0, 900_000), (opening + Sats(400_000 + 900_000), Sats::ZERO));
}

#[test]
fn the_balance_sheet_counts_a_stuck_deposit_as_lost_too() {
    let (mut bench, _, before) = with_an_undone_deposit_at_a_silent_address();
    let shown = |bench: &Bench| {
        let reserve = bench.witness().reserve();
        [reserve.known_balance(&bench.chain).unwrap().reserve, reserve.secure(&bench.chain).unwrap()]
    };
    bench.mine_slowly(2 * BURIED_DEPTH);
    let while_it_may_be_swept = shown(&bench);

    bench.mine_slowly(2 * BURIED_DEPTH);

    assert_eq!(
        shown(&bench).map(|it| it + before.loss),
        while_it_may_be_swept,
        "the stuck deposit counts as repaid"
    );
    assert_eq!(bench.witness().reserve().stuck(&bench.chain), before.loss);
}

#[test]
fn a_long_halt_does_not_make_a_deposit_stuck_even_at_a_node_that_has_restarted() {
    let (mut bench, _, before) = with_an_undone_deposit_at_a_silent_address();
    bench.mine_slowly(BURIED_DEPTH);
    lose_a_deposit(&mut bench, COIN / 100);
    bench.mine_slowly(4 * BURIED_DEPTH);
    bench.save(&[]);
    bench.run(Millis(1_000));

    bench.restart_all(store::MemoryStore::after_crash);
    bench.run(Millis(1_000));
    assert_eq!(losses(&bench).stuck, Sats::ZERO, "the halt is taken for silence");

    bench.mine_slowly(4 * BURIED_DEPTH);
    assert_eq!(losses(&bench).stuck, before.loss);
}
