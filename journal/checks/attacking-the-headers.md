# Attacking the header checks

An independent test read [the new checks](../checking-headers.md) path by path, and then ran them on real processes. It looked for a false transaction in the books, and for an honest event that stops a node or makes it answer wrongly.

## What it found

| Find | How we knew | The rule now |
|---|---|---|
| A simulated Basalt that mines fast outruns the clock, and its nodes stop. | The server of 0.3.0 mined 8,500 blocks in a second, and a new node stopped at block 7,261. Two emergency delays are 8,064 blocks. Today's server dates six blocks a second, and was 8,477 s ahead after 42,000. | Where the target is fixed, a block within ten minutes of its parent is never too late. |
| A node that had checked a heavier branch forgot it, if it lost the server before that branch's tip. It was then ready on the loser. | A test of the follower. The test of a change of servers had been loosened to allow it. | The winner is noted as soon as it leads, although the books step back only later. |
| A winner was remembered by its height. Books that had stepped back for it could be fed a longer and lighter branch, and were ready once they passed that height. | Reading. It needs retargets. | The books are current only with the winner's work too. |
| A shorter and heavier branch was weighed only once, even if another server's block had cut that short. The node then waited for the next block. | The test for the last find failed on this first. | A tip counts as weighed only once it has lost. |
| An upgraded node on a chain with retargets needs up to 2,015 old blocks, which a pruned server lacks. One failed call also starts that walk again. | A test that is expected to fail. | Open. It takes a request for bare headers. |
| No signature covers witnesses, and nothing checks their commitment. | A test that is expected to fail. | Open. They credit nothing. A check would hash all 4 MB of a block that the decoder now steps over. |

For the clock we weighed two other ways. A slower miner cannot mend the blocks that 0.3.0 has already dated. Dropping the limit where blocks are signed would leave out the older networks, which have no key.
The limit exists to bound retargets, so the exception is for a fixed target. A step of one second would not do, since a reorg's first block is dated after the old tip. A forger on a network without a key can now creep ahead by ten minutes a block, but it can forge deposits there anyway.

Until a rival's blocks are checked, a node that moves to a server on the loser still follows that. It knows no more than a node that never heard of the rival, and believing a claimed height is what let a false server halt signers.

## What held

- REST, the peer port and `getblock` feed one decoder, which ties each txid to the header. Rescans and the search for old coinbases are tied by hash to a block that the books hold.
- A move to a lower server after a refusal gives no wrong answer. The books stay where they are, and the node is not ready.
- Nine real nodes were upgraded from 0.3.0 across a reorg, with a young coinbase in the vault. They followed reorgs of 1, 5, 24 and 30 blocks, and three were killed during one of 20.
  They paid in the next block beside that coinbase, at 1,500 sat/vB, and from the coinbase after a reorg across its maturity. The audit passed.
- A new network did the same under version 3, where a coinbase with a memo and one to a deposit address were both credited only after their maturity.
- A payout that Basalt refused for 30 s was sent 31 times by five devices together. It was in the mempool 1.2 s after the refusals ended, at the market's rate.
