# The override that the status named stopped seals for good

## How it showed

An independent test of finality found it on real processes. Three devices were left with floors by a second power cut, and their operators ran `--force`, as the status said. The other two booted and took floors. With all five up and warm, nothing was sealed.

## Cause

A forced device refused every floor on that fork, but still answered that it could take one. And the status named `--force` at a cold device with an intact disk, for which `confirm-disk` is enough.

## Fix

A device answers only while it offers a block. A forced one offers again once a device comes that was missing. [The design](../when-to-take-a-floor.md) has the options.

Each status now names one command, and the safest first. `--without-members` appears only once a plain override waits for the members, and each waiver comes with what it can lose.

An independent review of that change found two statuses that led nowhere. A device without a record counted silent devices as disks that could be confirmed, and so never named the override. It now counts only those that answer. And a restored disk was shown only the command that it must not use. The status cannot tell such a disk from an intact one, so it names one command for each.

A lead from the same test proved true. An override that named too low a block was not refused while five devices were ready, and cold ones that were vouched for counted as ready. They no longer do.

## Cost

An operator may need two commands, where the status used to name the more dangerous one at once.

## Tests

`devices_whose_floors_were_dropped_by_force_seal_again_with_whichever_device_returns`, `each_status_names_one_command_and_only_the_last_resort_waives_a_safeguard` and `cold_devices_that_are_vouched_for_do_not_excuse_an_override_that_names_too_low_a_block`.
