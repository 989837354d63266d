# Bug 42: slow signers failed at a large forward again and again

## How it showed

4,500 payments to deposit addresses piled up while five devices hung. With all 23 nodes on two cores at 100× speed, 2,965 were still not forwarded when the run gave up, and sweeps waited
behind them. At 200× none was forwarded. Payouts turned out to have the same flaw: on the test bench, signers that took 3 s over each job never paid a withdrawal.

## Cause

A coordinator gave each round about 2 s, however often that had been too little, and each Basalt block ended whatever was being signed. It then asked for the same work again, while the
signers were still busy with the last request. Other devices saw no progress, stepped in, and added their own.

## Fix

Only coordinators changed (`coordinator/pace.rs`). The signing policy and the messages did not.

- Each timeout grows by twice the time that a round has been measured to need. One measurement is how long the device's own jobs take. The other is how late a *quorum* answered a round that
  had been given up, which covers members that are slower than the devices. Late answers from a minority, lost messages and signers that hang stretch nothing, so we did not use a plain backoff.
- While signers are slow, a round outlasts a Basalt block unless that block spent its baton, fee output or connector. A session builds its transaction again once it has its nonces, so that it
  is not refused for an old seal.
- A device that knows the signers to be slow waits longer before it steps in, and asks for no nonces in advance.
- The extra time shrinks with each success, and lapses when it is no longer measured.

A session still fails if its nonces take over 60 s, since signers forget them. The script has no such limit, and takes over.

## Cost

After one long pause, the next attempt waits longer for a signer that stalls, by up to four times the pause. A hostile device that keeps the signers' processors busy now also stretches their timeouts.
Devices that are not asked to sign cannot see that the others are slow, so they still step in once and repeat some work.

## Tests

`cosign/tests/custody/slow_signers.rs` gives every job a fixed time, of up to five rounds' timeouts, with Basalt blocks that come faster than a job.

- `slow_signers_pay_a_withdrawal`, `they_do_so_although_seals_overtake_each_round`, `slow_signers_forward_deposits_and_sweep_an_old_address`,
  `slow_signers_sweep_although_basalts_blocks_come_faster_than_a_round` and `quick_devices_wait_for_slow_members` show progress.
- `a_minority_that_answers_late_does_not_stretch_the_timeouts` and `the_usual_timeouts_return_once_the_signers_are_quick_again` bound the cost.

We reran the backlog on two cores of a busy machine at 100×. All 4,500 deposits were forwarded in 13 forwards, the old addresses were swept, and every promise held. It took nine minutes, and
a fifth of the inputs were signed by the script. We did not rerun it at 200×.

## Checked independently

One attack worked. Five devices kept back their answers to many rounds and sent them six hours later, as the deadline came. Each answer completed a late quorum and multiplied the timeouts by four,
so the honest devices went on waiting for the five and did not turn to the emergency leaf. Answers that were kept for weeks would have bought weeks.

