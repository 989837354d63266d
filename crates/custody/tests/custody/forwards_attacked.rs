//! Attacks on deposit addresses and forwards, and bad luck with them.

use bitcoin::{OutPoint, Transaction, TxOut};
use books::coins::{CONNECTOR, FORWARDING_SETS};
use chain::testing::{account, device, producer};
use chain::{BURIED_DEPTH, Params};
use custody::Event;
use deposits::status::deposits::DepositState;
use policy::tx::deposit::Deposit;
use policy::tx::forward::ForwardTerms;
use policy::tx::payout::PayoutTerms;
use policy::tx::proposal::Terms;
use policy::tx::refusal::Refusal;
use policy::view::announcement::Announcement;
use primitives::{Epoch, Key, Millis, Sats};
use vault::testing::{Keyring, spend};
use vault::{AddressTerms, SpendPath, Tier};

use crate::bench::{Bench, COIN, STRANGER, devices, open_script};
use crate::deposits::credited;
use crate::forwarding::{GATHERING, LIMIT, mine, most_expensive_forward, pay, shop, state};
use crate::recycling::finish;

pub(crate) fn has_arrived(bench: &Bench, deposit: &Deposit) -> bool {
    matches!(state(bench, deposit), DepositState::Arrived { .. })
}

/// One transaction that pays `count` deposit addresses.
pub(crate) fn pay_many(bench: &mut Bench, count: u32, amount: Sats, max_fee: Sats) -> Vec<Deposit> {
    let (vault, account) = (bench.vault(0), account(9).key());
    assert!(bench.nodes.get_mut(&shop()).unwrap().watch(
        &bench.chain,
        &vault,
        AddressTerms::plain(account, max_fee)
    ));
    let txid = bench.send(&vec![vault.deposit_address(account, max_fee).output(amount); count as usize]).txid;
    (0..count)
        .map(|vout| Deposit { outpoint: OutPoint::new(txid, vout), amount, account, max_fee, customer: None })
        .collect()
}

fn memo(amounts: &[(Key, Sats)]) -> TxOut {
    TxOut { value: Sats::ZERO.into(), script_pubkey: chain::deposit_memo(amounts) }
}

/// What both layers of the first set can sign.
fn by_old_set(bench: &Bench, coins: &[(OutPoint, u64)], outputs: Vec<TxOut>) -> Transaction {
    let vault = bench.vault(0);
    let thieves = Keyring::without_secrets(vault.signers().clone())
        .knowing((0..15).map(device).chain((0..20).map(producer)));
    let tx = spend(vault.leaf(Tier::Normal), coins.iter().map(|it| it.0), outputs);
    let spent = Vec::from_iter(coins.iter().map(|it| vault.output(Sats(it.1))));
    thieves.sign_by(SpendPath::KeyPath, &tx, &spent)
}

fn recycled(mut bench: Bench) -> Bench {
    bench.elect();
    finish(&mut bench);
    bench.mine(BURIED_DEPTH + 1);
    assert!(bench.coins_at(0).is_empty());
    bench
}

#[test]
fn a_large_forward_that_the_market_has_left_behind_holds_up_no_later_deposit() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let small = pay_many(&mut bench, 200, Sats(2_000), LIMIT);
    mine(&mut bench, 1);
    assert!(bench.ledger.mempool().spender(&small[0].outpoint).is_some());
    bench.set_market(12);
    let deposit = pay(&mut bench, 0, 1, 10_000_000, Sats(1_000_000));
    mine(&mut bench, 30);
    assert!(has_arrived(&bench, &deposit), "after 30 blocks: {:?}", state(&bench, &deposit));
}

#[test]
fn one_underpaid_forward_of_a_hostile_device_holds_up_no_deposit_for_long() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    // They can pay nothing near the market's rate, and their owner reclaims them in the end.
    let own = pay_many(&mut bench, 150, Sats(1_400), LIMIT);
    bench.mute = devices(0..15);
    mine(&mut bench, 1);
    let terms = ForwardTerms {
        from: Epoch(0),
        deposits: own,
        spend_path: SpendPath::KeyPath,
        fee: Sats(30_000),
        connector: None,
    };
    bench.ledger.submit(bench.signed_for(Terms::Forward(terms)).unwrap()).unwrap();
    bench.mute.clear();
    let deposit = pay(&mut bench, 0, 1, 10_000_000, Sats(1_000_000));
    mine(&mut bench, 30);
    assert!(has_arrived(&bench, &deposit), "after 30 blocks: {:?}", state(&bench, &deposit));
}

