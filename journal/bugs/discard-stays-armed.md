# An order to discard the record stayed armed at a warm device

## How it showed

An independent test of the signers saw it in the code, and we repeated it in the simulation. A rebooted device got an override with `discard_record`, for a seal that did not exist yet. It became warm by itself and voted.
When that seal came, the order took effect.

## Cause

A device with nothing left to learn dropped a waiting override, unless it had `discard_record`. That exception is for a warm device below its marks, but it also covered one that was at work.
Such a device then forgot votes, a lock and pledges that its operator had never seen, and went on as warm.

## Fix

The order is refused once the device is warm and at its marks, and `reason` says so. That is checked before the order can take effect, since catching up can bring both about.

Release 0.2.0 lets an operator discard the record of a device that is at work. That still holds, but such an order is refused after four seconds of waiting.

## Cost

An operator who still wants the record gone must order it again.

## Tests

`an_order_to_discard_the_record_does_not_stay_armed_at_a_device_that_is_at_work` and `a_device_that_gets_back_to_its_marks_while_the_order_waits_keeps_its_record`, in the simulation, failed without the fix.
The model has no waiting orders, so it does not cover this.
The same story failed on real processes before the fix, and passes now.
