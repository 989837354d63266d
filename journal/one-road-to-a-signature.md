# One road to a signature

## The problem

A single payment and a list were checked by separate code, and a cancellation by a third piece. Six bugs of one round were a check that only one of them had:
the spender's limit, a cancellation's own money, the twins of a reference (for a payment and for a cancellation), the earlier offer, and the fee of a payment that is made.

## The design

`checkout` takes rows and returns `Checked` ones. That type's fields are private, and its `sign` is the only call that signs a payment, a cancellation, a watch or an advertisement.
A single command passes a list of one. A cold key has no node, so `Checked::offline` makes the checks that need none, after `prepare` has made the others.

Every rule goes by one fact, how far earlier runs have taken the row:

| Stage | Funds | Spender's limit | Fee |
|---|---|---|---|
| No valid signature | Checked | Checked | Checked |
| Held up or lost | Checked if the fee rises | Counted first | Checked if the limit rises |
| On its way | The node has counted it | The node has counted it | Checked if the limit rises |
| Recorded | No | No | Never refused |

A refusal says "Nothing was signed". Of a row that has a valid signature, a script takes that for "not paid". So such a row is refused only for what this run adds.

## The options

Only the last was built.

| Option | For | Against |
|---|---|---|
| Copy each missing check to the other road | The smallest change. | That is how the two came to differ. |
| Run `withdraw` through the whole of `pay`, with its lookups, delivery and report | It would delete about 400 more lines. | `withdraw` has a released JSON format and error codes. It also has `all`, `--new` and the old nonces, which a list would have to learn. |
| Share all that decides whether and what to sign | No check can be missing from one road. | Finding an earlier run and reporting are still written twice, once by name and once in batches. |

## What we got wrong on the way

- We first meant to ask consent only for a limit above the earlier offer. The node reports that offer, and could overstate it. So only a signature that the wallet has verified counts as consent. On the node's word alone, a renewal has at most 10,000 sat.
- Made-up references now follow from their terms, so the same id occurs on two networks. "Shown as saved" was kept by id across networks, and would have let one network's payment release another's rerun. It now counts only on the entry's own network.
