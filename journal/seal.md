# The seal: agreeing on a block at depth 12

Every withdrawal waits for a seal. In an accelerated run blocks come every 300 ms on average, often in bursts, and a
round trip may take 80 ms. So the seal must cost as few message delays as Tendermint allows, and a dead device must not
cost a timeout at every seal.

All times here are simulated ones, from `crates/seal/tests/agreement`, with 40 ms each way. They count message delays
and timeouts. They leave out signatures, fsyncs and the gossip of blocks.

## Which layer of Malachite

Malachite has two layers without IO. We read the source of the driver and of what lies under it, and built only on that.

- `core-consensus` runs a height at a time and asks its host, through effects, to sign, verify, log and set timers.
- `core-driver`, below it, is one function from an input to a list of outputs. It counts votes, holds the lock, and
  says what to vote and when a value is decided.

What we wanted to be unusual all lies in what the upper layer adds: no timers on an idle network, no signature checks
that cannot matter, a proposal that waits for its block, no gossip. So we took the driver. Everything that safety rests
on is Malachite's; `pacemaker.rs`, `proposer_order.rs` and `reputation.rs` decide only when to stop waiting and who leads, and Tendermint is safe
whatever they answer. The harness also makes the proposals, since it may know a polka that the driver never saw.

Malachite's default quorum is more than two thirds. That happens to be 11 of 15, but it is 7 of 9 where a genesis may
say 6. We give it (m - 1) / n, which under its strict comparison is exactly m.

## What is on disk

One value, overwritten: the device's last proposal, its last two votes, and its lock with the candidate and the polka.
A log of all the engine's inputs would also do, but grows for as long as a stall lasts. The driver cannot be handed a
state, so after a restart it is led through the few events that leave it locked and at its last step. Apart from that,
a vote is signed only if it comes after the recorded ones.

## Rounds without gossip

Tendermint's liveness assumes that what one honest node hears, all hear in the end. Our messages go straight from the
signer to each device, and get lost. Three rules stand in for gossip:

- A device that has moved past a vote counts as having cast it, for the timers only. Five devices in a later round pull
  the others there. So the hindmost can always move and the foremost wait, and nobody needs to keep another's votes.
- A device that has said nothing for 100 ms repeats its last words, then less often, down to once in 400 ms.
- A polka travels with the proposal that relies on it, and with the last words of whoever has seen it. Otherwise one
  locked device among exactly 11 would block every round until its own turn to lead.

## Who leads

With leaders in rotation and four devices down, four seals in fifteen would start with a timeout. So the lead is sticky:
each seal lists the order of leaders for the next, its proposer first and the devices that it has not heard last.

The leader's 400 ms (200 more in each round) run only while the device itself could propose, or five devices have voted.
A leader that did not vote in the round before gets a quarter of its time.

| From depth 12 to the seal | |
|---|---|
| healthy, or with any four followers down | 160 ms: 4 delays, and 31 broadcasts when all are up |
| the leader has just died | 640 ms, once |
| the leader and its three successors have just died | 1,480 ms, once |
| the leader was caught equivocating in the last seal | 280 ms, once |

A sticky lead would stay with a hostile device too. So a device prevotes nil on a valid proposal if

- it could itself have proposed a higher block, or a change of office, 800 ms ago;
- the leader has made two proposals for one round; or
- the leader's round failed in the last seal, and its statement was sealed only because someone was locked on it.

This holds for each device's first turn at a number, not just for round 0, or two accomplices would pass the lead back
and forth. After that any valid proposal will do. A hostile leader that stays inside these limits keeps the lead, and can
add about 800 ms to a seal, or 400 ms of silence.

## The wait under load

2,000 blocks, 300 ms apart on average, 40 to 45 ms each way (`cargo test -p seal delays -- --ignored --nocapture`). A block
that comes during a seal waits for the next, which makes seven delays at worst. The four devices that are down are the
first four leaders, and their one failover is the worst case in that row.

| Devices down | Messages lost | Repeat after | Median | p99 | Worst | Seals that needed another round |
|---|---|---|---|---|---|---|
| 0 | 0 | 100 ms | 176 ms | 299 ms | 307 ms | 0 of 1,839 |
| 4 | 0 | 100 ms | 180 ms | 310 ms | 1,527 ms | 1 of 1,856 |
| 0 | 2% | 100 ms | 176 ms | 301 ms | 519 ms | 0 of 1,848 |
| 4 | 2% | 100 ms | 384 ms | 1,392 ms | 1,840 ms | 85 of 1,472 |
| 4 | 2% | 200 ms | 1,031 ms | 2,212 ms | 2,753 ms | 544 of 756 |

The last row was our first guess. With exactly 11 devices each needs every vote, and 200 ms was also how long a device
waits for a missing prevote, so the repeat came just after it had precommitted nil.

## The office changes only in a seal by the devices

With fewer than 11 devices after the deadline, payouts go on from depth 12, and a buried payout *settles* its block. That
moves the sealed block, but never the office. So the seals that change the office, which are kept for ever and served in
sync, are the whole proof of who holds the vault, and blocks need not repeat them.

Once the sealed block records a Basalt height at or past the sitting set's deadline, that set needs only a third of its
weight to attest. Otherwise a committee that had lost half its weight could never be replaced. The devices' threshold and
the incoming set's never change: two groups of 8 devices share only one.

Two things follow for a voter. It signs nothing for a block that conflicts with one that its payouts rely on, and reads
that guard again at each vote. And it drops a lock on a block that a settled one has ruled out: five such locks would stop
all seals for good, and a seal of that block would be a conflict in any case.

An incoming set's attestations go into the first seal for which they are there, on the same block if no new one comes. A
leader waits 50 ms for them, once per election.

## Why an attestation names the last seal

If all the devices come back with old disks, none of them knows that it is behind, and together they would decide an old
number again. The members know better. Each attestation carries `after_seal`, the newest seal that its member has, and
counts only in a seal with a greater number. The devices then have nothing to propose, and start no round, until sync has
brought them the seals that they forgot.

## How it is tested

Besides a test for each rule, `storm.rs` mixes loss, reordering, partitions, power cuts between signing and syncing, and up
to n - m hostile devices that run twice and vote for everything. A referee checks every honest vote against the earlier ones
and against the lock. Then exactly m honest devices must finish. The storm's blocks do not fork; forks are tested on one device.

We also removed twelve rules, one at a time, to see a test fail. Two removals went unnoticed. One rule was needless (sending
the polka on entering a round, which the repeats already do) and is gone. For the other, counting a device that has moved on,
the test let old votes still in flight do the work, and now does not.
