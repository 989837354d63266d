# The dashboard shows the whole election, and its cards wait one by one

A trial of release 0.3.0 in a browser listed the dashboard's faults. These are the choices made for those that were still there.

**The election.** The card showed six keys of 25. It now has three lists: the keys that would win, the runners-up, and those that
cannot win until they enrol. It gives blocks in place of shares, because a pool compares its blocks with the last seat's, and because
the blocks of unenrolled keys are not in the total. A pool's standing comes from `role.pool`, so it costs no call, and the public port
shows none of it.

**Finding a key.** The lists of signers write keys in hex, and `keygen` prints `lark1…`. A route that finds a key would serve both, and
would know ranks beyond the 25th. The page instead decodes the account's letters, after the node has read their checksum, and looks in
`/election` and `/signers`. So a key in hex that has no seat and is in none of the lists is still not found. Keys and vault addresses
are looked up only when nothing else matches, so that `/vault` being unready does not hold up the search for a payment.

**A change of committee.** `/vault` answers 503 until the node has derived the new address, and one failed call failed the whole page.
Keeping the last books on show was the other option, but they would be old figures under the word "Live". The vault's cards now say that
they wait. The card on payments then says only that none is late, since "Nothing is lost" needs the books.

**A held-up request.** Only its account leads to its terms, and its id did not lead to the account. `waiting` now names the account. A
field on every submitted request would also cover one that merely waits for the next block, but would change the most common answer of
the API for the sake of a few seconds on one page.

**Percentages** round down to a tenth everywhere. Rounding to the nearest whole showed 99.6% of the weight as 100%.

**Pruning** had made three statements false: that no withdrawal was recorded yet, that nothing was paid to an address, and that the node
lacks a history for want of an index. A consolidation needed only a label, since the recycle counts coins at old addresses alone.

**Not done.** A deposit's own page has no date, because `/deposits` gives neither a time nor the block of its credit. The account's
history has it.
