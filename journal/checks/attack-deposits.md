# An independent test of deposits under version 3

It was made by a model that had written none of this code. It played an exchange that follows `docs/customers.md`, and that exchange's enemies, by reading and on networks of seven real processes.
After each step it held every node's feed, final entries and customers' lists against what had been paid and against all that any node had said, and ran the audit.

## What broke

### A miner could stop any feed, at every node, for good

On an amended network a block may still hold sightings for the older sets, and consensus does not check them. One that named an already saved payment to a newer set got a row in the older feed.
That code knew no state but its own, so it was unsure of the row, and a page ends at the first row of which the node is unsure. The exchange would never have credited another customer.

A sighting now adds nothing to a credit that names its payment.

### Dust could stop a feed at a node that has started from a snapshot

Such a node cannot judge a sighting, and every sighting for an account made that account's feed wait for the older code. So a made-up one, or a stranger's true payment to an address that expired years ago, stopped the feed there for good.

| Option | Why |
|---|---|
| That node passes over sightings | Lost. Its feed would lack a late `saved` entry that others have. |
| Blocks hold no sightings after some date | Lost. Blocks do not show when an older set stops forwarding, and late payments would lose their final entries. |
| Only accounts with an older credit are concerned | Kept, but too little. Every exchange of today has one. |
| A sighting adds to the feed only within 2,016 Basalt blocks of the credit | Chosen. The headers alone decide it, so all nodes agree. |

This narrows a promise. A payment that is first sighted later than that stays `unattributed` in the feed, and only its own entry names the customer. The documents already gave a client one week to have it found.
Sightings in blocks before the amendment count as they did, so nothing that 0.3.0 has said changes.

On real processes, a node that had joined by snapshot then served an exchange's cursor past a stranger's sealed dust. Such a node still says `not_ready` for good about the lists of an account that has an older credit or any sighting,
and about its feed from a cursor before the end of those two weeks. An exchange that is older than the amendment needs a node that has replayed for those.

### A final entry changed when Basalt returned to an old branch

A deep reorg undid a saved deposit, and after the rewind Basalt went back to the first branch. The very same credit was then sealed again, and repaid its own advance. Repayments were kept by the credit's digest,
so a node that read both blocks afterwards showed the first entry as wholly `repaid`. Its feed differed from the others', and added up to 0 for an account that had gained 891,266 sat.

A credit that names its payment now has its repayment under its block too. The table of undone credits would have mended only a payment's first entry. No seeded run returns to an old branch, which is why none had seen it.

### No seed began under version 3

`larkspur sim` founded every network under the oldest rules, and amended one in forty. Seeds from 30,000,000 up now begin under version 3. The lower ones stay as they were, since the journal names some.
The first 200 passed before nodes could join by snapshot, and the first 80, which CI plays, passed afterwards too.

## What held

| Attempt | Result |
|---|---|
| One transaction that pays one customer twice, other customers, another account, a plain address and an odd fee limit | Each payment had one `saved` entry, with its own customer. |
| A stranger's transactions with the forward's tag, to the vault's address | Nobody was credited, and the audit passed. |
| Two payments in a coinbase, and late payments to the set before | All were credited once. |
| A deep reorg of forwards and a sweep, with a new payment ahead of the old ones | Second credits were `repeated`, and the feed added up to the balance, also at a wiped node. |
| 1,488 payments among dust for 150 other accounts with the longest entries, in a market between 2 and 400 sat/vB, with shallow reorgs and a killed device | All came in, by 18 forwards. |
| A network of 0.3.0, upgraded node by node with payments in flight, amended, wiped, and then reorganized to before the amendment's payout | One cursor read all 68 deposits once. |
| The audit after each of these, resumed and from genesis | It passed. |
| A saved payment that a reorg had put back at its address, a week later | `wallet redeposit --scan` and `reclaim` left it. Its second forward was `repeated`, and the audit passed the reclaims of two others. |
| A set's keys took a week-old payment between two audits | The resumed audit found it, before and after it was buried, and so did one from genesis. |

One short act of `scripts/promises`, on four cores, gave `credits_exact` its first record with named payments. It held in 242 checks. No fault was planted in that record.

By reading, the connector's mark survives storing and demotion, no stranger can make a marked coin, and no two sets of terms give one address.

## Not tried

- A miner that makes up sightings was played only on the custody tests' bench, and a hostile coordinator only in the simulation.
- Older sets' `repeated` entries after three deep reorgs that return to a branch. They still read repayments by digest.
- The audit checks a memo's account, customer, limit and amount against each watched payment. It does not check the memo's epoch, or that a newer set wrote the newer memo. Both need a quorum that lies.
