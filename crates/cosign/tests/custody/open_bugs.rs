//! Bugs that are still open. Each test asserts what is right, and is expected to fail.

use chain::{BURIED_DEPTH, Params};
use cosign::Terms;
use primitives::Sats;

use crate::bench::{Bench, COIN, members};
use crate::deposits::credited;
use crate::forwarding::{LIMIT, mine, pay};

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

/// Honest coordinators would not ask for this payout, and a hostile one does. The old set's heaviest member has left.
#[test]
#[should_panic(expected = "users' money is spent on a gift that cannot arrive")]
fn signers_refuse_to_fetch_a_gift_from_a_set_that_has_left() {
    let params = Params { reserve_target: Sats(COIN), ..Params::default() };
    let mut bench = Bench::with_committee(&[10, 10, 10, 10, 60], &[COIN], 200_000, params);
    bench.hand_over();
    bench.down = members([4]);
    bench.set_market(400);
    bench.send(&[bench.vault(0).output(Sats(COIN))]);
    bench.mine_slowly(2 * BURIED_DEPTH);
    assert_eq!(bench.witness().reserve().deficit(&bench.chain), Sats::ZERO);

    let fetch = bench.signed_for(Terms::Payout(bench.payout_terms()));
    assert!(fetch.is_err(), "users' money is spent on a gift that cannot arrive");
}
