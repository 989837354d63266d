# Spenders

## The problem

In an exchange's trial, the whole balance was under one key that had to be online. Moving to a new key did not help. A customer paid 2 BTC to an old address, and a copy of the old key took it in 5.5 s. The same list was paid again under the new key, since references belong to an account.

The account's key is in every reclaim leaf, so it must stay. It now appoints other keys, which share its balance and its references. A request's id leaves its signer out, so the rule that pays a reference once needed no change.

## What "daily" bounds

Only the last of these was built. The figures follow from the rules, for a limit of L.

| Rule | The most in 24 hours | State for each spender | Why not |
|---|---|---|---|
| A day with a midnight | 2 L, in two blocks | 16 bytes | The thief chooses the moment. |
| An allowance that refills at L a day | 2 L, half of it at once | 16 bytes | "At most the limit" would be false for any revocation that takes time. |
| A list of what was spent, and when | L | Unbounded: 10,000 cancellations for 0.01 BTC | The thief chooses its size. |
| 25 hourly sums | L | 217 bytes | Chosen. Money is free again after 24 to 25 hours, so a job that uses the whole limit each day drifts by up to an hour. |

The clock is the recording block's slot. Heights run faster with more hashrate. The parent's slot would make the mempool exact, but after a halt of a day it gives two limits in two blocks.
A thief who mines can still do that after such a halt, by dating one block early. The bound is on the blocks' time.

## Three forms of request

A payment is named. An appointment has a nonce and no reference, and a revocation has neither.

We first meant to name appointments too, since `prepare` and `submit` knew only named requests. But a spender can cancel any reference, so a thief who saw its successor's appointment could have spoiled it for 100 sat. A nonce also orders two changes of limit.
The price is that two appointments which are prepared together get the same nonce, and one must be signed again.

A revocation cannot have a nonce, because the account's next request would kill one that was signed in advance. It needs none, since a key is revoked once. It is free because the thief may have emptied the account.

## The mempool

Consensus bounds the money. Most of the work was in keeping the thief from delaying others, since every queue was by account.

| The thief | Before | Now |
|---|---|---|
| Sends 8,000 requests | The account is full. | The count, the rank for eviction, the turns in a block and the turns in gossip are by signer. |
| Sends requests for the whole balance | They reserve it. | What waits counts against the limit, and the rest is refused. |
| Fills blocks with withdrawals | Every other kind waits. | Revocations have their own room, and the first half of a block. An appointment takes its turn with withdrawals. |
| Holds a reference with a request that never pays | Others get `reference_contested`. | A held request gives way to another key's that can be recorded. |
| Signs an honest payment with a better fee and last height | The honest signature is dropped as needless, and the revocation then drops the payment. | One key's signature never stands in for another's. |

A request over the limit is refused, and not held. Holding it would have let the thief occupy references for nothing, and its signature would have expired at about the time that it fitted.

Revocations get only half of a block, because an attacker can buy a stock of them for 1,100 sat each. We expected an honest one to wait ten blocks behind those, but [it was refused](checks/attack-spenders.md), so they now rank by the money that they guard.

## What we nearly missed

- A node answered "known" for any request whose id was recorded, before it looked at the rules. A spender's copy of an old request would have passed for known under version 2, its batch would have been relayed byte for byte, and release 0.3.0 would have banned the relay. The kind is now checked first, and the envelope follows from a message's contents as well as from the sender's rules.
- The wallet believed any request from a node that had a good signature. Anyone can sign as a spender, so it no longer takes a maximum fee or a last height from another spender's request, and does not reprice one.
- The wallet refuses a whole list if one reference names another payment. A thief could have stopped the payroll for good with one. Such a row is now `taken` if a revoked key signed the other payment, and the rest is paid.
- It first called a row `taken` once the revocation was saved. The thief's payment might only have been waiting when the wallet saw it, which would have left both the old and the new reference payable. It now asks whether that payment is saved.
- The example exchange ended an order at any refusal that was not retryable. A revocation would have closed all its open orders.

## How it was tested

Twenty rules were broken one at a time, among them each row of the table above. The first tests missed two, the rank for eviction and the revocations' own room, and now have a case for each.
The simulation's users and the long-running judges' clients do not yet sign as spenders.

## What it does not do

A reclaim is a Basalt transaction that only the account's key can sign, and the wallet cannot yet prepare one for an offline key. There is no list of allowed recipients. Spenders are held in memory, like producers' keys, and a revoked one stays for ever.
