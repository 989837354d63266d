# A stream never reported a saved deposit

An independent test of deposits followed an account at a node that had joined. A deposit had been forwarded before the snapshot, and was swept and saved while the stream was open. The stream never mentioned it.

## Cause

A stream read the account's list above a Basalt height, and a saved deposit is listed where it reached the vault. A stream with `deposits_since` missed such a deposit at any node. After a deep reorg, a stream also reported every saved deposit again.

## Fix

A stream keeps a place in the log of sealed credits, and takes saved deposits from there alone. Its first place is the first block whose Basalt height has reached `deposits_since`.
We first meant to read the log beside the list. A deposit would then have come twice, or the stream would have had to remember every saved one.

## Cost

A stream that begins with a whole account walks both the list and the log, and reports the saved deposits oldest first.

## Tests

`a_stream_reports_each_newly_saved_deposit_once_although_it_reached_the_vault_below_the_streams_height` runs real processes. `a_followed_deposit_that_is_saved_waits_for_the_log_and_is_reported_once` is beside the stream's code.
