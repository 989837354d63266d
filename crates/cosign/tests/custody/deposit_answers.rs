//! What a node says of a deposit that was stolen, reclaimed, or undone after it was saved.

use bitcoin::{Sequence, TxOut, Txid};
use chain::BURIED_DEPTH;
use chain::testing::{account, producer};
use cosign::{Deposit, DepositState, DepositStatus, UndoneDeposits};
use primitives::{Millis, Sats};
use store::MemoryStore;
use vault::{DepositAddress, RECLAIM_AFTER_BLOCKS};

use crate::bench::{Bench, COIN, open_script};
use crate::deposits::{sign_as_old_signers, spend_as_old_signers};
use crate::forwarding::{LIMIT, mine, pay, reclaim, shop, state};
use crate::recycling::finish;

fn statuses(bench: &Bench, deposit: &Deposit) -> Vec<DepositStatus> {
    bench.nodes[&shop()].deposits(&bench.chain, deposit.outpoint.txid)
}

fn wipe_the_shop(bench: &mut Bench) {
    bench.restart(producer(3), MemoryStore::shared());
    bench.run(Millis(2_000));
    assert_eq!(bench.nodes[&shop()].basalt_block(), Some(bench.ledger.tip()));
}

/// A payment that no forward could afford, and whose owner may reclaim it in the next block.
fn with_a_ripe_payment() -> (Bench, Deposit) {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let deposit = pay(&mut bench, 0, 1, 400_000, Sats(256));
    (0..RECLAIM_AFTER_BLOCKS).for_each(|_| _ = bench.ledger.mine());
    (bench, deposit)
}

/// Two payments of one account are forwarded together and saved. A deep reorg then replaces the first, and the rewind is sealed.
/// It returns each with what it had brought its account.
fn with_an_undone_forward() -> (Bench, [(Deposit, Sats); 2]) {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let fork = bench.ledger.height();
    let first = pay(&mut bench, 0, 1, 400_000, LIMIT);
    let pending = bench.ledger.mempool().entries().find(|it| it.txid == first.outpoint.txid);
    let rival = basalt::faucet::double_spend(&pending.unwrap().tx);
    let second = pay(&mut bench, 0, 1, 900_000, LIMIT);
    mine(&mut bench, 2 + BURIED_DEPTH);
    bench.save(&[]);
    let saved = [first, second].map(|deposit| match state(&bench, &deposit) {
        DepositState::Arrived { amount, .. } => (deposit, amount),
        other => panic!("{other:?}"),
    });

    bench.ledger.reorg(bench.ledger.height() - fork).unwrap();
    bench.ledger.mine_privately([rival]);
    bench.mine(1);
    bench.save(&[]);
    assert_eq!(bench.chain.advanced(), saved[0].1 + saved[1].1);
    (bench, saved)
}

/// The thieves give their input the lock time of a reclaim.
fn steal(bench: &mut Bench, deposit: &Deposit) -> Txid {
    let loot = TxOut { value: Sats(300_000).into(), script_pubkey: open_script(0).to_p2wsh() };
    let mut theft = spend_as_old_signers(bench, &[deposit.outpoint], vec![loot]);
    theft.input[0].sequence = Sequence::from_height(RECLAIM_AFTER_BLOCKS);
    let mut theft = sign_as_old_signers(bench, theft);
    theft.input[0].witness = deposit.address(&bench.vault(0)).leaf_witness(&theft.input[0].witness);
    let txid = bench.ledger.submit(theft).unwrap();
    bench.mine(1);
    bench.run(Millis(10_000));
    txid
}

#[test]
fn a_theft_is_not_taken_for_a_reclaim_even_when_a_reclaim_is_possible() {
    let (mut bench, deposit) = with_a_ripe_payment();
    let txid = steal(&mut bench, &deposit);
    assert!(matches!(state(&bench, &deposit), DepositState::Stolen { by, .. } if by == txid));
}

#[test]
fn saved_payments_keep_their_amounts_after_their_forward_is_undone_and_another_is_made() {
    let (mut bench, saved) = with_an_undone_forward();
    mine(&mut bench, 4 + BURIED_DEPTH);
    bench.save(&[]);
    assert!(bench.chain.advanced() < saved[1].1, "the second payment was not forwarded again");

    for (deposit, had) in saved {
        let [status] = &statuses(&bench, &deposit)[..] else { panic!() };
        assert!(matches!(status.state, DepositState::Kept { amount, .. } if amount == had), "{status:?}");
        assert_eq!((status.repaid, status.paid), (Sats::ZERO, Some(deposit.amount)));
    }
    assert_eq!(bench.nodes[&shop()].deposits_of(&bench.chain, account(1).key(), None, 10).0.len(), 2);
}

#[test]
fn payments_that_share_a_credit_share_what_it_has_repaid() {
    let (mut bench, _) = with_an_undone_forward();
    mine(&mut bench, 4 + BURIED_DEPTH);
    bench.save(&[]);
    let advance = bench.chain.advanced();

    let later = [300_000; 3].map(|sats| pay(&mut bench, 0, 1, sats, LIMIT));
    mine(&mut bench, 2 + BURIED_DEPTH);
    bench.save(&[]);

    let mut repaid = later.map(|deposit| statuses(&bench, &deposit)[0].repaid);
    repaid.sort();
    assert_eq!((repaid[0], repaid.iter().sum::<Sats>()), (Sats::ZERO, advance));
}

