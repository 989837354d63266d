# Where a careful client still lost money

## Two payments that were one

Two workers that sent the same amount to the same recipient, and had picked the same nonce, signed the same request. Both were told
`saved`, and one payment was made, in 30 tries of 30 with our own example. The guide mentioned it in the last sentence of a section.

These options were weighed by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| Tell exchanges to hand out nonces from a database | We had, and our own example did not. |
| A random salt in each request | It separates the payments, but means nothing to the client, and must be stored to sign the request again. |
| A reference that the chain keeps unique | It would make a retry safe with no stored nonce. But every node would keep every reference in its consensus state for ever, for a job that the nonce already does. |
| **A reference that is only part of the id** | |

It belongs to the request and not to the withdrawal, because transfers had the same fault. A request without one keeps the id that it
had. The decoder's bound on a recipient's script fell from 128 bytes to 60, where 35 are needed, so the largest block did not grow.

The example now stores each reference's nonce before it signs. A retry then signs the very same request, even in another worker.
It also used to crash on a proxy's error page, just when it could not know whether its request had been taken.
`product/workers.py` makes two of its workers pick one nonce, and replaces three of the node's answers.

## One payment that was two

The wallet called a command finished once a node had taken its request. A user who was told that the fee was too low would naturally
run the command again with a higher `--max-fee`. That made a second withdrawal, and both were paid.

Asking the user would not help a script, so the wallet reprices. Our first thought was to ask the node, at the second run, whether the
first request still waits. That is not enough: the price may have fallen and the request been recorded a minute ago, unknown to its
owner. So a command stays unfinished for as long as its last answer was "waiting". A request that was on its way, and came to wait only
later, is caught by asking the node after all.

The price is that a user who wants a second, identical payment may be shown the first one instead. The wallet says so, and
`--reference` makes the second. That was still not enough: see [bug 5](bugs/05-wallet-pays-twice.md).

## A withdrawal to the vault

Only the quote refused it, and a client need not ask for one. `POST /requests` now refuses it too.

It is not a rule of the chain, because a block's validity would then wait for every address to be derived, which takes a second each
([deriving-addresses](deriving-addresses.md)). A node knows past addresses from the baton's path on Basalt, without deriving them. The gap is
a set that has taken office and has no baton yet, whose address other nodes may already show. At first a node answered `not_ready` for any Taproot
recipient until it had derived that address. That turned honest clients away at boundaries, to guard an address that is never shown for deposits, so it now accepts.
The address of a set that has not taken office is not refused.
