# The books keep nothing for strangers, and rescan at a handover

## The problem

An outside review found four faults in the books.

1. A memo counted only directly after its output. A wallet that sorts outputs (BIP 69) puts it first, and the deposit was lost.
2. A claim followed any coin through any one-output spend. A stranger who paid an operator, with a memo, was credited with the
   operator's later top-up of the reserve.
3. A withdrawal to a future address of the vault was never listed or swept.
4. A stranger could merge thousands of claims into one coin and pay it to himself over and over. Each spend copied them into the
   undo data, and 0.01 BTC of fees took every node from 25 MB to 1 GB.

The last three have one cause. A reorg can put a deposit ahead of the handover that reveals its address, so the books guessed which
of the strangers' outputs might turn out to be ours. They followed too many (2 and 4) and too few (3).

## The options

Only the last was built. The figures for the others are arithmetic.

| Option | Why not |
|---|---|
| A memo that commits to its output | It fixes 1. A stranger can commit to his own output just as well, so it does nothing for 2 or 4. A client that kept an old memo would lose money. |
| Keep the newest N candidates | A flood pushes a real deposit out. With the old N of 16,384 that takes one block. |
| Keep the largest N candidates | A sweep can get ahead of the handover too, so spent candidates must be kept, and the stranger can use the same money again and again. |
| Keep all candidates for a day | 23,300 outputs a block at about 200 bytes come to 670 MB, and a handover can be later than a day. |
| Show an address only when its handover is buried | It protects deposits but not withdrawals, and for an hour a day it sends deposits to a retired address. |
| **Keep none, and read the last blocks again when a handover names an address** | Chosen. |

Basalt already stores every candidate, so the books need not. What they lacked was where to start reading, and which addresses the
baton had skipped. The handover's mark now says both. Signers build the mark themselves, so it is as trustworthy as the baton, and
Basalt's chain alone still determines the log of credits.

With only the vault's own outputs in play, a memo need not say which output it is for. It stands for its transaction, wherever it
is. A memo that lists several accounts and amounts for one output will fit: a coin already carries a list of claims.

No block rule needs to know the vault's addresses any more, so the rule against withdrawing to one is gone. A quote still warns.

## What it costs

- Each node at first fetched about 20 blocks again at each handover, and we took that for cheap. In the simulation, where epochs are short
  and fetching can be slow, nodes then fell behind Basalt for good in about 3 seeds of 100. A node now keeps a small filter of each block, and
  fetches only those that pay a new address or spend from one. That is usually none. We thought of going back a whole epoch, to catch even an address that was
  guessed a day ahead. That is 150 blocks during which nobody signs, to save a coin that its sender meant to give away.
- A mark that lists a skipped address is over 80 bytes. Basalt now relays large `OP_RETURN` outputs, as Bitcoin Core 30 does.
- A sweep that gets ahead of its handover is still kept at an unnamed address, because its claims must not be lost. Only the
  vault's signers can make one.

## A late handover

The first filters covered 64 blocks, lived in memory and listed only payments. We had assumed that a handover follows its election closely. But it waits for the old set's signers,
if need be until their deadline four weeks later, and then every node fetched all those blocks again while nobody signed.

| Option | Verdict |
|---|---|
| More filters in memory | Four weeks take up to 400 MB. A restart loses them, and an outage is just when nodes restart. |
| Follow each address from its election | The node knows an address only once it has derived it, which a node that is catching up avoids. The books would also depend on Larkspur. |
| Start the rescan later | A payment to a skipped set's address would be lost. |
| **Filters on disk, of payments and spends, back to where the last rescan began** | Chosen, and the only one built. No later rescan starts earlier, so no constant says how many to keep. |

Any change to a rescan shifts a seed's timing, so a seed that passes afterwards proves little. We therefore switched the new filters on only from Basalt height 1,000. All 16 failing
seeds then reached their late handover, passed over its 1,200 to 1,400 blocks, and finished. For four of them we compared the logs, which were the same up to that handover.

[docs/security.md](../docs/security.md#resource-limits) states the bounds on memory and disk.
