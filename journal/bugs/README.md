# Bugs

The project's [README](../../README.md) lists the ones that remain.

- [early-finds](early-finds.md): what tests, runs and reading found.
- [seed-2004753](seed-2004753.md): a handover that no longer fitted in a transaction, and listing the skipped sets in parts.
- [seed-2101909](seed-2101909.md): a payout for a seal that a power cut took from every disk.
- [seed-82](seed-82.md): a sweep that never reached the emergency leaf.
- [judge-passes-too-easily](judge-passes-too-easily.md): how that check could pass without having tried, and once accused a true answer.

## Reproduced by the reviews of c5b4744

- [Bug 1](01-stale-basalt-server.md): a node trusted a Basalt server that was behind.
- [Bug 2](02-empty-disks.md): devices with empty disks voted and vouched as if they had signed nothing.
- [Bug 3](03-old-disks.md): devices with old disks denied and undid seals.
- [Bug 4](04-damaged-log.md): damage to the store's log silently dropped synced rows.
- [Bug 5](05-wallet-pays-twice.md): the wallet paid twice when it was run again.
- [Bug 6](06-replaced-key-file.md): after the key file was replaced, `cancel` lied and `reprice` paid twice.
- [Bug 7](07-example-client.md): the example client credited deposits again, and paid a corrected retry twice.
- [Bug 8](08-lost-on-a-losing-fork.md): a withdrawal that was 12 deep on a losing fork could vanish.
- [Bug 9](09-depth-12-on-both-sides.md): both sides of a split reported depth 12.
- [Bug 10](10-gathering-burns-the-reserve.md): honest coordinators burnt the reserve on a withdrawal that they then could not pay.
- [Bug 11](11-new-deposit-called-saved.md): a deposit with one confirmation was called saved.
- [Bug 12](12-another-accounts-deposit.md): the wallet showed another account's deposit as the user's own.
- [Bug 13](13-retracted-approval.md): an old disk restored a retracted approval.
- [Bug 14](14-quorums-overlap.md): genesis accepted quorums that need not overlap.
- [Bug 15](15-large-first-committee.md): a large first committee stranded the opening funds.
- [Bug 16](16-settings-that-freeze.md): genesis accepted limits under which nothing is ever paid.
- [Bug 17](17-panics-from-the-wire.md): a few bytes from the network panicked a connection's task.
- [Bug 18](18-gossip-memory.md): gossip exhausted a node's memory.
- [Bug 19](19-dropped-connections.md): a dropped connection stayed open while the other end did not read.
- [Bug 20](20-receive-window.md): one peer could get a receive window of hundreds of MiB.
- [Bug 21](21-strangers-gossip.md): strangers' gossip had no limit in total.
- [Bug 22](22-member-kept-out.md): strangers could keep a member from reconnecting.
- [Bug 23](23-held-on-a-fork.md): a miner's twins held a node on a fork if no signer was its peer.
- [Bug 24](24-forks-fill-the-disk.md): a miner could fill a cut-off node's disk.
- [Bug 25](25-member-revealed.md): a member's public port said which member it is.
- [Bug 26](26-own-precommit.md): a device vouched for its chain while its own precommit was open.
- [Bug 27](27-just-cut-off.md): a node that had just been cut off denied what another had called saved.
- [Bug 28](28-strangers-lease.md): a stranger with no key kept a node answering from the past.
- [Bug 29](29-wiped-node-denies-deposit.md): a node with an empty disk denied a deposit that it had called saved.
- [Bug 30](30-seen-is-lost.md): `Larkspur-Seen` was lost between runs of the wallet, and after an event.
- [Bug 31](31-payments-hide-a-deposit.md): a thousand later payments hid a deposit.
- [Bug 32](32-saved-deposit-after-recovery.md): after a recovery a saved deposit was not found.
- [Bug 33](33-theft-shown-as-reclaim.md): a stolen deposit was shown as reclaimed.
- [Bug 34](34-audit-passes-thefts.md): `larkspur audit` passed thefts.
- [Bug 35](35-audit-accuses-honest-signers.md): `larkspur audit` accused honest signers.
- [Bug 36](36-another-networks-signature.md): a wallet that was used on another network sent that network's signature.
- [Bug 37](37-quick-refusals.md): signers that refused quickly kept the emergency leaf from being tried.
- [Bug 38](38-handover-restarts-timelock.md): each handover started a new timelock.
- [Bug 39](39-dead-devices-polka.md): a dead device's polka froze the emergency path.
- [Bug 40](40-deep-reorg-in-an-emergency.md): a deep reorg closed the emergency path.
- [Bug 41](41-sync-after-a-reorg-at-a-deadline.md): no new or wiped node could sync after a deep reorg at a deadline.
- [Bug 42](42-slow-signers.md): slow signers failed at a large forward again and again.
- [Bug 43](43-overtaken-top-up.md): a top-up that a handover overtook did not count.
- [Bug 44](44-honest-deposits-counted-as-lost.md): one double-spent deposit made operators pay for honest ones.
- [Bug 45](45-unburied-top-up.md): one confirmation of a top-up ended a shortfall.
- [Bug 46](46-twin-seals.md): eleven hostile devices can give honest nodes different sets in office.
- [Bug 47](47-clocks-jump-ahead.md): the chain stopped after clocks jumped ahead and back.
- [Bug 48](48-unread-log.md): a node hung while nobody read its log.
- [Bug 49](49-file-descriptors.md): strangers could use up a node's file descriptors.
- [Bug 50](50-busy-port.md): a busy port for peers was a panic.
- [Bug 51](51-replaced-keys.md): after 17 replacements of a key, its rig lost every ticket.
- [Bug 52](52-void-election-no-recycle.md): a void election had no recycle, so a healthy network reached its deadline.
- [Bug 53](53-winners-that-leave.md): a stranger who won one election and left ended all elections.
- [Bug 54](54-dust-waits-for-a-handover.md): a small late deposit was never credited if no handover came.
- [Bug 55](55-outgrown-fee-outputs.md): a fee output that the market had outgrown was never swept.
- [Bug 56](56-skipped-set-never-forwards.md): a deposit was never forwarded if a reorg made the baton skip its set.
- [Bug 57](57-addresses-die-with-a-disk.md): the addresses that a node watched died with its disk.
- [Bug 58](58-restart-drops-announced-payment.md): a restart dropped an announced payment.
- [Bug 59](59-reclaim-without-devices.md): the 24 words could not reclaim while the devices were down.
- [Bug 60](60-dust-rides-on-late-deposits.md): late deposits made the reserve pay for dust beyond the dust budget.

## Found while fixing those

