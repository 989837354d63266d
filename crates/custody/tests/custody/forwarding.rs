//! A plain payment to an account's deposit address is forwarded into the vault and credited, or else its owner reclaims it.

use bitcoin::{OutPoint, Transaction, TxOut};
use books::coins::FORWARDING_SETS;
use chain::testing::{account, device};
use chain::{BURIED_DEPTH, Params, Peg};
use custody::Event;
use deposits::records::Uncredited;
use deposits::status::deposits::DepositState;
use policy::tx::deposit::Deposit;
use policy::tx::forward::ForwardTerms;
use policy::tx::proposal::Terms;
use policy::tx::refusal::Refusal;
use policy::view::announcement::Announcement;
use policy::view::pool::AGED_AFTER_BLOCKS;
use primitives::{Epoch, Key, Millis, Sats};
use store::MemoryStore;
use vault::{AddressTerms, RECLAIM_AFTER_BLOCKS, SpendPath};

use crate::bench::{Bench, COIN, STRANGER, TICK, devices, members, open_script};
use crate::burning::BY_SCRIPT;
use crate::deposits::credited;
use crate::forgetting::outlast_forwarding;
use crate::forwards_attacked::{has_arrived, pay_many};
use crate::recycling::finish;

pub(crate) const LIMIT: Sats = Sats(30_000);
/// Long enough after a block for its deposits to be announced and forwarded.
pub(crate) const GATHERING: Millis = Millis(22_000);

/// The node that gives out addresses. It is a member, and so never coordinates.
pub(crate) fn shop() -> Key {
    members([3]).into_iter().next().unwrap()
}

/// Gets an address from the shop and pays it, into the mempool.
pub(crate) fn pay(bench: &mut Bench, epoch: usize, owner: usize, amount: u64, max_fee: Sats) -> Deposit {
    pay_to(bench, epoch, AddressTerms::plain(account(owner).key(), max_fee), amount)
}

pub(crate) fn pay_to(bench: &mut Bench, epoch: usize, terms: AddressTerms, amount: u64) -> Deposit {
    let (vault, amount) = (bench.vault(epoch), Sats(amount));
    assert!(bench.nodes.get_mut(&shop()).unwrap().watch(&bench.chain, &vault, terms));
    Deposit::new(bench.send(&[vault.deposit_addresses().of(terms).output(amount)]), amount, terms)
}

pub(crate) fn state(bench: &Bench, deposit: &Deposit) -> DepositState {
    let statuses = bench.nodes[&shop()].deposits().of_transaction(&bench.chain, deposit.outpoint.txid);
    statuses.into_iter().find(|it| it.outpoint == deposit.outpoint).unwrap().state
}

/// Mines blocks, with time for a forward after each.
pub(crate) fn mine(bench: &mut Bench, blocks: u32) {
    for _ in 0..blocks {
        bench.mine(1);
        bench.run(GATHERING);
    }
}

pub(crate) fn forward_of(bench: &Bench, deposit: &Deposit) -> Transaction {
    let spends = |tx: &&Transaction| tx.input.iter().any(|input| input.previous_output == deposit.outpoint);
    let mined = (1..=bench.ledger.height()).flat_map(|height| &bench.ledger.block_at(height).unwrap().txdata);
    mined.clone().find(spends).unwrap().clone()
}

/// The terms of a forward that charges all that it may.
pub(crate) fn most_expensive_forward(
    bench: &Bench,
    from: u32,
    deposits: &[Deposit],
    spend_path: SpendPath,
) -> ForwardTerms {
    let terms = ForwardTerms {
        from: Epoch(from),
        deposits: deposits.to_vec(),
        spend_path,
        fee: Sats::ZERO,
        connector: None,
    };
    let fee =
        custody::testing::most_fee(bench.witness(), &bench.chain, &Terms::Forward(terms.clone())).unwrap();
    ForwardTerms { fee, ..terms }
}

pub(crate) fn reclaim(bench: &Bench, epoch: usize, owner: usize, deposit: &Deposit) -> Transaction {
    let output = TxOut {
        value: (deposit.amount.saturating_sub(Sats(2_000))).into(),
        script_pubkey: open_script(0).to_p2wsh(),
    };
    deposit.address(&bench.vault(epoch)).reclaim(&account(owner), deposit.outpoint, deposit.amount, output)
}

