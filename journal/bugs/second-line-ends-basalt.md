# A second line of greeting ended the simulated Basalt

CI found it, in one of three runs. No release has it.

## How it showed

`a_signed_chain_goes_on_only_under_its_own_block_key` could not reach a Basalt that had just said that it was listening. That process had panicked on a broken pipe.

## Cause

[The fix for older networks](older-networks-trusted-their-server.md) made a signing Basalt print a second line. The test reads the first and closes the pipe, as a user's script may.

## Fix

Both lines go out in one write. The test is unchanged, and shows the fault only when it wins the race.
