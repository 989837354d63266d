//! Pools pay the vault and its deposit addresses from their coinbases, which Basalt lets nobody spend for 100 blocks.

use basalt::COINBASE_MATURITY;
use bitcoin::{Amount, OutPoint, TxOut};
use chain::testing::account;
use chain::{BURIED_DEPTH, Params, Rules};
use policy::tx::delay::Delay;
use policy::tx::deposit::Deposit;
use policy::tx::proposal::Terms;
use policy::tx::refusal::Refusal;
use primitives::{Epoch, Millis, Sats};
use store::{Store, Table};
use vault::{AddressTerms, SpendPath};

use crate::bench::{Bench, COIN, TICK};
use crate::deposits::{amend_the_rules, credited};
use crate::forwarding::{LIMIT, mine, most_expensive_forward, pay, shop};
use crate::forwards_attacked::has_arrived;
use crate::recycling::finish;

const REWARD: u64 = 312_500_000;

/// Mines a block whose coinbase has `outputs`, and returns the first.
fn mine_paying(bench: &mut Bench, outputs: &[TxOut]) -> OutPoint {
    let payment = bench.ledger.pay_by_coinbase(outputs).unwrap();
    bench.mine(1);
    OutPoint::new(bench.ledger.block_at(payment.height).unwrap().txdata[0].compute_txid(), payment.vout)
}

fn reward_with_a_memo(bench: &mut Bench, epoch: usize) -> OutPoint {
    let script_pubkey = chain::deposit_memo(&[(account(1).key(), Sats(REWARD))]);
    let outputs = [bench.vault(epoch).output(Sats(REWARD)), TxOut { value: Amount::ZERO, script_pubkey }];
    mine_paying(bench, &outputs)
}

fn reward_to_an_address(bench: &mut Bench) -> Deposit {
    let (vault, terms) = (bench.vault(0), AddressTerms::plain(account(1).key(), LIMIT));
    assert!(bench.nodes.get_mut(&shop()).unwrap().watch(&bench.chain, &vault, terms));
    let output = vault.deposit_addresses().of(terms).output(Sats(REWARD));
    Deposit::new(mine_paying(bench, &[output]), Sats(REWARD), terms)
}

fn mine_until(bench: &mut Bench, coin: OutPoint, confirmations: u32) {
    bench.mine(confirmations - bench.ledger.confirmed(&coin).unwrap().1);
}

fn was_signed_for(bench: &Bench, coin: OutPoint) -> bool {
    bench.signed.iter().flat_map(|tx| &tx.input).any(|input| input.previous_output == coin)
}

#[test]
fn a_withdrawal_that_the_other_coins_cover_does_not_wait_for_a_coinbase() {
    let mut bench = Bench::new(&[COIN; 5]);
    let reward = reward_with_a_memo(&mut bench, 0);
    bench.mine(BURIED_DEPTH);

    bench.save(&[3 * COIN / 2, 50_000]);
    bench.mine(1);

    assert_eq!(bench.paid(), bench.requested);
    assert!(!was_signed_for(&bench, reward));
}

/// The vault's other coins are at an address whose signers are away.
#[test]
fn a_withdrawal_that_needs_a_coinbase_is_paid_in_the_first_block_that_may_spend_it() {
    let mut bench = Bench::with(&[COIN; 8], COIN / 10, Params::default());
    bench.unsweepable = Some(Epoch(0));
    bench.hand_over();
    let reward = reward_with_a_memo(&mut bench, 1);
    bench.save(&[3 * COIN]);

    mine_until(&mut bench, reward, COINBASE_MATURITY - 1);
    assert_eq!((was_signed_for(&bench, reward), bench.delay()), (false, Some(Delay::AwaitingSweeps)));
    bench.mine(2);

    assert_eq!(bench.paid(), bench.requested);
}

