# The survivors of an emergency denied a change of office

## How it showed

We found it in the simulation while [building the anchor](anchor.md). Three of five devices held a seating. Two were cut off and the third was replaced, and after the deadline the rest showed the old committee. With 3 and 2 of 4, [a split was enough](bug-roll-call-misses-a-seating.md).

## Cause

A device stopped naming its precommit on a seating once a payout had settled that block, since every node would otherwise have stayed silent for good.

## Fix

We had argued that the survivors cannot know whether that seal was decided. That is true, but they do know that they are unsure. Any five devices include a signer of it, and a replaced machine takes on their lock.

A word now names that precommit for as long as it is open. After a settlement it still counts. If too few words are free of it, the node raises `seating_undecided`, and refuses to list committees or devices or to say that a set never took office.
Everything that a withdrawal needs is still answered. The wallet and the audit go on with the committees that the node knows when they see the alarm, so deposits can still be reclaimed.

## Cost

Those routes can refuse for good, if the missing devices never return. The status, the vault's summary and the list of seals still show the old set, with that alarm as their only sign of doubt, because nothing could be paid or audited without them.

## Tests

`nor_is_a_seating_denied_if_the_one_survivor_that_held_it_is_replaced` and `nor_does_it_deny_that_seating_once_an_emergency_payout_has_settled_a_later_block` were expected to fail. They demanded no answer of any kind, while
`survivors_that_are_locked_on_such_a_seating_answer_again_after_the_deadline` demands one from devices that see the same. They now demand an answer from a node that knows its doubt. The routes' refusals have not been run on real processes.

## An undone settlement has no such fix

In `nor_if_its_whole_machine_is_replaced`, eight devices settle a block, a reorg six deep undoes the payout, seven are cut off and the eighth is replaced. No device, node or Basalt server in the survivors' reach has any trace of it.
Their inputs are those of a network whose other seven died before the deadline. There they must settle a block of their own to free the funds, and here that block is a rival. So no rule keeps both promises, whatever the nodes answer meanwhile.
We again tried keeping the replaced machine cold after a buried payout. No node then answered again where the seven had really died. The test stays expected to fail.
