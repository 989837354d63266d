# Changing the rules of a network that is running

Until release 0.1.0, every change of a rule asked for a new network. [One reference could be paid twice](README.md), and the repair is a rule of the chain. A network that holds money cannot
start again to get it. Four things had to change under running nodes: the rules, the store, the peer protocol, and what a device remembers.

## When the new rules begin

Headers have no version, and the genesis hash covers the settings, so neither could gain a field. The body ends in a byte that says whether a rewind follows. Its second bit now announces an *extension*.

| When do the rules begin? | For | Against |
|---|---|---|
| At a height in each node's settings | It is simple. | Two nodes with different settings fork, and a rule that guards money would read something other than the chains. |
| After a vote of both layers, with a build that speaks both protocols meanwhile | Nodes upgrade one at a time, with no pause. | The new build must keep everything that it deletes, for one release: inventories, copies of addresses, the old rejoining. The design put that at about 700 new lines and over 1,000 kept ones. |
| **With the first block that has the extension** | No vote and no setting. Only upgraded signers can decode that block, so its seal is the consent of both layers. | All nodes restart together, once. |

We took the third. The released runbook already said that a new protocol restarts all nodes together. The rule takes one boolean in the state.
A branch without the extension can still win until an extended block is sealed, and a test shows that this is harmless: the rules follow the branch.

A new genesis must start under the new rules, or a miner could open the chain with old-style blocks and record a reference twice in them. Its version is 4. The hash leaves the version out,
and our first plan was to keep the tag too, as version 3 did. But two nodes that differ in one digit of their genesis files would then agree on the network's name and disagree on which blocks are valid. So version 4 has its own tag.
The hash seeds the lottery, so the simulation and the chain's tests stay at version 3. Their seeds draw the tickets that they always drew, and each of them now crosses the first extended block. The lab founds networks of version 4.

## The store

The version was in two files, and the release takes a mismatch between them for damage. A crash between the two writes would have made it set the store aside, with a device's votes.

| Where does the new version go? | |
|---|---|
| Into both files | Not atomic, as above. |
| Into a new directory that is exchanged for the old one | It needs `RENAME_EXCHANGE`, which not every file system has. |
| Make one file a link to the other, replace that one, and undo the link | Every step looks sound to the release, and it would stop before it opens the database. We did not build it: the rows would still need a version of their own, since they cannot change in the same step as a file. |
| **Append it to the row `node/genesis`** | It reaches the disk in the same sync as the migrated rows. |

That row is the first that the release reads. It cannot decode the longer one, calls the store "undamaged, but unreadable", and stops. It has by then folded its log into its tree, as it does at every start, so the files' bytes change although no row does.

The migration makes all its writes in memory and syncs once, so it needs no marker and no second phase. That will not do for a migration that rewrites history, which must work in steps.
We considered a second table for the new parts of a block's delta, which would have needed no migration at all. Appending one byte to each unsealed delta took three lines, and leaves the running code with one format.

## The peer protocol

Protocol 4 banned a peer for an unknown tag, so no message could be added node by node. Protocol 5 ignores a message or a small frame of an unknown kind, and still charges its sender's rate limit.
We thought of reserving a range of tags for later use, which would have kept a ban for most random bytes. But the derive numbers variants in order, so whoever added one in the natural way would have got the ban back.
Two tests sent an unknown tag as their nonsense. They now send a known tag with a body that does not decode, and a flood of unknown messages is a case of its own.

## Testing it

CI cannot count on the repository's history, so it does not build the release. It unpacks 1.6 MB of files that the release wrote: seven nodes, a Basalt and a wallet, killed in mid-recycle with one withdrawal paid, one saved and one
only recorded. Their clocks were set to 2025, so that no block is ever from the future.

The full-size upgrade is an act of the promise check, which already had the load, the record and the judge. A script of its own would have had to judge exactly-once again.

## The first full-size upgrade

Seed 9302 upgraded 41 nodes to ded9627b under the peak load, with 2,783 withdrawals saved and 7,656 UTXOs left to sweep. Each node was killed once while it migrated, and two devices and a tenth of the hashrate stayed behind through a recycle.

**Payments paused for 22.8 s,** from the first stop until a new withdrawal was signed for. Of that, 17.3 s came after the last start. It includes the 8 s that a cold device waits and twelve blocks at 100× speed, and the script confirmed eight disks at once. At real speed those blocks take six minutes.

All 9,470 withdrawals were paid once and in order, the deposit to an address from before was credited, and the audit passed. Promise 7 broke: while the run was ending, four elections seated nobody, and their addresses took 36 to 204 s to derive, in epochs of 24 s.
Other work had 71% of the run's twelve cores in the seconds when none was idle, and the new nodes were a debug build.

## Two more, with the segments

Both used seed 9303 and release builds. Payments paused for 15.2 and 12.4 s, every withdrawal was paid once and in order, and promise 7 held. Neither run was clean.

- The first showed two faults of the act. On a quiet machine an earlier recycle had merged the UTXOs, so only 99 were left to sweep. And the release now refuses a migrated store by the version of its files, in words that the act did not expect.
  We changed the act for both, and it now also kills nodes during the conversion. That change was later [checked independently](checks/tests-that-were-changed.md#the-judges-since-4e7d5a0f).
- The second had 8,029 UTXOs left. It broke `credits_exact`, and so five promises, because four blocks seemed to credit before six confirmations. The machine's clock had jumped 14.4 s ahead just before the first of them, and all 40 nodes logged that.
  Nodes do not believe such a jump, so their slots lagged, while the check compares a slot with Basalt's time by the clock. We left the check as it is.

## A clean run

Seed 9411 upgraded to 1ff44d99 on a quiet machine, with 3,271 withdrawals saved and 8,028 UTXOs left to sweep. It had 79 kills and 8,545 payments. Of the 139 promises, 66 held, two held in part and none broke.
This act does not exercise the other 71. We did not read the length of the pause from this run.
