# Under the first rules, a withdrawal to the vault was saved and lost

## How it showed

It was a known limit, which an independent test showed on a network that release 0.1.0 had founded. A pool's own block recorded a withdrawal of 5 BTC to the vault's address, and the reserve kept it.

## Cause

Nodes [parked such a block](mined-withdrawal-to-the-vault.md) only under version 2. We had thought that version 1 could not change.

## Fix

Parking is no rule of validity: a seal overrules it, in a node and in the audit. So nodes now park such a block under any rules, and a history that an older release has sealed still opens.

**Cost.** While a network of version 1 has both builds, such a block splits them until one side has a seal or the longer chain. If most of the hashrate is on the older release and five devices are not, seals wait for the pools to upgrade. This is from reading.

## Test

`under_the_first_rules_such_a_block_is_parked_too_unless_an_older_release_has_had_it_sealed` replaces a test which asserted that the block was accepted.

`under_the_first_rules_such_a_block_does_not_split_the_releases_while_nothing_is_sealed` shows the cost, and is expected to fail. A node could give up its objection once that branch is far ahead. We have not built that, since a majority of the hashrate could then have such a withdrawal saved again.
