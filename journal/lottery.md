# The lottery

## The problem

The election counts blocks, so blocks must go to keys in proportion to hashrate, and any node must be able to check
that a block was earned. Real proof of work would do both, but a thousand nodes hashing on one machine would leave no
processor for the system being measured, and a node's share would be whatever the scheduler gave it.

## What was built

Hashrate is declared. Genesis lists rigs, each with an owner key and a ceiling. In every one-second slot a rig draws
`SHA-256(network, rig, slot)`, and wins if the first 64 bits are below a target in proportion to its hashrate. The
owner signs the block and names the producer key that it counts for. Slots rise along a chain, and a block whose slot has
not begun counts for nothing until it has.

Only this one was built. The others were set aside on argument, with no numbers:

| Option | Why not |
|---|---|
| Each producer sleeps for a random time | Nobody can check it, so a hostile process could make every block. |
| The parent's hash goes into the draw | The parent's producer could vary its block until it won the next one too. |
| A verifiable random function | It would hide future winners, which is worth having in the open. Here it costs a curve operation where a hash does, 200,000 times a second with 2,000 rigs at 100 times speed. |
| A draw per producer key | Keys are free, and the election must allow them to be replaced. Hashrate has to belong to something else. |

## What follows from it

**One ticket can sign any number of blocks.** Proof of work does not have this weakness. A node keeps four blocks of a
ticket. Refusing the fifth would be simplest, but then a rig could show a node four decoys and the rest of the network a
fifth, and that node could never follow. So the newest is always admitted, and the rival whose branch reaches least high
is dropped, unless it is on the best or the preferred chain, is being downloaded from a signer, or was once 12 deep ([bugs.md](bugs/early-finds.md)). Apart from those, the tree is then at most
four times the tickets won since the sealed block, and any branch, a sealed one included, can still be fetched.

**Ties.** Between branches of equal height the earlier slot wins. Two winners of one slot need a further rule. The lower
draw would favour small rigs, whose winning draws are all low, and the lower block hash can be ground. The next 64 bits of
the same draw have neither fault. The rule does not depend on the order of arrival, so nodes agree on a tie before the
next block, and a restart finds the same tip. The price is that a rig which holds back an earlier block wins the tie. That once
earned it weight, and [no longer does](election.md). Only between two blocks of one ticket does the first to arrive stay the tip.

**A ceiling is all that others can check.** A throttled rig could have used more tickets than it did, and can spend them
later on a fork. The test network's reorgs are made this way. Finality therefore rests on the seal and never on the lottery.

**Winners are known in advance**, so they could be attacked just before their slot. A network in the open would put real
work in this module's place. The election reads only blocks and would not change.

## Measured

`cargo test -p chain each_keys_share -- --nocapture`. Ten rigs play 600,000 slots through a real chain, with winners of
one slot racing. 19,946 tickets won where 20,000 were expected, and 19,642 blocks are on the best chain. The other 1.5% lost
a tie, so blocks come every 30.5 s rather than every 30.

| Hashrate | Blocks | Share | Standard deviations off |
|---:|---:|---:|---:|
| 30% | 5,938 | 30.23% | 0.71 |
| 19% | 3,720 | 18.94% | 0.22 |
| 13% | 2,584 | 13.16% | 0.65 |
| 12% | 2,304 | 11.73% | 1.16 |
| 10% | 1,976 | 10.06% | 0.28 |
| 8% | 1,524 | 7.76% | 1.25 |
| 5% | 980 | 4.99% | 0.07 |
| 2% | 416 | 2.12% | 1.18 |
| 0.9% | 180 | 0.92% | 0.24 |
| 0.1% | 20 | 0.10% | 0.08 |

The bound, set before the first run, is four standard deviations of the binomial for each key. A fair lottery breaks it
for one of ten keys less than once in a thousand networks. This run has no network delay. With delay there are more forks,
and a large producer, which never races itself, should lose fewer of them.
