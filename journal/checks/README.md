# Checks

Each entry records an independent test, a review or a set of runs, on the code of its day.

- [attack-the-upgrade-and-the-override](attack-the-upgrade-and-the-override.md): an independent attempt on both, by reading and on mixed networks of real processes.
- [attacking-the-headers](attacking-the-headers.md): an independent test of the header checks, and why a winner is remembered by its work.
- [attack-the-vouch](attack-the-vouch.md): an independent test of that recovery, in which one device could stop a sound quorum.
- [attack-power-cuts](attack-power-cuts.md): an independent test of it on real processes, which found a second first seal and a tip that was never dropped.
- [attack-amendments-and-the-signer](attack-amendments-and-the-signer.md): an independent attempt on amendments, the separate signer, the record's commit and the pause.
- [attack-joining](attack-joining.md): an independent test of joining by snapshot, after which a healed partition came back.
- [attack-pruning](attack-pruning.md): the node held, but the wallet called an old cancellation too late and told a list to correct a paid row.
- [five-years-measured](five-years-measured.md): a whole join, replays and audits at two ages, and what keeps the last two from their targets.
- [attack-seats](attack-seats.md): an independent test of enrolments, in which holders could fake silent winners and stay in office.
- [attack-spenders](attack-spenders.md): an independent test of them, in which a rerun paid twice and bought revocations kept a real one out.
- [power-loss-and-regions](power-loss-and-regions.md): the two questions that took separate machines.
- [mutants](mutants.md): what the tests missed when the rules were broken on purpose.
- [seeing-tests-fail](seeing-tests-fail.md): taking fixes out again, for the tests that nobody had seen fail.
- [tests-that-failed-by-chance](tests-that-failed-by-chance.md): three races in the product, and how we made them show.
- [baseline](baseline.md): the first version that did the whole job.
- [final-figures](final-figures.md) and [earlier-figures](earlier-figures.md): every run behind the published figures, and those of older commits.
- [stress-beside-0.3.0](stress-beside-0.3.0.md): the recycle, its fees, a stormy backlog, the hard hour and a burst of deposits, on a quiet machine.
- [final-speed](final-speed.md): whether a flood had regressed, why recycles end late, and the last timed runs.
- [figures-of-4a0445d1](figures-of-4a0445d1.md): hostile signers, regions, slow devices and serving, which were last timed before release 0.3.0.
- [first-block-luck](first-block-luck.md): whether the hard hour had regressed, a wrong label, and bursts of requests.
- [long-runs](long-runs.md): the results of the longest test runs.
- [final-checks](final-checks.md): every fault scenario and a thousand nodes on the final code, and the five failures before that.
- [release-0.4.0-campaign](release-0.4.0-campaign.md): scenarios, upgrades, seeds and earlier cases before the code of 0.4.0 was frozen, and a fault in a judge.
- [final-fuzzing](final-fuzzing.md): attacks on the last repairs, the last fuzz targets, and the oracle's check of the cap.
- [last-review](last-review.md): three faults that reading found in the last changes.
- [promise-check](promise-check.md): every run of the outside check of the promises.
- [promise-check-0.4.0](promise-check-0.4.0.md): that check on the code of release 0.4.0.
- [three-tests-of-0.4.0](three-tests-of-0.4.0.md): independent tests of the core, the clients and the operators' tools, with nine finds and their leads.
- [three-tests-of-the-speed-work](three-tests-of-the-speed-work.md): three independent tests at the system's limits, with ten finds, and the attacks on their fixes.
- [weakened-tests-and-unexplained-failures](weakened-tests-and-unexplained-failures.md): the demands that came back, the long tests, 610 seeds, and failures that had been seen once.
- [outcomes-of-the-known-faults](outcomes-of-the-known-faults.md): what became of each fault and contradiction that release 0.4.0 had on record.
- [attack-the-fixes-since-0.4.0](attack-the-fixes-since-0.4.0.md): three reviews of those fixes on a crowded machine, with their finds and leads.
- [attacking-the-anchor](attacking-the-anchor.md): an independent check of the rules for a device that restarts.
- [attacking-the-segments-and-thrift](attacking-the-segments-and-thrift.md): an independent check of the store, and of the devices' refusal of waste.
- [attacking-the-parts-receipts-and-supply](attacking-the-parts-receipts-and-supply.md): an independent check of the lists in parts, receipts, the costly forward and the supply.
- [attacking-the-wallet](attacking-the-wallet.md): an independent attempt to make the new reader of lists, and the one way to pay once, pay wrongly.
- [attack-lists](attack-lists.md): a third attempt with saved spreadsheets, and the two wrong payments that no rule can mend while ordinary files are paid.
- [attack-deposits](attack-deposits.md): an independent test of named payments and the feed, and why a late sighting no longer counts there.
- [attack-speed-work](attack-speed-work.md): an independent test of consolidations, large blocks and the payouts' estimates, and why the floor is not the median.
- [an-exchanges-day](an-exchanges-day.md): an exchange's deposits and withdrawals, played under faults.
- [attacking-old-payouts-and-flowing-sweeps](attacking-old-payouts-and-flowing-sweeps.md): an independent check of the fast catch-up, spare nonces, the store's trees and the funding of sweeps.
- [where-the-fixes-meet](where-the-fixes-meet.md) and [tests-that-were-changed](tests-that-were-changed.md): independent reviews of the fixes together, and of each test that they changed.
- [last-review](last-review.md): one more independent review of the emergency, renewals and fresh answers.
- [newcomer](newcomer.md): whether a reader who has not seen the code can follow the documents, and where the layout misses its aims.
- [left-to-check](left-to-check.md): what is suspected, and what has not been attacked or run.
- [cost-of-the-fixes](cost-of-the-fixes.md): what the fixes since c5b4744 cost in availability, formats and speed.
- [three-stories-under-other-draws](three-stories-under-other-draws.md): why a story got no seal, and two others failed their staging.
- [tests-brought-back](tests-brought-back.md): an assertion and a staging that had been dropped, and an input that failed the fuzzer.
- [cost-since-0.2.0](cost-since-0.2.0.md): the hard hour before and after the fixes since release 0.2.0.
- [every-command-timed](every-command-timed.md): the wallet and the routes on a small and a large account, where the rate limit is the only gap.
- [review-of-the-sorting](review-of-the-sorting.md): an independent review of the moves to the assumptions, the last fixes and the shorter documents.
- [the-target](the-target.md): a busy day on five years' state, with an upgrade, a spike, a power cut and joins.
- [power-and-links](power-and-links.md): real losses of power, and joining over a poor link.
- [judges-since-0.4.0](judges-since-0.4.0.md): a review of every change to the judges, with two demands restored and three promises that stay weaker.
- [speed-at-the-limits](speed-at-the-limits.md): outages, floods, a burst of deposits and many streams, timed in turn with release 0.4.0.
