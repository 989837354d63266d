# The keys are apart unless the operator says otherwise

## The problem

The threat model covers a hacked node only if its keys are in `larkspur-signer`. Settings without a `signer` section left them in `larkspurd`, with a warning in the log.
Both layers run the same network code, so one flaw in it could have reached both quorums of a network that took the shortest settings.

## The options

| Option | Verdict |
|---|---|
| Keep the warning. | It kept released settings working, and left the default unsafe. |
| Have `larkspurd` start a signer by itself. | Both would be one user, who can read the key file. It looks safe and gains little. |
| Refuse, unless `keys.in_this_process = true`. **Chosen.** | An operator who skips the changelog has a node that does not start, and that names both remedies. |
| Also refuse a node that has a signer but can open the key file. | A rehearsal on one machine and every test run as one user, so each would need a second switch. That case keeps its warning. |

A rig's key counts as a signing key does, since whoever has it chooses for whom the rig mines. The sponsor's key does not: the node itself spends with it, and it holds a small budget.

The setting and a `signer` section contradict each other, and are refused together. Otherwise an operator who has added the signer could not tell from the file where the keys are.

`larkspur node` still holds its keys without being told, because it is for labs and contains the attacks anyway.

## The cost

A separate signer takes about 1.8 times the CPU and memory of one process, and a second store. Moving the keys changes the user who owns the anchor, so it is a step of its own, apart from the upgrade.
Release 0.3.0 refuses the new setting as unknown, so it must be added together with the new binary.
