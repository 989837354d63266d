# Refused calls about deposits stalled a node's other routes

An independent test of the API found it in release 0.4.0, at a node that had joined and still lacked the old blocks. One client asked for a list of deposits 15 times a second. After 20 s a refusal took 19.7 s, and another client's lookup of a withdrawal 17.6 s.

## Cause

A read of deposits that is `not_ready` is repeated for two seconds, since the node may only be reading a new seal. The call held one of the 16 permits of the routes with long answers meanwhile, so those served eight such calls a second, and the rest queued.

## Fix

A call gives its permit back while it sleeps. We thought of waiting only for the doubts that pass in a moment, but any of them can last, as when the Basalt server hangs.

## Test

`a_call_that_pauses_keeps_no_other_from_its_answer` in `server/src/memory.rs`.