#[test]
fn deposits_are_forwarded_together_and_credited_less_an_equal_share() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let reserve = bench.balance().reserve;
    let deposits =
        [(1, 400_000), (2, 900_000), (1, 70_000)].map(|(owner, sats)| pay(&mut bench, 0, owner, sats, LIMIT));
    mine(&mut bench, 1);
    assert!(matches!(state(&bench, &deposits[0]), DepositState::AwaitingForward { .. }));
    mine(&mut bench, BURIED_DEPTH);

    let forward = forward_of(&bench, &deposits[0]);
    assert_eq!((forward.input.len(), bench.spend_path_of(0, &forward)), (4, SpendPath::KeyPath));
    let fee = 1_370_000 - forward.output[0].value.to_sat();
    let share = (fee + bench.deposit_fee().0).div_ceil(3) + 1_000;
    let mut amounts = credited(&bench);
    amounts.sort_unstable();
    assert_eq!(amounts, [470_000 - 2 * share, 900_000 - share]);
    assert_eq!(bench.balance().reserve, reserve + Sats(3 * share - fee));
    let DepositState::Arrived { amount, credit: Some(credit), .. } = state(&bench, &deposits[2]) else {
        panic!()
    };
    assert_eq!((amount.0, credit.amount.0), (70_000 - share, 470_000 - 2 * share));
}

#[test]
fn the_first_deposit_of_an_idle_network_gets_a_connector_made() {
    let mut bench = Bench::new(&[COIN; 5]);
    pay(&mut bench, 0, 1, 400_000, LIMIT);
    mine(&mut bench, 2 + BURIED_DEPTH);
    assert_eq!(credited(&bench).len(), 1);
}

#[test]
fn every_spend_path_forwards_at_the_size_that_it_was_priced_for() {
    let outages =
        [(devices([]), members([])), (devices([0]), members([])), (devices([0, 3, 5, 9]), members([1]))];
    let mut kinds = Vec::new();
    for (stalls, (devices, members)) in
        [false, false, false, true].into_iter().zip(outages.into_iter().cycle())
    {
        let mut bench = Bench::with_connector(&[COIN; 5]);
        bench.down = devices.into_iter().chain(members).collect();
        if stalls {
            bench.stall_every_session();
        }
        // The parity of an output key differs from one address to the next.
        let deposits = Vec::from_iter((0..8).map(|owner| pay(&mut bench, 0, owner, 400_000, LIMIT)));
        bench.mine(1);
        bench.run(GATHERING.times(if stalls { 3 } else { 1 }));
        let forward = bench.signed.last().unwrap().clone();
        let terms =
            bench.proposals.iter().rfind(|it| it.txid == forward.compute_txid()).unwrap().terms.clone();
        let priced = custody::testing::draft(bench.witness(), &bench.chain, terms.clone()).unwrap().load.size;
        assert_eq!((forward.input.len(), priced), (9, forward.weight().into()));
        bench.mine(1);
        assert_eq!(forward_of(&bench, &deposits[7]), *forward);
        kinds.push(terms.spend_path().kind());
    }
    assert_eq!(kinds, ["key path", "one-key leaf", "two-key leaf", "normal leaf"]);
}

#[test]
fn a_late_deposit_is_forwarded_by_its_own_set_and_credited_once_it_is_swept() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.elect();
    finish(&mut bench);
    let deposit = pay(&mut bench, 0, 1, 400_000, LIMIT);
    mine(&mut bench, 2);
    assert!(matches!(state(&bench, &deposit), DepositState::Arrived { credit: None, .. }));
    mine(&mut bench, 1 + BURIED_DEPTH);
    assert_eq!((credited(&bench).len(), bench.coins_at(0)), (1, vec![]));
}

#[test]
fn a_deposit_waits_while_its_share_is_above_its_limit_and_holds_up_no_other() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.set_market(100);
    let (thrifty, tiny) = (pay(&mut bench, 0, 1, 400_000, Sats(5_000)), pay(&mut bench, 0, 2, 900, LIMIT));
    let generous = pay(&mut bench, 0, 3, 400_000, Sats(60_000));
    mine(&mut bench, 3);
    let is_waiting = |bench: &Bench, it| matches!(state(bench, it), DepositState::AwaitingForward { .. });
    assert_eq!([&thrifty, &tiny, &generous].map(|it| is_waiting(&bench, it)), [true, true, false]);

    bench.set_market(5);
    mine(&mut bench, 3);
    assert_eq!([&thrifty, &tiny].map(|it| is_waiting(&bench, it)), [false, true]);
}

