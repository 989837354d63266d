# A deposit that was stolen before its sweep waited for ever

## How it showed

An independent test of the clients found it on real processes. A deposit with a memo reached the vault's last address, and that set's keys took it before its sweep. Its entry stayed `confirming`, with the advice to wait, and the feed kept it pending.

## Cause

The books dropped the deposit's claim and noted a theft, but not whose deposits it had taken. An entry with no credit was taken to be waiting.

## Fix

The books now list the claims that a theft drops, and a node records each with its block. The entry is `lost`, with the cause `stolen`, while that block is on the best chain. That also covers a forwarded payment at an old address.

## Cost

The store has one more table.

## Mending a store of 0.2.0

Only Basalt's old blocks name a theft that 0.2.0 had read. After the migration a node looks for deposits that have neither a credit nor a claim in its books. If there is one, a second set of books reads Basalt from genesis up to the theft, in the background.
Answers that hold such a deposit are `not_ready` meanwhile, and a restart begins the search again. A node with no such deposit reads nothing.

We rejected reading the real books again, which would stop payments at every node at once. Following the coin from its own block would be quicker, but would repeat the books' rules on claims.

## Tests

`a_deposit_that_old_keys_take_before_its_sweep_is_called_stolen_until_a_reorg_undoes_that`, in `crates/cosign/tests/custody/deposit_answers.rs`, failed without the fix.

The first case now passes on real processes.

`the_upgrade_finds_a_theft_before_a_sweep_that_release_0_2_0_had_read` failed without the mending. It strips a new store, and we did not run the old release for it.
It hung on our first attempt, which asked for the block of genesis for ever, because the records do not list that block as on the best chain.
