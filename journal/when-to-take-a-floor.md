# When devices take a floor

## The problem

An independent test of finality found seven ways in which [the recovery seal](members-vouch.md) stopped seals, answers or payments, with nobody hostile. None lost a withdrawal. [The model](members-vouch.md#the-models) had let a device take a floor at any moment. That is right for safety, and hides every way of getting stuck.

The causes had one shape. A device promised by one test, and acted by another. It answered "I could take a floor" if it was ready, and took one only if the block was deep, attested, above its record and not given up. And a floor is dear: it ends only with a seal, and its holder is no witness and gives no word.

## The state

Six fields made up a device's state, and nobody had listed their combinations. They are now one enum, `Stage`, with six values, and `permit.rs` alone says what each allows, words and floors included.

- We had planned to put the floor and the marks into that enum too. But they are on the disk and bind in every stage, like a lock, so the enum would have had 24 values and no fewer cases.
- `was_unused` turned out to be two facts. "This key must not sign yet" is a stage, and ends. "This key had signed nothing at the start" stays true, and shortens some waits. Mixing them [closed the emergency path](bugs/floors-close-the-emergency-path.md).
- When to begin is no matter of safety, so it left the signer for `replica/src/signing/muster.rs`.

## Whom to count

| Option | Why not, or why |
|---|---|
| Count no device that says it has lost Basalt | It mends the one case. A wrong clock, or attestations that do not arrive, do the same harm. We keep it only for devices of 0.4.0, which make no offers. |
| Answer only while there is some block to take | A device that has just lost Basalt still has one, a few blocks below the others'. |
| Name a block in the question | A device that lags is told yes for its low block, takes it alone, and is stuck. |
| Count only equal newest offers | At 150 ms a block, two devices seldom have the same newest block for a whole round trip. |
| **Each device announces its block, and takes the highest that a quorum has announced in the last 2 s** | All see the same offers, so all take the same floor. It needs one unsigned message, which 0.4.0 skips. |

These were weighed by argument, and only the last was built. At first a device counted its own offer at once. On real processes, one with an uplink of 700 ms then had its floor that long before the others could know of its offer. It now waits until their answers show that they have heard it.

## When

Eight voters can bring a cold device back in 8 s at no risk, so they get 20 s. We wanted "never while eight can vote", and it fails twice. Four liars that claim to vote beside four honest voters would stop seals for good. And witnesses cannot free a device that already has a floor.

The model also shows the stall that [an earlier test had suspected](checks/attack-the-vouch.md#suspected-and-not-mended). A hidden seal and a recovery seal can share a number and a block, and order the leaders differently. Every device can vote, and a bare quorum never agrees. So a quorum that has offered a block for 40 s takes floors whatever it says of itself. That also ends the stall that four liars could cause beside seven warm devices.

## After `--force`

A forced device used to refuse every floor on that fork, and still said that it could take one. Without any such bar it has a new floor before the next operator has acted. It now offers nothing until a device answers that was missing at the time, since only that makes the next attempt differ from the last.

We tried on paper to count a device as new once it had been away for a while. A hostile one could then undo the override by falling silent for three seconds.

## One hostile device, when a recovery needs every device that runs

We looked for a way to keep the nodes answering, and found none that is safe and keeps seals going.

| Option | Why it fails |
|---|---|
| A device that has not signed yet drops its floor | Seven sign, lose their disks and rejoin through the four that dropped it. Their votes are still out, and four more from a second attempt complete a seal that binds nobody. |
| Eleven release a floor together | The hostile device is one of the eleven. |
| Eight voters take floors only if four devices cannot vote | Three liars could then silence nobody. But one honest device with a floor from an earlier attempt, beside ten warm ones, would stop seals, and a liar can claim to be that device. |

With ten honest devices there is no quorum, so no promise about seals is broken. The threat model now says just that.

## The model

`testing/model/src/vouching/progress.rs` has five devices with a quorum of four, one chain and three faults. A fault is a power cut at one device or at all, a lost Basalt server, an old record at a device that prunes, or a forced override. Any seal may stay hidden. From every state it starts every possible quorum, and demands a usual seal within four blocks with no operator. It also demands that a lost quorum leaves the answers and the emergency path, and that floors which meet no further fault end in a seal.

It holds in 1,233,196 states, and in 1,664,101 with an election. Each of the eight rules that 0.4.0 lacked can be taken out, and it then fails within 61,000 states. One of them [the model found itself](bugs/recovery-seal-of-a-hidden-seals-block.md). Our first version had no locks at all, and so let warm devices decide one number twice and strand each other, which the product cannot do.

It runs no production code, and leaves out rounds, forks, liars and time. The simulation's stories in `unfinished_recoveries.rs` tie it to the product. The older model checks that taking [a later twin](twin-seatings.md) is safe.

## Cost

With eight to ten warm devices and the rest of a quorum rebooted, seals resume after 8 s, where a recovery seal took about 2. After a deadline that is 20 s. A general power cut costs one more round trip among the devices.
