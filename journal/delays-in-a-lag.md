# Delays that begin while the chain's time lags

## The problem

A spender's day and the notice of an amendment or a new device count from the slot of a block. After an outage of all miners, [blocks bear old slots](bugs/47-clocks-jump-ahead.md) until the chain has caught up.
A delay that begins then is short by the lag. So [a spender took its limit twice in a day](bugs/lagging-chain-doubles-a-spenders-limit.md), and [a last approver halved the notice](bugs/last-approver-shortens-the-notice.md).

Slots never run ahead of the clocks. A delay that begins in a block with a true time is therefore whole, whatever happens later. Only the beginning needs guarding.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| The delay must also pass in Basalt's blocks. | It was our first plan, since it reads only the two chains. But 144 blocks take 24 hours give or take two, so in a lag half of all days would still be short, and at all other times about half would be longer. It changes the rows of spenders and amendments. And a miner may repeat its parent's Basalt height, so after an outage in which Basalt ran, it can date a block early on both chains. |
| Blocks state their miner's clock, and delays count from that. | It stops nobody's payments. But a hostile miner states no lag, and another could state a false one to freeze a spender. It needs new rules, and protects no more than the last option. |
| Spenders get half their limit in a lag. | A day that spans the end of the lag still has one and a half limits. |
| Miners jump to the time in Basalt's newest header. | A request in the blocks before the jump would be dated earlier still, and a late start would void its first election. |
| Nodes park a late block that begins a delay. | A node that catches up while nothing is sealed sees honest blocks late, and would leave the others. |
| **Honest miners leave such requests out until they have caught up.** | Chosen. It is exact, and holds under every version of the rules. |

We had once rejected that because a hostile member mines its own block. So it does, but neither a thief with a spender's key nor a device has a rig.

A miner lags if the time whose tickets it draws is over 10 s behind its wall clock. The age of the tip would not do, since blocks are 30 s apart. Approvals of new rules wait only for a height, and are not held.

An approval has a nonce, so one that waits would have kept out its device's stamp, on which seals can depend after a power cut. A stamp now takes an approval's place in the mempool.

## What it costs

Spenders cannot pay or cancel while the chain lags. Their requests wait, with the cause `other` and a message that names the lag. The account's own key can pay, and revocations are not held.
If Basalt has kept running, the lag is about an hour after an outage of any length. If Basalt stood still too, or genesis names a time long before its Basalt block, it lasts as long as the gap. If all miners' clocks are wrongly ahead, it lasts until they are put right.

## What stays open

A hostile miner can still record such a request in a block of its own with an old slot. A block that was made late has the same bytes as one that was made in time and withheld by a fault, so no rule that reads only headers can refuse it.
A sound rule would count from a Basalt transaction that names the block. Fee settings are amended when payouts have stopped, so that needs a payout for the purpose, and we did not build it.

`nor_can_a_miner_date_a_spenders_request_by_the_time_that_lags` and `nor_does_a_miner_that_records_that_approval_itself` are expected to fail.

## Counting Basalt's blocks, modelled

We came back to the first option, and [modelled it](prototypes/notice_in_a_lag.py) for a miner with 28% of the hashrate. These are the mean hours for which the week of 168 is public, with the worst hundredth in brackets.

| Outage of all miners | Slots, as now | Slots and Basalt's blocks | Basalt's blocks, from the block an epoch later |
|---|---|---|---|
| None | 168 | 170 (168) | 192 (180) |
| 12 hours, Basalt ran | 156 | 158 (156) | 189 (176) |
| 3 days, Basalt ran | 96 | 98 (96) | 172 (160) |
| 3 days, Basalt stood still | 96 | 168 (156) | 170 (158) |
| A week, Basalt ran | 0 | 2 (0) | 86 (74) |

Counting Basalt's blocks helps only where Basalt stood still too. In the likelier case the miner dates its block early on both chains. The last rule bears an outage of three days, since the miner cannot have an epoch of old tickets sooner.
But it adds a day to every amendment of the fee settings, which is made while payments wait, and it makes a spender's day 48 hours long. It is no cure either, so we built neither.

For a spender, no rule of validity can be one. The miner can show two requests at once, in two blocks whose slots are a day apart. An honest miner that was cut off for that day has made the same bytes, and no node may call those invalid.
