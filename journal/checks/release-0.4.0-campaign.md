# The first campaign on the code of release 0.4.0

Pruning, relays, consolidation, enrolments and spenders were new, and the long checks had not been played on them. So we played as many as an hour allowed, to find what to fix before the code was frozen.
We found no fault in the product, and one in a judge of the simulation.

Every run used the release programs of 4faedb80, and the tables give its first verdict. The machine had 32 cores, which builds and other tests shared, and its load was between 50 and 320. So the times say little.

## The steps of CI, the upgrades and the simulation

| Run | Verdict |
|---|---|
| The steps of `scripts/daemon`, one by one: the search for test code and its control, the list of linked crates, and `all-killed` on `larkspurd` | All passed. Its Clippy step passed at ee6488b5. |
| `rolling_upgrade.py --small` from 0.3.0, as `scripts/upgrade` runs it | It passed, with 2,459 withdrawals and no word from an operator. |
| The act `upgrade` from 0.2.0, at full size, with seed 8201 | No promise broke. 91 held, and 38 held in part. |
| The same from 0.1.0, with seed 8102 | No promise broke. 92 held, and 36 held in part. |
| `larkspur sim`, with the seeds `0..200`, `2000000..2000040` and `30000000..30000080` | All 320 passed. The last 80 took 34 minutes of CPU time. |
| `larkspur sim --seeds 30410000..30410200`, stopped after 45 seeds had ended | **Seed 30410055 failed,** by [a fault of its judge](#seed-30410055). The others passed. Those that were stopped unfinished are more likely to be long ones. |

The upgrades from 0.2.0 and 0.1.0 have no small size.

## The fault scenarios

Each ran once with seed 1, and up to four ran at once. All 22 passed.

| Scenario | Seconds |
|---|---|
| `address-burst` | 226 |
| `address-deposits` | 321 |
| `all-killed` | 149 |
| `credit-recovered` | 319 |
| `device-replaced` | 172 |
| `dust` | 155 |
| `emergency-committee` | 146 |
| `emergency-devices` | 210 |
| `flickering-power` | 266 |
| `hashrate-quits` | 537 |
| `old-disks` | 150 |
| `pools-and-a-spike` | 216 |
| `power-cut` | 249 |
| `pruning` | 337 |
| `reboots` | 192 |
| `recycle-in-flight` | 151 |
| `rising-recycle` | 153 |
| `silent-pools` | 256 |
| `slow-elections` | 276 |
| `small-reserve` | 150 |
| `winner-stops-signing` | 256 |
| `wipes` | 141 |

**These 25 were played [later](#on-the-frozen-code):** `basalt-down`, `basalt-reorgs`, `boundary-reorg`, `changed-minds`, `corrupt-store`, `credit-undone`, `cut-off`, `fee-limit`, `full-blocks`, `full-disk`, `hostile-minority`, `island`, `members-offline`, `members-replaced`, `overload`, `own-views`, `pins-hostile`, `pins-rising`, `pins-steady`, `silent-cuts`, `skewed-clocks`, `withholding`, `random-1`, `random-2`, `random-3`.

## The cases of earlier independent tests

Of 120 cases, 91 were right at once, 28 could not stage their bug, and one reported a bug. Two of the 91 need the daemon of 0.1.0, and ran `larkspur node` of that release in its place.
The one report was false: its list has no control total, so the wallet refused it before it reached the proxy that the case is about.

We ran 17 of the other 29 again. For that run a copy of their harness did what the wallet's refusal advises, and added `--total` or `--new`.

| Cases | Why the first run showed nothing | The second run |
|---|---|---|
| 8, the false report among them | A list had no total, or a payment had no reference. | All were right. |
| 3 | The node did not derive 200,000 to 4.4 million addresses in time. We suspect the load. | All were right, with no change to them. |
| 2 | A list had no total. | The wallet refuses their references, `001` and `007`, which a spreadsheet could rewrite. |
| 1 | A payment had no reference. | It waits for a nonce, which a named request does not use. |
| 1 | Too few deposits were credited in time. | They were credited, but version 3 of the rules has no late sighting. |
| 1 | It waits for a deposit without an amount, which the wallet now asks for. | It was unstaged again. |
| 3 | They pass `--nonce`, which is gone. | One ran again, with the same result. |
| 5 | They use the route for memos, which is gone. | None |
| 3 | They wait for a sealed sighting, or for an unsaved deposit to be final. Version 3 has neither. | None |
| 1 | It builds a block in the form of the older rules. | None |
| 1 | A pool without a signer must win an election, which it no longer can. | None |

The reasons come from each case's last error and from reading it. We saw no case's file refused by the rule that a list of whole BTC needs `--total`.

## Seed 30410055

The simulation said that host 0 "denies or misreports" a payment whose sighting was sealed. The network had begun under the older rules, and two deep reorgs had undone the payment's credit and then mined the payment again.

Our first guess was that a node which lacked the newest seal differed from the rest. The log showed that all had the same seal. So we printed what each of the five hosts at Basalt's tip knew:

| Hosts | Their entry | What a client gets |
|---|---|---|
| 0, 1, 5 and 7 | It is kept, with its first height, 97, and its first sighting. | That entry |
| 6 | It awaits a forward, at height 154, with a later sighting. | A refusal, because the node lacks a saved deposit of that account |

The judge took host 6's entry as the truth, although no client can get it, and held the others against it. Now a host that lacks a saved deposit of the account cannot be the reference. It is still compared with one.
We could have left out every host that has any doubt, but then the check would lapse whenever a rewind awaits its seal. The seed fails without the change, and passes with it.

## On the frozen code

These runs used 687ac52a, after which no source of the product changed.

| Run | First verdict |
|---|---|
| The other 25 fault scenarios, with seed 1, up to eight at once | All passed. The first 22 were not played again. |
| `.ci/run` on a clean clone of 690cf378, on twelve cores | It passed in 62 minutes. The quick tests took 154 s of that. |
| 117 new seeds of the simulation | **Five failed,** with [work left over](../bugs/late-after-a-deep-reorg.md). |

We had meant to play 2,000 new seeds, and played 162 in all. The fuzzers and the model ran only as far as their tests take them, and the cases were not run again.
