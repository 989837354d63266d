# A newcomer's test of the documents

We wanted a reader who has not seen the code to start the demo, explain what a rebooted device may do, and find where that is decided, from the documents alone.
The reader was a model that had read nothing else of the project. No person has taken this test, and a model reads long pages more patiently than a person would.
It took the test once, starting at the README of f24b9af4. It was given a release binary, so the README's steps for building were not tested.

## What it did

| Task | Pages that it read | Result |
|---|---|---|
| Start the demo, and use the wallet. | The README, and `demo --help` | The small demo ran on six cores of a busy machine, and all five commands worked as written. The deposit took 70 s and the withdrawal 6 s. Repeating the withdrawal showed the same payment, the audit passed, and an interrupt stopped every process. |
| Explain what a rebooted device may do. | ARCHITECTURE.md and docs/recovery.md, to which the README's table links | At first it signs only forwards. With five witnesses it signs for sealed blocks and votes nil. With eight, or its operator's word, it votes and answers clients. |
| Find where that is decided. | The same | Both pages name `signer/src/permit.rs`, and its function `permits` agreed with the table of states. |

## Where it stumbled

| Stumble | Outcome |
|---|---|
| The page on recovery opened with formulas for "five" and "eight witnesses", before it had said what either was. It never told the usual case, and did not link to the glossary. | It now opens with the usual case and that link. |
| That page said nothing of members or sweeps, and used "propose" and "vote nil" without saying on what. | It now does. |
| The table lets a cold device sign forwards, but `permit.rs` does not mention them. | The page now names `spending.rs`, which exempts them. |
| The code says "word" and the demo says "coins", and the glossary had neither. | It has both now. |
| The demo reports that "the baton is handed over", and only ARCHITECTURE.md explains the baton. | We did not change the demo. |
| `--port` moves the dashboard, but not the metrics. | We left that. The demo prints both addresses. |
| The audit says to check the genesis hash, and the demo printed none to compare it with. | It now prints the hash of the genesis that it made. |

## Where the layout misses its aims

A script then resolved the imports of each shipping file at 7fb7fef2, through re-exports. It did not count a module's imports from its own children.
The crates keep the order that ARCHITECTURE.md states, and the replica's modules keep that of its `lib.rs`, whose table lacked `compact`. Four groups of files imported each other:

- In `ledger/src/tx`, `funding.rs` and `fee_outputs.rs` did.
- In `api`, `money.rs` and `status.rs` did.
- In `vault`, `federation.rs` and `signer_set.rs` did, and so did `address.rs`, `spend_path.rs`, `aggregate_spend.rs` and `tree.rs`.

All but the first passed through a re-export in `lib.rs`, so the `use` lines did not show them.

The table now has `compact`, and the script finds no circle under crates/. Each came from a file with two jobs, so we moved one of them out and changed no logic:

| What moved | From | To |
|---|---|---|
| The largest input, and how many coins fit in a sweep | `fee_outputs.rs` | `sizes.rs` |
| `Delay` and `DelayCause` | `status.rs` | `delay.rs` |
| `Tier` | `signer_set.rs` | `tier.rs` |
| The methods of `Vault` that choose, size and expand a spend path | `spend_path.rs` | `spending.rs` |

Five more were under testing/, and are gone in the same way. Basalt's rules of admission, the model's `Protocol` and search, and the simulation's `Trial` each got a file. Simulated users now see only the set of saved ids, and not the whole checker.

We also looked at three serde defaults in the API's answers. That of `copied` is gone, since release 0.1.0 always sends the field. The OpenAPI document still calls it optional, as that release's does.
Those of a deposit's `provisional` and a version's `commit` stay. Release 0.1.0 sends neither, and the lab reads its nodes' answers with today's types.

The pages under docs/ have about 43,000 words, where we aimed at 28,000. We compared every pair of sentences by the words that they share. The repeats that this found were nearly all single warnings,
which an operator or a client needs in both places, so we cut only a few lines. Reaching the aim would take dropping rules, limits or whole references.

## A second attempt at the size

We then read every page beside the OpenAPI document, `--help`, the programs' messages and the files in deploy/, and gave each repeated fact one home.

