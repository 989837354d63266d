# The list of references

A reference never expires, because a late rerun of a list would otherwise pay twice. Five busy years leave 183 million of them.

Release 0.3.0 kept them in a table of the store, by key, with the block and the nonce of the first use. That had three faults.

- A node that was replaying spent three quarters of its main thread looking up references that were absent. It looked each one up twice, and every lookup descended every segment.
- The rows named blocks, so a node without those blocks could not tell a paid reference from a cancelled one.
- A snapshot of a sorted table changes everywhere each day, so its digest would have to read 8.8 GB once an epoch.

## The options

Only the last was built. The figures for the others are estimates.

| Option | What a digest costs | Why not |
|---|---|---|
| A sorted run for each epoch, which lookups search | The new epoch | A lookup would search 1,826 runs. |
| Sorted runs that consensus merges, as in a binary counter | The merged runs | On some days that is 3 GB, and the merging becomes a rule of the chain. |
| A multiset hash for each range of keys | The new epoch | A new node pays a microsecond or more for each reference, which is minutes. |
| A hash chain for each range of keys | The new epoch, and every range | The keys come sorted, but the store must remember their order of arrival. Anyone can grind references into one range, and so make a chunk of any size. |
| [A tree that every block updates](tree-or-snapshot.md) | Nothing more | It adds about 30 GB. |
| **One list in the chain's order, and a local index** | At most 768 KiB more than the new epoch | We chose this. |

We began by looking for one structure that would serve both the digest and the lookup. Every such design put the lookup's needs into consensus. Keeping the two apart made each simple.

## The list

Each request with a reference adds 32 bytes once its block is sealed, unless it is a duplicate. The entry depends on the request alone. So a store of any release gets the same list by reading its blocks once, at the next start, and the store's version did not change.
An operator who goes back to 0.3.0 leaves the list behind, and the next start of this build catches up.

The list is cut into runs of 24,576 entries, whatever the epochs. Every snapshot is then a prefix of the same list. A node pins no copy for an older snapshot, and a new node that turns to a newer one keeps what it has.

An entry has 16 bytes of the key and 16 of the id. We first meant to tell a cancellation by its id. But a cancellation with a nonce has an id that nobody can guess without that nonce, so all cancellations have zeros there.
Blocks of 0.1.0 could repeat a reference, so a key can have several entries. It counts as cancelled only if all of them are zeros.

An account's owner could find two references of his own whose keys share 16 bytes, in about 2^64 hashes. Release 0.3.0 would take the second and we would refuse it. So the short key is the rule only under version 3, and before that a hit is confirmed in the old table.
That table stays, as an index of the blocks that a node has.

The runs are not among the snapshots' other chunks, which are deleted when their snapshot is. A mistake in that bookkeeping must not be able to delete state.

## The index

The index has eight bytes for each entry: 38 bits of the key, and the number of a 4 KiB page of the list. It is sorted, and the first slot of each of its pages stays in memory, which takes 6 MB at five years.
A hash table would need a secret salt against ground keys, and would write 400 MB a day in place. A Bloom filter in memory would take 230 MB.

Every page has a checksum, so damage stops the node and never reads as an absent reference. A start makes any missing part of the index again from the list.

    cargo run --release -p disk --example runs -- DIRECTORY

That ran once for each way of merging, on four cores that builds were also using. The load average on 32 cores was 76 in the first run and 115 in the second. The row for 18 days reads the same one file in both, so it shows how much slower the second machine was.

| Days | References | Four equal parts become one: files, and an absent key | One part for each digit: files, and an absent key |
|---:|---:|---|---|
| 18 | 1.8 million | 1, 2.0 µs | 1, 7.5 µs |
| 182 | 18 million | 5, 14.3 µs | 2, 18.1 µs |
| 1,000 | 100 million | 9, 21.5 µs | 3, 24.9 µs |
| 1,826 | 183 million | 5, 20.4 µs | 3, 16.1 µs |

The counts of files follow from the number of runs. The times are too noisy to show the gain, so we chose the second way for its counts: at most three files for the first three years, and one more for every three years after that.
It writes about twice as much, so a node that is loading a snapshot uses the first way, and tidies up at its next run.

| At five years, in those two runs | | |
|---|---|---|
| Loading 183 million references, 5.8 GB | 26 s | 31 s |
| Loading 10 million accounts in order | 11 s | 12 s |
| Opening the store | 27 ms | 32 ms |
| The store | 7.7 GB | 7.7 GB |

A link of 1 Gbit/s needs 47 s for the references. The loads leave out checking each chunk's digest, which other threads can do.

We expected the accounts to need a way to write a segment directly. Ordinary writes already go straight to segments when they pile up, and at 11 s we added none. They leave one merge of about 380 MB for the background.

A tidy-up needs room for a second copy of one part, at most 0.8 GB.
