# A leader whose machine was replaced signed a second proposal for one round

## How it showed

An independent test of the core replaced the machine of a leader while its round was open. The others logged that it had made two proposals, and distrusted it. No seal was harmed.

## Cause

An informed device could propose in any round, on the belief that a proposal contradicts nothing. It contradicts an earlier proposal.

## Fix

A device proposes only in rounds in which it may vote for a statement.

## Cost

A round that such a device leads now lasts until its timeout, which is 0.4 s in round 0 and grows to 8 s. That includes the rounds that witnesses [have given up](reboots-stop-seals-for-good.md).
At the limit of 64 rounds in each of two seals, which takes a hostile device after a stall, the timeouts add up to about 12 minutes.

## Tests

`it_proposes_in_no_round_in_which_it_may_have_proposed_before`, in the signer.

With the fix taken out, the tests of the fault failed. The run that first showed it now passes on real processes.
