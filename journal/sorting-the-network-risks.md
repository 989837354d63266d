# Sorting the risks outside custody

## The problem

The README listed some 56 open bugs in no order, and 43 of the tests that were expected to fail lay outside `crates/custody`. A reader could not tell a defect from the edge of the threat model.
Such a test also guards nothing. It passes whenever its last assertion fails, so it says nothing of how far the harm goes, or of whether a smaller fault is still harmless.

## The options

| Option | Why or why not |
|---|---|
| Keep them all, and rank the list. | A ranked list of 56 still hides the few that somebody should fix. |
| Invert each assertion. | It would pin the harm and no bound. |
| Fix them all. | Most need a change of consensus, or cannot be fixed. Half of the last round's new bugs came from fixes. |
| Ask of each whether any design avoids it. | We did this. If none does, or the bound is deliberate, a passing test shows the harmless side and what still holds beyond it. |

One was fixed, four stay, and 38 gave way to passing tests. Five of those 38 were deleted, because a test of their bound existed. One expected failure is new.

## The fix: witnesses

No hash or signature of a Basalt block covers its witnesses. [We had left that open](checks/attacking-the-headers.md), since a check hashes the 4 MB that the decoder steps over.
Blocks from the port for peers have no witnesses, so they cost nothing more. Over REST and the RPC the decoder now hashes each transaction as it passes, and keeps 32 bytes of it. We did not time that.

The library's `check_witness_commitment` was the obvious fix, and is too weak: it passes a block from which every witness has been stripped. It also needs the whole block in memory. So one function of our own serves both readers.
The decoder judges a block only if it keeps a witness from it. The server is still believed about the outputs that reclaims spend.

## Two fixes that we rejected

[Both faults of lists](checks/attack-lists.md) have a complete cure that only refuses: never trust a file's own total, and refuse an empty last cell where the reference follows the address and the amount. We wrote the second, in about ten lines, and took it out again.
It refuses `address,amount,reference,note` with an empty note, which is an ordinary file that release 0.3.0 pays. The first would break every script whose file carries its total.
So the wallet pays what a well-formed file says. Of all the moves these two are the weakest, since a user can lose money by them.

## What stays a bug

| Defect | The fix that is not built |
|---|---|
| Five lost devices end seals and replacements. | A change of federation that Basalt orders. |
| The last approver can halve the notice of new fee settings. | Counting the notice in Basalt's blocks too. |
| A flood through an account's own spender is nearly free. | A smaller room for spenders, or a charge for what a revocation drops. |
| A withdrawal can wait minutes to join a large payout. | Dropping a signing job that a block has made void. |

The third had only been [suspected](checks/attack-spenders.md). A node takes 8,000 requests for 1,100 sat, where we had guessed 100.

## What the new tests showed

The old tests stopped at the first sign of harm. Running on from there showed these things.

| Beyond the bound | What we expected | What happened |
|---|---|---|
| Four liars and three replaced machines | Every node halts. | So it was, and nothing was paid twice. |
| Four liars after the deadline | The same. | The 14 nodes of the second history halted. The seven devices that kept the first seal had not, 30 s after the split ended, but they gave no answer. Three liars did no harm. |
| An override that waives the members, after a general restore | The one node with the lost seal halts when it returns. | Every node halted, since the evidence spreads. Nothing was paid twice. The old test had crashed that node before its disk had the seal, so it now syncs first. |
| Survivors deny an undone emergency payout. | We had no guess. | The seven devices that returned with it halted, and the rest went on. |
| Restored founders make a second first seal. | We had no guess. | Both seals lay on one chain, and seals went on. Two histories would take a fork 12 deep as well. |
| No block key, and false servers at one layer | Nothing false is sealed. | So it was, for either layer. |
| Two lagging devices, of five and not of four | They give no answer. | So it was. |

So "the nodes halt" was too strong. A node whose seal an emergency payout has contradicted may only stop answering. We [traced and fixed that](bugs/long-rival-raises-no-alarm.md) later.

## Moves that can be doubted

- **Seven devices and a fork 12 deep.** Members could lock as devices do, and would then have to lie too. That costs latency and a way to unlock them, so the bound is a choice.
- **A wallet without genesis** could refuse to show an address. Every user would then need a Basalt server.
- **The 3 s that a read waits** are a constant. Any other value is a bound too.
- **Eleven hostile devices** leave seals stopped after they have turned honest, until the members are wiped.
- **A genesis without a block key, or with a minority for emergencies,** comes from an old release, but no upgrade ends it.

The [suspicion that a hidden seal can share the recovery seal's number](checks/attack-the-vouch.md) was not staged, so it is in neither class.
