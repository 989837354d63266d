# A pool that followed the guide never voted to lower the usual rate

## How it showed

An independent test of the operator's tools found it on real processes. Each signer had only its key, and a rig at another node mined for it, as the guide says. After 38% of the hashrate left, elections stayed void and nobody voted.

## Cause

A member votes only if nine tenths of its own tickets are blocks, which shows that it is not being censored. It drew the tickets of its own rigs, and this one had none.

## Fix

Such a member counts the blocks of the best chain that name its keys. It votes if they reach four fifths of its weight's share of the usual rate.

| Option | Why not, or why |
|---|---|
| A setting that names the rigs | It is exact, but every pool that follows today's guide would still never vote. |
| Take the rigs from the blocks that name the key, and draw their tickets | An attacker censors the true rig and names each victim once. All its own tickets are blocks, so every victim votes. |
| The election's own count of each voter's blocks | That includes orphans, which a private fork can name. |
| **Count the blocks on the chain against the usual rate** | An attacker must mine as many blocks as it censors, and give them away. |

We chose four fifths, and not nine tenths, because the usual rate is itself a matter of luck. A weight of 100 blocks is out by a tenth in one election of three.

## Cost

Such a member may vote although a fifth of its blocks are censored, where one with rigs allows a tenth. An attacker with two fifths of the hashrate could also stand in for half the weight, but it can win a third of the seats anyway. The usual rate still cannot fall below half in 28 days. A pool that has itself shrunk leaves the vote to its operator.

## Tests

`a_member_without_rigs_votes_only_if_blocks_name_it_about_as_often_as_usual`. The attack with late seals, whose blocks name the largest pool, now also demands that no such member votes.
