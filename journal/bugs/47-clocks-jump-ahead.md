# Bug 47: the chain stopped after clocks jumped ahead and back

## How it showed

In the simulation, the clocks of all producers were an hour ahead for ten seconds. Two minutes after they were put right, nothing was being sealed. The same happened when the devices' clocks jumped as well.

## Cause

Slots rise along a chain, so no ticket of the present can follow a block from the future. Producers stayed on the blocks that they had accepted while their clocks were wrong. If the devices' clocks were wrong too, those blocks were sealed, and nobody could leave them.

## Fix

A node whose clock is put back now parks the unsealed blocks that are over 10 s ahead of it, and mines on what is left.

A seal cannot be undone, so that case has to be prevented. A node now compares its wall clock with its steady clock (`replica/src/clock.rs`). It believes a jump ahead of up to 10 s at once, and catches up with the rest at
double speed. It mines by the time that it believes, and parks later blocks, so it neither attests, votes for nor pays from them. The sealed chain can therefore get ahead by no more than 10 s and the time for which the clocks were wrong, and
that is all that it then waits. A node also believes whatever time has been sealed, so one whose slow clock was corrected follows the others' seals at once, and their tip soon after.

That left signers who are all *started* with the same wrong time. They see just what they would after an outage of that length, when they must go on. But going on does not require believing the clock, since a block with an old slot is as valid as any.
So a producer that starts mines by its wall clock only up to a minute after its tip, and from there catches up at double speed. It moves on to the time of any newer tip, so one producer that has kept running brings all others to the present with its next block.
It also moves on by ten minutes for each Basalt block beyond the sixth that has been buried since its first tip, so a real outage leaves the chain about an hour behind, however long it was.
What a node accepts is unchanged. However wrong the clocks were, the chain then waits for at most a minute plus the time for which they were wrong, and a minute more for each further start with a wrong clock. If Basalt ran fast since a producer's first tip, which for an empty disk is genesis, that lead adds to the wait. Meanwhile each node that holds
such a seal logs the reason and raises the alarm `clock_behind`. A node whose clock was right all along refuses those blocks, and only says that it is catching up.

