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

## The chain knew all along

That left an early copy at a node without the index, or one whose money had come from elsewhere. Yet every node holds each spender and what it has spent, by account. It only lacked the way back from the key.

A node now keeps that index in memory, and an account's answer has `spends_for` if its key has signed a request of another account that is recorded or waits. The wallet reads that, and its search of the history is deleted, which saves up to four calls.
Nothing is stored, since a start makes the index from the spenders. Accounts for which the key has spent come first in it, and a node looks at 32, so strangers' appointments neither hide one nor slow the answer. They can hide a first request that still waits.

A key that was appointed and has never signed is still taken for its own account. The chain cannot tell that from a stranger's appointment. So the wallet stops the second half of the mistake: a spender pays no new reference that its own account has used, which costs one lookup a row. A node of release 0.4.0 gives no `spends_for`, so there only the notes count.

`a_copy_of_a_spenders_key_that_lacks_the_note_signs_nothing_at_a_node_without_the_index` was expected to fail, and now passes. `a_key_is_known_as_a_spender_from_its_first_signature_on_however_many_strangers_appoint_it` and `what_a_new_spender_has_paid_or_cancelled_in_its_own_account_is_not_paid_from_the_one_that_it_serves` are new.
