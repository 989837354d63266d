# Coordination: one goes first

## The problem

Someone must choose a payout's terms and gather its signatures. The baton makes it safe for anyone to, at any time, so the
only questions are speed and waste.

## One with backups, or several at once

Same runs as in `batching.md`: the hard hour with seeds 11, 12 and 13, each on an idle machine with 8 cores.

| | Commit | p50 signing wait, ms | p99, ms | In the first block | CPU of all devices, s |
|---|---|---|---|---|---|
| **One, the others step in** | 6051785 | 69, 46, 63 | 202, 107, 301 | 98.9, 98.6, 100% | 274, 205, 250 |
| Three at once | 356a667 | 94, 74, 100 | 251, 450, 436 | 98.5, 94.9, 99.0% | 348, 295, 333 |

Three coordinators triple the signing and were slower in every run. They might have helped when the leader dies, but the
coordinator is the device that proposed the last seal: when it dies the seal stalls too, and the next seal names a live one.
What is left for the backups is a leader that seals and does not pay. They give it 350 ms for each device ahead of them, look at
Basalt, and then stand in for 15 s without waiting again.

Sweeps are led from the other end of the list of devices, so that checking their signatures never competes with a payout.

## The fee is signed before we know who signs

A witness grows by 16 vB for each member in it, and the fee must be fixed before anyone answers. We weighed three ways, and built the last.

1. *Price for the largest quorum.* Then the real rate is higher than planned, the next replacement must beat that rate at the
   largest size again, and the fee compounds at every seal. (A hostile coordinator was later shown to get 55 times the fee that
   way; see `hostile-parties.md`.)
2. *Price for the smallest, and wait for the heavy members.* That is waiting for an absent signer.
3. *Price for the smallest among those who seem to be there. If a larger quorum answers first, ask again at its price at once,
   and leave the first request open.* No timer is involved, and a hung member costs one round trip. It is then not counted on,
   for a time that doubles whenever it happens again.

## One procedure in place of the race

A payout used to be proposed twice at once, by the script and by aggregate keys, so that a signer who hung cost no time. That doubled every signer's
work at every seal to save 200 ms now and then, and it needed its own rules for which of the two had won. Sweeps had a second set of rules for spoiled sessions.

Now both go through [`signing.rs`](../crates/cosign/src/coordinator/signing.rs): the cheapest way, then the script after a timeout, then the script at a price that fits
any quorum. We first gave sweeps the same short timeout. One bad signature then put a whole batch on the script, at 620 vB a coin, where another session without
its sender cost under 340. So a spoiled session is followed by another until the timeout, which for sweeps is 30 s.

## Real mempools

Until now every test gave all devices one mempool and one estimate. With their own, two things went wrong.

- Basalt mines nothing under the true rate, so a coordinator whose estimate was 10% low made payouts that it saw nothing wrong with.
- A backup looked at its own mempool after 350 ms. With a lag near that, all of them stepped in and replaced each other: from 1.3 to 2.8 sat/vB within 300 ms in one simulation.

We could have had the coordinator send each signed payout to the other devices, which needs no trust. At the peak that is 14 copies of 13 kB at every seal. Instead devices send
each other a report of a few dozen bytes, with their estimates and their last payout. It is hearsay, so only coordinators read it, and what a lie can do is bounded.

## Stepping in made slow payouts slower

The first benchmark of a very large withdrawal was never paid. On 8 cores a payout of 1,720 inputs takes seconds to sign. Every 350 ms one more device stepped in and asked
every signer for the same work, so no session ended before the next block made it moot: **nothing was signed in 60 blocks.** A backlog did the same in a milder form, because
a device that had stepped in once kept going for 15 s beside the first. In two hours at ten times the peak, the queue stood still for tens of seconds at a time.

