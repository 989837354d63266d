# A node that booted with an old clock took a withdrawal to the vault

## How it showed

An independent tester found it on real processes. A follower was shut down early in an epoch, and its site was cut off. After the next set had taken office, it booted with the time of its shutdown. It took a withdrawal of 1 BTC to the new vault address, which was later paid, so the owner lost it to the reserve. That breaks promise 28.

## Cause

A node [skips the roll call](withdrawal-to-a-missed-address.md) for a Taproot recipient if too little time has passed since its last seal for an election to close. It measured that time by the wall clock alone.

## Fix

It skips the roll call only if one has succeeded since its start. It also counts the time since then on the steady clock, from the wall time of that roll call or from its sealed block's time, whichever is later. Either clock can bring a roll call.

## Cost

A node that starts while roll calls fail takes no withdrawal to a Taproot address until one succeeds. Nodes that kept running take them as before.

The rule still assumes that the steady clock runs, which it does not in a virtual machine that is frozen and never told so. It also assumes that the wall clock is roughly right, or the last seal recent, when a roll call succeeds.

## Tests

`nor_does_one_that_has_been_cut_off_since_it_started_whatever_its_clock_says`, in `crates/larkspur/tests/cluster/splits.rs`, fails without the fix. `the_wall_clock_alone_does_not_show_that_no_set_has_taken_office`, in the replica's tests, also pins the count on the steady clock. In the tester's case the node now answers `not_ready`.

## Checked independently

A tester ran the first case again, and looked for new refusals on real processes with four devices. With two of them down, and in an emergency, running and restarted followers took withdrawals to Taproot, and all were paid.
With three down, a running follower still took them. A restarted one refused only those, as the cost says, and took them once the devices were back.
