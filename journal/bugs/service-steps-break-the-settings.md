# Bug: the runbook's steps for a service left settings that did not start

## How it showed

An independent test of the operator's tools ran the runbook's `sed` on the template's `[signer]` section, and on settings with no signer. The signer refused both.

## Cause

The command was written for the rehearsal's inline form. It rewrote both `data_dir` lines of the section alike, and added no signer where there was none.

## Fix

The command deletes those settings in whatever form they have, and puts the right ones at the top of the file.

## Cost

The steps now always add a signer, so the runbook says what a node without keys leaves out.

## Tests

`the_runbooks_steps_for_a_service_give_any_settings_the_paths_of_the_units` runs the runbook's own text on four forms of the settings. The tester's case looks for the old command, and passes without running anything now that it is gone. Our test checks the resulting paths, and does not start the signer.
