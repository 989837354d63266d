# "I no longer keep that" is not "no"

## The problem

Joining by snapshot and pruning changed what `None` means in `Chain`'s lookups, and no signature changed. `id_at`, `header_at`, `block_at`, `header`, `block`, `ancestor`, `on_best_chain`, `recorded_at` and `fees_earned` answered alike for a rival, for a block that had yet to come, and for a final block that the node had deleted.
Independent tests of release 0.4.0 found the results one at a time: a device that took its own old seal for a rival and stopped all seals, and a node whose pruned Basalt height followed its tip. A review traced them to this one root.

## Options

| Option | Why it lost or won |
|---|---|
| A guard on `first_height` at each caller | That is what 0.4.0 did in three places. Nothing lists the callers that lack one. `first_height` is also about blocks, while a joined node has many more headers than blocks. |
| Keep every header for ever | It mends most lookups, but five years are 5.3 million headers, which a joining node would have to fetch before it may sign. |
| `Result<Option<T>, NotKept>` | `.ok().flatten()` brings the bug back in twelve characters, and looks innocent in a review. |
| **An enum with no way out but a `match`** | Chosen. `Lookup` has `map`, `and_then` and `filter`, and neither `PartialEq` nor a conversion. |

We first meant to derive `PartialEq`. Nine callers compared `ancestor(..) == Some(base)`, and all would have compiled again as `== Found(base)` without anybody thinking about them. They now ask `descends`, and say whether they need a proof (`Found`) or a disproof (`Absent`).

A fifth of the callers asked only for the sealed block's header, which every node has, and each had invented a fallback that could never run. They now call `sealed_header`, which cannot fail.
`knows` stays a `bool`, since it asks what this node holds and not what the chain holds. Its negation was the trap, so "should I wait for this block?" is now `awaits`.

Tests need the short form. It is a trait in `chain::testing`, which a shipping crate cannot import, and it panics if the chain cannot tell.

## What the compiler listed

| Caller | With a block that is not kept, it | Now |
|---|---|---|
| `pruned_basalt_height` | took the tip's height, so the node listed no final deposit | takes the oldest header that it has |
| `settle` and the replica's `lacks` | waited for the block, and asked peers for it, for ever | treats it as final |
| the sets that must vouch | found no election, so nobody could be asked | reads the sealed state, which has every election |
| the alarm `election_unseated` | fell silent once the election was old enough to be pruned | stays up |
| a member's own vote | counted its blocks as censored | names the true cause. Judging by the kept part alone was tried and dropped, since censorship could hide in the rest |
| a cold device's floor and vouched block | took them for stranded | needs a rival to say so |
| the audit's check of a baton | would have called the payout unfounded | reports a missing block |

Only the first had been seen on real processes. The device's old record has [its own entry](bugs/pruning-device-is-never-vouched-for.md).

## Tests

`chain/tests/chain/lookups.rs` compares a joined node with an archive.
