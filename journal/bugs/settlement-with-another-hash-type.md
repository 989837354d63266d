# One hostile signer could have peers refuse a true settlement

## How it showed

We suspected it from reading, and an independent tester showed it on real processes with four devices. A proxy with one device's key signed the first input of an emergency payout again with `SIGHASH_ALL`, and Basalt mined that version.
After a deep reorg, a wiped member had not settled the block in 45 s. That member and the two devices that had been down later answered `pending` for a withdrawal that had been reported as paid.

## Cause

A node counted only the signatures of 64 bytes in [a settlement](settlements-without-witnesses.md). Basalt takes any hash type, and the txid does not cover it. A payout has no signature to spare, so one that did not count left it without a quorum.

## Fix

A node checks each signature against the sighash of its own hash type, as Basalt does. Some types cover no output, but no honest signer uses those, and a hostile one could sign any outputs in any case.
One signer cannot add an annex instead, since every signature covers that.

## Cost

None. No format has changed.

## Tests

`it_proves_its_block_although_one_signer_has_signed_it_again_with_another_hash_type`, in `crates/cosign/tests/custody/emergency.rs`, has Basalt mine each of the six other types, and fails without the fix.
It also checks that such a payout proves no other block. The first case now passes on real processes.

## Checked independently

A tester read the fix, and found nothing. A signature of 65 bytes changes neither the form that the witness must have, nor whether it fits in a settlement. Nothing was run.
