# Building the vouch

[The model](members-vouch.md) gave eleven rules. This entry has what they left open, where the product departs from them, and what the tests found.

## What the rule left open

**Random bytes in a block.** A member's doubt ends with a block that it cannot have mined before, and headers keep their bytes.

| Option | Why not, or why |
|---|---|
| Trust the clock | A restored machine with a slow clock is the very case. It would win the same ticket on the same parent. |
| A stamp | Only a device's key may sign one, and changing that needs new rules. |
| A field of the annex | It exists only under version 3, and the vouch must work before that. |
| A false sighting | It looks like an attack, and version 3 drops sightings. |
| **A free watch of a random account** | Every version has it. It costs each node one address for each reboot of a producer. |

At first only the member's own blocks recorded that watch, so a member whose rig was at another node stayed in doubt for good. After 24 blocks it now offers the watch like any other.

**The first start.** Every member would begin in doubt. A key with a founding mark has attested nothing, so it now begins without. Release 0.3.0 never deletes a member's mark, so the mark counts only before the first seal.
Devices that have all lost their marks can therefore found a network on the members' word.

**The eight seconds.** The rule made a device warm at the recovery seal, and had it keep silent until its old words expired. A restart in between would have found the anchor, and spoken at once.
So the device stays cold for that time, and votes meanwhile. Payments do not wait for it, and answers do.

**When to begin.** A device asks for floors once a deep block has waited 500 ms. At first it counted only those that answer, which [let one device stop a sound quorum](checks/attack-the-vouch.md).
A floor rises only under the same conditions. Otherwise up to four devices could follow each new block, and never see a seal above their floor.

**A settlement ends no floor.** The recovery seal of a lower block is still accepted after one, and would end later locks just as in the first design.

**Recovery votes in the wrong envelope.** They are ordinary precommits, so a hostile device could pass five of them to a voter and take it to the last round. The voter now drops that round. One of 0.3.0 does not, and then loses that one seal.

## Departures

- **A floor may be taken after a deadline.** A warm device remembers its pledges, and a vouch from before the deadline covers the rest. We took the condition out of the model first, and its tests still pass.
  Without this, an override that names an unsealed block could never finish after a deadline.
- **The override has `without_members` as well as `force`.** It is needed mostly when the members cannot vouch, so it would nearly always have needed `force`, which also stops it from waiting for the other devices and from checking Basalt.
- **A sixth message, `NoVouch`,** carries a member's reason, so that the alarm can say why.
- **A vote is for the floor that the device had when it asked,** even if it has raised that since. The moment that the model needs has then occurred, and at 300 ms a block the floor often rises before the answers are in.

## What the tests found

We first let any warm device take a floor. But a device that a buried payout has made warm may lack a lock, which the model's warm devices never do.
`stuck_devices_do_not_decide_again_a_seal_that_only_a_stopped_node_holds` failed. Such a device now needs a vouch like a cold one, which also ends the old wait of a whole quorum of them.

The simulated operators no longer act at all while the rule claims a recovery. Whether it does is decided from which hosts are honest, upgraded and alive, and from the members' stated objections. A member that is merely silent or out of step excuses nothing.

Both judges on real processes held that nothing is sealed after a general reboot until an operator speaks. They now hold that only if members rebooted too. No judge and no audit takes seals' numbers to be consecutive.

One of 35 random seeds with power cuts, 2000289, ended with two cold devices that had floors while the members were in doubt. The alarm told their operators to use `force`, which drops the floor, although a confirmed disk or a plain override lets the device finish the recovery seal. The alarm now names those, and a plain override keeps the floor.

## How soon payments resume

These are single runs on real processes: 15 devices and eight producers on four cores of a machine with a load of 60 to 120, in a test build, at 100 times real speed. The time runs from the eleventh device's start until Basalt has accepted every payment that was then 12 deep.

| Run | Time | p99 wait, in blocks | The ideal payer's |
|---|---|---|---|
| A cut of 8.5 s in a recycle, with three bad disks | 7.5 s | 2 | 1 |
| The same with a cut of 8.9 s, a reorg 8 deep during the recovery, and the shorter warm-up | 3.3 s | 3 | 1 |
| Three cuts. The second came 2 s after the first recovery seal, before any payout. | 5.8 s and 2.1 s | 2 | 1 |
| The third of those, which took all 15 disks | 7.4 s | | |

We had expected the cold device's own eight seconds to be the whole wait. Without them, six of the remaining seven were the warm-up of a node whose tip is stale, during which devices do not count each other.
A device now ends that after 1.5 s if two ready peers confirm its chain, which is all that any other node needs. The vouch and the recovery seal together take about half a second.

On a mixed network, four upgraded devices of five came back with no operator, beside a device and a producer of release 0.3.0.

The lab's reorg often failed while every device was down, so `power-cut.json` has it just before the cut. Two causes were found later. The lab asked the dead devices first, since their last seal was the newest. And for some seconds each living node's status waits for a roll call, longer than the lab waited. Each used up attempts. With both mended, a reorg at the moment of a cut of 6.5 s took 5 of its 12 attempts on a busy machine, where it had taken 8 and 9. The outcome now lists why each failed.
