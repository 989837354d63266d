# Bug: the documented whitelist locked a node out

## How it showed

An independent test of the Basalt client gave the nodes the login that the documents described. None became ready.

## Cause

The list lacked `waitfornewblock`, and Core refuses a whole batch for one call. The list also said "the calls that begin with `get`", and Core takes no wildcard.

## Fix

The document has the line to copy, and a test compares it with the client's own list, which every call is checked against in a debug build. A node whose login may not wait polls for the tip, so the old list works too.

## Cost

Such a node makes ten calls a second, and hears of a block up to 100 ms later. Each check of the server is one more request.

## Tests

We saw `the_documented_whitelist_has_every_call_and_a_node_can_do_without_waiting` fail without the fix.
The tester's case now passes on real processes, as does its control.
