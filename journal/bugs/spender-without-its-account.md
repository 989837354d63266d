# A spender without `--account` paid again, or cancelled nothing

## How it showed

Independent tests of the wallet ran a spender's key in a shell that lacked `LARKSPUR_ACCOUNT`. `withdraw` paid a reference a second time, from the key's own balance.
`cancel-list` reported two saved cancellations, and the next run paid both rows.

## Cause

A spender's key is also an account, and that was the default. Only the guide warned of it.

## Fix

Before a key first signs for another account, the wallet notes that in a comment of the key file, which copies keep, and in the outbox, since the file may be read-only.
Such a key signs nothing until an account is named. The outbox's own requests count too, for a key that only release 0.4.0 has used.
We did not default to the noted account: a key may serve several, and one that was meant to use its own balance would then spend another's.

## Cost

The wallet now appends to a spender's key file. A key that is restored from its words has no note until it first signs.

## Tests

`a_key_that_has_signed_for_an_account_signs_nothing_until_one_is_named`.

## The independent attack

A key that was copied to a second machine before its first use had no note, and cancelled in its own account there.
`wallet new` now writes the note if an account is named in the environment, as the guide has it. For other keys, the wallet looks at who has sent the key its money, and asks whether the key has signed for that account.
That costs one call for each command that names no account, and needs the index. An appointment alone does not count, since a stranger could stop anyone's scripts with one.
