# Had the hard hour regressed?

In [three short hard hours](../network-costs.md#the-second-round-on-32-cores), 9ee07b99 paid 97.8% in the first block and the release 99.5%, with the same signing wait. The report said that 82 withdrawals had been crowded out, and the p99 recording wait was 3 to 5 blocks.

**We found no fault on the way to a payout.** The label was wrong, and the recording wait had a real cause, which we fixed. Luck is our best explanation of the shares, but it would have been rare luck.

## Nothing was crowded out

Basalt chooses a block's transactions, syncs the block, and only then logs it. A payout that it accepted in between stood before the block in the log, so the report said that the miner had left it out. Basalt now logs `filled` when it chooses, and the report reads that. The waits are counted as before.

That gap is 3 to 4 ms on average on a quiet machine, and was up to 47. In [the final runs](final-figures.md#the-hard-hour), four of nine late payouts fell into it, and would have had the wrong label. That is more than the mean gap explains.
We infer that Basalt's sync is slowest when the nodes on the same disk sync a seal.

We also replayed the mempools of four recycles, and asked after every event how much paid as high a rate as the pending payout. In three of them the mempool exceeded a block, at 386 events in all and by up to 2.6 times. **Not one vB ever stood ahead of the payout.** One of those three was the release's.
We no longer have the logs of seeds 842 and 843, so we infer that their 82 withdrawals fell into the gap.

## The builds are counted alike

Both labs date depth 12 by the slot of the first block that put it there, and a Basalt block by its line in the log. That code, and Basalt's miner, had not changed since the release. One script now counts the files of all three builds, and agrees with each lab's own share in all nine final runs.

Basalt's intervals follow from the seed alone. We computed them for seed 843, and the run's 29 blocks came at those times to within the second that we compared. Larkspur's blocks do not follow from the seed, and nothing rests after a Basalt block.

## How much is luck

In the peak, a Larkspur block comes every 500 ms with 34 withdrawals on average, and with up to 186. So 7% of Basalt's blocks fall into a signing wait of 36 ms, and each of those costs a two-hour run about 0.7%. We drew 30,000 such runs, with block sizes from real ones.

| | A wait of 36 ms | 45 ms, for a slow sync at Basalt |
|---|---|---|
| Late on average | 0.59% | 0.75% |
| Runs with nobody late | 47% | 39% |
| Runs with a p99 of 1, over two hours and over four | 76%, 78% | 70%, 70% |
| Three runs as good as the release's | 47% | 35% |
| **Three runs as bad as 9ee07b99's** | **0.9%** | **1.9%** |
| Two equal builds as far apart as those were | 2.2% | 3.6% |

That is too rare to dismiss, so we tested for a correlation. For each new run we kept its measured signing waits, drew Basalt's blocks anew 4,000 times, and compared the mean share with the real one.

| Runs | Real share, % | With independent blocks, % |
|---|---|---|
| Seven smaller ones of this version, on overloaded cores | 97.51 | 97.21 |
| Three full ones of 4a0445d1 | 98.94 | 99.44 |
| Three of the release | 99.17 | 99.17 |
| Three of 82c7562 | 97.56 | 97.67 |

In the full runs, 4a0445d1 was late with nine payouts and the release with eight, where about six and eight were to be expected. One block of 134 withdrawals, which reached depth 12 only 30 ms before a Basalt block, is more than the whole difference in their shares.
Still, all six runs of this version on the quiet machine lie under their expected share. We found no mechanism, and cannot rule out a small effect. About 30 runs of each build would tell.

Even so, a build with this signing wait meets "a p99 of 1 on three seeds" only half the time at 100× speed. Compare builds by their signing waits.

## The recording wait

We dated each request from when nodes had taken it and all its account's earlier ones. That showed two causes.

- **A client calls a node that has just hung.** It waits 1.5 s, which is three blocks, and the account's later nonces wait behind it. That held 56 requests in a run of the release and 216 in one of ours, so it can decide the p99 of either. We left the clients as they are.
- **The express dropped bursts.** The hub passed on 16 requests in each 30 ms, and left the rest to rounds of gossip that take 500 ms a hop. The lab's clients send up to about 35 at once when a block comes early. A message may now have 64, and uses up one interval for each 16, so the mean rate is no higher.

We played the peak with 32 producer processes and no recycle, with and without that change side by side, on eight overloaded cores. Every promise held.

| Seeds 51, 52, 53 | Before | After |
|---|---|---|
| Passed over by a block 200 ms after they were taken, % | 2.26, 2.22, 1.58 | 0.25, 0.38, 0.00 |
| p99 recording wait from then | 3, 2, 3 | 2, 2, 2 |
| p99 recording wait as reported | 4, 4, 5 | 3, 5, 3 |
| CPU time for each second of the run, s | 1.89, 1.87, 1.96 | 2.04, 2.09, 1.90 |
| Mean signing wait, ms | 188, 145, 169 | 214, 166, 181 |

The signing wait was longer in all three pairs, perhaps because members now check a burst while they attest. On 32 quiet cores it is 31 to 36 ms with the change, and was 35 to 37 before. There the reported p99 is now 3, 3 and 3, against the release's 4, 2 and 2.
[The scripts](../prototypes/final-figures.patch) are `first_block.py`, `crowding.py` and `model.py`.

## Wrong guesses

- We suspected that sweeps, which are now funded ahead, outbid a payout. They never did.
- We took the rounds of gossip for the whole of the recording wait. In the first run that we traced, the hung node held three times as many requests.
