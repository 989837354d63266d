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
something about robustness. The baseline's timings on idle machines are in `docs/performance.md`.
