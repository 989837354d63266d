# Fees: a limit that Basalt enforces

This entry replaces the rules of [pins](pins.md), [stuck](stuck.md), [dust](dust.md) and most of [reserve-floor](reserve-floor.md), and the chains of
[batching](batching.md).

## The problem

An outside review reproduced five faults at 9e528ce, and all of them were in the fee rules.

| What happened | Why |
|---|---|
| The market rose during a recycle, and a replacement sweep of 834 vB paid 1,700,835 sat. A late deposit of 251,609 sat in it was credited nothing. Nobody was hostile. | A sweep paid its fee out of the coins that it moved. |
| One hostile coordinator and a depositor left the vault 46.5 BTC short. | Each sweep was within the budget when it was signed. The budget could not see the ones that were kept back. |
| Five devices burnt 109 BTC in 29 blocks, at a market fee rate of 5 sat/vB. | The limit followed the estimate, and the vault's own sweeps raised the estimate. |
| A sweep that was kept back put 89% of the vault under keys that were "safe to forget". | Nothing on the chain said where a signed sweep could still go. |
| Estimates 3% apart halted payouts. | To stop underpaying, signers refused anything under their own estimate. Every test gave all signers one mempool. |

The rules had grown by one for each attack: a count of missed blocks, bans for padding, a budget for each address, an exception for its largest coin. Each rested on
something that a signer had seen or remembered. A signature never expires, so the devices could always wait until that had changed.

## What we did

A rule that protects money now reads only the two chains. That took two changes of shape.

**A sweep burns only fee outputs.** A payout sends them to the old address, and each can be spent once. However many sweeps are signed, Basalt mines at most one for each.

**A payout spends only the mined baton.** No other payout can then be mined between its signing and its block, so the books at its signing still hold.

With those, the limit is two counters in the books, and the policy needs no mempool. `cosign` went from 7,986 lines and 32 refusals to 7,463 and 22.

## The choices that were left

We reasoned these through against the attacks above, and built only the one in bold, unless a row gives figures for both.

| Question | Options | Why |
|---|---|---|
| What bounds a sweep's fee rate? | A band around the estimate, as in the first prototype. **Nothing.** | The fee output already bounds the fee. Under a band a coordinator wastes nearly as much by asking for the script, and the band needs an exception for replacing a stuck sweep. Without one, sweeps do not depend on estimates at all. |
| Where does a sweep go? | To the baton's present address. **To the address that its fee output was made for.** | The second makes "safe to forget" exact. It also makes every sweep a descendant of the handover, so a reorg can no longer put a sweep ahead of it. That removed the books' coins at unnamed addresses, and the payout's `stop_at`. The price is a second hop for a fee output that outlives an epoch. |
| When does income count? | At once. **When it is buried.** | A miner could top the reserve up, have a payout signed against that, and undo the top-up. The same goes for a sweep's change, which a rival sweep can burn. The price is that a top-up takes six blocks, and so does a second round of sweeps when the limit binds. |
| Does a sweep's change return to the limit? | No. **Yes.** | At 50 sat/vB the fee outputs for 8,000 coins take the whole half of the limit, although the key path uses a tenth of that. Without the return a second recycle would wait for a day. |
| Who posts the price? | A term of its own, with its own band. **The coordinator's estimate, times the margin.** | One rule checks both. |
| How is a large fee kept from shortening the payout? | Choose inputs for the fee, and refuse if the run gets shorter. **Choose them without it, and pay it from a cushion in the baton.** | The size then does not depend on the fee, so the loop that searched for a fixed point of price and inputs went. The same cushion keeps a large withdrawal from leaving nothing to make fee outputs from. |
| What stops a device that wastes fees? | Bans. **Nothing but the limit, and a name in the status.** | Signers cannot agree on a ban, and a restart forgets it. There are 15 devices, and each has an operator. |

## What it costs

