# The judge of the promises passed too easily

An independent review of release 0.2.0 found these by reading. An independent run found the false accusation.

| What was wrong | Repair |
|---|---|
| The judge exited with 0 however many promises were not exercised. | A whole check exits with 3. So every seed now plays `elections`, without which promise 53 never was. |
| `deep_reorg` and others could give up in silence. | An act says what it `needs`, and a run that lacked it exits with 3. So does one that ends before an act, or whose act gave its own check nothing to examine. |
| A late seating passed once the time of other work was subtracted, and the networks of one check counted each other as other work. | It is undecided, and all processes of the check count as its own. |
| If five nodes gave no answer, the count of withdrawals was 0, so any old payment showed that payments go on. | The count waits for an answer, and the run does not pass without one. |
| Nothing read that deposits had failed to drain. | That breaks `forwarded_in_the_calm`. |
| A history was held to the height in `Larkspur-Seen`, which a node reads after it has made the answer. | It is held to the highest block that any node had called saved before the call. |
| Promise 4 and eight checks had no planted fault. | Every check of a record has one, and `test_judge.py` fails if a new one lacks it. |
| Four acts were in no whole check, and the promises that they stage were called held. | They are in the new part `recoveries`, each with a check of its own. |
| No act staged promise 77, and every leap first drained the deposits. | `missed_cancellation` and `long_outage` stage them. |
| The cold payer went round a fault of the wallet that was long mended. | It submits empty files too. |

The list also gained promises 164 to 300, and got back the wording that had been weakened.

## What we considered

- Failing a shorter run for every promise that it leaves out would fail every such run, `scripts/upgrade` too. So such a run answers only for its own acts.
- An act that lacks something could raise an error. But most can still do useful harm, so they go on, and only the exit code changes.
- Adding the acts to `faults` would have changed what each old seed plays, and made a check a third longer. `elections` ends after 13 minutes, so the new part takes its cores.
- The harness's deadline of 200 blocks would turn a long outage into an emergency, in which ten devices forward. So the new part has the real deadline.

Our first check of `Larkspur-Seen` made the very mistake that we had just removed. It accused one of 20,367 answers, whose header was one Basalt block below the client's. A reorg of three blocks had come during that call. The check now allows a reorg's depth to a call that overlaps it.

[The journal of the runs](../checks/promise-check.md#seed-9413-at-96155800) says what the mended judge found.