#[test]
fn a_forward_that_the_market_has_left_behind_is_replaced() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let deposit = pay(&mut bench, 0, 1, 400_000, LIMIT);
    mine(&mut bench, 1);
    bench.set_market(40);
    mine(&mut bench, 2);
    assert!(matches!(state(&bench, &deposit), DepositState::Arrived { .. }));
}

#[test]
fn signers_refuse_a_forward_that_passes_a_limit() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.mute = devices(0..15);
    let deposits = [LIMIT, Sats(4_000)].map(|limit| pay(&mut bench, 0, 1, 400_000, limit));
    let small = pay(&mut bench, 0, 1, 3_000, LIMIT);
    mine(&mut bench, 1);
    let verdict = |terms| bench.signed_for(Terms::Forward(terms)).err();
    for deposits in [&deposits[..], &[small]] {
        let terms = most_expensive_forward(&bench, 0, deposits, SpendPath::KeyPath);
        assert_eq!(
            verdict(ForwardTerms { fee: terms.fee + Sats(1), ..terms.clone() }),
            Some(Refusal::OverBudget)
        );
        assert_eq!(verdict(terms), None);
    }
    let terms = most_expensive_forward(&bench, 0, &deposits[..1], SpendPath::KeyPath);
    assert_eq!(verdict(ForwardTerms { deposits: vec![], ..terms }), Some(Refusal::NothingNew));
}

#[test]
fn a_coordinator_that_lies_about_a_deposit_gets_signatures_that_basalt_rejects() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.mute = devices(0..15);
    let deposit = pay(&mut bench, 0, 1, 400_000, Sats(9_000));
    mine(&mut bench, 1);
    let (of_the_vault, amount) = bench.witness().addresses().coins(&bench.vault(0)).next().unwrap();
    let lies = [
        Deposit { account: account(2).key(), ..deposit },
        Deposit { max_fee: Sats(9_001), ..deposit },
        Deposit { customer: Some(0), ..deposit },
        Deposit { amount: Sats(399_000), ..deposit },
        Deposit { outpoint: of_the_vault, amount, ..deposit },
    ];
    for (it, spend_path) in lies.into_iter().flat_map(|it| [(it, SpendPath::KeyPath), (it, BY_SCRIPT)]) {
        let terms = most_expensive_forward(&bench, 0, &[it], spend_path);
        let tx = bench.signed_for(Terms::Forward(terms)).unwrap();
        assert!(bench.ledger.submit(tx).unwrap_err().to_string().contains("script"));
    }
    let truth = most_expensive_forward(&bench, 0, &[deposit], BY_SCRIPT);
    bench.ledger.submit(bench.signed_for(Terms::Forward(truth)).unwrap()).unwrap();
}

#[test]
fn a_forward_that_is_kept_back_until_the_deposit_fee_has_risen_costs_no_more() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.unsweepable = Some(Epoch(0));
    let deposit = pay(&mut bench, 0, 1, 400_000, Sats(9_000));
    mine(&mut bench, 1);
    let terms = most_expensive_forward(&bench, 0, &[deposit], SpendPath::KeyPath);
    let kept_back = bench.signed_for(Terms::Forward(terms)).unwrap();
    bench.set_market(900);
    mine(&mut bench, 2);
    assert!(bench.deposit_fee() > Sats(50_000));

    bench.ledger.mine_privately([kept_back]);
    bench.mine(BURIED_DEPTH);
    assert_eq!(credited(&bench), [391_000]);
}

#[test]
fn a_set_forwards_until_seven_newer_ones_do_and_what_it_signed_is_dead_when_it_is_out_of_use() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.unsweepable = Some(Epoch(0));
    let deposit = pay(&mut bench, 0, 1, 400_000, Sats(9_000));
    mine(&mut bench, 1);
    let terms = most_expensive_forward(&bench, 0, &[deposit], SpendPath::KeyPath);
    let kept_back = bench.signed_for(Terms::Forward(terms.clone())).unwrap();
    bench.restart(chain::testing::producer(3), MemoryStore::shared());
    bench.restart_all(|disk| disk.after_crash());
    bench.unsweepable = None;

    let is_forgotten = |bench: &Bench| {
        bench.witness().addresses().safe_to_forget(&bench.chain).unwrap().is_out_of_use(Epoch(0))
    };
    for _ in 0..FORWARDING_SETS {
        assert!(bench.signed_for(Terms::Forward(terms.clone())).is_ok());
        bench.elect();
        finish(&mut bench);
        bench.mine(BURIED_DEPTH);
        assert!(!is_forgotten(&bench) && bench.ledger.prepare(kept_back.clone()).is_ok());
    }
    assert_eq!(bench.signed_for(Terms::Forward(terms)), Err(Refusal::NoConnector));
    bench.elect();
    finish(&mut bench);
    bench.mine(BURIED_DEPTH);
    assert!(is_forgotten(&bench) && bench.ledger.submit(kept_back).is_err());
}

