# Amending the fee settings and the rules

Nothing in genesis could change. A market that stayed above `fee_cap` for four weeks opened the emergency leaf, and any new rule needed all nodes to restart together ([upgrade](upgrade.md)).

## Who approves

An approval is a free request by a voter or a device, gathered and cleared as those for [a new device](replacing-devices.md) are. The same code in the node signs both again after each election. We considered one request that
carries all the signatures, which is smaller. It needs a second way to gather signatures, and lets any one device choose the moment. Signalling in blocks, as in BIP 9, gives the devices no say.

An amendment names its quorums, and the chain never accepts less than the normal ones. With a fixed 85%, a sixth of the weight that has left for good could veto every upgrade. With only the normal quorums, new rules could come
while half of the hashrate had yet to upgrade, and the next election would be void. It also names a last height, since void elections never clear approvals.

## When it holds

**An amendment changes either the fees or the rules.** Our first sketch allowed both, due after an epoch and a week. But a slot differs between rival blocks. A node without the new rules could then sit on a rival that was one second too early
to bring them in, and be neither current nor able to say why. New rules now wait only for a height, which everyone knows an epoch ahead.

We did not tie amendments to elections. Nothing in an address depends on them, and a cap that is too low is just what stops handovers.

Signers differ in their newest seal, so a payout is built from the settings at the block on which it relies.

## The daily limit

The books read Basalt alone, so the first payout under a new limit posts it in its commitment. The audit and the oracle check each payout's limit against the block on which it relies.

- **It holds for the posting payout itself.** The design had it hold from the next Basalt block. But the limit is raised when the old one is used up or too small for the market, and then the posting payout could not be afforded.
- **A new limit starts full.** If the buckets kept their levels, a cut from 5 BTC to 0.02 BTC with full buckets would stop payments for 250 days. The price is one more limit at once for each amendment, which both layers have approved a week before. Version 4 [ends that](bugs/amendment-refills-the-limit.md).

The judges in Python take a payout's limit from Larkspur's blocks and never from what it posts, so a forged or repeated posting refills nothing. Our first draft put that rule in their shared reader, where one mistake would have
blinded both, so each now has its own. The formats page does not say that a change of one odd satoshi leaves both buckets as they are and is not posted. The judges took that from the oracle.

## A node that lacks the rules

It refuses any block after the last one of the old rules, so it neither follows nor mines a branch of its own. It halts, and every answer names the version and the height. From then on it bans nobody for what it cannot decode.
An alarm warns it an epoch earlier. A node approves only rules that it knows, and only while the voters hold the baton, so the approvals show that those who must sign the next payout have upgraded. That second condition [blocked the rules in every long stop](bugs/stop-blocks-new-rules.md), and is gone.

The simulation upgrades a network of seven devices one node at a time, to rules that exist only in tests, while a device, a small producer and a follower stay behind. It checks at every step that seals and payments go on.

On real processes, `tests/node/separate_signers.rs` approves an amendment with the runbook's command at the sockets of a bare quorum of separate signers, after a node has refused it.

## What is left

- One amendment waits at a time, so new fee settings hold an urgent change of the rules back for up to a week.
- Approvals do not wait for older sets that only forward deposits. If such a set's members stay behind, its depositors must reclaim.
- An old build that starts far behind may be unable to decode a batch that holds blocks from both sides of the change. It then never answers, but says only that it is catching up.
- The test rules change which blocks are valid, and no format, since one binary plays both builds.
- No scenario or act amends, so the two judges in Python have followed amendments only in made-up records.
