# The dashboard's answers after a deep reorg

An independent reading of the dashboard suspected that it calls the vault backed after a deep reorg, and an undone deposit one that "cannot be undone".

A halted node gives no figures, but a page that was open kept its last ones, greyed, with "Yes, all of it". It now drops them.
A saved deposit now says that no reorg takes the credit back, which holds for an undone one too. We also found that a deposit which repaid an advance was said to have reached the account whole.

The same reading suspected that payments are said to flow while a layer lacks its quorum. A device names the missing quorum at once, and any other node names the late seal after three seconds, so we changed nothing there.

The tests are `a_page_that_was_open_when_its_node_halted_shows_no_old_figures` and `no_page_denies_what_the_node_knows_or_calls_a_short_vault_sound`. The fixes cost nothing.
