# Bug: one failed poll of the mempool repeated for ever

## How it showed

An independent test of the Basalt client stood in for Core 31 with `-txospenderindex`. After a few deposits two of five devices had no estimate and payouts stopped, while both passed `/readyz`.
The same tester made every poll fail with a negative modified fee on a child of the payout.

## Cause

With the index, `gettxspendingprevout` also names mined spenders. `getmempoolentry` then failed, which failed the whole poll. The poller put the same coins into every later poll, and the client hid that error as a race. Fees were parsed as unsigned.

## Fix

- Spenders with a `blockhash` are ignored. Core 30 takes no `mempool_only`, so we do not send it. Answers are matched by outpoint, since the review of bitcoin/bitcoin#34749 shows that the mempool's come first.
- A sweep that has left the mempool is skipped, and one whose entry cannot be read counts as pending at no fee. A payout that has left is asked for twice more, and is then a failure like any other.
- A negative fee counts as zero.
- After a poll with coins has failed, the next goes without, so payouts never wait for sweeps. If that helps three times in a row, the coins are dropped.

## Cost

A coordinator that has dropped its coins goes by its last list, and may have sweeps signed that Basalt already has.

## Tests

The simulated Basalt now plays the index and a negative fee. We saw these fail without their fixes.

- `a_spender_index_shows_no_mined_spend_as_pending_and_mixes_up_no_coins`, `a_child_with_a_negative_modified_fee_does_not_hide_the_payout`, `one_bad_entry_of_a_batch_fails_only_itself` and
  `a_payout_that_is_replaced_between_two_calls_is_no_failure_unless_that_always_happens`, in `crates/node/src/basalt/tests/lesser_faults.rs`
- `payouts_and_sweeps_go_on_although_every_poll_for_the_sweeps_fails`, in `crates/cosign/tests/custody/failing_calls.rs`

The tester's case of the index now passes on real processes, as does its control. We had no script for the negative fee. Core itself was not run.
