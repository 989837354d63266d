# A signer refused a retraction while its node was down

## How it showed

An independent test of the operators' tools stopped a node and ran `larkspur device retract` at its separate signer. The command failed, and advised asking another node. When the node came back, the signer renewed its approval, which completed a change that cannot be taken back.

## Cause

One route both gives and retracts an approval, and it demanded a replica that is in sync. So did the route for amendments, and the two that only show an approval.

## Fix

One function sets both kinds. It takes a retraction in any state and ahead of clients' calls, as it does a pause. The two reads need no sync either.

## Cost

None.

## Tests

`a_signer_takes_retractions_while_its_node_is_down` is a step of the story in `crates/larkspur/tests/node/separate_signers.rs`.

With the fix taken out, the tests of the fault failed. The run that first showed it now passes on real processes.
