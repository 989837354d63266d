# Four lasting connectors

## The problem

A set had one connector, and a forward that Basalt did not mine held it. [Spares](spare-connectors.md) were the way round, but each took a payout and served once. So nothing helped during a pause or with an empty reserve.
A skipped set got its connector on request too, and that could end an older set's forwarding. Three open bugs, and several hundred lines that decided when to ask, had this one cause.

## The options

| Option | Why not, or why |
|---|---|
| Spares that are made ahead | Tried before. Each serves once. |
| Eight connectors | Each costs about 100 vB a day by the key path, and 640 by the script. With two open, four already outlast two stale forwards. Not built. |
| Connectors for skipped sets, in the handover | Only seven sets keep theirs, so that would retire older sets at once. |
| **Four with the baton, and joint forwards for skipped sets** | Chosen. No payout is ever made for a deposit's sake. |
| Use any free connector | A hostile device could have four forwards a block pay for their own outputs, and four crowds of dust could hold them all after a rise by a hair. |
| Let each device open two a block | Four hostile devices would still open four. A count over all devices would let one use up the honest ones' turn without broadcasting. |
| **The first two that no stale forward holds** | Chosen. It needs no memory, and the coordinator and the devices' thrift call the same function. |

The books count four from the payout that posts version 3, and not from the next block as for other rules. A reorg could otherwise put a later handover into the posting's block, and turn three of its connectors into dust.

On paper a hostile device could waste about 490 vB a block before: a payout for a spare, its sweep, and a second forward. Now it can cause two further forwards, or 370 vB, and none of that is the reserve's.

## Raising a forward

[The old rule](bugs/low-estimates-hold-a-forward.md) raised once after three blocks, and again only after 18. A device cannot tell low estimates from empty blocks, so one of the two had to give. A forward now gains a quarter every three blocks, until its addresses' limits end that.
With estimates at 75% of the market it arrives within 7 blocks, where it took over 21. At 20% it takes 25, and never arrived before. The cost is that 15 empty blocks in a row triple the fee, where they added a quarter. The test that forbade this was replaced by one that pins the new schedule.

Reading the old rule showed one more fault. A newcomer replaced the pending forward, which restarted its three blocks, so a deposit in every block could keep it from ever being raised. A forward that a block has left out is now left alone until it is raised.

## What we got wrong

- We first raised every forward alike. One that a hidden reclaim had voided then ran past 15,000 sat, and a test caught it. A forward with a reclaimable deposit keeps the slow schedule.
- We dropped the rule that the baton's set goes first at two heights in three. With one connector, as before the amendment, its deposits then fell behind. It is back, as an order and not as a permission.
- Newcomers that always go by a free connector never help the two or three deposits of a stale forward that are too few to replace it. They now join those, if that costs them no more.
- A skipped set counted as signing only because its connector was a coin at its address. It now counts for as long as it forwards. A failing test of something else led us to that.

## What is left

Four stale forwards still hold a set, but the last two need a rise of the market by several times. Before the amendment, this build asks for no spare, which [was a mistake](bugs/stale-forward-holds-the-only-connector.md).
The turns of [aged deposits](aged-deposits.md) stay, since they also search for a hidden reclaim.
The lab's block 0 has only the coins that its scenario names, so there the first payout makes the connectors.
