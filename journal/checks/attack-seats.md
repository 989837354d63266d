# An independent test of enrolments

It tried to break [the rule for seats](../seats-need-a-signer.md), by reading, on the chain's tests, in the model and on real processes.

## What broke

**Holders could fake winners without signers.** The rule asked that half the winners' weight had a block and no enrolment, and that all blocks together came fast enough. But any rig can name a winner once, and *anybody's* blocks met the second condition.
Holders with a quarter of the hashrate could mine without enrolling, and flood another quarter. Beside silent pools, whose blocks are in the total and not in the usual rate, they needed hardly any hashrate.
Each renewal gives a fresh deadline, so one day of flooding a month kept them in office for good. Before version 3 they had to void every election.

| Option | Verdict |
|---|---|
| Leave the holders' own keys out of the silent weight | They would use fresh keys. |
| Ask that unenrolled keys mined half the election | Silent strangers would supply that. |
| Count each silent winner at the lesser of its weight and its new blocks | A winner with 51% would fail by luck every other day, and for good after a small decline. |
| **Ask that the silent winners' own blocks came at half the least rate** | Chosen. That is 3/8 of the usual rate, with which a miner can win half the weight anyway. |

It has a price. If silent winners fall under 3/8 of the usual rate, the vault waits for its deadline, as it does when they stop mining.
What remains is a pool whose rigs are on another node than its signer. Flooding that signer for a whole election looks just like stopping it, and the threat model now says so.

**The fault campaign crashed on any scenario with separate signers.** It looked for each node's API, and a relay has none. The probe now asks the followers alone.

## The bounds

With censoring, a miner with 33% of all hashrate gets 46.5% of the weight. That contradicts no document: it has 49% of the honest hashrate, and the bound for half the weight is 32%. The figure is over the 45.4% without luck because the search keeps only the epochs that are not void.

But the bounds were not quite untouched. "17% and 24% of the total hashrate" must leave out pools without signers. And those pools' blocks fill the epoch, so once the rate has been voted down, seats go by fewer blocks and the luckiest day is luckier.
`scripts/election-model` now prints this, as parts of the honest hashrate that has signers:

| Blocks whose keys have signers | A third of the weight | Half |
|---|---|---|
| All | 21.3% | 32.5% |
| 50% | 20.1% | 31.1% |
| 25% | 18.7% | 29.3% |
| 10% | 15.9% | 25.7% |

Closing an election by its enrolled blocks would mend that, but an epoch's fixed height is built into everything. We corrected the documents and left the rule. Version 4 [mends it in part](../thin-elections.md).

## What held

- An empty, long, unsorted, repeated or padded list makes its block invalid, and so does a second field. That depends on the block and its parent alone, so no honest node is banned for it. A gossiped enrolment that does not verify is ignored, since it may be for another branch. It costs a check of a signature, and its sender nothing.
- A key that is replaced in an election's last block keeps its seat only if that block enrols the successor.
- A reorg across a close elects by the new branch's enrolments, and the lost branch's signatures serve the next election.
- The guide's commands work as written, and also without the section `api`, which puts the signer behind a relay while its rigs are elsewhere.
- By reading only: a joined node has the closing hashes in its snapshot, and nothing is gossiped before the first election that opens under version 3, so release 0.3.0 never meets an enrolment.
