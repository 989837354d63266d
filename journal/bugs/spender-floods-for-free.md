# An account could flood the mempool through a spender that it then revoked

## How it showed

It was a known issue with an expected failure, and an independent test repeated it on real processes: 8,000 waiting requests cost 1,100 sat.

## Cause

A revocation is free, and drops all that its spender has waiting. Only the appointment is paid for, and it bought as much room as an account has.

## Fix

A spender may have 1,000 requests waiting, which fill a block. Its appointment then pays over a satoshi for each. To charge for what a revocation drops would need new rules, and would make the victim of a stolen key pay for the thief's flood.

## Cost

A spender's longer list gets `busy` until a block has recorded the first thousand. A flood is not dear even now: 20 spenders fill the room for withdrawals for 22,000 sat, until the next block.

## Test

`an_account_pays_for_a_flood_that_it_sends_through_its_own_spender` in `chain/tests/chain/spenders.rs`, which is no longer expected to fail.

## What is left

Requests that offer too little do not count against ready ones, so a spender can have 1,000 of each. Counting them would let a held request block another, against promise 144, and dropping them would lose an honest list that waits for a lower fee.
Any account can have 8,000 held requests for nothing, and a ready one evicts them, so the second thousand buys no more than that. We built neither change. `a_spenders_held_requests_count_against_its_room_too` is expected to fail.
