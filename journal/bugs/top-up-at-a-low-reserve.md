# Bug: a top-up that a handover overtook was never swept while the reserve was low

## How it showed

An independent test of payouts topped up a reserve of 100,000 sat at 20 sat/vB, and a handover was mined in the same block. After 50 blocks the top-up had no fee output, the reserve was used up, and withdrawals waited with `reserve_empty`.

## Cause

A top-up was offered only a fee output for the script, from half of the reserve. Only a vault that was short could spend against the top-up itself, and one whose reserve is merely used up is never short.
[The first fix for such top-ups](43-overtaken-top-up.md#cost) had named this as a cost, but the runbook told operators not to pay again.

## Fix

- If half of the reserve is too little for the script, the top-up gets that half, as long as it covers the key path.
- If the reserve can do nothing more, a payout fetches the top-up at its own expense, as a short vault does, under the same four marks and the same bounds.

We did not let every low reserve fetch. A fetch leaves the vault short until the sweep is buried, and for good if the old signers are gone. A stranger's gift to such an address would then stop a vault that could still pay.
Withholding the address while a handover is due would not help, since a handover can be kept back and mined at any time.

## Cost

After a fetch, withdrawals wait for about eight blocks, and the status shows a deficit. If the old signers are gone or their keys stolen, a vault whose reserve was already spent is also short by what the fetches took, which is at most four times a tenth of the top-ups.
If those signers have only the script and no withdrawal waits, the top-up can lie there until one does.

## Tests

We saw `an_overtaken_top_up_arrives_however_low_the_reserve_is` and `it_arrives_by_the_script_once_a_withdrawal_needs_it` fail without the fix. `a_gift_whose_signers_are_gone_does_not_make_a_vault_short_that_can_still_pay` guards the limit, and passed before too.
They are in `crates/cosign/tests/custody/queue_first.rs`. The tester's case now passes on real processes, with and without the race.

## Checked independently

An attack on real processes showed that a spike in fees makes a sound reserve look spent. That was [a new bug](gift-in-a-spike.md). The audit passed a history with fetches.
