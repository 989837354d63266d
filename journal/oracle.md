# One oracle for the lab and the simulation

**Problem.** The lab and the simulation each counted elections, read marks, and worked out deposits, the reserve, the daily limit and
balances. A change to the fee rules had to be made in both, and in the Python checker. The two had also drifted apart: only the lab
counted the signers of each input, and only the simulation checked when a late deposit was credited.

**Decision.** Both hand plain records to `testing/oracle`. Where they differed, the oracle has the stricter check: the reserve after
each transaction, not each block, and the books of any number of nodes. The Python [checker](checker.md) stays apart, since its value
is that it shares no code. The price is that one mistake in the oracle now hides from both of them, and only the checker would see it.

**What stays in the simulation,** because the lab cannot know it:

- Every answer, at the moment that it is given: what is saved, who is in office, what is safe to forget, and whether a host is stale.
- Transactions that were signed and never broadcast. They must pay once and in order, and burn only fee outputs. A block's price is
  checked there too, since after a deep reorg it may come from any of them.
- Each deposit as its sender knows it, and which miner is the devices' accomplice.

The simulation does not use the oracle's check for stranded UTXOs. Its elections go on after the work is done, so it waits for the
addresses that were retired when the faults ended, and allows less dust.

**Result.** Seeds 0 to 127 and the tests on real clusters pass. With the retired-address rule removed, the oracle fails 11 of the first
16 seeds, and with the void rule removed, one of the first 28.
