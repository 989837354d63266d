# Bug 50: a busy port for peers was a panic

## How it showed

A node whose port for peers was taken exited with code 101 and a message about a runtime, and did not name the port.

## Cause

When it could not listen, `p2p::start` dropped the runtime that it had just made. That blocks, and Tokio panics if the caller is asynchronous, as the node is. The test of a busy
port called it from a plain thread.

## Fix

The runtime is shut down in the background. The node now says `cannot listen on` and the address, and exits with code 1, as it does for its other ports.

## Cost

None.

## Tests

`a_port_that_is_taken_is_an_error_and_no_panic_for_an_asynchronous_caller_too`. We also started a real node on a busy port, before and after the fix.

## Checked independently

The fix was not attacked beyond running its test, which passed.
