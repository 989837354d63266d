# The audit's exit code 0 claimed more than it had checked

An independent reading of release 0.4.0 found three such claims.

## In an emergency

With no new seal to be had, the audit took eight devices' signed word that the node hid nothing, printed a warning and exited with 0. A seal has 11 signers, so four of those eight may be its only signers among them. If the four lie, a node can hide the seal. A script saw no difference.

| Option | Why it lost or won |
|---|---|
| Demand nine words, which four liars cannot spoil. | An emergency goes on with eight devices, and no audit of that one could pass. |
| Demand the members' words too. | They answer no roll calls, which would show who they are. |
| Call it undecided, with code 4. | That was the bug before this one. An honest emergency could not be told from a lying node. |
| **Give that pass its own exit code, 5.** | Chosen. Code 0 now rests on the two chains alone. |

A script that audits during an emergency must allow for 5. The JSON keeps `"passed": true` beside `"up_to_date_by": "devices_word"`.

## Its memory

Whoever could write to the audit's folder could hide a fault from every later audit. We thought of a MAC, but its key would lie in a file of the same user, so it would be as safe as that file's permissions. The audit now checks those: the folder and all above it, by the rule that a signer applies to its settings. If another user can change one, it warns, and starts from genesis in a private folder. The user and root can still change it, as they can the program.

An independent test of this fix found that under a umask of 0 the audit refused its own temporary folder, which is now made private (`an_audit_without_a_cache_works_under_any_umask`). It also noted that a folder which was open is trusted again once it is closed. Nothing can mark it, since the other user could remove the mark, so the warning says to name a new one.

## Deposits

The runbook's table said "no deposit was stolen". The audit follows every address that a sealed block records, and the wallet now gives out no other by default. It has checked a memo's epoch since before 0.4.0 (`a_forward_that_names_another_set_than_that_of_the_address_is_found`). An address that no block records is a random Taproot key to anyone but its owner, so [no outsider's audit can see its theft](34-audit-passes-thefts.md#what-no-audit-can-see). The table now says so.

## Tests

`an_audit_passes_an_emergency_without_seals_on_fresh_words_of_enough_devices` demands code 5. `an_audit_does_not_go_on_from_a_memory_that_another_user_can_change_or_replace` is new. Both failed before the fix.
