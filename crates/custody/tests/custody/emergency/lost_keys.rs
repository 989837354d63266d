//! Funds at an address that has lost the emergency quorum of a layer for good.

use std::collections::BTreeSet;

use bitcoin::{Amount, TxOut};
use chain::testing::account;
use chain::{BURIED_DEPTH, Params, SAVED_DEPTH};
use primitives::{Epoch, Key, Millis, Sats};

use crate::bench::{Bench, COIN, EPOCH_BLOCKS, devices, members};
use crate::recycling::finish;

const DEADLINE: u32 = 10;

/// A withdrawal has waited for ten times the deadline.
fn long_after_losing(lost: BTreeSet<Key>) -> Bench {
    let params = Params { emergency_delay_blocks: DEADLINE, ..Params::default() };
    let mut bench = Bench::with(&[COIN; 5], COIN / 10, params);
    bench.down = lost;
    bench.record(&[50_000]);

    bench.mine(10 * DEADLINE);
    bench.run(Millis(6_000));
    bench.mine(1);
    bench
}

#[test]
fn funds_are_freed_although_seven_devices_and_three_fifths_of_the_weight_are_lost() {
    let bench = long_after_losing(&devices(0..7) | &members(1..4));
    assert_eq!(bench.paid(), bench.requested);
}

/// A script cannot tell a lost key from one that refuses, so any quorum that could free the funds could also steal them.
#[test]
fn with_eight_devices_or_two_thirds_of_the_weight_lost_funds_stay_whole_until_one_key_is_restored() {
    for (lost, restored) in [(devices(0..7), devices([8])), (members([0, 2]), members([3]))] {
        let mut bench = long_after_losing(&lost | &restored);
        assert_eq!((bench.signed.len(), bench.held()), (0, 5 * COIN));

        bench.down = lost;
        bench.mine_slowly(2);
        assert_eq!(bench.paid(), bench.requested);
    }
}

/// The baton has gone from epoch 0 to epoch 2, past winners that never took office. A deposit with a memo then pays `epoch`'s address.
fn after_a_late_deposit(epoch: Epoch, are_its_signers_gone: bool) -> Bench {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.grow(EPOCH_BLOCKS + SAVED_DEPTH);
    let lapsed = vault::testing::derived(bench.chain.newest_election(bench.chain.tip()).unwrap());
    bench.elect();
    bench.run(Millis(1_000));
    finish(&mut bench);
    bench.unsweepable = are_its_signers_gone.then_some(epoch);

    let vault = if epoch == Epoch(0) { bench.vault(0) } else { lapsed };
    let memo = chain::deposit_memo(&[(account(0).key(), Sats(COIN))]);
    bench.send(&[vault.output(Sats(COIN)), TxOut { value: Amount::ZERO, script_pubkey: memo }]);
    bench.mine_slowly(4 * BURIED_DEPTH);
    bench
}

#[test]
fn a_late_deposit_is_credited_while_a_past_set_or_winners_that_never_took_office_still_run() {
    for epoch in [Epoch(0), Epoch(1)] {
        assert_eq!(after_a_late_deposit(epoch, false).witness().basalt().credits(), 1);
    }
}

/// A credit for a coin that nobody can move would pass the loss on to all other users.
#[test]
fn a_deposit_with_a_memo_to_signers_that_have_left_harms_no_other_user_and_is_credited_only_if_they_return() {
    for epoch in [Epoch(0), Epoch(1)] {
        let mut bench = after_a_late_deposit(epoch, true);
        assert_eq!((bench.witness().basalt().credits(), bench.balance().uncredited > Sats::ZERO), (0, true));

        bench.save(&[]);
        bench.save(&[bench.chain.account(account(0).key()).balance.0 - COIN / 100]);
        bench.mine_slowly(2);
        assert_eq!(bench.paid(), bench.requested);

        bench.unsweepable = None;
        bench.mine_slowly(4 * BURIED_DEPTH);
        assert_eq!(bench.witness().basalt().credits(), 1);
    }
}