#[test]
fn a_recycle_leaves_coinbases_behind_until_they_mature_and_their_signers_keep_their_keys() {
    // A batch has 98 coins.
    for outputs in [1, 120] {
        let mut bench = Bench::with(&[COIN / 10; 250], COIN, Params::default());
        let paid = vec![bench.vault(0).output(Sats(COIN / 5)); outputs];
        let (reward, opening) = (mine_paying(&mut bench, &paid), bench.balance().reserve);
        bench.hand_over();
        bench.mine_slowly(12);
        assert_eq!(bench.witness().addresses().home(), Some(&bench.vault(1)));
        let left = |bench: &Bench, amount| bench.coins_at(0).into_iter().filter(|&it| it == amount).count();
        assert_eq!([COIN / 10, COIN / 5].map(|it| left(&bench, it)), [0, outputs]);
        assert!(bench.witness().addresses().statuses().iter().all(|it| it.worth_sweeping == 0));
        let safe = bench.witness().addresses().safe_to_forget(&bench.chain).unwrap();
        assert!(safe.except.iter().any(|&(epoch, value)| epoch == Epoch(0) && value >= Sats(COIN / 5)));

        while bench.ledger.confirmed(&reward).unwrap().1 < COINBASE_MATURITY - 1 {
            bench.run(Millis(600));
            bench.mine(1);
        }
        assert!(!was_signed_for(&bench, reward));
        bench.mine(1);
        bench.mine_slowly(6);

        assert_eq!(bench.coins_at(0), [0; 0]);
        let cost = opening.saturating_sub(bench.balance().reserve);
        assert!(cost < Sats(250_000), "{outputs}: the wait cost {cost}");
    }
}

#[test]
fn a_coinbase_at_an_old_address_is_credited_after_it_matures_and_its_sweep_is_not_called_late() {
    let mut bench = Bench::with(&[COIN; 5], COIN, Params::default());
    bench.hand_over();
    finish(&mut bench);
    let reward = reward_with_a_memo(&mut bench, 0);

    mine_until(&mut bench, reward, COINBASE_MATURITY);
    assert!(bench.witness().late_sweeps().deposits.is_empty() && credited(&bench).is_empty());
    bench.mine_slowly(BURIED_DEPTH + 1);

    assert_eq!(credited(&bench), [REWARD - bench.deposit_fee().0]);
}

#[test]
fn a_coinbase_at_a_deposit_address_holds_up_no_other_deposit_and_is_forwarded_once_it_matures() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let other = pay(&mut bench, 0, 2, COIN, LIMIT);
    let reward = reward_to_an_address(&mut bench);
    mine(&mut bench, 2);
    assert!(has_arrived(&bench, &other));

    mine_until(&mut bench, reward.outpoint, COINBASE_MATURITY - 2);
    mine(&mut bench, 1);
    let forward = most_expensive_forward(&bench, 0, &[reward], SpendPath::KeyPath);
    assert_eq!(bench.signed_for(Terms::Forward(forward)).err(), Some(Refusal::NotReady));
    assert!(!was_signed_for(&bench, reward.outpoint));
    assert!(bench.nodes[&shop()].forward_waits(&bench.chain).is_empty());

    mine(&mut bench, 2);
    assert!(has_arrived(&bench, &reward));
}

#[test]
fn a_coinbase_that_a_reorg_destroys_leaves_nothing_behind() {
    let mut bench = Bench::new(&[COIN; 5]);
    let before = bench.balance();
    let reward = reward_with_a_memo(&mut bench, 0);
    bench.mine(2);

    bench.ledger.reorg(3).unwrap();
    bench.mine(BURIED_DEPTH);

    assert_eq!((bench.balance(), credited(&bench)), (before, Vec::new()));
    assert_eq!(bench.witness().basalt().mature_at(&reward), None);
}

/// Restarts every signer on a disk without the one row that release 0.3.0 lacks.
fn upgrade(bench: &mut Bench) {
    bench.restart_all(|old| {
        old.sync().unwrap();
        let disk = old.after_crash();
        Table::<(), ()>::state("books/coinbases").remove(&*disk, &());
        disk
    });
    bench.run(TICK.times(4));
}

#[test]
fn books_that_noted_no_coinbases_find_them_again_even_across_a_reorg() {
    for (age, reorg) in [(1, 0), (COINBASE_MATURITY - 4, 0), (10, 2)] {
        let mut bench = Bench::new(&[COIN; 5]);
        bench.mine(40);
        let reward = reward_with_a_memo(&mut bench, 0);
        mine_until(&mut bench, reward, age);
        if reorg > 0 {
            bench.ledger.reorg(reorg).unwrap();
        }

        upgrade(&mut bench);
        bench.mine(1);
        bench.save(&[3 * COIN / 2]);
        bench.mine(1);

        assert_eq!(bench.paid(), bench.requested, "{age}");
        assert!(!was_signed_for(&bench, reward));
    }
}

