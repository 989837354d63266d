# The independent checker, and what it found

**Problem.** The lab and the simulation judge runs with checkers that import the crates they judge, so a wrong address, election
or sighash would be wrong in both. The lab's clients also stop asking once they hear "saved", and never see it taken back.

**Choice.** A checker in Python, written from the documents and one run's output before any of the Rust was read, and a second
client that keeps asking every node. Its first commit is as it was written.

## What the documents did not say

- The vault's script, its internal key, the mark and the memo were in no reference page. The script, mark and memo were read off
  a block's bytes; the internal key's epoch was guessed as eight bytes, is four, and took a look at the code. Now in
  `docs/formats.md`.
- The acceptance log's fields, and that it had no witnesses.
- That a late deposit can be credited with less than its value less the fee. The checker found the nodes owing 16,216 sat too
  little in `recycle-in-flight.json`. With the rule added, they agree to the satoshi, and `docs/api.md` now warns depositors.
- How stale an answer may be. "Never from the past" cannot be literal without asking a quorum for each answer.

## Two rules that had to be looser than the promise

**Depth 12.** The final chain does not show a tip that was later orphaned. In the first run, 3 of 116 blocks looked paid early for
that reason alone. So a few may look up to three blocks early, and a tenth of them may not: a system that paid at depth 11 fails.

**Freshness.** A node's own "saved" binds it at once. Another's binds a returning node after 2 s and any ready node after 10 s.
These were set before the first run with the probe, and have not been changed.

## The lease

Two peers made a producer ready, so a few producers cut off together stayed ready. The first `island.json` did not show it: at 100
times real speed a Basalt block came within 9 s, with a payout that the island could not follow, and that made it unready. At real
speed that takes ten minutes. The scenario now keeps payouts out of Basalt's blocks with a fee market above the cap. Without the
lease the island then answered as ready while 15.9 s behind, until it was healed.

The options, argued and not built but for the last:

1. **Require a device among every node's peers.** Fifteen hosts would hold a connection to every node there is.
2. **Answer only while seals keep coming.** An emergency has none, and that is when people most want to look.
3. **A lease.** A ready device has heard from enough devices to meet every seal's quorum. Each status carries what is left of the
   sender's lease, counted from the receiver's own stamp that it repeats, so clocks do not matter and a loop cannot renew it.

Only answers need the lease. Mining, attesting and taking requests go on without it, since Larkspur must record while the devices
are down. The price is that with fewer than six of fifteen devices up, no node answers about the queue or an account.

A signer of a seal need not have seen it decided, which we missed at first. So a device with an open precommit does not count. That has a
second price: if the devices lose their quorum in the middle of a seal, nobody answers until it is decided or an emergency payout has
settled its block. No rule can do better from that side, since a seal that is stuck and one that was decided out of sight look the same.
Saying `saved` only once eleven devices hold the seal would avoid it, for another round of signatures that every node would have to check.

That first island run did fail the checker, for another reason: a node had said `paid` beyond its own count of `saved`. The answer
was true, so we took the checker to be wrong and let a status's `accepted` count too. The next run showed that the same behaviour
could take a `pending` back (`bugs.md`). The allowance stayed for emergencies, until the second list below.

## A second list

The promises were listed again from the documents, without looking at the checker or the code. These had no check from outside:

- `Larkspur-Seen` and the event stream. No client of a fault run used either.
- Each depositor's credit, and its time. Only the total was compared, so money credited to the wrong account, or before its sweep, passed.
- The deposit address and the sweeps waiting for the handover; a payout that only burns a fee; forged requests; secrets in logs.
- The emergency. No fault scenario reached a deadline, so the probe had never seen one.

The first run of `emergency-devices.json` failed "no answer from the past" three times, and we took the checker to be wrong. It read every
`pending` and `paid` as a "saved". But an emergency payout needs no seal, as `docs/api.md` says: two answers were payments that a
Basalt reorg had just undone, above a sealed height that had not reached them, and one a payout in a mempool that a returning node
had not yet read. We excused the answers that name an emergency payout, and that record passed.

That blamed the wrong party. Two more failures showed that no client could tell the two kinds of `pending` apart, the lab's included
(`bugs.md`). Answers now say when they are `provisional`. The checker holds every other one to be a "saved", and both excuses are gone: this
one, and the older one for a status's `accepted`.

Two of the new checks asked more than is promised, which showed in the [last runs](checks/long-runs.md). One wanted every buried deposit credited
by the block that first names its Basalt height; a block holds 500 credits, which no document said, and the check now counts them off at that
rate. The other wanted a header to cover a `paid` even when a Basalt reorg came between the two. It took a reorg within one call, and we saw it in
5 of 212 runs. Only a height that was really undone is excused.

## Allowances that were taken back

The 2 s and 10 s for stale answers went with [bug 27](bugs/27-just-cut-off.md). Three more were [wider than they needed to be](checks/long-runs.md), and each now has planted faults on both sides of its limit.

- **A reorg excused answers at its heights for the whole run.** It now excuses only a question that was sent before it, or within the 2 s that a node may take to read it. A `paid` must also name a payout that the lost block really held.
- **A node could state its books at any earlier baton.** The baton must now be unspent at the Basalt height that the client has seen, and at any that the node itself had reported. This needs no allowance of time, so a busy machine cannot fail it.
- **A fee was held only to the cap.** It is now held to 5/4 of the market fee rate plus 1 sat/vB, for the payout's size and the allowance of its moment. Estimates rise above the market when blocks are full, so a payout that a crowded block follows is not judged that way.
