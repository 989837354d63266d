# Floods, memory and the ceiling

All figures are from a machine with 8 cores that ran the whole network. [baseline.md](checks/baseline.md#its-timings-beside-5de4d3a) has the commands.

## What grew

A plain producer reached 49 MiB in the hard hour, 86 MiB under ten times its load, and 166 MiB with a vault of 100,000 coins. We
suspected the backlog, and were wrong: it lives on disk. 19 MiB of every figure is the program's own pages, which all nodes on a
machine share. We put a follower under `heaptrack` during a flood, once with each size of vault. At its peaks:

| What | 8,000 coins | 100,000 | What we did |
|---|---|---|---|
| The snapshot of the books: our buffer, redb's new block and its old one, each rounded up to a power of two | | 48 MiB | It is kept in pages of 64 KiB (`store::Paged`). |
| Writes that wait for a checkpoint | 6 MiB | | Borsh starts every value in a kilobyte, and most take a tenth of that. They are now cut to size. |
| A Basalt block, whole | 3 MiB | | It is decoded as it arrives. |
| The coins themselves | 1.5 MiB | 31 MiB | Nothing. |

With 100,000 coins a plain producer went from 166 to 106 MiB, and a device from 173 to 122. Memory follows the number of coins,
and is not handed back once they are swept. The next step would be to keep the coins on disk, with only the index by size in
memory. We did not take it: the design's vault has 8,000.

## The first try at the ceiling never drained

At 40 times the peak, with Basalt's limits lifted tenfold, the queue stopped for good at 50,326 of 100,052 payments, and seals fell
up to 97 blocks behind. We found two causes.

- We had lifted the limits on size and forgotten the one on signature operations. A P2PKH output counts 4 and a transaction may have
  16,000, so Basalt refused a payout of 28,356 payments again and again. Under Bitcoin's own limits this cannot happen: 100,000 vB
  of such outputs count under 11,800. That is why the builder does not count them, and Basalt's limit now grows with the others.
- Once payments are late, every call for a status or a request says why, and finding out meant planning a whole payout on the
  thread that also votes. So lateness fed itself. This one matters at any scale, since anyone can make those calls. The reason is now
  found once for each state of the two chains and the mempool.

With both mended the same run drained within a minute.

## The ceiling

It is 5 to 7 million withdrawals an hour, and it is the machine's. At 40 times the peak its cores were 94% busy, and 76% of all time
was in the 23 replicas' own threads. The two largest parts were checking signatures, which every node does for every request,
and the allocator, we think from reading up to 29,000 withdrawals to build each payout.

Past the ceiling it gets slower, not just later: at 80 times the peak it paid 3.3 million an hour, and over a third of all blocks lost
a fork. It did drain, in order. One suspect is that all 15 devices plan every payout, although a backup needs only to know how far the
payout would get. We did not try that, since the load is thousands of times the design's. A node now [turns the excess away](overload.md).
