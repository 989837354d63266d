# Version 4 of the rules

## The problem

Four stops of the queue came from the payout's plan: [a pin over the cap](bugs/pin-above-the-cap.md), [a drained baton](bugs/drained-baton.md), [fees that could not be spent](bugs/sealed-fees-cannot-be-spent.md) and [a paused recycle](bugs/queue-crawls-in-a-paused-recycle.md).
Every signer builds each payout for itself and compares the txid. If two builds plan differently, a network in which neither has a quorum pays nobody. [That was accepted once](planner-order.md#signers-that-upgrade-at-different-times), because all nodes then restarted together.

## The options

| Option | Verdict |
|---|---|
| Change the plan only where the old one refuses | It needs no amendment, and would do for the pin and the fees. But the old plan *makes* the payout that drains the baton, and the one that funds too few sweeps. |
| A signer accepts either plan, and the coordinator falls back when it is refused | Each refusal costs a round and marks honest signers as withholding. One hostile coordinator could always choose the old plan. |
| A new kind of proposal, for signers that say they know it | It is a second scheme of versions beside amendments, with the same hostile choice. |
| **A version of the rules** | Chosen, for all four. Two needed it anyway, and the other two are then three lines each in place of a second attempt at planning. |

The plan follows the rules at the block that the payout relies on. A node of 0.4.0 halts before the first such block, so it never sees a payout that it would build otherwise. The payout that posts the version is already planned by it, so a network that one of these bugs has stopped can amend its way out. (At first [it could not](bugs/stop-blocks-new-rules.md), once an election had passed.)

These four change no format. [The mined count](mined-count.md), [the marks of letter case](marks-of-letter-case.md) and [an amendment that need not wait](bugs/amendment-blocks-another.md#fixed-under-version-4) joined the version later. So did [a higher rate for thin elections](thin-elections.md), [a daily limit that is carried over](bugs/amendment-refills-the-limit.md) and [short memos](bugs/short-memo-deposit.md#a-memo-for-several-accounts). For the four, the books, the audit and the judges check bounds and rebuild no plan, so the judges learned only that a genesis of version 7 starts under version 4.

## What it costs

- A network that 0.4.0 founded keeps those four bugs until it has amended, which takes one epoch after the approvals. Pools that have not upgraded then stop.
- Release 0.4.0 cannot read a genesis of version 7, so its wallet and its audit do not work on a network that this build founds.
- A new genesis has another hash, which draws the simulation's seeds from 30,000,000 anew.
