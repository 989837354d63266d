# An attempt to break amendments, the separate signer, the record's commit and the pause

These four rules were checked independently, by reading and by small tests. The attempt used no seeds and no real processes. Three defects were found and fixed. None moves money by itself.

## What broke

**An old build did not stop if anything was amended after the rules that it lacks.** It looked only at the newest amendment. That is enough for a node that follows the chain, since it never gets past the first block of
unknown rules. But an operator can go back to the old build, or give it a copy of another node's store. After a later amendment of the fees, that build judged blocks by the old rules, and would have answered and signed.
It now looks for the first amendment that it does not know.

**The signer trusted settings that the node's group could write.** It refused another owner, and a file that everyone may write. But the runbook gives the settings to the node's group, so a mode of 0660 or a directory of 0770
let a hacked node name the signer's Basalt server or genesis. Now only the signer's own group may write. We kept that exception because many systems make every file writable by its user's private group.

**The oracle let a payout restore the daily limit.** It compared the halves of a posted limit with the one in force, but started its count again whenever the whole number changed. So payouts that posted 2n and 2n + 1 in turn
were never over the limit. The books compare halves in both places, and the oracle now does too.

## What held

| Attempt | Why it fails |
|---|---|
| Amend with one layer, or with the emergency quorums | The named quorums are checked against the normal ones at each approval and again at completion. No rule reads the deadline. |
| Replay an approval | It signs the network, a nonce, the amendment's number, a last height and the voters' epoch. |
| Rely on blocks before and after an amendment in turn, so that the limit starts full each time | A payout relies on no lower block than its baton's. |
| Go on paying under the older, higher limit | A signer refuses a block that is not recent. |
| Confuse the books with a stranger's `LKL` output | The books take a limit only from a transaction that spends the baton. Elsewhere it does what an `LKB` output could already. |
| Amend the reserve's target to zero | The margin's division is guarded. |
| Warm a cold device with made-up answers | Unsigned answers count only towards a founding, which takes a key that has never signed. Their locks need a polka. |
| Point the node's socket at the signer's own operator socket | The signer writes nothing before it has read a greeting. |
| Plant an anchor or a founding mark as the node's user | Only a private file of the signer's user counts. |
| Invent peers until memory runs out | Every table by peer that we found is cleared with its peer or has a bound of its own, and the link ends at 4,096 peers. |
| Cut the power when the store lacks several seals that the record has passed | The record holds the newest, a node may skip the others, and a change of office forces a sync. There is now a test with two disks. |
| Have the last sync cover a fork that then loses | That tip is pruned and covers nothing, so the store is synced. The same test has this case. |
| Lose a settlement that asked for no sync | The marks name its block, and the record gives it back. |
| Call a withdrawal saved before the disk has it | A client's answer still waits for a sync of the store. |
| Get a payout signed that was begun before a pause | Its signatures are dropped when they are done. |
| End a pause by a restart, or by discarding the record | It is committed before the operator's answer, and is carried over. |
| Pause the node instead of its signer | A process with no keys refuses. |
| Stop the overdue clock with a pause | That rule reads only the two chains. |

The judges' other edits for amendments are as strict as before. The Python judges still hold payouts to the limit of genesis, so they can judge no run that raises it.

## What is left

A hacked node could also pose as the Basalt server, and make its signer hold 328 MiB. Both are [closed](../posing-as-basalt.md).

- The check of the settings looks at the file and its directory, and not at the directories above.
- A pause goes by the wall clock, so one that is set while the clock is a year ahead lasts until its operator ends it.
