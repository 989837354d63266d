# One start without keys deleted the record of a device of 0.1.0

## How it showed

An independent test of the operators' tools gave each device a `[signer]` section during the upgrade, and started its node once before it moved the data directory. `confirm-disk` then refused every disk, and only the override was left.

## Cause

Every process moved the old record out of its store. One without keys keeps its own record in memory, so the only copy was gone when it stopped. The same code let a restored store of 0.1.0 overwrite a later record beside it.

## Fix

The rows stay unless the process holds the key that cast their votes. A record with later votes than theirs is kept, and the device is cold as before.

## Cost

None.

## Tests

`a_process_without_its_key_leaves_a_released_record_where_it_is` and `a_released_store_that_comes_back_does_not_replace_a_later_record`, in the signer.

With the fix taken out, the tests of the fault failed. The run that first showed it now passes on real processes.
