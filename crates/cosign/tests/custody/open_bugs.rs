//! Bugs that are still open. Each test asserts what is right, and is expected to fail.

use chain::testing::account;
use chain::{BURIED_DEPTH, Params};
use cosign::DepositState;
use primitives::Sats;
use store::Store;

use crate::attribution::{entry, whole_feed};
use crate::bench::{Bench, COIN};
use crate::deposit_answers::upgrade_the_shop;
use crate::deposits::credited;
use crate::forwarding::{LIMIT, mine, pay, shop};
use crate::recycling::finish;

#[test]
#[should_panic(expected = "it waits for a top-up")]
fn a_payment_to_the_last_set_is_credited_however_small_the_reserve_is() {
    let mut bench = Bench::with(&[COIN], 100_000, Params { reserve_target: Sats(COIN), ..Params::default() });
    bench.hand_over();
    assert_eq!(bench.witness().addresses().home(), Some(&bench.vault(1)));
    pay(&mut bench, 0, 1, COIN, LIMIT);
    mine(&mut bench, 3 * BURIED_DEPTH);

    assert_eq!(credited(&bench).len(), 1, "it waits for a top-up");
}

#[test]
fn the_upgrade_fills_in_what_a_deposit_paid_ahead_of_the_handover_to_its_address() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let (fork, paid) = (bench.ledger.height(), Sats(500_000));
    bench.hand_over();
    let deposit = bench.deposit(1, &account(1), paid.0);
    let payment = bench.ledger.transaction(&deposit.txid).unwrap().clone();
    bench.ledger.reorg(bench.ledger.height() - fork).unwrap();
    bench.ledger.mine_privately([payment]);
    bench.mine_slowly(2 * BURIED_DEPTH);
    bench.save(&[]);
    assert_eq!(whole_feed(&mut bench, shop())[0].paid, Some(paid));

    // Release 0.2.0 stored `None` in the place of this `Some`.
    let (disk, some) = (&bench.stores[&shop()], [&[1][..], &paid.0.to_le_bytes()].concat());
    let (table, key, row) = disk.rows().into_iter().find(|it| it.0 == "deposits/arrivals").unwrap();
    let at = row.windows(some.len()).position(|it| it == some).unwrap();
    disk.put(table, key, Some([&row[..at], &[0], &row[at + some.len()..]].concat()));
    assert_eq!(entry(&bench, shop(), deposit).unwrap().paid, None);
    upgrade_the_shop(&mut bench, &[]);
    mine(&mut bench, 2);

    assert_eq!(whole_feed(&mut bench, shop())[0].paid, Some(paid), "the upgrade leaves it unknown");
}

#[test]
#[should_panic(expected = "it takes the height of its sweep")]
fn a_swept_deposit_with_a_memo_keeps_its_height_after_a_deep_reorg() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.hand_over();
    finish(&mut bench);
    let (fork, deposit) = (bench.ledger.height(), bench.deposit(0, &account(1), COIN));
    mine(&mut bench, 2 * BURIED_DEPTH);
    bench.save(&[]);
    let before = entry(&bench, shop(), deposit).unwrap();

    bench.ledger.reorg(bench.ledger.height() - fork).unwrap();
    bench.mine(1);
    bench.save(&[]);

    let after = entry(&bench, shop(), deposit).unwrap();
    assert!(!before.is_provisional && matches!(after.state, DepositState::Kept { .. }));
    assert_eq!(after.mined_at, before.mined_at, "it takes the height of its sweep");
}
