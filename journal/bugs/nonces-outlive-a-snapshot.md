# A signer's nonces outlived a snapshot of its memory

## How it showed

A review of the known faults found it by reading. Nobody has staged it on a virtual machine. A signer that is restored with its RAM holds nonces that its other self has used, and a hostile coordinator can then compute its key.

## Cause

New nonces come straight from the kernel, and promised ones expire by the steady clock. But a slow device's stock never expired, and a restored snapshot need not move the steady clock.

## Fix

The replica voids every nonce when the steady clock shows a pause, or the wall clock jumps against it in either direction. Each nonce carries a flag that is shared by its generation, and the flag is read before each partial signature.
That also reaches nonces in held proposals and in jobs on other threads, which clearing each list would miss.

## What no fix can close

A copy whose clocks and kernel show nothing is in the same state as the original was, and gets the same kind of message. So it signs if the original did. Only state outside the snapshot could tell them apart, such as a hardware counter.
BIP 327's stateless signing serves only the last signer of a session. Mixing the time into each nonce would not help either, since the danger is in nonces that exist already. The threat model therefore keeps its assumption.

## Cost

A stall of 1.5 s costs coordinators the nonces that this signer sent ahead, and so one session. A slow device loses its stock, which can take an hour to refill.

## Tests

`a_signer_whose_clock_jumps_as_after_a_restored_snapshot_uses_no_nonce_from_before` in the simulation, and `voiding_reaches_the_stock_and_the_orders_under_way_but_no_later_order` in the signer.

A later check [took the fix out again](../checks/seeing-tests-fail.md), and lists what then failed.
