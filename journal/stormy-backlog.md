# A backlog in a storm

## The problem

With hostile signers, pins, a rising market, estimates 10% off and recipients who spend their payments at once, release 0.3.0 waited 0.5 to 0.9 blocks longer than a payer could have, and paid 1.49 to 1.85 times the market.
Each of those troubles had been measured alone. We did not have the workloads behind the figures, so we built two of their kind.

    python3 journal/prototypes/stormy_backlog.py target/release/larkspur flood SEED OUT
    python3 journal/prototypes/stormy_backlog.py target/release/larkspur hours SEED OUT

Custody's bench plays the same storm without sweeps or reorgs, and the machine's load cannot change its result.

    PER_HOUR=25000 SEEDS=11,12 cargo test --test custody measure_a_stormy_backlog -- --ignored --nocapture

## The figures

On the bench, a cell has the blocks lost for each withdrawal and the fees over the market. Seeds 1 and 2 guided the changes, and were played with a first version. The others had every change below but the last, which is about saboteurs.

| Load, seed | Before | After |
|---|---|---|
| 25,000 an hour, 1 | 0.093, 1.342 | 0.022, 1.201 |
| 25,000 an hour, 11 | 0.000, 1.359 | 0.000, 1.249 |
| 25,000 an hour, 12 | 0.063, 1.353 | 0.013, 1.255 |
| 10,000 an hour, 2 | 0.118, 1.309 | 0.044, 1.219 |
| 10,000 an hour, 13 | 0.486, 1.300 | 0.017, 1.236 |
| 10,000 an hour, 14 | 0.149, 1.297 | 0.090, 1.245 |

We did not measure the changes one by one. On real processes we had only an overloaded machine, and played both workloads at once, on seed 7102. Seals came late there, which the payer cannot make up for.

| | Blocks over the reachable wait | Of those: late seals, children and pins, the rest | Fees over the market |
|---|---|---|---|
| `flood` | 0.32 | 0.24, 0.05, 0.04 | 1.22 |
| `hours`, with 12,000 UTXOs | 0.46 | 0.23, 0.12, 0.12 | 1.16 |

Every promise held in the first. The second paid every withdrawal but did not finish, since each recycle ran into the next, so the script now has 4,000 UTXOs. Our two runs before the changes were starved far worse and had shorter epochs, so they showed causes and give no comparison.

All of that came before sweeps began to bid ahead of a rising market. While such sweeps fill the blocks, the estimate is their bid, and by arithmetic a payout pays 1.29 times the market before any child. Bidding nearer the median then would save about 4%, and is not built.

## The causes

We read every payout that Basalt accepted, on the bench and with [`payout_timeline.py`](prototypes/payout_timeline.py).

| What we saw | Cause | Change |
|---|---|---|
| A payout of 78,000 vB paid 23.2 sat/vB in a market of 8.7. It was one payout, and most of that run's excess. | The market had just passed a pinned payout, two blocks left it out, and the second such block raises the bid fourfold. We first blamed the empty blocks of the reorg before them, but the test of that passed without its change. | Blocks that left out less than the estimate count only after four, which is as long as a pin lasts. That estimate is halfway from the median to the highest. |
| The rate climbed from 1.16 to 1.63 times the market within one block. | A replacement must beat the last one's rate. Evicting a few children from a small payout raised it, and the large payout that followed paid that rate on every byte. | [The ceiling](#the-ceiling). |
| Hostile devices climbed faster. | Thrift allowed for as many unseen children again as it saw, and judged the band by the highest estimate. The gang needs only the seven honest devices that estimate most. An honest coordinator needs all eleven, and could then replace nothing. | Thrift has the same ceiling, allows 500 vB unseen outside a rescue, and keeps to what the lowest estimate can still replace. |
| Payouts paid 1.34 times a rising market before any child. | The lead of a fifth was on top of the highest estimate, and thrift added a thirty-second. | The lead is over the median. |
| The same in a flat market, during a recycle (by reading). | Our own sweeps fill the next block, so the estimate is their bid, which passed for a rise. | An estimate that is no higher than the sweeps' bid is no rise. |
| Four liars could move the highest estimate by a quarter (by reading). | An estimate counted within twice the width of the others, and a spread of 10% makes that wide. | It must also be within an eighth of the median. |
| A leader with a low estimate bid under the market for a large payout (by reading). | It stayed within what a signer accepts who estimates a fifth less than itself. | That fifth is counted from the highest estimate, and after a refusal from the median. |
| A hostile payout paid 0.95 times the market. | Thrift's floor was the lowest estimate. | It is [just under the median](checks/attack-speed-work.md). |
| A full payout was replaced for seven more payments, at 3% more. | A smaller witness made room for them. | A full payout must add a sixty-fourth, whoever makes it. |
| Each device that stepped in lost 0.4 to 3 s on a session with saboteurs, which the last coordinator already avoided. | Each device learns of saboteurs for itself. | In a long queue it begins with the keys that signed the last payout. |

