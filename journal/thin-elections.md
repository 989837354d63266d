# Elections that few blocks decide

## The problem

[An attack on enrolments](checks/attack-seats.md#the-bounds) showed that pools without signers lower the hashrate that wins the committee. Their blocks fill the epoch, so the seats go by fewer blocks, and a miner's luckiest day is luckier.
The devices pick that day, and let through just enough honest blocks that the election stands. We lowered the documents' bound at the time, and left the rule.

## The options

`scripts/election-model` gives the least part of the signing hashrate that wins a third and a half of the weight once in an average year. Where all blocks have signers, that is 21.2% and 32.6%. Its own noise is about 0.1.
In brackets is the share of honest elections that are void by luck alone, where that is not 0.0%.

| Blocks with signers | Version 3 | Count an epoch of enrolled blocks | Raise the least rate | **Raise it, with a cap** |
|---|---|---|---|---|
| 75% | 20.8, 32.1 | 21.8, 33.4 | 21.1, 32.5 | 21.1, 32.5 |
| 50% | 20.1, 31.2 | 21.4, 32.8 | 21.1, 32.5 | 21.0, 32.7 |
| 30% | 19.0, 29.8 | 21.7, 33.3 | 21.0, 32.5 (0.2%) | 21.0, 32.5 (0.3%) |
| 25% | 18.6, 29.3 | 21.5, 33.0 | 20.9, 32.7 (2%) | 20.5, 32.2 (1.2%) |
| 10% | 15.9, 25.8 (1.9%) | 21.8, 33.3 | 20.9, 33.3 (88%) | 16.0, 25.7 (1.9%) |

**Counting an epoch of enrolled blocks** is the only whole cure, and there are three ways to do it. We modelled their common effect and built none.

- Close the election at its 2,880th enrolled block. Whoever keeps enrolments out then keeps the election from closing, so nobody is renewed and the vault slides to its reduced thresholds. An epoch's fixed height is also in snapshots, pruning and every judge.
- Carry a thin election's tally into the next. Renewals go on, but with a tenth signing a committee is elected only every ten days. Snapshots would need a tally.
- Add each key's blocks from the last few elections, which the turnouts hold for the winners. It needs no new state. But the committee is then not the last epoch's heaviest miners, which is a promise, and a newcomer waits days for its weight.

**Raising the least rate** needs no state and no new format. A miner's lead on its luckiest day goes as one over the root of the blocks, so the percentage rises by the same measure of luck that short epochs already have.
Without a cap it voids nearly every honest election where a tenth sign, and so keeps the holders in office for good. One day's 280 blocks cannot tell a lucky miner from an unlucky network. The cap leaves honest elections the five standard deviations that they have in short epochs.

Our first model left out that an epoch's length varies too, and so gave 0.0% and 0.2% for the chosen rule where 30% and 25% sign. An independent review found that, and its own model gives 0.1% and 1.5%.

## What it costs

Under version 4 the bounds of 21% and 32% hold while keys with signers make 30% of the blocks. Such a network bears a smaller outage before an election is void: 21% of a day's blocks where half sign, and 17% where 30% do, in place of 25%. Where 20% to 30% sign, luck alone also voids between one and five elections a year, and under version 3 hardly any. A void election still renews the holders.
With epochs of the real length, nothing changes while winners make over 87% of the blocks.

The judges must know the rules of an election's last block, so the API's summary of a block now states them.

## Tests

They are in `chain/tests/chain/thin_elections.rs`. `pools_without_signers_do_not_lower_the_hashrate_that_wins_a_third_or_a_half` fails under version 3, and `nor_do_pools_without_signers_that_mine_nine_tenths` is expected to fail.
