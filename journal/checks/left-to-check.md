# What is left to check

The README's [known issues](../../README.md#known-issues) are the bugs that a test shows. This page lists what nobody has yet reproduced, attacked or run.

## Suspected from reading

These were each seen once, and not traced:

- `upgrade::a_deposit_to_an_address_from_before…` failed at a load of about 550 on 32 cores, and its message was lost. It has passed every run since.
- After a deep reorg among random faults, a device stayed halted with `credit_undone` through two minutes of `recover --accept`, while a producer was ready. The run kept neither its logs nor what the device's recovery awaited.
  We read `custody/recovery.rs`, the operator's route and the books' follower, and found no cause. An acceptance takes effect even at a node that is behind, and the deposits were far smaller than the reserve and the accepted loss.
  That leaves a wait for a rewind, as when the device's chain or books differ from the producer's, or commands that never reached it. One more run of that test, with other faults, ended with every node ready.
  So did 16 runs of five devices on real processes, with one or two deep reorgs while single devices were killed, wiped, rebooted, paused or cut off. So did 60 further seeds of the simulation's story of lost deposits (every tenth from 30940007). If it recurs, keep each node's `recover --json`, tip and Basalt height.

Independent tests of the latest fixes left these leads:

- With 15 devices on overloaded cores, some deposits waited 30 blocks through swings of the market.

These leads are settled:

