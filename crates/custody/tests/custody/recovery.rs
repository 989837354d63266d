//! An advance is a debt that Basalt does not show. Nothing may hide it, and it may not upset the rest of the books.

use bitcoin::{Amount, OutPoint, Transaction, TxOut};
use books::coins::FORWARDING_SETS;
use chain::testing::account;
use chain::{BURIED_DEPTH, Params};
use custody::Awaits;
use policy::tx::proposal::Terms;
use policy::tx::refusal::Refusal;
use primitives::{FeeRate, Millis, Sats};
use store::{Store, StoreError};
use vault::SpendPath;

use crate::bench::{Bench, COIN, TICK, devices};
use crate::deposits::spend_as_old_signers;
use crate::forwarding::{LIMIT, pay};
use crate::recycling::finish;
use crate::strangers::{output, wallet};

/// Account 0 is credited with `sats`, and takes them back in a deep reorg. The rewind is recorded, and not sealed.
pub(crate) fn lose_a_deposit(bench: &mut Bench, sats: u64) {
    lose_a_deposit_at(bench, bench.chain.offices().len() - 1, sats);
}

/// The same, where the baton is with an earlier `office`.
pub(crate) fn lose_a_deposit_at(bench: &mut Bench, office: usize, sats: u64) {
    let deposit = bench.deposit(office, &account(0), sats);
    let pending = bench.ledger.mempool().entries().find(|it| it.txid == deposit.txid);
    let rival = basalt::faucet::double_spend(&pending.unwrap().tx);
    bench.mine(8);
    bench.save(&[]);
    bench.ledger.reorg(8).unwrap();
    bench.ledger.mine_privately([rival]);
    bench.mine(1);
    bench.record(&[]);
    bench.run(Millis(200));
}

/// The row reads as missing, as every row does on a disk that has failed.
#[test]
fn a_credit_that_cannot_be_read_is_not_taken_for_an_undone_one() {
    let mut bench = Bench::new(&[COIN]);
    bench.deposit(0, &account(0), COIN);
    bench.mine(8);
    bench.save(&[]);
    assert!(bench.chain.last_sealed_credit().is_some());

    let device = chain::testing::device(7).key();
    let (disk, node) = (&bench.stores[&device], bench.nodes.get_mut(&device).unwrap());
    disk.scan("credits", &[], usize::MAX).into_iter().for_each(|(key, _)| disk.put("credits", key, None));
    disk.fail(StoreError::Disk("input/output error".into()));
    node.check_credits(&bench.chain);
    assert_eq!(node.alarm(), None);
}

/// A node that syncs from an empty disk meets the alarm on its way, and has newer seals before it has read their credits on Basalt.
#[test]
fn the_seal_of_a_rewind_ends_the_alarm_at_a_node_whose_books_are_behind() {
    let mut bench = Bench::new(&[COIN; 5]);
    lose_a_deposit(&mut bench, COIN / 100);
    let device = chain::testing::device(14);
    let mut behind = bench.nodes.remove(&device.key()).unwrap();
    bench.restart(device, store::MemoryStore::shared());
    bench.deposit(0, &account(1), COIN);
    bench.mine(8);

    bench.record(&[]);
    behind.check_credits(&bench.chain);
    assert!(behind.is_halted_by_a_credit());

    bench.save(&[]);
    assert!(bench.chain.last_sealed_credit().map(|it| it.basalt_height) > behind.basalt().height());
    behind.check_credits(&bench.chain);
    assert_eq!(behind.recovery(), None);
}

/// A deep reorg has undone more sealed credits than one rewind takes back.
fn halted_for_two_rewinds() -> Bench {
    let mut bench = Bench::new(&[COIN; 5]);
    let mut winner = bench.ledger.clone();
    let credits =
        Vec::from_iter((0..=chain::MAX_UNDONE_CREDITS).map(|it| (account(it).key(), Sats(COIN / 100))));
    for amounts in credits.chunks(25) {
        let memo = TxOut { value: Amount::ZERO, script_pubkey: chain::deposit_memo(amounts) };
        bench.send(&[bench.vault(0).output(amounts.iter().map(|it| it.1).sum()), memo]);
    }
    bench.mine(8);
    bench.save(&[]);
    (0..9).for_each(|_| drop(winner.mine()));
    bench.ledger = winner;
    bench.run(Millis(500));
    bench
}

#[test]
fn a_second_reorg_does_not_lift_a_halt_between_two_rewinds() {
    let mut bench = halted_for_two_rewinds();
    bench.save(&[]);
    assert!(bench.chain.has_undone_any_credit() && bench.chain.last_sealed_credit().is_some());

    bench.ledger.reorg(9).unwrap();
    bench.has_slow_blocks = true;
    while bench.witness().basalt().height().unwrap().0 < bench.ledger.height() {
        bench.run(TICK);
        assert!(bench.witness().is_halted_by_a_credit());
    }
}

#[test]
fn a_second_reorg_does_not_lift_a_halt_if_it_comes_before_the_first_rewinds_seal() {
    let mut bench = halted_for_two_rewinds();
    bench.record(&[]);
    bench.ledger.reorg(9).unwrap();
    bench.has_slow_blocks = true;
    let has_gone_back = (0..100).any(|_| {
        bench.run(TICK);
        bench.witness().basalt().height().unwrap().0 < BURIED_DEPTH
    });
    assert!(has_gone_back && bench.witness().is_halted_by_a_credit());

    bench.network.seal_deep(&mut bench.chain);
    assert!(bench.chain.has_undone_any_credit() && bench.chain.last_sealed_credit().is_some());
    while bench.witness().basalt().height().unwrap().0 < bench.ledger.height() {
        bench.run(TICK);
        assert!(bench.witness().is_halted_by_a_credit(), "the alarm is missing");
    }
}

/// A vault that is short by an advance, and whose first address was safe to forget.
fn short_with_a_forgotten_address() -> Bench {
    let mut bench = Bench::new(&[COIN; 5]);
    for _ in 0..FORWARDING_SETS + 2 {
        bench.elect();
        finish(&mut bench);
    }
    bench.mine(6);
    assert!(bench.coins_at(0).is_empty() && bench.connector(0).is_none());
    lose_a_deposit(&mut bench, 3 * COIN);
    bench
}

