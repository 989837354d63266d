# Limits are bugs too

We compared every fault that release 0.2.0 had on record with the open bugs. Eleven were neither fixed nor listed, because the documents called them limits. Each loses money, stops payments or falls short of a promise, so each now has an expected failure and a line in the README.

We tried no new cure for any of them.

| Limit | Where the attempts are | What its test shows |
|---|---|---|
| A payment with no memo, or short of a shared one | [The short memo](bugs/short-memo-deposit.md) | The reserve gains all of it. |
| The audit misses a theft without a sighting | [Its fix](bugs/audit-passes-a-stolen-deposit.md) | A forward that credits another account passes. |
| Too low an override | [Its fix](bugs/low-override.md) | The devices seal a history without a saved withdrawal. |
| Depth 12 is not saved | [Bug 9](bugs/09-depth-12-on-both-sides.md) | A rival takes the nonce. |
| The halt after a deep reorg | [Stops that stay](stops-that-stay.md) | A small loss awaits the operator. |
| A few large members are away | None. The threshold is the brief's. | Three of twenty stop payments. |
| Five devices waste the reserve | [The threat model](../docs/security.md#waste) | The policy allows a needless sweep by the script. |
| The devices help a miner | [The election](election.md) | 44% of the hashrate wins half the weight. The documented bounds are for a miner's luckiest day, and are lower. |
| Old keys | None. Basalt cannot revoke a key. | They take a deposit. |
| A restored signer's nonces | [Their fix](bugs/nonces-outlive-a-snapshot.md) | Two runs of one seed sign different payouts with the same nonces, unless the clocks jump. |
| Members can be told by timing | [Anonymous members](anonymous-members.md) | The express goes to them alone. It measures no attacker's success. |

Our first test of the nonces restored nothing, and only demanded the opposite of a passing test's control. We dropped it.

Three recorded limits still have no test. The books have no rule on coinbase maturity, but Basalt's coinbases pay nobody. A demo's keys follow from its seed on purpose.
And a build of the whole workspace puts test code into `larkspurd`, but a test of that would pass or fail by how it was built. The README says how to build it.

The threat model's bounds on what up to four hostile devices can waste or delay have no expected failures either. One of them is that a joint forward outside a halt can be made to pay for the script.
