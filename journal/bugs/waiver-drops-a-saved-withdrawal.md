# An override that waives the members can drop a saved withdrawal

This bug is open, and we believe that no rule can fix it.

## How it showed

An independent test of the known risks showed it on real processes. Every signer's machine was restored from a backup, Basalt restarted and lost its mempool, and the one follower that had shown a withdrawal as saved was down. The status itself recommended `--without-members`. The withdrawal was dropped, and every node halted when the follower returned.

## Why no rule can fix it

Take two histories that are the same up to the backups. In the first, a withdrawal is then saved, and only the follower keeps its seal. In the second, the follower's machine is destroyed and nothing more is sealed. After the restore, every running node, both chains and the operators' orders are the same in both, bit for bit. A rule that goes on in the second goes on in the first. One that waits in the first waits for ever in the second, and the vault with it.

| What we tried on paper | Why it fails |
|---|---|
| Devices remember the followers that have asked for roll calls, and the waiver waits for each | A follower that came after the backup is unknown, and most ask through relays. Any stranger could join the list and then leave, so operators would need a waiver for this too, and would always use it. |
| A command that reads a stopped store | A store that can be read can also be started. |
| Call a withdrawal saved only once Basalt has mined its payout | That is "paid", and gives up the promise in place of keeping it. |
| Merge the two histories when the seal returns | Both may have spent the same balance. |
| Counters in hardware | They would show that a machine was restored, which the members' doubt already does. They would not bring back the block. |

## What changed

No status recommends that waiver any more. A cold device names `confirm-disk` or the plain override, and tells the operator to start every node first, followers too. Only a plain override that waits for the members names the flag, and it says what is lost.

## Tests

`an_override_that_waives_the_members_after_such_a_restore_loses_no_withdrawal` is expected to fail. It replaces a test that passed on the harm. `if_that_seal_then_returns_every_node_halts_and_nothing_is_paid_twice` keeps the rest of that test.
