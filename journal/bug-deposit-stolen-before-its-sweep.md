# A deposit that was stolen before its sweep waited for ever

## How it showed

An independent test of the clients found it on real processes. A deposit with a memo reached the vault's last address, and that set's keys took it before its sweep. Its entry stayed `confirming`, with the advice to wait, and the feed kept it pending.

## Cause

The books dropped the deposit's claim and noted a theft, but not whose deposits it had taken. An entry with no credit was taken to be waiting.

## Fix

The books now list the claims that a theft drops, and a node records each with its block. The entry is `lost`, with the cause `stolen`, while that block is on the best chain. That also covers a forwarded payment at an old address.

## Cost

The store has one more table. The upgrade does not mend a theft that 0.2.0 had already read, because only Basalt's old blocks name it. Such a node goes on saying `confirming` until it is wiped.

## Tests

`a_deposit_that_old_keys_take_before_its_sweep_is_called_stolen_until_a_reorg_undoes_that`, in `crates/cosign/tests/custody/deposit_answers.rs`, failed without the fix.

The first case now passes on real processes.
