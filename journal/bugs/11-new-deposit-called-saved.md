# Bug 11: a deposit with one confirmation was called saved

## How it showed

A deep reorg had undone a sealed credit, and the devices' operators had accepted the loss before the members' did. A new deposit with one confirmation was then `saved` and `final`, while its account had nothing.

## Cause

A node calls a deposit saved if its number in Basalt's log of credits is at most that of the last sealed credit. That is sound only while the two logs agree. The node checked this at Larkspur's tip,
which had been rewound, and not at the sealed block, which had not. The new deposit had taken the undone credit's number.

## Fix

The routes for deposits answer only while Basalt bears out the last credit both at the tip and at the sealed block.

## Cost

Those routes answer `not_ready` until the rewind is sealed, and no longer only until the node's own operator has accepted the loss.

## Tests

`a_new_deposit_is_not_called_saved_while_the_rewind_of_an_undone_credit_awaits_its_seal` in `crates/larkspur/tests/product/deposit_answers.rs` runs real processes. It failed before the fix.
It waits until the node has read the deposit, and accepts no refusal but the one for this rewind.

## Checked independently

Every route and the stream get their deposits through the one guarded function, and both `saved` and `credited` compare numbers only in a log that Basalt bears out. This was checked by reading, and the test was run again.

A second check made the test demand that refusal, and saw it fail with the fix disabled.
