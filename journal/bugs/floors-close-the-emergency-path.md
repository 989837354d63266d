# With floors, the founding devices closed the emergency path

## How it showed

An independent test of finality found it on real processes. A recovery seal was left unfinished, and the deadline passed with an emergency quorum up and warm. Nothing was paid, unless the processes had been restarted since the network's founding.

## Cause

A key with a founding mark must stay unused, so it does not even state the deadline. The flag for that was set at the start, and signing never cleared it. It did no harm until a floor took away the device's full word.

The same flag let a founder skip the wait for its old words after `--discard-record`. By reading, no device waited for those, since the 8 s ran from the start of the process.

## Fix

Being unused is now a stage, which the device leaves when it may first sign. Discarding the record starts the wait again.

## Cost

A device is cold for 8 s after `--discard-record`.

## Tests

`devices_that_have_run_since_the_founding_pay_in_an_emergency_although_they_have_floors` and `a_founder_that_discards_its_record_waits_for_its_old_words_like_any_other_device`.