/// The advance's owner has parked as much at that address.
fn with_bait_at_a_forgotten_address() -> (Bench, OutPoint) {
    let mut bench = short_with_a_forgotten_address();
    let bait = bench.deposit(0, &account(0), 3 * COIN);
    bench.mine(6);
    (bench, bait)
}

/// The seal is forced, as if the operators had been misled, or old keys had shown a false history.
#[track_caller]
fn assert_pays_nobody(bench: &mut Bench) {
    let awaits = bench.witness().recovery().map(|it| it.awaits);
    bench.save(&[COIN]);
    let is_signed = bench.signed_for(Terms::Payout(bench.payout_terms())).is_ok();
    assert_eq!((awaits, is_signed), (Some(Awaits::TopUp), false));
    assert!(bench.balance().shortfall > Sats(2 * COIN));
}

#[test]
fn a_deposit_that_old_keys_can_take_back_does_not_cover_an_advance() {
    let (mut bench, _) = with_bait_at_a_forgotten_address();
    assert_pays_nobody(&mut bench);
}

/// The withdrawals pay their payout's whole fee, so an empty reserve does not stop them.
#[test]
fn a_payment_to_a_forgotten_address_that_names_no_account_does_not_cover_an_advance() {
    let mut bench = short_with_a_forgotten_address();
    bench.send(&[bench.vault(0).output(Sats(3 * COIN))]);
    bench.mine(6);
    bench.save(&[COIN / 50; 100]);
    bench.mine_slowly(2);
    assert_eq!(bench.paid().len(), 0);
    // Hostile devices would propose it all the same.
    assert_eq!(bench.signed_for(Terms::Payout(bench.payout_terms())).err(), Some(Refusal::BooksDoNotBalance));

    bench.send(&[bench.witness().addresses().home().unwrap().output(Sats(3 * COIN))]);
    bench.mine(6);
    finish(&mut bench);
    assert_eq!(bench.paid(), bench.requested);
}

#[test]
fn a_deposit_that_old_keys_have_swept_covers_an_advance_only_once_the_sweep_is_buried() {
    let (mut bench, bait) = with_bait_at_a_forgotten_address();
    // A second coin pays the fee, so that the deposit arrives whole.
    let fee = bench.send(&[bench.vault(0).output(Sats(100_000))]);
    bench.mine(1);
    let home = bench.witness().addresses().home().unwrap().output(Sats(3 * COIN));
    let sweep = spend_as_old_signers(&bench, &[bait, fee], vec![home]);
    bench.ledger.submit(sweep).unwrap();
    bench.mine(5);
    assert_pays_nobody(&mut bench);

    bench.mine(1);
    finish(&mut bench);
    assert_eq!(bench.paid(), bench.requested);
}

/// The advance has been withdrawn, so the vault has paid out more than Basalt shows was ever paid in.
#[test]
fn deposits_do_not_hold_up_payments_after_a_loss_that_exceeds_all_balances() {
    let mut bench = Bench::new(&[COIN; 5]);
    lose_a_deposit(&mut bench, 3 * COIN);
    bench.send(&[bench.vault(0).output(Sats(3 * COIN))]);
    bench.mine(6);
    bench.save(&[7 * COIN]);
    finish(&mut bench);
    bench.mine(6);
    assert_eq!(bench.paid(), bench.requested);

    for _ in 0..4 {
        bench.deposit(0, &account(1), COIN / 4);
        bench.mine(1);
        bench.save(&[50_000]);
        bench.mine_slowly(1);
        assert_eq!((bench.delay(), bench.paid().len()), (None, bench.requested.len()));
    }
}

/// A deep reorg has undone a handover. A sealed deposit of `sats` to the new address is buried again, and its credit is rewound.
fn with_a_deposit_behind_an_undone_handover(sats: u64) -> Bench {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.mine(2);
    bench.hand_over();
    let deposit = bench.deposit(1, &account(1), sats);
    let tx = (*bench.ledger.mempool().entries().find(|it| it.txid == deposit.txid).unwrap().tx).clone();
    bench.mine(7);
    bench.save(&[]);
    bench.ledger.reorg(8).unwrap();
    bench.ledger.mine_privately([tx]);
    for _ in 0..6 {
        bench.ledger.mine_privately([]);
    }
    bench.run(Millis(200));
    bench.record(&[]);
    assert_eq!(bench.witness().addresses().home(), Some(&bench.vault(0)));
    bench
}

#[test]
fn a_deposit_to_the_address_of_an_undone_handover_is_not_lost_while_the_baton_is_on_its_way_back() {
    let mut bench = with_a_deposit_behind_an_undone_handover(COIN / 100);
    bench.restart_all(store::MemoryStore::after_crash);
    for _ in 0..2 * BURIED_DEPTH {
        bench.run(Millis(200));
        // What is left is a difference in the deposit fee.
        assert!(bench.witness().reserve().loss(&bench.chain) < Sats(5_000));
        bench.mine(1);
    }
    assert_eq!(bench.witness().addresses().home(), Some(&bench.vault(1)));
}

/// An operator who read the figures in between would pay for that deposit.
#[test]
fn a_node_that_has_restarted_does_not_know_its_loss_until_it_has_read_such_a_deposit_again() {
    let mut bench = with_a_deposit_behind_an_undone_handover(COIN / 100);
    bench.has_slow_blocks = true;
    bench.restart_all(store::MemoryStore::after_crash);
    for _ in 0..200 {
        bench.run(crate::bench::TICK);
        let node = bench.witness();
        assert!(
            !node.reserve().knows_its_loss(&bench.chain, bench.now)
                || node.reserve().loss(&bench.chain) < Sats(5_000)
        );
    }
    assert!(bench.witness().reserve().knows_its_loss(&bench.chain, bench.now));
}

