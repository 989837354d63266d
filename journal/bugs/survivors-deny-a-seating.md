# The survivors of an emergency denied a change of office

## How it showed

We found it in the simulation while [building the anchor](../anchor.md). Three of five devices held a seating. Two were cut off and the third was replaced, and after the deadline the rest showed the old committee. With 3 and 2 of 4, [a split was enough](roll-call-misses-a-seating.md).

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

## The status, the vault and the seals

We had left those three showing the old set, on the guess that nothing could be paid or audited without them. That guess was wrong. The wallet withdraws whatever the status says, it reads `/vault` only to see whether a node is ready, and the audit can ask for a node's own seals.

`/vault` and `/seals/raw` now refuse unless the client adds `even_if_behind`. The status that a client gets says `cut_off`, so a `ready` one again lacks nothing that any node has said.
We did not make `office` null, since the released wallets could then not read the status at all. Streams and `/readyz` go by the status without the doubt. Otherwise events would stop, and a load balancer would drop every node for good.

**Cost.** A client that waits for `ready` before it does anything waits for as long as the alarm lasts. The dashboard's overview stays empty, as it was.

**Test.** `survivors_of_an_undecided_seating_deny_it_on_no_route_and_still_pay` runs on real processes. A slow key keeps one device between its two votes, and the test freezes it there.
Our first staging took the leader's proposal in its record for a lock, so the test now reads two records. It fails if any one of the three routes loses its check.

The two expected failures in the simulation are gone. They demanded that a survivor answer nothing at all, which would close the emergency path. `two_of_four_devices_that_go_round_a_seating_call_it_undecided` and
`survivors_that_lack_a_seating_and_their_followers_call_it_undecided` play the same histories.

## Marking the survivors' answers, built

A review suggested marking the answers that could deny an undone settlement as possibly behind. The survivors have no trace of it, so that must be every answer in an emergency. Released clients would not read a new mark, so we built it as a refusal.

`nor_if_its_whole_machine_is_replaced` then lost its staging, since no node ever called the withdrawal saved. With that check left out it passed, but the settled block was still not on the survivors' chain.
`nodes_answer_after_the_deadline_although_one_survivor_alone_is_locked_and_nobody_withdraws` failed with "no node answers". So the rule hides the denial, keeps the loss, and closes the emergency path to wallets. We dropped it.