## The ceiling

New payments bring their own fee at the pending rate, and that alone evicts any child which pays no more. Recipients can hang at most 63 children on a payout, or about 7,500 vB, which is one seal's withdrawals at 25,000 an hour and three at 10,000.
So in a busy hour waiting costs a twentieth of a block or so, where raising the rate costs up to half as much again on 100,000 vB. At a light load it is the other way round: nothing more will come, and the rise costs a few hundred satoshis.

The eleven unsealed blocks tell the two cases apart, and every device has them. The ceiling lets the rise cost a twelfth of the payout or 2,500 vB, at the size that those blocks foretell. The 2,500 vB triple over eight blocks of waiting.
It needs no memory and changes no rule of the policy, so signers of 0.3.0 sign all that a new coordinator asks for. A coordinator of 0.3.0 that asks for more is refused as wasteful, and a new device steps in.

We rejected these on paper.

- **Bidding over the median.** It would save 8%. But four liars can pull the median 3% under the market, and a full payout that is not mined costs the whole queue a block.
- **Never raising the rate.** A payout of 95,000 vB could then never be filled, and small payouts would wait for a block after any child.
- **A wider band.** It would let five hostile devices burn more.
- **Signing the next payout before the last is mined.** It would hide the time from a block to its payout, but reopens the argument for [the daily limit](fee-limit.md).

## Planning a payout

`Payout::build` decoded up to 3,226 stored withdrawals for each plan and each proposal. The chain now keeps them decoded, for as long as the block that they were read at is on the best chain.
Pricing each payment by itself then had 72% of what was left, in a test build. Payments are now priced 32 at a time where none of them needs another coin, which builds the same bytes.

## A follower's view

A node that does not sign polled the mempool every 2 s, and once at each block, just before the next payout. So it showed each payout of a long queue 2.0 s late.

| Option | Why not, or why |
|---|---|
| Poll every 150 ms | A thousand idle nodes would make 6,700 polls a second. |
| Devices announce their payouts | It is a new message and hearsay, and the node must poll all the same. |
| **Poll every 150 ms while a saved withdrawal could have a payout and has none** | A payout can be held up for days, so those polls are rationed. A node earns one every 2 s and three for each client's read, and can save 24. |

The false blame had a cause of its own. The status counted the withdrawal's whole wait against the signers, although they could sign nothing before the last payout was mined. It now counts from that block, and only up to the last poll.

With five devices at 20 times real speed, and a client that asked every 20 ms, a follower of 0.3.0 showed eight payouts 1,973 to 2,020 ms after Basalt had accepted them, and gave `awaiting_signatures` in all 524 answers meanwhile.
It now takes 127 to 154 ms, and gives `awaiting_basalt`. The first read of a node that nobody has asked can still be 2 s old, once a sped-up network or a long delay has used up its polls.

## The ceiling made backups step in

Two stories with slow keys failed after these changes: a payout of 721 inputs took 92 s, where 80 are allowed. We took that for a shifted draw, since a few draws were known to miss it for no known reason. Eight draws showed otherwise.

| Build | Draws over 80 s |
|---|---|
| Before this work | 0 of 8 |
| With the quicker polls | 1 of 8 |
| With the ceiling too | 5 of 8 |
| With the fix below | 0 of 24 |

A replacement that must wait is due and yet not worth making. Each backup's patience ran out every 750 ms meanwhile, and it then found nothing to do. If a seal came in those moments, it stepped in a few milliseconds after the leader.
Basalt accepted its copy too, so it doubted the leader for an hour, ignored its word that the large payout was being signed, and asked the keys again. The ceiling only made such waits longer.

The leader's turn now begins again at the first seal after a look that found nothing. That also ended the old misses.
