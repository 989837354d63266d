# Bug: a broken REST never fell back on `getblock`

## How it showed

An independent test of the Basalt client put a proxy before the server, which closed a GET, cut it short or answered with a page. The node got no block.

## Cause

Only an HTTP status led to the fallback.

## Fix

Any failure of REST or of decoding does, with a new decoder.

## Cost

A server that hangs takes two timeouts to fail a block.

## Tests

We saw `a_block_comes_over_the_rpc_if_a_proxy_answers_rest_with_something_else` fail without the fix.
The tester's case now passes on real processes, as does its control.
