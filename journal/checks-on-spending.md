# One check before every spend

## The problem

Three slips of the hand cost money when we tried the wallet as a new user would.

- `reclaim --fee-rate 25000`, meant as sat/kvB, gave the miner 3,200,000 of 5,000,000 sat. `reclaim` also paid addresses that `withdraw` refused.
- `withdraw 500.000sat` withdrew 500 sat, and never showed the amount.
- `withdraw 5btc` from an account with 0.088 BTC was signed. The node refused it, but the signature stayed valid for the day when the account could pay.

Each command had checks of its own, and mostly left them to the node. A node checks only after the signature exists, and it never sees a reclaim.

## The decision

Every command describes what it is about to sign as a `Spend`, and one function checks and prints that (`wallet/spend.rs`). No flag lifts the checks on the recipient and the funds. `--allow-high-fee` lifts the one on the fee.

| Option for the fee | Why it is not enough alone |
|---|---|
| A fixed cap on the fee rate | A cap that allows a market of 1,000 sat/vB also allows a slip of 200 times in a market of 5. |
| A share of the amount | It refuses honest reclaims of small payments, and allows a large fee on a large one. |
| A multiple of the market's fee | It needs an estimate, and at 1 sat/vB it questions a fee of a few thousand satoshis. |

So a fee up to 10,000 sat is never questioned. A larger one needs the flag if it is over ten times the market's, over the amount, or has no estimate to compare with. So does any limit over 0.01 BTC.
These figures are judgement, and were not measured. We did not add a question to each payment, since scripts that follow the released documents would hang on it.

An amount is refused if two readers could take it differently. `5,000,000 sat` has one meaning and is accepted, while `500.000sat` and `1,500btc` get a message with both readings.

## The memo

A deposit's memo had a slip of the same kind, made in another wallet. We offered the whole script, and a wallet that asks for `OP_RETURN` data wrapped it again, which lost the deposit.
Reading wrapped memos would have changed how the books read old blocks, so the API and the wallet now offer the data too, and say which goes where.

## Tests

`crates/larkspur/tests/product/slips.rs` makes each slip on real processes, and checks that the outbox holds no signature afterwards.
