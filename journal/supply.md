# A check of the supply, apart from the executor

Every node runs the same executor. If a bug in it mints, all of them agree, both layers seal the block, and the thief's withdrawal is saved. A saved withdrawal must be paid, so the only
moment to catch it is before the seal. The books would not: they learn what is owed from Basalt, and pay whatever the queue says. `larkspur audit` would, afterwards.

## What is checked

`chain/src/rules/supply.rs` compares what a block's delta does to the balances with what its body brings and takes: credits, withdrawals and the header's fees. It reads the earlier balances from the
parent's state and not from the delta, and adds in 128 bits, since our amounts saturate. The next state is then made by applying that delta. The executor used to return a state of its own, through which a bug
could have changed a balance that no check saw.

**The plain equation was not enough.** `balances + withdrawals + fees = opening + credits + advances` still holds if the executor forgets an advance, and pays a deposit that was mined again a second
time: the balance and the advance are then both too large by the same amount. So the check works out each account's advance by itself, from the body, and counts only the rest of a credit as new money.

## Options

| Option | Why not, or why |
|---|---|
| Recount every account at each start and election | It is a walk of a million rows on the thread that votes. The sum holds at genesis and each block keeps it, so a recount could find only a damaged store, which has checksums. Not built. |
| Keep the block, and have signers refuse to attest, vote or pay | That is four places, and the emergency's settlement and endorsement are two more. Each would need the verdict on all ancestors. Not built. |
| Park the block | A seal, a polka or an emergency payout unparks a block, on purpose. |
| Call it invalid | Peers would be banned. The block may be right and this build wrong, so mended and unmended nodes would ban each other during the very upgrade that ends the bug. |
| **Never hold the block, and ban nobody** | Chosen. Nothing can be signed for a block that a node lacks, so there is one place, and a mended build simply downloads it. |

**Refusing alone turns a theft into a halt.** The request is in every mempool, so every honest producer would put it in every block, and refuse each. Producers therefore check each entry as they add it, on a fork of
the executor, and leave out one that fails. The state's maps share their structure, so a fork copies only the paths that the entry then writes.

A node does not stop signing when it sees such a block, or anyone who knew the bug could stop the network for one request's fee. It raises `supply_mismatch`.

## Evidence

Tests plant three bugs in the real executor, through a switch that only their own thread can set: a transfer to oneself that reads a stale balance, a balance that is off by one satoshi, and the forgotten advance.
In the simulation every node has the first. Producers leave its request out, and no node follows a miner's branch of 30 blocks that holds it. Honest withdrawals are paid throughout. With the check made to pass everything, all four of the chain's tests of it fail.

Any alarm with no bug planted fails a seed or a test of the simulation. None came in its 330 tests, which include deep reorgs and advances, or in 59 more seeds. None came in [2,000 later seeds](checks/long-runs.md) either.
The check's share of a replay's time was not measured.

## The alert on outflow

A bank run looks like a theft, so nothing is held back. `LarkspurOutflowHigh` counts withdrawals from the block that records them, which gives operators six minutes before they are saved. A counter with Prometheus's
`increase` would jump when a node catches up or reorganizes. The node keeps one sum for each block of the last day instead, and reads only new blocks at a scrape.

## What it cannot see

A bug that keeps the total, such as paying the wrong account, passes. So does a false credit in the books, which both sides of the sum believe.
