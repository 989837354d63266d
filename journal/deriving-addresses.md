# Deriving addresses

An address with its tree of aggregate keys takes up to a second to derive. The chain used to derive one for every block that closed an
election, on the thread that votes, and again for every stored election at each start. One lottery ticket can make any number of closing
blocks: a test made a node derive 300 addresses with one.

The chain now holds signer sets only, and custody derives the addresses as a job (`cosign/src/vaults.rs`).

## Which ones

A node needs the baton's address, those of later offices, and retired addresses that still hold coins. A node with an empty disk can tell
which those are without deriving any, because handovers name every office's address in order, so the nth address in the books is the nth
office's. It starts only once it has reached Basalt's tip. After a year it derives one address, and one more for each that holds coins.

The balance sheet counts the addresses that the baton has named, so it does not wait. The list of past committees takes old addresses from
the same source. A deposit address is always derived.

Each result is stored, so a restart derives nothing, except an election that has not taken office. A node with no seat keeps the pruned form.

## When

| Start when | Head start | Work that an attacker can cause |
|---|---|---|
| The closing block is sealed | None, since that seal usually seats the winners too. | None |
| The closing block is on the best chain | 11 blocks | One address for each reorg |
| **It is four deep, once for each epoch** | 8 blocks | One wasted address an epoch |

If the guess was wrong, the right address is derived when its set takes office. Until then a node treats the baton's own address as the
destination of payouts, so withdrawals go on. Signers that have the address refuse such a payout, and those that lack it hold the handover,
so a payout can wait for as long as neither group has a quorum. Sweeps wait until all retired addresses with coins are derived, since they
share one budget.

## At what priority

A member attests only once it has derived the baton's address, so signers, newly elected ones included, derive on a thread of their own. Other nodes use one with the lowest priority, so that a thousand on one machine leave the processor to
the signers. On a machine that is always busy such a thread may hardly run, so a node starts the job again at normal priority once it has had
to tell a client "not yet". The lab's census would have made every node do that at once, and now waits for the handover.

## Measured

One run of `scenarios/wipes.json` with 48 producer processes, 15 devices and 8 members, in a test build, on 32 cores that other work kept at
a load of 50 to 70. Times run from the job's start to its result, in ms.

| Epoch | Signers, median | Longest | Other nodes, median | Longest |
|---|---|---|---|---|
| 0, which includes each process's one-time work for the devices | 1,498 | 3,241 | 1,863 | 2,719 |
| 1, while every device was wiped | 666 | 1,413 | 3,423 | 8,305 |
| 2 | 203 | 237 | 250 | 315 |

We did not measure 1,000 nodes in this run. Each node logs `derived an address` with `took_ms`.