#[test]
fn a_deposit_that_the_devices_never_forward_can_be_reclaimed_for_a_week_before_its_set_is_safe_to_forget() {
    let mut bench = Bench::with_connector(&[COIN; 3]);
    (0..FORWARDING_SETS - 1).for_each(|_| {
        bench.elect();
        finish(&mut bench);
    });
    // No node watches this address, which has the same effect as devices that keep its forward back.
    let (vault, account, amount) = (bench.vault(0), account(1).key(), Sats(400_000));
    assert!(bench.witness().deposits().forwarding(&bench.chain).any(|it| *it == vault));
    let outpoint = bench.send(&[vault.deposit_address(account, LIMIT).output(amount)]);
    let reclaim =
        reclaim(&bench, 0, 1, &Deposit { outpoint, amount, account, max_fee: LIMIT, customer: None });
    outlast_forwarding(&mut bench);
    finish(&mut bench);
    bench.mine(BURIED_DEPTH);

    let status = |bench: &Bench| bench.witness().addresses().safe_to_forget(&bench.chain).unwrap();
    assert!(status(&bench).is_out_of_use(Epoch(0)) && !status(&bench).contains(Epoch(0)));
    let (end, mut blocks_to_reclaim) = (status(&bench).awaiting_reclaims[&Epoch(0)], 0);
    while bench.ledger.height() + 1 < end.0 {
        blocks_to_reclaim += u16::from(bench.ledger.prepare(reclaim.clone()).is_ok());
        bench.ledger.mine();
    }
    bench.run(Millis(60_000));
    assert!(!status(&bench).contains(Epoch(0)));
    bench.mine(1);
    assert!(status(&bench).contains(Epoch(0)) && !status(&bench).contains(Epoch(1)));
    assert!(blocks_to_reclaim >= RECLAIM_AFTER_BLOCKS, "{blocks_to_reclaim}");
}

#[test]
fn a_device_that_watches_a_deposit_announces_it_again_to_coordinators_that_have_restarted() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let (watcher, vault, account, amount) =
        (device(7).key(), bench.vault(0), account(1).key(), Sats(400_000));
    (bench.mute, bench.unsweepable) = (devices([7]), Some(Epoch(0)));
    assert!(bench.nodes.get_mut(&watcher).unwrap().watch(
        &bench.chain,
        &vault,
        AddressTerms::plain(account, LIMIT)
    ));
    bench.send(&[vault.deposit_address(account, LIMIT).output(amount)]);
    mine(&mut bench, 1);

    for other in (0..15).map(device).filter(|it| it.key() != watcher) {
        let disk = bench.stores[&other.key()].after_crash();
        bench.restart(other, disk);
    }
    bench.unsweepable = None;
    mine(&mut bench, 2);
    bench.mine(BURIED_DEPTH);
    assert_eq!(credited(&bench).len(), 1);
}

#[test]
fn an_old_deposit_that_cannot_pay_alone_is_left_for_its_owner_who_alone_can_reclaim_it() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.set_market(20);
    let deposit = pay(&mut bench, 0, 1, 400_000, Sats(4_000));
    (0..=AGED_AFTER_BLOCKS).for_each(|_| drop(bench.ledger.mine()));
    bench.run(Millis(60_000));
    // In their company it could pay its share.
    let crowd = pay_many(&mut bench, 20, Sats(400_000), LIMIT);
    bench.tell_all(|| Event::Announced(STRANGER, vec![Announcement { epoch: Epoch(0), deposit }]));
    mine(&mut bench, 3);
    assert!(has_arrived(&bench, &crowd[0]));
    let DepositState::AwaitingForward { reclaim_from } = state(&bench, &deposit) else { panic!() };

    while bench.ledger.height() + 2 < reclaim_from.0 {
        bench.ledger.mine();
    }
    assert!(bench.ledger.submit(reclaim(&bench, 0, 1, &deposit)).is_err());
    bench.ledger.mine();
    assert!(bench.ledger.submit(reclaim(&bench, 0, 2, &deposit)).is_err());
    let txid = bench.ledger.submit(reclaim(&bench, 0, 1, &deposit)).unwrap();
    bench.set_market(1);
    bench.mine(1);
    bench.run(Millis(10_000));
    assert!(matches!(state(&bench, &deposit), DepositState::Reclaimed { by, .. } if by == txid));
    let credits = Vec::from_iter((0..).map_while(|number| bench.witness().peg().credit(number)));
    assert!(matches!(&credits[..], [only] if only.account == crowd[0].account));
}

