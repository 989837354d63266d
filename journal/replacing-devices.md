# Replacing a device

**Problem.** The devices were fixed in genesis. The fifth loss forced the emergency path, the eighth froze the vault, and a device with a known backdoor kept its seat for ever.

**What limits the pace.** After a deadline, 8 of the baton's devices can sign a payout for an unsealed block, and 11 of the devices in office can seal a rival. The two groups share 4 devices,
whose pledges and locks stop one of them. Each seat in which the two federations differ takes one away. The model shows it with three devices: with one replaced nothing breaks, and with two,
or with one and a liar, a seal orphans a signed payout. So a second seat may change only once the baton can no longer return to an address without the first.

## Who enforces one seat at a time

We weighed three ways on paper and built the last.

| Option | Needs | Verdict |
|---|---|---|
| The seal that seats a set says which devices it has. | Nothing in blocks. | The devices could seat several changes at once, or give one epoch two addresses. |
| Headers repeat the epoch of the buried baton, and an election has that baton's devices plus one change. | A field in every commitment and header, one more reason to park a block, and a rule for a deep Basalt reorg that takes a federation back. | Sound. It also lets the delays of several changes overlap. |
| Signers approve the next change only once they see the last handover buried. | One comparison in the approving node. | Chosen. |

A change needs both layers, so one honest layer is enough to enforce the wait, just as it enforces the signing policy. If both are hostile they can take the vault anyway. Blocks still
guarantee that each election changes at most one seat, and the audit, the oracle and the checker each look for a handover that changes two.

The price is that delays do not overlap. Four dead devices take about a month to replace, and not eleven days. In return, each change is approved by the devices that hold the baton, so a
retired key never approves anything.

## Approvals lapse

Approvals are free, so something must bound them, and one that never expired could complete a forgotten change years later. Both follow from the rule that votes already have: each signer
of the last valid election has one, and the next valid election clears them. That leaves a day, which is too short for 11 operators and the pools. So the operator's approval is stored in the node,
which signs it again after each election. The same loop covers reorgs, restarts and the wait for the last handover.

## Smaller decisions

- **A retired device is a past member.** It loses its number, and everything that asks "is this a device?" then says no. The code that keeps past members online while their address has UTXOs
  needed no change. Only a node's voter is rebuilt, so that it forgets the retired device's votes.
- **An unknown epoch's seal is not checked.** Its devices may be unknown. It used to prove that a node was behind; now peers' statuses do that alone. For the same reason, a vote for a later
  seal that does not verify is dropped without a ban.
- **A new device keeps the tables of addresses at which it has no seat,** because it may have to coordinate the handover that brings it the baton.
- **Hosts stay in the settings.** Recording them in the change would spare each operator one restart in the week of the delay, but a host that moves needs the setting anyway.

## Results

The `all-replaced` scenario passed the oracle and the checker on real processes. It replaced all 15 devices in 47 epochs at the peak load, five of them dead first, through five reorgs and five partitions
at boundaries. All 7,851 deposits were credited, 259 of them late, and a wiped producer and a wiped new device followed every change from genesis.

| Withdrawals | Signing wait, median | Signing wait, p99 | Paid in the first block |
|---|---|---|---|
| All 80,307 | 79 ms | 957 ms | 97.2% |
| From 2 s before a change of seat to 4 s after it (5,829) | 86 ms | 621 ms | 98.3% |
| Away from changes and partitions | 78 ms | 1,119 ms | 97.1% |

So a change costs withdrawals nothing that this run can show. It used a debug build at 100 times real time on a busy machine, and it missed the target of 99% in the first block, near changes and away
from them. We did not find the cause of two pauses of about 12 s, neither of them near a change.

Seeds 0 to 149 of the simulation kept every promise, with 90 or more changes of device among them. So did 99 of 100 further seeds with replacements, which had 180 changes. In the other, seed 409, deep Basalt
reorgs undid a buried handover after the next change had been approved, so one handover changed two seats. Approvers rely on burial, so the oracle and the checker now count a burial even if a reorg
undid it ([bugs](bugs/early-finds.md)).

Two old tests failed. The hostile devices' decoy seal named an unknown epoch, and so no longer misled anyone; it now names the epoch in office. The test of the late seal took counted orphans as its
proof of a reorg, and the new genesis hash drew a lottery that left none; it now looks at the pool's tip.

## What a review found

An independent review found no way to lose money or to change a seat with one layer, and 240 seeds of faults at the seating seal all passed.

- **A machine that held both its old key and its new one went on coordinating with the old,** which signers refuse. With every seat replaced in that way, payments stopped.
- **Approvals did not lapse after all.** The chain clears them at each election, but nodes renewed them for ever, and the devices completed a change that members had approved ten elections
  before. A node now renews an approval for two weeks.
- **A member of genesis whose key was not advertised could become a device.** Genesis must now advertise its members.
- Switching off the retired device before the handover stops payments if four others are dead, and losing a new key can do the same to elections. Both follow from the quorums, so the runbook now says so.
