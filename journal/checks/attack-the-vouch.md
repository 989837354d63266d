# An independent test of the vouch and the recovery seal

We read [the rule](../members-vouch.md#the-rule) and [its departures](../building-the-vouch.md) against the code, and played what we suspected in the simulation.
We found no way to lose a saved withdrawal within the stated bound on liars. What broke was the part that the model leaves out: when a recovery begins, and what happens if it does not end.

## What broke

**One device could make the others take floors.** A recovery was due once 11 devices had answered and fewer than 11 of *those* could vote. Answers arrive one by one, so that held for a moment whenever one of the first ten could not vote, or said so.
It only took a seal of over 500 ms, which a dead leader, distance or slow keys bring about. In the test, seven devices are up to 250 ms apart, and one honest one reboots. Floors stop the devices' words, and the recovery seal puts the leaders back in the order of their seats.

**In a mixed network the same could halt a sound quorum.** Devices of 0.3.0 never answer, so they never counted as voters. With exactly 11 upgraded, one that could not vote made the other ten take floors, and they then needed its vote. Every rolling upgrade passes through that state.
The earlier entry argues that "if the others could have made a quorum, seals would not have stopped". But 500 ms without a seal is no sign of a lost quorum.

| Repair | Why not, or why |
|---|---|
| Wait longer for answers | It slows every recovery, and devices of 0.3.0 still never answer. |
| Count silent devices for the first five seconds | A liar need only wait for an outage of the members. |
| Count every connected device that has not answered | Cold and paused ones would put a recovery off for good. |
| **Count those that show no hindrance** | A cold device says that it is not ready, a paused one says so, and a dead one is unheard after 2.5 s. A liar gains nothing that a false answer did not give it. |

Both tests failed before, and pass now. We did not play the halt itself from a healthy network, only its two halves.

**No alarm came if a recovery never ended.** Once 11 devices answered that they could take a floor, `needs_operator` was false for ever. A withheld vote does that. By reading, so do absent winners of an election that closes after the vouch, and four liars that claim to vote beside seven warm devices.
The alarm now comes once a deep block has waited a minute, and says why.

**The command in that alarm did not work.** A forced device dropped its floor and took another in the same step, since a recovery was still due. Operators in seven organisations would have had to act at one instant.
A warm device now takes no floor on the fork of one that its operator has dropped, until seals have passed it or the process restarts. Our first repair barred only higher blocks, and the devices took a lower one.

**A cold device with a floor was told to use `force`,** although confirming its disk finishes the seal and risks nothing. The author found and mended that at the same time.

## What held in the simulation

The seeds that cut the devices' power have no deadline in reach, replace no device, and have quick keys. We played 100 with each of those three changed, and 150 as they are. All kept every promise, after the repairs above.

## What held, by reading

- Each row of "What each condition is for" has its line in the code. A vote for an earlier floor is safe, since the present floor must extend it.
- Two recovery seals that seat one set, or that differ in height, leave devices at different numbers. The next recovery joins them.
- A vouched device that votes at once can have forgotten only nil votes on that number, and those convict nobody.
- Release 0.3.0 cannot read a member's anchor and overwrites it, so a second upgrade begins in doubt. It refuses a disk that has a floor. Adding a key to a member empties its anchor.
- Strangers get no answer. A hostile device pays for each vouch from its rate limit, footings use the hot key, and polls, votes and questions are bounded. Only a fork 12 deep adds a tip.
- The chain, the audit, attestations, frontiers and roll calls compare seals' numbers, and none counts them. A voter of 0.3.0 looks at no more than 15 of the last round's leaders.

## Suspected, and not mended

- **A hidden seal can have the recovery seal's number.** After a recovery the numbers stay at their highest until a block is skipped or a set is seated. If the floor is then the very block of a hidden seal, both have one number and one block, but perhaps two orders of leaders, which the model lacks.
  Up to four devices would follow other leaders until the next seal. That stalls only if one of the other 11 fails first, and it needs a recovery before the next block.
- **A member's anchor is good for an hour.** If its key moves to another machine and back within that time, the old tips count. It then lacks what it attested elsewhere, and is a liar like a key that runs twice.
- **Members sign each vouch with their own key, on the replica's thread.** That is cheap in software. If members' keys move into hardware, 15 devices that ask every 100 ms will need pacing.
- **Members do not look for copies of a device's key.** A copy whose original has stalled can vote until five devices have told it, which takes one question. Witnesses used to keep it out from the start.

## A hang that these fixes brought

The whole suite then failed `a_lock_without_its_attestations_does_not_bind_a_device_that_restarts`. One honest device had taken a floor while another was away. When that one returned, a liar that said it could vote made up the count, so nobody else took a floor. The first could not go back, and the rest lacked a quorum for good.

A device now joins any that has a floor, once a block has waited 20 s. Joining at once would again let one liar force a recovery at every slow seal, and 20 s is well before the alarm.
