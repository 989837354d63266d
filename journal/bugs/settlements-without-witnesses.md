# Peers refused every settlement, because the Basalt client dropped its witness

## How it showed

An independent tester found it on real processes. In an emergency, a deep reorg undid the payout that had settled a block. A member that was then wiped stayed stuck.
Devices that had only been down came back and denied a withdrawal that had been reported as saved, and a rival was paid.

## Cause

[A settlement](40-deep-reorg-in-an-emergency.md) is proved by the witness of the payout's first input. The client stepped over every witness in a block that came by REST or RPC, and asked the port for peers for blocks without any.
So each node stored and sent settlements with an empty witness, and its peers refused them. The simulation and the unit tests make their blocks from whole ones, and so had the witness.

## Fix

A block keeps the first witness of each transaction that has both a lock time and a payout's commitment. The decoder gives what `BasaltBlock::from` gives, and the tests compare the two.
If a block from the port for peers has such a transaction, the node downloads it again by REST or RPC.

- Ordinary wallets set lock times, so the lock time alone would have had nearly every block downloaded twice.
- A witness of more than 100 kB is stepped over undecoded. No peer would read a settlement that held it.
- No txid covers a witness, so it is taken only from the server whose word the node takes for the best chain too.
- The second download is taken as it comes. Anyone can make a transaction that looks like a payout and has no witness, and it must not stop a node.
- A payout that comes without its witness still settles its block, but no settlement is stored for it.

## Cost

In an emergency, each block with a payout is downloaded twice, the second time whole. A stranger can cause the same for the fee of one transaction in each block. No format has changed.

## The other requests

We compared the simulation's answer to each request with the client's, by reading. That found [one more bug](impossible-output-hides-deposits.md), and one gap in the simulation:
a server without stale blocks still gave them for `OldBlock`. It no longer does. A simulated server that lags still lags only in the blocks that it gives by height.

## Tests

These failed before the fix:

- `an_undone_settlement_reaches_a_wiped_node_and_the_devices_that_were_down`, in `crates/larkspur/tests/product/settlements.rs`, runs real processes. The wiped node never called the withdrawal saved. The tester's own script was not kept.
- `a_block_with_an_emergency_payout_comes_with_its_witness_by_rest_and_beside_the_port_for_peers`, in `crates/node/src/basalt/tests/peer_port.rs`.

`only_what_looks_like_an_emergency_payout_keeps_its_first_witness_and_only_if_that_fits`, in `decoder.rs`, tries the bounds.

## Checked independently

The change was read, and tried on real processes. One run had four devices and 1,500 withdrawals, and restarted Basalt and every holder after the reorg. Another had 15 devices, the same restarts, and a wiped device.
In both, a wiped member got the settlement from its peers, no node denied the withdrawal that was watched, and all were paid. One attack worked, and is fixed: [a signer can use another hash type](settlement-with-another-hash-type.md).

The test on real processes failed once on an overloaded machine, in its last step, which waits for an answer from the two devices that were down. The survivors had had time to sign a payout for a later block before they were killed.
The others [rightly answer nothing](old-disks-deny-an-emergency-payouts-seal.md) until that block is final, and Basalt was paused. The test now lets Basalt go on before that step, and after both devices have the settlement.

That change was checked independently, by reading and by running the test. All three nodes must still call the withdrawal saved while Basalt is paused, and the test failed at the first of them without the fix.
The last step still judges the device's first answer, and does not wait for a right one. It no longer demands an answer while Basalt stands still.