**Two cases stayed open,** until [Basalt's time bounded them](#basalts-time). That lead is the first. The second needs a hostile miner. While both quorums' clocks are wrong, a miner that deliberately draws tickets for that time can still have them sealed. Tickets cost no work to draw early, so the signers see just what they would if they and Basalt
had been down for that long while the miner ran. They could accept blocks only as fast as they mine them. But then every such outage would last twice as long, and every outage of the devices alone up to an hour longer or more, with all clocks right and nobody hostile.
That is worse than a case which needs two quorums' clocks wrong at their start and a miner that is ready for it.

We weighed two other designs. Basalt's header times may be two hours off, and say nothing while Basalt is stalled, so alone they could neither bound the wait tightly nor end every outage. And if the chain's time ran ahead of the wall clock after such a seal,
every node would have to take in blocks from the future before it could check their seal, and all would need to agree on the offset within seconds.

## Cost

A running node whose clock is corrected forwards by over 10 s lags the tip for about twelve blocks, unless it is restarted. If nothing can be sealed without it, it lags for as long as seals had been stopped, so restart it. If every clock is corrected at once, blocks come twice as fast until the nodes have caught up.
After an outage of every producer, or a first start long after the time in genesis, the chain's time lags by the part of the gap that Basalt's blocks do not account for. That is about an hour, give or take five hours after a week by Basalt's luck, and the whole gap if Basalt stood still too.
Blocks come twice as fast and bear old times for that long. Withdrawals look that much older, and a change of device that is approved meanwhile can be due that much sooner.
Any miner can skip the others' tickets within the lag by publishing its own early. It could always have a whole outage to itself, and rates are measured in slots, so [the election's bound](../../docs/security.md#the-election) is unchanged.
If elections are void meanwhile, members' nodes count the tickets that are still to be drawn as missing, and leave the vote to their operators.
A node whose clock is wrongly put far back shows its unsealed requests as `submitted` until the clock is right.

## Tests

`clocks::` in `testing/sim/tests/network/`. `the_chain_goes_on_after_every_signer_was_started_with_its_clock_ahead` failed before the rule for starts. The two tests with a year in their names play a far worse clock and a real outage.
`a_node_whose_clock_is_behind_the_sealed_block_says_so_until_it_is_not` shows the alarm on real processes.

## Checked independently

The fault scenario `skewed-clocks` passed on real processes, in its one run. We added `seals_resume_after_the_slow_clocks_of_half_the_devices_are_put_right`, in which no newer seal can vouch for the corrected time, and it passed as the code stood.
`Chain::endorse` goes by the wall clock and not by the believed time. We left that: it needs a polka or a payout, which signers who doubt their clocks never make for a block from the future.

The rule for starts was checked later. Producers that come back one by one, one with an empty disk, all get their tickets onto the chain (`producers_that_come_back_one_by_one_…`). We read that elections' rates are counted in slots, and the rules
for overdue withdrawals in Basalt blocks, so double speed changes neither. But the chain lagged for as long as the outage had lasted, which after a week would have let one miner end the public delay of a device's change at once.
`after_a_long_outage_of_every_producer_…` showed the lag, and counting Basalt's blocks is its fix. The open case was reproduced as `the_chain_goes_on_although_a_miner_drew_…`, which is expected to fail.
`scripts/promises --seed 3713 --acts clock_jump` broke no promise on a release build with that fix.

The count of Basalt's blocks was then checked in its turn. By reading, it only ever raises a limit that lies on top of the believed time, so no reorg, resyncing server or quick block can stop a producer or take it past its own clock.
Quick blocks before a start give wrong clocks no lead (`quick_basalt_blocks_before_a_start_…`), unless a producer's disk is from before them. Then 200 quick blocks stopped the chain for longer than the test waits
(`quick_basalt_blocks_give_wrong_clocks_no_lead_although_…`, which is expected to fail). Bitcoin has usually run some days a year ahead of its pace, so one empty disk can undo the rule for starts.
We built no repair. Counting from a later tip is not enough, since a producer must mine even before it has caught up, and its own block would carry the lead. The count stays, because the lag that it prevents needs no wrong clock.

By reading, skipping others' tickets within the lag does to an election just what silencing them does, so the stated bound covers it. But any miner can do it, without the devices, and can void an election for each quarter of an epoch of lag that it skips. No test plays that.

Neither effect breaks a promise beyond [bug 52](52-void-election-no-recycle.md), again by reading.

- **Skipped tickets.** The fix changed what producers mine, and not which chains are valid. The miner has no more tickets in a slot than before, and skipped slots count in the election's duration.
  So its share grows by at most a third before the election is void, and every node reads the same result from the same blocks.
- **Void elections.** Skipping uses the lag up, and only an outage of every producer, a late first start or the correction of their clocks makes any. Without the fix, the same gap of a quarter of an epoch made an election void with no miner's help.
  What is new is that a miner can spread one long gap over several elections, which takes a Basalt that stood still or was slow for half a day. Each then renews the holders, so the vault moves and payments go on, and the first election after the lag seats its winners.
  Nor does the usual rate fall, since a member's node does not vote while over a tenth of its own tickets are missing from the chain.

## Basalt's time

We had rejected Basalt's header times as too loose. They cannot make the wait short, but they can bound it by hours where a wrong year had made it a year.

- A signer that starts accepts blocks up to ten minutes and 18 Basalt blocks' time after its tip, and that limit rises at double speed. It is never below the time in Basalt's newest header plus those 18 blocks, nor below two minutes after the sealed block.
  So a real outage of the signers costs nothing while Basalt has run.
- A producer counts Basalt's blocks as an outage only while the newest header is within those 18 blocks of its clock, and no further than that header's time.

Both expected failures now pass as they stood. For that, the simulation's Basalt stamps its blocks with the true time, as the real server does. It used to stamp each one second after its parent.
At real speed, an error of one hour is within the slack and still costs that hour.

Three things went wrong on the way.

- Capping the count at the header's time was not enough. The test's 200 quick blocks each add a second, so the headers themselves ran 200 s ahead.
- `producers_that_come_back_one_by_one_…` failed with 117 of 149 tickets on the chain. We guessed that the limit was too tight and added the ten minutes, which changed nothing. The cause was older. A producer handed its block to the chain with the believed time, and the chain
- The limit first bound every node, and six unit tests of downloads failed, whose node has neither Basalt nor seals. A node without keys gets nothing sealed, so it now has no such limit.
  took the doubt off once more and parked the block until the next tick. That is fixed. The ten minutes stay, since each start of a producer moves a lagging chain on by one.

**Cost.** If a quorum was down for over three hours while Basalt stood still and a miner ran, seals of that miner's newer blocks wait for Basalt's next block, or for about as long again.
`devices_that_were_all_down_for_long_seal_at_once_because_basalt_bears_their_clocks_out` guards the ordinary outage.
`the_chain_goes_on_although_that_wrong_time_is_too_near_for_basalt_to_show` has an error within the slack, and is expected to fail.

## A restart forgot Basalt's time

An independent attack on that limit stopped seals on real processes, with every clock right. All producers were down for longer than the slack while Basalt ran. Two of five devices restarted, and the producers came back before Basalt's next block.
Those devices parked every new block until it came, while all nodes said `ready`. The header's time was only in memory, and books that are at Basalt's tip connect no block at a start. We had seen that for a producer's mining, and missed it for seals.

The time is now stored with each block, in the new table `books/time` of store 6. That costs one small row for each block, and no call to Basalt. `devices_that_restart_still_know_basalts_time` failed before. The attack now passes on real processes.

A store that a release wrote lacks the row until the next Basalt block, so an upgrade late in such an outage still waited for that block.
A node that lacks the row now fetches its newest block once more. That costs one block at each such start. `devices_learn_basalts_time_although_a_release_did_not_store_it` was expected to fail, and passes as it stood.

## Going on from a sealed block of the future

An error within the slack cannot be prevented, so we built the design that we had first rejected. A node whose sealed block is over 10 s ahead of its clock mines and accepts blocks from that block's time on, at half speed, until its clock has caught up.

We had feared that all nodes must agree on that time within seconds. They need not. Each seal brings a lagging node to within twelve blocks of the tip, and if it is needed, it attests them a little later.
No miner can push the time ahead, since signers attest nothing beyond their own.

`the_chain_goes_on_although_that_wrong_time_is_too_near_for_basalt_to_show` then passed as it stood. A harder test put the clocks right one by one and restarted half of the nodes, and a host got stuck.
Our other fear had been right: a node that lacks the sealed block refuses it as too early, and so can never check its seal. A node that has seen the sitting devices' commit for an unknown block now keeps blocks up to that height, parked, if they are under 12 hours ahead.
`the_chain_goes_on_until_clocks_that_were_put_right_one_by_one_have_caught_up_with_it` also wipes a member, and requires seals at every host until the lead is gone.

**Cost.** Withdrawals take twice as long to save, for twice the error. The audit goes by its own clock, so it refuses the newest blocks for that long, where it used to for the error alone.
While a node catches up, a miner can make it store the blocks of 12 more hours of its tickets, until the seal prunes them. No format or rule of consensus changed.

An independent attack on real processes found one more cost. A producer that restarts meanwhile goes on from the sealed block again, so its tip trails by up to 11 blocks until the clocks have caught up.
It made 6 of 70 final blocks, against 36 of 100 without the restart, and 16 more of its blocks counted as orphans. Seals went on. Starting from the stored tip might mend that, but we have not tried it.
