# A new disk that saw the deadline late took back a settlement

## How it showed

We suspected it from reading [the fix before it](wiped-device-takes-back-a-settlement.md), and then showed it in the simulation. Eight devices of 15 settled a block, and a deep reorg undid the payout. One of them was wiped, and reached only the other seven.
All their Basalt servers had stalled under the deadline when it rejoined. Once the servers had caught up, their nodes said that a saved withdrawal was not saved.

## Cause

A new disk asked only once, as it rejoined, whether a deadline had passed. If it saw one later, it only doubted its pledges, as an old disk does, and its word went on counting in roll calls.

## Fix

A device now remembers that its disk is new, until a block that is younger than its start is final or paid from. If it sees a deadline before then, it makes a blank pledge, and its word does not count until a later payout is buried.
The mark is in the store, since an operator who repairs a Basalt server may well restart the node.

While seals go on, the mark lasts for about 12 blocks. A seal needs 11 devices, so it cannot contradict a settlement that seven of them remember.

## Cost

A device that is wiped after the last seal before a deadline now waits as one does that is wiped after it. For about 70 minutes it votes nil, and does not count among the eight of a roll call. It signs payouts meanwhile, and makes one if it must.

The store has a new table, `new_disk`, and goes to version 4.

## What stays open

**Too short a chain.** Nobody in reach of the eight has the settled block, because the members among them have lost it or never had it. The eight then settle a block of another fork, and answer from that.
They see the same messages and the same Basalt as if the other seven had died before the deadline, in which case they must pay and answer. No wait helps, since the cut can outlast any wait. So no rule can close this.

While the servers are still stalled, the nodes can also deny the settlement. That was a known issue of release 0.1.0.

## Tests

All are in `testing/sim/tests/network/emergency_answers.rs`.

- `nor_when_the_wiped_one_has_rejoined_behind_servers_that_had_stalled_under_the_deadline` and `nor_when_it_is_restarted_before_its_server_catches_up` failed before the fix. Both go on until the nodes answer again.
- `so_they_do_if_it_is_wiped_before_the_deadline_when_seals_have_stopped` shows that the new wait ends with an empty queue, and `a_wipe_that_a_seal_has_followed_costs_no_answers_at_the_deadline` that other wipes cost nothing.
- `nor_when_the_wiped_one_is_shown_only_a_chain_without_that_block` is expected to fail.

## Checked independently

The first two tests fail without the fix, and the second also if the mark is not stored. None of this was run on real processes.

The check broke the fix in the simulation, with a clock that was behind. The new disk took an old seal for a young one, and erased its mark. Its operator put the clock right and restarted it, and the nodes then denied the settlement.
A block now counts as younger only by [the device's stamp](clock-behind-ends-a-doubt.md#fix). `nor_when_its_clock_was_behind_until_that_restart` failed before that repair.
