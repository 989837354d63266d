# One way to pay once

## The problem

The chain pays each of an account's references once. The wallet had a second guarantee for payments without one, built from nonces and ten kinds of file: 1,484 lines in six modules.
It waited six minutes for the payment before, searched the node for a request "like" this one, and kept what the owner had been told in four kinds of marker. It still had four known faults.
Two machines could give one nonce to two payments, and both succeed. A lost payment died if another machine paid first. A second payment could be dropped with exit code 0. Two commands could raise two fees with the same money.

All of them come from one question that no wallet can answer: is this run a retry, or a second payment?

## The design

The owner answers it. `withdraw` and `transfer` need `--reference`, or `--new`, for which the wallet draws a reference, stores the signed request and only then prints the reference and sends.
A rerun with `--new` goes on with the stored request until that has been shown as saved or dead. No new payment has a nonce.

A watch and an advertisement must have a nonce, but may have a reference too. A second one like the first gains nothing, so their reference is a hash of what they ask for.
The chain then buys a watch once on any machine, and the wallet just takes the account's next nonce. That removed the fate `Outbid`, the search through earlier epochs and the rules for a watch's rivals.

The outbox is one file for each network, replaced whole. A command holds one lock from reading the account until it has stored its requests, and a single request until it is sent.
`old_outbox.rs` takes in the earlier releases' files, and leaves them as they are.

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| A payment with neither flag | Refuse it. | Making up a reference unasked. Every script would go on working, and one that retries on a second machine would begin to pay twice, where 0.3.0 stopped it. |
| `--nonce` | Removed. | Keeping it for experts. Every rule against one nonce serving two payments would have stayed with it. |
| Exit code 0 without `--wait` | It means submitted, and the text says that this is not made. | Succeeding only once the request is saved. Every payment would take six minutes, and one that waits for a lower fee would look like a failure to scripts that are right today. |
| A rerun of a `--new` that succeeded, and whose request is on its way | Fail and name it, unless the rerun offers more. | Succeeding, as after an interrupted run. A monthly script without `--wait` would then skip every second month with exit code 0. |
| The file | Replace it whole. | A log. It needs a rule for a torn last line and a compaction, and saved requests leave the file anyway. |
| The lock | Hold it while the node is asked. A prompt lets go of it, and the list is checked again if another command has signed meanwhile. | Checking again under a short lock, as before. That took 117 lines and still missed `reprice`. |
| A list | Store all of it before the first row is sent. | A batch at a time, which would need the lock again for each. The price is that rows which an interrupted run never sent keep their references and their money for a day, or until they are cancelled. |
| Old files | Take them in whenever the set of their names has changed. | Moving or deleting them. An old wallet that ran afterwards would have forgotten its payments. |

## What we got wrong on the way

- The first version printed the made-up reference before it stored the request. Someone who took that reference to another machine after a crash, and also ran `--new` again at home, would have paid twice.
- An outbid watch comes back with another id. The first version left the old entry marked as unfinished, so every later `watch` without `--epoch` would have stayed with that epoch.
- The first version held the lock during a list's prompt. An existing test showed that one person at lunch then stops every script.
- It also left requests open after it had shown them as saved. The next command then looked them up, which a node without Basalt cannot answer.
- It let a rerun with `--wait` succeed with a payment that an earlier run had submitted. A script that added `--wait` would have taken last month's payment for this month's.
- A run that is slow to start must not take "shown as saved" from a run that overtook it. We thought that the lock covered this. It does not, since a run can wait for the lock while another one follows the payment to its end. So `--new` reads what has been shown before it does anything else.

## What it cannot do

`--new` on a second machine is a second payment. Two machines can still submit two payments under one reference, and both exit with 0. Only one of them is ever shown as saved.

An entry that `--new` made stays until it has been shown as saved or dead. A script that never waits, and never asks, lets the file grow by about 450 bytes a payment.

Payments that an earlier release signed with a nonce keep a few rules in `fate.rs` and `amend.rs`, since such a signature never expires.
