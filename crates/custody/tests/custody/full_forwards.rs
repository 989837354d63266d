//! A burst of deposits goes by the connectors that take only full forwards, and holds up no other deposit.

use bitcoin::{OutPoint, Transaction};
use chain::testing::account;
use chain::{Params, Rules};
use policy::tx::deposit::Deposit;
use policy::tx::refusal::Refusal;
use primitives::{Millis, Sats, VBytes};
use vault::AddressTerms;

use crate::bench::{Bench, COIN, devices};
use crate::connectors::{lasting, verdict};
use crate::deposits::amend_the_rules;
use crate::forwarding::{pay, shop};
use crate::forwards_attacked::{has_arrived, pay_many};

const LIMIT: Sats = Sats(1 << 15);
/// So many deposits of one account fill a forward of these tests.
const FULL: usize = 138;

fn small_forwards() -> Params {
    Params { max_tx_size: VBytes(9_000), max_cluster_size: VBytes(10_000), ..Params::default() }
}

fn bench() -> Bench {
    let basalt =
        basalt::Rules { max_cluster_vbytes: small_forwards().max_cluster_size.0, ..Default::default() };
    let mut bench = Bench::newest_on(basalt, &[COIN; 5], COIN / 20, small_forwards());
    bench.save(&[50_000]);
    bench.mine(1);
    bench
}

/// Each block leaves time for a pass for every connector.
fn mine(bench: &mut Bench, blocks: u32) {
    for _ in 0..blocks {
        crate::forwarding::mine(bench, 1);
        bench.run(Millis(5_000));
    }
}

fn burst(bench: &mut Bench, count: usize, max_fee: Sats) -> Vec<Deposit> {
    payments(bench, count, Sats(1_000_000), max_fee)
}

fn payments(bench: &mut Bench, count: usize, amount: Sats, max_fee: Sats) -> Vec<Deposit> {
    let most = bench.ledger.rules().max_cluster_vbytes as usize / 50;
    let pay = |first: usize| pay_many(bench, (count - first).min(most) as u32, amount, max_fee);
    (0..count).step_by(most).flat_map(pay).collect()
}

/// How many deposits each pending forward has, largest first.
fn pending(bench: &Bench) -> Vec<usize> {
    let is_forward = |tx: &&Transaction| chain::ForwardMemo::of(&tx.output).is_some();
    let forwards = bench.ledger.mempool().entries().map(|it| &*it.tx).filter(is_forward);
    let mut counts = Vec::from_iter(forwards.map(|tx| tx.input.len() - 1));
    counts.sort_by_key(|&count| std::cmp::Reverse(count));
    counts
}

fn waiting(bench: &Bench, deposits: &[Deposit]) -> usize {
    deposits.iter().filter(|it| bench.ledger.coin(&it.outpoint).is_some()).count()
}

#[test]
fn a_burst_goes_eight_full_forwards_to_a_block_and_withdrawals_go_beside_it() {
    let mut bench = lasting();
    burst(&mut bench, 8_400, LIMIT);

    mine(&mut bench, 1);
    assert_eq!(pending(&bench), [1_024; 8]);
    bench.save(&[50_000; 100]);
    mine(&mut bench, 1);

    assert_eq!((pending(&bench), bench.paid().len()), (vec![208], 101));
}

#[test]
fn what_fills_no_forward_goes_in_the_same_block() {
    let mut bench = bench();
    burst(&mut bench, 3 * FULL + 7, LIMIT);

    mine(&mut bench, 1);

    assert_eq!(pending(&bench), [FULL, FULL, FULL, 7]);
}

/// Each class is too rich to share a forward with those below it, and the richest have waited longest.
#[test]
fn deposits_that_fill_no_forward_do_not_keep_a_crowd_behind_them_from_filling_several() {
    let mut bench = bench();
    bench.mute = devices(0..15);
    for limit in [10_000_000, 1_000_000, 100_000] {
        pay(&mut bench, 0, 1, 10 * COIN, Sats(limit));
        bench.mine(1);
    }
    let crowd = burst(&mut bench, 5 * FULL, Sats(1 << 12));
    bench.mine(1);
    bench.set_market(20);
    bench.mute.clear();

    mine(&mut bench, 2);

    assert!(waiting(&bench, &crowd) < FULL);
}

/// Each forward has room for a key in each entry, and some need that for few.
#[test]
fn many_accounts_among_those_that_wait_keep_no_forward_from_counting_as_full() {
    let mut bench = lasting();
    burst(&mut bench, 2_000, LIMIT);
    let vault = bench.vault(0);
    let each = Vec::from_iter((100..1_200).map(|number| AddressTerms::plain(account(number).key(), LIMIT)));
    for &terms in &each {
        assert!(bench.nodes.get_mut(&shop()).unwrap().watch(&bench.chain, &vault, terms));
    }
    bench.send(&Vec::from_iter(
        each.iter().map(|&it| vault.deposit_addresses().of(it).output(Sats(1_000_000))),
    ));

    mine(&mut bench, 1);

    assert_eq!(pending(&bench).iter().sum::<usize>(), 3_100, "{:?}", pending(&bench));
}