#[test]
fn a_node_shows_no_false_loss_after_a_second_deep_reorg_has_undone_its_reading_of_a_deposit() {
    let mut bench = with_a_deposit_behind_an_undone_handover(COIN / 100);
    (0..2).for_each(|_| _ = bench.ledger.mine_privately([]));
    bench.run(Millis(200));
    bench.greatest_loss_shown = Some(Sats::ZERO);

    // The deposit's own block stays.
    bench.ledger.reorg(BURIED_DEPTH).unwrap();
    bench.run(Millis(1_000));
    assert!(bench.witness().reserve().knows_its_loss(&bench.chain, bench.now));
    assert!(bench.greatest_loss_shown < Some(Sats(5_000)), "{:?}", bench.greatest_loss_shown);
}

/// `/v1/vault` would call the vault short.
#[test]
fn a_restarted_node_shows_no_balance_sheet_until_it_has_read_a_deposit_behind_an_undone_handover() {
    let mut bench = with_a_deposit_behind_an_undone_handover(3 * COIN);
    bench.has_slow_blocks = true;
    bench.restart_all(store::MemoryStore::after_crash);
    for _ in 0..200 {
        bench.run(TICK);
        let node = bench.witness();
        let balance =
            node.reserve().known_balance(&bench.chain).filter(|_| node.basalt().is_followed(bench.now));
        assert_eq!(balance.map(|it| it.shortfall).unwrap_or_default(), Sats::ZERO);
    }
    assert_eq!(bench.witness().reserve().known_balance(&bench.chain), Some(bench.balance()));
}

#[test]
fn a_node_with_an_empty_disk_does_not_know_its_loss_until_it_has_derived_an_undone_handovers_address() {
    let mut bench = with_a_deposit_behind_an_undone_handover(3 * COIN);
    let witness = chain::testing::device(7);
    bench.slow_to_derive.insert(witness.key());
    bench.restart(witness, store::MemoryStore::shared());
    for is_derived in [false, true] {
        bench.run(Millis(1_000));
        let (node, chain) = (bench.witness(), &bench.chain);
        assert_eq!(node.reserve().deficit(chain) == Sats::ZERO, is_derived);
        assert_eq!(
            node.reserve().knows_its_loss(&bench.chain, bench.now),
            is_derived,
            "it shows a deficit of {}",
            node.reserve().deficit(chain)
        );
        bench.slow_to_derive.clear();
    }
}

/// The first seal after the halt seats another set. The signers are away until the handover to that one is buried.
#[test]
fn a_deposit_behind_an_undone_handover_is_not_lost_once_the_baton_has_skipped_its_address() {
    let mut bench = with_a_deposit_behind_an_undone_handover(3 * COIN);
    bench.mute = devices(0..15);
    bench.elect();
    bench.run(Millis(600));
    let handover = bench.signed_for(Terms::Payout(bench.payout_terms())).unwrap();
    bench.ledger.mine_privately([handover]);
    bench.mine(BURIED_DEPTH);
    assert_eq!((bench.witness().addresses().home(), bench.connector(1)), (Some(&bench.vault(2)), None));
    let loss = bench.witness().reserve().loss(&bench.chain);
    assert!(loss < Sats(5_000), "the loss is put at {loss}");

    bench.mute.clear();
    bench.save(&[COIN]);
    bench.mine_slowly(3 * BURIED_DEPTH);
    assert_eq!((bench.paid(), bench.coins_at(1)), (bench.requested.clone(), vec![]));
}

/// The loss is in every payout's budget, so signers that differ on it can build different transactions.
#[test]
fn a_restart_does_not_change_what_such_a_deposit_takes_off_the_loss() {
    let mut bench = with_a_deposit_behind_an_undone_handover(3 * COIN);
    bench.mute = devices(0..15);
    let deposit_fee = bench.deposit_fee();
    bench.set_market(100);
    bench.save(&[]);
    bench.run(Millis(600));
    let handover = bench.signed_for(Terms::Payout(bench.payout_terms())).unwrap();
    bench.ledger.mine_privately([handover]);
    bench.run(Millis(600));
    assert!(bench.deposit_fee() > deposit_fee);

    let loss = bench.witness().reserve().loss(&bench.chain);
    bench.restart_all(store::MemoryStore::after_crash);
    bench.run(Millis(600));
    assert_eq!(bench.witness().reserve().loss(&bench.chain), loss);
}

/// The withdrawals pay their payout's whole fee, so an empty reserve does not stop them.
#[test]
fn a_top_up_that_a_shallow_reorg_can_undo_does_not_end_a_shortfall() {
    let mut bench = Bench::new(&[COIN; 5]);
    let coins =
        Vec::from_iter(bench.witness().addresses().coins(&bench.vault(0)).take(2).map(|(coin, _)| coin));
    let loot = output(&wallet(9).0, 2 * COIN - 10_000);
    let theft = spend_as_old_signers(&bench, &coins, vec![loot]);
    bench.ledger.mine_privately([theft]);
    bench.mine(6);
    bench.save(&[COIN / 200; 100]);
    assert!(bench.balance().shortfall > Sats(COIN) && bench.signed.is_empty());

    let top_up = bench.send(&[bench.vault(0).output(Sats(2 * COIN))]);
    let pending = bench.ledger.mempool().entries().find(|it| it.txid == top_up.txid);
    let rival = basalt::faucet::double_spend(&pending.unwrap().tx);
    bench.mine(1);
    bench.run(Millis(4_000));
    bench.ledger.reorg(1).unwrap();
    bench.ledger.mine_privately([rival]);
    bench.mine(2);

    assert!(bench.balance().shortfall > Sats(COIN));
    assert_eq!(bench.paid().len(), 0, "paid while {} is missing", bench.balance().shortfall);
}

