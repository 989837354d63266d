# An input that the audit could not place accused honest signers, or hid thieves

## How it showed

An independent tester found the first case on real processes. A deep reorg undid a handover, and a [joint forward](44-honest-deposits-counted-as-lost.md#joint-forwards) brought a payment back while one device was down.
A proxy then withheld the node's seals. `larkspur audit --signers` failed that honest history with exit code 3, for an input that was not spent "by a quorum". In a run where both sets had the same members, it listed the wrong set.

The second case came from reading. Thieves could add an input of their own that is not spent by the key path. The audit then failed at that input, and gave neither the amount nor any list of signers, which the runbook needs after a theft.

## Cause

The audit took a payment for the connector's set whenever it lacked the set that the sequence names. And it stopped reading at the first witness that did not fit.

## Fix

A forward that names a set which the audit lacks leaves it undecided, and nobody is listed for that input. The audit reads on past any input that it cannot place, and gives its verdict with the list. A theft comes before that verdict.

## Cost

Signers that name a set which does not exist get exit code 4 for that input, where they could get 3. Neither is a pass.

## Tests

`nobody_is_accused_or_listed_for_it_if_the_node_withholds_that_sets_seating` and `thieves_cannot_hide_whose_keys_they_used_by_adding_an_input_of_another_kind`, in `crates/audit/src/signers.rs`, each fail without their part of the fix.
The first case now ends with exit code 4 on real processes, and passes with all seals. The second has not been run there.

## Checked independently

A tester read the fix, ran nothing, and found no mistake. No input that the audit cannot place lets it pass, and a conclusive finding or a theft still comes before an undecided one.
