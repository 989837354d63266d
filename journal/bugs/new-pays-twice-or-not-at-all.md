# `--new` paid twice on two machines, and dropped a payment on one

## How it showed

Independent tests of the wallet repeated `withdraw --new` on a second machine, which paid again. They also pressed Ctrl-C once the progress line said "saved".
Next month's command then showed that old payment, and succeeded. An interrupted `watch` swallowed the next epoch's in the same way.

## Cause

The made-up reference was random, so only one outbox knew it. And an interrupted run counted as having shown nothing, although the owner can learn of a payment in many ways.

## Fix

The reference is a hash of the terms and a counter, so any machine finds the last such payment among the account's used references. It makes the next only if it has itself shown that one as ended, or that one is over a month old.
A rerun that finds its payment saved fails and names it. A saved watch no longer fixes the epoch of a later run.

Searching the node's list for a twin would need the index, and would miss a request that the node has lost. Refusing `--new` in scripts would not help a person. Noting each progress line would miss the statement and the recipient.

## Cost

A loop that reruns `--new --wait` until it succeeds must now follow the named payment with `status`. Another machine cannot find a reference that release 0.4.0 made up.

## Tests

`a_new_payment_is_not_made_again_by_a_rerun_on_another_machine`, `a_withdrawal_that_is_interrupted_once_it_is_saved_is_neither_made_again_nor_passed_off_as_the_next` and
`a_watch_that_was_saved_after_its_command_had_failed_does_not_stand_in_for_the_next_sets`.
