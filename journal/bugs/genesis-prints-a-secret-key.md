# Bug: `larkspur genesis` printed a secret key

## How it showed

An independent test of the operator's tools pasted a secret key into a plan, and the error quoted it.

## Cause

The parser's error quotes the faulty line. A node's settings were searched for a secret key first, and the plan was not.

## Fix

Both use one search, and the error names only the line. The plan is now also read as a node's settings are, so a byte order mark does no harm.

## Cost

None.

## Tests

We saw `genesis_names_the_line_of_a_secret_key_in_the_plan_and_never_prints_the_key` fail without the fix.
