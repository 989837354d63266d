# Serving five times the users

## The problem

Users poll and stream while they wait. Release 0.1.0 serves them all from one thread, which also makes the node's calls to Basalt, and each read goes twice through the thread that votes.
That thread also checks every signature. A node holds 512 connections, and every stream carries everybody's withdrawals.

`larkspur bench serving` measures all of this, and checks each answer against what was signed and against what any node had said before the call began.

## The limits of the hardware

| Work | What it must cost | Four cores could do |
|---|---|---|
| A read | One `read` and one `write` on a socket, about 12 µs, and about 8 µs to parse, look up and write JSON | 200,000 a second |
| A signed request | The same, and 61 µs for its signature | 49,000 a second, or 65,000 in batches |
| A status for 10,000 streams | One `write` each | 40 a second |

A fresh read has a second limit. It waits for a roll call that begins after it came, and those begin 10 ms apart. So 500 clients that each wait for their answer get at most 50,000 a second.

## The design

1. All the readers that wait for one roll call share one read, which takes a snapshot. The thread that votes then works once for each roll call, however many there are.
2. A snapshot shares its maps with the replica, and has a read transaction of the store. It is handed out only once the store is synced.
3. The public port gets threads of its own, which also check signatures.
4. A stream can name an account. It then leaves the HTTP library, whose buffers would take most of the 256 MiB.
5. Accounts take turns in a block, so that a long list holds nobody back.

## What we rejected without building it

| Option | Why not |
|---|---|
| A read-write lock around the replica | A vote would wait for the slowest reader. |
| Collecting readers for 2 ms before each shared read | It adds a wait. The replica can instead say that a roll call has not begun, before its message leaves. |
| Copying the mempool for each snapshot | That is 20,000 entries, a hundred times a second. Its maps now share their structure. |
| Raising the one limit to 12,000 connections | Strangers could then fill 6 GB of socket buffers. Streams for single accounts have their own places, with small buffers. |
| A snapshot of all custody | It would touch every part of custody. So deposits, the vault, the signers and searches still go to the thread that votes. |

## The figures

These are three runs of each side in turn, on a quiet machine of 32 cores, with 0e2add83 against release 0.1.0. [The manual](checks/figures-of-4a0445d1.md#serving-users) has the commands and the other rows.
Reads ran at 15× speed, so that no run had to wait minutes for its first block. We measured two changes by themselves, by switching each off.

| Fresh reads, 500 clients | A second | p99, ms | CPU for each, µs |
|---|---|---|---|
| The release | 9,242, 11,025, 10,571 | 85, 68, 78 | 149, 128, 132 |
| Shared snapshots on one thread | 16,935, 18,350, 16,986 | 55, 45, 44 | 66, 61, 65 |
| Four threads, and a snapshot for each read | 24,078, 23,611, 23,535 | 34, 36, 37 | 113, 115, 120 |
| Four threads and shared snapshots | 25,463, 25,589, 26,078 | 30, 29, 29 | 89, 87, 83 |
| The same after eight days of history, at 100× | 18,668, 18,805, 19,415 | 87, 75, 75 | 107, 112, 98 |

Threads gain 50%. Sharing gains 8% and saves a quarter of the CPU time. All the new rows also have five layers of middleware merged into one, which we did not measure alone.

| Signed requests | A second | CPU for each, µs |
|---|---|---|
| One in a call: the release | 11,489, 11,162, 9,973 | 157, 151, 182 |
| Checked on the API's threads | 14,397, 19,500, 16,302 | 170, 156, 154 |
| In batches: the release | 14,517, 14,952, 15,025 | 79, 76, 75 |
| Checked on the API's threads | 34,804, 34,923, 38,745 | 82, 84, 76 |

The release refused 1,000 of one account's 6,000 withdrawals at first, so sending them took 7 to 10 s. It now takes 0.8 s.

We ran the part `network` on the release only, on ten cores.

| A device of the release | Share of a core, % | kB sent a second | Wakes a second |
|---|---|---|---|
| Idle | 7.0, 6.8, 7.8 | 44, 45, 43 | 759, 725, 757 |
| With an eager reader at each of 24 nodes | 34, 26, 28 | 450, 352, 369 | 2,832, 2,169, 2,258 |
| With full mempools | 11, 10, 10 | 391, 309, 292 | 936, 899, 868 |

## The first misses, and our guesses about them

At this point we had no profile. [The second round](serving-second-round.md) tests these guesses.

- **Reads gained 2.4 times, not 5.** The median read takes 19.6 ms, and 500 clients divided by that is the whole rate. We had assumed that a client catches every roll call. It seems to catch every second one, because the next has begun
  before it has its answer and asks again. The device that is asked also spaces its own roll calls by 10 ms. Try more clients first, and then a shorter gap.
- **A read costs 87 µs, not 20.** That would cap four cores at 46,000 a second. One thread needs only 65 µs, so a quarter goes on sharing between threads. The connection limiter, the rate limiter and the timers each have one lock.
- **Single requests gained 1.5 times, not 4.** Moving the signature saved no CPU time, and 155 µs caps four cores at 26,000. Each request still makes its own trip to the replica's thread. Those trips could be shared as reads are.
- **Readers still slow a payout by 15 to 23 ms,** against 28 to 38 ms in the release. The other 20 nodes and the clients shared four cores, so some of that is the benchmark's own. Every device also signs 100 roll calls a second.
  In one run of three the flooded device had lost the lead at the end, and we do not know when or why.
- **Others can wait two blocks behind a long list.** A block with both has room for theirs, as a test of the chain shows. A request that is sent just before a block misses it in any case.

## Faults of the benchmark

- An idle producer first seemed to take 8% of a core. It was still deriving the vault's address, so each part now waits for that.
- On busy shared cores the release served 1,600 reads a second, at 173 µs of CPU time each. Only that time was near the truth.
- The release could not be run on its own history. This build's Basalt makes another block 0, and refuses that history's chain.
- The device to fail is the one that sends most. Some runs had no read slower than 110 ms, so in those we probably chose the wrong one.

## The independent check

Shared reads and skipped rounds were checked independently against promises 68 to 70, by reading alone. We found no answer that is older than its question, and no event that a stream loses.

| Suspicion | Why it fails |
|---|---|
| A client joins a roll call whose challenge has left. | The driver shows that the roll call has begun before it carries out any action of that flush. The same holds for a check of Basalt's tip. |
| A device signs its own word during the flush, so that word can be older than a joiner's question. | It can, but whatever the device signs after it leaves only when joining has closed. No earlier answer can rest on that. |
| A client joins a read that needs no roll call. | Such a read is never current, so the client gets a refusal, or a status that does not say `ready`. |
| A snapshot shows what a crash would lose. | It is returned by a call, whose answer waits for a sync that starts after the snapshot was taken. |
| A skipped round hides a deposit that the node learns of late. | A skip reads the same index as a round and does not move the mark, so the next round finds the row. |
| A skipped round hides a seal or a reorg. | No round is skipped while a reported deposit is not final, or once the marked block is replaced or above the tip. |

Three small differences remain. None was reproduced.

- A full round is retried while the account has a sighting that is not judged yet, but a skip is not. That deposit's event can therefore wait for the next block or seal.
- A joiner shares the first reader's deadline, so a node that cannot begin a roll call may refuse it sooner.
- A joiner gets no check of Basalt's tip before the snapshot if the emergency began after the first reader came. That check matters only where two emergency quorums can be disjoint, which 8 of 15 cannot.
