# A pause that was ordered on a slow clock ended at the next restart

## How it showed

An independent test of the known risks showed it on real processes. A device came up with an empty disk, no peers and a clock that was over three days behind. Its operator paused it, set the clock and restarted it, as the runbook says. The pause was gone, and the 90 BTC that it was to hold were paid.

[The last fix of pauses](restored-backup-ends-a-pause.md) had named this as its cost.

## Cause

A pause had two ends: three days of running, and a date. The date was there to count the time in which no process runs. It came from the later of the clock and the chain, and here both were behind.

## Fix

Only running time counts. The record keeps its format, and the date is read only for a record of version 1, which has nothing else. That date becomes running time at the first step.

| Option | Why not, or why |
|---|---|
| Trust the date once the node has been level with its peers | The whole network may have stood still, as it does when enough signers pause. It also needs a new field in the record. |
| Trust the date if the clock and the chain agree | They agreed in this very case. |
| **Never trust it** | To the signer, this case and an outage of three days are the same, and only one of the two answers is safe. |

## Cost

A pause lasts longer by the time for which the signer was down, and by up to an hour for each restart. A backup that was taken during a pause brings back the rest of it if the machine has rebooted too. The alarm `signer_paused` shows both, and `larkspur signer resume` ends them.

By reading, an upgrade can bring back the rest of a pause that release 0.4.0 had ended by its date. That release left the record as it was, and went on counting the running time down. Such a record is the very one that the slow clock left, so it must count.

## Tests

`a_pause_that_was_ordered_while_the_clock_and_the_chain_were_behind_lasts_three_days_through_a_restart` fails without the fix. It replaces two tests that demanded that a date end a pause after a restart, which is the harm itself. It still demands that the pause ends at the 72nd hour.
