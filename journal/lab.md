# The lab

The lab's results are read by people who trust none of our code. These choices were made by reasoning about what could make
those results wrong. None of them was a contest between two built versions.

## No process may outlive the lab

No handler runs on SIGKILL, and a child that is stopped cannot notice a closed pipe itself. `PR_SET_PDEATHSIG` would do, but it
needs `unsafe`, exists only on Linux, and fires when the spawning *thread* ends. So every child joins the process group of a
one-line shell, which waits on a pipe from the lab and then kills its own group. It ignores SIGHUP, which the kernel sends to an
orphaned group that has a stopped member. A test kills a lab with a paused device and looks for survivors.

## A refused withdrawal leaves a hole in the nonces

One account makes 30% of the generated traffic, so it cannot wait for each answer before it signs the next request. If one is
refused, those after it can never be recorded. Signing them again with lower nonces would put two signed requests for one
withdrawal into the world. Instead the account spends the nonce on a transfer of one satoshi to itself. Each event is signed
exactly once, so a double payment can never be the client's doing.

## When is depth 12?

The plain answer is the time of the final chain's block eleven above. But a reorg can replace that block and leave the withdrawal
where it is, sealed and perhaps paid already, and the signing wait would come out negative. The lab keeps every block that it
sees, on any branch, and takes the first that stood eleven above. It can miss a block that lived for a few milliseconds, so the
report warns of any negative wait, and does not round it up to zero.

## The hard hour

- Events follow Larkspur's height, and with 39% of the hashrate down the height grows that much more slowly. A file with 2,500
  withdrawals in an hour of `at` would give Basalt about 1,500 an hour. The generator packs them closer by the same factor, and
  the benchmark prints the rate that it really saw.
- Producers that are down earn no weight. Killed early, they would be missing from the incoming set and trouble only the outgoing
  one. They go down 15 blocks before the boundary, by key and not by rank, and never come back.
- A recycle of 8,000 coins takes about an hour on average, and Basalt's blocks are random, so the peak lasts four.

## Ending a run

An auditor who finds a committee in office with no coins, or coins at the address before it, cannot tell a recycle that was cut
short from one that failed. So once the work is done the lab stops Basalt, asks again, and lets Basalt go on if a block or a
change of office slipped in between.

With short epochs, "two epochs after the last event" can pass with hardly a Basalt block, so the lab does not give up before Basalt
has mined 20. The very first run, with epochs of 80 blocks, had a stretch of 200 Larkspur blocks in which Basalt mined 3.

## The first full run

`larkspur bench two-recycles`: 15 devices, 64 producers with 2,000 keys, 8,000 coins and 9,084 withdrawals. Every promise held.
The first recycle moved 9,203 coins in 7 blocks, 90% of their value in 3. A withdrawal took 38.1 vB, and fees were 1.02 times
the market. The machine's load average was between 90 and 170 on 32 cores, from other work, so the waits (p99 of 4 blocks and
7.3 s) say nothing about the code.

Two more runs on the same busy machine (load average 130 to 320), with the stores in memory because its disk was saturated:

- `bench hard-hour`: every promise held for 12,335 withdrawals. The p99 wait was 2 blocks, with 82% in the first, and the recycle
  took 12 blocks. The peak came out at 2,283 an hour and not 2,500.
- `bench hard-hour --load 12 --outputs 100000 --nodes 24 --seed 2`, to see whether the lab itself keeps up: 173,428 events, at up to
  1,000 a second. All 149,323 withdrawals were paid once and in order, at most 2,958 in a block. The run gave up two epochs after
  its last event with 16,533 coins unswept. The lab needed 1.4 GB, since it reads Basalt's whole chain into memory for the check.