- [address-good-for-six-days](address-good-for-six-days.md): an address was said to be good for six days, however fast blocks came.
- [checker-early-after-deep-reorg](checker-early-after-deep-reorg.md): the checker called payouts early after a deep reorg of Basalt.
- [damaged-version-file](damaged-version-file.md): damage to the store's version file kept a node down for good.
- [dust-silences-a-stream](dust-silences-a-stream.md): two transactions of dust silenced every event stream of an account.
- [failed-lookup-denies-a-payment](failed-lookup-denies-a-payment.md): a failed call to Basalt made a node deny a payment.
- [false-halt-outlasts-the-repair](false-halt-outlasts-the-repair.md): a false halt outlasted the repair of the Basalt server.
- [final-at-one-node-only](final-at-one-node-only.md): what was final at one node was not yet final at the next.
- [four-slips-of-the-clients](four-slips-of-the-clients.md): a transaction's deposits were listed in part, and three faults of the wallet and the example.
- [withdraw-all-passes-for-a-part](withdraw-all-passes-for-a-part.md): `wallet withdraw all` succeeded with a withdrawal of part of the balance.
- [overtaken-run-pays-again](overtaken-run-pays-again.md): a run of the wallet that another overtook paid a second time.
- [example-pays-a-cancelled-request](example-pays-a-cancelled-request.md): the example client paid a withdrawal that had been cancelled.
- [undone-forward-shown-as-a-deposit](undone-forward-shown-as-a-deposit.md): after a deep reorg, a forward was shown as a deposit of its own.
- [no-deficit-without-a-recovery](no-deficit-without-a-recovery.md): `larkspur recover` showed no deficit for a vault that was short.
- [two-untrue-successes-about-deposits](two-untrue-successes-about-deposits.md): two commands about deposits succeeded untruly.
- [audit-accuses-a-recovered-vault](audit-accuses-a-recovered-vault.md): the audit accused a whole vault after a recovery.
- [audit-cannot-place-an-input](audit-cannot-place-an-input.md): an input that the audit could not place accused honest signers, or hid thieves.
- [gift-hides-an-empty-reserve](gift-hides-an-empty-reserve.md): a gift to signers that were gone hid an empty reserve.
- [genesis-outgrows-basalt](genesis-outgrows-basalt.md): genesis accepted payouts that Basalt does not relay.
- [genesis-overstates-basalt](genesis-overstates-basalt.md): genesis accepted relay limits under which nothing was swept, or a payout could burn a bitcoin.
- [lab-depositors-underbid](lab-depositors-underbid.md): the lab's depositors could bid too little, and were then never mined.
- [live-copy-passes-for-sound](live-copy-passes-for-sound.md): a store that was copied while its node ran gave wrong answers.
- [locked-survivors-silence-the-emergency](locked-survivors-silence-the-emergency.md): locked survivors kept every wallet from the emergency path.
- [long-queue-brings-deadline](long-queue-brings-deadline.md): anyone could bring on the deadline by paying for a long queue.
- [new-withdrawals-hold-the-baton](new-withdrawals-hold-the-baton.md): after a deadline, new withdrawals held up the handover.
- [first-start-after-a-deadline](first-start-after-a-deadline.md): devices that first met after a deadline could not vote, and a restart made their disks count as lost.
- [recovery-waives-pledges](recovery-waives-pledges.md): during a recovery, a device that was to vote nil helped to seal a rival of an emergency payout.
- [inherited-pledge-ends-early](inherited-pledge-ends-early.md): after a shallow reorg, a pledge that a device had taken on from another ended one payout too early.
- [old-disk-forgets-a-pledge](old-disk-forgets-a-pledge.md): a device with an old disk helped to seal a rival of an emergency payout that it had signed.
- [old-disks-deny-an-emergency-payouts-seal](old-disks-deny-an-emergency-payouts-seal.md): old disks denied a seal although its payout was on Basalt.
- [payments-read-their-whole-block](payments-read-their-whole-block.md): passing on a payment read the list of all payments in its block.
- [power-cut-while-the-store-grows](power-cut-while-the-store-grows.md): a power cut while its file grew ruined a sound store.
- [reclaim-called-unsent](reclaim-called-unsent.md): the wallet said that nothing was sent, although Basalt had taken the reclaim.
- [reclaims-too-slow-to-read](reclaims-too-slow-to-read.md): one block of a stranger's reclaims ended every node's answers about deposits.
- [recovery-from-a-node-that-is-behind](recovery-from-a-node-that-is-behind.md): `larkspur recover` answered from a node that was behind.
- [roll-call-misses-a-seating](roll-call-misses-a-seating.md): a roll call missed a change of office on a block that was sealed already.
- [new-disk-sees-the-deadline-late](new-disk-sees-the-deadline-late.md): a new disk that rejoined behind a stalled Basalt server helped to deny an undone settlement.
- [old-server-in-the-middle-of-a-reorg](old-server-in-the-middle-of-a-reorg.md): a node that changed Basalt servers in the middle of a reorg followed the losing branch.
- [clock-behind-ends-a-doubt](clock-behind-ends-a-doubt.md): a device whose clock was behind took payouts from before its start for new ones.
- [answer-about-a-reclaim-too-large](answer-about-a-reclaim-too-large.md): without an index, a miner could make Bitcoin Core's answer about a reclaim too large to read.
- [old-handover-ends-a-doubt](old-handover-ends-a-doubt.md): a device that rejoined under a set that had left office never doubted its pledges for the next set.
- [clock-ahead-at-a-start](clock-ahead-at-a-start.md): one start with a clock that was ahead switched off the guard against jumps.
- [restart-lifts-a-halt](restart-lifts-a-halt.md): a restart onto a stalled Basalt server lifted a true halt.
- [fee-raised-through-a-halt](fee-raised-through-a-halt.md): the first payout after a halt paid hundreds of times the market.
- [retired-device-never-ready](retired-device-never-ready.md): a device that was wiped just before it left office never became ready.
- [settlements-without-witnesses](settlements-without-witnesses.md): the Basalt client dropped the witness that proves a settlement, so peers refused every one.
- [settlement-with-another-hash-type](settlement-with-another-hash-type.md): one hostile signer could have peers refuse a true settlement.
- [answers-outrun-a-settlement](answers-outrun-a-settlement.md): devices that returned denied an undone settlement although its holders were in reach.
- [impossible-output-hides-deposits](impossible-output-hides-deposits.md): with Bitcoin Core, one false announcement could fail the lookup of 511 true ones.
- [wiped-device-takes-back-a-settlement](wiped-device-takes-back-a-settlement.md): a wiped device helped to deny a settlement that a reorg had undone.
- [settled-at-one-node-after-a-reorg](settled-at-one-node-after-a-reorg.md): a node reported a settlement that a reorg had kept from the devices.
- [several-top-ups](several-top-ups.md): a recovery counted top-ups that no fee output would move.
- [small-faults-of-starting-and-stopping](small-faults-of-starting-and-stopping.md): five small faults of starting and stopping a node.
- [small-faults-of-the-api-and-the-wallet](small-faults-of-the-api-and-the-wallet.md): six small faults of the API and the wallet.
- [swept-top-up-asked-for-again](swept-top-up-asked-for-again.md): a recovery asked for a second top-up while the first one's sweep was being buried.
- [test-raced-a-second-dial](test-raced-a-second-dial.md): the test of a silent cut sent its message on a connection that was about to be replaced.
- [test-raced-basalts-start](test-raced-basalts-start.md): a test of the wallet raced the start of Basalt.
- [wiped-device-votes-nil-for-good](wiped-device-votes-nil-for-good.md): after a deadline, with one device dead, a wiped one never voted again.
- [old-disks-miss-a-late-payout](old-disks-miss-a-late-payout.md): old disks denied a seal whose payout their servers showed late, and a retired device went on suspecting one.
- [wiped-device-forgets-a-signature](wiped-device-forgets-a-signature.md): a wiped device forgot its signature on an emergency payout, and helped to seal a rival.
- [wiped-device-ready-in-an-emergency](wiped-device-ready-in-an-emergency.md): in an emergency, a wiped device was ready while its disk still counted as lost.
- [ready-before-its-addresses](ready-before-its-addresses.md): a wiped node passed `/readyz` before it had its deposit addresses back.
- [ready-before-its-payments](ready-before-its-payments.md): a wiped node passed `/readyz` before it had the payments back.
- [wait-takes-an-old-deposit](wait-takes-an-old-deposit.md): `wallet deposits --wait` succeeded with an old deposit when the list changed.
- [address-good-while-the-chain-lags](address-good-while-the-chain-lags.md): `good_for_seconds` was up to twice too long after an outage.
- [ready-while-its-disk-counts-as-lost](ready-while-its-disk-counts-as-lost.md): in an emergency, a wiped device passed `/readyz` too early.
- [address-good-while-seals-stall](address-good-while-seals-stall.md): `good_for_seconds` was an epoch too long while seals had stopped.
- [stream-repeats-ready](stream-repeats-ready.md): a stream repeated a `ready` status while its node was cut off.
- [wait-follows-dust](wait-follows-dust.md): `wallet deposits --wait` followed a stranger's dust, and missed the payment.
- [scan-at-a-lagging-server](scan-at-a-lagging-server.md): `wallet reclaim --scan` succeeded at a Basalt server that lagged.
- [announcements-hold-the-permits](announcements-hold-the-permits.md): announcements that waited for their quota kept other clients waiting.
- [wait-misses-a-payment-under-dust](wait-misses-a-payment-under-dust.md): `wallet deposits --wait` could miss a payment under dust that was mined again.
- [copies-slow-a-refill](copies-slow-a-refill.md): a wiped follower took its peers' payments at a fifth of the documented rate.
- [two-tests-raced-with-the-network](two-tests-raced-with-the-network.md): two tests on real processes missed their starting state on an overloaded machine.
- [outage-ends-a-refill](outage-ends-a-refill.md): an outage of Basalt let a wiped node pass `/readyz` without the payments.
- [ready-before-its-undone-deposits](ready-before-its-undone-deposits.md): replacing machines in turn by `/readyz` lost the transactions of undone deposits.
- [restart-during-a-halt-hides-the-figures](restart-during-a-halt-hides-the-figures.md): devices that restarted during a halt kept the recovery's figures from every operator.
- [failed-read-logs-an-undone-credit](failed-read-logs-an-undone-credit.md): a failed disk read logged that a reorg had undone a deposit.
- [old-clock-takes-a-withdrawal-to-the-vault](old-clock-takes-a-withdrawal-to-the-vault.md): a cut-off node that booted with an old clock took a withdrawal to the vault.
- [reclaim-misses-payments](reclaim-misses-payments.md): `wallet reclaim` succeeded although it left payments behind.
- [announcement-dies-with-its-node](announcement-dies-with-its-node.md): the announcement of an unconfirmed payment was lost with its node's disk.
- [announcement-uses-up-its-quota](announcement-uses-up-its-quota.md): a large announcement was refused for the quota that it had used up itself.
- [stream-misses-a-late-theft](stream-misses-a-late-theft.md): an open stream never reported a theft that its node heard of late.
- [reference-paid-during-a-call](reference-paid-during-a-call.md): the wallet and the example called a reference cancelled that had been paid while they waited.
- [paid-payment-called-never-made](paid-payment-called-never-made.md): the wallet said that a payment would never be made, which another machine had made.
- [paid-reference-called-cancelled](paid-reference-called-cancelled.md): a reference that release 0.1.0 had cancelled and then paid was called cancelled.
- [reference-cancelled-by-id-is-paid](reference-cancelled-by-id-is-paid.md): a reference that was cancelled by its id could be paid from another machine.
- [cancel-takes-back-another-payment](cancel-takes-back-another-payment.md): `wallet cancel` took back another payment than the one it named.
- [restart-frees-a-nonce](restart-frees-a-nonce.md): after a node's restart, a new payment took the nonce of a held one.
- [restart-frees-a-reference](restart-frees-a-reference.md): after a node's restart, one wallet accepted two payments under one reference.
- [second-payment-dropped](second-payment-dropped.md): a second, equal payment was dropped with exit code 0.
- [watch-bought-twice](watch-bought-twice.md): `wallet watch` bought a watch again once its own purchase had raised the price.
- [scan-skips-noted-customers](scan-skips-noted-customers.md): a scan with `--customers` left out the customers that the wallet had noted.
- [held-payments-left-out-of-the-funds](held-payments-left-out-of-the-funds.md): the wallet spent money that a held withdrawal needed.
- [repeated-cursor-hangs-the-wallet](repeated-cursor-hangs-the-wallet.md): a cache that repeated a page kept the wallet reading for ever.
- [backward-statement](backward-statement.md): a statement whose range ran backwards had a false opening balance.
- [receipt-by-number-is-a-strangers](receipt-by-number-is-a-strangers.md): `wallet receipt NUMBER` wrote a stranger's receipt.
- [reclaim-at-a-foreign-server](reclaim-at-a-foreign-server.md): at another network's server, `wallet reclaim` said that there was nothing to reclaim.
- [wait-hangs-after-a-replacement](wait-hangs-after-a-replacement.md): `wallet deposits --wait` never ended if the payment was replaced after a reorg.
- [wait-ends-on-lost-dust](wait-ends-on-lost-dust.md): a stranger's dust in the vault or at an expired address ended `wallet deposits --wait`.
- [redeposit-above-the-limit](redeposit-above-the-limit.md): `wallet redeposit` moved a payment that could not pay for its forward.
- [redeposit-credits-twice](redeposit-credits-twice.md): `wallet redeposit --scan` moved a payment that was credited already.
- [no-warning-of-plain-http-to-basalt](no-warning-of-plain-http-to-basalt.md): the wallet did not warn of plain HTTP to a Basalt server.
- [advice-lacks-the-customer](advice-lacks-the-customer.md): the wallet's advice to announce a payment left out its customer.
- [reruns-after-a-cancellation](reruns-after-a-cancellation.md): the wallet paid a cancelled reference when it was run again, and two smaller slips.
- [dashboard-misreads-two-states](dashboard-misreads-two-states.md): the dashboard showed a provisional payment as done, and a deposit that repaid an advance as held up.
- [withdrawal-to-a-missed-address](withdrawal-to-a-missed-address.md): a node that was cut off took a withdrawal to the vault's new address.
- [lock-without-attestations](lock-without-attestations.md): a hostile device could make one that restarted vote nil for ever.
- [reorg-freezes-every-node](reorg-freezes-every-node.md): a reorg of one block with many small payments silenced every node.
- [announcement-refused-after-a-reorg](announcement-refused-after-a-reorg.md): an announcement was refused for good while a reorg had undone a handover.
- [answer-outruns-the-devices](answer-outruns-the-devices.md): a node that lost its Basalt server gave an answer that no device could match.
- [streams-exhaust-memory](streams-exhaust-memory.md): streams of deposits took a node with a slow disk past 1 GiB.
- [audit-passes-a-short-vault](audit-passes-a-short-vault.md): the audit passed whatever old seals a node chose to show.
- [audit-passes-a-stolen-deposit](audit-passes-a-stolen-deposit.md): the audit passed a theft from a deposit address.
- [restored-backup-ends-a-pause](restored-backup-ends-a-pause.md): a restored backup, or a wrong clock, ended a pause.
- [retraction-refused](retraction-refused.md): a signer refused a retraction while its node was down.
- [stale-anchor](stale-anchor.md): an anchor that a device could not delete later made it warm.
- [small-income-stops-urgent-sweeps](small-income-stops-urgent-sweeps.md): ordinary deposits switched off the sweeps that a withdrawal waited for.
- [top-up-at-a-low-reserve](top-up-at-a-low-reserve.md): a top-up that a handover overtook was never swept while the reserve was low.
- [handover-overspends-on-dust](handover-overspends-on-dust.md): a handover that paid a large withdrawal overspent the dust budget.
- [delay-names-no-sweep](delay-names-no-sweep.md): a withdrawal was said to await sweeps in a vault with one address.
- [failed-poll-repeats](failed-poll-repeats.md): one failed poll of the mempool repeated for ever.
- [failed-lookups-in-silence](failed-lookups-in-silence.md): failed lookups stopped all forwards in silence.
- [no-failover-for-lesser-calls](no-failover-for-lesser-calls.md): a node did not use its second server when only old blocks, lookups or broadcasts failed.
- [documented-whitelist](documented-whitelist.md): the documented whitelist locked a node out.
- [follows-a-foreign-server](follows-a-foreign-server.md): a node followed a server that it knew to be another network's.
- [broken-rest](broken-rest.md): a broken REST never fell back on `getblock`.
- [early-return-to-a-server](early-return-to-a-server.md): a node returned to a stalled server after one second.
- [estimate-outlasts-two-blocks](estimate-outlasts-two-blocks.md): an estimate lasted three blocks without an answer.
- [idle-connection](idle-connection.md): a long reclaim failed on a connection that the server had closed.
- [slow-second-server](slow-second-server.md): a slow second server was never used.
- [list-pays-rewritten-references](list-pays-rewritten-references.md): a list that a spreadsheet had saved again was paid twice.
- [list-samples-lost-zeros](list-samples-lost-zeros.md): a few old rows in a long list were paid twice.
- [list-pays-a-cancelled-row](list-pays-a-cancelled-row.md): cancelled rows were paid once their zeros were lost.
- [list-multiplies-a-fraction](list-multiplies-a-fraction.md): `812.375` sat was paid as 812,375 sat.
- [list-pays-amount-in](list-pays-amount-in.md): a list paid its `amount_in` column.
- [list-cuts-an-amount](list-cuts-an-amount.md): a comma cut an amount short.
- [list-accepts-a-wrong-total](list-accepts-a-wrong-total.md): a list with a wrong total was paid.
- [list-open-quote](list-open-quote.md): an open quotation mark paid one row under another's reference.
- [list-pays-a-commented-row](list-pays-a-commented-row.md): rows that were commented out were paid.
- [prepare-drops-a-cancelled-row](prepare-drops-a-cancelled-row.md): the cold key's steps dropped a cancelled row, and all succeeded.
- [statement-lets-references-change](statement-lets-references-change.md): a statement let a spreadsheet rewrite references.
- [list-names-twenty-lines](list-names-twenty-lines.md): only 20 faulty lines were named.
- [list-reports-a-dead-txid](list-reports-a-dead-txid.md): `pay --wait` reported a payout that was not mined.
- [list-never-offers-its-fee](list-never-offers-its-fee.md): a second run never offered its higher fee.
- [example-keeps-a-bad-order](example-keeps-a-bad-order.md): one bad order stopped the example's payouts.
- [stale-forward-holds-deposits](stale-forward-holds-deposits.md): a forward that the market left behind held up its set's later deposits.
- [low-override](low-override.md): an override with too low a seal lost a saved withdrawal.
- [reboots-stop-seals-for-good](reboots-stop-seals-for-good.md): after plain reboots in an emergency, seals never resumed.
- [copy-with-one-identity](copy-with-one-identity.md): a device's key ran twice, with both copies warm and no alarm.
- [forwarded-deposits-lose-their-customers](forwarded-deposits-lose-their-customers.md): forwarded deposits lost their customers with one disk.
- [stream-never-names-the-customer](stream-never-names-the-customer.md): a stream's last word on a deposit was final, with no customer.
- [statement-lacks-customers](statement-lacks-customers.md): a statement was called complete without its customers.
- [feed-takes-back-a-saved-entry](feed-takes-back-a-saved-entry.md): after a deep reorg, the feed took back a saved entry.
- [wiped-node-never-attributes](wiped-node-never-attributes.md): a node that had missed a deep reorg never named the customer of a deposit that was mined again.
- [wiped-node-forgets-an-undone-deposit](wiped-node-forgets-an-undone-deposit.md): a wiped node forgot whose an undone deposit was.
- [emergency-recovery-leaves-followers-halted](emergency-recovery-leaves-followers-halted.md): in an emergency, followers stayed halted after every signer had accepted a loss.
- [dead-pledge-stops-seals](dead-pledge-stops-seals.md): a pledge for a fork that lost stopped all seals.
- [outage-ages-a-deposit](outage-ages-a-deposit.md): an address was called good while no quorum signed, and its payment was never credited.
- [hostile-forward-holds-a-deposit](hostile-forward-holds-a-deposit.md): one device could hold a large deposit in a forward that underpaid.
- [busy-connector-holds-a-deposit](busy-connector-holds-a-deposit.md): one device could keep a lone deposit out of every forward.
- [joint-forward-at-twice-the-fee](joint-forward-at-twice-the-fee.md): one device could double the fee of a joint forward.
- [passed-over-forward](passed-over-forward.md): a forward that paid every estimate, and not the market, was never raised.
- [wiped-node-lacks-what-a-deposit-paid](wiped-node-lacks-what-a-deposit-paid.md): a wiped node did not know what a deposit with a memo had paid.
- [stalls-count-across-addresses](stalls-count-across-addresses.md): stalls at one address had the script asked for at another.
- [losses-of-a-deep-reorg](losses-of-a-deep-reorg.md): a deep reorg costs the reserve, which stays open, and a stuck deposit hid part of that.
- [deposits-that-one-node-knows](deposits-that-one-node-knows.md): a payment that only one node knows was lost with its disk, and can still be denied.
- [unseen-reclaim-holds-aged-deposits](unseen-reclaim-holds-aged-deposits.md): a reclaim that only miners saw held up the other aged deposits.
- [honest-request-backs-a-trap](honest-request-backs-a-trap.md): any refused honest forward let four hostile devices have a holding one signed.
- [low-estimates-hold-a-forward](low-estimates-hold-a-forward.md): low estimates held a forward for ever, and now do for hours.
- [final-reclaim-becomes-provisional](final-reclaim-becomes-provisional.md): a late sighting changed a final reclaim.
- [upgrade-empties-a-final-reclaim](upgrade-empties-a-final-reclaim.md): the upgrade emptied a final reclaim, and one without a sighting had no amount.
- [feed-stuck-at-an-old-undone-payment](feed-stuck-at-an-old-undone-payment.md): a new node's feed stopped at a payment that was undone under release 0.2.0.
- [stolen-payment-shown-at-its-address](stolen-payment-shown-at-its-address.md): a stolen payment was shown as lying at its address.
- [announcement-dropped](announcement-dropped.md): the announcement of a forwarded payment was accepted and then dropped.
- [late-seal-misses-a-payment](late-seal-misses-a-payment.md): a watch that was sealed over a week late missed its payments.
- [upgrade-leaves-paid-unknown](upgrade-leaves-paid-unknown.md): an upgraded node lacked a `paid` that a new node had.
- [paid-falls-with-the-rules](paid-falls-with-the-rules.md): a saved deposit's `paid` fell a little if a deep reorg undid the change of rules.
- [swept-deposit-changes-its-height](swept-deposit-changes-its-height.md): a final deposit with a memo took its sweep's height after a deep reorg.
- [low-reserve-strands-a-deposit](low-reserve-strands-a-deposit.md): a timely deposit was never forwarded while the reserve was under its floor.
- [second-credit-in-no-deposit](second-credit-in-no-deposit.md): a second credit was in no entry, and hid a new deposit from the statement.
- [deposit-stolen-before-its-sweep](deposit-stolen-before-its-sweep.md): a deposit that was stolen before its sweep waited for ever.
- [late-upgrade-denies-a-reclaim](late-upgrade-denies-a-reclaim.md): a node that was upgraded late denied a final reclaim.
- [wiped-node-denies-a-copied-address](wiped-node-denies-a-copied-address.md): a wiped node denied an address that it had yet to derive.
- [newest-expired-addresses-dropped](newest-expired-addresses-dropped.md): far fewer than four million expired addresses stayed watched.
- [dust-hides-pending-deposits](dust-hides-pending-deposits.md): dust hid pending deposits from the feed's stream.
- [moved-store-looks-sealed](moved-store-looks-sealed.md): a node whose store had gone to its signer counted no unsealed records, and denied its own addresses.
- [newcomers-evict-undone-requests](newcomers-evict-undone-requests.md): new requests evicted recorded ones that a shallow reorg had undone.
- [emergency-hides-unsaved-deposits](emergency-hides-unsaved-deposits.md): in an emergency the status reported no delay while deposits and transfers were not being saved.
- [dashboard-says-nothing-is-lost](dashboard-says-nothing-is-lost.md): the dashboard said that nothing was lost beside a short vault.
- [dashboard-omits-a-stuck-deposit](dashboard-omits-a-stuck-deposit.md): an account's page dropped a stuck deposit once 100 newer ones existed.
- [dashboard-denies-what-the-node-knows](dashboard-denies-what-the-node-knows.md): four wrong answers of the dashboard's search.
- [bad-sector-stops-the-node](bad-sector-stops-the-node.md): a file that the disk could not read stopped the node at every start.
- [scrub-skips-the-directory](scrub-skips-the-directory.md): the background read missed damage to a segment's directory and to the manifest.
- [second-damage-stops-the-node](second-damage-stops-the-node.md): a process started over only once, however far apart two faults were.
- [late-node-raises-baton-lost](late-node-raises-baton-lost.md): a node that was left on 0.1.0 raised a false `baton_lost`.
- [genesis-prints-a-secret-key](genesis-prints-a-secret-key.md): `larkspur genesis` quoted a secret key that was pasted into the plan.
- [late-start-halves-the-notice](late-start-halves-the-notice.md): a change that was approved while the chain's time lagged had half its notice.
- [reboots-past-the-batons-deadline](reboots-past-the-batons-deadline.md): past the deadline of the baton's address, plain reboots stopped all seals.
- [second-proposal](second-proposal.md): a leader whose machine was replaced signed a second proposal for one round.
- [keyless-start-erases-a-record](keyless-start-erases-a-record.md): one start without keys deleted the record of a device of 0.1.0.
- [cut-record](cut-record.md): a record file that was cut short passed for a whole one.
- [new-device-counted-as-a-witness](new-device-counted-as-a-witness.md): during a change of device, a cold device did not ask for its operator.
- [swapped-settings](swapped-settings.md): the node's user could swap the signer's settings.
- [one-liar-hides-a-seal](one-liar-hides-a-seal.md): in an emergency, one liar made a node deny a saved withdrawal.
- [rounds-spin](rounds-spin.md): vetoed rounds followed each other with no rest.
- [nonces-outlive-a-snapshot](nonces-outlive-a-snapshot.md): a restored signer used its nonces again; narrowed, and not closed.
- [deleted-anchor-frees-the-key](deleted-anchor-frees-the-key.md): deleting a running device's anchor let a second process take its key.
- [survivors-deny-a-seating](survivors-deny-a-seating.md): the survivors of an emergency denied a change of office; an undone settlement stays open.
- [minority-ignores-the-others](minority-ignores-the-others.md): two devices of four denied what the other two were telling them; a split stays open.
- [silence-in-the-middle-of-a-seal](silence-in-the-middle-of-a-seal.md): a quorum that was lost in the middle of a seal silenced every route, and the first cure was undone.
- [founders-ignore-votes](founders-ignore-votes.md): restored founders made a second first seal, and are now shown their own votes.
- [unsafe-default-settings](unsafe-default-settings.md): proof of work, the login at Core, plain HTTP, and keys in the node.
- [hacked-node-poses-as-a-device](hacked-node-poses-as-a-device.md): a hacked node could speak for any device, and a restart revoked no hot key.
- [liars-fill-the-overlap](liars-fill-the-overlap.md): open: seven faulty devices, or four after a deadline, can make two histories final.
- [power-cut-needs-operators](power-cut-needs-operators.md): after a power cut at eight or more devices, operators had to confirm their disks.
- [unmined-handover-is-not-replaced](unmined-handover-is-not-replaced.md): partly open: a handover that blocks leave out can stay pending while later sets take office.
- [emergency-minority](emergency-minority.md): `genesis` accepted thresholds under which nodes contradict each other.
- [announcement-mends-no-forwarded-payment](announcement-mends-no-forwarded-payment.md): a deposit whose customer 0.2.0 had lost stayed provisional, although it was announced.
- [wait-ends-on-a-provisional-deposit](wait-ends-on-a-provisional-deposit.md): `wallet deposits --wait` ended on an old deposit that lacked its sighting.
- [memo-deposit-loses-what-it-paid](memo-deposit-loses-what-it-paid.md): a deposit with a memo lost its `paid` when it was mined again before a handover.
- [gift-in-a-spike](gift-in-a-spike.md): a gift to a set that had left made a whole vault short.
- [one-failure-moves-to-a-slow-server](one-failure-moves-to-a-slow-server.md): one failed call moved a node to a server that it knew to be slow.
- [two-failures-unready-a-node](two-failures-unready-a-node.md): two dropped calls made a healthy node fail `/readyz`.
- [accepted-signature-is-dropped](accepted-signature-is-dropped.md): a node accepted a third signature of a request, or one of a recorded request, and threw it away.
- [restart-forgets-a-cancellation](restart-forgets-a-cancellation.md): after a restart, a cancelled request was `not_found`.
- [unparsed-call-gets-no-api-error](unparsed-call-gets-no-api-error.md): a call that the HTTP library refused got no error in the API's format.
- [resent-cancellation-kills-a-payment](resent-cancellation-kills-a-payment.md): a lost cancellation of a nonce was sent again against another machine's payment.
- [submit-skips-two-checks](submit-skips-two-checks.md): `wallet submit` left out the fees, and could displace a held payment.
- [filed-request-is-not-counted](filed-request-is-not-counted.md): two commands in one wallet could both spend the same money.
- [row-with-a-cell-too-many](row-with-a-cell-too-many.md): a list paid 750 sat for `750,500` if the row's last cell was empty.
- [audit-ignores-ca-cert-for-basalt](audit-ignores-ca-cert-for-basalt.md): the audit used `--ca-cert` for its node only.
- [reboots-after-the-upgrade](reboots-after-the-upgrade.md): after the upgrade from 0.2.0, plain reboots still stopped seals with no emergency.
- [discard-stays-armed](discard-stays-armed.md): an order to discard the record stayed armed at a warm device.
- [unreadable-record](unreadable-record.md): a bad sector in the record stopped every start, despite a good anchor.
- [old-signatures-unchecked](old-signatures-unchecked.md): a node that joined late took a forged request.
- [cut-record-erases-the-anchor](cut-record-erases-the-anchor.md): a cut record made a device that had once been paused erase its good anchor.
- [mined-payout-refuses-no-confirmation](mined-payout-refuses-no-confirmation.md): `confirm-disk` stayed armed on a restored disk, although a mined payout contradicted it.
- [second-rules](../second-rules.md): how new and running networks come under version 2 of the rules, and how the books learn of it.
- [short-memo-deposit](short-memo-deposit.md): a deposit that paid less than its memo named was lost whole.
- [mined-withdrawal-to-the-vault](mined-withdrawal-to-the-vault.md): a withdrawal to the vault that came by gossip or in a block was lost.
- [undoing-was-unchecked](undoing-was-unchecked.md): the check of the supply did not read the values for undoing a block.
- [stops-that-stay](../stops-that-stay.md): three repairs that we built and dropped, and why four other limits have none.
- [lost-keys-freeze-funds](lost-keys-freeze-funds.md): open: lost keys freeze funds, and two cures did more harm.
- [five-lost-devices-end-seals](five-lost-devices-end-seals.md): open: five lost devices end seals, and a smaller quorum let one liar deny a saved withdrawal.
- [rented-hashrate-voids-elections](rented-hashrate-voids-elections.md): open: one rented epoch voids all later elections, and forgetting it broke the bound on theft.
- [old-build-catches-up-for-ever](old-build-catches-up-for-ever.md): a batch could span a change of the rules.
- [amendment-blocks-another](amendment-blocks-another.md): a waiting amendment held every other back for up to a week.
- [lab-reads-two-moments](lab-reads-two-moments.md): the lab failed sound runs, because it read Basalt and the balances after its closing state.
- [slips-that-look-sound](slips-that-look-sound.md): five faults of the wallet that we first left open, since they look like sound use.
- [amount-cut-before-a-number](amount-cut-before-a-number.md): `1,25` before a column of numbers was paid as 1 BTC.
- [all-rows-commented-out](all-rows-commented-out.md): a list whose numbered rows were all commented out was paid.
- [month-in-another-language](month-in-another-language.md): a month in an unknown language hid a rewritten reference.
- [two-machines-one-key](two-machines-one-key.md): another machine bought a watch again, and can still take a lost payment's nonce.
- [stranger-ends-the-wait](stranger-ends-the-wait.md): a stranger's payment ended `wallet deposits --wait`.
- [overstated-heights](overstated-heights.md): heights that one node had overstated stopped a wallet at every node.
- [unchecked-deposit-address](unchecked-deposit-address.md): one command without `--genesis` took a thief's address.
- [strangers-crowd-others-out](strangers-crowd-others-out.md): seven ways to crowd others out, and the cure that we tried for each.
- [wallet-keeps-a-lost-address-to-itself](wallet-keeps-a-lost-address-to-itself.md): the wallet did not tell nodes of an address that they had lost.
- [reprice-skips-the-funds](reprice-skips-the-funds.md): repricing an expired request took another payment's money.
- [list-pays-the-next-column](list-pays-the-next-column.md): a short row was paid its amount in dollars as BTC.
- [statement-drops-its-last-second](statement-drops-its-last-second.md): `--to` left out entries that were dated at that time.
- [reorg-ends-the-walk](reorg-ends-the-walk.md): after a reorg of one block, the wallet showed no address without `--genesis`.
- [list-needs-a-writable-folder](list-needs-a-writable-folder.md): `pay` failed if the key's folder was read-only.
- [list-ignores-a-second-unit](list-ignores-a-second-unit.md): 5 mBTC was read as 5 BTC, and `0.5 1` as 0.51.
- [list-counts-a-newcomer-twice](list-counts-a-newcomer-twice.md): `pay` was refused for lack of money beside other commands.
- [restarted-list-fails-the-wallet](restarted-list-fails-the-wallet.md): a list of requests that started over failed the command.
- [outbid-watch](outbid-watch.md): a watch that the price had overtaken held up its account, and a sponsor.
- [sponsor-forgets](sponsor-forgets.md): a sponsor forgot its addresses at a restart.
- [checks-of-readiness](../checks-of-readiness.md): a route gets a view only together with the checks that it needs.
- [old-election](old-election.md): a node that was cut off showed an election that had closed.
- [cold-device-answers](cold-device-answers.md): a cold device with a separate signer answered clients.
- [no-larkspur-without-basalt](no-larkspur-without-basalt.md): a node without Basalt stopped serving Larkspur too.
- [refused-lookups-stall-lists](refused-lookups-stall-lists.md): a refused lookup of deposits cost the node much and its client nothing.
- [cancelled-request-is-taken](cancelled-request-is-taken.md): a node that was behind called a cancelled request submitted or contested.
- [second-reorg-hides-the-alarm](second-reorg-hides-the-alarm.md): `credit_undone` vanished while a node read a second reorg.
- [reorg-hides-a-deposit-from-its-list](reorg-hides-a-deposit-from-its-list.md): a reorg between two pages hid an account's deposit.
- [long-block-costs-a-peer-nothing](long-block-costs-a-peer-nothing.md): a peer was not charged for the blocks that it made a node read.
- [spoiler-shows-as-signed](spoiler-shows-as-signed.md): a signer that spoiled a session was shown as having signed.
- [reorg-keeps-a-recycles-progress](reorg-keeps-a-recycles-progress.md): a recycle was called done after a reorg had undone its sweeps.
- [waits-by-the-chains-time](waits-by-the-chains-time.md): waits were counted by the chain's time alone.
- [dashboard-after-a-deep-reorg](dashboard-after-a-deep-reorg.md): the dashboard said that all was backed after a deep reorg.
- [unswept-deposit-has-no-delay](unswept-deposit-has-no-delay.md): nothing reported a deposit that could not be swept.
- [clients-misread-a-list-of-deposits](clients-misread-a-list-of-deposits.md): a list of deposits repeated items, failed or ended early.
- [list-starts-over-for-released-clients](list-starts-over-for-released-clients.md): after a reorg, a client of 0.2.0 repeated deposits or ended their list early.
- [deposit-cursor-is-refused](deposit-cursor-is-refused.md): a node refused its own cursor after a reorg and a restart, or after 383 blocks.
- [server-lacks-an-old-block](server-lacks-an-old-block.md): some accounts' deposits stay `not_ready` while Basalt's server lacks a block. This is open for sets from before version 3.
- [pending-goes-back-to-saved](pending-goes-back-to-saved.md): a change of Basalt server can take back `pending`. This is open.
- [copied-goes-back](copied-goes-back.md): `copied` went from true to false at a wiped node.
- [restart-forgets-an-acceptance](restart-forgets-an-acceptance.md): a restart forgot that the operator had accepted a loss.
- [one-node-silences-alerts](one-node-silences-alerts.md): a node that was cut off, or on a false branch, silenced the alerts on elections or on the vault.
- [zero-takes-no-acceptance-back](zero-takes-no-acceptance-back.md): the runbook's way to take an acceptance back did nothing once the loss was zero.
- [backup-revives-an-acceptance](backup-revives-an-acceptance.md): a restored disk accepted a loss again after its operator had taken that back.
- [market-outgrows-the-last-fetch](market-outgrows-the-last-fetch.md): operators had to pay twice if the market outgrew the fourth fetch.
- [lookups-refused-in-a-burst](lookups-refused-in-a-burst.md): starved nodes refused lookups during a burst of deposits, and rightly.
- [reminders-use-up-the-rate-limit](reminders-use-up-the-rate-limit.md): `wallet deposits` failed on its own calls.
- [reorg-between-pages](reorg-between-pages.md): a reorg between two pages hid an account's requests.
- [resumed-stream-keeps-a-dead-txid](resumed-stream-keeps-a-dead-txid.md): a resumed stream never corrected a `paid`.
- [resumed-stream-repeats-payments](resumed-stream-repeats-payments.md): a node that was away during a reorg took too many payouts for undone.
- [metrics-vanish-when-needed](metrics-vanish-when-needed.md): the vault's metrics vanished when their alerts were needed.
- [stopped-chain-raises-no-alert](stopped-chain-raises-no-alert.md): no alert fired when Larkspur's blocks stopped.
- [stalled-deposits-averaged-away](stalled-deposits-averaged-away.md): stalled deposits raised no alert.
- [service-steps-break-the-settings](service-steps-break-the-settings.md): the runbook's steps for a service left settings that did not start.
- [slow-link-never-catches-up](slow-link-never-catches-up.md): a member on a slow link never caught up.
- [followers-use-up-all-slots](followers-use-up-all-slots.md): honest followers used up every peer slot.
- [top-up-cannot-end-reserve-low](top-up-cannot-end-reserve-low.md): `reserve_low` asked for a top-up that could not end it.
- [reorg-blamed-on-a-pin](reorg-blamed-on-a-pin.md): a reorg was blamed on a recipient's pin.
- [halt-for-an-old-reorg](halt-for-an-old-reorg.md): a syncing node halted for a reorg that was long over.
- [memos-around-the-second-rules](memos-around-the-second-rules.md): a deep reorg over the change of rules falsified saved deposits, and the guide promised the new rule too early.
- [stream-ready-without-deposits](stream-ready-without-deposits.md): a stream said `ready` while it left out an account's deposits.
- [restart-drops-the-halt](restart-drops-the-halt.md): a halted node that restarted with too few peers showed no alarm.
- [frozen-books-raise-alerts](frozen-books-raise-alerts.md): one node without Basalt raised false alerts for the whole network.
- [restarts-without-basalt-hide-accounts](restarts-without-basalt-hide-accounts.md): restarting the devices during an outage of Basalt silenced every node.
- [wallet-keeps-a-dropped-watch](wallet-keeps-a-dropped-watch.md): the wallet treated an outbid watch as live after the nodes had dropped it.
- [cancellation-with-both-is-unknown](cancellation-with-both-is-unknown.md): a request was `not_found` after a cancellation that had both a nonce and its reference.
- [sponsor-overspends-at-midnight](sponsor-overspends-at-midnight.md): purchases that waited over midnight did not count against the new day.
- [renewal-is-lost-in-a-reorg](renewal-is-lost-in-a-reorg.md): a block erased an accepted renewal, and a reorg then dropped the request.
- [flapping-link-is-called-a-copy](flapping-link-is-called-a-copy.md): a link that kept being reset raised a false `key_in_use_elsewhere`.
- [far-nodes-never-answer](far-nodes-never-answer.md): far from the devices, a node never answered; that stays open if it is connected to few.
- [documented-steps-fail](documented-steps-fail.md): the rehearsal's last audit, the advice on `baton_lost` and the rebuilding of an old genesis were wrong.
- [suites-starve-the-sweeps](suites-starve-the-sweeps.md): the other suites starved the sweeps of a cluster's test.
- [full-handover-is-not-replaced](full-handover-is-not-replaced.md): a full payout took the baton to a set that had left office.
- [one-device-burns-after-a-deadline](one-device-burns-after-a-deadline.md): after a deadline, one device could burn the daily limit.
- [late-handover-retires-a-skipped-set](late-handover-retires-a-skipped-set.md): a handover that was a week late ended a set's forwarding before it began.
- [sweep-lands-behind-a-handover](sweep-lands-behind-a-handover.md): frequent handovers could keep a swept deposit from ever being credited.
- [stranded-coins](stranded-coins.md): partly open: the reserve's floor and the dust budget leave UTXOs at old addresses.
- [reserve-pays-for-a-jump](reserve-pays-for-a-jump.md): open: the reserve pays for a jump of the market and for strangers' dust.
- [sweeps-by-the-script](sweeps-by-the-script.md): open: with more than six members away, a recycle may need the script.
- [backups-never-see-a-forward](backups-never-see-a-forward.md): on a sped-up network, later devices never stepped in for forwards.
- [wallet-needs-basalt](wallet-needs-basalt.md): without Basalt, the wallet made no request.
- [starved-flood-is-no-flood](starved-flood-is-no-flood.md): on a starved machine, the test of a gossip flood sends too little to be one.
- [stampede-of-derivations](stampede-of-derivations.md): on a busy machine, test nodes gave up sharing a derivation, and a set never took office.
- [lab-takes-a-failure-for-no-committee](lab-takes-a-failure-for-no-committee.md): the lab took a failed last question for the answer that nobody had taken office.
- [cancelled-request-is-called-expiring](cancelled-request-is-called-expiring.md): a node that was behind advised signing a cancelled request again.
- [dust-slows-every-block](dust-slows-every-block.md): a stranger's dust made each Basalt block slow for a node that was catching up.
- [crossing-dials](crossing-dials.md): two nodes that dialled each other at once stayed apart on a slow link.
- [stream-keeps-a-dead-height](stream-keeps-a-dead-height.md): a stream did not report that a reorg had moved a deposit.
- [outflow-alert-is-blind](outflow-alert-is-blind.md): the alert on a large outflow could not fire while the chain's time lagged.
- [lagging-member-feels-censored](lagging-member-feels-censored.md): a member withheld its vote while the chain's time lagged.
- [no-estimate-beats-a-slow-server](no-estimate-beats-a-slow-server.md): a node kept a server with no fee estimate, because its other one was slow.
- [false-branch-blocks-failover](false-branch-blocks-failover.md): after a server had shown a longer false branch, no other could take over.
- [hostile-connector-retires-a-set](hostile-connector-retires-a-set.md): partly open: one device could end the forwarding of a set whose deposits waited.
- [lowered-mark-takes-back-a-deadline](lowered-mark-takes-back-a-deadline.md): a device could lower its Basalt mark under a word that a roll call had counted.
- [last-approver-shortens-the-notice](last-approver-shortens-the-notice.md): a hostile last approver could wait until the chain's time lagged. With a hostile miner this is open.
- [audit-fails-an-honest-emergency](audit-fails-an-honest-emergency.md): the audit demanded a new final block, which an emergency does not make.
- [redeposit-to-an-address-that-is-not-good](redeposit-to-an-address-that-is-not-good.md): `redeposit` locked a payment for another week while seals had stopped.
- [scan-takes-a-thief-for-a-set](scan-takes-a-thief-for-a-set.md): after a theft, every scan at a node that was not ready failed.
- [long-list-never-ends](long-list-never-ends.md): the client started a long list over whenever the rate limit refused a page.
- [status-fails-while-stopping](status-fails-while-stopping.md): `/status` answered 503 between a signal and the end of the process.
- [nil-after-a-forgotten-vote](nil-after-a-forgotten-vote.md): a device that has lost its record can vote nil in a round in which it voted for a block. This is open.
- [saved-deposit-is-not-final](saved-deposit-is-not-final.md): a deposit whose credit is sealed before its sighting is `saved` and not `final`. This is open for sets from before version 3.
- [stream-misses-a-confirmed-payout](stream-misses-a-confirmed-payout.md): a node that had missed the newest undone payout did not correct the confirmed ones before it.
- [stream-repeats-for-an-old-reorg](stream-repeats-for-an-old-reorg.md): a stream that moved to another node repeated payments for a reorg from before it began.
- [network-begins-before-its-start](network-begins-before-its-start.md): nodes that were started over 10 s before `start_ms` began the chain at once.
- [stream-keeps-an-undone-loss](stream-keeps-an-undone-loss.md): a stream did not report that a deep reorg had undone a final `lost`.
- [early-deposit-names-the-handover](early-deposit-names-the-handover.md): a deposit that is mined ahead of its handover shows that block's height. This is open.
- [first-release-forgets-a-payment](first-release-forgets-a-payment.md): a final deposit of 0.1.0 can have null fields that are filled in later. This is open.
- [wait-reports-any-saved-deposit](wait-reports-any-saved-deposit.md): of deposits that were saved at once, the wait reported the one with the least txid.
- [pruning-hides-a-cancellation](pruning-hides-a-cancellation.md): a node that prunes hid a cancellation that it had kept.
- [late-after-a-deep-reorg](late-after-a-deep-reorg.md): five new seeds ended with deposits or a sweep left over, for four causes.

