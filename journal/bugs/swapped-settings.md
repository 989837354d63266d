# The node's user could swap the signer's settings

## How it showed

An [earlier attack](../checks/attack-amendments-and-the-signer.md) left it open, and an independent test showed it on real processes. The node's user owned the directory above that of the settings, and kept exchanging two directories.
Within 24 starts, the signer called a Basalt server of that user's choice.

## Cause

The signer checked only the file and its directory, and did so after it had read the file.

## Fix

It checks every part of the path from the root down, and the target of each link, before it reads the settings or the genesis file. A part that has passed cannot be swapped, so no race is left.

## Cost

A signer no longer starts if another user owns or can write to any directory above those files, unless that is a sticky one of root's, as `/tmp` is.

## Tests

`a_signer_refuses_settings_below_an_open_directory_even_through_a_link`, in `crates/node/src/split/mod.rs`.

With the fix taken out, the tests of the fault failed. The run that first showed it now passes on real processes.
