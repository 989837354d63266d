# Auditing what a snapshot holds

## The problem

The audit checked who had signed a snapshot, and not what was in it. Both layers could sign false balances, every new signer would start from those, and the audit would pass until a payment went wrong.

A snapshot joins the chain at the close of an election to the books at the Basalt height in that block's header. But the audit reads all of Basalt first, so that no node can hide a theft from it, and books can undo only 24 blocks.

## The options

| Option | Verdict |
|---|---|
| A second set of books that trails the replay | It reads all of Basalt a third time, which is 200 GB after five years. |
| Keep the whole books for every Basalt block | They take 17 kB to 2 MB each. |
| Digest the chain's parts at the cut, and the books' during the search for deposits | The chain's parts need three numbers from the books, so those must be kept for each block anyway. |
| **Digest the books after every Basalt block** | We chose this. A row has the digest and six fields. Reading Basalt, with these digests, took under 1% of an audit's CPU time. Books of 20,000 UTXOs were not measured. |

Nodes and the audit then run the same function for every other part.

## The traps

- **The root is found on the replay's own thread.** Another thread would hide the seconds that 10 million accounts take. But the store would move on meanwhile, and an audit that was killed could never check that snapshot. With 100,000 accounts it is 1.7% of the CPU time.
- **One seal can pass several elections.** The audit gets only the seatings and the newest seal, and the chain kept only its newest cut. It now keeps them all for an audit.
- **A second block may commit to another root for the same election.** The chain indexes only the first, but a new node takes whichever a peer proves. So the audit reads every block's annex.
- **A snapshot lists the offices.** The audit settles a parked block in order to read on, and a node may then have withheld a seating. A mismatch at a cut that no seal covered therefore accuses nobody. No test reaches that case.
- **A snapshot of a Basalt block that a reorg has undone is passed over.** The audit cannot make it, and no new node takes it.

Devices that commit two seatings for one set can make a true snapshot look false, since the audit may be shown the other one. Honest devices never do so.

The same change has the audit keep each watched address's set, and compare it with the set that a forward's memo names.
