# A mined withdrawal to the vault was lost

## How it showed

It was a known limit. An independent test built a block with a withdrawal of 5 BTC to the vault's address, and sent it to `POST /blocks`. It was saved and paid, and the reserve gained the money.

## Cause

Only the API refused such a request. Gossip, mining and the rules on blocks all took it.

## Fix

The mempool refuses every address that the node knows for the vault's, under any rules. That includes winners that a signer has derived ahead. It drops a request whose recipient it learns of later, and takes none back from a reorg.

[A rule of the chain had been rejected](client-mistakes.md), since blocks would wait for derivations. But a header names the buried baton's holder, and Basalt has named every address up to that one. Under [version 2](second-rules.md), a node parks a block that pays one of them,
as it does for a false credit. A node that has not read that far parks any block with a Taproot recipient until it has, so no verdict is ever taken back.

## What stays open

A producer's own software can still record a withdrawal to winners whose handover is not buried. We reasoned through three ways to close that, and built none.

- Parking by whatever a node has derived lets a miner time a block so that nodes split on it.
- Parking until every elected address is derived puts derivations on the path of every Taproot withdrawal, at every node.
- Crediting the payment back needs the payout to name the account, which changes its layout for every reader.

## Tests

They are in `crates/chain/tests/chain/recipients.rs`. The simulation has `even_under_the_first_rules_no_mempool_takes_a_withdrawal_to_the_vault`.