#[test]
fn a_race_between_a_forward_and_a_reclaim_credits_once_or_not_at_all() {
    for forward_wins in [true, false] {
        let mut bench = Bench::with_connector(&[COIN; 5]);
        bench.unsweepable = Some(Epoch(0));
        let deposit = pay(&mut bench, 0, 1, 400_000, Sats(9_000));
        mine(&mut bench, 1);
        let terms = most_expensive_forward(&bench, 0, &[deposit], SpendPath::KeyPath);
        let mut rivals = [bench.signed_for(Terms::Forward(terms)).unwrap(), reclaim(&bench, 0, 1, &deposit)];
        rivals.rotate_left(usize::from(!forward_wins));
        let [winner, loser] = rivals;
        (0..RECLAIM_AFTER_BLOCKS).for_each(|_| drop(bench.ledger.mine()));
        bench.ledger.mine_privately([winner]);
        assert!(bench.ledger.submit(loser).is_err());
        bench.run(Millis(60_000));
        bench.mine(BURIED_DEPTH);
        assert_eq!(credited(&bench).len(), usize::from(forward_wins));
        assert_eq!(bench.balance().shortfall, Sats::ZERO);
    }
}

#[test]
fn a_reorg_of_the_forward_credits_the_deposit_once() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let deposit = pay(&mut bench, 0, 1, 400_000, LIMIT);
    mine(&mut bench, 3);
    bench.ledger.reorg(4).unwrap();
    mine(&mut bench, 3 + BURIED_DEPTH);
    let DepositState::Arrived { credit, .. } = state(&bench, &deposit) else { panic!() };
    assert_eq!((credited(&bench).len(), credit), (1, bench.witness().peg().credit(0)));
}

#[test]
fn a_deposit_is_announced_again_after_the_devices_and_its_node_have_restarted() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.mute = devices(0..15);
    let deposit = pay(&mut bench, 0, 1, 400_000, LIMIT);
    mine(&mut bench, 10);
    bench.restart_all(|disk| {
        store::Store::sync(disk).unwrap();
        disk.after_crash()
    });
    bench.mute.clear();
    mine(&mut bench, 3);
    assert!(matches!(state(&bench, &deposit), DepositState::Arrived { .. }));
}

#[test]
fn a_payment_that_no_node_watched_is_forwarded_once_it_is_announced_and_false_announcements_are_not() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let (owner, amount) = (account(1).key(), Sats(400_000));
    let outpoint = bench.send(&[bench.vault(0).deposit_address(owner, LIMIT).output(amount)]);
    let deposit = Deposit { outpoint, amount, account: owner, max_fee: LIMIT, customer: None };
    mine(&mut bench, 3);
    let lies = [
        Deposit { account: account(2).key(), ..deposit },
        Deposit { outpoint: OutPoint { vout: 9, ..outpoint }, ..deposit },
    ];
    bench.tell_all(|| {
        Event::Announced(STRANGER, lies.map(|deposit| Announcement { epoch: Epoch(0), deposit }).to_vec())
    });
    let proposals = bench.proposals.len();
    mine(&mut bench, 2);
    assert_eq!(bench.proposals.len(), proposals);

    let (tip, vault, node) = (bench.ledger.tip(), bench.vault(0), bench.nodes.get_mut(&shop()).unwrap());
    assert!(node.watch(&bench.chain, &vault, AddressTerms::plain(owner, LIMIT)));
    assert!(node.track(&bench.chain, Announcement { epoch: Epoch(0), deposit }, 5, tip));
    mine(&mut bench, 2);
    assert!(matches!(state(&bench, &deposit), DepositState::Arrived { .. }));
}

