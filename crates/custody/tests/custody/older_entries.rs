//! What the credits of older rules and releases do not state, how far an entry suffers from that, and that version 3 is free of it.

use bitcoin::OutPoint;
use chain::BURIED_DEPTH;
use chain::testing::{account, producer};
use deposits::released::undone::UndoneDeposits;
use deposits::status::deposits::{DepositState, DepositStatus};
use primitives::{BasaltHeight, Millis};
use store::MemoryStore;

use crate::attribution::entry;
use crate::bench::{Bench, COIN};
use crate::connectors::lasting;
use crate::deposit_answers::with_an_undone_forward;
use crate::deposit_log::seal_offers;
use crate::deposits::credited;
use crate::forwarding::{LIMIT, mine, pay, shop};
use crate::recycling::finish;

fn under_the_first_rules() -> Bench {
    Bench::with_connector(&[COIN; 5])
}

fn final_entry(bench: &Bench, deposit: OutPoint) -> DepositStatus {
    let told = entry(bench, shop(), deposit).unwrap();
    assert!(!told.is_provisional, "{told:?}");
    told
}

/// The entry of a deposit with a memo that was swept from an old address, before and after a deep reorg.
fn swept_and_undone(mut bench: Bench) -> [DepositStatus; 2] {
    bench.hand_over();
    finish(&mut bench);
    let (fork, deposit) = (bench.ledger.height(), bench.deposit(0, &account(1), COIN));
    mine(&mut bench, 2 * BURIED_DEPTH);
    bench.save(&[]);
    let before = final_entry(&bench, deposit);
    assert_eq!(before.mined_at, Some(BasaltHeight(fork + 1)));

    bench.ledger.reorg(bench.ledger.height() - fork).unwrap();
    bench.mine(1);
    bench.save(&[]);
    [before, final_entry(&bench, deposit)]
}

#[test]
fn under_the_first_rules_a_deep_reorg_gives_a_swept_deposit_the_height_of_its_sweep_and_changes_no_amount() {
    let [before, after] = swept_and_undone(under_the_first_rules());
    let DepositState::Arrived { output, amount, credit: Some(credit), .. } = before.state else { panic!() };

    assert_eq!((after.account, after.paid), (before.account, before.paid));
    assert!(
        matches!(after.state, DepositState::Kept { output: o, amount: a, .. } if (o, a) == (output, amount))
    );
    assert!(after.mined_at == Some(credit.basalt_height) && after.mined_at > before.mined_at);
}

#[test]
fn under_the_third_rules_a_swept_deposit_keeps_its_height_after_a_deep_reorg() {
    let [before, after] = swept_and_undone(lasting());
    assert_eq!((after.account, after.paid, after.mined_at), (before.account, before.paid, before.mined_at));
}

/// The address is not the vault's until the handover names it. Version 3 reports the block that brought a deposit to the vault, and the
/// older rules were meant to report the payment's own.
#[test]
fn a_deposit_that_a_reorg_puts_ahead_of_the_handover_to_its_address_reaches_the_vault_whole_in_the_handovers_block()
 {
    for mut bench in [under_the_first_rules(), lasting()] {
        let fork = bench.ledger.height();
        bench.hand_over();
        let deposit = bench.deposit(1, &account(1), 500_000);
        let payment = bench.ledger.transaction(&deposit.txid).unwrap().clone();
        bench.ledger.reorg(bench.ledger.height() - fork).unwrap();
        bench.ledger.mine_privately([payment]);
        bench.run(Millis(4_000));
        let (fee, handover) = (bench.deposit_fee(), BasaltHeight(bench.ledger.height() + 1));

        bench.mine_slowly(BURIED_DEPTH - 1);
        assert_eq!(credited(&bench), [0; 0], "its confirmations count from the handover");
        bench.mine(1);
        assert_eq!(credited(&bench), [500_000 - fee.0]);

        bench.save(&[]);
        let told = final_entry(&bench, deposit);
        assert_eq!(told.mined_at, Some(handover));
        lose_every_disk_and_stale_block(&mut bench);
        assert_eq!(final_entry(&bench, deposit), told);
    }
}

#[test]
#[should_panic(expected = "it names the handover's block")]
fn under_the_newest_rules_such_a_deposit_names_its_own_block() {
    let mut bench = lasting();
    let fork = bench.ledger.height();
    bench.hand_over();
    let deposit = bench.deposit(1, &account(1), 500_000);
    let payment = bench.ledger.transaction(&deposit.txid).unwrap().clone();
    bench.ledger.reorg(bench.ledger.height() - fork).unwrap();
    bench.ledger.mine_privately([payment]);
    let own = BasaltHeight(bench.ledger.height());

    bench.mine_slowly(BURIED_DEPTH);
    bench.save(&[]);

    assert!(final_entry(&bench, deposit).mined_at == Some(own), "it names the handover's block");
}

