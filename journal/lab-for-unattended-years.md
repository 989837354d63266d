# A lab for networks that nobody attends

A scenario could not describe an upgrade, a change of the rules, a pool without a signer, a deposit from a coinbase or a new node. The lab also passed a run that had lost deposits, and took a quarter of an hour
to check a large vault. Each figure here is from one run of a test build, on a machine that other work kept busy.

## Running the last release

Release 0.3.0 refuses a setting or a field of genesis that it does not know.

| Option | |
|---|---|
| Leave each new setting out of the file while it has its default. | That is how the lab ran 0.1.0. It puts a duty on everyone who adds a setting, and fails as soon as a test needs another value. |
| Let the release write its own genesis and settings. | The lab's keys, ports and faults would need a second way in. |
| **Keep a list of the settings that the release knows, and write only those.** | It is one table (`cluster/release.rs`), which changes once for each release. |

The lab no longer founds networks for 0.1.0.

`amend_rules` builds the proposal from the event's own time, so that machines which never talk to each other approve the same one. The run waits for approved rules to come into force, but does not fail if the approvals never come, because a
scenario may mean to show just that. No event can name the process of a `replace_device` before it has its seat, so in a file that upgrades, it starts on the new build.

## A key without a signer

A fault control would spare the process a restart, but neither the release nor `larkspurd` has one, and it would leave the key in the process. So the lab does what an operator would, and restarts the process without the key. That costs the process's other keys about half a second.

## The deposits that were never mined

In a rising market, a reorg of two blocks undid 23 deposits, and those and 309 from the mempool were never mined. We first suspected that they bid under the closing market. But the lab waits for a deposit that is in the mempool, so they must have left it.

The market had left a payment waiting on each of the faucet's 1,024 coins, so the faucet split a spare coin into a thousand. Once that split was mined, its children were unrelated. The reorg put it back in the mempool, which made them all one cluster, and a cluster holds 64 transactions.
Bitcoin Core drops the rest in the same way. A test of the ledger with 86 mined payments and 309 waiting ones loses exactly 23 and 309. We no longer have the original run, so the 86 is inferred.

On real processes, 1,100 deposits at 5 sat/vB, a market of 50, 395 deposits by address and a reorg gave this:

| | Forwarded | Verdict |
|---|---|---|
| Before | 61 | Passed, and "334 more stay their owners'" |
| After | 395 | Passed |

We could have used a split's coins only once it was buried. That delays deposits by six blocks, and a restart of Basalt or a reorg of a coinbase would still lose them. So the fault is not the faucet's: depositors must watch their payments and pay again.
The oracle had counted whatever was not forwarded as its owner's, without looking for it on the chain. Both it and the checker now fail a finished run with a deposit that is neither mined, nor waiting, nor taken back on purpose.

One mistake on the way: we took a txid to name a payment. A restarted faucet builds the very same transaction again, perhaps for another, identical event, so payments are now numbered.

## Memos in a coinbase

The memos of one transaction count as one, which only its largest payment backs. Two depositors in one coinbase would both lose their money. A real pool would merge them in one output, but then `output` would no longer hold the event's amount.
So a coinbase takes one deposit by memo, and the next waits a block.

## Checking a large vault

The oracle read a transaction's memos again for each output that it paid to the vault, from a copy of all its outputs. It now reads them once. The checker had the same loop, and the same cure.

| UTXOs at the start | From the end of the run to the report, before | After |
|---|---|---|
| 20,000 | 39.1 s | 0.17 s |
| 80,000 | Reported as over 15 minutes, and not run again | 0.35 s |

The books read each memo once already. The records of deposits searched a block for the transaction of each deposit, which is quadratic in a block's deposits, and now look it up. We did not measure that.