#[test]
fn a_payment_to_the_vault_that_credits_nobody_says_why() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let (vault, owner) = (bench.vault(0), account(1).key());
    let memo =
        |sats| TxOut { value: Sats::ZERO.into(), script_pubkey: chain::deposit_memo(&[(owner, Sats(sats))]) };
    let payments = [vec![], vec![memo(50_001)], vec![memo(1_000)]];
    let outpoints = payments.map(|memo| bench.send(&[vec![vault.output(Sats(50_000))], memo].concat()));
    bench.mine(1);
    let states = outpoints
        .map(|it| bench.nodes[&shop()].deposits().of_transaction(&bench.chain, it.txid).remove(0).state);
    assert_eq!(
        states,
        [Uncredited::NoMemo, Uncredited::MemoTooLarge, Uncredited::BelowFee].map(DepositState::Uncredited)
    );
    assert_eq!(bench.nodes[&shop()].deposits().of_account(&bench.chain, owner, None, 10).0.len(), 2);
}

/// This is what `POST /deposits` does at a node whose list of watched addresses is full.
#[test]
fn an_announced_payment_whose_address_is_not_watched_outlasts_a_restart() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.mute = devices(0..15);
    let (vault, owner, amount) = (bench.vault(0), account(1).key(), Sats(400_000));
    assert!(bench.nodes.get_mut(&shop()).unwrap().watch(
        &bench.chain,
        &vault,
        AddressTerms::plain(account(2).key(), LIMIT)
    ));
    bench.mine(10);
    let outpoint = bench.send(&[vault.deposit_address(owner, LIMIT).output(amount)]);
    let deposit = Deposit { outpoint, amount, account: owner, max_fee: LIMIT, customer: None };
    bench.mine(1);
    let (tip, node) = (bench.ledger.tip(), bench.nodes.get_mut(&shop()).unwrap());
    assert!(node.track(&bench.chain, Announcement { epoch: Epoch(0), deposit }, 1, tip));

    bench.restart_all(|disk| {
        store::Store::sync(disk).unwrap();
        disk.after_crash()
    });
    bench.mute.clear();
    mine(&mut bench, 10);
    assert!(matches!(state(&bench, &deposit), DepositState::Arrived { .. }), "{:?}", state(&bench, &deposit));
}

#[test]
fn an_announced_payment_outlasts_a_reorg_that_moves_it_to_another_block() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.mute = devices(0..15);
    let (vault, owner, amount) = (bench.vault(0), account(1).key(), Sats(400_000));
    let outpoint = bench.send(&[vault.deposit_address(owner, LIMIT).output(amount)]);
    let deposit = Deposit { outpoint, amount, account: owner, max_fee: LIMIT, customer: None };
    bench.mine(1);
    let (tip, node) = (bench.ledger.tip(), bench.nodes.get_mut(&shop()).unwrap());
    assert!(node.track(&bench.chain, Announcement { epoch: Epoch(0), deposit }, 1, tip));

    bench.ledger.reorg(1).unwrap();
    bench.mine(1);
    bench.restart_all(|disk| {
        store::Store::sync(disk).unwrap();
        disk.after_crash()
    });
    bench.mute.clear();
    mine(&mut bench, 4);
    assert!(matches!(state(&bench, &deposit), DepositState::Arrived { .. }), "{:?}", state(&bench, &deposit));
}

#[test]
fn an_address_that_a_node_gave_out_is_forwarded_although_a_reorg_makes_the_baton_skip_its_set() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.hand_over();
    assert_eq!(bench.nodes[&shop()].addresses().home(), Some(&bench.vault(1)));
    let deposit = pay(&mut bench, 1, 1, 400_000, LIMIT);

    bench.ledger.reorg(1).unwrap();
    bench.elect();
    bench.run(Millis(2_000));
    mine(&mut bench, 10);
    assert!(matches!(state(&bench, &deposit), DepositState::Arrived { .. }), "{:?}", state(&bench, &deposit));
    mine(&mut bench, 4);
    assert_eq!(credited(&bench).len(), 1);
}

