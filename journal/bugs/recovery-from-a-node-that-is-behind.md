# Bug: `larkspur recover` answered from a node that was behind

## How it showed

An independent tester found it on real processes. A deep reorg had undone a credit of 5 BTC, and one operator had made the vault whole.

- A device whose Basalt server had stalled still told its operator to pay the deficit. Nobody can take a top-up back.
- A device with an empty disk said that there was nothing to do. It dropped an acceptance, and the command succeeded.

## Cause

A halted node refuses all ordinary reads, so this route made no check at all. The state `halted` hides whether a node is up to date, and the answer did not say.

## Fix

The node answers only if all of this holds. It waits three seconds for that, and then says `not_ready`.

- Its peers confirm its chain, and it follows Basalt.
- It has read the deposits behind an undone handover. After a restart those counted as lost for a moment, which overstated the deficit.
- A roll call that began after the operator's call shows it to be *abreast* of the devices. It lacks none of their seals, and is at their height on Basalt.

The usual roll call would not do. The alarm can stop the devices in the middle of a seal, and their locks then fail every roll call until the operators have acted.
So during a recovery, locks do not count for this route, and a device passes the words on at once. Clients' answers and leases keep the strict rule.

An acceptance is only a limit. A node that has the alarm takes it even if it then says `not_ready`, so no roll call stands between the operators and a recovery. It is applied again in the step that answers, so a command that succeeds has never been dropped.

The other routes that skip the check were read for the same fault. They report the sync state, or tell only of the node itself, or their client has asked for an old answer.

## Cost

An operator gets no figures while fewer than 8 of the 15 devices can give their word. That few can sign nothing either. While locks are open, a node that is connected to no device gets none. No format changed.

## Tests

- `a_node_that_has_not_caught_up_never_tells_its_operator_that_there_is_nothing_to_recover` runs the command.
- `a_halted_node_tells_its_operator_nothing_while_its_basalt_server_has_stalled` fails without the roll call.
- `an_alarm_in_the_middle_of_a_seal_keeps_the_figures_from_no_signers_operator` fails with the usual roll call.
- `a_node_that_has_restarted_does_not_know_its_loss_until_it_has_read_such_a_deposit_again` fails without the second condition.

In the tester's case both devices now refuse, and the healthy one answers.

## Checked independently

The first case was run again on real processes. The device with a stalled server and the one with an empty disk refused, and a wiped device gave no figures but the right ones while it caught up.
Nodes on a longer false branch refused too. The roll call compares only heights, so such a node answers while the devices are at its height, but it then said only that its figures were not complete. An alarm in the middle of a seal was not tried.
