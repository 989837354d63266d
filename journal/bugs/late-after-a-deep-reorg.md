# Deposits and a sweep were late after deep reorgs and an emergency

This is open, and its cause is not known. We found it after the code of release 0.4.0 was frozen.

`larkspur sim --seeds 30420000..30420400` ran for five minutes at 687ac52a. Of the 117 seeds that ended, five had work left when the calm was over. The same five fail at 4faedb80.

| Seed | What was left | What came before |
|---|---|---|
| 30420177 | One deposit could pay for its forward, and had none. | A deep reorg had undone a credit. |
| 30420005 | The same | Several had, beside a hostile device. |
| 30420140 | The mined deposits and the credits differed by 2. | Several had. |
| 30420150 | They differed by 75. | Several had, and a hostile device was still at work. |
| 30420162 | One UTXO lay at an old address. | Sweeps were going by the emergency leaf. |

In each, the hosts were ready and every withdrawal was paid, and no check that runs during a seed had complained. The closing checks do not run on an unfinished seed, so its books were not audited.

In 30420150 and 30420162, forwards or sweeps were still being signed in the last seconds, so they may only have been slow. In 30420177 the last 60 s had a few sweeps and payouts, so that deposit may have been stuck.
We did not run the calm for longer, and have not ruled out a fault of the judge.

CI's 80 seeds of version 3 pass, and 45 other new ones had no failure of this kind. So we do not know the rate well. Two of the five are kept as expected failures.
