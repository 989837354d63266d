# An independent test of power cuts, on real processes

The networks had five devices and four members, and one had fifteen and eight. They ran debug builds on four cores of a machine whose load was between 30 and 180, so the times below are no measurements.

Clients sent withdrawals and deposits to random nodes, and recorded the answers. The checks were these.

- A saved withdrawal keeps its height and its number, and Basalt pays it exactly once.
- No call that begins after an answer has ended takes back a save, a confirmation, a final deposit or a saved balance.
- Every block that any status called sealed is on the final chain.
- `larkspur audit` passes, and a few receipts are written and checked.

Twenty runs, with about 5,000 withdrawals and 115,000 answers, broke none of them. Six of those had no deposits, because the clients at first used a route that version 3 refuses.

## What broke

**A tip that had lost was never dropped.** All devices and members were restored from backups, the members kept their anchors, and only a stopped follower had the newest seal. The members mined and attested a rival, and rightly vouched for nothing.
When the follower returned, every node took its seal, but the members still objected. They dropped tips only at a seal *higher* than the one in their anchor, and this was the same one. No higher one could come without their word.
They now drop a tip that has lost at every step, and the network is ready two seconds after the follower's start.

The first attempt missed this. It had withdrawals, whose payouts on Basalt named a block that nobody had, and every node said that it was catching up until the follower came. It took a transfer, which leaves nothing on Basalt.

**A second first seal.** Release 0.3.0 never spends a member's founding mark, and the new release let such a mark count for 30 days. The author knew, and so let it count only before the first seal. But an empty store is always before the first seal.
We founded a network on 0.3.0, saved a withdrawal, and stopped the one follower. Then we replaced the devices' machines, and upgraded the members onto empty disks before Basalt had mined the payout.
The members vouched for a new chain, the devices sealed it, and all halted when the follower returned.

| Option | Why not, or why |
|---|---|
| Refuse every mark of 0.3.0 | Its devices do spend theirs, and founders who had just made their keys would need the override. |
| Give those marks their old hour | The hole would only be shorter. |
| **Count them only for a device** | It is one condition, and such a mark can be told by its file's mode. |
| Count a member's mark only if the genesis has rules that 0.3.0 cannot run | This is the whole answer. Several suites found networks under version 2, and there was no time to run them again. |

So one case is left, and we reproduced it: the new `keygen` makes the key, and a node of 0.3.0 attests with it. The threat model counts that member as a liar. The last option would close it.

## What held

| Attempt | Outcome |
|---|---|
| About 30 rounds of up to three cuts, with current, old and empty disks, and an election every 50 or 60 blocks | No operator. A new withdrawal had its payment after 7 to 19 s. |
| Swapped disks, and only a bare quorum returning | The same |
| Darkness for several elections, with the members' processes restarted or their disks wiped | The same |
| Wiped devices and members that join by snapshot, with and without separate signers | The same |
| Only the signers rebooted, or only the nodes wiped | The same |
| Members rebooted beforehand, also with every rig at another node | Their doubt ended, after 26 and 39 blocks in the second case, and the next cut needed nobody. |
| 55% of the weight away | The devices waited, and went on once 70% was there. |
| Basalt down, or eight blocks behind, at the devices' start | They waited for it. |
| Basalt reorgs of two to five blocks, in the dark or a second after the start | No operator |
| Clocks an hour or a year ahead, or one in 1970 | No operator |
| Every device's clock an hour behind | They became warm and raised `clock_behind`. Seals stopped until the clocks were mended. |
| A member and a device on 0.3.0; going back to it and upgrading again; its audit and a wiped follower of it after recovery seals | All went on. A member that had been back on 0.3.0 was in doubt again. |
| A cut seconds after a rolling upgrade | One run needed nobody. In the other a member was still in doubt, and the alarm's `confirm-disk` worked. |
| Both layers rebooted, or darkness past the deadline, with four disks empty or none | The alarm's commands worked word for word. |
| Founding with markless devices, and then wiping both layers | No second first seal, whether or not the members kept their anchors. |
| Two devices stopped in the middle of a seal, and then a cut | Nodes answered about saved requests and deposits, and took nothing back. Only three tries hit an open seal. |
| A scenario with two cuts of 13 devices while another is being replaced | Every promise held. |

## What was not tried

No run had a deep Basalt reorg, a Larkspur fork made on purpose, a hostile node, a disk that loses unsynced writes, or a return to 0.3.0 while a device held a floor. A split of the members in the dark ended with no operator, so it seems not to have made enough rival tips.

## The marks, afterwards

The first repair told a mark of 0.3.0 from a new one by its file's mode. That left one case, which this test also reproduced: a key that the new `keygen` had made, and that a node of 0.3.0 then used. The wrong rule was to ask who made the mark, when what matters is who may have signed without spending it. So a member's mark now counts only in a network that was founded under version 3, which 0.3.0 cannot run, and the test of the mode is gone. The second repair was not played again on real processes, and has no test of its own.
