# Devices as slow as hardware

## The problem

Our devices sign in microseconds. A hardware module takes about 100 ms for a nonce or a signature, and makes one at a time. With that delay, a prototype on real processes made no seal in 219 s,
because roll calls alone filled every device. Sped-up runs had hidden this, since roll calls and timeouts follow real time.

## What we built

- **One meter** (`signer/src/meter.rs`) counts every use of a key by purpose, and takes the median of the last 16 as the key's speed. Under a millisecond counts as zero, and then no job or timeout changes.
  A test node sleeps in the meter. The simulation holds a job's result back, and blocks the whole replica while it signs a vote, as a real node's thread is blocked.
- **A hot key signs roll calls** (`signer/src/hot_key.rs`). It stays inside the signer, so the same code decides who may give a word, and raises the marks.
- **A slow key gets one operation at a time** (`cosign/src/signer/turns.rs`), by fair queueing among the coordinators. The queue is in the state machine, so the simulation tests the code that ships.
- **Sweeps pause for three operations' time after a vote,** because another vote or a payout is about to follow. Pauses are earned by work, so endless rounds of votes cannot stop all forwards.
- **Timeouts grow with the measured speed.** Devices report theirs, and a coordinator allows for the quickest quorum, up to 250 ms. A minority cannot stretch that. A long session outlasts a Basalt block, and large sets of nonces last longer.

## The options

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does a node know the speed? | It measures it. | A setting could be wrong, and a default of 100 ms would slow every failover of fast devices. |
| When does a certificate end? | It covers words that state one epoch in office and one span of 144 Basalt blocks. Nodes already refuse words below their own epoch and height. | A time needs a clock. A height alone would never expire at a node that has lost Basalt. |
| One hot key for each start? | One for each certificate. | Certificates are public, so renewing one would renew a thief's copy. |
| Who goes first? | A payout has a head start of 32 operations. The leader's have 128, and then four operations in five. | With strict priority, one device could stop all sweeps by proposing valid payouts. |
| How is a request for nonces classed? | By its size, and by whether its sender leads the payouts. | Naming its terms proves little, since a hostile device has valid terms too. |

We argued against the rejected options, and did not build them.

## What each part gains

Each row is one simulated run with real block times, 4 of 5 devices, 1,000 UTXOs and 2,500 withdrawals an hour. Links take up to 5 ms, and disks no time. The limit for the sweeps is 201 s.

| Build | Sweeps | Mean wait meanwhile |
|---|---|---|
| Without the hot key, the queue and the signing timeouts | Unfinished after an hour, with 36,476 operations spent on words | |
| Without the queue, so that whole jobs run in the order of asking | 2,281 s, with six signatures for each input | 33 s |
| Without the pause | 219 s | 1.07 s |
| **Everything** | **221 s** | **0.71 s** |
| A fast device leads slow ones, without reports of speed | 969 s | 1.06 s |
| The same, with them | 220 s | 0.45 s |
| One device orders nonces without end | 441 s | 0.91 s |
| The leader does, and goes on paying | 1,040 s | 2.07 s |
| Operations take 250 ms | 590 s | 1.60 s |

We have no figure for the timeouts alone. With 11 of 15 devices alive, four producers and 8,000 UTXOs, the sweeps took 28.7 minutes. The 1,106 withdrawals meanwhile waited 0.67 s on average and 0.88 s at most, and no Basalt block came during any
of those waits. A payout of 721 inputs took 148 s, with a Basalt block at least every 50 s.

## On real processes

We made two runs at speed 1, with 15 devices of which four were dead, four producers and 1,000 UTXOs. They used a debug build on a heavily loaded machine. We hurried the election and mined some Basalt blocks by hand. Every promise held in both.

- In the first, a sweep of 99 inputs took 21.5 s, against a limit of 19.8 s. At that pace 8,000 UTXOs would take 29 minutes, but no payouts ran beside these sweeps. In the second, with frequent seals, they took 21 to 26 s.
- In the second, seven payouts of one input were signed during the sweeps. Their mean wait was 0.78 s.
- In the first, nearly all of 300 withdrawals arrived while a handover of 49 inputs was pending. Each replacement took 10 to 13 s, and the mean wait was 10 s.

Two later runs had the full size and a release build. [docs/performance.md](../docs/performance.md#slow-devices) has their figures. Their handovers had 9 and 6 inputs, since a few large UTXOs make up the float, and waits were
2.3 and 1.2 s while those were pending. With one input the wait was 0.8 s, and a sweep took 21 to 22 s.

Since those runs, the leader orders nonces ahead for the pending payout's inputs and two more, up to 64. That should halve the time of a large replacement. With a slow key it otherwise orders three in place of eight,
which should give the sweeps back about 3%. A test shows that the replacement needs no first round, but we have timed neither gain.

## What we got wrong

- **The simulated vault flatters us.** Its baton pays for everything, so its payouts have one input. Only the real run showed what a large pending handover costs.
- **Devices stepped in for a leader that was doing its job.** Each believed the leader's count of inputs only as far as its own plan had them. That plan is by the key path, and there is none if it could not replace the larger pending payout.
  They now also believe the pending payout's count. Both real runs came before this repair. Five simulated devices did not reproduce the fault, and fifteen did.
- **After a session with two keys, all devices were shown as silent.** That fault was older and had nothing to do with speed. The members' proposal overwrote the devices' nonces in the record of answers.
- **We blamed slow keys for waits of 30 s and more before the recycle.** The keys were idle during those that we traced, which began after some 30 payouts in six minutes and also occur with fast devices. We take them for the rule by which
  new withdrawals wait until they pay for a replacement, brought on by the hurried election.

## What is left

- The payout of 721 inputs has run only in the simulation. No run has enough payouts to establish that 99% make the first block.
- A pending payout with more than four inputs misses the mean wait of 1 s. A handover could take fewer UTXOs along.
- We did not get below 27 minutes. Spreading sweeps over all 15 devices could reach 11/15 of that, or 20 minutes, but gives up the key path. Nonces made in idle time could halve it, if signers kept thousands for hours.
- A signer finishes work that its coordinator has given up. Shorter work goes first, so that delays sweeps and not small payouts.
- A hostile leader that keeps paying can slow the sweeps fivefold for as long as it leads. The test's hostile device orders nonces, and none floods slow devices with proposals.
- Votes are signed on the replica's thread, so a read can wait for them, and a leader's proposal waits for its own prevote. The first word after a start or in a new term also waits for its certificate.
- The timeouts of seals allow only for a device's own speed, and nothing above 250 ms has been tried.
- A pass of sweeps ends early so that forwards get their turn during a recycle. No test measures that.

## Checked independently

This check was a reading, with no new test, and found no break. A stolen hot key cannot state a later epoch or day, so it counts neither at a node that has moved on nor towards a later deadline. A cached certificate is compared
with the seat's present key. The entropy behind the hot key leaves the process only inside hashes with other tags. Each step of nonces is a job with randomness of its own, and work that resumes owns its secret nonces and takes each out once.

A second reading agreed, and found two limits. A node that has lost Basalt takes a hot key from any day of its epoch. And a hostile leader gets four operations in five, while a round allows two for each input,
so another device's large payout can time out on the key path until the lead changes.
