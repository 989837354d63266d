# The pause of a stopped signer was lost with its disk, or ignored by an older release

## How it showed

Two independent tests found it on real processes. `larkspur signer pause` at a stopped signer promised a pause from its next start. The signer started unpaused, and 90 BTC were paid, if its directory was wiped or restored first, or if it started on release 0.3.0.

## Cause

The order was a file of its own in the data directory. It had no copy in the anchor, and 0.3.0 does not read it.

## Fix

The command holds the directory's lock, so it writes the pause into the record and the anchors, as a running signer would. It knows neither the keys nor the network, so each start notes the anchors' paths in the directory. It needs no genesis for the pause's length, since every release cuts that to three days.

Searching the machine's memory for anchors would have needed no such note, but could pause other signers of the same user.

## Cost

The data directory has one more small file. The old file remains for a record that cannot take the order: a damaged one, or the empty one of a member that has not yet run this release. If there is no anchor, as after a reboot, the command says that only the directory holds the pause.

## Tests

`the_pause_of_a_stopped_signer_outlasts_the_loss_of_either_its_directory_or_its_anchor`, on real processes.