/// Devices burn all that they may while strangers give, deposit and reorganize. Nothing is stolen, so the vault is never short.
#[test]
fn income_that_is_not_buried_never_makes_a_whole_vault_look_short() {
    for seed in 0..6_u64 {
        let mut bench = Bench::with(&[COIN; 40], 60_000, Params::default());
        bench.mute = devices(0..15);
        for block in 0..60 {
            let roll = primitives::Digest::of("roll", &(seed, block as u64)).0;
            let epoch = usize::from(roll[0]) % bench.chain.offices().len();
            match roll[1] % 8 {
                0 | 1 => _ = bench.send(&[bench.vault(epoch).output(Sats(330 << (roll[2] % 10)))]),
                2 | 3 => _ = bench.deposit(epoch, &account(1), 2_000 << (roll[2] % 12)),
                4 => bench.elect(),
                5 if block > 8 => _ = bench.ledger.reorg(1 + u32::from(roll[2] % 3)).unwrap(),
                _ => {}
            }
            bench.save(&[20_000; 4]);
            bench.run(Millis(600));
            let mut terms = bench.payout_terms();
            let most = custody::testing::most_fee(bench.witness(), &bench.chain, &Terms::Payout(terms));
            terms.fee = most.unwrap_or_default();
            let payout = loop {
                match bench.signed_for(Terms::Payout(terms)) {
                    Err(Refusal::FeeTooHigh) => terms.fee = Sats(terms.fee.0 * 3 / 4),
                    verdict => break verdict,
                }
            };
            assert_ne!(
                payout.as_ref().err(),
                Some(&Refusal::BooksDoNotBalance),
                "seed {seed}, block {block}"
            );
            let sweep = |(from, batch)| bench.most_expensive_sweep(from, batch, SpendPath::KeyPath).ok();
            let batches = (0..bench.chain.office().epoch().0).flat_map(|from| [(from, 0), (from, 1)]);
            let sweeps = batches.filter_map(sweep).filter_map(|it| bench.signed_for(Terms::Sweep(it)).ok());
            for tx in Vec::from_iter(sweeps.chain(payout)) {
                _ = bench.ledger.submit(tx);
            }
            bench.mine(1);
        }
    }
}

/// A halted vault, whose operators have paid what the runbook says to the address that their node showed.
///
/// The handover was signed before the alarm and is under the market, so the operator's wait of six blocks does not show it.
fn with_an_overtaken_top_up() -> Bench {
    let mut bench = Bench::new(&[COIN; 5]);
    let deposit = bench.deposit(0, &account(0), 3 * COIN);
    let pending = bench.ledger.mempool().entries().find(|it| it.txid == deposit.txid);
    let rival = basalt::faucet::double_spend(&pending.unwrap().tx);
    bench.mine(8);
    bench.save(&[]);
    bench.hand_over();
    bench.ledger.reorg(9).unwrap();
    bench.ledger.mine_privately([rival]);
    bench.ledger.set_market_rate(basalt::Rate::from_sat_per_vb(20));
    bench.mine(12);
    bench.record(&[]);
    bench.run(Millis(200));
    let recovery = bench.witness().recovery().unwrap().clone();
    assert_eq!((recovery.awaits, bench.witness().addresses().home()), (Awaits::TopUp, Some(&bench.vault(0))));

    // The market falls back while the operator pays what the runbook says.
    bench.ledger.set_market_rate(basalt::Rate::from_sat_per_vb(5));
    let top_up = bench.witness().addresses().home().unwrap().output(recovery.deficit + Sats(COIN / 2));
    bench.mine(1);
    bench.send(&[top_up]);
    bench.mine_slowly(20);
    assert_eq!(bench.witness().addresses().home(), Some(&bench.vault(1)));
    bench
}

#[test]
fn a_top_up_to_the_address_that_a_halted_node_shows_is_enough_although_a_handover_overtakes_it() {
    let mut bench = with_an_overtaken_top_up();
    let recovery = bench.witness().recovery().unwrap();
    assert_eq!((recovery.awaits, recovery.deficit), (Awaits::Operator, Sats::ZERO), "{:?}", bench.balance());

    bench.save(&[COIN]);
    bench.mine_slowly(3 * BURIED_DEPTH);
    assert_eq!((bench.paid(), bench.coins_at(0)), (bench.requested.clone(), vec![]));
}

#[track_caller]
fn assert_asks_for_nothing_more(bench: &mut Bench) {
    for block in 0..2 * BURIED_DEPTH {
        bench.run(Millis(200));
        let recovery = bench.witness().recovery().unwrap();
        assert_eq!((recovery.awaits, recovery.deficit), (Awaits::Operator, Sats::ZERO), "block {block}");
        bench.mine(1);
    }
}

/// Enough operators have accepted the loss for the sweep to be signed, and too few for a seal.
#[test]
fn no_second_top_up_is_asked_for_while_the_sweep_of_the_first_is_being_buried() {
    let mut bench = with_an_overtaken_top_up();
    sweep_the_top_up(&mut bench);
    assert_asks_for_nothing_more(&mut bench);
}

/// Both handovers were signed before the alarm, and the second overtakes the sweep.
#[test]
fn no_second_top_up_is_asked_for_if_the_sweep_of_the_first_ends_at_an_address_that_the_baton_has_left() {
    let mut bench = with_a_top_up_that_a_recycle_overtook(0, 2);
    sweep_the_top_up(&mut bench);
    assert_asks_for_nothing_more(&mut bench);
}

#[test]
fn a_top_up_that_is_stolen_stops_counting_at_once_and_the_next_counts_only_once_it_is_buried() {
    let mut bench = with_an_overtaken_top_up();
    let (top_up, amount) = overtaken_top_up(&bench);
    let theft = spend_as_old_signers(&bench, &[top_up], vec![output(&wallet(9).0, amount.0 - 10_000)]);
    bench.ledger.mine_privately([theft]);
    bench.run(Millis(200));
    bench.send(&[bench.vault(1).output(amount)]);
    for _ in 0..BURIED_DEPTH {
        assert_eq!(bench.witness().recovery().unwrap().awaits, Awaits::TopUp);
        bench.mine(1);
    }
    assert_asks_for_nothing_more(&mut bench);
}

/// The first address's other coins are fee outputs, or hold exactly one bitcoin.
fn overtaken_top_up(bench: &Bench) -> (OutPoint, Sats) {
    let old = bench.vault(0);
    let coins = bench.witness().addresses().coins(&old).filter(|&(_, amount)| amount != Sats(COIN));
    coins.max_by_key(|&(_, amount)| amount).unwrap()
}

/// Mines its sweep to the second address.
fn sweep_the_top_up(bench: &mut Bench) {
    let (top_up, amount) = overtaken_top_up(bench);
    let fee_output = fee_outputs(bench).into_iter().find(|&it| it != top_up).unwrap();
    let sweep = spend_as_old_signers(bench, &[top_up, fee_output], vec![bench.vault(1).output(amount)]);
    bench.ledger.mine_privately([sweep]);
    assert!(bench.ledger.coin(&top_up).is_none());
}

