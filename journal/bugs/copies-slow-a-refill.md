# A wiped follower took its peers' payments at a fifth of the documented rate

## How it showed

An independent tester found it with the act `dusty_wipe` of the check of the promises, on 41 processes. With 20,000 outputs of dust in place, a wiped follower failed `/readyz` and refused questions about deposits for over 180 s.
The runbook's rate gives 40 s. Nothing was lost, but a node's patience with its peers' lists rests on that rate, so a far longer list could have outlasted it.

## Cause

A node checks one batch at each tick. Every device sent it the same batch at about the same time, and each copy took a tick of its own, although the node by then had every payment in it.

## Fix

After a true batch, the node at once acknowledges every waiting batch of which it now has all payments. This costs nothing, and no format changed.

## Tests

`a_wiped_follower_takes_payments_no_slower_because_many_peers_send_them`, in `testing/sim/tests/network/forwards.rs`, had 1,152 of 2,000 payments after ten simulated seconds without the fix.

## Checked independently

The first case was run again on a busy machine. The follower passed `/readyz` after 85 s, where it had needed 202 s, and the nine signers after 69 to 74 s. That is about half the runbook's rate.
A run that shared its cores with a compiler and two other networks took 149 s for the follower, and up to 190 s for the signers.

In a network of four devices with 6,004 payments, a follower or a device was wiped six times and asked about known deposits, four times while its peers were killed or paused in turn. It denied none, and gave no short list.
By reading, a copy is acknowledged on the same condition as on its arrival. A peer can make each true batch cost up to 128 more look-ups of payments for each of its connections, but a true batch needs a payment that is new to the node. No hostile peer was run.
