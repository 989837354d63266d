//! Bugs that are still open. Each test asserts what is right, and is expected to fail.

use chain::testing::account;
use chain::{BURIED_DEPTH, Params};
use cosign::DepositState;
use primitives::Sats;

use crate::attribution::entry;
use crate::bench::{Bench, COIN};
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
