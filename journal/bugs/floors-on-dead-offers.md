# Warm devices took floors on the offers of devices that had died

## How it showed

An independent test under random faults found it on real processes. Seven devices rebooted, and offered a floor while eight warm ones were bringing them back. One of the eight was restarted, and a second later the seven lost power again, with a large pool. The other seven warm devices took floors a second after that, and so were no witnesses when everybody returned. Nothing was sealed or answered until operators acted.

## Cause

An answer counts for 2 s. A floor became due when the stopped witness's answer expired, and those of the seven dead devices still counted.

## Fix

Once a floor is due and a quorum seems to offer it, a device asks again. It takes its first floor only on answers to a question that left after that moment.

Dropping the answers of a device whose connection has closed would miss a power cut, which closes none. More patience after a witness has gone would only move the window.

## Cost

A recovery seal takes one more round trip among the devices.

## What stays

A quorum can still fail between its last answer and its votes, which is about two round trips. A device must be bound before the others sign, so a cure would have witnesses hand their floors on. We have not modelled that. `warm_devices_bring_the_others_back_although_they_have_taken_floors` is expected to fail.

## Tests

`warm_devices_take_no_floor_on_the_offers_of_devices_that_have_died_since` fails without the fix.
