# A handover that blocks leave out is not always replaced

A change to roll calls redrew the simulation's stories, and `a_payment_to_a_set_that_the_baton_skipped_is_forwarded` lost its staging. Blocks were full of transactions that no mempool showed.
The handover to set 1 stayed pending for 23 Basalt blocks, while sets 2 to 5 took office. No signer had refused anything, and every address was derived. Once blocks had room, the baton went to set 1, and to set 2 in the next block.

We have not traced it. Our guess is that the fee for a replacement was above what the coordinator may offer.

That story is about a skipped set's deposits, so it now keeps the first handover back instead. `a_handover_that_blocks_leave_out_is_replaced_once_a_later_set_takes_office` has its old staging, and is expected to fail.
