# Late in a long gap, a few withdrawals waited for more

**Found by** an independent timing of release 0.4.0 beside 0.3.0. In three hard hours its slowest signing wait was 62, 548 and 1,614 ms, where 0.3.0 had 69 to 114.

**How it showed.** We first looked for a timeout, a takeover or a busy processor. On a crowded machine those hid everything else, so we listed the slowest withdrawals beside the payouts around them, and looked for waits in which nothing was being signed.
With `--seed 9812`, seven withdrawals waited 3,871 ms and missed their block. The pending payout had 1,509 outputs and paid 5.514 sat/vB, in a market of 5. Eight others waited 869 ms behind one of 1,301 outputs at 5.470. No payout was proposed at their seals.

**Cause.** A replacement must add 0.1 sat/vB on its whole size. A seal with few withdrawals does not bring that much, so the rate rises a little. [The ceiling](../stormy-backlog.md#the-ceiling), which came after 0.3.0, was made for the large rises that evict recipients' children. It held these small ones back too.
At 2,500 an hour it lies about 5% over the bid, which a gap of two or three block intervals uses up. From then on, each seal with fewer than about 30 withdrawals waited for the next.

**Fix.** A replacement may always pay what it takes to replace the payout alone, up to the rate at which every signer would still sign a larger one. That leaves nothing over for a child, so the ceiling holds for those as before.
Devices of 0.4.0 refuse the rise as wasteful, and a coordinator would take them for stallers. So it is allowed from version 4 of the rules, and a network under version 3 keeps the wait.

**The gain.** On a quiet machine of 32 cores, in turn with `--epoch-blocks 300 --seed 9533`, the slowest signing wait fell from 58, 532 and 802 ms to 239, 89 and 61. The host disturbed the third run of 0.4.0. We kept no log of the 239 ms, so **one run in three still misses the target of 120 ms,** for a cause that we do not know.
The p99 wait was 1, 1 and 2 blocks against 2, 1 and 1. It is 2 whenever a Basalt block falls within the 30 ms in which a large Larkspur block is sealed and signed. All the vault's fees were 8.4 to 8.6 million sat before, and 8.5 to 8.7 after.

**What it costs.** Each rise is paid again on every byte that is added later. [Custody's bench](../stormy-backlog.md#the-problem) played the same seeds with and without the fix. `WITHOUT=attacks,pins,rises,eager,spread` gives the calm market.

| Load, seeds | Blocks lost for each withdrawal, before | After | Fees over the market, before | After |
|---|---|---|---|---|
| 2,500 an hour and calm, 21 to 28 | 0.0035 | 0.0024 | 1.11, at most 1.12 | 1.18, at most 1.26 |
| 10,000 an hour in a storm, 21 to 24 | 0.104 | 0.090 | 1.23 | 1.22 |
| 25,000 an hour in a storm, 21 to 24 | 0.079 | 0.079 | 1.21 | 1.21 |

This is a real trade. In a calm market at 5 sat/vB it costs about 12 sat for each withdrawal, and one in 900 is paid a block sooner. We chose the time, because paying in the next block is the main job and the fees stay under their target of 1.3.
A ceiling halfway between would only move the same wait to longer gaps. It is still there at the top of the band, as in 0.3.0, after some twenty such rises in one gap.

**Tests.** `a_few_withdrawals_do_not_wait_for_more_before_they_join_a_large_payout` has a payout after all of twelve seals, and after five without the fix. `they_do_wait_if_children_must_be_evicted_or_devices_of_an_older_release_would_refuse` guards the two limits.
