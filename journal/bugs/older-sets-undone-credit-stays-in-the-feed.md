# An older set's undone credit stayed in the feed

**Found by** us, as what was left of [undone credits in the feed](../undone-credits-in-the-feed.md). It stood as a known issue with a test that was expected to fail.

**How it showed.** A deposit to a set from before version 3 of the rules was saved, and a deep reorg undid it. The account had an advance, but the feed said nothing, so an exchange went on counting the deposit for its customer.

**The cause.** Such a credit names only an account and the forward's output. We had argued that its payments are known only from blocks that the reorg has removed. That is true, but every node already finds those forwards for the credit's own entries, and answers `not_ready` about the account until it has. Only the rewind's rows were missing.

**The fix.** The log of credits notes each undone credit of an older set. The feed gives each of its payments an entry with `undone`, at the same place as for newer sets. That needed three more rules, so that a deposit's last entry always says what it counts for:

- A second credit now always has a `repeated` entry. It used to have none if all of it repaid the advance, and the client's row would have stayed at zero.
- A payment that the rewind's own block credits again, by any forward, has no `undone` entry.
- A sighting can be sealed after the rewind, and its `saved` entry has the amount of the first credit. Clients have stored such entries, so it stays. A further entry follows it, which takes it back or gives the later credit's amount.

A store of release 0.4.0 reads its blocks again if any credit was ever undone, and the feed waits for that. No old entry or cursor changes.

**Its cost.** Two small tables, which only deep reorgs fill. A client whose cursor has passed an old rewind must read the feed again to learn of it.

**The tests.** `the_feed_takes_back_an_undone_credit_of_an_older_set_too`, `a_sighting_that_is_sealed_after_the_rewind_does_not_make_its_deposit_count` and `a_store_of_release_0_4_0_gets_the_entries_of_its_old_rewinds`. The random trials in `custody/deposit_faults.rs` now also require that the deposits' last entries add up to the balance less the advance. Eight older tests had asserted that a deep reorg adds nothing to such a feed. They now assert that it changes no entry, and which ones it adds.