#[test]
fn a_flood_of_false_announcements_holds_up_no_deposit() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let deposit = pay(&mut bench, 0, 1, 10_000_000, LIMIT);
    let lie = |vout| Announcement {
        epoch: Epoch(0),
        deposit: Deposit { outpoint: OutPoint { vout, ..OutPoint::null() }, max_fee: Sats::MAX, ..deposit },
    };
    bench.has_slow_lookups = true;
    bench.mine(1);
    // 12,000 a second are a little more than Basalt looks up.
    for tick in 0..GATHERING.0 as u32 / 50 {
        let lies = Vec::from_iter((600 * tick..).take(600).map(lie));
        bench.tell_all(|| Event::Announced(STRANGER, lies.clone()));
        bench.run(Millis(50));
    }
    assert!(bench.ledger.mempool().spender(&deposit.outpoint).is_some());
}

#[test]
fn a_forward_that_pays_the_market_rate_is_replaced_if_it_leaves_half_the_deposits_behind() {
    for (taken, arrived) in [(1, 10), (5, 10), (6, 6)] {
        let mut bench = Bench::with_connector(&[COIN; 5]);
        let all = pay_many(&mut bench, 10, Sats(1_000_000), LIMIT);
        bench.mute = devices(0..15);
        mine(&mut bench, 1);
        let (deposits, fee) = (all[..taken].to_vec(), Sats(2_000 * taken as u64));
        let terms =
            ForwardTerms { from: Epoch(0), deposits, spend_path: SpendPath::KeyPath, fee, connector: None };
        bench.ledger.submit(bench.signed_for(Terms::Forward(terms)).unwrap()).unwrap();
        bench.mute.clear();
        bench.run(Millis(10_000));
        bench.mine(1);
        assert_eq!(all.iter().filter(|it| bench.ledger.coin(&it.outpoint).is_none()).count(), arrived);
    }
}

#[test]
fn an_old_set_cannot_pass_its_own_money_off_as_the_reserve() {
    let shortfall = |vout| {
        let mut bench = recycled(Bench::with(&[COIN; 5], 100_000, Params::default()));
        // The thieves have the devices, and so keep back all sweeps.
        bench.mute = devices(0..15);
        let vault = bench.vault(0);
        let bait = bench.send(&[vault.output(Sats(10_000_000))]);
        bench.mine(1);
        let mut outputs = vec![vault.output(Sats(9_990_000)), memo(&[])];
        outputs.rotate_left(vout);
        let tx = by_old_set(&bench, &[(bench.connector(0).unwrap(), 330), (bait, 10_000_000)], outputs);
        let bait = OutPoint::new(bench.ledger.submit(tx).unwrap(), vout as u32);
        bench.mine(BURIED_DEPTH + 1);
        bench.set_market(100);
        bench.save(&[50_000]);

        let terms = bench.payout_terms();
        let most = custody::testing::most_fee(bench.witness(), &bench.chain, &Terms::Payout(terms));
        if let Ok(most) = most {
            let fees = (1..=most.0 / 1_000).rev().map(|it| Sats(it * 1_000));
            let mut signed =
                fees.filter_map(|fee| bench.signed_for(Terms::Payout(PayoutTerms { fee, ..terms })).ok());
            let payout = signed.next().unwrap();
            bench.ledger.submit(payout).unwrap();
        }
        bench.mine(1);
        let home = TxOut { value: Sats(9_900_000).into(), script_pubkey: open_script(0).to_p2wsh() };
        bench.ledger.submit(by_old_set(&bench, &[(bait, 9_990_000)], vec![home])).unwrap();
        bench.mine(1);
        // Honest signers could still bring home the fee outputs, which the shortfall counts as lost.
        let balance = bench.balance();
        (balance.owed.saturating_sub(balance.held), balance.shortfall)
    };
    let (as_output_0, as_output_1) = (shortfall(0), shortfall(1));
    assert_eq!([as_output_0, as_output_1], [(Sats::ZERO, Sats::ZERO); 2]);
}

#[test]
fn a_late_deposit_is_credited_or_stays_reclaimable_while_the_reserve_is_under_its_floor() {
    let params = Params { reserve_target: Sats(COIN), ..Params::default() };
    let mut bench = Bench::with(&[5 * COIN], COIN / 5, params);
    bench.elect();
    finish(&mut bench);
    let deposit = pay(&mut bench, 0, 1, 10_000_000, LIMIT);
    mine(&mut bench, 20);
    bench.save(&[50_000]);
    mine(&mut bench, 10);
    assert_eq!(bench.paid().len(), 1);
    let is_reclaimable = bench.ledger.coin(&deposit.outpoint).is_some();
    assert!(is_reclaimable || credited(&bench).len() == 1, "{:?}", state(&bench, &deposit));
}