We had guessed that a second coordinator was harmless, since it builds the same payout. It is harmless only while the signers have time to spare. Now a device's report says how large
a payout it is getting signed, the others wait in proportion, and one that stands in gives way as soon as an earlier one gets a payout accepted. The same withdrawal was then paid in
9 blocks at 100× speed, where a block comes every 6 s.

Two more cases of the same fault came to light once we looked for it.

- **The script's timeout was fixed at 200 ms.** Where a session took longer than that, because the signers were far away or busy, every payout was signed twice again,
  which is what deleting the race was meant to end. The timeout is now three times the slowest recent signing, and at most a second.
- **A backup for sweeps stepped in unless half of the batches had gone within 3 s.** On a slow machine the first coordinator was working well and missed that mark, so two or three devices
  had each sweep signed. Now any progress is enough to keep the backups waiting.
- **A backup for sweeps stayed on until there was no work left.** In a backlog at 100× speed on 8 cores, nothing was signed for a minute, so eight devices stepped in, and they then had each sweep signed eight times.
  Now a backup makes one pass and steps back, which also deleted a field. The recycle took 23 and 28 blocks where it had taken 30 and 32. The longest wait did not improve (18 and 21 blocks against 18 and 19),
  because the machine cannot check that many requests. 4ca4fc3 waited 21 blocks there.

That rule went too far, as seed 137 of the simulation showed. Its first two coordinators of sweeps were hostile, and swept only the newest retired address. That counted as progress, and so did a
new fee output in place of an old one. Its epochs were also shorter than a backup's wait, so the oldest address was never swept. A backup now counts the batches that are left at each address,
and steps in only for an address whose count has not fallen.

We also tried running the threads that sign sweeps at a lower priority. In the hard hour on 8 cores the p99 signing wait was 529 ms against 765 and 1,195 ms, but the median, which sweeps cannot
affect, differed as much between the machines. We left it out, until [a better measurement](signing-wait.md#the-slowest-1-with-aggregate-keys) showed the gain.

## How many sweeps at once

A coordinator signed four sweeps at a time, however slow the signers were. We saw what that does only when we ran the tests on two cores. Four sweeps of 99 inputs took longer than a round's 2 s, so the coordinator began them again. The
backups saw no progress and stepped in with four each, and then no round ended in time. Seals went on, but almost nothing was swept for minutes. At ea99a9a the test with thousands of dust deposits failed in 6 of 8 runs, with 100 to 218 takeovers in each failure.
We first suspected the fast clock, but it failed just the same with Basalt held still.

A longer round would only move the point of collapse, and would give stallers longer too. One sweep at a time would be safe, but leaves distant signers idle between round trips. We built neither. A coordinator now starts with one sweep, adds another
each time that one is signed within half a round, up to four, and halves the extra ones after a slow or failed one. A first version, which did not yet react to a failed sweep, passed the same test 8 of 8 times on two cores.

A review found what that cost. Each Basalt block starts the pass afresh, so with a block every 1.5 s a hung set at the head of the queue was the only one ever asked. Another set's UTXOs still waited after 100 blocks, where four
slots had swept them at once. A set whose turn a block cuts short now goes last until it signs something. One signer that answers just within each round can still keep the window at one: 14 sweeps then took 55 s, against 17 s with four slots.

## Recipients who spend at once

With estimates 10% apart, mempools 10 s apart and 2% of recipients spending their payment while it was unconfirmed, only 31% of withdrawals were paid in the first block at first.
We expected the lag to be the cause. It was the recipients. Each replacement paid for evicting their transactions out of the allowance, which raised its fee rate, and the next replacement had to beat
that rate on a larger transaction. After a few seals no replacement fitted under the signers' limit, and everything else waited for the next block.

Raising the limit would have given a hostile coordinator more to burn. Instead the honest coordinator is thriftier. While a replacement would have to evict something, it stays inside the band, so the new
payments' own fees pay for the eviction. It reaches for the allowance only when withdrawals have waited eight Larkspur blocks. That raised the share from 46% to 86% on the same 8 cores.
