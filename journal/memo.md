# The memo names amounts

## The problem

A memo used to name only an account, and each output to the vault belonged to the first memo after it. A depositor who paid for two
accounts in one transaction therefore had to keep the outputs in order. Many wallets sort them (BIP 69), which puts both memos first,
and one account then got everything. The guide warned of it, but a warning does not give the money back.

## The options

They were argued on paper, and only the last was built.

| Option | Why not |
|---|---|
| Allow one account in a transaction | An exchange would make a transaction, and the vault a UTXO, for each customer. |
| The memo names its output's index | Sorting changes the index, and the memo itself takes part in the sort. |
| The memo names amounts, backed by the sum of the outputs to the vault | Those can be at different addresses, and a claim must travel with one UTXO until that meets the baton. Something would have to divide the claims, which is the old question again. |
| **The memo names amounts, backed by the largest output to the vault** | |

A UTXO already carried a list of claims, so nothing after the first reading changed. Basalt already relayed 100,000 bytes of
`OP_RETURN`, as Bitcoin Core 30 does. An entry takes 40 bytes, and a test deposits for 2,000 accounts at once.

## The details

- **Several memos count as one list.** Calling them an error would lose the money of a client that asks the API for one memo for each
  account, which is the obvious thing to do.
- **An account that is listed twice is credited once, with the sum,** so it pays one fee.
- **Of two equal outputs, the one at the later address counts.** Otherwise their order would decide whether the credit waits for a sweep.
- **A memo that names too much credits nobody.** Cutting the amounts in order or in proportion would be one more rule for every reader.

## What it costs

There is a new way to lose a deposit: a wallet that takes its fee out of the amount pays less than the memo names. The API now
requires the amount before it gives out a memo, and both the guide and the wallet warn of this.

The books read old blocks again for a newly named address ([rescan](rescan.md)), and cannot take back what they credited the first time.
So a transaction that pays both a named address and one that is not named yet can have its memo honoured twice. Each time a different output
covers it, so the vault never owes more than it was paid. No node shows an address before it is named, and we added no rule for this.
