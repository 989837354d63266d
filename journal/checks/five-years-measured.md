# A join, a replay and an audit at five years' size

No whole join of five years' size had been run, and replays and audits had been timed only on a crowded machine. [docs/performance.md](../../docs/performance.md#history) has the figures. **The join meets its targets. The replay and the audit miss theirs.**

## The join

We expected to spend most of our time mending it, and it needed nothing. The first run, on a crowded Xeon, was ready after 90 s in 180 MiB. It fetched for about 72 s where the link needs 51, loaded for about 15, and caught up in under 1. A second machine took 80 s.

The writer of histories now signs and commits snapshots, as signers do. It plants one real reference in each run, and `history measure` fails unless the new node refuses about 20 of those and the first of the real days.

A state that is written directly lacks the rest of five years: 263,000 Basalt headers, 1,826 offices, a month of watches and 1,008 full Basalt blocks to search. A history of 100 short epochs showed that readiness does not wait for old sets' addresses: the node was ready 2 s after the load, and derived them afterwards.
A node with a separate signer was not measured.

## The limit of a replay

A signature took 48 to 86 µs on the quieter machine, as the lab timed it beside 21 nodes. At 50 µs a day's 103,000 take 1.3 s on four cores. They are half of the work, so four full cores would take 2.6 s.

| Share of the CPU time, before the changes below | A node | The audit |
|---|---:|---:|
| Signatures | 49% | 43% |
| Reading accounts from the store | 11% | 8% |
| The rest of the main thread | 19% | 20% |
| The store's checkpoints and merges | 10% | 5% |
| Deriving the vault's addresses | 4% | 11% |

We found no well-kept library that checks BIP 340 signatures in batches. `secp256k1` does not, and the two crates that do are young. Our own, on a general library's multi-scalar multiplication, would take an estimated 35 µs with its two square roots. We did not write it, since a mistake there spends anybody's balance.

## What changed

The last column is the share that the profile above gave to the work that the change removes or shortens. No change was timed alone on a whole replay.

| Change | For | Share |
|---|---|---|
| The prechecker reads accounts ahead, as only the node's pipeline did | the audit | 4.8%, moved off the main thread |
| The sum of the balances merges genesis with one scan, where it looked up each account of genesis | the audit | 3.6% |
| An address's internal key is decoded once for each set | the audit | 1.7% |
| No indexes of requests are written | the audit | not seen apart |
| Sixteen pages are checked ahead, in place of one | the audit | none; it fills idle cores |
| A page is transposed by four riffles of a square, which compile to vector instructions | both | 5 to 7%. Alone, a page went from 2.4 to 4.1 µs to 1.3 to 1.8. |
| Each thread hashes a tag once | both | half of 4% |
| Short keys are compared in line, and fingerprints all at once | both | 2% |

The audit also asks for only as many blocks as the last page held. A node charges for 1,000 and sent about 48, so its default rate limit would have stretched a day to an estimated 30 s. The lab's nodes have no limit, which had hidden that.

The two builds then ran in turn on 32 EPYC cores.

| | Before | After |
|---|---|---|
| Replaying 1 day, by the clock | 3.49, 3.37 s | 3.70, 3.35, 3.98 s |
| Its CPU time | 10.2, 9.9 s | 10.9, 9.9, 11.4 s |
| Replaying 10 days, and its CPU time | 52.7 s, 129 s | 49.7 s, 137 s |
| Auditing 1 day | 5.71, 5.29 s | 4.22, 4.49, 4.22 s |
| Auditing 10 days, and its CPU time | 43.0 s, 114 s | 39.1 s, 118 s |
| Its peak memory | 170 MiB | 203 MiB |
| A second audit of 1 day | 1.15, 1.17 s | 0.32, 0.36, 0.41 s |

**The audit is quicker, and the node shows no gain.** In the later build's runs the machine waited 81 to 113 s for its host's processors, against 0 to 6 in the others, so a gain of a few percent may be hidden. We cannot show one. A third run of the earlier build failed in the lab, which listed a file that a merge then removed.

## What stands in the way

- **A node keeps only 2.7 of its four cores busy.** Full cores would take 3.4 s a day at ten days, in place of 5.0. We guessed that this is because it asks for the next batch only after it has executed the last but one.
  [A version that asks first](../prototypes/ask_before_executing.patch) replayed three days in 17.3 and 17.7 s against 19.7 and 16.2, on four crowded cores that it shared with its peer. On three of its own it took 21.2 and 19.2 s against 19.7 and 21.6. That shows no gain, so we left it out. It should be tried again with a distant peer.
- **The peers of a written history are busy.** The one that served that replay used 5 s of CPU time for each day, and two thirds of it went to the search for deposits at watched addresses, on the thread that also serves batches. The writer never makes that search, so every node makes it at its start.
  This may be what leaves the new node's cores idle, and then our times by the clock are too high. Letting the peers finish first is the next thing to try.
- **Full cores would still miss 2.5 s.** The CPU time must also fall by a quarter, and no single part but the signatures is that large.
- **Ten million accounts cost the audit 5 s more for each day.** It reads them all for each snapshot, on one thread, and once for the total. Their chunks have fixed sizes, so several threads cannot begin in the middle without counting the rows before. Each run also has the merges that follow a direct write.
- **The audit still keeps blocks and withdrawals.** It compares payouts with the queue only at the end, so it must first do that as it goes. Only then can it prune as a node does.
