# Slips that the wallet cannot tell from sound use

Independent tests of the wallet found these, and at first we left them open.

| What happens | Why we left it |
|---|---|
| `1,25` in a row that omits its last column is paid as 1 BTC. | The file is byte for byte a sound list that pays 1 BTC to customer 25. |
| A list with `#` before every numeric reference is paid. | Shops number their orders in just that way. |
| A month in an unknown language hides a rewritten reference. | A tester suspected `maj-27`, and the table did lack it. We added the Scandinavian languages, Polish, Turkish and Indonesian, from memory and not from a spreadsheet. Taking every word for a month would make each `order-17` a date, and so make every first run read the whole chain. |
| Two machines give one nonce to two payments, or both buy a watch. | Nothing that the second machine can read shows the first one's intent. |
| A stranger's payment ends `deposits --wait`. | We had said that this takes 32,768 sat. A tester did it with 10,000, since any payment that is credited looks like the owner's. |

We later took all five up again: [the amount](amount-cut-before-a-number.md), [the comments](all-rows-commented-out.md), [the month](month-in-another-language.md), [the two machines](two-machines-one-key.md) and [the wait](stranger-ends-the-wait.md).
