# Deposits and a sweep were late after deep reorgs and an emergency

This is open, and its cause is not known. We found it after the code of release 0.4.0 was frozen.

`larkspur sim --seeds 30420000..30420400` ran for five minutes at 687ac52a. Of the 117 seeds that ended, five had work left when the calm was over. The same five fail at 4faedb80.

| Seed | What was left | What came before |
|---|---|---|
| 30420177 | One deposit could pay for its forward, and had none. | A deep reorg had undone a credit. |
| 30420005 | The same | Several had, beside a hostile device. |
| 30420140 | Two mined deposits had no credit. | Several had. |
| 30420150 | 75 had none. | Several had, and a hostile device was still at work. |
| 30420162 | One UTXO lay at an old address. | Sweeps were going by the emergency leaf. |

In each, the hosts were ready and every withdrawal was paid. The judge's message does not say whether credits are missing or too many, so we first feared a double credit.

We played all five again with a build that prints that, and that allows more calms of 120 s. Credits were missing. **Each seed finished within its second calm, and then passed all its closing checks.** So the work is late, and neither stuck nor wrong.
We have not found out why it is late, and have left the judge's limit as it was.

CI's 80 seeds of version 3 pass, and 45 other new ones had no failure of this kind. So we do not know the rate well. Two of the five are kept as expected failures.
