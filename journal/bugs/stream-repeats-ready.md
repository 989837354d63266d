# A stream repeated a `ready` status while its node was cut off

## How it showed

The checker failed `random-1` at cc0e35d6, with "a stream stalled". A device sent a `ready` status that counted 79 saved withdrawals which the stream had yet to report, and was then cut off. It sent the same status again 2.3 s later, still without them.
The status was true of its `now_ms`, and no event was skipped or wrong.

## Cause

The read of those withdrawals waited for a roll call, which failed. The stream then sent the status that all streams share once more, although the node had yet to replace it with one that said `cut_off`.

## Fix

After a failed read, a stream sends a status only if there is a new one. Otherwise it tries the read again.

## Cost

None.

## Tests

Only that line of the checker shows it. We found no way to stage it by design, since the cut must fall between two roll calls that are milliseconds apart.

## Checked independently

A tester read the change, and found no way for a stream to stall or spin. Each failed read is followed by a pause of 250 ms. The stream then either reads again or has a new status to take, and any later `ready` status that counts unsent events starts a read.
Promise 36 held in the whole runs with seeds 3821 and 3822. Their judge does not look for a repeated status, and the first case was not staged again.

Two things remain by that reading, and neither skips an event or sends a wrong one.

- A failed read of an account's deposits still repeats the last status, but only when that counts no withdrawal which the stream has yet to send.
- If a second `ready` status is published just before the cut, while the stream's read waits for a roll call that then fails, the stream sends it without its withdrawals. The checker would call that a stall too.

## The second fix

The rule behind both was that a stream sent a status first, and read its withdrawals afterwards. It now holds a `ready` status until they are sent, and drops it if the read fails and a newer one has come.
That delays a status by one roll call. It also makes the order testable without a cut: see `a_stream_sends_a_ready_status_only_after_the_withdrawals_that_it_counts`.

A later check [took the fix out again](../checks/seeing-tests-fail.md), and lists what then failed.
