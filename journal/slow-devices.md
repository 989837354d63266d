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

Two later runs had the full size and a release build. Their mean waits during the recycle were 1.00 and 1.04 s, and their sweeps took 29.2 minutes and, at the second's pace, 30.3. Their handovers had 9 and 6 inputs, since a few large UTXOs make up the float, and waits were
2.3 and 1.2 s while those were pending. With one input the wait was 0.8 s, and a sweep took 21 to 22 s.

Since those runs, the leader orders nonces ahead for the pending payout's inputs and two more, up to 64. That should halve the time of a large replacement. With a slow key it otherwise orders three in place of eight,
which should give the sweeps back about 3%. A test shows that the replacement needs no first round, but we have timed neither gain.

## The second round

Those runs sat on both targets, and a hostile leader slowed the sweeps fivefold. A device works for about 5% of a day, and half of a sweep's operations are nonces, which need no transaction. A payout of one input waited for
six operations in a row where four would do.

| Change | Why |
|---|---|
| **A stock of nonces** (`cosign/src/signer/stock.rs`) | An idle device makes one for each of the vault's UTXOs, and an eighth more. An order takes from the stock first. |
| **The proposal leaves first** (`seal/src/bft/height_state.rs`) | The leader used to sign its own prevote before anyone had seen the proposal. |
| **Sweeps pause at a new block** | They paused only after a vote, so the proposal found the slowest of ten keys busy for nearly a whole operation. |
| **The leader's share has conditions** (`cosign/src/signer/demands.rs`) | It ends at the fourth payout for one seal and Basalt block, or after 2,304 unused nonces. So does any coordinator's use of the stock. |

Each row is one simulated run with 8,000 UTXOs and 11 of 15 devices alive.

| Build | Sweeps, minutes | Mean wait meanwhile, ms |
|---|---|---|
| Before | 28.0 | 685 |
| Only the stock | 14.0 | 658 |
| Only the early proposal | 27.9 | 566 |
| Only the early pause | 27.9 | 571 |
| **All three** | **13.9** | **446** |

These have 1,000 UTXOs, whose sweeps took 213 s before and take 105 s now. One order of 2,048 nonces empties so small a stock.

| The hostile device | Before | Stock, no conditions | Conditions, no stock | **Both** |
|---|---|---|---|---|
| The leader orders nonces without end | 1,033 s | 863 s | 421 s | **351 s** |
| The leader proposes valid payouts without end | | 501 s | | **209 s** |
| Another device orders nonces | 427 s | | | **353 s** |

### Where the stock is kept

The coordinator could have ordered thousands of nonces ahead, as it does a few for payouts. But those are lost whenever another device takes over, and each signer would have to keep a set for each of 15 coordinators.
In the signer, the stock changes no message and no timeout. It takes about 300 bytes a nonce, and a real module would have to hold or wrap that many secrets.

Putting expired nonces back would make a flood of orders free, and MuSig2 allows it as long as each signs once. We did not build that. The simulation's judge requires that no public nonce is ever shown twice, which is easier to trust.
A restored snapshot of memory was already fatal. With a stock it repeats nonces to honest coordinators too.

### Letting only 11 of 15 sign each sweep

We built this as [a prototype](prototypes/spread-sweeps.patch), for commit 810c3d36. Each sweep leaves out the next four devices, and four are signed at once. All 15 were up in these simulated runs.

| | Sweeps, minutes | vB for an input |
|---|---|---|
| Spread, with no stock | 21.0 | 177 |
| **The key path, with the stock** | **13.9** | **58** |
| Spread, with the stock | 10.8 | 180 |

Only the first 11 devices have the key path, so spreading triples the fees. The sweeps then fill a block and a half in place of half a block, and the wait for that second block exceeds the three minutes saved. We left it out.

### What only real processes showed

- A payout of one input took 0.22 s to sign, and not 0.11. The driver does so small a job on the spot, before it sends anything, so the coordinator's own signature held back its proposal. The simulation has no such shortcut, and now counts those jobs.
- Pauses were earned only by coordinators' work, so a device that was filling its stock never paused for a vote.

Of the two runs in [docs/performance.md](checks/figures-of-4a0445d1.md#slow-devices), the first had neither repair and the second lacked the last. In the second, Basalt found no block for 20 minutes while a handover of six inputs
was pending, so its median wait was 1.02 s. In the two block intervals after that, the mean was 0.51 s. We mined two blocks by hand after its last sweep was signed.
The payout of 721 inputs waited 158 s before these changes and 75 s after them, in one run each.

## What we got wrong

- **The simulated vault flatters us.** Its baton pays for everything, so its payouts have one input. Only the real run showed what a large pending handover costs.
- **Devices stepped in for a leader that was doing its job.** Each believed the leader's count of inputs only as far as its own plan had them. That plan is by the key path, and there is none if it could not replace the larger pending payout.
  They now also believe the pending payout's count. Both real runs came before this repair. Five simulated devices did not reproduce the fault, and fifteen did.
- **After a session with two keys, all devices were shown as silent.** That fault was older and had nothing to do with speed. The members' proposal overwrote the devices' nonces in the record of answers.
- **We blamed slow keys for waits of 30 s and more before the recycle.** The keys were idle during those that we traced, which began after some 30 payouts in six minutes and also occur with fast devices. We take them for the rule by which
  new withdrawals wait until they pay for a replacement, brought on by the hurried election.

## What is left

- No run has enough payouts to establish that 99% make the first block.
- A pending payout with six or more inputs misses the mean wait of 1 s, since each replacement signs them all again. A handover could take fewer UTXOs along, which we have not tried.
- A device that restarts has no stock, and sets the pace of every session that it is in.
- A signer finishes work that its coordinator has given up. Shorter work goes first, so that delays sweeps and not small payouts.
- A hostile device still gets half of a key's time. It can also empty the stock by having valid transactions signed, and keep the key from idling. The sweeps would then take about 56 minutes.
  A smaller share for wasteful coordinators would not help, since it could propose valid sweeps and withhold them.
- Votes are signed on the replica's thread, so a read can wait for them. The first word after a start or in a new term also waits for its certificate.
- The timeouts of seals allow only for a device's own speed, and nothing above 250 ms has been tried.
- A pass of sweeps ends early so that forwards get their turn during a recycle. No test measures that.

## Checked independently

Both checks came before the second round. The first was a reading, with no new test, and found no break. A stolen hot key cannot state a later epoch or day, so it counts neither at a node that has moved on nor towards a later deadline. A cached certificate is compared
with the seat's present key. The entropy behind the hot key leaves the process only inside hashes with other tags. Each step of nonces is a job with randomness of its own, and work that resumes owns its secret nonces and takes each out once.

A second reading agreed, and found two limits. A node that has lost Basalt takes a hot key from any day of its epoch. And a hostile leader gets four operations in five, while a round allows two for each input,
so another device's large payout can time out on the key path until the lead changes.