#[test]
fn a_burst_follows_a_market_that_rises_before_every_block() {
    let mut bench = bench();
    let all = burst(&mut bench, 20 * FULL, LIMIT);
    mine(&mut bench, 1);

    for (market, left) in [(8, 12), (20, 4), (45, 0)] {
        bench.set_market(market);
        bench.run(Millis(10_000));
        mine(&mut bench, 1);
        assert!(waiting(&bench, &all) <= left * FULL, "at {market} sat/vB");
    }
}

#[test]
fn a_burst_that_the_market_leaves_behind_holds_up_no_later_deposit_or_burst() {
    let mut bench = bench();
    let stale = burst(&mut bench, 11 * FULL, Sats(1 << 12));
    mine(&mut bench, 1);
    assert_eq!(pending(&bench), [FULL; 8]);
    bench.set_market(100);

    let later = pay(&mut bench, 0, 1, COIN, Sats(100_000));
    mine(&mut bench, 2);
    assert!(has_arrived(&bench, &later));
    assert_eq!(waiting(&bench, &stale), stale.len());

    let richer = burst(&mut bench, 8 * FULL, Sats(1 << 17));
    mine(&mut bench, 2);
    assert_eq!(waiting(&bench, &richer), 0);
}

#[test]
fn a_reorg_and_a_rise_of_the_market_in_the_middle_of_a_burst_leave_no_deposit_behind() {
    let mut bench = bench();
    let all = burst(&mut bench, 20 * FULL, LIMIT);
    mine(&mut bench, 2);
    assert_eq!((waiting(&bench, &all), pending(&bench).len()), (12 * FULL, 8));

    bench.set_market(12);
    bench.ledger.reorg(1).unwrap();
    bench.ledger.mine_privately([]);
    mine(&mut bench, 4);

    assert_eq!(waiting(&bench, &all), 0);
    bench.mine(chain::BURIED_DEPTH);
    assert_eq!(crate::deposits::credited(&bench).len(), all.len());
}

#[test]
fn a_hostile_device_gets_the_other_connectors_only_for_full_forwards_and_never_the_two_spares() {
    let mut bench = bench();
    bench.mute = devices(0..15);
    let all = burst(&mut bench, FULL, LIMIT);
    mine(&mut bench, 1);
    let mut allowed = |deposits: &[Deposit], rate| {
        let verdicts = (0..10).map(|place| (place, verdict(&mut bench, deposits, place, rate)));
        let verdicts = verdicts.inspect(|(_, it)| assert!(matches!(it, Ok(()) | Err(Refusal::Wasteful))));
        Vec::from_iter(verdicts.filter(|(_, it)| it.is_ok()).map(|(place, _)| place))
    };

    assert_eq!(allowed(&all, 5), [0, 1, 4, 5, 6, 7, 8, 9]);
    assert_eq!(allowed(&all[..FULL * 4 / 5], 5), [0, 1]);
    assert_eq!(allowed(&all, 3), [] as [usize; 0]);
}

#[test]
fn a_hostile_devices_forwards_of_its_own_dust_leave_room_for_a_burst() {
    let mut bench = bench();
    bench.mute = devices(0..15);
    let own = payments(&mut bench, 8 * FULL, Sats(1_450), LIMIT);
    mine(&mut bench, 1);
    for (dust, place) in own.chunks(FULL).zip([0, 1, 4, 5, 6, 7, 8, 9]) {
        let forward = bench.signed_for(crate::connectors::by_connector(&bench, dust, place, 5)).unwrap();
        bench.ledger.submit(forward).unwrap();
    }
    bench.set_market(8);
    bench.mute.clear();

    let (all, one) = (burst(&mut bench, 7 * FULL, LIMIT), pay(&mut bench, 0, 1, COIN, LIMIT));
    mine(&mut bench, 2);

    assert!(has_arrived(&bench, &one));
    assert_eq!(waiting(&bench, &all), 0);
}

/// Release 0.4.0 follows version 3, and its devices refuse a third forward.
#[test]
fn a_running_network_keeps_to_two_forwards_until_a_payout_has_posted_the_fourth_rules() {
    for (rules, forwards) in [(Rules::THIRD, 2), (Rules::FOURTH, 8)] {
        let mut bench = Bench::with(&[COIN; 5], COIN / 20, small_forwards());
        amend_the_rules(&mut bench, rules);
        bench.run(Millis(1_000));
        bench.mine(1);
        let (vault, terms) = (bench.vault(1), AddressTerms::plain(account(9).key(), LIMIT));
        assert!(bench.nodes.get_mut(&shop()).unwrap().watch(&bench.chain, &vault, terms));
        bench.send(&vec![vault.deposit_addresses().of(terms).output(Sats(1_000_000)); 9 * FULL]);

        mine(&mut bench, 1);

        let is_held = |it: &OutPoint| bench.ledger.mempool().spender(it).is_some();
        assert_eq!(bench.connectors(1).into_iter().filter(is_held).count(), forwards, "under {rules}");
    }
}
