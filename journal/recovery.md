# Recovery: going on after a deep reorg has undone credits

## The problem

Credits form a numbered, hash-chained log that Basalt alone defines. A reorg of six or more blocks rewrites the end of that log after Larkspur has sealed its own copy. Most
deposits come back, in other blocks and another order, perhaps at another fee. A few are double-spent. Payouts are undone too. Every node halted, and nothing could restart it.

Payouts needed nothing new: the baton that Basalt now shows says how far the queue is paid. That left three questions.

## How does Larkspur get back onto the log?

These were argued on paper, and only the last was built.

1. **Take the credits back.** The money may have been withdrawn or transferred, and a sealed balance would no longer be final.
2. **Remember the outpoints that were credited, and skip them.** A deposit can come back under another transaction id, because its sender bumped the fee or it was batched again with
   others. It would then be credited twice. A changed deposit fee needs a further rule.
3. **Have the operators deposit to each account what it lost, and resume when every account is square.** The books would then need no change. But a deposit that waits for a handover or a
   sweep cannot come back until signing resumes. The operators would pay for it, and the user would get it twice.
4. **Turn each undone credit into an advance, which the account's next credits repay.** This one rule covers the order, the fee, the transaction id, a late return and a second reorg.

The price of 4 is that it cannot tell a returning deposit from a new one. If a stranger's deposit to you is double-spent, you keep that credit, and your next deposit pays for it. On Bitcoin
you would have lost the money at once. Operators can release an account by depositing for it.

## How do both layers agree?

We first thought of approvals recorded on Larkspur, with a count for each layer. But a seal already is both layers' signature, by the set in office, and it already overrides a node's own view of
Basalt. So producers rewind the log by themselves, the alarm keeps signers from attesting and voting, and an operator lifts only their own node's alarm. The seal on the rewind is the record. A node
that syncs later needs no rule at all.

Letting only consenting producers mine the rewind would have been as small. It would have split the miners until most of the hashrate had consented, which is more than a quorum.

Consent lives in memory, so it must not be what protects the money. That is the old rule that no payout is signed while the vault is short, which now counts the loss.

## What went wrong

- **A lock outlived its block.** The alarm stops the devices in the middle of a seal. If they were locked on a block with an undone credit, every node parked that block, and they could vote for
  nothing else. A simulation that we wrote for this never finished. A device now votes for a parked block if a quorum has already prevoted it. An undone price could have caused the same deadlock.
- **We counted returning deposits twice.** We knew that a deposit at an old address was owed both as an advance and as a claim, thought it rare, and wrote it down as a limit. The first rehearsal on
  real processes never resumed: Basalt had mined the handover again ahead of the deposits, so those all waited for a sweep, and a top-up that covered the true loss was not enough. Any reorg across
  a handover can do that. The loss is now the advances less the buried deposits that will repay them.
- **The books stopped at zero.** They subtracted payments from what Basalt showed as owed. An account can withdraw its advance, so that difference can be negative. They now keep both sums.

## What a review broke

Someone who had not written it attacked it, and found three faults. Each now has a test. A [review of old keys](bugs/early-finds.md) found the first one too.

- **Old keys could hide the loss.** Any buried deposit offset its account's advance, even at an address that was safe to forget. Whoever held those keys could park 3 BTC there against an advance of 3 BTC.
  Nodes then showed no loss and signed payouts, and the keys could take the deposit back. The same trick lifted the bound of the reserve on a false history's advances. A deposit now counts only at an
  address that still forwards, or once its sweep is buried.
- **The books still stopped at zero.** They kept both sums, but worked out the reserve from their difference. Once an advance greater than all other balances had been withdrawn, each deposit looked like
  unburied income, which left no reserve to spend, and payments stopped while deposits kept coming. The balance sheet now compares two sums.
- **The seal did not end every alarm.** A node waited for a seal above its tip at the time of the alarm. After a restart that was above the seal on the rewind, and if the quorum needed that device no
  further seal came. The height served only the alarm for an unsealed credit, whose block is parked anyway, so we removed both.

The checker missed a payout that was signed between the operators' consent and the top-up, since it compared the vault with the advances only at the end. It now does so at each payout.

Voting for a parked block weakens neither layer: the members' attestations are still checked, and a quorum that prevotes could as well commit. Such a seal can cover an undone credit, which the next
rewind takes off again. We also simulated these on 8 to 12 seeds for each case, and all recovered: a second reorg before and after the seal, a partition and then a power cut on every host, a reorg across a change of
device, a recovery by the emergency path, a reorg during an emergency, signed transactions kept back and replayed, and a needed device that came back with an old or empty disk.

One halt remains. If a reorg parks a block that a device is locked on, and a normal quorum never returns, that device refuses every emergency payout, since its block may have been sealed and no
producer builds on it. A simulation with three devices stopped paying in this way, and paid without the reorg. A cure would let a prevoted block override a node's view of Basalt in fork choice, as a
seal does. That gives the devices more say over the best chain, so we left it as a stated limit. It has [since been built](bugs/40-deep-reorg-in-an-emergency.md).

## What we did not build

The other alarms have no way back. After conflicting seals, any choice takes back a saved withdrawal, and after a lost baton the keys must be taken as stolen.
