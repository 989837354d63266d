# Bug: new requests evicted those that a reorg had undone

## How it showed

An independent test of the core undid 8,000 recorded transfers with a reorg of under 12 blocks, and then sent 300 others. In two runs, 161 and 232 of the 8,000 were never recorded again.

## Cause

Undone requests could exceed their class's capacity, but were ordinary entries afterwards. Each newcomer found the class full and evicted one. Our test confirmed the tester's lead: with a full mempool, a reorg of one block could lose a withdrawal in the same way.

## Fix

Undone requests have a room of their own, and a request is evicted only for another of its room. Another signature of the same request stays in that room.

Merely marking them as safe from eviction would have let them keep newcomers out. A room with no eviction at all would have let a miner fill it for a day with requests that can never pay. So when a reorg finds the room too small, those that earlier reorgs have left stuck give way first.

## Cost

The mempool can hold 105,000 requests, where it held 80,000. More than 80,000 undone requests that can all be paid still do not fit. Those that were 12 deep are on disk as before.

## Tests

We saw `newcomers_evict_nothing_that_a_reorg_has_undone_and_find_room_beside_it` and `a_full_mempool_keeps_a_named_withdrawal_from_one_undone_block_even_once_it_is_signed_again` fail without the fix. `a_miner_cannot_keep_the_room_for_undone_requests_full_with_some_that_never_pay` guards the new room, and we ran it only with the fix. The tester's case now passes on real processes, as does its control.
