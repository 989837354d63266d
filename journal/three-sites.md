# Three sites: the tail is Basalt's blocks

## What we expected

Depth 12 to accepted is eight message delays: the block, the attestation, three for the seal, the proposal, the share, the broadcast. At
80 ms round trips that is 320 ms, and the median was 316 to 356.

We expected the tail to come from queueing. The coordinator signed one payout and then waited for Basalt's answer, two round trips in all,
while seals come every 300 ms. So before measuring we let it sign the next while the last is on its way (5e4b22d). We never timed that
change alone, and it was not where the tail was.

## What it was

The p99 was 1.3 s in the first two runs. Splitting the withdrawals by the Basalt blocks around them showed p99s of 430 to 520 ms everywhere
but next to a full block. A payout spends the baton that the newest block made, so signers must read that block first, and in a recycle it is
3.6 MB of witnesses that custody throws away. With 1,000 nodes fetching from one Basalt the same tail is 5.8 s.

Much of that is the test's doing: a real signer has a Basalt node of its own beside it. But the dependence is real.

## What we weighed, and did not build

- **Ask Basalt for the block without witnesses.** It is a few lines and would leave a few percent of the bytes. Bitcoin Core's RPC and REST
  cannot do it, and we promise to use nothing that Core lacks, so it would be a gain in the simulator only.
- **Fetch the transaction ids, and only the transactions not already seen in the mempool.** Core can do this. It moves the bytes off the critical
  path for signers, but the other nodes would still fill the link at that moment.
- **Let nodes that do not sign fetch later.** They would then hold back Larkspur blocks that name the newly buried height, unless producers
  lag by a block too.
- **Sign on the payout that was just mined as if it were still pending.** A payout that needs no coin but the baton is the same transaction either
  way, so nobody would wait for the block at all. This avoids the problem and is the one to try first.
