# A wiped node denied an address that it had yet to derive

## How it showed

An independent test found it on real processes. An account had bought a watch for 200,000 customers. For some seconds after a wipe, a node answered `GET /deposit-addresses/{address}` with `not_found` for one of them.

## Cause

A node answers while it derives the sealed watches, and the route took "not in the index" for "not watched".

## Fix

The route denies an address only once the node has derived every sealed watch. Until then it waits up to 2 s, and answers `not_ready`.

We left `copied` and `watched` false for an address that was not derived yet, since refusing every such call would stop a node giving out addresses whenever anyone buys a large watch. That was [a bug too](copied-goes-back.md).

## Cost

While a node derives a new watch, lookups of unknown addresses get `not_ready`. That lasts about 12 s for a million addresses.

## Tests

`a_node_with_an_empty_disk_does_not_deny_an_address_that_it_has_yet_to_derive`, in `crates/larkspur/tests/product/customers.rs`, fails with the programs of 0.2.0.

The first case now passes on real processes.
