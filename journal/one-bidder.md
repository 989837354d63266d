# One bidder

## The problem

Payouts, sweeps and forwards each had their own bid and their own test for being stuck. Sweeps lacked the raise that the other two had, and knew nothing of who waited for them. `fee_cap` bounded the funding of sweeps but not their bids. The status then planned a payout again, by the key path, and guessed from a few figures why nothing had happened.
An independent test of payouts found seven bugs there, of which three stopped every withdrawal and three named a wrong cause.

## What was built

`cosign/src/coordinator/claim.rs` has a `Claim`: an urgency, the blocks that have left the transaction out, the cost of its conflicts, and a list of bounds, each with the cause to give. `Claim::bid` returns the fee or the first bound that is too low. `plan.rs`, `sweep_bid.rs` and `batch.rs` only fill one in.
The payout's builder says which of the reserve, the limit and the cushion bounds its fee, and which bounds its fee outputs. The status passes those values on.

A node that coordinates nothing must still explain a delay, so it calls the coordinator's own function, by the key path. A device calls it with the task and the spend path of its last turn.

## Which sweeps are urgent

| Option | Verdict |
|---|---|
| All sweeps bid for the next block | A large recycle fills that block, so each estimate is our own bid and the next adds 2%. In a market of 20 sat/vB against 5, it also costs four times as much. |
| Keep the estimate for 25 blocks, and only raise by a quarter after three blocks | From 5 to 20 sat/vB takes seven raises, or 21 blocks. |
| The books mark the fee outputs that a withdrawal caused | It changes a format, and misses the withdrawal that comes after its batch was funded. |
| **The coordinator counts what the saved queue lacks, and the first batches that bring it are urgent** | Chosen. In full blocks a withdrawal is paid in two blocks, and one batch of three pays the high rate. |

Urgent sweeps take at most half a block for each address. Each address counts the whole lack for itself, since the other's signers may hang. That can make too many urgent, and never too few.

An urgent sweep doubles after two blocks, where a payout quadruples after each. It is 30 to 350 times the size of a small payout, so overshooting costs far more. Against blocks that take nothing under four times the estimate, it is mined in the fifth.

## Blocks that do not count

A sweep's count comes from the height at which it entered the mempool. Taken alone, that would raise every stranded sweep at the end of a spike, just when it is about to be mined. So a block counts only if the sweep paid the estimate of that time, which the node now remembers for three blocks.
A patient sweep is also excused while others from its address are being mined, or a large recycle would bid against itself.

## Sharing a network with release 0.4.0

Bids need no new rules. A device of 0.4.0 refuses an urgent sweep's fee as wasteful, and gives way after two blocks or once five devices have asked. Meanwhile a coordinator of 0.4.0 makes the sweep at the old rate. We ran the story of full blocks once on a network that 0.4.0 had founded, with two of five devices and one of three pools still on it. The withdrawals were paid after five blocks.

## What it costs

- An urgent sweep pays the estimate for the next block. One batch by the key path is 5,800 vB, so 20 sat/vB in place of 5 costs 87,000 sat more.
- Anyone with a large balance can make sweeps urgent by withdrawing it. They still burn no more than their fee outputs, which is the bound that held before.
- A patient sweep that lies behind full blocks rises by a quarter every three, so it ends up to a quarter over what those blocks take. It used to wait without end.
- Each pass of sweeps plans one payout more while withdrawals wait. A device does that for a proposal only if it asks for more than a patient sweep may.

## What failed

**A story that passed without its fix.** The simulation's markets first judged only how long the head of the queue stood still. A queue that crawls keeps its head moving, so they now judge each withdrawal's wait. The worst is 6 blocks, against a limit of 12.

**Leaving stale sweeps to their replacements.** Spare fee outputs go home by evicting the sweeps that hold them, and one test saw that cost 301 sat/vB for moving nothing. We had them wait while their address held other coins. Seed 18 of the simulation then left 176 BTC at an old address for good: an address whose spare fee output is large enough for the script gets no other until that has gone home.
We took the rule out. The waste stays, and is at most the evicted sweeps' own fees once more. Ending it needs a payout that funds such an address anew.

**Holding back coins that a spike has made dust.** We had a patient sweep wait while the market made dust of a coin that the posted price did not. The next payout posts the new price, and a handover's fee outputs may move dust, so that only put the sweep off by a block: 130 of 200 such coins were still swept.
We took that out too. Below `fee_cap` such a sweep can still cost as much as its coins are worth, which bounds its fee output.
