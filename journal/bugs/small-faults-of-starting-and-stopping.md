# Five small faults of starting and stopping a node

An independent tester found the first on real processes, and the others by reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A node that found a damaged page while it was stopping panicked. | It started over, and waited again for the signal that had already come. | It sets the store aside and ends. Its next start rebuilds the store. | `a_node_that_finds_its_store_corrupt_while_it_stops_sets_it_aside_and_ends` |
| A typing mistake in `basalt.url` put the password in the log. | TOML's errors quote the line, and Serde's quote the string. | An error gives the line's number and quotes neither. Settings that hold a secret key are refused, since an error about a key file names its path. | `an_error_names_the_line_but_quotes_no_secret` |
| A signer whose key file was empty started without complaint. | Any number of keys would do. | The node refuses to start. | `a_node_does_not_start_with_a_key_file_that_has_been_emptied` |
| A node with both a device's key and a member's never attested. | A device does not attest. | It warns and fails `/readyz`, and `role.missing_seat` says why. | `a_device_that_also_holds_a_members_key_is_not_ready` |
| Genesis accepted rigs too small ever to end an epoch before the deadline. | The check of `emergency_delay_blocks` assumed the normal rate of blocks. | The rigs' shares must add up to enough for that, which is 3.6% by default. | `founders_and_nodes_refuse_a_network_that_could_fork_or_freeze` |

## Cost

An error in the settings no longer shows its line. A node with an empty key file must have that file taken out of its settings.

A later independent check found that an error still quoted a number, or a URL that stood in a key's place. It now quotes only names and signs, and the test has both cases.

## Checked independently

On real processes, 291 starts with a flipped bit were each followed by a stop, and none ended in a panic. Empty key files and rigs of 3.3% were refused, and rigs of 3.9% were accepted.
A device with a producer's key failed `/readyz`. By reading, nobody can bring that about by advertising a device's key.
Of 27 mistakes in the settings, two put a password in the error: a credential that was written as a number, and a URL that stood in place of a setting's name. With the mend, none of the 27 does.
