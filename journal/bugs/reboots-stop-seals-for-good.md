# After plain reboots in an emergency, seals never resumed

## How it showed

An independent test of the seals found it on real processes. Five of 15 devices were down past the deadline, and the other ten rebooted once each, two at a time. When the five came back, all 15 were warm, and 11 voted nil for good.
The same test found that devices which reboot in turn stay cold while the members' quorum is lost.

## Cause

A rebooted device may have prevoted one round beyond its frontier, or on the next seal, and says so as a witness. A device that hears fewer than five other kinds of witness must wait for those rounds to end, and without a quorum they never do.
The buried payout then made it warm with no frontier, and so no witness for rounds. Once fewer than five had a frontier, nobody could get one again.

## Fix

What a cold device needs of a round is that five witnesses will precommit nothing more in it, so that their locks tell all. They need not have voted for that.

1. A witness has passed the rounds in which it would vote nil anyway. Its testimony already showed those.
2. A device that has waited seven seconds sends `Abstain`. A witness then moves its own frontier on, which is always safe, and records that before it says so.
3. If five witnesses have passed the rounds with no lock, the open seal was never decided, and nobody can have voted on the next.
4. If there is a lock, five witnesses must abstain in the next seal too. Each generation of reboots can have been one round further there as well, so the record and the testimony now hold the last forgotten round of the next seal. It used to be 0 always.

A witness that reboots forgets its abstention. That does no harm, since its new frontier covers every polka from before its start, and the asker started earlier.

Reading this code showed one more slip. A witness that lacked the last seal, and might have been a seal ahead, was counted as not having voted on the open seal. It now counts with the round that it may have forgotten there.

A hostile device can ask too. So a witness abstains only once the last seal's block is 32 blocks' time old, and gives up at most 64 rounds of a seal in one run.

## What we rejected

- **Voting nil in later rounds without a quorum.** Other devices would follow into those rounds, and the bound on forgotten votes rests on nobody leaving a round before a quorum has prevoted in it.
- **Keeping the frontier of the open seal in the record.** The third generation of reboots waits for a round that nobody can end, as before.
- **Taking any frontier once the stamp is final.** Every forgotten vote is then for a block that is final or has lost. But two seals with one number could follow, and one of them could be a seating, which never goes stale.

**Records of 0.2.0 that are already stuck are not mended,** for that last reason. If eleven devices have no frontier, they may have made a seal among themselves that only a stopped node holds, and no witness can rule that out. One override at a time ends it, and the runbook now says how many.
While five devices still have a frontier, the others get theirs after the upgrade.
Three stories named `…stuck_devices…` now show that, the override, and the open case as an expected failure. They rewrite the records, and do not run the old release.

## Cost

When the quorum returns, it first runs through the rounds that were given up, about one for every three to five reboots, in two seals. A hostile device can make that 64 in each after any stall.
Only a stall with a lock costs rounds in the next seal. After 64 generations of reboots in such a stall, devices are still left without a frontier.

`Abstain` is new in version 6 of the peer protocol. Rule 4 would be unsound beside a device of 0.2.0, which votes nil only in round 0 of the next seal, but that version does not connect.

## Tests

`testing/model/src/stall.rs` has every interleaving of reboots, precommits and abstentions among five devices, in one seal. Every device that returns ends up voting, and no commit is lost. The first fails without abstentions, and the second if they are not kept.
The model does not follow the next seal. Rules 3 and 4 rest on the argument above, and on the tests in `crates/signer/tests/signer/recovery.rs`.

`every_device_votes_again_after_the_survivors_of_an_emergency_have_rebooted_in_turn` plays 15 devices, and three laps of five with and without a lock. `devices_that_reboot_in_turn_become_warm_while_seals_wait_for_the_members` plays three laps too.

Two tests of the signer changed with the rules. Both have a witness that may be a seal ahead, and now give it a lock, since rule 3 otherwise ends their wait.

The four stories of `expect_no_second_seal` hold precommits back at stalled devices, which used to make the first seal when they went on. They have now abstained by then. So each story demands either that seal and no other, as before,
or that they lock on nothing while the others seal.

With the fix taken out, the tests of the fault failed. The run that first showed it now passes on real processes.

## What the independent attack found

To spare a new field, we had first tied the forgotten round of the next seal to the frontier's round, up to 64. But rounds run on during a pause. Two of five devices that rebooted in a pause of a minute then held up the seal after it for 63 s.
That round is now a field of its own. `a_reboot_in_a_late_round_costs_only_the_first_round_of_the_next_seal` guards it.

## The simulation's disks

An independent review found that the simulation kept the record in the chain's store, so that every vote synced the store. No story could fail if the record got ahead of the blocks that it names. Each host now has a second store for its record, and `scripts/removals/record.patch` takes that rule out. With it applied, two stories of `lost_disks` on power cuts and two of `clocks` failed.

That moved the schedule of `new_rules_come_node_by_node_…`, which then accused a payment that was on time. It compared Basalt's own height with what the nodes had read, in the very millisecond of the block that paid. It now reads both from Basalt.

## A further attempt at the stuck quorum

We gave a stuck device the first frontier once all the other devices were its witnesses. The devices of `a_whole_quorum_of_stuck_devices_votes_again_after_the_upgrade` then voted again.
We took it out on this argument, which we did not stage. Ten devices precommit and reboot in turn, while their witnesses have no lock. The eleventh gets their votes late, decides, tells one follower and reboots too.
All 15 records then look as they do in the story, and the devices would vote on that number again. The override runs the same risk, but its operator can ask the stopped nodes first.

We have since staged that, with restored disks and an override in place of the ten reboots, as `stuck_devices_do_not_decide_again_a_seal_that_only_a_stopped_node_holds`. We then tried another cure: a stuck device that has voted nil up to round 2 counts as a witness for those rounds.
The stuck quorum voted again, and the new story failed with "two seals have one number". The running nodes hold the same kind of records in both stories, so any rule that frees the first decides a number twice in the second.
