# Three sites: the tail was Basalt's blocks

## What we expected

Depth 12 to accepted is eight message delays: the block, the attestation, three for the seal, the proposal, the share, the broadcast. At
80 ms round trips that is 320 ms, and the median has been 308 to 356 in every run.

We expected the tail to come from queueing. The coordinator signed one payout and then waited for Basalt's answer, two round trips in all,
while seals come every 300 ms. So before measuring we let it sign the next while the last is on its way (5e4b22d). We never timed that
change alone, and it was not where the tail was.

## What it was

The p99 was 1.3 s in the first two runs, against a target of 800 ms. Splitting the withdrawals by the Basalt blocks around them showed p99s
of 430 to 520 ms everywhere but next to a full block. A payout spends the baton that the newest block made, so signers must read that block
first, and in a recycle it is 3.6 MB of witnesses that custody throws away. With 1,000 nodes fetching from one Basalt the same tail was 5.8 s.

Much of that is the test's doing: a real signer has a Basalt node of its own beside it. But the dependence is real.

## The options

- **Decode the block as it arrives** (built). It saved memory and did not cure the tail: 867 and 1,777 ms at 965b8ad.
- **Ask for the block without witnesses** (built, and kept). We first ruled this out, since Bitcoin Core's RPC and REST cannot do it and we
  use nothing that Core lacks. That was our main wrong guess: we had not thought of Core's third door. Its peer protocol answers a `getdata`
  for `MSG_BLOCK` with the stripped block. Five full blocks of one recycle were 2.8 to 3.8 MB, and 58 to 93 kB without witnesses.
- **Sign on the payout that was just mined as if it were still pending.** A payout that needs no coin but the baton is the same transaction
  either way, so nobody would wait for the block at all. We had called this the one to try first, and never built it. It changes what a
  signer must know before it signs, where a smaller block changes nothing that guards the money.
- **Fetch the transaction ids, and only the transactions not seen in the mempool.** Not built. It moves the bytes to an earlier moment, and
  every node would have to follow the whole mempool.
- **Let nodes that do not sign fetch later.** Not built. They would hold back Larkspur blocks that name the newly buried height.
- **Learn of blocks from announcements on the peer connection.** Not built, because it saves nothing: `inv` or `headers` takes half a round
  trip and `getdata` one more, just like `waitfornewblock` and `getdata`. Only compact blocks are pushed unasked, and they need a mempool.

So a node may keep one connection to [Basalt's port for peers](../docs/basalt.md) (d533642). The hash still comes from
the RPC, and the block is checked against it as before. Two details shaped the code:

- Core says nothing at all about a block that it lacks. Each `getdata` is followed by a `ping`, and a `pong` that comes first means "no",
  in one round trip instead of a timeout. Basalt is silent in the same way about a block that does not fit a message.
- The connection is made and watched in the background, and a fetch that finds none goes straight to REST. So a dead port costs one
  timeout of 3 s at most each time it dies, and not one for every block.

The price is a second protocol at both ends, and that a node now uses more of Core than its RPC and REST, though it need not. It has never
met a real Core. python-bitcoinlib fetches a block from our server, and our client is tested on a script of what Core says.

## The numbers

`larkspur spread` played the hard hour with 64 producers and 15 devices on nine machines of 4 cores, in three sites 80 ms apart, with Basalt
on a tenth of 8 cores in one of them. Both sides are one build, 3d08e5c: `--node-binary` with a copy of it leaves the nodes without the
setting. Seeds 31 and 37 ran on one set of machines, and 34 and 38 on another. The machines are virtual and their speeds differ. Their
packets hold 60,000 bytes, so TCP's slow start costs less than it would on the internet. Nodes logged at the debug level.

| Seed | Blocks come | A device's fetch of a full block, ms: median, longest | Signing wait, ms: median | **p99** | Longest | p99 next to a full block | p99 wait, blocks | In the first block |
|---|---|---|---|---|---|---|---|---|
| 31 | whole | 584, 1,269 | 308 | **1,198** | 1,576 | 1,403 | 3 | 92.4% |
| 31 | stripped | 84, 99 | 309 | **503** | 523 | 499 | 2 | 88.9% |
| 34 | stripped | 82, 89 | 319 | **489** | 577 | 577 | 2 | 94.0% |
| 34 | whole | 429, 838 | 320 | **972** | 1,221 | 1,221 | 2 | 94.1% |
| 37 | stripped | 84, 99 | 311 | **633** | 666 | 666 | 3 | 92.6% |
| 37 | whole | 397, 983 | 313 | **943** | 1,483 | 1,483 | 2 | 97.1% |
| 38 | stripped | 84, 102 | 327 | **494** | 617 | 549 | 2 | 96.2% |

A full block now takes one round trip, like any other, and the p99 is 6 to 8 round trips where it was 12 to 15. Every promise held in all
seven. An eighth run, the first with seed 34 and stripped blocks, gave no figures: our own script ended it while it waited for its last two deposits.

## What is left

- **The wait in blocks did not improve.** A withdrawal misses a block that comes during its 310 ms, and at `--speed 100` they come every 6 s.
  So about 5% must miss, and since a run has only 20 to 30 blocks, and a seal carries dozens of withdrawals, the share swings widely. The 3
  with seed 37 is 103 withdrawals that were on their way when two blocks came 26 ms apart. Only a shorter median would change this.
- **A block that lands just before a broadcast** wastes that round, and costs two to three round trips. That is the tail of about 500 ms.
  Each further block right behind it costs two more, since they are read one by one. That is the 633.
- **One pause that we cannot explain.** In the first row the leading device said nothing for about 0.8 s as the recycle began, with no block
  near, and 147 withdrawals waited 750 to 1,200 ms. Four nodes of another machine answered a proposal 0.7 s late at the same time. A pause like
  that is over 1% of a run, and would break the target by itself.
- We had suspected the sweeps' traffic, the surveys of 8,000 coins and Basalt's lock. None shows: with no block near, the p99 is 416 to 469 ms.
  About 1,000 of the devices' surveys fail in each run, because the payout is replaced between their two round trips. They are tried again, and
  we found no slow withdrawal that waited for one.

These runs say nothing about 1,000 nodes. [Performance](../docs/performance.md) has the newest figures.