/// The withdrawals would pay their payout's whole fee, and the devices take all that they may.
#[test]
fn an_overtaken_top_up_that_never_arrives_pays_nobody_and_costs_one_fee_output() {
    let mut bench = with_an_overtaken_top_up();
    bench.unsweepable = Some(bench.vault(0).epoch());
    let before = bench.witness().basalt().baton().unwrap().number;
    bench.save(&[COIN / 50; 100]);
    bench.mine_slowly(3 * BURIED_DEPTH);

    assert_eq!(bench.paid().len(), 0);
    assert!(bench.witness().basalt().baton().unwrap().number <= before + 1);
    assert!(bench.signed_for(Terms::Payout(bench.payout_terms())).is_err());
}

/// They keep its sweep back, send home every fee output that can go without it, and pay the most for each payout that they can get.
#[test]
fn devices_cannot_make_a_short_vault_fetch_a_top_up_again_and_again() {
    let mut bench = with_an_overtaken_top_up();
    bench.mute = devices(0..15);
    bench.save(&[COIN / 50; 100]);
    let (held, first) = (bench.held(), bench.witness().basalt().baton().unwrap().number);
    let top_up = bench.coins_at(0).into_iter().max().unwrap();
    for block in 0..30 {
        if block % 5 == 4 {
            bench.elect();
        }
        bench.set_market([5, 20, 10][block % 3]);
        bench.run(Millis(600));
        let mut terms = bench.payout_terms();
        let most = custody::testing::most_fee(bench.witness(), &bench.chain, &Terms::Payout(terms));
        terms.fee = most.unwrap_or_default();
        while bench.signed_for(Terms::Payout(terms)) == Err(Refusal::FeeTooHigh) {
            terms.fee = Sats(terms.fee.0 * 3 / 4);
        }
        let sweeps = (0..3).filter_map(|batch| bench.most_expensive_sweep(0, batch, SpendPath::KeyPath).ok());
        let terms = sweeps.map(Terms::Sweep).chain([Terms::Payout(terms)]);
        let signed = terms.filter_map(|terms| bench.signed_for(terms).ok());
        let leaves_it = |tx: &Transaction| tx.output.len() > 1 || tx.output[0].value.to_sat() < top_up;
        let mined = Vec::from_iter(signed.filter(leaves_it));
        bench.ledger.mine_privately(mined);
    }
    bench.run(Millis(600));

    let payouts = bench.witness().basalt().baton().unwrap().number - first;
    assert!((1..=3).contains(&payouts) && bench.paid().is_empty(), "{payouts} payouts");
    assert!(held - bench.held() < top_up / 20 && bench.balance().shortfall == Sats::ZERO);
}

/// The keys of an address that the baton has just left have stolen a coin there, and given the vault more than that at the same address.
fn with_a_thiefs_top_up() -> (Bench, OutPoint) {
    let mut bench = Bench::with_connector(&[COIN; 20]);
    bench.unsweepable = Some(bench.vault(0).epoch());
    bench.hand_over();
    let coins = Vec::from_iter(bench.witness().addresses().coins(&bench.vault(0)).map(|(coin, _)| coin));
    let (first, last) = (coins[0], coins[coins.len() - 1]);
    let theft = spend_as_old_signers(&bench, &[first, last], vec![output(&wallet(9).0, COIN)]);
    bench.ledger.mine_privately([theft]);
    let top_up = bench.send(&[bench.vault(0).output(Sats(3 * COIN))]);
    (bench, top_up)
}

/// They burn each fee output in what looks like a sweep. If that could go on, it would use up the top-up's worth of users' money.
#[test]
fn old_keys_cannot_drain_a_short_vault_with_a_top_up_that_they_take_back() {
    let (mut bench, top_up) = with_a_thiefs_top_up();
    let first = bench.witness().basalt().baton().unwrap().number;
    for _ in 0..20 {
        bench.mine_slowly(1);
        let old = bench.vault(0);
        let small = bench.witness().addresses().coins(&old).filter(|&(_, amount)| amount < Sats(COIN));
        let fee_outputs = Vec::from_iter(small.map(|(coin, _)| coin));
        if !fee_outputs.is_empty() {
            let burn = spend_as_old_signers(&bench, &fee_outputs, vec![bench.vault(1).output(Sats(330))]);
            bench.ledger.mine_privately([burn]);
        }
    }
    let theft = spend_as_old_signers(&bench, &[top_up], vec![output(&wallet(9).0, 3 * COIN - 10_000)]);
    bench.ledger.mine_privately([theft]);
    bench.send(&[bench.vault(0).output(Sats(3 * COIN))]);
    bench.mine_slowly(2 * BURIED_DEPTH);

    let payouts = bench.witness().basalt().baton().unwrap().number - first;
    assert!((1..=4).contains(&payouts), "{payouts} payouts were made for top-ups that never came");
}