## Fixed or found since release 0.4.0

- [bare-counts-keep-a-dead-txid](bare-counts-keep-a-dead-txid.md): a stream that resumed from bare counts kept a dead txid.
- [checks-that-one-road-lacked](checks-that-one-road-lacked.md): a list could not be cancelled with its own money, and signed rows over a spender's limit.
- [child-with-two-parents](child-with-two-parents.md): a child with two parents stopped all payouts at Bitcoin Core 30.
- [dashboard-mixes-a-forwards-deposits](dashboard-mixes-a-forwards-deposits.md): the dashboard mixed up the deposits of one forward.
- [delays-were-guessed](delays-were-guessed.md): the status named the wrong cause, or none.
- [documents-deny-what-a-pruning-node-says](documents-deny-what-a-pruning-node-says.md): the documents denied three things that a pruning node does.
- [drained-baton](drained-baton.md): a drained baton stopped payouts that the reserve could pay for.
- [example-outbids-itself](example-outbids-itself.md): the example exchange bid against its own backlog.
- [failed-read-of-a-snapshot](failed-read-of-a-snapshot.md): a failed read of a snapshot was taken for its absence.
- [first-rules-lose-a-withdrawal](first-rules-lose-a-withdrawal.md): under the first rules, a withdrawal to the vault was saved and lost.
- [floors-close-the-emergency-path](floors-close-the-emergency-path.md): with floors, the founding devices closed the emergency path.
- [followers-are-silent-after-a-power-cut](followers-are-silent-after-a-power-cut.md): followers raised no alarm while both layers waited for their operators.
- [forced-override-stops-seals](forced-override-stops-seals.md): the override that the status named stopped seals for good.
- [forward-between-pages](forward-between-pages.md): a forward between two pages hid a deposit.
- [forwarded-deposit-is-never-late](forwarded-deposit-is-never-late.md): a forwarded deposit that nobody swept was never called late.
- [four-small-faults-of-the-wallet](four-small-faults-of-the-wallet.md): four small faults of the wallet.
- [full-blocks-after-a-handover](full-blocks-after-a-handover.md): full blocks stopped the queue after a handover.
- [full-disk-ends-joining](full-disk-ends-joining.md): a disk that was full for a moment ended joining for good.
- [going-back-spoils-snapshots](going-back-spoils-snapshots.md): going back to release 0.3.0 across a reorg spoilt later snapshots.
- [idle-price-raises-the-next-bid](idle-price-raises-the-next-bid.md): a price that was no longer needed made the next payout bid four times the market.
- [joined-node-calls-deposits-stolen](joined-node-calls-deposits-stolen.md): a node that had joined called honest deposits stolen.
- [joining-forgets-an-override](joining-forgets-an-override.md): a node that joined by snapshot forgot a waiting override.
- [lagging-chain-doubles-a-spenders-limit](lagging-chain-doubles-a-spenders-limit.md): while the chain's time catches up, a spender could take twice its daily limit. With a hostile miner this is open.
- [late-handover-stops-pruning-nodes](late-handover-stops-pruning-nodes.md): a late handover stopped every node whose Basalt server pruned.
- [late-start-gives-addresses-no-time](late-start-gives-addresses-no-time.md): after a late start, every address was good for no time.
- [leads-about-lists-and-the-outbox](leads-about-lists-and-the-outbox.md): five leads about lists and the outbox.
- [limit-is-not-what-was-shown](limit-is-not-what-was-shown.md): a spender's limit was not what its owner was shown.
- [list-pays-mbtc-as-btc](list-pays-mbtc-as-btc.md): a column of mBTC was paid as BTC.
- [lying-node-fails-an-honest-vault](lying-node-fails-an-honest-vault.md): a lying node made the audit accuse an honest vault, or run for ever.
- [member-with-five-keys-has-no-anchor](member-with-five-keys-has-no-anchor.md): a member with five keys was in doubt after every restart.
- [new-pays-twice-or-not-at-all](new-pays-twice-or-not-at-all.md): `--new` paid twice on two machines, and dropped a payment on one.
- [no-join-in-an-emergency](no-join-in-an-emergency.md): once an emergency payout was buried, no node could join.
- [no-join-without-a-recent-payout](no-join-without-a-recent-payout.md): after five epochs without a payout, nobody could join.
- [node-does-not-seek-an-archive](node-does-not-seek-an-archive.md): a node that needed old blocks did not look for a peer that had them.
- [node-stranded-behind-its-signer](node-stranded-behind-its-signer.md): a node was stranded behind its own signer, once that had joined.
- [nodes-word-is-called-proved](nodes-word-is-called-proved.md): a node's or a server's word reached "proved".
- [old-txid-makes-a-pruning-node-unready](old-txid-makes-a-pruning-node-unready.md): any client could take a pruning node out of `/readyz`.
- [older-networks-trusted-their-server](older-networks-trusted-their-server.md): a false Basalt server emptied a vault that release 0.3.0 founded.
- [one-cursor-stalls-the-port](one-cursor-stalls-the-port.md): one event id stalled a node's public port.
- [one-get-ends-a-node](one-get-ends-a-node.md): one GET ended any node that had the index.
- [owner-is-told-to-wait-for-a-stalled-spend](owner-is-told-to-wait-for-a-stalled-spend.md): an owner was told to wait for a spend that no block would mine.
- [pause-ends-at-a-restart](pause-ends-at-a-restart.md): a pause that was ordered on a slow clock ended at the next restart.
- [pause-of-a-stopped-signer-is-lost](pause-of-a-stopped-signer-is-lost.md): the pause of a stopped signer was lost with its disk, or ignored by an older release.
- [pin-above-the-cap](pin-above-the-cap.md): above the cap, a pin outlasted a full reserve.
- [pool-without-a-rig-never-votes](pool-without-a-rig-never-votes.md): a pool that followed the guide never voted to lower the usual rate.
- [power-cut-hides-the-loss](power-cut-hides-the-loss.md): a power cut hid the loss of a deep reorg.
- [pruning-device-is-never-vouched-for](pruning-device-is-never-vouched-for.md): a device that prunes, with an old record, was never vouched for.
- [pruning-node-starts-over-for-good](pruning-node-starts-over-for-good.md): a pruning node threw its books away over one lost block.
- [queue-crawls-in-a-paused-recycle](queue-crawls-in-a-paused-recycle.md): the queue crawled while a recycle was paused.
- [rate-limit-locks-a-node-out](rate-limit-locks-a-node-out.md): one rate limit at a proxy locked a node out of Basalt.
- [rebooted-device-keeps-a-false-mark](rebooted-device-keeps-a-false-mark.md): a rebooted device kept a false Basalt height.
- [recovery-seal-of-a-hidden-seals-block](recovery-seal-of-a-hidden-seals-block.md): a device with a hidden seal refused the recovery seal of the same block.
- [refusals-strand-sharing-deposits](refusals-strand-sharing-deposits.md): after a spell of failed broadcasts, deposits that must share a forward got none.
- [relay-ignores-the-rules-of-the-api](relay-ignores-the-rules-of-the-api.md): a relay ignored `Larkspur-Seen` and unknown parameters.
- [remined-deposit-is-unsaved](remined-deposit-is-unsaved.md): a node that prunes showed a saved deposit as unsaved.
- [remote-node-shows-a-thiefs-address](remote-node-shows-a-thiefs-address.md): a remote node could show a thief's deposit address.
- [replaced-payment-credits-twice](replaced-payment-credits-twice.md): a payment that was replaced in a deep reorg credited its customer twice.
- [rerun-doubles-a-lists-fees](rerun-doubles-a-lists-fees.md): each rerun of a long list doubled its fees.
- [returning-device-silences-every-node](returning-device-silences-every-node.md): one device that booted silenced every node.
- [rounded-list-is-paid](rounded-list-is-paid.md): a script paid a list that a spreadsheet had rounded.
- [sealed-fees-cannot-be-spent](sealed-fees-cannot-be-spent.md): sealed fees could not end an empty reserve.
- [search-misses-a-deposit](search-misses-a-deposit.md): a search by the depositor's txid found nothing.
- [second-upgrade-waits-for-a-block](second-upgrade-waits-for-a-block.md): a node that was upgraded a second time waited for a Basalt block.
- [shifted-reference](shifted-reference.md): a cell that moved into the reference's place paid its row again.
- [spender-floods-for-free](spender-floods-for-free.md): an account could flood the mempool through a spender that it then revoked.
- [spender-without-its-account](spender-without-its-account.md): a spender without `--account` paid again, or cancelled nothing.
- [sponsor-buys-recorded-watches](sponsor-buys-recorded-watches.md): a sponsor bought watches that blocks already recorded.
- [stale-forward-blocks-reclaims](stale-forward-blocks-reclaims.md): a forward that the market has left behind keeps its deposits from being reclaimed. This is open.
- [stream-misses-a-saved-deposit](stream-misses-a-saved-deposit.md): a stream never reported a saved deposit.
- [sweeps-follow-a-spike](sweeps-follow-a-spike.md): sweeps that nobody waited for followed a spike past the cap.
- [twin-references](twin-references.md): another spelling of a used reference was paid, or cancelled in its place.
- [twin-seatings-split-the-snapshots](twin-seatings-split-the-snapshots.md): honest nodes made different snapshots.
- [twin-seatings-stop-a-quorum](twin-seatings-stop-a-quorum.md): two recovery seals that seated one set stopped a bare quorum.
- [two-slow-servers-stall-a-node](two-slow-servers-stall-a-node.md): with two slow servers, a node never finished a block.
- [undone-posting-strands-deposits](undone-posting-strands-deposits.md): a deep reorg that undid the posting of version 3 stranded the deposits that would have ended the halt.
- [unpruned-node-omits-deposits](unpruned-node-omits-deposits.md): a node that had stopped pruning left deposits out of its lists.
- [wait-takes-a-customers-deposit](wait-takes-a-customers-deposit.md): the wait for an amount succeeded on somebody else's deposit.
- [waiting-calls-stall-other-routes](waiting-calls-stall-other-routes.md): refused calls about deposits stalled a node's other routes.
- [waiver-drops-a-saved-withdrawal](waiver-drops-a-saved-withdrawal.md): an override that waives the members can drop a saved withdrawal. This is open.
- [wallet-shows-an-address-that-one-disk-holds](wallet-shows-an-address-that-one-disk-holds.md): the wallet showed an address that one disk could lose.
- [wiped-node-denies-a-reclaimable-payment](wiped-node-denies-a-reclaimable-payment.md): a wiped node denied a payment just when it could be reclaimed.
- [wipes-in-turn-destroy-the-old-blocks](wipes-in-turn-destroy-the-old-blocks.md): wiping nodes in turn destroyed the last copy of the old blocks.
- [members-that-could-not-be-asked](members-that-could-not-be-asked.md): two ways in which a sound member could fail to vouch.
- [wiped-node-lacks-a-repeated-credit](wiped-node-lacks-a-repeated-credit.md): a wiped node's feed lacked a repeated credit.
- [second-line-ends-basalt](second-line-ends-basalt.md): a second line of greeting ended the simulated Basalt.
- [forward-waits-for-itself](forward-waits-for-itself.md): a forward waited for itself to move the one behind it.
- [informed-founder-never-founds](informed-founder-never-founds.md): a founder that was informed after a deadline never became warm.
- [override-beside-a-copy](override-beside-a-copy.md): an override beside a running copy of the key was lost if its seal came late.
- [waiting-requests-stall-a-returning-quorum](waiting-requests-stall-a-returning-quorum.md): waiting requests kept a returning quorum from paying.
- [catching-up-takes-the-square-of-the-outage](catching-up-takes-the-square-of-the-outage.md): a quorum's return took time in the square of its absence.
- [few-withdrawals-wait-for-more](few-withdrawals-wait-for-more.md): late in a long gap, a few withdrawals waited for more before they joined the payout.
- [older-sets-undone-credit-stays-in-the-feed](older-sets-undone-credit-stays-in-the-feed.md): the feed did not take back an older set's undone credit.
- [stream-spends-its-clients-calls](stream-spends-its-clients-calls.md): a stream of deposits got its client's calls refused.
- [stale-forward-holds-the-only-connector](stale-forward-holds-the-only-connector.md): before version 3, a stale forward held a set's only connector for good.
- [slow-link-rests-every-peer](slow-link-rests-every-peer.md): on a slow link a joining node rested every peer.
- [amendment-refills-the-limit](amendment-refills-the-limit.md): each amendment of the daily limit let the reserve lose one limit more.
- [audit-passes-on-the-devices-word](audit-passes-on-the-devices-word.md): the audit's exit code 0 claimed more than it had checked.
- [forced-as-a-device-returns](forced-as-a-device-returns.md): an override that was forced just as a missing device returned stopped seals.
- [halted-payout-takes-the-allowance](halted-payout-takes-the-allowance.md): in a halt, one device could take the whole allowance.
- [held-payment-stays-lost](held-payment-stays-lost.md): a held payment that had made way for a thief's stayed lost.
- [hot-key-lies-for-a-day](hot-key-lies-for-a-day.md): a copied hot key lied for a day.
- [joined-node-denies-a-retired-address](joined-node-denies-a-retired-address.md): a joined node said `not_found` of a retired set's address.
- [lab-is-blind-after-the-devices-die](lab-is-blind-after-the-devices-die.md): the lab was blind for eight seconds after the devices had died.
- [late-seatings-fail-the-audit](late-seatings-fail-the-audit.md): two seatings that came late made the audit fail an honest vault.
- [long-rival-raises-no-alarm](long-rival-raises-no-alarm.md): a node whose seal an emergency payout contradicted raised no alarm.
- [lossy-link-never-gets-old-blocks](lossy-link-never-gets-old-blocks.md): over a lossy link, a node joined and never got its old blocks.
- [old-build-joins-by-new-rules](old-build-joins-by-new-rules.md): a build that joined under rules which it did not know kept false books.
- [recipient-burns-the-reserve](recipient-burns-the-reserve.md): one recipient could burn the reserve with pins that cost it nothing.
- [redeposit-hides-what-it-leaves](redeposit-hides-what-it-leaves.md): `redeposit` succeeded although it had left payments behind.
- [reorg-adds-to-a-jump](reorg-adds-to-a-jump.md): a shallow reorg adds to what a jump of the market costs the reserve.
- [resumed-stream-misses-a-deposit](resumed-stream-misses-a-deposit.md): a resumed stream never reported a deposit that was saved while it caught up.
- [returning-key-vouches-from-old-tips](returning-key-vouches-from-old-tips.md): a member whose key came back from a standby vouched from old tips.
- [slow-keys-finish-void-work](slow-keys-finish-void-work.md): slow keys finished a payout that a block had made void.
- [stale-forward-blocks-a-reclaim](stale-forward-blocks-a-reclaim.md): a stale forward kept its deposits from being reclaimed.
- [stop-blocks-new-rules](stop-blocks-new-rules.md): a stop of payouts that outlasted an election blocked all new rules.
- [stored-blocks-escape-the-signature](stored-blocks-escape-the-signature.md): `basalt.signed_blocks` took the stored blocks on trust.
- [stores-of-0.2.0-lost-three-repairs](stores-of-0.2.0-lost-three-repairs.md): a store straight from release 0.2.0 lacked three repairs.
- [strangers-draw-blocks-without-bound](strangers-draw-blocks-without-bound.md): strangers could draw blocks without any bound on all together.
- [stuck-peer-hides-the-last-copy](stuck-peer-hides-the-last-copy.md): a halted peer hid the last copy of the old blocks.
- [true-mark-is-lowered](true-mark-is-lowered.md): a device went on below a true Basalt height that it had stated.
- [two-refused-deposits](two-refused-deposits.md): two refused deposits got the others blamed in turn.
- [undone-deposit-is-left-in-silence](undone-deposit-is-left-in-silence.md): the wallet did not know of an undone deposit that lay at its address.
- [floors-on-dead-offers](floors-on-dead-offers.md): warm devices took floors on the offers of devices that had died.
- [redial-waits-for-a-dead-handshake](redial-waits-for-a-dead-handshake.md): after a loss of power, a member waited out a dead handshake.
