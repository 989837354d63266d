# One budget for each port, and eviction instead of refusal

**The problem.** An outside review sent unfinished HTTP bodies from 20 addresses and saw a node reach 1.3 GB, and shut every client
out with slow headers from 100. Both had one cause. Each connection was bounded by itself, nothing bounded their sum, and a full
listener refused newcomers, which favours whoever came first and stays. The port for peers was built the same way.

**The figures.** One debug-build node on a busy machine, attacked from loopback addresses. Memory is the peak resident size, from
about 25 MiB at rest. We reached only half of the review's figure for the bodies.

| Attack | Before | After |
|---|---|---|
| 20 addresses, each with 64 unfinished bodies of 1.2 MB | 675 MiB | 114 MiB |
| Slow headers from 100 addresses: 800 held, then about 2,800 new ones a second | `/healthz` answered 0 of 100 | 100 of 100, the slowest in 24 ms |
| 700 addresses each ask for two full pages and read nothing | 143 MiB, and 399 MiB queued in the kernel | 131 MiB, and 22 MiB |
| 120 admitted peers each leave a 4 MiB frame unfinished | 1,048 MiB | 185 to 192 MiB |
| 190 peers leave 2 MiB of gossip unfinished, and 10 fill 200 streams that nobody reads | 907 MiB | 164 to 192 MiB |
| 800 unfinished handshakes from 100 addresses | A new peer is refused | It gets in |
| No attack: three batches of 1,000 withdrawals from one address (median of 5, rate limit lifted) | 277 ms | 279 ms |
| No attack: 2,000 single withdrawals, 32 at a time (median and range of 5) | 180 ms (175 to 279) | 200 ms (178 to 208) |

**The options.** Only the last was built, since the others fail by arithmetic.

- *Short timeouts alone.* The bodies arrive in three seconds, and an attacker reconnects faster than any timeout that an honest
  client could live with. The timeouts are now 10 s, but they only tidy up.
- *A semaphore that bodies wait for.* It bounds the memory, and then the attacker holds the semaphore and nobody can submit.
- *Spare places for modest addresses,* which we had. It raises the number of addresses needed from 8 to 40.
- *Evict from whoever uses the most,* as Bitcoin Core does with inbound peers from its largest network group. An attacker then
  competes with himself. One limiter does this for connections and for bytes, on both ports. It replaced the spare places and the
  limit of 64 connections for each address, which a proxy ran into.

**Details that mattered.**

- Memory weighs by bytes times the time held. By bytes alone, 200 networks with 330 KB each would make an exchange's batch of
  400 KB the heaviest, every time.
- An evicted connection frees its memory only when its task next runs. So a reader that pushes the total over the budget yields
  first. Otherwise every ready connection could read its whole body in that one turn of the scheduler.
- An answer can be charged only once it exists, so at most 16 long answers are made at once, and the replica skips a call whose
  client has gone. The genesis file is serialized once and shared.
- Slow readers cost the process little, because the kernel took the answers. That memory shows in no process's size. The API's
  sockets now have fixed buffers, and an evicted connection is reset so that the kernel drops what is queued.
- libp2p cannot close a connection during its handshake, so the limiter sits in the socket. Yamux allows 512 streams with 256 KiB
  of credit each, and libp2p's setting for that silently selects an older Yamux, so a small wrapper counts streams.

**A wrong guess.** We kept buffers that double as they fill, and charged for their final size. With a budget of 128 MiB, the
unfinished frames still took the node to 306 MiB, probably because each abandoned smaller buffer stays in the heap. Allocating a frame
once brought that under 200. An HTTP body is now kept as the chunks that it came in, which took it from 131 MiB to 114.

**What is left.** We looked for one charge at the socket that would cover an admitted peer too: bytes received less bytes delivered.
Framing overhead makes that drift upward for honest peers, and any allowance for the drift lets an attacker hide megabytes behind small
valid messages. So Yamux's windows for admitted peers are outside the budget, as [security.md](../docs/security.md) says.

## An honest upload was evicted on a slow machine

`long_answers_and_event_streams_that_nobody_reads_stay_within_the_budget` once had its honest upload reset. With a whole network on each core of a loaded machine, it failed 2 times in 21.
We had blamed the API's new threads, but the victim is a device and has only one. A trace of the evictions showed the cause.

The test's 700 streams get their headers first and build their pages afterwards, so that work overlaps the upload. An upload needs several of the node's turns, and each turn waited behind hundreds of pages.
The upload was evicted with 346 kB at an age of 1,262 ms, among 271 streams of 246 kB that kept replacing each other. Its age was the node's own delay, and age had no bound.

| Option | Verdict |
|---|---|
| Count only the time spent waiting for the peer. | Not built. The node learns late that a socket is ready, for the same reason, and the client may be slow too. |
| Start the age again at each bit of progress. | Not built. One byte a second would keep a hoard young. |
| A grace period, or making new answers wait for room. | Not built. Some machine is slower than any period, and whoever holds the room keeps others out. |
| Weigh uploads only against uploads, and only once they hold over half the budget. | Chosen. It reads no clock, and either kind can still use the whole budget. |
| Pass over a network that holds under half as much as the average one beside it. | Chosen too. A slow reader could otherwise outweigh a provider that held a third of the budget. |

The same delay counted against the 10 s for a whole body. That limit now applies to a silence, and the limit of 40 s for a call bounds the whole.

A client can still lose to a crowd that does the same kind of thing, stays younger, and is spread so widely that its networks hold under twice as much as the client's. Nothing tells those apart.
