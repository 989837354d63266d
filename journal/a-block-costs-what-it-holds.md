# A block costs only what it holds

Work that is done at every block is paid once in 30 s by a node that keeps up, and thousands of times in a row by one that returns. An independent test of the limits found two such costs.
One [grew with the mempool](bugs/waiting-requests-stall-a-returning-quorum.md), and one [with the unsealed chain](bugs/catching-up-takes-the-square-of-the-outage.md). So we went through every step of a replica with one rule: its cost may depend on what it takes in, and not on what waits.

## The workloads

Each has five devices, of which four are a quorum, and 20 accounts on each side that send named withdrawals. The miners slow down to a block a second before the quorum returns. The time runs from then until Basalt has a payout.
We check that the queue has no withdrawal twice, and that the payout pays its head in order.

| Name | The outage | The limit, and how we counted it |
|---|---|---|
| Waiting | Two devices and a follower are cut off for 8,640 blocks, while 15,000 requests wait with them. | 0.4 s, which is 46 µs to take in each block. |
| Split | Each side mines over 1,150 blocks and records 100,000 withdrawals. | 5 s, which is one signature of 47 µs for each request. |
| Stopped | Two devices are down for 78,000 blocks with a withdrawal each, and 3,900 Basalt blocks. | 4 s, at 46 µs a block, with the signatures on other threads. |
| Unsealed | Two devices are down while 369,000 withdrawals are recorded. | 5.8 s, for both devices' signatures on six cores. |

The figures on this page are single runs. All nodes shared six cores with compilers, at a load of 40 to 100 on 32 cores, so **trust the CPU times and not the clock.** Those of 0.4.0 are the independent test's, on the same machine.

| Workload | To a payout, 0.4.0 | Now | The returning replica's CPU, 0.4.0 | Now | Its longest step now, in CPU |
|---|---|---|---|---|---|
| Waiting | 135 s | 1.1, 1.6 s | 125 s | 0.4, 0.3 s | 0.05 s |
| Split | 115 to 127 s | 15.9, 14.7 s | | 4.9, 5.0 s | 2.4 s |
| Stopped | 78 s | 19.1 s | 59 s | 7.5 s | 0.86 s |
| Half of that | 16 s | 7.5 s | 15 s | 3.2 s | 0.30 s |
| Unsealed | 19 s | 10.3 s | | 4.6 s | 0.33 s |

In *split* the replica waited 3.9 s for a core, and in *stopped* 6.5 s. Most of the rest is its wait for the threads that check signatures, which were as short of cores.
Twice the blocks took 2.3 times the CPU, where 0.4.0 took 3.8 times. The targets were 3, 10 and 8 s, and these runs show only the first to be met. [Runs in turn on a quiet machine](checks/speed-at-the-limits.md) agree, and show no gain for *unsealed*.

## The mempool

A request is *held* if the fee is above its maximum, or if the requests before it leave too little of the balance or of its spender's limit. That decides what `available` says, what a new request may spend, and the order in a block. We weighed three designs, and built only the last.

1. **Do the old pass once for each batch.** It is the smallest change, and would take 34 passes of 15 ms in *waiting*. But a batch holds only four full blocks, parked blocks are freed one Basalt block at a time, and a client's call can come between any two events. A single block would still cost a pass.
2. **Judge again only the accounts that a block touches.** That fails just when the mempool is large. Under a backlog each block changes the fee, and so touches every account. A long list is also one account that every block touches.
3. **Judge an account when it is asked about.** A block only forgets which accounts are marked. A submission marks its own account first, and a reader works out the marks afresh. No answer can be stale, since none is read from an old mark.

What a block *rules out* must go at once, because it frees nonces. So each request is filed under what can end it: a height, a spender's revocation, a purchase of addresses or, for the few votes and approvals, any block. A block looks only under what it has caused.

Three chores remain that look at everything, and on which no answer depends: giving up stuck requests, choosing among a request's signatures, and offering kept requests again. They are now `Chain::tidy`, which the replica calls at most ten times a second, and once a second while it catches up.
We first paced it at 100 ms in both cases. In *split* that took a twelfth of the replica's time.