| Lead | Outcome |
|---|---|
| [A hidden seal may share the recovery seal's number](attack-the-vouch.md), with another order of leaders. | The model of progress shows that stall, and [a rule ends it](../when-to-take-a-floor.md#when) after 40 s. No story of the simulation stages it. |
| A higher fee with an earlier last height displaced a named request, and short-lived ones could multiply gossip 25 times. | Both were real, and are [fixed](../references.md#attacked-independently). |
| One hostile device could make a large deposit pay for a forward by the script. | Three ways are [closed](attacking-the-segments-and-thrift.md#the-costly-forward). It [still can](attacking-old-payouts-and-flowing-sweeps.md#a-second-attack-on-the-repair) after the deadline, and four devices can at other times. |
| `Trial::finish` had a stale checker, and proofs of conflicting votes were not stored. | Both are fixed, and their tests fail without the fixes. |
| A small demo said that a new deposit address was good for 7 s. | Its genesis had the lab's spare rig, with 30 times the hashrate. The demo stages no forks, so it now has none, and says 224 s. |
| A wiped device passed `/readyz` while it still voted nil for its blank pledge. | [The anchor](../anchor.md) replaced blank pledges, and `/readyz` now asks the function that permits votes. |
| With thresholds of 3 and 2 of 4, an emergency and a cut, nodes said `ready` at the old office after one device had shown the new one. | It stays [a known issue](../bugs/roll-call-misses-a-seating.md#what-remains), whose test gives the same symptom with the same thresholds. Any two of four devices include one that precommitted the seating, and by reading it backs the old office only after such a settlement. Four more runs on real processes did not repeat it. |
| The dashboard showed a reclaimed payment of unknown size as 0.00 BTC, and a search for a payout that paid a deposit address showed only the deposit. | Both were real, and are fixed and tested. |
| `larkspur audit` could not reach a node over HTTPS. | It was real. The audit now has the wallet's TLS and `--ca-cert`. |
| A truncated store made its library log a panic. | It was real. The log now has a warning about a damaged file. |
| `wallet deposits --wait` missed a payment that was saved before its first look succeeded. | It was real, and is fixed and tested. |
| Repricing skipped the check of funds, a restarted list failed the wallet, a rerun of an outbid watch waited behind a gap, and `Total,,3,5` passed for 3. | All four were real, and are fixed: [the funds](../bugs/reprice-skips-the-funds.md), [the list](../bugs/restarted-list-fails-the-wallet.md), [the watch](../bugs/wallet-keeps-a-dropped-watch.md) and [the total](../bugs/amount-cut-before-a-number.md). |
| `submit` sends nothing at a node without Basalt. | It does fail there with `not_ready`, and so does 0.2.0's. Such a node shows no request's state, so the wallet can neither count the held requests nor report its own. We left that. |
| Two seeds with reboots failed. | The fault was in [the simulated operators](../bugs/seed-2101909.md). |
| After every node had been wiped under 0.1.0, upgraded nodes showed final deposits with null fields. | It repeats, and [stays open](../bugs/first-release-forgets-a-payment.md). Release 0.1.0 had lost those fields. |
| A device with a founding mark might vote before it has its frontier. | By reading, the mark makes a device warm only while neither chain shows a signature. Afterwards it waits for its frontier like any other, and the tests notice [every mutant](mutants.md#the-signer) of that rule. |
| A scan might succeed at a node that is behind Basalt. | By reading, it fails unless `--through` names a height that the wallet's server has reached. |
| Genesis accepted an `emergency_delay_blocks` beyond any valid height. | It was real, and is [refused](../genesis-units.md). |
| One hostile last approver might shorten an amendment's notice while the chain's time lags. | It is real, and [stays open](../bugs/last-approver-shortens-the-notice.md). |
| An order to discard a record may stay armed at a device that has its frontier. | It was real, and had been [fixed](../bugs/discard-stays-armed.md). By reading, the refusal does not depend on the frontier. |
| One hostile device could ask for the connector that retires an older set. | It was real. Devices that know of the deposit now [refuse it](../bugs/hostile-connector-retires-a-set.md). |
| Once the server in use had gone back, a node could move to another that lacked its newest block. | It was real, and is [fixed](../bugs/false-branch-blocks-failover.md#the-fix-broke-a-promise). |
| The proof that a device may lower a false mark was only in prose. | It had [a gap](../bugs/lowered-mark-takes-back-a-deadline.md), which is closed. The lowering still breaks promise 240, and has an expected failure. |

## Repairs that have had no attack of their own

Every first fix was checked independently, although for many that check was a reading and a rerun of their tests. Each bug's file says which. These repairs followed, and nobody else has tried to break them:

- Listing [skipped sets in parts](../bugs/seed-2004753.md).
- Dropping a question for gossip while evicted connections hold memory ([bug 18](../bugs/18-gossip-memory.md#checked-independently)).
- Limiting a payout's next bid by [its chunk's rate](../bugs/fee-raised-through-a-halt.md#checked-independently). The case that showed the need for it passes.
- [A row's allowed length](../bugs/row-with-a-cell-too-many.md) in its second form, [the sponsor's budget at midnight](../bugs/sponsor-overspends-at-midnight.md), [the alarm after a restart](../bugs/restart-drops-the-halt.md) and [the alerts' rule on old books](../bugs/frozen-books-raise-alerts.md).
- Checking every old signature, the upgrade's mending of thefts and of an expired epoch, raising a forward that pays every estimate, and the stream's status while its deposits are refused. The slow link's fix and the bound on an old record's emergencies were only read, and no hostile device has tried the new refusals of forwards on real processes.

These are the newest, and have had no attack: connectors only for deposits that can pay, evicting a pin from an old handover, a backup's first look, refusing a fetch, reclaims across the upgrade, noting undone payouts, storing Basalt's time,
the wallet's rate limits, listing unsaved requests without Basalt, and parking a withdrawal to the winners from the election on. No fix to roll calls, anchors or rounds was put in the model first.

Attacks on the fixes after b0c8a940 found fifteen faults. A further attack found six more, and covered their repairs: months in a file that changes language, undone redeposits, one deposit for each wait, spare connectors for joint forwards, kept and awaited watches,
hot keys at a reboot, the checks of a server's user and login, and the borrowed estimate. The handover's replacement fee, the undecided seating, lost twins, crossing dials, the review at Basalt's tip and the two uses of the chain's time were only read. Direct roll calls and forged proof of work were not tried. Refusing a connector, the new wait before a mark is lowered and the wallet's repairs of 592e6d06 were only read, and nobody attacked the alerts' new recording rules.

These gaps are known:

- A wrong total still passes after an unknown word, as in `Total for January 1.5`, or above the header without a colon. Neither has an expected failure.
- By an independent reading, `cancel --reference 7` says that the request will never be paid while `007` is open, although it warns that the node knows no `7`. And `deposits TXID --wait` fails on a payment that is `not_forwarded`, which may be credited soon after. Neither has had an attempt.
- By reading, one revoked word discards a whole relayed answer to a roll call, and a restarted relay forgets the revocation. With five devices no read was refused.
- Two stories of `slow_devices` were eased when signed proposals redrew them. Three expected failures keep what they had demanded, and one wait of 92 s is not traced.
- About 30 bugs' files [do not say](seeing-tests-fail.md#what-is-left) whether their tests were seen to fail without their fixes.
- An independent test at full size, on five cores, once took 102 s to become ready after its faults had ended.
- An independent test saw the audit stay undecided after `seating_undecided`.
- With uplinks of 256 kbit/s, a recycle of 4,000 UTXOs was unfinished after four minutes. With members at 64 kbit/s, seals stopped for two.

These were attacked by reading alone, or little more: naming [a seating](../bugs/roll-call-misses-a-seating.md) in roll calls,
[other hash types](../bugs/settlement-with-another-hash-type.md) in a settlement, pausing a wait [while Basalt is out of reach](../bugs/outage-ends-a-refill.md), [the dashboard's two states](../bugs/dashboard-misreads-two-states.md),
and [the hash of a reorg's winner](../bugs/old-server-in-the-middle-of-a-reorg.md#checked-independently).
The same goes for [the waits before a deficit is shown](../bugs/44-honest-deposits-counted-as-lost.md#checked-independently), and for [gifts to lapsed sets and the audit's order of handovers](../bugs/46-twin-seals.md#checked-independently).
So it does for showing [the secure reserve](../bugs/gift-hides-an-empty-reserve.md), and for the audit's reading on past [an input that it cannot place](../bugs/audit-cannot-place-an-input.md).
Compact blocks, the express, old payouts, spare nonces, the bid ahead of the market and the check of who runs the Basalt server were [attacked by reading](attacking-old-payouts-and-flowing-sweeps.md) too.
[That check](../posing-as-basalt.md) has run neither under systemd nor over IPv6.
No miner on real processes has evicted [the block of a lock](../bugs/lock-without-attestations.md#checked-independently) that a device had just checked.
No peer on real processes has trickled out [the transactions of undone deposits](../bugs/ready-before-its-undone-deposits.md).

## Promises that lack a check

Of [promises 164 to 300](../../testing/promises/PROMISES.md), these have no check, or a known gap. The tests that the list names for the others cover each promise's main claim, and not always every clause.

| Promise | Lacks | What is missing |
|---|---|---|
| 164. Released clients keep working | A part | No released client is run against this build's API on every route. |
| 168. A full disk does not spoil a migration | A part | The space that it needs is not measured. |
| 187. A node without the devices' word still takes requests | A part | No test named here stops a seal in the middle. |
| 193. Unread answers cut off no upload | A part | No test holds 10,000 streams. |
| 195. Nothing says that all is well while payments wait | A part | Nothing demands a cause for each wait under load and faults. |
| 228. Every usual form of a list pays the same | A part | No test pays 100,000 rows. |
| 243. A cold device neither signs nor answers | A part | The record shows only devices that are cold together, when no roll call succeeds anyway. |
| 249. The documents' commands work as written | Any check | Nothing runs the README's or the runbook's blocks. |
| 251. The files in `deploy/` work | Any check | Nothing compares their comments with what they do. |
| 252. The package starts nothing | Any check | Only `scripts/check-install` installs it, and CI does not run that. |
| 276. Every alert has its metric and its section | A part | Not every alert is tried on the metrics that real nodes serve in its condition. |
| 282. A separate signer keeps its keys and has no port | Any check | Nothing looks at the node's memory or the signer's ports. |

The list has the first wording of promises 83, 91, 108, 109, 110 and 114 again. The product gives less, as each entry says, and the checks see only that lesser promise. The same goes for 26, 42, 49, 60, 92 and 94.
No record has a `status` event to check promise 69 on. The checks that an act notes live, such as `resumes`, have no planted fault, since the record holds only their outcome.

## Tests

- `scripts/promises` [last ran](promise-check.md#after-the-last-fix-at-592e6d06) at 592e6d06, without a new odd seed. The hard hours of seed 9201 have not been played since [the lab was mended](../bugs/lab-reads-two-moments.md).
- `scripts/thousand` has run once at full size, and [its pause lasted only a second](final-checks.md#the-first-faults-came-late). It has not run since the lab was mended.
- `fee-limit` [no longer shows](final-checks.md#four-hostile-devices-no-longer-reach-the-fee-limit) the daily limit stopping hostile devices alone.
- The simulation's hostile devices propose no joint forwards and send no floods of stamps, and no run on real processes has had a payment to a lapsed set.
- `two_devices_that_have_lost_their_disks_do_not_vouch_for_the_past` has [too few devices to fail](../bugs/26-own-precommit.md#checked-independently). The test with four covers its case.
- Bitcoin Core has not been asked for [the largest answer about a reclaim](../bugs/answer-about-a-reclaim-too-large.md#cost), so we do not know whether it sends that in time.
- Bug 42's backlog of 4,500 deposits has been cleared on two cores at 100× speed, but [not at 200×](../bugs/42-slow-signers.md#the-first-case-run-again).
- No test covers `/readyz` at a device that waits for its votes on their way. The other devices end that wait after a timeout, so a test on real processes would race with it.
- No run has shown that an overloaded disk alone explains [the void elections](promise-check.md#what-broke) with seed 3802.
- The `deep_reorg` act's wait for a top-up's address has never been reached in a run.
- [A stream's repeated status](../bugs/stream-repeats-ready.md) has no test that stages it.
- `when_the_market_jumps_from_5_to_450_in_mid_recycle_payouts_and_sweeps_are_bumped` once gave up waiting for the sweeps of 5,500 coins, on a machine of 32 cores with a load of about 280. It did so twice more, which we [traced to the other suites](../bugs/suites-starve-the-sweeps.md).
