# The check of the promises

`scripts/promises` runs a network of real processes under load and faults, and judges what its clients were told against the [frozen list](../testing/promises/PROMISES.md).
[docs/testing.md](../docs/testing.md#the-check-of-the-promises) describes it. Its author wrote none of the system. This page records every run, the failed ones too. All ran on about eleven cores of a machine that was busy with other work.

## Runs

| Commit | Seed | Acts | Signed requests | Broken promises |
|---|---|---|---|---|
| c5b4744 | 11 | All 15 of the first version | 72,984 | 1, 7, 10, 15, 16, 18, 31, 33, 34, 40 and 58. Of the others 48 held, and 7 were not exercised. |
| 02ccfeb | 3701 | All 15 of the first version | 34,873 | 15, 16, 31, 33 and 34 by bug 3, 7 by bug 52, and 58 by bug 43, none of which was fixed yet. Of the others 52 held, and 7 were not exercised. |

## Changes to the judge

The harness was rewritten after the run at 02ccfeb. On that run's record, the new judge counts the same cases and complaints as the old one, but for these changes.

- **Promise 15 has no allowance.** The first version gave a seal 2 s to travel. Without that, the same record has 1,187 wrong answers instead of 864.
- **Promise 7 excuses a delay, and only that.** The first version failed whenever the baton skipped a set, even if a fault had taken the quorum away for the whole of its 24 s in office, which promise 11 allows. Now a skip passes only if the set is named
  as skipped, and Basalt mined no block once it had been in office for 8 s with a quorum. An epoch with no set passes only if its election was void, the rules renew nobody, and a quorum was away during it.
- **Promise 1 also covers the depth that blocks show.** Nodes no longer report depth 12 for what is not saved, so the harness reads the blocks of each side of a split itself. A withdrawal that is 12 deep there and has no rival must be paid.
- **Promise 40 no longer has depositors announce a payment** if the node said that it had copied the address.
- **Promise 51 allows a renewal.** A void election may put a set in office only if an earlier set had the same members and weights.
- There are new checks for promises 16, 30, 33, 49, 52, 60, 64, 65 and 66. The list is frozen, so `judge.py` names them.