#[test]
fn a_skipped_set_gets_a_connector_only_on_request_and_until_seven_later_ones_have_had_one() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    (0..FORWARDING_SETS).for_each(|_| bench.elect());
    bench.elect();
    finish(&mut bench);
    assert_eq!(bench.connector(2), None);

    let verdict = |bench: &Bench, epoch| {
        let terms =
            policy::tx::payout::PayoutTerms { connector_for: Some(Epoch(epoch)), ..bench.payout_terms() };
        bench.signed_for(Terms::Payout(terms)).map(|tx| tx.output.last().cloned())
    };
    for epoch in [1, 2] {
        assert_eq!(
            verdict(&bench, epoch),
            Ok(Some(bench.vault(epoch as usize).output(books::coins::CONNECTOR)))
        );
    }
    let is_at_risk = |bench: &Bench| {
        let said = bench.witness().addresses().safe_to_forget(&bench.chain).unwrap();
        said.before <= Epoch(1) || said.except.iter().any(|&(epoch, _)| epoch == Epoch(1))
    };
    for _ in 1..FORWARDING_SETS {
        assert!(verdict(&bench, 1).is_ok() && is_at_risk(&bench));
        bench.hand_over();
    }
    assert_eq!((bench.connector(0), verdict(&bench, 1)), (None, Err(Refusal::NoConnector)));
    assert!(is_at_risk(&bench), "a shallow reorg can make it forward again");
    mine(&mut bench, BURIED_DEPTH);
    assert!(!is_at_risk(&bench));
}

/// Each set gets a payment with one of these `limits` while it is in office, and no handover is made until the last has left.
fn paid_while_the_baton_stands_still(limits: &[Sats]) -> Bench {
    let mut bench = Bench::with(&[100 * COIN; 5], 10 * COIN, Params::default());
    bench.save(&[50_000]);
    bench.mine(1);
    bench.mute = devices(0..15);
    for (epoch, &limit) in limits.iter().enumerate() {
        pay(&mut bench, epoch, 1, COIN, limit);
        bench.elect();
        mine(&mut bench, 1);
    }
    bench
}

fn resume_at(bench: &mut Bench, market: u64, blocks: u32) {
    bench.set_market(market);
    bench.mute.clear();
    bench.run(Millis(60_000));
    mine(bench, blocks);
}

#[test]
fn payments_to_every_set_that_took_office_while_the_baton_stood_still_are_credited() {
    let mut bench = paid_while_the_baton_stands_still(&[LIMIT; 16]);
    resume_at(&mut bench, 5, 2 * 16 + 2 * BURIED_DEPTH);
    assert_eq!(credited(&bench).len(), 16);
}

#[test]
fn skipped_sets_whose_deposits_cannot_pay_yet_retire_no_older_set() {
    let mut bench = paid_while_the_baton_stands_still(&[Sats(65_000); 9]);
    resume_at(&mut bench, 400, 2 * 9);
    resume_at(&mut bench, 5, 2 * 9 + 3 * BURIED_DEPTH);
    assert_eq!(credited(&bench).len(), 9);
}

#[test]
fn a_deposit_that_cannot_pay_yet_outlasts_the_forwards_of_seven_skipped_sets() {
    let mut bench = paid_while_the_baton_stands_still(&[&[LIMIT][..], &[Sats(1_000_000); 7]].concat());
    resume_at(&mut bench, 400, 2 * 8);
    resume_at(&mut bench, 5, 3 * BURIED_DEPTH);
    assert!(credited(&bench).len() >= 7);
    assert_eq!(credited(&bench).len(), 8, "the first set has been retired");
}

/// Seven sets have a connector, and the baton has skipped set 1. A connector for that would end the forwarding of set 0.
fn one_connector_from_retiring_the_first_set() -> Bench {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.elect();
    (1..FORWARDING_SETS).for_each(|_| bench.hand_over());
    finish(&mut bench);
    assert!(bench.connector(0).is_some() && bench.connector(1).is_none());
    bench.mute = devices(0..15);
    bench
}

/// What a device that hears all the signers says when `coordinator` asks for that connector.
fn verdict_on_that_connector(bench: &mut Bench, coordinator: usize) -> Result<(), Refusal> {
    let terms = policy::tx::payout::PayoutTerms {
        connector_for: Some(Epoch(1)),
        spend_path: BY_SCRIPT,
        ..bench.payout_terms()
    };
    let draft = custody::testing::draft(bench.witness(), &bench.chain, Terms::Payout(terms)).unwrap();
    bench.answers.clear();
    bench.post(
        device(coordinator).key(),
        &[device(7).key()],
        &cosign::protocol::message::Message::Proposal(draft.proposal),
    );
    bench.run(Millis(1_200));
    bench.answers.pop().expect("every proposal is answered").1
}

