# Bug: a long reclaim failed on a connection that the server had closed

## How it showed

An independent test of the Basalt client had the wallet derive addresses for 50 s, at a server that closes idle connections after 30 s as Core does. The command failed at every run.

## Cause

The pool kept a connection for 90 s, and the wallet's only thread was too busy to see it close.

## Fix

The pool drops a connection after 15 idle seconds. A call whose connection closes without an answer is made once more, which is harmless for every call that we make.

## Cost

A server that hangs up gets each call twice.

## Tests

We saw `a_call_is_made_again_if_the_server_closes_its_connection_without_an_answer` fail without the fix.
The tester's case now passes on real processes, as does its control.
