# Connectors for bursts

## The problem

An independent test of release 0.4.0 paid 100,000 watched addresses at once. The last was credited after 56 Basalt blocks, or over nine hours. A device's replica worked for 0.3 s of each block's 600, so nearly all of that was waiting. Two connectors were open, and a forward holds 1,024 deposits. The target was 28 blocks.

The fixes since 0.4.0 had not changed that: a run before this work also brought in two forwards of 1,024 in each block that it had time to sign for.

The workload has five devices, three pools and a follower. One account buys a watch for 100,000 customers, and each is paid 0.01 BTC at 20 sat/vB. Every block also has 100 withdrawals. Basalt makes a block whenever the signers are idle, as it would at real speed. The run checks each customer's entry in the feed, and the order of the withdrawals.

## The limits

| Limit | Deposits a block |
|---|---|
| One forward, by the 1,024 that a message of 0.4.0 can hold | 1,024 |
| One connector, by the cluster of 101,000 vB, however its forwards are chained | about 1,400, or 1,000 with an account each |
| Larkspur's 20 blocks of 500 credits | 10,000 |
| All of a block, at 72 vB each | 13,900 |
| The same beside the payments themselves, at 43 vB more | 8,700 |

The fourth gives 8 blocks and 6 to bury them, which is the 14 that we were given. But this workload's payments take 4.3 blocks of the same chain, so the least for it is 12 and 6, or 18.

## The options

Only the last was built. The others are counted from the limits, for 100,000 deposits.

| Option | Blocks | Why not, or why |
|---|---|---|
| Chain forwards on each connector | 43 | A chain shares one cluster, and replacing its first forward pays for all. |
| Open all four connectors when forwards are full | 32 | It needs no new rules. But one steep rise of the market could then hold every connector, which the two spares are there to prevent. Devices of 0.4.0 also refuse a third forward. |
| That, with forwards of 1,380 | 26, or 32 with an account each | It gives up the spares too, and 0.4.0 cannot decode such a proposal. |
| A full forward makes further connectors | about 20 | It would cost nothing on an ordinary day. But it changes the form of a forward, which the books, the audit and the judges all read, and a reorg could then turn a connector into dust. |
| **Six more connectors, which take only full forwards** | 19 | Chosen. It needs version 4 of the rules, and changes one number in the books. |

Eight of the largest forwards and the largest payout fit in one block, so we stopped at ten connectors. Larger forwards on top would gain three blocks at most, and none in this workload.

## Which forward gets one

The first idea was to open a further connector whenever every open one has a full forward. A device would then need a fresh view of the mempool for each proposal, and could only guess from its size whether a pending forward is full. So a device judges the proposal itself, whose deposits it has.

The old rule still holds among four ordinary connectors. The other six take nothing but full forwards. Connectors that a block has left held go to the back of the list, so stale forwards of a burst never use up the ordinary four. Nothing that happens on the six can therefore hold a deposit that would have gone before.

A block's first forward goes by an ordinary connector, so deposits arrive even if devices disagree about the rest. The full ones follow, one in each pass, and the second open connector takes what is left over. With a steady 20,000 an hour, each block had forwards of 1,024, 1,024, 1,024 and 261, and nothing was left for the next.

## What a hostile device gains

A forward counts as full at five sixths of what it could hold. An honest coordinator leaves room for the longest memo entries among all that wait, and can end a seventh short. An exact test would have had devices refuse honest forwards, and each refusal pushes a session to a dearer spend path.

So in a block with over 850 deposits, a hostile device can cause one forward more than it could before. That is 185 vB beside about 55,000 or more, and those deposits pay it within their limits. The threat model's bounds and the reserve's share are unchanged. Forwards of a few deposits are still held to the ordinary connectors.

## What each change gained

Each figure is one run on four cores of a busy machine, so only blocks and CPU time mean much.

| Build | Blocks | Longest step, CPU ms | CPU ms a deposit at a device |
|---|---|---|---|
| Release 0.4.0, in the independent test | 56 | 74 | 0.50 |
| Ten connectors, and a pool of 10,240 | 20 | 265 | 0.61 |
| With the three changes below | 19 | 227 | 0.56 |

- A node keeps 16,384 payments in memory and loads more after each block. It counted forwarded ones towards that, and stopped at the end of the table. Two blocks late in the burst then had only 1,984 and 5,856 deposits. It now counts the unspent ones and wraps round, which gained the one block.
- Reading a block of 8,192 forwarded deposits was the longest step. Half of it looked for a sealed credit of each deposit, twice. A deposit that is listed as pending needs no such search.
- The next pass follows at once on a full forward, where it waited half a second. That matters only on networks that speed up time.

In the last run, twelve of the thirteen blocks with forwards had seven or eight. The other had three, in both runs at the same place. We think that the last payments outbid the forwards there, and have not shown it.

| Other shapes, with the last build | Blocks |
|---|---|
| 20,000 deposits with an account each, announced by one follower | 9, with eight forwards of 1,024 a block |
| 30,000 from 0.0005 to 10 BTC, with a reorg in the second block of forwards and a market that rose by 30% eight times | 12 |

Every block paid its withdrawals, but for the empty ones of that reorg. With an account each, the follower that had given out all the addresses had one step of 340 ms, which we did not trace. No device's was over 184 ms there. That run's check of the balances failed on a mistake in its script, so only its count of credits was checked.

## What we got wrong

- **Ten retired connectors are worth sweeping at 1 sat/vB.** Their 3,300 sat funded the script for two at a time, and those small fee outputs kept each handover from sending a proper one. Under version 4 a coin of 330 sat is now dust in any market.
- **Ten do not suit every network.** Seed 30000041 of the simulation has transactions of at most 1,500 vB. A handover had room for eight fee outputs and needed nine, so two coins were always left behind. Reading that showed worse: the payout that fills up seven sets would never have fitted, and no withdrawal would have been paid again. Such a network keeps four connectors.
- Our first test of a reorg had small forwards and clusters of the usual size. It left eight chains of two, which took three blocks to clear, and one replacement paid seven times the market. Two full forwards never fit in one cluster, so Basalt drops the later one, and the test now has clusters to match. Chains of [small forwards](chained-forwards.md) are as before.

## What it costs

- A network that 0.4.0 founded stays at 2,048 a block until it takes version 4. Until then this build makes the same two forwards as 0.4.0.
- Each handover is 258 vB larger, and each retired set's sweep 350 vB by the key path. That is about 3,000 sat a day at 5 sat/vB. The connectors of seven sets tie up 13,860 sat more.
- A rise of the market can now leave 8,192 small deposits in stale forwards, where it left 2,048. They cannot be reclaimed meanwhile.
- Joint forwards and aged deposits keep to the ordinary connectors.

## What stands in the way

This workload is within one block of what Basalt's blocks can hold. If the payments were mined earlier, eight forwards would take 13 blocks where 8 is the least. More would crowd out the payout, and Larkspur credits only 10,000 in that time.

## The tests

`custody/full_forwards.rs` has bursts beside withdrawals, a rising market, a reorg, a hostile device and a network under version 3.

## New addresses were no limit

The same independent test gave out 5,000 addresses at a node without a sponsor, at 300 times real speed. One was `copied` only after 842 blocks, where the room of 32 a block allows 157.

The speed was the cause. A node offers a block's worth of watches to one peer every 250 ms of real time, and at that speed a block lasts 100 ms. The slowest of 600 addresses was `copied` after 92 blocks at that speed, and after 38 at 20 times real speed. The least is 19 to record them and 11 more to seal the last. We changed nothing.
