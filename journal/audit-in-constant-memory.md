# An audit in constant memory, which goes on from the last one

## The problem

An independent profile of release 0.3.0 measured 14.5 s and 480 MB more for each busy day: 9.6 GB for 20 days, and so about 875 GB for five years. Each audit began at genesis, on one thread.

Five things grew in memory: the replayed chain's store, every credit, every payment of every payout, every account's key, and a whole vault of up to 300 kB for each epoch.

## What we built

All of it goes to one `DiskStore`, the same as a node's. A vault is stored pruned. The sum of the balances comes from a scan of the accounts' table, so no list of keys is kept. One task fetches a page of blocks while other threads check the last page's signatures and the main thread replays the one before. Basalt's blocks are fetched eight at a time.

## What may be kept

The store cannot roll back, and a day's writes do not fit in memory beside the rest. So it must be fit to go on from at *every* moment, also after a node has lied or the audit was killed.

| Option | Why not |
|---|---|
| Keep the store only after a pass. | It needs a copy of the store, or a day's writes in memory. A first audit of five years that is interrupted would lose hours. |
| Mark the store as unfit between two seals. | The audit gets one seal for each epoch, so it is nearly always unfit, and any node that fails in the middle wipes it. |
| Keep the tip of Basalt, and undo blocks after a reorg. | Every table and both cursors would need an undo, for a case that starting again handles. |
| **Keep only what is final or buried, and drop the rest at the next start.** | We chose this. |

- The chain already tells sealed blocks from others, so `Chain::forget_unsealed` is all that it lacked.
- Basalt's rows are keyed by height or number, and the summary says where they end. Rows that a shallow reorg has undone are overwritten.
- One row, the *foundation*, names the newest Basalt block on which any kept verdict rests. If Basalt no longer has it, the audit starts from genesis. That takes a reorg six deep.
- A lying node can get a block taken as final: the audit settles a parked block in order to read on, and old keys may be sold. So the audit asks the node for its last final block first, and starts from genesis if the answer is another block.

Our first version passed at a node that showed only old seals, because it remembered a newer one from the last audit. That pass was true, but people also run the audit to catch such a node, and promise 274 says code 4. The test of freshness now uses only the seals that were shown this time.

Keeping is the default, since an audit that takes hours by default would not be run daily. Where the cache cannot be used, as beside another audit, it takes a temporary folder and says so.

## Deposit addresses

The audit derived all watched addresses in parts of eight million, and read all of Basalt once for each part. Five years of 20,000 a day are five parts. An exchange that watches a million addresses in each epoch makes it 218.

| Option | Why not |
|---|---|
| Follow only the sets that still forward. | A theft at an older address would go unseen, which the audit finds today. |
| Look every Taproot output up on disk. | Full blocks have about 500,000 a day, and an absent row cost about 25 µs at 20 days of age. |
| Hold a day's blocks, and scan all addresses against them. | It takes 150 MB, and a scan of every address for each day. |
| **A Bloom filter in front of the table** | We chose this. It has 16 bits for each address, up to 128 MiB. Beyond that more outputs cost a read, and the answer stays right. |

The table's key is the whole output key. With eight bytes, a thief could grind an address of its own over a victim's row in about 2^39 tries.

An address can be paid before a block records its watch. So a new address takes the search back to its set's election, which is a day or two. The first audit reads everything, so this bound matters only to later ones.

## Measured on a busy history

`larkspur history measure` audits twice, on four cores that it shared here with all 21 nodes, on a machine with a load average over 100. It ran once, on [one busy day](replay-speed.md#the-histories) with 20,000 watched addresses. Both audits passed.

| | By the clock | CPU time | Memory |
|---|---|---|---|
| From genesis | 12.7 s | 12.8 s | 121 MiB |
| Again at once | 1.6 s | 1.3 s | 42 MiB |

That much CPU time cannot meet the target of 3 s on four cores, even on a quiet machine. It includes deriving two addresses and reading a genesis of 100,000 accounts. [Later runs](checks/five-years-measured.md) cover ten days and five years.
