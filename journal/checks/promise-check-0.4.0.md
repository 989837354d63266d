# The check of the promises for release 0.4.0

[The earlier runs](promise-check.md) came before pruning, relays, enrolments, spenders, consolidations and proofs of balances. Someone who wrote none of those extended the harness, and played it.

## What was added

The harness already had a power cut with no operator, and its wiped nodes already joined by snapshot, although nothing asked them about the past. A fifth part, `additions`, has the rest. It takes ten minutes, in a lane of its own.

| Act | Checks | Planted faults |
|---|---|---|
| `rolling_upgrade`, from release 0.3.0 and then to version 3 of the rules | `releases_mix` | 1 |
| `stolen_spender` | `spenders_keep_to_limits`, `spenders_refused`, `revocations_get_through` | 6 |
| `silent_pools` | `seats_need_signers`, and in every part `enrolments_signed` | 2 |
| `coinbases` | `coinbases_wait` | 1 |
| `joining`, `pruning` and `unpruning` | `past_never_denied`, `readyz_has_old_blocks`, `pruned_only_when_old` | 6 |
| `relays` | `relays_speak_for_signers` | 1 |

The nodes prune at the real depth. A test setting could have shortened it, but Basalt mines 2,016 blocks in seconds, and no other judge held a node to that figure.
The ordinary clients go on calling those nodes, so every older check applies to them too. That is how we found [the one bug](../bugs/pruning-hides-a-cancellation.md), which no new check was looking for.

`void_election` now begins early in an election and lasts 48 s in place of 36, since an earlier run had got no void election from it.

## Short runs at 4faedb80

We played six on a busy machine. Three broke nothing.

| Runs | Broken | Cause |
|---|---|---|
| Two with nodes that prune | 77 | It was that bug. |
| One of those | 357, 376, 377, 380 | The new check was wrong. It let only a node that had joined say `pruned` of payments to sets from before version 3. One that has ever pruned says so too, by design, even after it has fetched the old blocks again. |
| `emergency`, and then `restored_quorum` | 7, 101, 109, 244, 281, 311, 327, 333 | No whole check has that order. The second act pauses Basalt, and the first had left the set past its deadline. Cold devices then wait for a buried payout, as recovery.md says. They were ready 7 s after Basalt resumed. |

## Seed 40417 at 687ac52a

All five parts ran in 29 minutes on 20 cores, with their files in memory. The cores were nine tenths busy while four networks ran. The clients signed 340,321 requests and were paid 291,315 times, over 152 elections. Every act staged its fault.

**The first verdict was that promises 7, 101, 198 and 311 broke.** 133 held, 82 held in part, 166 are left to tests, and 4 have no check. None was left not exercised. The verdicts stand, and we did not play that seed again.

| Promises | Complaint | Cause |
|---|---|---|
| 7, 101, 311 | No set took office for epoch 24 of `faults`, "although a quorum was there". | `even_split` cut the network in halves 1.1 s into that term, and for longer than the term lasted. The address was derived 2.1 s into it, after 4.8 s. So the skip is real, and is the known one of a term without a quorum. The judge excuses that only if the quorum was already away when the term began, and we left that rule as it is. At real speed, the twelve blocks before a term give a node six minutes to derive. |
| 198 | One payment had no forward after 60 s of calm. | It is the harness's. A producer gave out the address with `"copied": false`, and was restored from a backup 0.4 s later. The owner must then announce the payment (40). The one client that does so was working through its other deposits, and reached this one after 104 s. The payment was then forwarded and credited. |

A second client now announces such payments, and does nothing else. It announces no others, so a node that forgets any other address is still caught. Neither whole check had that client. A short run of `cold_blackout`, `restored_quorum` and `fee_spike` with it broke nothing.

`plant.py` caught all 160 faults in this record. We planted 124 in `additions`, which were all that it had a place for, and the other 36 in every part that had one.

## Seed 40418 at 687ac52a

It ran on the same cores, in 29 minutes. The clients signed 350,416 requests and were paid 300,142 times, over 149 elections. Every act staged its fault.

**The first verdict was that promise 77 broke.** 135 held, 83 held in part, 166 are left to tests, and 4 have no check. None was left not exercised. The verdict stands.

Two of 7,269 answers took a request whose cancellation had been called saved 10 ms before. Both came in one call, during `upgrade`, from a straggler that still ran release 0.1.0 and was cut off from the upgraded nodes.
That release takes requests without a roll call. No node of this build gave such an answer, and neither request was recorded.
The judge holds old releases to the promises too, so this can recur whenever a client picks a straggler at such a moment. We did not teach it to excuse them.

## What these runs do not show

No spender's day ran out, no pools without signers mined most of an election, and no node that prunes met a deep reorg. No client asked for a proof of a balance. Those are left to tests.