/// A halted vault whose reorg also undid a recycle, which took five rounds of fee outputs in a rising market. What is still valid of it is
/// mined again just as the operators pay. The deposit that was lost went to the address of `epoch`, so it was in the sweep if that is 0.
/// The baton ends at the address of `home`.
fn with_a_top_up_that_a_recycle_overtook(epoch: usize, home: usize) -> Bench {
    let mut bench = Bench::new(&[COIN; 20]);
    let deposit = |bench: &mut Bench| {
        let deposit = bench.deposit(epoch, &account(0), COIN / 2);
        let pending = bench.ledger.mempool().entries().find(|it| it.txid == deposit.txid);
        let rival = basalt::faucet::double_spend(&pending.unwrap().tx);
        bench.mine(8);
        bench.save(&[]);
        rival
    };
    let fork = bench.ledger.height();
    let rival = (epoch == 0).then(|| deposit(&mut bench));
    bench.unsweepable = Some(bench.vault(0).epoch());
    bench.hand_over();
    for market in [10, 20, 40, 80] {
        bench.set_market(market);
        bench.mine_slowly(4);
    }
    if home == 1 {
        bench.unsweepable = None;
        finish(&mut bench);
    } else {
        bench.set_market(160);
        let baton = |bench: &Bench| bench.witness().basalt().baton().unwrap().number;
        let before = baton(&bench);
        while baton(&bench) == before {
            bench.mine_slowly(1);
        }
        bench.elect();
        bench.mine_slowly(1);
        bench.unsweepable = None;
    }
    let rival = rival.unwrap_or_else(|| deposit(&mut bench));

    let depth = bench.ledger.height() - fork;
    bench.ledger.reorg(depth).unwrap();
    bench.ledger.mine_privately([rival]);
    (0..depth + BURIED_DEPTH).for_each(|_| _ = bench.ledger.mine_privately([]));
    bench.run(Millis(200));
    bench.record(&[]);
    bench.run(Millis(200));
    let recovery = bench.witness().recovery().unwrap().clone();
    assert_eq!((recovery.awaits, bench.witness().addresses().home()), (Awaits::TopUp, Some(&bench.vault(0))));

    bench.set_market(5);
    bench.send(&[bench.vault(0).output(recovery.deficit + Sats(COIN / 4))]);
    bench.mine_slowly(2 * BURIED_DEPTH);
    assert_eq!(bench.witness().addresses().home(), Some(&bench.vault(home)));
    bench
}

#[track_caller]
fn assert_that_the_top_up_is_enough(mut bench: Bench) {
    let recovery = bench.witness().recovery().unwrap();
    assert_eq!(recovery.awaits, Awaits::Operator, "the operators are asked for {} more", recovery.deficit);
    bench.save(&[COIN]);
    bench.mine_slowly(3 * BURIED_DEPTH);
    assert_eq!(bench.paid(), bench.requested);
}

#[test]
fn a_top_up_is_enough_although_a_recycles_fee_outputs_overtake_it() {
    assert_that_the_top_up_is_enough(with_a_top_up_that_a_recycle_overtook(0, 1));
}

/// The recycle's sweeps have spent their fee outputs. Its five payouts paid nobody, but were no fetches.
#[test]
fn a_top_up_is_enough_although_a_whole_recycle_overtakes_it() {
    assert_that_the_top_up_is_enough(with_a_top_up_that_a_recycle_overtook(1, 1));
}

/// A second handover came straight after the last fee output, which was made for the first and so moves no other UTXO.
#[test]
fn a_top_up_is_enough_although_two_handovers_overtake_it() {
    assert_that_the_top_up_is_enough(with_a_top_up_that_a_recycle_overtook(0, 2));
}

/// Old keys burn the fee outputs at the first address, which are the only small coins there. Returns whether there were any.
fn burn_fee_outputs(bench: &mut Bench) -> bool {
    let fee_outputs = fee_outputs(bench);
    if !fee_outputs.is_empty() {
        let burn = spend_as_old_signers(bench, &fee_outputs, vec![bench.vault(1).output(Sats(330))]);
        bench.ledger.mine_privately([burn]);
    }
    !fee_outputs.is_empty()
}

fn fee_outputs(bench: &Bench) -> Vec<OutPoint> {
    let old = bench.vault(0);
    let small = bench.witness().addresses().coins(&old).filter(|&(_, amount)| amount < Sats(COIN));
    small.map(|(coin, _)| coin).collect()
}

/// The vault lacks 0.8 BTC, and a top-up of 3 lies at the first address. The fee output of the last fetch waits beside it.
fn with_the_last_fetch_waiting() -> Bench {
    let (mut bench, _) = with_a_thiefs_top_up();
    for _ in 0..3 {
        bench.mine_slowly(BURIED_DEPTH + 2);
        assert!(burn_fee_outputs(&mut bench));
    }
    bench.mine_slowly(BURIED_DEPTH + 2);
    assert_eq!(fee_outputs(&bench).len(), 1);
    bench
}

#[test]
fn a_recovery_counts_a_top_up_whose_last_fetch_is_waiting() {
    let mut bench = with_the_last_fetch_waiting();
    lose_a_deposit(&mut bench, COIN / 2);
    bench.unsweepable = None;
    assert_that_the_top_up_is_enough(bench);
}

/// The operators made the vault whole, and it moved on. The fee outputs were made for the address that it left, so they move no other UTXO.
#[test]
fn a_recovery_does_not_count_a_top_up_that_the_waiting_fee_outputs_cannot_sweep() {
    let mut bench = with_the_last_fetch_waiting();
    bench.send(&[bench.vault(1).output(Sats(COIN))]);
    bench.mine_slowly(2 * BURIED_DEPTH);
    bench.hand_over();
    bench.mine_slowly(BURIED_DEPTH);
    assert_eq!(bench.witness().addresses().home(), Some(&bench.vault(2)));
    lose_a_deposit(&mut bench, COIN);

    let recovery = bench.witness().recovery().unwrap().clone();
    assert_eq!(recovery.awaits, Awaits::TopUp);
    bench.send(&[bench.vault(2).output(recovery.deficit + Sats(COIN / 4))]);
    bench.mine_slowly(2 * BURIED_DEPTH);
    assert_that_the_top_up_is_enough(bench);
}

/// Five more top-ups came after that fee output was made. Only the script is left, and the vault needs them all.
#[test]
fn a_recovery_counts_only_as_many_top_ups_as_the_waiting_fee_output_pays_for() {
    let mut bench = with_the_last_fetch_waiting();
    bench.send(&vec![bench.vault(0).output(Sats(COIN)); 5]);
    bench.mine(BURIED_DEPTH);
    lose_a_deposit(&mut bench, 7 * COIN);
    let deficit = bench.witness().recovery().unwrap().deficit;
    assert!(deficit < Sats(5 * COIN), "the largest does not count either");

    bench.stall_every_session();
    bench.unsweepable = None;
    bench.send(&[bench.vault(1).output(deficit + Sats(COIN / 4))]);
    bench.mine_slowly(BURIED_DEPTH);
    assert_that_the_top_up_is_enough(bench);
}

