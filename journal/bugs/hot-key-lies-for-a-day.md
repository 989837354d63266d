# A copied hot key lied for a day

## How it showed

It was a known limit. Whoever had read a signer's memory once could speak for that device in roll calls for up to 144 Basalt blocks, through reboots. One liar is enough for a node that lags to deny a confirmation.

## Cause

A certificate covered a day, to spare slow hardware keys.

## Fix, in part

While a set that was elected under version 4 of the rules is in office, a device certifies each key for six blocks. Nodes take both kinds of certificate, so nobody has to agree on the moment. A thief gains nothing by that, since such a device signs none for a day.

| Option | Why not, or why |
|---|---|
| Put each device's start into seals | It revokes at a reboot too. But it changes the seal, needs a quorum, and leaves the day to a thief whom nobody notices. |
| Renew the key within its day, under a later start | It needs no new rules, but revokes only where the device is heard, and not through a reboot. |
| One key for each block | Every payout after a block would wait for the hardware key. |
| **One for six blocks** | It is as long as a coordinator's message counts anyway. |

These were weighed by argument, and only the last was built.

## Cost

A device's own key signs 24 certificates a day in place of one. With a slow key, the first word or proposal after every sixth block waits for one operation.

## What stays open

The copy counts for the rest of its hour, even after a reboot. A node that has lost Basalt still takes a key from any hour of its epoch, and so does a cold device from a witness.

A device that is itself hostile needs no copy. Eight devices must be enough for an answer, and two groups of eight can share only that one.

## Tests

`under_the_fourth_rules_a_hot_key_is_good_for_an_hour_at_most` fails without the fix. `a_reboot_revokes_the_earlier_hot_keys` is expected to fail.