/// Larkspur's credit names only the forward, which Basalt's best chain no longer holds.
#[test]
fn a_node_with_an_empty_disk_knows_a_saved_payment_whose_forward_a_deep_reorg_has_undone() {
    let (mut bench, saved) = with_an_undone_forward();
    mine(&mut bench, 4 + BURIED_DEPTH);
    bench.save(&[]);
    let said =
        |bench: &Bench| saved.map(|(it, _)| statuses(bench, &it).pop().map(|it| (it.state, it.repaid)));
    let before = said(&bench);

    wipe_the_shop(&mut bench);

    assert!(!statuses(&bench, &saved[0].0).is_empty(), "it has forgotten the payment");
    assert_eq!(said(&bench), before);
    assert_eq!(bench.nodes[&shop()].deposits_of(&bench.chain, account(1).key(), None, 10).0.len(), 2);
    assert_eq!(bench.nodes[&shop()].undone_deposits(), UndoneDeposits::Known);
}

/// The credit names the block of the sweep, and the deposit lies in an earlier one.
#[test]
fn a_node_with_an_empty_disk_lists_an_undone_deposit_that_had_waited_for_a_sweep() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.hand_over();
    finish(&mut bench);
    let fork = bench.ledger.height();
    let deposit = pay(&mut bench, 0, 1, 400_000, LIMIT);
    let pending = bench.ledger.mempool().entries().find(|it| it.txid == deposit.outpoint.txid);
    let rival = basalt::faucet::double_spend(&pending.unwrap().tx);
    mine(&mut bench, 6 + BURIED_DEPTH);
    bench.save(&[]);
    bench.ledger.reorg(bench.ledger.height() - fork).unwrap();
    bench.ledger.mine_privately([rival]);
    bench.mine(1);
    bench.save(&[]);
    let before = state(&bench, &deposit);
    assert!(matches!(before, DepositState::Kept { .. }), "{before:?}");

    wipe_the_shop(&mut bench);

    let (listed, _) = bench.nodes[&shop()].deposits_of(&bench.chain, deposit.account, None, 10);
    assert_eq!(
        Vec::from_iter(listed.into_iter().map(|it| (it.outpoint, it.state))),
        [(deposit.outpoint, before)]
    );
}

#[test]
fn a_node_whose_basalt_server_lacks_an_undone_forward_knows_that_it_cannot_deny_a_deposit() {
    let (mut bench, [(replaced, _), _]) = with_an_undone_forward();
    assert_eq!(bench.nodes[&shop()].undone_deposits(), UndoneDeposits::Known);
    bench.keeps_stale_blocks = false;

    wipe_the_shop(&mut bench);

    assert_eq!(statuses(&bench, &replaced), []);
    assert_eq!(bench.nodes[&shop()].undone_deposits(), UndoneDeposits::Missing);
}

#[test]
fn a_node_with_an_empty_disk_knows_a_payment_that_was_reclaimed() {
    let (mut bench, deposit) = with_a_ripe_payment();
    let by = bench.ledger.submit(reclaim(&bench, 0, 1, &deposit)).unwrap();
    bench.mine(BURIED_DEPTH);
    bench.run(Millis(10_000));
    let before = state(&bench, &deposit);
    assert!(matches!(before, DepositState::Reclaimed { by: it, .. } if it == by));

    wipe_the_shop(&mut bench);

    let after = statuses(&bench, &deposit);
    assert!(!after.is_empty(), "it has forgotten the payment");
    assert_eq!((&after[0].state, after[0].account), (&before, Some(deposit.account)));
    assert_eq!(bench.nodes[&shop()].deposits_of(&bench.chain, deposit.account, None, 10).0, after);
    assert!(bench.nodes[&shop()].has_read_reclaims());

    bench.ledger.reorg(BURIED_DEPTH).unwrap();
    (0..=BURIED_DEPTH).for_each(|_| _ = bench.ledger.mine_privately([]));
    bench.run(Millis(2_000));
    assert_eq!(statuses(&bench, &deposit), []);
}

#[test]
fn a_reclaim_from_another_networks_address_is_no_deposit() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let (owner, amount) = (account(1), Sats(400_000));
    let foreign = DepositAddress::new(bench.vault(0).internal_key(), [7; 32], owner.key(), LIMIT).unwrap();
    let outpoint = bench.send(&[foreign.output(amount)]);
    (0..RECLAIM_AFTER_BLOCKS).for_each(|_| _ = bench.ledger.mine());
    let output = TxOut { value: Sats(300_000).into(), script_pubkey: open_script(0).to_p2wsh() };
    bench.ledger.submit(foreign.reclaim(&owner, outpoint, amount, output)).unwrap();
    bench.mine(BURIED_DEPTH);
    bench.run(Millis(10_000));

    assert!(bench.nodes[&shop()].has_read_reclaims());
    assert_eq!(bench.nodes[&shop()].deposits(&bench.chain, outpoint.txid), []);
}

/// Neither chain names the payment's account, and no node passes on an address that is no longer forwarded.
#[test]
#[should_panic(expected = "it has forgotten the payment")]
fn a_node_with_an_empty_disk_knows_a_payment_that_was_stolen() {
    let (mut bench, deposit) = with_a_ripe_payment();
    steal(&mut bench, &deposit);
    assert!(matches!(state(&bench, &deposit), DepositState::Stolen { .. }));
    wipe_the_shop(&mut bench);
    assert!(!statuses(&bench, &deposit).is_empty(), "it has forgotten the payment");
}