#[test]
fn a_thousand_deposits_in_one_block_are_all_credited() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let deposits = pay_many(&mut bench, 1_100, Sats(20_000), LIMIT);
    mine(&mut bench, 4);
    assert!(deposits.iter().step_by(50).all(|it| has_arrived(&bench, it)));
}

#[test]
fn an_old_set_gets_no_second_connector_and_none_at_another_address() {
    let mut bench = recycled(Bench::new(&[COIN; 5]));
    bench.mute = devices(0..15);
    let (first, home) = (bench.connector(0).unwrap(), bench.connector(1));
    let coin = bench.send(&[bench.vault(0).output(Sats(50_000))]);
    bench.mine(1);
    let small = |epoch| bench.vault(epoch).output(CONNECTOR);
    let tx = by_old_set(&bench, &[(first, 330), (coin, 50_000)], vec![small(0), small(0), small(1)]);
    let txid = bench.ledger.submit(tx).unwrap();
    bench.mine(1);
    assert_eq!([0, 1].map(|epoch| bench.connector(epoch)), [Some(OutPoint::new(txid, 0)), home]);
    let balance = bench.balance();
    assert_eq!(
        (balance.held.0, bench.witness().addresses().coins(&bench.vault(0)).count()),
        (bench.held(), 1)
    );
}

#[test]
fn a_set_that_has_lost_its_connector_cannot_make_itself_another_unless_a_reorg_brings_it_back() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    for _ in 1..FORWARDING_SETS {
        bench.elect();
        finish(&mut bench);
    }
    let connector = bench.connector(0).unwrap();
    bench.hand_over();
    bench.mute = devices(0..15);
    assert_eq!(bench.connector(0), None);

    // The handover goes back to the mempool, where it pays too little to be mined again.
    bench.ledger.set_market_rate(basalt::Rate::from_sat_per_vb(500));
    bench.ledger.reorg(1).unwrap();
    bench.run(Millis(500));
    assert_eq!(bench.connector(0), Some(connector));

    bench.set_market(5);
    let coin = bench.send(&[bench.vault(0).output(Sats(50_000))]);
    bench.mine(1);
    let outputs = [40_000, 330].map(|sats| bench.vault(0).output(Sats(sats))).to_vec();
    bench.ledger.submit(by_old_set(&bench, &[(connector, 330), (coin, 50_000)], outputs)).unwrap();
    bench.mine(1);
    assert_eq!(bench.connector(0), None);
}

#[test]
fn a_forward_needs_a_spend_path_that_is_open_and_leaves_each_deposit_something() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.mute = devices(0..15);
    let deposit = pay(&mut bench, 0, 1, 5_000, LIMIT);
    mine(&mut bench, 1);
    let terms = most_expensive_forward(&bench, 0, &[deposit], SpendPath::KeyPath);
    let spend_path = SpendPath::Script { tier: Tier::Emergency, members: 1 };
    let too_soon = Terms::Forward(ForwardTerms { spend_path, ..terms.clone() });
    assert_eq!(bench.signed_for(too_soon), Err(Refusal::BeforeDeadline));

    bench.ledger.submit(bench.signed_for(Terms::Forward(terms)).unwrap()).unwrap();
    bench.mine(BURIED_DEPTH);
    assert_eq!(credited(&bench), [1]);
}

#[test]
fn the_memo_of_a_forward_is_backed_by_its_deposits_and_never_by_its_connector() {
    let params = Params { account_fee: Sats::ZERO, ..Params::default() };
    let mut bench = Bench::with(&[COIN; 5], COIN / 20, params);
    bench.save(&[50_000]);
    bench.mine(1);
    bench.mute = devices(0..15);
    let deposit = pay(&mut bench, 0, 1, 5_000, LIMIT);
    mine(&mut bench, 1);
    assert!(bench.deposit_fee() < CONNECTOR);
    let terms = most_expensive_forward(&bench, 0, &[deposit], SpendPath::KeyPath);
    let greedier = ForwardTerms { fee: terms.fee + Sats(1), ..terms.clone() };
    assert_eq!(bench.signed_for(Terms::Forward(greedier)), Err(Refusal::OverBudget));
    assert_eq!(bench.signed_for(Terms::Forward(terms)).unwrap().output[0].value.to_sat(), 331);
}
