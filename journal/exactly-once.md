# Exactly once: a baton, and proposals that are recipes

A proposed sweep no longer names its own inputs, as it does in this entry: [fee-limit](fee-limit.md) replaced that with batches that every signer derives.

## The problem

A withdrawal is signed many times over: at each seal, at each fee bump, by two coordinators after a partition, and again
at a new address in a recycle. Any of those signed transactions can be mined later by whoever holds it. We need all that
pay one withdrawal to exclude each other, even when every signer has lost its disk in between.

## The options

These were argued, not built: the question is one of safety, and a benchmark does not answer it.

1. **Remember the inputs** that any retry must conflict with. Safety then rests on the disks of a quorum, and half our
   signers are anonymous machines that we promise may come back empty.
2. **Agree on each payout** with the BFT engine before signing. It adds three message delays to the main job, does
   nothing for the emergency, in which there is no BFT quorum, and a fee bump still has to conflict with what it bumps.
3. **A baton**: one output that every payout spends first and makes anew, with the count of paid withdrawals beside it.
   Basalt's own double-spend rule is then the lock. It costs one vault input and two outputs a payout, and caps us at one
   unconfirmed cluster, about 2,900 payments a block.

We chose the baton. The test that matters most has three versions of a payout that need *different* coins, mines each
in turn, and offers the others to Basalt afterwards.

## Checking a transaction, or building it

The plan was for the coordinator to send a transaction and for signers to check it. Writing down the checks against a
coordinator that wastes rather than steals changed that. "No needless input" is easy; but a coordinator can also pick
160 small coins that are each needed where one large one would do, or stop one withdrawal short of what fits. Each such
rule amounts to running the planner again and comparing. So the signer does only that: the proposal is six terms and a
transaction id, about 180 bytes whatever the payout's size, and the policy judges the terms.

The price is that all signers must see the same coins. A proposal therefore names the Basalt block it was built on, and
a round that a new Basalt block overtakes starts again. Another is that a bug in the builder is in every signer at
once. The checkers that judge runs read only Basalt's blocks for that reason.

Sweeps could not be made recipes in the same way. Which coins are still free depends on the mempool, and asking 35
signers to look up thousands of outpoints for each sweep is too dear. A sweep names its coins; it can only pay the vault.