#[test]
fn four_devices_get_no_connector_that_would_retire_a_set_whose_deposit_waits() {
    let mut bench = one_connector_from_retiring_the_first_set();
    assert_eq!(verdict_on_that_connector(&mut bench, 5), Ok(()));
    pay(&mut bench, 0, 1, 400_000, LIMIT);

    for _ in 0..4 {
        mine(&mut bench, 1);
        for coordinator in 0..4 {
            assert_eq!(verdict_on_that_connector(&mut bench, coordinator), Err(Refusal::Wasteful));
        }
    }
    // One of five is honest and does not know of the deposit, so more refusals could stop payouts.
    assert_eq!(verdict_on_that_connector(&mut bench, 4), Ok(()));
}

#[test]
fn a_device_refuses_that_connector_while_it_looks_its_deposits_up_again_after_a_block() {
    let mut bench = one_connector_from_retiring_the_first_set();
    pay(&mut bench, 0, 1, 400_000, LIMIT);
    mine(&mut bench, 1);
    bench.has_slow_lookups = true;
    bench.ledger.mine();
    bench.run(TICK);
    assert_eq!(verdict_on_that_connector(&mut bench, 0), Err(Refusal::Wasteful));

    bench.mute.clear();
    mine(&mut bench, 3);
    assert_eq!(verdict_on_that_connector(&mut bench, 0), Ok(()), "the deposit has been forwarded");
}

#[test]
fn a_strangers_small_payment_to_an_older_set_holds_up_no_skipped_sets_deposit() {
    let mut bench = paid_while_the_baton_stands_still(&[LIMIT; 9]);
    let strangers = pay(&mut bench, 0, 2, 7_500, LIMIT);
    mine(&mut bench, 1);
    // At this rate the stranger's can pay for no forward, and no deposit for the script.
    resume_at(&mut bench, 50, 2 * 9 + 2 * BURIED_DEPTH);
    let is_waiting = bench.ledger.coin(&strangers.outpoint).is_some();
    assert_eq!((credited(&bench).len(), is_waiting), (9, true));
}

/// Signers do not count it against the daily limit. With this one, less than a connector is restored in each block.
#[test]
fn a_skipped_sets_connector_is_not_taken_for_a_fee_output() {
    let mut bench =
        Bench::with(&[COIN], COIN / 100, Params { daily_fee_limit: Sats(80_000), ..Params::default() });
    (0..2).for_each(|_| bench.elect());
    finish(&mut bench);
    let before = bench.witness().reserve().fee_limit_left(&bench.chain).unwrap().1;

    let terms = policy::tx::payout::PayoutTerms { connector_for: Some(Epoch(1)), ..bench.payout_terms() };
    bench.ledger.submit(bench.signed_for(Terms::Payout(terms)).unwrap()).unwrap();
    bench.mine(1);

    assert!(bench.connector(1).is_some());
    assert!(bench.witness().reserve().fee_limit_left(&bench.chain).unwrap().1 >= before);
}

/// Basalt does not show whose an address is. Under version 3 of the rules a skipped set gets no connector.
#[test]
fn under_the_older_rules_a_connector_can_retire_a_set_with_an_unknown_deposit_whose_owner_then_reclaims_it() {
    let mut bench = one_connector_from_retiring_the_first_set();
    let (terms, amount) = (AddressTerms::plain(account(1).key(), LIMIT), Sats(400_000));
    let outpoint = bench.send(&[bench.vault(0).deposit_addresses().of(terms).output(amount)]);
    mine(&mut bench, 1);
    assert_eq!(verdict_on_that_connector(&mut bench, 0), Ok(()));
    let payout = policy::tx::payout::PayoutTerms { connector_for: Some(Epoch(1)), ..bench.payout_terms() };
    bench.ledger.submit(bench.signed_for(Terms::Payout(payout)).unwrap()).unwrap();
    bench.mine(1);
    assert_eq!(bench.connector(0), None);

    (0..RECLAIM_AFTER_BLOCKS).for_each(|_| _ = bench.ledger.mine());
    let deposit = Deposit::new(outpoint, amount, terms);
    let by = bench.ledger.submit(reclaim(&bench, 0, 1, &deposit)).unwrap();
    bench.mine(1);
    bench.run(Millis(10_000));

    assert!(matches!(state(&bench, &deposit), DepositState::Reclaimed { by: it, .. } if it == by));
}
