//! What a node says of a deposit that was stolen, reclaimed, or undone after it was saved.

use bitcoin::TxOut;
use chain::BURIED_DEPTH;
use chain::testing::{account, producer};
use cosign::{Deposit, DepositState, DepositStatus};
use primitives::{Millis, Sats};
use store::MemoryStore;
use vault::RECLAIM_AFTER_BLOCKS;

use crate::bench::{Bench, COIN, open_script};
use crate::deposits::spend_as_old_signers;
use crate::forwarding::{LIMIT, mine, pay, reclaim, shop, state};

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

#[test]
fn a_theft_is_not_taken_for_a_reclaim_even_when_a_reclaim_is_possible() {
    let (mut bench, deposit) = with_a_ripe_payment();
    let loot = TxOut { value: Sats(300_000).into(), script_pubkey: open_script(0).to_p2wsh() };
    let mut theft = spend_as_old_signers(&bench, &[deposit.outpoint], vec![loot]);
    theft.input[0].witness = deposit.address(&bench.vault(0)).leaf_witness(&theft.input[0].witness);
    let txid = bench.ledger.submit(theft).unwrap();
    bench.mine(1);
    bench.run(Millis(10_000));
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
#[should_panic(expected = "it has forgotten the payment")]
fn a_node_with_an_empty_disk_knows_a_saved_payment_whose_forward_a_deep_reorg_has_undone() {
    let (mut bench, [(replaced, _), _]) = with_an_undone_forward();
    wipe_the_shop(&mut bench);
    assert!(!statuses(&bench, &replaced).is_empty(), "it has forgotten the payment");
}

/// Without its witnesses, nothing in a block shows that the payment was to a deposit address.
#[test]
#[should_panic(expected = "it has forgotten the payment")]
fn a_node_with_an_empty_disk_knows_a_payment_that_was_reclaimed() {
    let (mut bench, deposit) = with_a_ripe_payment();
    bench.ledger.submit(reclaim(&bench, 0, 1, &deposit)).unwrap();
    bench.mine(BURIED_DEPTH);
    bench.run(Millis(10_000));
    assert!(matches!(state(&bench, &deposit), DepositState::Reclaimed { .. }));
    wipe_the_shop(&mut bench);
    assert!(!statuses(&bench, &deposit).is_empty(), "it has forgotten the payment");
}