- A recycle now needs a fee output and one more input for each 98 coins. By the key path a coin takes 58.04 vB in sweeps, against 57.7.
- A late deposit is credited one block later, since a payout must first make its fee output.
- After a jump from 5 to 450 sat/vB in the middle of a recycle, the sweeps take five blocks where they took one. They must wait for larger fee outputs.
- After a fall in the market, or behind a pin that costs more than 2,500 vB, new withdrawals wait one block. They used to be chained.
- A device that underpays and pins can make withdrawals wait five blocks each time. It used to be banned after the first.
- `dust_budget` went from 0.01 to 0.03 BTC. A fee output is reckoned at 7/5 of the price and dust no longer pays a part of its own way, so 3,000 coins at 10 sat/vB
  need 0.025 BTC. What the sweeps do not use comes back.

## What an independent attack found

One reviewer who had not seen the code attacked the guarantees. Each finding is now a test.

| Finding | What changed |
|---|---|
| **A payment to a forgotten address counted as reserve.** With a reserve of 0.001 BTC and 0.1 BTC sent to deleted keys, the devices burnt 0.045 BTC that users were owed. | Such a payment joins the spendable reserve when it meets the baton, as a deposit does. |
| A needed signer whose estimate was 10% low made a pin permanent, because the allowance was priced at that estimate. | It is priced at the top of the band. |
| A lone late deposit could not be swept by the script after the price rose by 5 to 20%. Its fee output was "about enough", so no other was sent. | It must be fully enough for one coin. |
| With a small reserve, the queue stopped while the market stayed just under twice the posted price. | A payout may post a new price once it has risen by 2/5, which is what fee outputs allow for. |
| Below the floor a withdrawal had its whole amount swept, and not what it lacked: 1,078 coins for 5. | It counts the coins at home. |
| 330 sat at a dead address keep later sets from being safe to forget, since each is sent a fee output that nobody can spend. | Nothing. The status shows how little is at risk. |

## Wrong guesses

- We wrote the limit down as a bound on fee outputs made. The independent checks, which were written from that sentence, failed at once: change returns to the bucket,
  so only the net is bounded.
- We took "safe to forget" to mean that nothing signed can pay the address. A payout that is kept back can still send it a fee output, if it held a coin when that payout was signed.
  Closing this would make the status wait for a payout, which an idle vault never makes. The reserve alone can lose by it, so the guarantee says "a coin that is owed".
- We expected a band of a quarter to be all that different estimates need. It gets a payout signed, but not mined: a coordinator whose estimate is 10% low
  sees nothing wrong with its own payout. See [coordination](coordination.md#real-mempools).

## What it cost a recycle

A sweep can move only UTXOs for which a payout has made a fee output, and the handover cannot know of the deposits that are mined in its own block. In the hard hour there are about 70 of
those. If the last batch had no room for them, they waited for the other sweeps, then for a payout, and then for their own sweep. At 47f4ddf the recycle therefore took 6 blocks in each
of three runs. We had expected 4.

A spare fee output in every handover would move nothing of value, so it would need an exception to the rule that no fee output is larger than its batch. Instead a payout now makes one
fee output for every 95 UTXOs, while a sweep still takes 98. Each fee output still has a batch of its own to be measured against, so no guarantee changes. The sweeps fill up from the first,
which leaves the empty places in the last ones, and a fee output that is not needed goes home alone. For 9,000 UTXOs that makes room for about 280 deposits, at the cost of three more fee outputs.

In 16 hard hours on 8 cores the recycle then took 4 blocks ten times, and 5, 6 and 7 blocks twice each. In one of the longest, the handover's block came so late that its deposits overflowed the room. In the
other three that took 6 or 7, Basalt found two blocks within a second, before the sweeps for them were signed. Four is the least that is possible, since the handover takes one block and over 2 MvB of sweeps take three.

A vault of a few hundred UTXOs gains only a few places. The simulation has at most 40 at the start, so only the custody tests and the benchmarks fill the room.