/// The old set is away while the market rises four times, and each of the first three rises takes another fetch.
#[test]
fn a_top_up_is_enough_although_the_market_outgrows_four_fetches() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.hand_over();
    finish(&mut bench);
    lose_a_deposit(&mut bench, COIN);
    bench.unsweepable = Some(bench.vault(0).epoch());
    bench.send(&[bench.vault(0).output(Sats(2 * COIN))]);
    bench.mine(BURIED_DEPTH);
    let first = bench.witness().basalt().baton().unwrap().number;
    bench.save(&[COIN]);
    for market in [5, 12, 30, 70, 400] {
        bench.set_market(market);
        bench.mine_slowly(5);
    }
    assert_eq!(bench.witness().basalt().baton().unwrap().number - first, 4);

    bench.unsweepable = None;
    bench.stall_every_session();
    bench.mine_slowly(3 * BURIED_DEPTH);
    assert_eq!(bench.paid(), bench.requested, "the operators must pay again");
}

/// Each of sixteen operators has paid a share, and only the script is left. Four fee outputs for one UTXO each would not move them all.
#[test]
fn a_fetch_pays_for_all_the_top_ups_at_its_address() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.hand_over();
    finish(&mut bench);
    lose_a_deposit(&mut bench, 3 * COIN);
    bench.stall_every_session();
    bench.send(&vec![bench.vault(0).output(Sats(COIN / 5)); 16]);
    bench.mine(BURIED_DEPTH);
    assert_that_the_top_up_is_enough(bench);
}

/// A fee output is worth no more than its batch, so a stranger can choose its amount. This one would look like that of a fetch.
#[test]
fn a_stranger_cannot_use_up_the_fetches_with_small_gifts() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.hand_over();
    finish(&mut bench);
    let first = bench.witness().basalt().baton().unwrap().number;
    for _ in 0..4 {
        bench.send(&[bench.vault(0).output(Sats(9_001))]);
        bench.mine_slowly(4);
    }
    assert_eq!((bench.witness().basalt().baton().unwrap().number - first, bench.coins_at(0)), (4, vec![]));

    lose_a_deposit(&mut bench, COIN);
    bench.send(&[bench.vault(0).output(Sats(2 * COIN))]);
    bench.mine_slowly(BURIED_DEPTH);
    assert_that_the_top_up_is_enough(bench);
}

/// One satoshi less would not move the gift by the script.
#[test]
fn a_fee_output_whose_cost_would_look_like_a_fetch_gets_one_satoshi_more() {
    // A fee output includes the price of replacing 400 vB.
    let fee_output = |for_replacing: u64| {
        let replacement_rate = FeeRate::from_sat_per_kvb(for_replacing * 5 / 2);
        let mut bench = Bench::with(&[COIN; 2], COIN / 10, Params { replacement_rate, ..Params::default() });
        bench.hand_over();
        finish(&mut bench);
        bench.unsweepable = Some(bench.vault(0).epoch());
        bench.send(&[bench.vault(0).output(Sats(COIN))]);
        bench.mine_slowly(2);
        bench.coins_at(0).into_iter().min().unwrap()
    };
    let short_of_the_mark = (1_001 - fee_output(40) % 1_000) % 1_000;
    assert_eq!(fee_output(40 + short_of_the_mark) % 1_000, 2);
}

/// The top-up leaves only a small reserve, and the devices pay the most for each payout, and sweep nothing, while the market rises.
#[test]
fn fetching_a_top_up_never_leaves_the_vault_with_less_than_it_owes() {
    for reserve in [1, 70_000, 200_000, 2_000_000] {
        let mut bench = Bench::with_connector(&[COIN; 5]);
        bench.hand_over();
        finish(&mut bench);
        bench.mute = devices(0..15);
        lose_a_deposit(&mut bench, COIN);
        bench.send(&[bench.vault(0).output(bench.witness().recovery().unwrap().deficit + Sats(reserve))]);
        bench.mine(BURIED_DEPTH);
        bench.save(&[]);
        let first = bench.witness().basalt().baton().unwrap().number;
        for block in 0..12 {
            bench.set_market([5, 10, 20, 40][block / 3]);
            let mut terms = bench.payout_terms();
            let most = custody::testing::most_fee(bench.witness(), &bench.chain, &Terms::Payout(terms));
            terms.fee = most.unwrap_or_default();
            while bench.signed_for(Terms::Payout(terms)) == Err(Refusal::FeeTooHigh) {
                terms.fee = Sats(terms.fee.0 * 3 / 4);
            }
            let payout = bench.signed_for(Terms::Payout(terms));
            bench.ledger.mine_privately(payout);
            bench.run(Millis(200));
            // Fee outputs count as spent here.
            assert_eq!(bench.balance().shortfall, Sats::ZERO, "with a reserve of {reserve}");
        }
        let payouts = bench.witness().basalt().baton().unwrap().number - first;
        assert!(reserve < 200_000 || payouts > 0, "nothing was fetched with a reserve of {reserve}");
    }
}

/// The payment is mined again. The handover that made its set's connector is not, and halted signers sign no other.
#[test]
fn a_payment_to_a_deposit_address_behind_an_undone_handover_is_not_lost_either() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.mine(2);
    let fork = bench.ledger.height();
    bench.hand_over();
    let deposit = pay(&mut bench, 1, 1, COIN, LIMIT);
    let payment = bench.ledger.transaction(&deposit.outpoint.txid).unwrap().clone();
    crate::forwarding::mine(&mut bench, 2 * BURIED_DEPTH);
    bench.save(&[]);
    let depth = bench.ledger.height() - fork;
    bench.ledger.reorg(depth).unwrap();
    bench.ledger.mine_privately([payment]);
    (0..depth + BURIED_DEPTH).for_each(|_| _ = bench.ledger.mine_privately([]));
    bench.run(Millis(200));
    bench.record(&[]);
    bench.ledger.set_market_rate(basalt::Rate::from_sat_per_vb(20));
    crate::forwarding::mine(&mut bench, 2 * BURIED_DEPTH);

    let loss = bench.witness().reserve().loss(&bench.chain);
    assert!(loss < Sats(COIN / 100), "the loss is put at {loss}");
}

