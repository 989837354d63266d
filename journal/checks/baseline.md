# The baseline

Commit **82c7562**, tagged `baseline`, is the first on which we saw the whole job done. Later versions were measured against it
with `scripts/compare PRESET`, which ran its nodes under the newer lab until the formats changed.

## The run that earned it the name

`larkspur bench two-recycles`: 8,000 outputs, 15 devices, 2,000 keys in 64 processes, deposits throughout, and a burst of 2,500
withdrawals an hour across each of two boundaries. Epochs are 480 blocks, since the rest of a day would only be waited out.

| | |
|---|---|
| Withdrawals | 9,084 saved, 9,084 paid, once each and in order |
| Vault inputs | 10,426 in 186 transactions, each with both layers' signatures |
| Committees | 3, the same on all 79 nodes |
| Old addresses | 10,423 coins left them, and none remains |
| Books | 2,937,129,983,458 sat held = 2,907,134,675,433 owed + 29,995,308,025 in reserve |
| Cost | 38.0 vB a withdrawal, at 1.02 times the market's fees |

The machine had a load average of about 270 on its 32 cores, and the p99 wait was 8 blocks. That says nothing about speed, and
something about robustness.

## Its timings, beside 5de4d3a

Both commits spend by the script. Each cell shows three seeds, and each seed ran on both commits on the same idle machines. To repeat a row, run
`AGAINST=82c7562 scripts/compare` with its preset in a checkout of 5de4d3a. That commit's successors are in [performance.md](../../docs/performance.md), and
`git show 47f4ddf:docs/performance.md` prints every older run. The same file at 5aced8a has the details of those that followed.

| | 82c7562 | 5de4d3a |
|---|---|---|
| `hard-hour` on 32 cores: p99 wait, blocks | 2, 2, 2 | 1, 1, 1 |
| Paid in the first block, % | 96.0, 97.5, 96.8 | 99.7, 100, 99.4 |
| Median signing wait, ms | 115, 127, 143 | 27, 31, 32 |
| p99 signing wait, ms | 323, 372, 460 | 78, 71, 84 |
| vB a withdrawal | 36.9, 35.8, 35.9 | 36.7, 35.8, 36.1 |
| Recycle, blocks | 7, 7, 7 | 7, 8, 7 |
| The same in three sites 80 ms apart, under `larkspur spread`: p99 signing wait, ms | 1,456, 1,160, 962 | 480, 517, 487 |
| `failover` there: longest signing wait, ms | 1,198, 1,395, 973 | 1,246, 1,121, 1,134 |
| `recycle --nodes 32 --epoch-blocks 120` on 8 cores: signers' CPU over the bare work | 4.4, 3.7, 4.9 | 1.5, 2.04, 0.9 |
| `capacity --nodes 8 --load 20` on 8 cores, with Basalt's limits raised tenfold: millions of withdrawals an hour | 3.7, 4.1, 3.8 | 3.7, 4.6, 3.9 |
| `flood --outputs 100000 --nodes 32` on 8 cores: longest wait, blocks | does not start; 6, 7, 7 with 90,000 UTXOs | 7, 6, 6 |
