# Where the fixes meet

Each fix was attacked alone. This review, by someone who wrote none of them, looked only at the seams between them. Two seams broke in the simulation. Both are fixed, apart from one case of the first. The verdicts on the others come from reading.

## What broke

- **Roll calls, deep reorgs and settlements.** [A node reported a settlement that the devices had never seen](../bugs/settled-at-one-node-after-a-reorg.md), although they were at its Basalt height.
- **Open precommits, roll calls and the emergency.** [Locked survivors silenced every node](../bugs/locked-survivors-silence-the-emergency.md), so no wallet could make the withdrawal that would have ended their locks.

## What held

| Seam | Why it holds |
|---|---|
| A reorg that shortens Basalt, and roll calls | A roll call that began at the old height cannot succeed, but the next one begins at the new height. A client's `Larkspur-Seen` holds it up until Basalt has grown again. |
| Voting nil after a start, and the emergency | After the deadline a device gives its word and signs payouts without waiting for a round to end. The price is the known case of bug 2. |
| Late seatings, and `Larkspur-Seen` | The header has the sealed block's height, which never falls. |
| Late seatings, and roll calls, rejoining or vouching | These compare seal numbers without the office, so they can take a node for current that lacks a seating. But numbers fall only if 11 devices have sealed rival seatings, and those could lie in a roll call anyway. |
| Late seatings, and renewals or lapsing | Those rules read only headers and elections. They see no seal, and so no order of seals. |
| Mining on from the tip's time, and void elections | The slots of an outage are mined afterwards, so the election is no slower for it. A miner still has one ticket for each slot, so its share does not grow. |
| Mining on from the tip's time, and overdue withdrawals | Those ages and the deadlines are Basalt heights, which a header states as they are. The week for which a change of device is public is counted in slots, and so can be shorter after an outage of all producers. |
| Catching up on payments, and readiness | It holds up only answers about deposits. A node needs one peer that has caught up, and a list with no news is acknowledged without asking Basalt, so the wait grows with the hops to a device and not with the number of nodes. We did not run it with 1,000. |
| [Skipping the roll call for a Taproot recipient](../bugs/withdrawal-to-a-missed-address.md#checked-independently) | See that entry. |

## The documents

We read the README, ARCHITECTURE.md, the threat model and the runbook against the code. The threat model still said that an eclipsed node gives old answers. The runbook still said that devices which all lose their stores make conflicting seals,
that peers can restore nearly everything, and that a halted node signs nothing. It also let an operator wipe or upgrade the next device before the last one passed `/readyz`. The README's promises left out the recycle at each boundary, reorgs near one,
and that no saved data is lost. All of those are mended.
