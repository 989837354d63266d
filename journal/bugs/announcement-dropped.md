# The announcement of a forwarded payment was accepted and then dropped

## How it showed

An independent test left it as a lead from reading. Two tests with a Basalt server that sends no old blocks then showed both halves.

## Cause

Such an announcement starts a trace, which lived only in memory, although the guide says that an announcement outlasts a restart. A trace also takes only 1,024 guesses at the address. It dropped any more in silence, so a stranger's false announcements could crowd out the owner's.

## Fix

Each announcement is stored until its trace has checked it, and is taken up again after a restart or a reorg. One that finds no room is refused as `busy`, so its client tries again. The room comes back once the transaction is found.

## Cost

An announcement takes one row meanwhile. If a reorg removes the forward, the row stays until the payment is forwarded again.

## Tests

`the_announcement_of_a_forwarded_payment_outlasts_a_restart` and `an_announcement_that_a_strangers_guesses_leave_no_room_for_is_refused_and_not_dropped` both failed without the fix.
