# A quorum's return took time in the square of its absence

## How it showed

An independent test of the network's limits stopped two of five devices while a miner went on. When they came back, the first payout took 4.8 s after 20,000 blocks, 16 s after 40,000, and 78 s after 78,000, which is 27 days. Nothing was lost.

## Cause

After each Basalt block, the chain judged the price of every unsealed header again, in case a reorg had changed it. It also read every block of every losing branch. That was 60% of the time.

A returning node fetches blocks faster than it reads Basalt, so it parks them. The chain kept one state off the best chain, for the end of such a download, and each block that was unparked overwrote it.
The next batch then had to walk from the tip to its parent. That was 31%.

## Fix

The chain remembers the hash of the block that was buried at the last check. While that block stands, it judges only the headers that name a later Basalt height. It keeps up to three states off the best chain, and a tip that only grows replaces none.
[The design](../a-block-costs-what-it-holds.md) has the figures, and the smaller costs that grew in the same way.

## Cost

We estimate that the new index takes 80 bytes for each unsealed block. A reorg of Basalt, however short, still costs one pass over all of them, and so does each Basalt block while a sealed credit is undone.

## Tests

The chain's `costs::a_basalt_block_costs_the_same_however_long_seals_have_stopped`, `catching_up_on_both_chains_at_once_…`, `a_node_that_mines_while_it_fetches_…` and `a_miner_looks_for_orphans_only_…` count looks at headers and bytes read.
`a_price_is_judged_again_if_its_basalt_block_loses_long_after_it_was_checked` guards the shortcut itself.

The first four failed with the full pass, a single state and the search of all orphans put back. The last failed when the hash was not compared.
