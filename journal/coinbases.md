# Deposits from coinbases

## The problem

Pools are our users, and a pool pays straight from its coinbase. Bitcoin lets nobody spend such an output until it has 100 confirmations, and refuses the whole
transaction for it. The simulated Basalt's coinbases paid nobody, so nothing had ever met one. An independent test that rewrote Basalt's blocks showed two stops:

- A reward with a memo was the largest UTXO, so it went into every payout that needed more than the baton. After 20 blocks, 0 of 2 withdrawals were paid, although the other UTXOs covered both.
- A reward to a deposit address went into every forward. Another account's deposit still waited after 30 blocks.

The fix had three constraints. A store of 0.3.0 has no mark of a coinbase. Signers of both releases must build the same transaction, or a mixed quorum pays nothing. And the
books of both must credit the same deposits at the same heights until the rules are amended.

## Where the knowledge lives

| Option | Why not, or why |
|---|---|
| A flag on each coin, and `gettxout`'s `coinbase` for deposit addresses | Two mechanisms. It changes rows that 0.3.0 must still read, and an old store needs a lookup for each of up to 80,000 coins. |
| Learn from Basalt's refusal | A payout's inputs are derived by every signer, so all would have to learn the same thing from their own servers. |
| **The txids of the newest coinbases** | An outpoint's txid answers for vault coins, rescanned coins and deposit addresses alike. It is one new row, of 36 bytes for each recent coinbase with a Taproot output. |

The row names the block that it is for. If it is missing, or 0.3.0 has run on the store since, the follower reads the last 124 blocks again, backwards and checked by their hashes. That is 100 and the 24 that the books can undo.
The node signs meanwhile, since at worst it builds what 0.3.0 would have.

## What the builders do

My first idea was to keep young coins out of each address's list by size, so that every builder ignored them with no further code. It fails the second constraint. The fee outputs of a handover are sized by the
number of coins, so one small coinbase would change a handover that 0.3.0 builds validly, and a mixed quorum would then pay nothing for 100 blocks. That was found by reading, and not run.

So planning counts a young coin, and only spending skips it. For the same reason a sweep drops it after the batches are cut, and not before. The two releases then differ only where the old one's transaction is invalid, or in these corners:
the fee outputs are limited by the cash in the 48 largest coins, or a whole batch of 98 is young. No test runs a mixed network through a coinbase.

The price is that the old address is sent a fee output which then waits, and is doubled until it is enough for the script. With 250 coins at 5 sat/vB, the whole recycle with such a wait cost under 250,000 sat, with one young coin and with 120.

A mixed quorum still cannot pay a withdrawal for which 0.3.0 picks a young coin. Either release's signers must have a quorum of their own then, and only the new ones' payout is valid.

## When it is credited

Skipping the coin is not enough. A pool that is credited at six confirmations can withdraw money that the vault cannot spend for 94 more blocks. If the other UTXOs are too little, everyone behind it waits too.
And a reorg of six destroys a coinbase for good, where any other deposit is mined again.

That takes a change of consensus, so it is part of version 3: a coinbase meets the baton only with its hundredth confirmation. The books already had that state for a deposit at an old address, which is a claim that travels with its coin, and a gift that
is surplus. So the reserve, the keys that are safe to forget and the sweeps needed nothing new. Hiding the coin from the books until it matured would have been as short, but then a set could be called safe to forget with a reward at its address.

Credits now depend on the list of coinbases, so books under version 3 read no further block while the list is incomplete. Without that wait, a test's upgraded nodes passed the height of maturity before they knew of the coinbase.

An epoch is 144 blocks, so about seven in ten such deposits are left behind by a handover, and are credited after their sweep. Crediting an ordinary deposit is unchanged.