/// The baton is at the second set's address.
fn under_the_third_rules() -> Bench {
    let mut bench = Bench::with(&[COIN; 5], COIN, Params::default());
    amend_the_rules(&mut bench, Rules::THIRD);
    finish(&mut bench);
    bench.mine(BURIED_DEPTH);
    assert_eq!(bench.witness().peg().books().unwrap().rules(), Rules::THIRD);
    bench
}

#[test]
fn under_the_first_rules_a_coinbase_is_credited_at_six_confirmations_as_the_last_release_does() {
    let mut bench = Bench::new(&[COIN; 5]);
    let reward = reward_with_a_memo(&mut bench, 0);

    mine_until(&mut bench, reward, BURIED_DEPTH);

    assert_eq!(credited(&bench), [REWARD - bench.deposit_fee().0]);
}

#[test]
fn under_the_third_rules_a_coinbase_is_credited_or_joins_the_reserve_only_once_it_is_mature() {
    let mut bench = under_the_third_rules();
    let secure = |bench: &Bench| bench.witness().peg().books().unwrap().secure_reserve(Sats::ZERO);
    let (before, fee) = (secure(&bench), bench.deposit_fee());
    let reward = reward_with_a_memo(&mut bench, 1);
    let gift = bench.vault(1).output(Sats(COIN));
    mine_paying(&mut bench, &[gift]);

    mine_until(&mut bench, reward, COINBASE_MATURITY - 1);
    assert_eq!((bench.witness().basalt().credits(), secure(&bench)), (0, before));
    bench.mine(2);
    assert_eq!((bench.witness().basalt().credits(), secure(&bench)), (1, before + fee + Sats(COIN)));

    bench.ledger.reorg(3).unwrap();
    bench.mine(BURIED_DEPTH);
    assert_eq!((credited(&bench), secure(&bench)), (vec![REWARD - fee.0], before + fee + Sats(COIN)));
}

#[test]
fn under_the_third_rules_a_deep_reorg_that_destroys_a_coinbase_halts_nothing() {
    let mut bench = under_the_third_rules();
    reward_with_a_memo(&mut bench, 1);
    bench.mine(2 * BURIED_DEPTH);
    bench.save(&[]);

    bench.ledger.reorg(2 * BURIED_DEPTH + 1).unwrap();
    bench.mine(1);
    bench.save(&[50_000]);
    bench.mine(1);

    assert_eq!((bench.witness().alarm(), bench.paid()), (None, bench.requested.clone()));
}

/// The books' credits depend on the coinbase here, so they must have found it before they read on.
#[test]
fn books_that_noted_no_coinbases_credit_one_at_the_same_height_as_all_others() {
    let mut bench = under_the_third_rules();
    let reward = reward_with_a_memo(&mut bench, 1);
    mine_until(&mut bench, reward, COINBASE_MATURITY - 2);
    let mature_at = bench.witness().basalt().mature_at(&reward);

    (0..BURIED_DEPTH + 2).for_each(|_| _ = bench.ledger.mine());
    upgrade(&mut bench);
    bench.mine(1);

    assert_eq!(chain::Peg::credit(bench.witness().peg(), 0).map(|it| it.basalt_height), mature_at);
}

#[test]
fn under_the_third_rules_a_young_coinbase_that_a_handover_leaves_behind_is_credited_after_its_sweep() {
    let mut bench = under_the_third_rules();
    let (reward, fee) = (reward_with_a_memo(&mut bench, 1), bench.deposit_fee().0);
    bench.hand_over();
    finish(&mut bench);

    mine_until(&mut bench, reward, COINBASE_MATURITY);
    assert_eq!(bench.witness().basalt().credits(), 0);
    bench.mine_slowly(BURIED_DEPTH + 1);

    assert_eq!(credited(&bench), [REWARD - fee]);
}
