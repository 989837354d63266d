# A resumed stream repeated payments that no reorg had taken from it

An independent test attacked [the store of undone payouts](resumed-stream-keeps-a-dead-txid.md) on real processes, and found that it had brought two new bugs.

- A node was down while Basalt undid one block and mined six more. A client that came only afterwards got every `paid` and `confirmed` of that block again at each resumption.
- A node was down while Basalt replaced 26 empty blocks. Each resumption then replayed every payment since genesis.

Another test found the opposite fault. A node that read Basalt again after a false halt noted no undone payout, so a resumed stream kept a dead txid.

## Cause

The node guessed what had been undone. It took a block for buried if the winning branch was six longer, which says only how long the node was away.
The books can undo 24 blocks, and start again after a deeper reorg. The node then took the fork for genesis, or noted nothing if a halt had made them start again.

## Fix

A payout counts as buried only if this node had read its sixth block. The rows of prices above the books' height show that, also after a restart in the middle of a reorg.

Books that start again, for either reason, note an empty range at their count of payments. As the blocks are read again, each is compared with the stored payouts.
The first that is replaced or missing is noted as undone, with all later ones. No format changed.

An earlier change had already made an id of three counts name its last payout while it lies in an undone range. That ends the repeats after one, but it left the false records.

We considered two other ways, and ran neither. Noting every overwritten payout would note a shallow reorg twice, the second time as buried. Deleting the rows of undone payouts would avoid that, but would change what readers of the store can find.

## Cost

A node that was away before a payout's sixth confirmation no longer corrects a client that heard `confirmed` elsewhere, if a deep reorg then undid it. It cannot tell that from a reorg of one block. This belongs to the open bug of a node that never read the block.

## Cursors of two numbers

We had kept the form of such an id, so it could not show that its client had had the correction, which came again at each resumption. Nor could a node that never read the block correct it.
One rule now serves every id: it names the reported payouts that are not confirmed, and its last one while it lies in an undone range. A client that parses ids of two numbers must skip those parts, as our checker now does.

`a_cursor_of_two_numbers_that_has_had_its_correction_gets_no_other` was expected to fail, and now passes. `a_node_that_never_read_the_undone_block_corrects_a_stream_that_began_with_two_numbers` is new.

## Tests

These failed before the fix: `an_undone_payout_counts_as_confirmed_by_its_own_branch_and_not_by_the_winner`, `a_reorg_that_makes_the_books_start_again_undoes_no_payout_below_its_fork` and `a_reorg_that_makes_the_books_start_again_undoes_the_payouts_above_its_fork`.
`books_that_leave_a_false_branch_note_its_payouts_as_undone` fails if `start_over` notes nothing.
The three scripts that showed these bugs on real processes now pass, as does the one that first showed the dead txid.