| Fact | It was also in | Its home |
|---|---|---|
| The meaning of each error, and of each cause of a delay or of a deposit's problem | api, runbook | The answer's `message` and `what_to_do` |
| The fields of announcements, histories and the feed | api, customers | The OpenAPI document |
| The presets, and the flags of the lab and the scripts | scenarios, testing | `--help` |
| The remedies for the wallet's refusals, a failed scan and an unreadable store | wallet, runbook | The messages |
| How long a cold device waits | runbook, ARCHITECTURE | recovery |
| Why a snapshot of memory leaks a key | security | runbook |
| The quorums and delays of a new device or an amendment, what hostile devices can waste, and when keys may go | runbook | security |
| When an approval is forgotten | signing-policy, and the runbook twice | runbook |
| The rules of void elections and renewals | runbook, security | formats |
| The wallet's files | wallet | formats |
| Who may run a signer's Basalt server | runbook, security | basalt |
| How an honest coordinator bids, and how a node charges for buffers | signing-policy, security | The code and this journal |

Without performance.md, docs/ went from 40,000 words to 37,100 by `wc -w`, so **the aim is missed.** About 4,400 of those are commands, formulas and the rules of tables.
What is left is mostly said once: the formats that a verifier needs, the scenario contract, the limits of the threat model, and the runbook's steps with their rehearsal.

We first cut the table of a deposit's states too, because each variant has a doc comment. That was a wrong guess: the OpenAPI document that a node serves listed an enum's values without their comments. [It explains them now](../openapi.md#the-meaning-of-an-enums-values).

The reading found two faults. The runbook lacked the alarm `conflicting_votes`, and its 9 GiB of disk a year was the figure of the old storage engine.

The cut was checked independently, against the diff, release 0.1.0's documents and the list of promises. That brought back about 40 facts, among them which errors are retryable, the log lines that an operator searches for, how to read `safe_to_forget`,
and the rules for fee outputs that every signer derives. Two promises, on `--ca-cert` and `wallet deposits --wait`, had lost their sentences earlier.

## A second trial, before release 0.4.0

An independent reader, a model, started at the README of b9da312a, with ready binaries of 687ac52a. It read every page, and wrote its answers down before it opened the code or the journal.
It built nothing, ran neither the tests nor the other guides' commands, and did not see the dashboard.

The small demo and the README's five commands worked, and repeating the withdrawal showed the same payment. The runbook's 29 `sh` blocks then ran once, in order, as one script, and both audits passed.
The only command with a status other than 0 was the last `wait`, since Basalt ends with 143 when it is killed.

### Its first answers

| Question | Answer from the documents |
|---|---|
| Why does Basalt pay nothing twice? | Every payout spends the one baton, and its commitment counts the paid withdrawals of a sealed queue. So two payouts of one withdrawal conflict. |
| Why does a retry pay nothing twice? | The chain records each of an account's references once, so a client signs again with the same reference. |
| What follows a power cut at every device? | The operators start the nodes, the members vouch, and the devices make a recovery seal. Failing that, they read `device status`, confirm eight disks, and override only as a last resort. |
| How does an exchange keep its key offline? | It appoints a spender with a daily limit, and signs the revocation ahead. It can also prepare, sign and submit each list. |

| Change | First answer | Result |
|---|---|---|
| Add a field to a quote. | `api/src/`, and `server/src/routes/`, perhaps in a `quote.rs` | Half wrong. The type is in `api/src/money.rs`, but `server/src/view/accounts.rs` fills it in. |
| Refuse a payout of over 2,000 payments. | `policy/src/tx/refusal.rs` and `policy/src/rules.rs` | Right. |
| Change the default length of an epoch. | `chain/src/types/params.rs` and `deploy/network.toml` | Right. |
| Accept the heading `department`. | A guess at a `list.rs` in `wallet/src/` | Wrong. It is `wallet/src/list/sheet/columns.rs`, which no page named. |
| Bid 3% over the estimate. | `cosign/src/coordinator/bid.rs` | Right, from a link in the signing policy. |

ARCHITECTURE.md's table now names the files for all five.

### Where it stumbled

| Stumble | Outcome |
|---|---|
| These terms came before their explanation, or had none: payout, sealed, reserve, deadline, the script, question, follower, sponsor, plan, rig, doubt, dead, chain time and the extension. | Each is now explained or linked. Five more pages link to the glossary. |
| The README bounded waste by 10 BTC a day, and the threat model by 10 BTC at once and as much again each day. | The README now says both. |
| The signing policy said that a signer does not store what it has signed, although a device records its votes. | It now speaks of transactions. |
| The runbook did not say that recovery from a power cut needs the members to have stayed up, or that a vote waits for the next election. | It says both. |
| About 25 sentences took two readings, such as those on an eclipse, an overdue withdrawal and a payout's connectors. | They are rewritten. |
| The override asks for the status of any node, "running or not", and no page says how to read that of a stopped one. | This is not mended. |
| The wallet says "So far it is only submitted" of a request whose state is `recorded`. | This is not mended. |

Only docs/performance.md reads like a diary, with figures from five commits. The trial left that page alone.
