# The election: the devices must have no say in it

The pace, its acceptance by operators and paying in place have been deleted: the section [Lock 2 again](#lock-2-again-a-slow-election-is-void) replaced them.

## The problem

The vault has two layers only if neither can choose the other. An outside review showed that the devices could choose the
committee. Eleven device keys signed a seal, with no attestations, for a block that did not exist. A node that saw it concluded that
it was behind, and a node that was behind did not mine. A miner with 5% of the hashrate then made most of an epoch's blocks, and the
honest members checked that election, found it correct, and handed it the vault. On real processes it took 29.998 of 30 BTC.

None of our checks saw it, although 10,500 simulation seeds, 212 fault runs and a model had passed.

- We had never written down the rule that it broke. "The election reads only blocks" was true, and we took it to mean that only
  hashrate decides. Nobody asked who decides whether a block is made.
- Every judge recounted the election from the blocks, and the stolen election was counted correctly. No judge compared a
  committee with the hashrate behind it.
- The simulation's hostile devices were always a minority. The one test with all 15 played the attack that we had thought of, a
  private fork, and the seal's rules stopped that.
- Not mining on a stale tip looked like good manners, and was reviewed as a matter of progress.

Deleting one condition stops that attack. But pools can also be surrounded, flooded, or cut off by a late seal on old attestations, so
we wanted a rule that does not depend on how a producer is silenced. There are three locks.

## Lock 1: mining listens to blocks alone

A producer mines on the best chain that it holds, whatever it believes about its peers. A polka, which commits the devices to
nothing, steers fork choice only after the deadline, when emergency payouts need it. Peer selection is in [surrounded.md](surrounded.md).

We expected this to waste blocks, since a restarted node now mines on an old tip. With lock 3 they are not wasted: they count as orphans.

## Lock 2, as we first built it: members decline a slow election

This version is gone. [The rule that replaced it](#lock-2-again-a-slow-election-is-void) makes sense only after the attacks on it.

An accomplice cannot win more tickets than its hashrate gives it. If it is to have a larger share of an epoch's blocks, the epoch must
last longer. So an attestation named the set that it would seat, and a member named none if the election took more than 4/3 of
the usual time for each block. Seals and payments go on, and the next election at the usual pace takes office by itself.

**The plain limit of 4/3 is not enough.** We had planned on it: 33% times 4/3 is 44% of the blocks. But weight is a share of the
top 20, and an accomplice can deal its blocks over many keys and push small pools out of their seats. `scripts/election-model`,
as it was at 9e528ce, searched over the number of keys and the hashrate silenced, with pools like Bitcoin's and epochs of 2,880 blocks. The table gives the
accomplice's share of the weight with the best tactic that is seated at least one time in ten, as the mean and the largest of 100 epochs.

| Accomplice's hashrate | Limit of 4/3 | Falling to 7/6 when the winners thin out | Falling to 1.05 (chosen) |
|---|---|---|---|
| 20% | **34.1%**, at most 37.9% | 28.5%, at most 31.0% | 27.7%, at most 29.1% |
| 30% | **54.7%**, at most 57.5% | 44.8%, at most 47.5% | 41.6%, at most 43.1% |
| 33% | **61.0%**, at most 65.3% | 49.7%, at most **52.5%** | 45.7%, at most 48.5% |

So the limit is multiplied by the winners' share of the blocks, relative to the largest that share has been. It never falls below 1.05.
Losing 40% of the hashrate for five hours slows an epoch by 1.09, but leaves the winners' share alone and so keeps the wide limit. We considered two simpler rules and built neither.
Measuring only the winners' blocks would decline an election in which large pools had honestly broken up and nobody was silenced.
A fixed demand on the winners' share would leave a network of many small producers with no room for ordinary faults.

**The pace rises by itself and falls only on an operator's word.** A reference that ages out can be walked down, a little in each
epoch. We also thought of lowering everyone's pace when a slow election takes office, so that a new member would inherit the
decision. That lets the pace fall by another 4/3 beyond what any operator accepted. The accepted pace is therefore each node's own,
and a node that loses its disk returns to the stricter one.

**Our first version let incoming members consent to any election,** since all that they vouch for is that they can sign. But the
devices can seat a committee in a seal that they keep to themselves. Its members then believe that they are only incoming in the next,
slow, election, and their consent counts as the sitting set's. Every member now applies the same rule.

An election is measured from its own first block to its last, and not from the close of the one before. A network that starts late,
or stands still at a boundary, then declines nothing. Short epochs vary more, so the limit grows by 4 (1/√L − 1/√2880) for epochs of L
blocks: to 1.44 for 480 blocks and 1.66 for 100. The bounds above hold only for epochs of the real length.

## Lock 3: withholding gains nothing

The earlier slot wins a tie, so a pool that held each block back until an honest one appeared pushed that one off the chain. We
compared other ways to break ties against the best strategy for a pool that knows every ticket in advance, as all pools here do. The
same script finds that strategy by dynamic programming, with no reorg deeper than 11 blocks.

| Pool's hashrate | Earlier slot wins | Coin toss | The pool loses every tie | Orphans count |
|---|---|---|---|---|
| 10% | 11.1% | 10.9% | 10.2% | 10.0% |
| 20% | 25.0% | 24.3% | 21.9% | 20.1% |
| 25% | 33.3% | 32.4% | 28.8% | 25.1% |
| 34% | 51.5% | 50.5% | 44.9% | 34.1% |
| 40% | 66.3% | 65.5% | 58.7% | 40.2% |

We had hoped that a fair tie-break would do, since it needs no change of format. It does not come close. Even a rule that the pool
always lost would leave it 11 points up at 34%, because it can foresee every run in which it will be ahead. No tie-break was
therefore built. The last column is a bound and not a search: the only honest blocks that go uncounted are those orphaned by the
last reorg of an epoch.

A block now names up to 32 orphans by their signed headers, and each ticket counts once. On the real chain, over one epoch, a pool that
won 32.9% of the tickets and withheld had 48.7% of the chain and 32.9% of the weight. At 39.0% it had 63.7% of the chain and 39.0%.

An orphan may be any block of the open election, and its parent is not checked. We began with a window of recent blocks, but
the blocks that a late seal cuts off can be hundreds deep, and the epoch's bounds are the ones that the pace needs anyway. Nothing is
gained by signing an old ticket late, since every ticket in the span is within its owner's hashrate. With real proof of work an orphan
would have to commit to a block of the epoch, to show that its work is fresh.

A replaced key's blocks used to vanish, which raised everyone else's share with no slowdown. They now pass to its successor.

## What an independent attack then found

Someone who had written none of this attacked it, and stole 119 of 120 BTC in the simulation, with the devices, a 30% miner and the
keys of a long-retired committee.

The devices first kept one honest member, with 28% of the weight, from hearing of a change of office. The same attestations make a seal
with the change and a seal without it, and a node that has taken the second finds every later seal stale. (Being the first to answer a
member with an empty disk works too.) That member went on believing that the first committee was in office. Epochs later the
retired keys sealed a block with an invented deposit, followed by a true one. A seal overrode the node's own reading of Basalt, and only the newest credit was ever
compared with Basalt again. The member then attested the real committee into office on top of that block, and signed the thief's withdrawal.

We had thought of a member's signature as resting on its own checks. It rested on a seal, and so on whoever the node believed to be in office. There are now two rules,
and either stops this theft.

- A member attests only while Basalt shows the baton at the address of an office that it knows. Basalt is the one source that retired keys cannot rewrite.
- Each credit commits to the one before it, and a signer signs nothing unless its own log has the chain's newest.

We tried to make the stranding itself impossible, and could not. Accepting a change of office under any seal number only moves the
equivocation to which election is seated, and accepting one from an earlier committee would give retired keys a say over every node.

The same review found three smaller faults. The devices could end all seals by jumping to the last number, so a number is now at most
the block's height plus the epoch. The winners' usual share began at the sum of genesis's weights, which in percent made it 3.5% and switched the
rule on many keys off: a 32% miner was seated with 50.9%. It is now a setting. And an accepted pace ignored the whole election in which it was given,
so it outlived its outage by an epoch and seated a 19% miner with 36.6%. The blocks after the acceptance now count.

## What a second attack found

The two rules above were not enough. A second reviewer stole 139.99 of 140 BTC in two ways. In the first, the keys of a set that had
taken office but never held the baton sealed a private, slow election for a stranded member. In the second, a member whose Basalt node was
down believed the Basalt height in a seal. Both ended alike: an honest member signed a handover to a set whose election it would have declined,
because the pace was checked only when attesting, and a seal said that this had been done.

We had made the same mistake twice, so this time we moved the check to where the money moves. A member signs a handover only to a set
whose election it would seat itself, whatever any seal says. The price is that a member which loses its accepted pace with its disk
refuses that handover until its operator states the pace again.

The reviewer also beat our search. Our first model silenced the smallest pools, and so we chose a floor of 7/6, believing that it held a 33% miner to 46%.
It is cheaper to stop each middling pool one block short of a seat, which seated a 32% miner with 50.1%. The table above includes that
tactic, and the floor is now 1.05. The bound is therefore the best attack that we know, and not a proof.

One of our fixes caused a stall. We made a node unready while the baton is at no office that it knows. Simulation seed 18 then mined a handover
and cut the power before any node had stored the seal that seated its set, and the devices, all unready, could never decide that seal again. The rule
now leaves out devices, whose word protects nobody against the devices anyway.

## What a third attack found

It found no forgery that still worked, but showed that two of our assumptions were stated too weakly.

**When a key is retired.** With the keys of a set that was honestly elected, never held a coin and had since been replaced, the devices could still
have the vault handed to it: by an old seal shown late, by a handover kept back, or through one stranded member. We considered refusing a handover
once a newer election is 12 deep, and sweeping only to the set in office. Neither stops the stranded member, and the first lets an incoming set that never attests
stop all payments. We added neither. A set is retired when Basalt shows the baton beyond it, and the documents now say so.

**Whose hashrate.** We had listed unseen growth as a small gap, without working it out. A new miner with 29% of the total was seated with 53%, and one with 30% that
left until its absence was accepted got 56%. No limit on the pace can prevent the first, since such an election is no slower than usual. Accepting one closed
election at a time would prevent the second, but after a real loss of hashrate every operator would have to act in every epoch, and would learn to do so unread.
The bounds are now stated against the hashrate that the pace stands for.

It also found that a miner could name old orphans just after an acceptance, which made the rest of that election look fast, set the pace to 12 s and had
honest elections declined. A part of an election now raises the pace no further than whole ones have.

And our fix after the second attack had broken a promise. If a slow election was seated and one member that had accepted it then crashed, the handover had no quorum, and
signers refused every payout that was not the handover. Payouts may now leave the baton where it is, but only after an election that the blocks alone show to be slow, so that
no coordinator can put off an ordinary recycle.

## What a fourth attack found

**The pace could fall with no operator's word.** We computed it from the elections on the best chain, and had not noticed that a seal which the devices keep
back can undo any number of those. The hashrate doubled, the pace became 16 s, a late seal set it back to 30 s, and a 24% miner was seated with 58%. The same
seal revived an acceptance that had ended. A node now stores the pace that it had before such a reorg. A node that never saw the undone elections cannot know it.
A review of that fix found three faults in it: the same seal could still prolong an acceptance (56% again), the kept pace reached back to honest elections before the reorg, and
payouts did not know of it when deciding whether to stay in place. All three are mended, and the mending has not been attacked.

**An acceptance reaches back.** A 24% miner rigged an election, was declined and left. Operators rightly accepted the loss of its hashrate, and so seated the rigged election, with 56%.
Applying an acceptance only to elections that open later would stop that, but makes every real loss of hashrate cost two more slow epochs before a recycle. For now
it is the operator who must look, and the runbook says at what. We are not content with that.

Each of four attacks has found something that the one before had missed, and the last two found it in the acceptance or in what the pace remembers.

## Lock 2 again: a slow election is void

A fifth attack found five more faults. A late seal still prolonged an acceptance, and seated a 26% miner with 55%; our test of that passed only because it
turned the clock back. Accepting a pace took away paying in place, so that neither payout might have a quorum. Among twenty equal pools the floor of 1.05
gave a 33% miner 53%. When 40% of the hashrate quit, nobody was ever elected again unless anonymous operators acted. And the lab's staged reorgs raised the
pace so far that three honest elections of nine were declined.

We stopped mending. The pace rested on what each node remembered, and the devices can show a seal whenever that suits them. So an election's fate is now a
function of its own chain, and the accepted pace, the pace kept across reorgs, the member's check of a handover, paying in place and the set named in an
attestation are all gone.

**One inequality replaces the limit, its thinning and its floor.** The winners' weight for each slot must be at least 3/4 of the usual. A miner's weight is at
most the tickets that it won in the election's span, so its share is at most its ticket rate over 3/4 of the usual rate. That is a proof, where we used to have the best
attack that we knew. `scripts/election-model` still searches, as a check on it. These are the mean shares of the weight with the best tactic:

| Pools | Accomplice | A slowdown of 4/3 | The earlier rule | 3/4 of the usual rate | The bound, without luck |
|---|---|---|---|---|---|
| Bitcoin's | 20% | 34.1% | 27.9% | 27.9% | 27.5% |
| Bitcoin's | 33% | 61.1% | 45.6% | 45.6% | 45.4% |
| Twenty equal | 20% | 37.7% | 24.0% | 24.0% | 27.5% |
| Twenty equal | 33% | 81.0% | **53.5%** | 44.5% | 45.4% |

The search passes the last column by a little, since it keeps only the epochs that luck let through. The devices can wait for a lucky day too, so the stated bound allows for the best
span of a typical year: 21.3% of the honest hashrate for a third of the weight and 32.5% for half, where 24.2% and 36.4% would do without luck. The price of having no floor is that
pools which honestly break up void elections until the members vote.

**The usual rate falls by votes on the chain.** We rejected three ways to heal without votes, because each can be ratcheted: a reference that ages out, declining by
the blocks that a member saw, and seating the sitting members again with a new deadline. The first version of the votes was attacked before it was built into the node, and had these holes:

| The attack | What stops it |
|---|---|
| A vote named only the first of seven void elections, so it was as good on a fork without the other six. A 20% miner got all the weight. | A vote also names the newest closing block that the voter has seen. |
| One late seal gives the accomplice unused tickets, with which it voids any number of elections in which each pool still has a block. | A node counts its own tickets from the lottery, and needs nine in ten on the chain. Time is counted in slots, not in elections. |
| Any rig can name a member as its block's producer. | The same: only tickets count. |
| Retired keys sealed a false Basalt height, so that a third of the weight could vote alone. | That delay is counted in slots. |
| Votes that had failed later made a majority of another set. | New voters start with no votes. |
| A handover could rely on a block below its set's election, so that older keys could vote on a fork. | A payout relies on a block at or above that election's close. |

Each of these, and each attack on the pace, is now a test at the real length of an epoch (`chain/tests/chain/turnout.rs` and `votes.rs`, and `refusing.rs` in `cosign` for the last).
Three of them pin what is not stopped, which the assumption therefore names: a miner that stays away for a week is measured against the others alone, a late seal can undo a fast election,
and winners of whom two thirds never vote can end re-election.

**Details that we chose while building it.**

- A node makes its test once for each close. Repeating it would let later blocks make up for a week of silencing.
- It counts tickets at its rigs' present hashrate, and so remembers nothing. A rig that was slower or down looks silenced, which only withholds a vote.
  A week is 604,800 hashes for each rig, so they are drawn 20,000 at a time between other work.
- A vote is free, so the pool takes one for each voter, and drops one that the tip no longer allows. Otherwise a vote that a reorg had undone would hold its key's nonce for a day.
- A staged reorg reuses the tickets that it replaces. Leaving the spare rig out of the rate would have put a rule for tests into consensus.

**Our mistakes.** We asked whether a voter had a seat in the elected set, and devices have seats too. Their votes weighed nothing, but the pool and the blocks would have carried them. A test on
real processes caught it. And the new field in genesis changed the simulation's lottery, which moved an old test's power cut to just after a handover. Every node lost the
seal, and with eight devices left it could not be decided again, so the vault was frozen past its deadline. A change of office now goes to disk before anything follows from it.

**On real processes.** In `scenarios/hashrate-quits.json`, six members with 40% of the hashrate are killed for good, with epochs of 400 blocks and the week cut to one election. The first
election was void, at 1,833 blocks a day where 2,160 were needed. The five members that were left voted by themselves, the second election took office, and all 17,604 withdrawals were paid, 99% of
them in the next Basalt block. In an epoch of 2,880 blocks, losing 40% for five hours gave a rate of 2,573, which voids nothing. The real week has been run only in the chain's own tests.

## The bound, checked independently

Someone who had written none of this attacked it once, and beat the bound as we had first stated it in two ways. Both are tests in `votes.rs`.

**A branch is not the network.** We had assumed that an attacker must slow the whole network for a week. It need only keep enough voters on a branch of their
own. The devices make no seal for three weeks, and then show an old one to a single pool with 13.5% of the hashrate, which they have surrounded. For a week all of that pool's blocks reach its
chain, and the last fast election is by then 28 days old, so its node votes. With the accomplice's vote that is over a third of the weight. The usual rate becomes the pool's own, and an accomplice with
14.5% of the hashrate, a fifth of what the other pools have kept up, is seated with all the weight.

**A third can vote alone.** An accomplice with 31% of the honest hashrate wins over a third of the weight in one day, and 28 days later votes itself all of it. That gives it
little, since a third and the devices can spend at the deadline anyway, but we had written that it could not get half.

We changed the assumption and not the rules. Without the vote by a third, the attacker only needs a larger pool. Holding a node's vote to half of the usual rate for ever
only makes it halve the rate in steps. A surrounded member sees exactly what it would see if the others had quit, so no rule can heal the one case and refuse the other.
Both attacks need four weeks in which no new set takes office, which every operator can see.

## What is left

- Hashrate that no sealed election has shown does not count, so the devices gain by keeping all growth out.
- Someone who rents hashrate for one epoch voids later elections until the winners vote, and may be most of those winners.
- Late seals that cut off the end of each election could cost the pools a tenth of their blocks and still get their votes, which would lower H by up to a tenth with no flood. We have not built that attack.
- The nine-in-ten test takes every orphan for silencing. A network that loses more than a tenth of its blocks to races heals only by its operators' votes.
- The devices can still refuse to seal, and so choose among the elections that were not void. The bound allows for that luck.
