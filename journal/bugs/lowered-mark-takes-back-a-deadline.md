# A device could lower its Basalt mark under a deadline that it had stated

## How it showed

We checked the prose proof that a device may [lower a false mark](false-halt-outlasts-the-repair.md#a-device-that-had-stated-the-false-height), and then put the rule in the model with a real signer. Nobody has shown the fault on real processes.

A device is below a false mark, and asks its witnesses. They answer from just under the deadline. Two of them and the device then reach the deadline, and state it in one roll call.
The device's server goes back a block, the answers arrive, and it lowers its mark under the deadline. It is then a witness that could tell a rebooted device that it has made no pledge.

## Cause

The proof assumed that a device gives no word while it is below its mark, so that 8 s there outlast all its words. But it still states a deadline.
The rest of the proof holds: eight witnesses include a member of every roll call that had ended before they were asked, and the first member to go below that call's height would need another to have done so.

## Fix

The 8 s start again whenever the device's height falls. Every word that it has given since then is at or below the height that becomes its mark.

We considered starting them again with each such word. In an emergency roll calls never stop, so the device would have kept a false mark for good.

## Cost

A device whose server keeps going back waits until that has stopped for 8 s.

## Tests

`a_device_that_lowers_its_mark_keeps_a_deadline_that_a_roll_call_has_counted`, in the model, failed before. `a_device_lowers_a_mark_that_no_witness_has_reached` passes with and without the fix.
The model has one real device, so the step from one member of a call to the next is still only in prose.

## What stays open

By promise 240 a device does nothing until its server has reached its marks, and a device that lowers one does not wait for that. Promise 60 has every node become ready once Basalt is back, and no server will reach a false height until Basalt does.
No rule keeps both after a false branch. We kept the lowering, since the alternative is to discard the record, which also forgets votes and pledges.
`a_device_waits_for_its_basalt_mark_although_eight_witnesses_are_below_it` is expected to fail.
