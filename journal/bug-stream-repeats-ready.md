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