/// Its owner had the address from before, and has no advance. Nobody makes the vault whole.
#[test]
fn a_halted_vault_leaves_a_bystanders_payment_where_its_owner_can_reclaim_it() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    lose_a_deposit(&mut bench, 3 * COIN);
    let deposit = pay(&mut bench, 0, 1, 2 * COIN, LIMIT);
    crate::forwarding::mine(&mut bench, 3);

    let recovery = bench.witness().recovery().unwrap();
    assert_eq!(recovery.awaits, Awaits::TopUp);
    let is_unspent = bench.ledger.confirmed(&deposit.outpoint).is_some();
    assert!(is_unspent, "it was forwarded into a vault that is halted and lacks {}", recovery.deficit);
}

/// The nodes are shown a branch that lacks a sealed deposit and is 40 blocks longer. Returns that branch 30 blocks back.
fn halted_by_a_false_branch() -> (Bench, basalt::Ledger) {
    let mut bench = Bench::new(&[COIN]);
    let mut false_branch = bench.ledger.clone();
    bench.deposit(0, &account(0), COIN);
    bench.mine(8);
    bench.save(&[]);
    (0..18).for_each(|_| drop(false_branch.mine()));
    let earlier = false_branch.clone();
    (0..30).for_each(|_| drop(false_branch.mine()));
    bench.ledger = false_branch;
    bench.run(Millis(500));
    assert!(bench.witness().is_halted_by_a_credit());
    (bench, earlier)
}

#[test]
fn a_halted_node_does_not_go_back_for_a_server_that_is_only_behind() {
    let (mut bench, earlier) = halted_by_a_false_branch();
    let height = bench.witness().basalt().height();

    bench.ledger = earlier;
    bench.run(Millis(2_000));

    assert!(bench.witness().is_halted_by_a_credit() && !bench.witness().basalt().is_followed(bench.now));
    assert_eq!(bench.witness().basalt().height(), height);
}

/// The books are stored whole only now and then, so several heights are tried.
#[test]
fn a_restart_onto_a_server_from_before_the_reorg_lifts_no_halt() {
    for earlier_blocks in 0..8 {
        let mut bench = Bench::new(&[COIN]);
        bench.mine(earlier_blocks);
        let mut winner = bench.ledger.clone();
        bench.deposit(0, &account(0), COIN);
        bench.mine(8);
        bench.save(&[]);
        bench.stores.values().for_each(|store| store::Store::sync(&**store).unwrap());
        (0..9).for_each(|_| drop(winner.mine()));
        let stalled = std::mem::replace(&mut bench.ledger, winner);
        bench.run(Millis(500));
        assert!(bench.witness().is_halted_by_a_credit());

        bench.ledger = stalled;
        bench.restart_all(|disk| disk.after_crash());
        bench.run(Millis(2_000));

        assert!(bench.witness().is_halted_by_a_credit(), "lifted at height {}", bench.ledger.height());
    }
}

/// The nodes lose their server after each number of blocks of a reorg that undoes a sealed credit. Their next one is on the losing branch,
/// which has grown by `gained` blocks since they read it. Three make it as long as the winner.
fn change_servers_in_the_middle_of_a_reorg(restarts: bool, gained: u32) {
    for blocks in 1..=31 {
        let mut bench = Bench::new(&[COIN]);
        let mut winner = bench.ledger.clone();
        bench.deposit(0, &account(0), COIN);
        bench.mine(9);
        bench.save(&[]);
        (0..12).for_each(|_| drop(winner.mine()));
        let mut stalled = std::mem::replace(&mut bench.ledger, winner);
        bench.has_slow_blocks = true;
        bench.run(TICK.times(blocks));
        bench.has_slow_blocks = false;
        let was_halted = bench.witness().is_halted_by_a_credit();
        // The winner is only a server's claim, and must undo nothing, until as many of its blocks are checked as the loser will have.
        if blocks < 9 + u64::from(gained) {
            assert!(!was_halted && bench.witness().basalt().block() == Some(stalled.tip()));
            continue;
        }

        (0..gained).for_each(|_| drop(stalled.mine()));
        assert_eq!(stalled.height() + 3, bench.ledger.height() + gained);
        let winner = std::mem::replace(&mut bench.ledger, stalled);
        if restarts {
            bench.stores.values().for_each(|store| store::Store::sync(&**store).unwrap());
            bench.restart_all(|disk| disk.after_crash());
        }
        bench.run(Millis(2_000));
        assert!(
            !bench.witness().basalt().is_followed(bench.now),
            "it follows the loser after {blocks} blocks"
        );
        assert_eq!(bench.witness().is_halted_by_a_credit(), was_halted);

        bench.ledger = winner;
        bench.run(Millis(2_000));
        assert!(bench.witness().basalt().is_followed(bench.now) && bench.witness().is_halted_by_a_credit());
    }
}

#[test]
fn a_node_that_has_begun_to_read_a_reorg_does_not_go_back_to_the_losing_branch() {
    change_servers_in_the_middle_of_a_reorg(false, 1);
}

#[test]
fn a_node_that_restarts_in_the_middle_of_a_reorg_does_not_go_back_to_the_losing_branch() {
    change_servers_in_the_middle_of_a_reorg(true, 1);
}

#[test]
fn a_node_in_the_middle_of_a_reorg_does_not_go_back_to_a_losing_branch_that_has_grown_as_long() {
    [false, true].into_iter().for_each(|restarts| change_servers_in_the_middle_of_a_reorg(restarts, 3));
}

#[test]
fn a_node_that_was_pointed_at_another_network_with_a_longer_chain_follows_its_own_again() {
    let mut bench = Bench::new(&[COIN]);
    bench.mine(2);
    let mut other = Bench::new(&[2 * COIN]).ledger;
    (0..50).for_each(|_| drop(other.mine()));
    let own = std::mem::replace(&mut bench.ledger, other);
    bench.run(Millis(500));
    let basalt = bench.witness().basalt();
    assert!(basalt.refusal().unwrap().to_string().contains("a chain that genesis does not name"));
    assert!(basalt.block() == Some(own.tip()) && !basalt.is_followed(bench.now));

    bench.ledger = own;
    bench.stores.values().for_each(|store| store::Store::sync(&**store).unwrap());
    bench.restart_all(|disk| disk.after_crash());
    bench.run(Millis(500));
    assert!(bench.witness().basalt().is_followed(bench.now));
}