An answer that is over five minutes late no longer counts, so late answers add at most ten minutes to a timeout. The price was that quick devices did not wait for very slow members, [which is fixed since](#members-that-need-minutes).
A device's own slowness still counts in full. The test is `answers_that_were_kept_back_do_not_put_off_the_emergency_leaf`.

By reading, a hostile device that keeps the processors busy stretches the timeouts only so far, because a signer holds at most 32 jobs for each device. We did not run that case.

A second check read the limit of five minutes and found nothing to reproduce. Five devices can still keep the extra time at ten minutes, by answering just within the limit.

## Members that need minutes

**How it showed.** The limit bit much sooner than we had thought. With quick devices, members that took 60 s for each job had paid nothing after ten minutes and 16,000 proposals. The devices asked again until each member had 32 jobs
of each in hand, so that every answer was over five minutes late, and every new proposal was refused as `Busy`.

**Fix.** Longer timeouts cannot tell slow signers from ones that keep their answers back, so the signers now say which they are. While a signer has a proposal for the script in hand, it tells the coordinator twice a second that it is
`Working`. The coordinator keeps that proposal open, across Basalt's blocks, for as long as those who have signed or say so are a quorum, and the other signers that are there are not one on any open leaf. It does not ask again meanwhile.
Requests for nonces may take only half of a signer's room for a coordinator.

Liars gain nothing, because the wait ends as soon as a quorum can do without them, such as when a signer returns or the deadline comes. A first version let the signers of one old address hold up every other address's sweeps and forwards
in this way. A spend that waits for slow signers now holds up only its own address.

**Cost.** The peer protocol has one more message. Very slow signers sign by the script, and each device that has stepped in adds a few jobs, so a payout can take as long as some dozens of jobs. A signer that seems to be there and never answers counts
towards the other quorum. If it and the quick signers would make one, the coordinator gives up as before, so members that need minutes *and* a hung or hostile member can still [stall payments](#that-wait-checked-independently).

**Tests.** `quick_devices_wait_for_members_that_need_minutes_for_each_job` and `they_wait_for_their_sweeps_too` give each job five and a half minutes. Without the wait, both fail because the devices flood the members with proposals.
`signers_that_pretend_to_be_signing_hold_up_only_what_they_could_refuse` guards the fix, and `nor_do_they_hold_up_the_forwards_of_another_address` broke its first version.

## That wait, checked independently

**Liars gain nothing, by reading.** The wait needs the live signers that do not say `Working` to lack a quorum on every open leaf. An honest signer says it only until its job is done, and counts again from then on, even if it refused
or never got the proposal. So an honest quorum always ends the wait. A waiting sweep holds up only spends that need the same signers.

**Very slow members beside one that hangs are still flooded.** On the bench, with one member hung and another quick, members that took 10, 30 and 60 s for each job signed a payout after 201, 781 and 61 s. At 330 s it took over three hours and
22,000 proposals. No new seal changed the transaction meanwhile, so old answers still fitted, and a busy network could do worse. A member that refuses counts in the same way, which we did not run.
`they_do_so_beside_a_member_that_hangs` showed the flood.

We built the plain cure, by which only signers that have signed count towards the other quorum. The marked test then passed, but `signers_that_pretend_to_be_signing_hold_up_only_what_they_could_refuse` failed: one honest device that had missed
the proposal let liars hold up an honest quorum. That is worse than the bug, so we took it out. A cure must keep the slow round open and ask the other signers again beside it, without leaving the slow ones at work on different proposals. We built that later.

## Asking beside the slow round

A round now stays open while those who have signed or say `Working` are a quorum. If the other signers could make one too, the coordinator proposes again to them alone, so a liar still holds up no honest quorum, and the slow ones get no second job.
The pause between those proposals grows fourfold from 2 s to ten minutes, and starts again when a signer comes or goes, or the deadline opens a leaf.

`they_do_so_beside_a_member_that_hangs` and `signers_that_pretend_to_be_signing_hold_up_only_what_they_could_refuse` now both pass. The cost is that a hung member which recovers without reconnecting may wait ten minutes to be asked.

## The first case, run again

**For a while it did not finish on two cores,** through [another fix's fault](payments-read-their-whole-block.md), which is mended. Nothing was paid wrongly in any of these runs. They used release builds, on a machine whose other cores were busy.

| Build | Speed | Forwarded, of 4,500 | Outcome |
|---|---|---|---|
| An hour's commits earlier, before `Working` | 100× | 4,500 | Every promise held, in seven minutes. |
| With `Working` | 100× | 177 | The run gave up after five minutes. Seals fell over 100 blocks behind. |
| With `Working` | 200× | 1,555 | The run gave up after four minutes. |
| With that fault mended | 100× | 4,500 | Every promise held, in nine minutes, on two cores that it shared with other tests. |

On four shared cores at 100×, the later build forwarded all 4,500 in seven minutes, and every promise held.

Two more runs of that build, which shared their two cores with a compiler, forwarded 177 and 1,088. The mended build has not been run at 200×.