We also thought of tidying only when the tip is recent. A chain whose time lags would then never do it.

## What each change gained

Each figure is the time under that function in profiles of the replica's thread, before and after. We did not build each change alone.

| Change | Workload | Before | After |
|---|---|---|---|
| The mempool above | Waiting | 123 s | No more than with an empty mempool |
| A Basalt block judges only the headers above the last buried block that still stands | Stopped | 35 s | Not among the 75 largest items |
| Three states off the best chain, which a growing tip leaves alone | Stopped | 18 s | 0.24 s |
| An index of the waiting requests by tag, for compact blocks and offers, and no hash of each request at each offer | Split, with 100,000 waiting | About 4 s in 40 s | Not among the 40 largest items |
| Disconnecting a block does not read its references' rows | The reorg of *split* | 1.9 s | 0.07 s |
| A Bloom filter on each run of unsaved writes, and one read for each kept request | The same | 1.75 s | 0.6 s |
| A long seal gathers the references that stay, and does not remove the others one by one | The seal of *unsealed*, as a whole step | 1.0 s | 0.4 s |

Four more changes have no figure of their own.

- A miner tried every unsealed header as an orphan, for each block. It now tries those of the open election.
- While a client held a snapshot, the next block copied the whole tree of headers. The tree is now a persistent map.
- The tree's row on disk was read in order to be changed. It now follows from the node in memory.
- A batch of a rival branch raises no tip, so its signatures counted against its peer's rate limit of 4,000 a second. A node with one peer would need over 20 s for *split*. A batch that continues the last one, at heights that were never free, now costs its peer nothing.
  With four peers and our crowded cores, we saw no gain.

## What stands in the way of steps under 0.3 s

**A reorg is one step.** Undoing 100,000 requests takes 2.4 s, where it took 5.8 s after the first change. Two fifths of that put 80,000 requests back in the mempool, a fifth stores them, and the rest is spread over the indexes. A step over 1.5 s also looks like a pause, so the node asks its peers again before it signs.

It could be cut into steps, by moving the tip through the blocks between the two ends. We did not build that. The node would mine and answer on a tip that it knows has lost, requests that both branches hold would fill the room for undone ones, and the rest would come back newest first.
Leaving the requests on disk until the next tidying would save a second, but the node would meanwhile deny that it knows them.

**A seal is one step,** since the rules and the signers take a seal's block to be final as soon as the seal is there. It costs about 8 µs for each block, so it passes 0.3 s after two weeks without a seal. Two fifths of that read the blocks' deltas.
The new sealed state could be reached from the tip instead, and written as one difference. That would be a second way to make blocks final, for a gain of 0.3 s after a month's outage.

**Catching up takes twice its limit,** at 92 µs a block in *stopped*. A node fetches blocks faster than it reads Basalt, so it parks most of them and reads them back twice, which is over a quarter of that. The allocator takes another fifth.

## What still grows

- A miner's block goes over the whole mempool, and took about 0.2 s with 100,000 waiting. The first request at each tip that finds its room full ranks all the others.
- An offer of lingering requests counts the mempool once a second, without reading a request.
- A node that derives an address reads the unsealed blocks since that set's election, once. After a restart in a long outage, that is all of them.
- **An unsealed request with a reference takes about 130 bytes of memory,** or 45 MiB for the 369,000. Four weeks at 10,000 an hour would be 0.9 GB, and four weeks of full blocks 10 GB. They are the index that refuses a repeated reference, which has no place on disk until a seal fixes its order. We left it.

## Weeks of full Basalt blocks

We feared a third square here, and found none. A follower read 300 blocks of 1 MB, each with 23,000 Taproot outputs, in 3.3 s from a server on the same machine. Its replica used 1.2 s, its longest step was 14 ms, and it held 27 MiB.
At that rate four weeks take 45 s. We did not run that many, and the blocks had few inputs. A node asks for one block at a time, so a distant server adds its round trip and its bandwidth to each.
