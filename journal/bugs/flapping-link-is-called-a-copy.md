# A link that kept being reset raised a false `key_in_use_elsewhere`

## How it showed

An independent test of the core had a firewall reset one device's connections every 5 s. Other nodes soon said that two nodes held its key, for which the runbook's last resort is to replace the device. In one run a rebooted device also stayed cold for 52 s, and not 9.

## Cause

[Our guard against copies](copy-with-one-identity.md) caused it, so no release has the bug. The side that sees a reset first dials again, and is refused while the other still has the dead connection.
The replica joined all refusals under a lease apart into one process, across connections. That span overlapped the device's statuses, although no connection had outlived a refusal.

## Fix

A refused dial counts only once a status has followed it, and a connection's refusals end with it.

We reasoned that neither half is enough. Dials can cross at each reconnection, and a status then does follow the refusal. Without the second half those would add up. Without the first, one would pair with the refusal at the connection's end.

## Cost

A real copy is noticed up to one status later, which is a second. A node raises the alarm for refused dials only if its own connection to the device lasts for a lease. A witness still waits two seconds after any refusal.

## Tests

`a_device_whose_link_is_reset_again_and_again_is_no_copy`, in the replica, failed before the fix. The tests of real copies are unchanged.

On real processes, the case that first showed it now passes, and so does the case of the real copy, each with its control. The rebooted device was warm after 8 s.
