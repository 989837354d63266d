# A mined withdrawal to the vault was lost

## How it showed

It was a known limit. An independent test built a block with a withdrawal of 5 BTC to the vault's address, and sent it to `POST /blocks`. It was saved and paid, and the reserve gained the money.

## Cause

Only the API refused such a request. Gossip, mining and the rules on blocks all took it.

## Fix

The mempool refuses every address that the node knows for the vault's, under any rules. That includes winners that a signer has derived ahead. It drops a request whose recipient it learns of later, and takes none back from a reorg.

[A rule of the chain had been rejected](../client-mistakes.md), since blocks would wait for derivations. But a header names the buried baton's holder, and Basalt has named every address up to that one. Under [version 2](../second-rules.md), a node parks a block that pays one of them,
as it does for a false credit. A node that has not read that far parks any block with a Taproot recipient until it has, so no verdict is ever taken back.

## Addresses that the baton has yet to reach

A producer's own software could still record a withdrawal to winners whose handover was not buried. We reasoned through three ways to close that, and at first built none.

- Parking by whatever a node has derived lets a miner time a block so that nodes split on it.
- Parking until every elected address is derived puts derivations on the path of every Taproot withdrawal, at every node.
- Crediting the payment back needs the payout to name the account, which changes its layout for every reader.

We later built the first, with three changes that make the split heal.

- A verdict is taken back. A node that derives an address parks the unsealed blocks that pay it, as it does when Basalt undoes a price.
- Only blocks from the twelfth after the election count. Signers begin to derive at depth 4, so a rule that began at once would have given any miner a reorg in each epoch. A set cannot take office sooner, and no node shows its address before that.
- Only sets that every node derives count. A node keeps the address of winners that lost a reorg or were overtaken, and a restarted node does not have it. Overtaken winners count again once a later set is in office, since the handover names them.

An honest device proposes a seating only when both quorums have derived the address, so those quorums refuse any withdrawal that a user can have copied from a node.

**Cost.** If a signer takes over eight blocks to derive an address, a miner can make it leave the blocks that are not sealed yet. The audit does not check this rule, since the chains do not show when signers derived.
Whoever works an address out ahead of its election can still pay it with their own miner, and no rule on blocks could know that address then.

## Tests

They are in `crates/chain/tests/chain/recipients.rs`. The simulation has `even_under_the_first_rules_no_mempool_takes_a_withdrawal_to_the_vault`.
`under_the_second_rules_no_miner_gets_a_withdrawal_to_a_new_address_of_the_vault_saved` failed before the second fix. The limits' own tests fail if no verdict is taken back, if every derived set counts, or if overtaken winners never count again.

## A short fork got round it

An independent test on real processes showed that the start at the twelfth block was wrong. A seating may seal only the election's last block, so the eleven after it can be made again once the address is out. A fork of one block lost 5 BTC that way.

The rule now begins with the block after the election. We accept the reorg that we had tried to avoid: a miner that pays the winners at once is left when the others have derived the address, which signers begin at depth 4. Nothing in those blocks was saved, and they still count in the election.
The script now passes, and `a_fork_below_the_tip_cannot_pay_a_set_that_has_just_taken_office` tries each depth.

Two cases stay, each with an expected failure. Version 1 cannot change, and an address can be foreseen before its election has closed.

## What would close the rest

Crediting the payment back needs the books to know its account, and they read only Basalt. A surer cure is to make the address depend on the hash of its election's last block. A withdrawal in or below that block could then not name it, and later ones are parked already.
That changes the script for every wallet, receipt and audit, so we did not build it. `no_withdrawal_to_foreseen_winners_stands_beside_their_election` is expected to fail.
