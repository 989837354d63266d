# The audit passed a vault that was 40 BTC short

## How it showed

An independent test of the operators' tools found it on real processes. A deep reorg undid a saved deposit of 50 BTC, and a proxy repeated the node's answers from before that deposit. `larkspur audit` said that the money was all there.

## Cause

The audit replayed Larkspur as far as the newest seal that it was shown, and never asked how old that was. Everything up to there was in order.

## Fix

The audit passes only if its newest final block, sealed or relied on by a payout, was made when all that is buried on the trusted Basalt was buried already. A credit in a hidden later block can have been undone only by a reorg that buries a higher block.
Seals run 12 blocks behind, so an honest node often falls short for some minutes. The audit therefore waits for up to 40 blocks' time, and otherwise exits with 4.

| Option | Why not, or why |
|---|---|
| Compare the sealed block's time with the auditor's clock. | The chain's time lags after an outage of all producers, so honest audits would fail for long. Any tolerance would also be a window in which to hide. |
| Replay the unsealed blocks too, and judge the tip. | Anyone with a rig can make a fresh tip on an old seal. |
| Demand a seal that is younger than the audit. | Every audit would wait six minutes, and still rest on a clock. |
| **Use Basalt's height as the clock.** | Chosen. The auditor trusts that server anyway, and both layers sign for the height in a header. |

We fixed four siblings with it.

- A first reading of Basalt that ended before the server's tip closed the books early. Now that is no verdict.
- A theft in the blocks that came during the audit was ignored.
- A node that withheld sealed blocks, or named false committees, got exit code 1. It gets 4.
- `--signers` read blocks by height, and so left out a payout's signers after a reorg. It now compares the hashes.

## Cost

An audit can wait some minutes for a seal, and 20 minutes before it gives up. While seals have stopped and Basalt goes on, it exits with 4 where it passed before, and says that all is in order up to the last final block.
For an emergency that was [a bug](audit-fails-an-honest-emergency.md).

## Tests

`an_audit_does_not_pass_at_a_node_that_repeats_its_old_seals_once_later_blocks_are_buried` and `a_node_that_withholds_sealed_blocks_or_names_false_committees_leaves_an_audit_undecided` are in `crates/larkspur/tests/product/audit.rs`.
With release 0.2.0 the first got exit code 0, and the second only ever 1. The other three siblings have no test of their own here, though the report's case for `--signers` now passes.

The case that first showed it now passes on real processes, with and without its trigger.

## Checked independently

Another tester read the change and ran the cases again, and the audit passed its runs under faults. It made little other attack. It noted, by reading, that a lying node can hide a late sighting until one more Basalt block is buried.

## A test that the rule outdated

`an_audit_passes_two_honest_changes_of_device_whose_handovers_a_deep_reorg_has_undone` then failed once, on a loaded machine. We first blamed the load, but the nodes' logs showed that seals wait until an undone handover is buried again.
The test has two endings, and the rare one expected a pass during that wait, which the audit no longer gives. It now demands that the audit accuses nobody during the wait, and demands the old verdict once the handovers are buried. Nobody else has checked that change yet.