/// Seals Basalt's credits in blocks of release 0.1.0, which have no place for sightings.
fn save_as_the_first_release(bench: &mut Bench) {
    bench.grow(0);
    let (Bench { network, chain, .. }, owner) = (bench, producer(0));
    for _ in 0..chain::SAVED_DEPTH {
        let ticket = network.ticket(0, chain.tip_header().slot);
        let block = chain.build_block(ticket, owner.key(), &owner, &network.peg).unwrap();
        let body = chain::Body { extension: None, ..block.body };
        network.feed(chain, [&network.sign(chain::Header { body: body.digest(), ..block.header }, body)]);
    }
    network.seal_deep(chain);
}

/// That release called it final, and it would otherwise stay provisional for ever.
#[test]
fn a_sighting_fills_in_a_forgotten_deposit_of_the_first_release_and_changes_neither_its_account_nor_its_amount()
 {
    let mut bench = under_the_first_rules();
    let deposit = pay(&mut bench, 0, 1, 400_000, LIMIT);
    mine(&mut bench, 2 + BURIED_DEPTH);
    save_as_the_first_release(&mut bench);
    lose_every_disk_and_stale_block(&mut bench);
    bench.save(&[]);
    let before = final_entry(&bench, deposit.outpoint);
    assert_eq!((before.paid, before.mined_at, before.announcement), (None, None, None));

    let vault = bench.vault(0);
    assert!(bench.nodes.get_mut(&shop()).unwrap().watch(&bench.chain, &vault, deposit.terms()));
    seal_offers(&mut bench, shop());
    bench.run(Millis(2_000));

    let after = final_entry(&bench, deposit.outpoint);
    assert_eq!((after.account, after.state), (before.account, before.state));
    assert_eq!((after.paid, after.announcement.map(|it| it.deposit)), (Some(deposit.amount), Some(deposit)));
}

fn lose_every_disk_and_stale_block(bench: &mut Bench) {
    bench.keeps_stale_blocks = false;
    bench.restart_all(|_| MemoryStore::shared());
    bench.run(Millis(2_000));
}

/// Nothing else says which payments it saved.
#[test]
fn once_an_older_sets_undone_forward_is_lost_everywhere_nodes_list_only_other_accounts_and_go_on_paying() {
    let (mut bench, [(replaced, _), _]) = with_an_undone_forward();
    lose_every_disk_and_stale_block(&mut bench);
    bench.run(Millis(120_000));

    let reader = bench.witness().deposits().reader(&bench.chain).unwrap();
    assert_eq!(bench.witness().deposits().undone(), UndoneDeposits::Missing);
    assert_eq!([1, 2].map(|it| reader.check_account(account(it).key()).is_ok()), [false, true]);
    assert!(reader.check_transaction(replaced.outpoint.txid, &[]).is_err(), "it denies a saved deposit");
    bench.save(&[50_000]);
    bench.mine_slowly(2);
    assert_eq!(bench.paid(), bench.requested);
}

#[test]
fn under_the_third_rules_nodes_answer_although_an_undone_forward_is_lost_everywhere() {
    let mut bench = lasting();
    let (fork, deposit) = (bench.ledger.height(), pay(&mut bench, 0, 1, 400_000, LIMIT));
    let rival = basalt::faucet::double_spend(bench.ledger.transaction(&deposit.outpoint.txid).unwrap());
    mine(&mut bench, 2 + BURIED_DEPTH);
    bench.save(&[]);
    bench.ledger.reorg(bench.ledger.height() - fork).unwrap();
    bench.ledger.mine_privately([rival]);
    bench.mine(1);
    bench.save(&[]);
    let told = final_entry(&bench, deposit.outpoint);
    assert!(matches!(told.state, DepositState::Saved { height: None, .. }), "{told:?}");

    lose_every_disk_and_stale_block(&mut bench);

    let reader = bench.nodes[&shop()].deposits().reader(&bench.chain).unwrap();
    let found = reader.of_transaction(deposit.outpoint.txid);
    assert_eq!(reader.check_transaction(deposit.outpoint.txid, &found), Ok(()));
    assert_eq!((reader.check_account(deposit.account), found), (Ok(()), vec![told]));
}
