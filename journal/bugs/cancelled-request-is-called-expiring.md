# A node that was behind called a cancelled request expiring

An independent test of the core cancelled a named request in the 12 blocks before its last height. One node said that it was cancelled. A follower, asked afterwards, answered `expiring`, and advised signing it again.
That happened in five runs of five, and breaks promise 77. The chain would have refused the new signature, so no money was at risk.

## Cause

The route listed the refusals that need a roll call, and let every other through on a lease. [The last fix](cancelled-request-is-taken.md) had added to that list, and `expiring` was not on it.
Nor were `reference_used` for a request with a nonce, or the refusals of watches, votes and amendments, which all depend on the node's chain.

## Fix

The list now names the refusals that need no roll call: final ones, `busy`, and contested ones, which get theirs later. So a new kind of refusal is safe by default. A second list, of refusals to withhold after a failed roll call, is gone.

## Cost

Those refusals wait for a roll call, and become `not_ready` while a seal is undecided.

## Test

`nor_does_it_call_the_cancelled_request_expiring` failed with `expiring` before the fix.
The case that first showed it passes.
