# One account for a million customers

## The problem

At release 0.1.0 an exchange needed a key, an account and a transfer for each customer. A node gave out about 250 addresses a second, since each waited for a peer's copy. The stream of deposits had no cursor, and replayed an account's
whole history on every connection. An address from a market of 1 sat/vB had a fee limit of 4,096 sat, so at 8 sat/vB a deposit of 5 BTC stalled over 40 sat.

[Watches and sightings](deposits-in-the-log.md) put the facts into blocks. This entry covers what we built on them. Options without figures were argued, and not built.

## The default address

The customer number has its own push in the reclaim leaf. Packed into the fee limit, it would read as a limit of over 42 BTC. A numbered address may also be charged a thousandth of its payment, if the market asks for that.

We first meant to give number 0 to every caller who names none. But the release tells clients to check an address by its formula, and such a client would refuse a numbered one. So the API's default stays plain, with a limit of at least 32,768 sat,
and only the wallet asks for number 0. On a network of four devices, a plain address from a market of 1 sat/vB gave these results for 5 BTC:

| Market, in sat/vB | 8 | 20 | 50 | 80 | 150 |
|---|---|---|---|---|---|
| Cost of a lone forward, in sat | 4,136 | 7,540 | 17,350 | 27,160 | 50,051 |
| Forwarded | yes | yes | yes | yes | no |

The wallet's address was forwarded at 200 sat/vB. Customers' addresses always state 32,768 sat, because a limit that followed the market would lead out of the watch that was paid for.

## The rate was bounded, and the size was not

Signers allow the higher charge only near their own estimate, and we took that for enough. An independent attack chose the spend path instead. By the script a lone forward takes about 2,000 vB, which at 50 sat/vB burns the whole thousandth of 1 BTC.

Forbidding the script would strand large deposits whenever signers stall the sessions. Making it wait needs the deposit's age, and signers look no deposit up. So the input gets a relative lock time of six blocks, and Basalt checks the age.
We chose six because a hostile device can take the connector for a block with a forward of its own. A joint forward has no such lock, since its sequences name the set. It is signed only during a halt.

## Deriving a million addresses

Every node derives every watched address, and nearly all of that work is one multiple of the generator. We timed 30,000 random tweaks on one core of a busy AMD EPYC.

| Method | µs each |
|---|---|
| libsecp256k1's x-only tweak, in the version that `bitcoin` uses | 37.5 |
| Its multiplication of the generator, and one addition | 28.9 |
| The x-only tweak of `secp256k1` 0.33 | 26.0 |
| That version's multiplication and addition | 43.0 |
| **A table of 32 × 255 points, and one sum of 33** | **10.5** |

The table takes 0.5 MB and 21 ms to build. Tweaks are public, so its lookups leak nothing. Windows of 12 bits would save another third for 5.7 MB, and sharing the last inversion would need field arithmetic of our own. We stopped there.
Signers and reclaims still use the library's tweak, and a test compares every entry of the table with it.

## The feed

A credit names one account and merges its payments in a forward. A node that watched the address knows the customer at once, but a wiped node knows it only from a sealed sighting.

| Option | Verdict |
|---|---|
| Order by Basalt height, from the rows that exist | A deposit that waits for a sweep is saved after later ones, so a cursor would pass it. |
| Use credit numbers as the cursor | A rewind reuses them. |
| List whatever the node knows at the credit | Two nodes would list different entries, and a client that changed nodes could miss one or get it twice. |
| Stop at a credit until its sighting is sealed | A stranger's payment that nobody sights would stall the feed for ever. |
| **List a deposit in full at the later of its credit and its first true sighting** | Chosen. If the credit comes first, it gives an `unattributed` entry, so the feed always accounts for the balance. |

The cursor is the block's height, the place of the credit or sighting, and the place of the payment within the credit. A sighting gets a row only if its payment was credited in an earlier block, so the usual one costs nothing,
and a miner cannot fill a feed with sightings of made-up outputs. Every node keeps these rows. Behind `api.index`, the cursor would not have worked at any node.

Pending deposits have no place in the cursor's order, since nodes may differ on them. Each page carries them as a snapshot. A deposit leaves that list in the same step in which it enters the feed.

## Sponsoring

A node could buy a watch for every address that it gives out, but then anyone could spend its budget on a quiet day. It therefore buys one only if four blocks that lack the free watch have been sealed. That delays the watch by about eight minutes,
during which the node watches the address itself. The day's spending is counted from the chain. A row in the store would have let each wipe renew the budget.

## Redeposits

An address cannot last, because it would have to trust old keys for ever. So a late payment is reclaimed after 1,008 blocks, straight into the same customer's present address. Our first draft shared the rule of `reclaim`, which fails if any payment
is left behind. An exchange always has payments on their way in, so it would have failed on every run. `redeposit` passes over those.

## What we measured

These are release builds of ee605a00 on 32 cores of an AMD EPYC, with 15 devices, six producers and the exchange's node, which had four of those cores.

| `larkspur bench serving customers`, two runs at speed 25 | Result | Target |
|---|---|---|
| From buying the watch until 1,000,000 addresses are fetched, and every node watches them | 46 and 58 s | 120 s |
| Peak memory of the exchange's node | 77 and 75 MiB | 256 MiB |
| Single calls a second | 12,837 and 11,594 | 2,500 |

Of that time, 12 to 14 s is the wait for the seal, which takes six minutes at real speed. The exchange's node used 48 to 57 s of CPU, because it derives each address twice: once for its index, and once for the batch.

In one run of `larkspur bench serving burst`, at speed 50, 20,000 deposits were paid in one block, and the exchange's node was wiped twice. Each was credited once to its customer, within 35 Basalt blocks, and none was unattributed first.
Another node refused none of a stranger's 3,307 lookups, and the slowest took 2.5 s. Seals were never more than 14 blocks behind the tip.

A debug build on eight cores, which it shared with a load of about 150, also credited all 20,000 rightly. It took 65 blocks and refused 9 of 4,711 lookups, one of them for 34 s. We put that down to the starved machine, and [traced it later](bugs/lookups-refused-in-a-burst.md).
