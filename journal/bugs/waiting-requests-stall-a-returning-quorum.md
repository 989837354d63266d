# Waiting requests kept a returning quorum from paying

## How it showed

An independent test of the network's limits cut off two of five devices and a follower for 8,640 blocks, which is three days. There is no quorum without them. Their users went on withdrawing, so 15,000 requests waited in their mempools.
After the split healed, no withdrawal was paid for 135 s, and the follower took up to 12.6 s to answer `/status`. With no request waiting it took 1.7 s. The runbook promises that payments resume within seconds. Nothing was lost.

A split with miners on both sides did the same, because the reorg fills the losers' mempools.

## Cause

Each block that moved the tip walked the whole mempool five times. It looked for stale requests, pruned the spare signatures, looked for stand-ins, sorted each account's requests to see which were held, and added up all totals anew.
It also read 1,024 kept requests from the disk. That took 15 ms, which nobody notices every 30 s. A node that is catching up pays it for every block that it has missed, and takes 256 of them in one step.

## Fix

A block now costs only what it holds. The mempool files each request under what can end it, works out which are held only for an account that is asked about, and leaves the rest to one call for many blocks.
[The design](../a-block-costs-what-it-holds.md) has the options and the figures, and the other steps that had the same fault.

## Cost

- The first request of an account after each block, and a read of its available balance, go over that account's waiting requests.
- We estimate that the two new indexes take 150 bytes for each waiting request.
- A stuck request is given up, another key's signature stands in, and a kept request is offered again, up to a quarter of a second after the block. At a node that is catching up it can be over a second.
- A held request now keeps its turn when one of its signatures takes the place of another that has ended or cannot pay. It still loses its turn when its owner signs it again.

## Tests

The chain's `costs::a_block_looks_at_no_waiting_request_…` counts how often 160 blocks look at a waiting request, with 400 waiting and with none. The blocks change the price, and the balance of the account that waits.
`a_block_that_ends_some_requests_looks_at_no_others` and `blocks_read_no_kept_request_until_the_node_tidies_up` cover the other passes.

`bookkeeping::a_node_answers_as_one_that_judges_every_request_at_every_block` plays random requests, spenders, revocations, watches, prices and reorgs at two nodes, and compares all that a client can ask and the block that each would mine.
After every block of any test with up to 1,000 requests waiting, the test rig also checks the indexes and the totals against a pass over the whole mempool.

These tests need hooks that the old code lacks. So we saw the first three fail by putting the pass back at each block, and the comparison fail by letting a reader use old marks, and by ignoring revocations. It passed 1,000 cases of another seed.
