# The journal

One file for each design decision: the problem, the options with their numbers, and what went wrong. An entry was written
when its decision was made, so its figures belong to the code of that day. [docs/](../docs) says how things are now.

The testers, reviewers and readers in these entries were models. "Independent" means that one had not written what it checked, and is no outside audit.

The index lists the [design decisions](#design-decisions) first, then [the testing](#finding-out-whether-it-works), and last [the bugs](#bugs).
[prototypes/](prototypes) has the code of designs that lost and of staged attacks, as patches.

## Design decisions

### Payouts and the vault

- [exactly-once](exactly-once.md): the baton, and proposals that are recipes. Start here.
- [coinbases](coinbases.md): deposits that cannot be spent for 100 blocks, beside signers that do not know it.
- [spikes](spikes.md): paying past the fee cap and under 1 sat/vB, and a smaller daily limit that lost.
- [refusals](refusals.md): what a coordinator does when Basalt refuses a transaction.
- [vault-script](vault-script.md): the weighted script and its timelock.
- [aggregate-keys](aggregate-keys.md): which quorums get a MuSig2 key, and a small tree against the full one.
- [deriving-addresses](deriving-addresses.md): which addresses a node derives, when, and why a set is seated only once its address is derived.
- [sessions](sessions.md): signing with those keys in two rounds, and payouts by them against payouts by the script.
- [batching](batching.md): replacing the pending payout, against chaining a new one.
- [coordination](coordination.md): one device goes first, and the others step in.
- [hostile-hour](hostile-hour.md): making the next block beside a hostile minority.
- [peak-hours](peak-hours.md): keeping up with the ideal payer at 10,000 and 25,000 an hour.
- [stepping-in](stepping-in.md): backups that step in for nothing, and why some seeds of those hours still miss.
- [signing-wait](signing-wait.md): each step from a block to its payout, timed.
- [where-the-time-goes](where-the-time-goes.md): the same steps on 36 machines, beside their limits, and what gives way under more load.
- [three-sites](three-sites.md): where the slowest signatures came from over long links, and blocks without witnesses.
- [recycle](recycle.md): what moving 8,000 coins costs, and how to tell.
- [funding-ahead](funding-ahead.md): funding the next sweeps while the last are being mined.
- [rising-recycle](rising-recycle.md): keeping blocks full of sweeps while the market rises.
- [consolidation](consolidation.md): merging small UTXOs while the key path is available.
- [recycle-follows-changes](recycle-follows-changes.md): a recycle whose work follows what changed.
- [emergency](emergency.md): paying after the deadline, when nothing can be sealed.

### Fees

- [fee-limit](fee-limit.md): fee outputs, one pending payout and a daily limit, in place of rules that signers had to remember.
- [prices](prices.md): fees that follow the market, and what a reorg of a price does.
- [request-fees](request-fees.md): what a request pays, floods that pay, and repricing.
- [reserve-floor](reserve-floor.md): sharing the reserve between sweeps and payouts.
- [planner-order](planner-order.md): what a payout does first, and signers that upgrade at different times.
- [stuck](stuck.md): paying again for a transaction that will never be mined.
- [stormy-backlog](stormy-backlog.md): why payouts in a backlog paid far over the market, and a ceiling on what a replacement may add to the rate.
- [parallel-batons](parallel-batons.md): why one baton stays, although it orders only 2,940 payments in a block.
- [pins](pins.md): mining by chunks, and an allowance that grows with the blocks missed.
- [dust](dust.md): how the reserve pays for sweeping coins that are worth less than their inputs.

### Deposits

- [deposits](deposits.md): a log that Basalt alone determines.
- [memo](memo.md): why a deposit's memo names amounts, and is backed by one output.
- [forwards](forwards.md): an address for each account, and a connector that ends every withheld forward.
- [named-payments](named-payments.md): a memo that makes each credit say whose it is, in a third less space, and why it cannot split a network.
- [aged-deposits](aged-deposits.md): forwarding a payment that its owner can reclaim, at no risk to the others.
- [spare-connectors](spare-connectors.md): a way round a forward that the market has left behind.
- [lasting-connectors](lasting-connectors.md): four connectors for each set in place of spares, and raising a forward whatever the estimates say.
- [burst-of-deposits](burst-of-deposits.md): what held a burst to 500 deposits a block, and how a large block is read in parts.
- [joint-forwards-outside-halts](joint-forwards-outside-halts.md): an older set's deposits can go by the baton's connector, in turns.
- [deposits-in-the-log](deposits-in-the-log.md): watches and sightings in blocks, in place of a second replication protocol.
- [log-of-credits](log-of-credits.md): a deposit is final when its credit is sealed, and what older sets still need.
- [whose-deposit](whose-deposit.md): why a customer follows from the sealed blocks and a txid alone.
- [customer-numbers](customer-numbers.md): one account for a million customers.
- [rescan](rescan.md): why the books keep nothing for strangers, and read the last blocks again at a handover.
- [recovery](recovery.md): going on after a deep reorg has undone credits.

### The chain

- [seal](seal.md): agreeing on a block at depth 12.
- [election](election.md): how the devices could steal the vault, the three locks against it, and why a slow election is now void by a rule of the chain.
- [replacing-devices](replacing-devices.md): who approves a new device, and why signers and not blocks keep it to one seat at a time.
- [references](references.md): each reference once, by a rule of the chain.
- [upgrade](upgrade.md): changing the rules of a network that is running.
- [amendments](amendments.md): both layers change the fee settings and the rules, and stragglers stop.
- [list-of-references](list-of-references.md): 183 million references in one list that never changes, and a local index.
- [tree-or-snapshot](tree-or-snapshot.md): an authenticated tree in each block, measured against a digest once an epoch.
- [replay-speed](replay-speed.md): busy histories, what a replay costs now, and why it misses its target.
- [snapshots](snapshots.md): both layers sign the state once an epoch, so that no block waits for a digest.
- [proofs-of-balances](proofs-of-balances.md): what an account held at the last snapshot, from genesis and one Basalt block.
- [rolling-upgrades](rolling-upgrades.md): one value for the rules, an envelope that old builds skip, and amendments that wait for every quorum.
- [attack-the-upgrade-and-the-override](attack-the-upgrade-and-the-override.md): an independent attempt on both, by reading and on mixed networks of real processes.
- [supply](supply.md): a check, apart from the executor, that no block mints.
- [lottery](lottery.md): what stands in for proof of work.
- [storage](storage.md): the chain's state, in memory and on disk.

### A node

- [checking-headers](checking-headers.md): signed Basalt blocks, and why the books check a branch before they leave their own.
- [attacking-the-headers](attacking-the-headers.md): an independent test of the header checks, and why a winner is remembered by its work.
- [anchor](anchor.md): a device that cannot be misled by its disk.
- [founding](founding.md): a mark that a service can use, and why no rule founds a network after every machine has rebooted.
- [needs](needs.md): one test of readiness, and the answers that need no seal.
- [override-names-a-block](override-names-a-block.md): why a hash alone does not make the override safe, and what does.
- [members-vouch](members-vouch.md): the rule by which rebooted devices go on with no operator, and the model that refuted its first design.
- [building-the-vouch](building-the-vouch.md): what that rule left open, what the tests found, and how soon payments resume.
- [attack-the-vouch](attack-the-vouch.md): an independent test of that recovery, in which one device could stop a sound quorum.
- [attack-power-cuts](attack-power-cuts.md): an independent test of it on real processes, which found a second first seal and a tip that was never dropped.
- [catching-up](catching-up.md): when a node may vote, sign and answer.
- [freshness-in-the-replica](freshness-in-the-replica.md): one mechanism decides when a node may answer.
- [gossip](gossip.md): peers, gossip and direct messages.
- [surrounded](surrounded.md): producers keep peers that the federation does not control.
- [anonymous-members](anonymous-members.md): members that keep their addresses from the devices.
- [connection-limits](connection-limits.md): one budget for each port, and eviction instead of refusal.
- [capacity](capacity.md): floods, memory and the ceiling.
- [overload](overload.md): more requests than a machine can check, and why seals go on.
- [serving](serving.md): more users at one node.
- [hard-hours-cpu](hard-hours-cpu.md): where the hard hour's CPU time goes, quicker derivations that lost, and why half of it is out of reach.
- [network-costs](network-costs.md): what idle devices, eager readers and full mempools cost.
- [libp2p-057](libp2p-057.md): a newer gossipsub beside nodes that ban its greeting, and which workarounds went.
- [serving-second-round](serving-second-round.md): profiles of reads, signed requests and floods, and what each repair gained.
- [serving-third-round](serving-third-round.md): the pace of roll calls, a device that hangs, and why signatures are not checked in batches.
- [serving-fourth-round](serving-fourth-round.md): a stall of long answers, why mimalloc and LTO stay out, and why three speed targets are missed.
- [slow-devices](slow-devices.md): devices that take as long as hardware, and the hot key.
- [attack-amendments-and-the-signer](attack-amendments-and-the-signer.md): an independent attempt on amendments, the separate signer, the record's commit and the pause.
- [posing-as-basalt](posing-as-basalt.md): what a lying Basalt server can get signed, why the signer asks who runs it, and the memory that a hacked node can use.
- [signer-process](signer-process.md): the keys in a process with no listener, where to cut a node in two, and the pause.
- [relay](relay.md): a signer's node with no replica and no store, and the questions that it may ask.
- [keys-apart-by-default](keys-apart-by-default.md): why a node refuses signing keys unless it has a signer.
- [disk](disk.md): quick syncs, and no wrong answer from a damaged file.
- [segments](segments.md): a store for five years, in sorted files that never change.
- [replaying-history](replaying-history.md): which signatures a new node may skip, and what else made catching up slow.
- [joining](joining.md): a snapshot that Basalt vouches for, and a race with the replay in place of a timeout.
- [attack-joining](attack-joining.md): an independent test of joining by snapshot, after which a healed partition came back.
- [pruning](pruning.md): keep what a node would hold that joined two weeks ago, and leave the rest out of one merge.
- [attack-pruning](attack-pruning.md): the node held, but the wallet called an old cancellation too late and told a list to correct a paid row.
- [history](history.md): what a long history costs, what only seemed to, and how we wrote a year of it.
- [five-years-measured](five-years-measured.md): a whole join, replays and audits at two ages, and what keeps the last two from their targets.
- [auditing-snapshots](auditing-snapshots.md): how the audit finds each root without reading Basalt again.
- [audit-in-constant-memory](audit-in-constant-memory.md): an audit on disk, which goes on from the last one.
- [versions](versions.md): an upgrade must not look like a damaged disk or a forger.

### Operators

- [seats-need-a-signer](seats-need-a-signer.md): why only enrolled keys win, what that does to the bounds on theft, what a pool sees, and its standby.
- [attack-seats](attack-seats.md): an independent test of enrolments, in which holders could fake silent winners and stay in office.
- [who-can-sign](who-can-sign.md): how a device learns which signers cannot sign and why, also beside release 0.3.0, and that elections go unseated.
- [daemon](daemon.md): a signer's binary with no attack code in it, and a credential for every control.
- [five-crates-for-custody](five-crates-for-custody.md): where the books, the policy, signing and the search for deposits were cut apart.
- [operators](operators.md): a port for health checks, a node's role, names for the devices, and what following the runbook found.
- [bitcoin-core](bitcoin-core.md): what a node assumes about its server, and how it checks that.
- [basalt-failover](basalt-failover.md): several Basalt servers for one node.
- [failed-calls](failed-calls.md): one place that notes every failed call to Basalt.
- [genesis-units](genesis-units.md): refusing a genesis in the wrong units.
- [naming-the-cause](naming-the-cause.md): saying why something waits.
- [who-signs](who-signs.md): showing who signs, and how far a recycle is.

### The API and the wallet

- [cursors](cursors.md): an event's id names its branch of Basalt by a locator of payouts.
- [api](api.md): answers that stay true.
- [final-answers](final-answers.md): when a request is dead, and signing again is safe.
- [client-mistakes](client-mistakes.md): ways in which a careful client still paid twice, never, or to the vault.
- [search-index](search-index.md): an optional index that never has to undo anything.
- [paying-by-name](paying-by-name.md): which of the clients' guards the rule on references replaced.
- [one-place-for-a-payments-fate](one-place-for-a-payments-fate.md): what became of a payment, from the outbox and the node together.
- [spenders](spenders.md): an account's key stays offline, what a daily limit bounds, and why a thief cannot hold up its own revocation.
- [attack-spenders](attack-spenders.md): an independent test of them, in which a rerun paid twice and bought revocations kept a real one out.
- [one-way-to-pay-once](one-way-to-pay-once.md): every payment has a reference, and the outbox is one file under one lock.
- [paying-a-list](paying-a-list.md): lists, cold keys and statements.
- [long-statements](long-statements.md): a history is read from a snapshot, and so may cost less.
- [reading-a-list](reading-a-list.md): a control total and a rule for references, in place of guesses.
- [finding-rewritten-references](finding-rewritten-references.md): how release 0.3.0 found a row that a spreadsheet had respelled.
- [openapi](openapi.md): a document that generators and validators can use.
- [dashboard-for-pools](dashboard-for-pools.md): the whole election on the dashboard, and cards that wait one by one.
- [account-page](account-page.md): the dashboard's account page and search.
- [receipts](receipts.md): proving a payment, and checking a deposit address, without trusting a node.
- [checks-on-spending](checks-on-spending.md): one check before every spend.
- [errors-are-not-absence](errors-are-not-absence.md): a look that failed must not read as "there is none".
- [pasted-input](pasted-input.md): input as people paste and save it.
- [checksums](checksums.md): accounts and key files that a typo cannot turn into others.
- [backup](backup.md): why the 24 words encode the key, and not a seed.

## Finding out whether it works

- [basalt](basalt.md): keeping the simulated Bitcoin out of the measurement.
- [lab](lab.md), [stories](stories.md) and [several-machines](several-machines.md): faults on real processes.
- [lab-for-unattended-years](lab-for-unattended-years.md): upgrades, coinbases and dropped deposits in the lab, and checking a large vault.
- [power-loss-and-regions](power-loss-and-regions.md): the two questions that took separate machines.
- [checker](checker.md): a judge that shares no code with the system.
- [oracle](oracle.md): one check of the promises for the lab and the simulation.
- [simulation](simulation.md), [model](model.md) and [fuzzing](fuzzing.md): the rare orderings and the odd inputs.
- [mutants](mutants.md): what the tests missed when the rules were broken on purpose.
- [seeing-tests-fail](seeing-tests-fail.md): taking fixes out again, for the tests that nobody had seen fail.
- [limits-are-bugs](limits-are-bugs.md): the known limits that had no expected failure.
- [hostile-parties](hostile-parties.md): attacks that can succeed.
- [ideal-payer](ideal-payer.md): judging a run against the best that its blocks allowed.
- [tests-that-failed-by-chance](tests-that-failed-by-chance.md): three races in the product, and how we made them show.
- [seed-2101909](seed-2101909.md): a payout for a seal that a power cut took from every disk.
- [seed-82](seed-82.md): a sweep that never reached the emergency leaf.
- [baseline](baseline.md): the first version that did the whole job.
- [final-figures](final-figures.md) and [earlier-figures](earlier-figures.md): every run behind the published figures, and those of older commits.
- [stress-beside-0.3.0](stress-beside-0.3.0.md): the recycle, its fees, a stormy backlog, the hard hour and a burst of deposits, on a quiet machine.
- [first-block-luck](first-block-luck.md): whether the hard hour had regressed, a wrong label, and bursts of requests.
- [long-runs](long-runs.md): the results of the longest test runs.
- [final-checks](final-checks.md): every fault scenario and a thousand nodes on the final code, and the five failures before that.
- [final-fuzzing](final-fuzzing.md): attacks on the last repairs, the last fuzz targets, and the oracle's check of the cap.
- [last-review](last-review.md): three faults that reading found in the last changes.
- [promise-check](promise-check.md): every run of the outside check of the promises.
- [judge-passes-too-easily](judge-passes-too-easily.md): how that check could pass without having tried, and once accused a true answer.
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

## Bugs

The threat model's [open risks](../docs/security.md#open-risks) are the ones that remain.

- [bugs](bugs.md): what tests, runs and reading found.
- [seed-2004753](seed-2004753.md): a handover that no longer fitted in a transaction, and listing the skipped sets in parts.
- [cost-of-the-fixes](cost-of-the-fixes.md): what the fixes since c5b4744 cost in availability, formats and speed.

### Reproduced by the reviews of c5b4744

- [Bug 1](bug-01-stale-basalt-server.md): a node trusted a Basalt server that was behind.
- [Bug 2](bug-02-empty-disks.md): devices with empty disks voted and vouched as if they had signed nothing.
- [Bug 3](bug-03-old-disks.md): devices with old disks denied and undid seals.
- [Bug 4](bug-04-damaged-log.md): damage to the store's log silently dropped synced rows.
- [Bug 5](bug-05-wallet-pays-twice.md): the wallet paid twice when it was run again.
- [Bug 6](bug-06-replaced-key-file.md): after the key file was replaced, `cancel` lied and `reprice` paid twice.
- [Bug 7](bug-07-example-client.md): the example client credited deposits again, and paid a corrected retry twice.
- [Bug 8](bug-08-lost-on-a-losing-fork.md): a withdrawal that was 12 deep on a losing fork could vanish.
- [Bug 9](bug-09-depth-12-on-both-sides.md): both sides of a split reported depth 12.
- [Bug 10](bug-10-gathering-burns-the-reserve.md): honest coordinators burnt the reserve on a withdrawal that they then could not pay.
- [Bug 11](bug-11-new-deposit-called-saved.md): a deposit with one confirmation was called saved.
- [Bug 12](bug-12-another-accounts-deposit.md): the wallet showed another account's deposit as the user's own.
- [Bug 13](bug-13-retracted-approval.md): an old disk restored a retracted approval.
- [Bug 14](bug-14-quorums-overlap.md): genesis accepted quorums that need not overlap.
- [Bug 15](bug-15-large-first-committee.md): a large first committee stranded the opening funds.
- [Bug 16](bug-16-settings-that-freeze.md): genesis accepted limits under which nothing is ever paid.
- [Bug 17](bug-17-panics-from-the-wire.md): a few bytes from the network panicked a connection's task.
- [Bug 18](bug-18-gossip-memory.md): gossip exhausted a node's memory.
- [Bug 19](bug-19-dropped-connections.md): a dropped connection stayed open while the other end did not read.
- [Bug 20](bug-20-receive-window.md): one peer could get a receive window of hundreds of MiB.
- [Bug 21](bug-21-strangers-gossip.md): strangers' gossip had no limit in total.
- [Bug 22](bug-22-member-kept-out.md): strangers could keep a member from reconnecting.
- [Bug 23](bug-23-held-on-a-fork.md): a miner's twins held a node on a fork if no signer was its peer.
- [Bug 24](bug-24-forks-fill-the-disk.md): a miner could fill a cut-off node's disk.
- [Bug 25](bug-25-member-revealed.md): a member's public port said which member it is.
- [Bug 26](bug-26-own-precommit.md): a device vouched for its chain while its own precommit was open.
- [Bug 27](bug-27-just-cut-off.md): a node that had just been cut off denied what another had called saved.
- [Bug 28](bug-28-strangers-lease.md): a stranger with no key kept a node answering from the past.
- [Bug 29](bug-29-wiped-node-denies-deposit.md): a node with an empty disk denied a deposit that it had called saved.
- [Bug 30](bug-30-seen-is-lost.md): `Larkspur-Seen` was lost between runs of the wallet, and after an event.
- [Bug 31](bug-31-payments-hide-a-deposit.md): a thousand later payments hid a deposit.
- [Bug 32](bug-32-saved-deposit-after-recovery.md): after a recovery a saved deposit was not found.
- [Bug 33](bug-33-theft-shown-as-reclaim.md): a stolen deposit was shown as reclaimed.
- [Bug 34](bug-34-audit-passes-thefts.md): `larkspur audit` passed thefts.
- [Bug 35](bug-35-audit-accuses-honest-signers.md): `larkspur audit` accused honest signers.
- [Bug 36](bug-36-another-networks-signature.md): a wallet that was used on another network sent that network's signature.
- [Bug 37](bug-37-quick-refusals.md): signers that refused quickly kept the emergency leaf from being tried.
- [Bug 38](bug-38-handover-restarts-timelock.md): each handover started a new timelock.
- [Bug 39](bug-39-dead-devices-polka.md): a dead device's polka froze the emergency path.
- [Bug 40](bug-40-deep-reorg-in-an-emergency.md): a deep reorg closed the emergency path.
- [Bug 41](bug-41-sync-after-a-reorg-at-a-deadline.md): no new or wiped node could sync after a deep reorg at a deadline.
- [Bug 42](bug-42-slow-signers.md): slow signers failed at a large forward again and again.
- [Bug 43](bug-43-overtaken-top-up.md): a top-up that a handover overtook did not count.
- [Bug 44](bug-44-honest-deposits-counted-as-lost.md): one double-spent deposit made operators pay for honest ones.
- [Bug 45](bug-45-unburied-top-up.md): one confirmation of a top-up ended a shortfall.
- [Bug 46](bug-46-twin-seals.md): eleven hostile devices can give honest nodes different sets in office.
- [Bug 47](bug-47-clocks-jump-ahead.md): the chain stopped after clocks jumped ahead and back.
- [Bug 48](bug-48-unread-log.md): a node hung while nobody read its log.
- [Bug 49](bug-49-file-descriptors.md): strangers could use up a node's file descriptors.
- [Bug 50](bug-50-busy-port.md): a busy port for peers was a panic.
- [Bug 51](bug-51-replaced-keys.md): after 17 replacements of a key, its rig lost every ticket.
- [Bug 52](bug-52-void-election-no-recycle.md): a void election had no recycle, so a healthy network reached its deadline.
- [Bug 53](bug-53-winners-that-leave.md): a stranger who won one election and left ended all elections.
- [Bug 54](bug-54-dust-waits-for-a-handover.md): a small late deposit was never credited if no handover came.
- [Bug 55](bug-55-outgrown-fee-outputs.md): a fee output that the market had outgrown was never swept.
- [Bug 56](bug-56-skipped-set-never-forwards.md): a deposit was never forwarded if a reorg made the baton skip its set.
- [Bug 57](bug-57-addresses-die-with-a-disk.md): the addresses that a node watched died with its disk.
- [Bug 58](bug-58-restart-drops-announced-payment.md): a restart dropped an announced payment.
- [Bug 59](bug-59-reclaim-without-devices.md): the 24 words could not reclaim while the devices were down.
- [Bug 60](bug-60-dust-rides-on-late-deposits.md): late deposits made the reserve pay for dust beyond the dust budget.

### Found while fixing those

- [address-good-for-six-days](bug-address-good-for-six-days.md): an address was said to be good for six days, however fast blocks came.
- [checker-early-after-deep-reorg](bug-checker-early-after-deep-reorg.md): the checker called payouts early after a deep reorg of Basalt.
- [damaged-version-file](bug-damaged-version-file.md): damage to the store's version file kept a node down for good.
- [dust-silences-a-stream](bug-dust-silences-a-stream.md): two transactions of dust silenced every event stream of an account.
- [failed-lookup-denies-a-payment](bug-failed-lookup-denies-a-payment.md): a failed call to Basalt made a node deny a payment.
- [false-halt-outlasts-the-repair](bug-false-halt-outlasts-the-repair.md): a false halt outlasted the repair of the Basalt server.
- [final-at-one-node-only](bug-final-at-one-node-only.md): what was final at one node was not yet final at the next.
- [four-slips-of-the-clients](bug-four-slips-of-the-clients.md): a transaction's deposits were listed in part, and three faults of the wallet and the example.
- [withdraw-all-passes-for-a-part](bug-withdraw-all-passes-for-a-part.md): `wallet withdraw all` succeeded with a withdrawal of part of the balance.
- [overtaken-run-pays-again](bug-overtaken-run-pays-again.md): a run of the wallet that another overtook paid a second time.
- [example-pays-a-cancelled-request](bug-example-pays-a-cancelled-request.md): the example client paid a withdrawal that had been cancelled.
- [undone-forward-shown-as-a-deposit](bug-undone-forward-shown-as-a-deposit.md): after a deep reorg, a forward was shown as a deposit of its own.
- [no-deficit-without-a-recovery](bug-no-deficit-without-a-recovery.md): `larkspur recover` showed no deficit for a vault that was short.
- [two-untrue-successes-about-deposits](bug-two-untrue-successes-about-deposits.md): two commands about deposits succeeded untruly.
- [audit-accuses-a-recovered-vault](bug-audit-accuses-a-recovered-vault.md): the audit accused a whole vault after a recovery.
- [audit-cannot-place-an-input](bug-audit-cannot-place-an-input.md): an input that the audit could not place accused honest signers, or hid thieves.
- [gift-hides-an-empty-reserve](bug-gift-hides-an-empty-reserve.md): a gift to signers that were gone hid an empty reserve.
- [genesis-outgrows-basalt](bug-genesis-outgrows-basalt.md): genesis accepted payouts that Basalt does not relay.
- [genesis-overstates-basalt](bug-genesis-overstates-basalt.md): genesis accepted relay limits under which nothing was swept, or a payout could burn a bitcoin.
- [lab-depositors-underbid](bug-lab-depositors-underbid.md): the lab's depositors could bid too little, and were then never mined.
- [live-copy-passes-for-sound](bug-live-copy-passes-for-sound.md): a store that was copied while its node ran gave wrong answers.
- [locked-survivors-silence-the-emergency](bug-locked-survivors-silence-the-emergency.md): locked survivors kept every wallet from the emergency path.
- [long-queue-brings-deadline](bug-long-queue-brings-deadline.md): anyone could bring on the deadline by paying for a long queue.
- [new-withdrawals-hold-the-baton](bug-new-withdrawals-hold-the-baton.md): after a deadline, new withdrawals held up the handover.
- [first-start-after-a-deadline](bug-first-start-after-a-deadline.md): devices that first met after a deadline could not vote, and a restart made their disks count as lost.
- [recovery-waives-pledges](bug-recovery-waives-pledges.md): during a recovery, a device that was to vote nil helped to seal a rival of an emergency payout.
- [inherited-pledge-ends-early](bug-inherited-pledge-ends-early.md): after a shallow reorg, a pledge that a device had taken on from another ended one payout too early.
- [old-disk-forgets-a-pledge](bug-old-disk-forgets-a-pledge.md): a device with an old disk helped to seal a rival of an emergency payout that it had signed.
- [old-disks-deny-an-emergency-payouts-seal](bug-old-disks-deny-an-emergency-payouts-seal.md): old disks denied a seal although its payout was on Basalt.
- [payments-read-their-whole-block](bug-payments-read-their-whole-block.md): passing on a payment read the list of all payments in its block.
- [power-cut-while-the-store-grows](bug-power-cut-while-the-store-grows.md): a power cut while its file grew ruined a sound store.
- [reclaim-called-unsent](bug-reclaim-called-unsent.md): the wallet said that nothing was sent, although Basalt had taken the reclaim.
- [reclaims-too-slow-to-read](bug-reclaims-too-slow-to-read.md): one block of a stranger's reclaims ended every node's answers about deposits.
- [recovery-from-a-node-that-is-behind](bug-recovery-from-a-node-that-is-behind.md): `larkspur recover` answered from a node that was behind.
- [roll-call-misses-a-seating](bug-roll-call-misses-a-seating.md): a roll call missed a change of office on a block that was sealed already.
- [new-disk-sees-the-deadline-late](bug-new-disk-sees-the-deadline-late.md): a new disk that rejoined behind a stalled Basalt server helped to deny an undone settlement.
- [old-server-in-the-middle-of-a-reorg](bug-old-server-in-the-middle-of-a-reorg.md): a node that changed Basalt servers in the middle of a reorg followed the losing branch.
- [clock-behind-ends-a-doubt](bug-clock-behind-ends-a-doubt.md): a device whose clock was behind took payouts from before its start for new ones.
- [answer-about-a-reclaim-too-large](bug-answer-about-a-reclaim-too-large.md): without an index, a miner could make Bitcoin Core's answer about a reclaim too large to read.
- [old-handover-ends-a-doubt](bug-old-handover-ends-a-doubt.md): a device that rejoined under a set that had left office never doubted its pledges for the next set.
- [clock-ahead-at-a-start](bug-clock-ahead-at-a-start.md): one start with a clock that was ahead switched off the guard against jumps.
- [restart-lifts-a-halt](bug-restart-lifts-a-halt.md): a restart onto a stalled Basalt server lifted a true halt.
- [fee-raised-through-a-halt](bug-fee-raised-through-a-halt.md): the first payout after a halt paid hundreds of times the market.
- [retired-device-never-ready](bug-retired-device-never-ready.md): a device that was wiped just before it left office never became ready.
- [settlements-without-witnesses](bug-settlements-without-witnesses.md): the Basalt client dropped the witness that proves a settlement, so peers refused every one.
- [settlement-with-another-hash-type](bug-settlement-with-another-hash-type.md): one hostile signer could have peers refuse a true settlement.
- [answers-outrun-a-settlement](bug-answers-outrun-a-settlement.md): devices that returned denied an undone settlement although its holders were in reach.
- [impossible-output-hides-deposits](bug-impossible-output-hides-deposits.md): with Bitcoin Core, one false announcement could fail the lookup of 511 true ones.
- [wiped-device-takes-back-a-settlement](bug-wiped-device-takes-back-a-settlement.md): a wiped device helped to deny a settlement that a reorg had undone.
- [settled-at-one-node-after-a-reorg](bug-settled-at-one-node-after-a-reorg.md): a node reported a settlement that a reorg had kept from the devices.
- [several-top-ups](bug-several-top-ups.md): a recovery counted top-ups that no fee output would move.
- [small-faults-of-starting-and-stopping](bug-small-faults-of-starting-and-stopping.md): five small faults of starting and stopping a node.
- [small-faults-of-the-api-and-the-wallet](bug-small-faults-of-the-api-and-the-wallet.md): six small faults of the API and the wallet.
- [swept-top-up-asked-for-again](bug-swept-top-up-asked-for-again.md): a recovery asked for a second top-up while the first one's sweep was being buried.
- [test-raced-a-second-dial](bug-test-raced-a-second-dial.md): the test of a silent cut sent its message on a connection that was about to be replaced.
- [test-raced-basalts-start](bug-test-raced-basalts-start.md): a test of the wallet raced the start of Basalt.
- [wiped-device-votes-nil-for-good](bug-wiped-device-votes-nil-for-good.md): after a deadline, with one device dead, a wiped one never voted again.
- [old-disks-miss-a-late-payout](bug-old-disks-miss-a-late-payout.md): old disks denied a seal whose payout their servers showed late, and a retired device went on suspecting one.
- [wiped-device-forgets-a-signature](bug-wiped-device-forgets-a-signature.md): a wiped device forgot its signature on an emergency payout, and helped to seal a rival.
- [wiped-device-ready-in-an-emergency](bug-wiped-device-ready-in-an-emergency.md): in an emergency, a wiped device was ready while its disk still counted as lost.
- [ready-before-its-addresses](bug-ready-before-its-addresses.md): a wiped node passed `/readyz` before it had its deposit addresses back.
- [ready-before-its-payments](bug-ready-before-its-payments.md): a wiped node passed `/readyz` before it had the payments back.
- [wait-takes-an-old-deposit](bug-wait-takes-an-old-deposit.md): `wallet deposits --wait` succeeded with an old deposit when the list changed.
- [address-good-while-the-chain-lags](bug-address-good-while-the-chain-lags.md): `good_for_seconds` was up to twice too long after an outage.
- [ready-while-its-disk-counts-as-lost](bug-ready-while-its-disk-counts-as-lost.md): in an emergency, a wiped device passed `/readyz` too early.
- [address-good-while-seals-stall](bug-address-good-while-seals-stall.md): `good_for_seconds` was an epoch too long while seals had stopped.
- [stream-repeats-ready](bug-stream-repeats-ready.md): a stream repeated a `ready` status while its node was cut off.
- [wait-follows-dust](bug-wait-follows-dust.md): `wallet deposits --wait` followed a stranger's dust, and missed the payment.
- [scan-at-a-lagging-server](bug-scan-at-a-lagging-server.md): `wallet reclaim --scan` succeeded at a Basalt server that lagged.
- [announcements-hold-the-permits](bug-announcements-hold-the-permits.md): announcements that waited for their quota kept other clients waiting.
- [wait-misses-a-payment-under-dust](bug-wait-misses-a-payment-under-dust.md): `wallet deposits --wait` could miss a payment under dust that was mined again.
- [copies-slow-a-refill](bug-copies-slow-a-refill.md): a wiped follower took its peers' payments at a fifth of the documented rate.
- [two-tests-raced-with-the-network](bug-two-tests-raced-with-the-network.md): two tests on real processes missed their starting state on an overloaded machine.
- [outage-ends-a-refill](bug-outage-ends-a-refill.md): an outage of Basalt let a wiped node pass `/readyz` without the payments.
- [ready-before-its-undone-deposits](bug-ready-before-its-undone-deposits.md): replacing machines in turn by `/readyz` lost the transactions of undone deposits.
- [restart-during-a-halt-hides-the-figures](bug-restart-during-a-halt-hides-the-figures.md): devices that restarted during a halt kept the recovery's figures from every operator.
- [failed-read-logs-an-undone-credit](bug-failed-read-logs-an-undone-credit.md): a failed disk read logged that a reorg had undone a deposit.
- [old-clock-takes-a-withdrawal-to-the-vault](bug-old-clock-takes-a-withdrawal-to-the-vault.md): a cut-off node that booted with an old clock took a withdrawal to the vault.
- [reclaim-misses-payments](bug-reclaim-misses-payments.md): `wallet reclaim` succeeded although it left payments behind.
- [announcement-dies-with-its-node](bug-announcement-dies-with-its-node.md): the announcement of an unconfirmed payment was lost with its node's disk.
- [announcement-uses-up-its-quota](bug-announcement-uses-up-its-quota.md): a large announcement was refused for the quota that it had used up itself.
- [stream-misses-a-late-theft](bug-stream-misses-a-late-theft.md): an open stream never reported a theft that its node heard of late.
- [reference-paid-during-a-call](bug-reference-paid-during-a-call.md): the wallet and the example called a reference cancelled that had been paid while they waited.
- [paid-payment-called-never-made](bug-paid-payment-called-never-made.md): the wallet said that a payment would never be made, which another machine had made.
- [paid-reference-called-cancelled](bug-paid-reference-called-cancelled.md): a reference that release 0.1.0 had cancelled and then paid was called cancelled.
- [reference-cancelled-by-id-is-paid](bug-reference-cancelled-by-id-is-paid.md): a reference that was cancelled by its id could be paid from another machine.
- [cancel-takes-back-another-payment](bug-cancel-takes-back-another-payment.md): `wallet cancel` took back another payment than the one it named.
- [restart-frees-a-nonce](bug-restart-frees-a-nonce.md): after a node's restart, a new payment took the nonce of a held one.
- [restart-frees-a-reference](bug-restart-frees-a-reference.md): after a node's restart, one wallet accepted two payments under one reference.
- [second-payment-dropped](bug-second-payment-dropped.md): a second, equal payment was dropped with exit code 0.
- [watch-bought-twice](bug-watch-bought-twice.md): `wallet watch` bought a watch again once its own purchase had raised the price.
- [scan-skips-noted-customers](bug-scan-skips-noted-customers.md): a scan with `--customers` left out the customers that the wallet had noted.
- [held-payments-left-out-of-the-funds](bug-held-payments-left-out-of-the-funds.md): the wallet spent money that a held withdrawal needed.
- [repeated-cursor-hangs-the-wallet](bug-repeated-cursor-hangs-the-wallet.md): a cache that repeated a page kept the wallet reading for ever.
- [backward-statement](bug-backward-statement.md): a statement whose range ran backwards had a false opening balance.
- [receipt-by-number-is-a-strangers](bug-receipt-by-number-is-a-strangers.md): `wallet receipt NUMBER` wrote a stranger's receipt.
- [reclaim-at-a-foreign-server](bug-reclaim-at-a-foreign-server.md): at another network's server, `wallet reclaim` said that there was nothing to reclaim.
- [wait-hangs-after-a-replacement](bug-wait-hangs-after-a-replacement.md): `wallet deposits --wait` never ended if the payment was replaced after a reorg.
- [wait-ends-on-lost-dust](bug-wait-ends-on-lost-dust.md): a stranger's dust in the vault or at an expired address ended `wallet deposits --wait`.
- [redeposit-above-the-limit](bug-redeposit-above-the-limit.md): `wallet redeposit` moved a payment that could not pay for its forward.
- [redeposit-credits-twice](bug-redeposit-credits-twice.md): `wallet redeposit --scan` moved a payment that was credited already.
- [no-warning-of-plain-http-to-basalt](bug-no-warning-of-plain-http-to-basalt.md): the wallet did not warn of plain HTTP to a Basalt server.
- [advice-lacks-the-customer](bug-advice-lacks-the-customer.md): the wallet's advice to announce a payment left out its customer.
- [reruns-after-a-cancellation](bug-reruns-after-a-cancellation.md): the wallet paid a cancelled reference when it was run again, and two smaller slips.
- [dashboard-misreads-two-states](bug-dashboard-misreads-two-states.md): the dashboard showed a provisional payment as done, and a deposit that repaid an advance as held up.
- [withdrawal-to-a-missed-address](bug-withdrawal-to-a-missed-address.md): a node that was cut off took a withdrawal to the vault's new address.
- [lock-without-attestations](bug-lock-without-attestations.md): a hostile device could make one that restarted vote nil for ever.
- [reorg-freezes-every-node](bug-reorg-freezes-every-node.md): a reorg of one block with many small payments silenced every node.
- [announcement-refused-after-a-reorg](bug-announcement-refused-after-a-reorg.md): an announcement was refused for good while a reorg had undone a handover.
- [answer-outruns-the-devices](bug-answer-outruns-the-devices.md): a node that lost its Basalt server gave an answer that no device could match.
- [streams-exhaust-memory](bug-streams-exhaust-memory.md): streams of deposits took a node with a slow disk past 1 GiB.
- [audit-passes-a-short-vault](bug-audit-passes-a-short-vault.md): the audit passed whatever old seals a node chose to show.
- [audit-passes-a-stolen-deposit](bug-audit-passes-a-stolen-deposit.md): the audit passed a theft from a deposit address.
- [restored-backup-ends-a-pause](bug-restored-backup-ends-a-pause.md): a restored backup, or a wrong clock, ended a pause.
- [retraction-refused](bug-retraction-refused.md): a signer refused a retraction while its node was down.
- [stale-anchor](bug-stale-anchor.md): an anchor that a device could not delete later made it warm.
- [small-income-stops-urgent-sweeps](bug-small-income-stops-urgent-sweeps.md): ordinary deposits switched off the sweeps that a withdrawal waited for.
- [top-up-at-a-low-reserve](bug-top-up-at-a-low-reserve.md): a top-up that a handover overtook was never swept while the reserve was low.
- [handover-overspends-on-dust](bug-handover-overspends-on-dust.md): a handover that paid a large withdrawal overspent the dust budget.
- [delay-names-no-sweep](bug-delay-names-no-sweep.md): a withdrawal was said to await sweeps in a vault with one address.
- [failed-poll-repeats](bug-failed-poll-repeats.md): one failed poll of the mempool repeated for ever.
- [failed-lookups-in-silence](bug-failed-lookups-in-silence.md): failed lookups stopped all forwards in silence.
- [no-failover-for-lesser-calls](bug-no-failover-for-lesser-calls.md): a node did not use its second server when only old blocks, lookups or broadcasts failed.
- [documented-whitelist](bug-documented-whitelist.md): the documented whitelist locked a node out.
- [follows-a-foreign-server](bug-follows-a-foreign-server.md): a node followed a server that it knew to be another network's.
- [broken-rest](bug-broken-rest.md): a broken REST never fell back on `getblock`.
- [early-return-to-a-server](bug-early-return-to-a-server.md): a node returned to a stalled server after one second.
- [estimate-outlasts-two-blocks](bug-estimate-outlasts-two-blocks.md): an estimate lasted three blocks without an answer.
- [idle-connection](bug-idle-connection.md): a long reclaim failed on a connection that the server had closed.
- [slow-second-server](bug-slow-second-server.md): a slow second server was never used.
- [list-pays-rewritten-references](bug-list-pays-rewritten-references.md): a list that a spreadsheet had saved again was paid twice.
- [list-samples-lost-zeros](bug-list-samples-lost-zeros.md): a few old rows in a long list were paid twice.
- [list-pays-a-cancelled-row](bug-list-pays-a-cancelled-row.md): cancelled rows were paid once their zeros were lost.
- [list-multiplies-a-fraction](bug-list-multiplies-a-fraction.md): `812.375` sat was paid as 812,375 sat.
- [list-pays-amount-in](bug-list-pays-amount-in.md): a list paid its `amount_in` column.
- [list-cuts-an-amount](bug-list-cuts-an-amount.md): a comma cut an amount short.
- [list-accepts-a-wrong-total](bug-list-accepts-a-wrong-total.md): a list with a wrong total was paid.
- [list-open-quote](bug-list-open-quote.md): an open quotation mark paid one row under another's reference.
- [list-pays-a-commented-row](bug-list-pays-a-commented-row.md): rows that were commented out were paid.
- [prepare-drops-a-cancelled-row](bug-prepare-drops-a-cancelled-row.md): the cold key's steps dropped a cancelled row, and all succeeded.
- [statement-lets-references-change](bug-statement-lets-references-change.md): a statement let a spreadsheet rewrite references.
- [list-names-twenty-lines](bug-list-names-twenty-lines.md): only 20 faulty lines were named.
- [list-reports-a-dead-txid](bug-list-reports-a-dead-txid.md): `pay --wait` reported a payout that was not mined.
- [list-never-offers-its-fee](bug-list-never-offers-its-fee.md): a second run never offered its higher fee.
- [example-keeps-a-bad-order](bug-example-keeps-a-bad-order.md): one bad order stopped the example's payouts.
- [stale-forward-holds-deposits](bug-stale-forward-holds-deposits.md): a forward that the market left behind held up its set's later deposits.
- [low-override](bug-low-override.md): an override with too low a seal lost a saved withdrawal.
- [reboots-stop-seals-for-good](bug-reboots-stop-seals-for-good.md): after plain reboots in an emergency, seals never resumed.
- [copy-with-one-identity](bug-copy-with-one-identity.md): a device's key ran twice, with both copies warm and no alarm.
- [forwarded-deposits-lose-their-customers](bug-forwarded-deposits-lose-their-customers.md): forwarded deposits lost their customers with one disk.
- [stream-never-names-the-customer](bug-stream-never-names-the-customer.md): a stream's last word on a deposit was final, with no customer.
- [statement-lacks-customers](bug-statement-lacks-customers.md): a statement was called complete without its customers.
- [feed-takes-back-a-saved-entry](bug-feed-takes-back-a-saved-entry.md): after a deep reorg, the feed took back a saved entry.
- [wiped-node-never-attributes](bug-wiped-node-never-attributes.md): a node that had missed a deep reorg never named the customer of a deposit that was mined again.
- [wiped-node-forgets-an-undone-deposit](bug-wiped-node-forgets-an-undone-deposit.md): a wiped node forgot whose an undone deposit was.
- [emergency-recovery-leaves-followers-halted](bug-emergency-recovery-leaves-followers-halted.md): in an emergency, followers stayed halted after every signer had accepted a loss.
- [dead-pledge-stops-seals](bug-dead-pledge-stops-seals.md): a pledge for a fork that lost stopped all seals.
- [outage-ages-a-deposit](bug-outage-ages-a-deposit.md): an address was called good while no quorum signed, and its payment was never credited.
- [hostile-forward-holds-a-deposit](bug-hostile-forward-holds-a-deposit.md): one device could hold a large deposit in a forward that underpaid.
- [busy-connector-holds-a-deposit](bug-busy-connector-holds-a-deposit.md): one device could keep a lone deposit out of every forward.
- [joint-forward-at-twice-the-fee](bug-joint-forward-at-twice-the-fee.md): one device could double the fee of a joint forward.
- [passed-over-forward](bug-passed-over-forward.md): a forward that paid every estimate, and not the market, was never raised.
- [wiped-node-lacks-what-a-deposit-paid](bug-wiped-node-lacks-what-a-deposit-paid.md): a wiped node did not know what a deposit with a memo had paid.
- [stalls-count-across-addresses](bug-stalls-count-across-addresses.md): stalls at one address had the script asked for at another.
- [losses-of-a-deep-reorg](bug-losses-of-a-deep-reorg.md): a deep reorg costs the reserve, which stays open, and a stuck deposit hid part of that.
- [deposits-that-one-node-knows](bug-deposits-that-one-node-knows.md): a payment that only one node knows was lost with its disk, and can still be denied.
- [unseen-reclaim-holds-aged-deposits](bug-unseen-reclaim-holds-aged-deposits.md): a reclaim that only miners saw held up the other aged deposits.
- [honest-request-backs-a-trap](bug-honest-request-backs-a-trap.md): any refused honest forward let four hostile devices have a holding one signed.
- [low-estimates-hold-a-forward](bug-low-estimates-hold-a-forward.md): low estimates held a forward for ever, and now do for hours.
- [final-reclaim-becomes-provisional](bug-final-reclaim-becomes-provisional.md): a late sighting changed a final reclaim.
- [upgrade-empties-a-final-reclaim](bug-upgrade-empties-a-final-reclaim.md): the upgrade emptied a final reclaim, and one without a sighting had no amount.
- [feed-stuck-at-an-old-undone-payment](bug-feed-stuck-at-an-old-undone-payment.md): a new node's feed stopped at a payment that was undone under release 0.2.0.
- [stolen-payment-shown-at-its-address](bug-stolen-payment-shown-at-its-address.md): a stolen payment was shown as lying at its address.
- [announcement-dropped](bug-announcement-dropped.md): the announcement of a forwarded payment was accepted and then dropped.
- [late-seal-misses-a-payment](bug-late-seal-misses-a-payment.md): a watch that was sealed over a week late missed its payments.
- [upgrade-leaves-paid-unknown](bug-upgrade-leaves-paid-unknown.md): an upgraded node lacked a `paid` that a new node had.
- [paid-falls-with-the-rules](bug-paid-falls-with-the-rules.md): a saved deposit's `paid` fell a little if a deep reorg undid the change of rules.
- [swept-deposit-changes-its-height](bug-swept-deposit-changes-its-height.md): a final deposit with a memo took its sweep's height after a deep reorg.
- [low-reserve-strands-a-deposit](bug-low-reserve-strands-a-deposit.md): a timely deposit was never forwarded while the reserve was under its floor.
- [second-credit-in-no-deposit](bug-second-credit-in-no-deposit.md): a second credit was in no entry, and hid a new deposit from the statement.
- [deposit-stolen-before-its-sweep](bug-deposit-stolen-before-its-sweep.md): a deposit that was stolen before its sweep waited for ever.
- [late-upgrade-denies-a-reclaim](bug-late-upgrade-denies-a-reclaim.md): a node that was upgraded late denied a final reclaim.
- [wiped-node-denies-a-copied-address](bug-wiped-node-denies-a-copied-address.md): a wiped node denied an address that it had yet to derive.
- [newest-expired-addresses-dropped](bug-newest-expired-addresses-dropped.md): far fewer than four million expired addresses stayed watched.
- [dust-hides-pending-deposits](bug-dust-hides-pending-deposits.md): dust hid pending deposits from the feed's stream.
- [moved-store-looks-sealed](bug-moved-store-looks-sealed.md): a node whose store had gone to its signer counted no unsealed records, and denied its own addresses.
- [newcomers-evict-undone-requests](bug-newcomers-evict-undone-requests.md): new requests evicted recorded ones that a shallow reorg had undone.
- [emergency-hides-unsaved-deposits](bug-emergency-hides-unsaved-deposits.md): in an emergency the status reported no delay while deposits and transfers were not being saved.
- [dashboard-says-nothing-is-lost](bug-dashboard-says-nothing-is-lost.md): the dashboard said that nothing was lost beside a short vault.
- [dashboard-omits-a-stuck-deposit](bug-dashboard-omits-a-stuck-deposit.md): an account's page dropped a stuck deposit once 100 newer ones existed.
- [dashboard-denies-what-the-node-knows](bug-dashboard-denies-what-the-node-knows.md): four wrong answers of the dashboard's search.
- [bad-sector-stops-the-node](bug-bad-sector-stops-the-node.md): a file that the disk could not read stopped the node at every start.
- [scrub-skips-the-directory](bug-scrub-skips-the-directory.md): the background read missed damage to a segment's directory and to the manifest.
- [second-damage-stops-the-node](bug-second-damage-stops-the-node.md): a process started over only once, however far apart two faults were.
- [late-node-raises-baton-lost](bug-late-node-raises-baton-lost.md): a node that was left on 0.1.0 raised a false `baton_lost`.
- [genesis-prints-a-secret-key](bug-genesis-prints-a-secret-key.md): `larkspur genesis` quoted a secret key that was pasted into the plan.
- [late-start-halves-the-notice](bug-late-start-halves-the-notice.md): a change that was approved while the chain's time lagged had half its notice.
- [reboots-past-the-batons-deadline](bug-reboots-past-the-batons-deadline.md): past the deadline of the baton's address, plain reboots stopped all seals.
- [second-proposal](bug-second-proposal.md): a leader whose machine was replaced signed a second proposal for one round.
- [keyless-start-erases-a-record](bug-keyless-start-erases-a-record.md): one start without keys deleted the record of a device of 0.1.0.
- [cut-record](bug-cut-record.md): a record file that was cut short passed for a whole one.
- [new-device-counted-as-a-witness](bug-new-device-counted-as-a-witness.md): during a change of device, a cold device did not ask for its operator.
- [swapped-settings](bug-swapped-settings.md): the node's user could swap the signer's settings.
- [one-liar-hides-a-seal](bug-one-liar-hides-a-seal.md): in an emergency, one liar made a node deny a saved withdrawal.
- [rounds-spin](bug-rounds-spin.md): vetoed rounds followed each other with no rest.
- [nonces-outlive-a-snapshot](bug-nonces-outlive-a-snapshot.md): a restored signer used its nonces again; narrowed, and not closed.
- [deleted-anchor-frees-the-key](bug-deleted-anchor-frees-the-key.md): deleting a running device's anchor let a second process take its key.
- [survivors-deny-a-seating](bug-survivors-deny-a-seating.md): the survivors of an emergency denied a change of office; an undone settlement stays open.
- [minority-ignores-the-others](bug-minority-ignores-the-others.md): two devices of four denied what the other two were telling them; a split stays open.
- [silence-in-the-middle-of-a-seal](bug-silence-in-the-middle-of-a-seal.md): a quorum that was lost in the middle of a seal silenced every route, and the first cure was undone.
- [founders-ignore-votes](bug-founders-ignore-votes.md): restored founders made a second first seal, and are now shown their own votes.
- [unsafe-default-settings](bug-unsafe-default-settings.md): proof of work, the login at Core, plain HTTP, and keys in the node.
- [hacked-node-poses-as-a-device](bug-hacked-node-poses-as-a-device.md): a hacked node could speak for any device, and a restart revoked no hot key.
- [three-stories-under-other-draws](three-stories-under-other-draws.md): why a story got no seal, and two others failed their staging.
- [liars-fill-the-overlap](bug-liars-fill-the-overlap.md): open: seven faulty devices, or four after a deadline, can make two histories final.
- [power-cut-needs-operators](bug-power-cut-needs-operators.md): after a power cut at eight or more devices, operators had to confirm their disks.
- [unmined-handover-is-not-replaced](bug-unmined-handover-is-not-replaced.md): partly open: a handover that blocks leave out can stay pending while later sets take office.
- [emergency-minority](bug-emergency-minority.md): `genesis` accepted thresholds under which nodes contradict each other.
- [announcement-mends-no-forwarded-payment](bug-announcement-mends-no-forwarded-payment.md): a deposit whose customer 0.2.0 had lost stayed provisional, although it was announced.
- [wait-ends-on-a-provisional-deposit](bug-wait-ends-on-a-provisional-deposit.md): `wallet deposits --wait` ended on an old deposit that lacked its sighting.
- [memo-deposit-loses-what-it-paid](bug-memo-deposit-loses-what-it-paid.md): a deposit with a memo lost its `paid` when it was mined again before a handover.
- [gift-in-a-spike](bug-gift-in-a-spike.md): a gift to a set that had left made a whole vault short.
- [one-failure-moves-to-a-slow-server](bug-one-failure-moves-to-a-slow-server.md): one failed call moved a node to a server that it knew to be slow.
- [two-failures-unready-a-node](bug-two-failures-unready-a-node.md): two dropped calls made a healthy node fail `/readyz`.
- [accepted-signature-is-dropped](bug-accepted-signature-is-dropped.md): a node accepted a third signature of a request, or one of a recorded request, and threw it away.
- [restart-forgets-a-cancellation](bug-restart-forgets-a-cancellation.md): after a restart, a cancelled request was `not_found`.
- [unparsed-call-gets-no-api-error](bug-unparsed-call-gets-no-api-error.md): a call that the HTTP library refused got no error in the API's format.
- [resent-cancellation-kills-a-payment](bug-resent-cancellation-kills-a-payment.md): a lost cancellation of a nonce was sent again against another machine's payment.
- [submit-skips-two-checks](bug-submit-skips-two-checks.md): `wallet submit` left out the fees, and could displace a held payment.
- [filed-request-is-not-counted](bug-filed-request-is-not-counted.md): two commands in one wallet could both spend the same money.
- [row-with-a-cell-too-many](bug-row-with-a-cell-too-many.md): a list paid 750 sat for `750,500` if the row's last cell was empty.
- [audit-ignores-ca-cert-for-basalt](bug-audit-ignores-ca-cert-for-basalt.md): the audit used `--ca-cert` for its node only.
- [reboots-after-the-upgrade](bug-reboots-after-the-upgrade.md): after the upgrade from 0.2.0, plain reboots still stopped seals with no emergency.
- [discard-stays-armed](bug-discard-stays-armed.md): an order to discard the record stayed armed at a warm device.
- [unreadable-record](bug-unreadable-record.md): a bad sector in the record stopped every start, despite a good anchor.
- [old-signatures-unchecked](bug-old-signatures-unchecked.md): a node that joined late took a forged request.
- [cut-record-erases-the-anchor](bug-cut-record-erases-the-anchor.md): a cut record made a device that had once been paused erase its good anchor.
- [mined-payout-refuses-no-confirmation](bug-mined-payout-refuses-no-confirmation.md): `confirm-disk` stayed armed on a restored disk, although a mined payout contradicted it.
- [second-rules](second-rules.md): how new and running networks come under version 2 of the rules, and how the books learn of it.
- [short-memo-deposit](bug-short-memo-deposit.md): a deposit that paid less than its memo named was lost whole.
- [mined-withdrawal-to-the-vault](bug-mined-withdrawal-to-the-vault.md): a withdrawal to the vault that came by gossip or in a block was lost.
- [undoing-was-unchecked](bug-undoing-was-unchecked.md): the check of the supply did not read the values for undoing a block.
- [stops-that-stay](stops-that-stay.md): three repairs that we built and dropped, and why four other limits have none.
- [lost-keys-freeze-funds](bug-lost-keys-freeze-funds.md): open: lost keys freeze funds, and two cures did more harm.
- [five-lost-devices-end-seals](bug-five-lost-devices-end-seals.md): open: five lost devices end seals, and a smaller quorum let one liar deny a saved withdrawal.
- [rented-hashrate-voids-elections](bug-rented-hashrate-voids-elections.md): open: one rented epoch voids all later elections, and forgetting it broke the bound on theft.
- [old-build-catches-up-for-ever](bug-old-build-catches-up-for-ever.md): a batch could span a change of the rules.
- [amendment-blocks-another](bug-amendment-blocks-another.md): open: a waiting amendment holds every other back for up to a week.
- [lab-reads-two-moments](bug-lab-reads-two-moments.md): the lab failed sound runs, because it read Basalt and the balances after its closing state.
- [tests-brought-back](tests-brought-back.md): an assertion and a staging that had been dropped, and an input that failed the fuzzer.
- [slips-that-look-sound](bug-slips-that-look-sound.md): five faults of the wallet that we first left open, since they look like sound use.
- [amount-cut-before-a-number](bug-amount-cut-before-a-number.md): `1,25` before a column of numbers was paid as 1 BTC.
- [all-rows-commented-out](bug-all-rows-commented-out.md): a list whose numbered rows were all commented out was paid.
- [month-in-another-language](bug-month-in-another-language.md): a month in an unknown language hid a rewritten reference.
- [two-machines-one-key](bug-two-machines-one-key.md): another machine bought a watch again, and can still take a lost payment's nonce.
- [stranger-ends-the-wait](bug-stranger-ends-the-wait.md): a stranger's payment ended `wallet deposits --wait`.
- [overstated-heights](bug-overstated-heights.md): heights that one node had overstated stopped a wallet at every node.
- [unchecked-deposit-address](bug-unchecked-deposit-address.md): one command without `--genesis` took a thief's address.
- [strangers-crowd-others-out](bug-strangers-crowd-others-out.md): seven ways to crowd others out, and the cure that we tried for each.
- [wallet-keeps-a-lost-address-to-itself](bug-wallet-keeps-a-lost-address-to-itself.md): the wallet did not tell nodes of an address that they had lost.
- [reprice-skips-the-funds](bug-reprice-skips-the-funds.md): repricing an expired request took another payment's money.
- [list-pays-the-next-column](bug-list-pays-the-next-column.md): a short row was paid its amount in dollars as BTC.
- [statement-drops-its-last-second](bug-statement-drops-its-last-second.md): `--to` left out entries that were dated at that time.
- [reorg-ends-the-walk](bug-reorg-ends-the-walk.md): after a reorg of one block, the wallet showed no address without `--genesis`.
- [list-needs-a-writable-folder](bug-list-needs-a-writable-folder.md): `pay` failed if the key's folder was read-only.
- [list-ignores-a-second-unit](bug-list-ignores-a-second-unit.md): 5 mBTC was read as 5 BTC, and `0.5 1` as 0.51.
- [list-counts-a-newcomer-twice](bug-list-counts-a-newcomer-twice.md): `pay` was refused for lack of money beside other commands.
- [restarted-list-fails-the-wallet](bug-restarted-list-fails-the-wallet.md): a list of requests that started over failed the command.
- [outbid-watch](bug-outbid-watch.md): a watch that the price had overtaken held up its account, and a sponsor.
- [sponsor-forgets](bug-sponsor-forgets.md): a sponsor forgot its addresses at a restart.
- [checks-of-readiness](checks-of-readiness.md): a route gets a view only together with the checks that it needs.
- [old-election](bug-old-election.md): a node that was cut off showed an election that had closed.
- [cold-device-answers](bug-cold-device-answers.md): a cold device with a separate signer answered clients.
- [no-larkspur-without-basalt](bug-no-larkspur-without-basalt.md): a node without Basalt stopped serving Larkspur too.
- [refused-lookups-stall-lists](bug-refused-lookups-stall-lists.md): a refused lookup of deposits cost the node much and its client nothing.
- [cancelled-request-is-taken](bug-cancelled-request-is-taken.md): a node that was behind called a cancelled request submitted or contested.
- [second-reorg-hides-the-alarm](bug-second-reorg-hides-the-alarm.md): `credit_undone` vanished while a node read a second reorg.
- [reorg-hides-a-deposit-from-its-list](bug-reorg-hides-a-deposit-from-its-list.md): a reorg between two pages hid an account's deposit.
- [long-block-costs-a-peer-nothing](bug-long-block-costs-a-peer-nothing.md): a peer was not charged for the blocks that it made a node read.
- [spoiler-shows-as-signed](bug-spoiler-shows-as-signed.md): a signer that spoiled a session was shown as having signed.
- [reorg-keeps-a-recycles-progress](bug-reorg-keeps-a-recycles-progress.md): a recycle was called done after a reorg had undone its sweeps.
- [waits-by-the-chains-time](bug-waits-by-the-chains-time.md): waits were counted by the chain's time alone.
- [dashboard-after-a-deep-reorg](bug-dashboard-after-a-deep-reorg.md): the dashboard said that all was backed after a deep reorg.
- [unswept-deposit-has-no-delay](bug-unswept-deposit-has-no-delay.md): nothing reported a deposit that could not be swept.
- [clients-misread-a-list-of-deposits](bug-clients-misread-a-list-of-deposits.md): a list of deposits repeated items, failed or ended early.
- [list-starts-over-for-released-clients](bug-list-starts-over-for-released-clients.md): after a reorg, a client of 0.2.0 repeated deposits or ended their list early.
- [deposit-cursor-is-refused](bug-deposit-cursor-is-refused.md): a node refused its own cursor after a reorg and a restart, or after 383 blocks.
- [server-lacks-an-old-block](bug-server-lacks-an-old-block.md): some accounts' deposits stay `not_ready` while Basalt's server lacks a block. This is open for sets from before version 3.
- [pending-goes-back-to-saved](bug-pending-goes-back-to-saved.md): a change of Basalt server can take back `pending`. This is open.
- [copied-goes-back](bug-copied-goes-back.md): `copied` went from true to false at a wiped node.
- [restart-forgets-an-acceptance](bug-restart-forgets-an-acceptance.md): open: a restart forgets that the operator had accepted a loss.
- [one-node-silences-alerts](bug-one-node-silences-alerts.md): a node that was cut off, or on a false branch, silenced the alerts on elections or on the vault.
- [zero-takes-no-acceptance-back](bug-zero-takes-no-acceptance-back.md): the runbook's way to take an acceptance back did nothing once the loss was zero.
- [backup-revives-an-acceptance](bug-backup-revives-an-acceptance.md): a restored disk accepted a loss again after its operator had taken that back.
- [market-outgrows-the-last-fetch](bug-market-outgrows-the-last-fetch.md): operators had to pay twice if the market outgrew the fourth fetch.
- [lookups-refused-in-a-burst](bug-lookups-refused-in-a-burst.md): starved nodes refused lookups during a burst of deposits, and rightly.
- [reminders-use-up-the-rate-limit](bug-reminders-use-up-the-rate-limit.md): `wallet deposits` failed on its own calls.
- [reorg-between-pages](bug-reorg-between-pages.md): a reorg between two pages hid an account's requests.
- [resumed-stream-keeps-a-dead-txid](bug-resumed-stream-keeps-a-dead-txid.md): a resumed stream never corrected a `paid`.
- [resumed-stream-repeats-payments](bug-resumed-stream-repeats-payments.md): a node that was away during a reorg took too many payouts for undone.
- [metrics-vanish-when-needed](bug-metrics-vanish-when-needed.md): the vault's metrics vanished when their alerts were needed.
- [stopped-chain-raises-no-alert](bug-stopped-chain-raises-no-alert.md): no alert fired when Larkspur's blocks stopped.
- [stalled-deposits-averaged-away](bug-stalled-deposits-averaged-away.md): stalled deposits raised no alert.
- [service-steps-break-the-settings](bug-service-steps-break-the-settings.md): the runbook's steps for a service left settings that did not start.
- [slow-link-never-catches-up](bug-slow-link-never-catches-up.md): a member on a slow link never caught up.
- [followers-use-up-all-slots](bug-followers-use-up-all-slots.md): honest followers used up every peer slot.
- [top-up-cannot-end-reserve-low](bug-top-up-cannot-end-reserve-low.md): `reserve_low` asked for a top-up that could not end it.
- [reorg-blamed-on-a-pin](bug-reorg-blamed-on-a-pin.md): a reorg was blamed on a recipient's pin.
- [halt-for-an-old-reorg](bug-halt-for-an-old-reorg.md): a syncing node halted for a reorg that was long over.
- [memos-around-the-second-rules](bug-memos-around-the-second-rules.md): a deep reorg over the change of rules falsified saved deposits, and the guide promised the new rule too early.
- [stream-ready-without-deposits](bug-stream-ready-without-deposits.md): a stream said `ready` while it left out an account's deposits.
- [restart-drops-the-halt](bug-restart-drops-the-halt.md): a halted node that restarted with too few peers showed no alarm.
- [frozen-books-raise-alerts](bug-frozen-books-raise-alerts.md): one node without Basalt raised false alerts for the whole network.
- [restarts-without-basalt-hide-accounts](bug-restarts-without-basalt-hide-accounts.md): restarting the devices during an outage of Basalt silenced every node.
- [wallet-keeps-a-dropped-watch](bug-wallet-keeps-a-dropped-watch.md): the wallet treated an outbid watch as live after the nodes had dropped it.
- [cancellation-with-both-is-unknown](bug-cancellation-with-both-is-unknown.md): a request was `not_found` after a cancellation that had both a nonce and its reference.
- [sponsor-overspends-at-midnight](bug-sponsor-overspends-at-midnight.md): purchases that waited over midnight did not count against the new day.
- [renewal-is-lost-in-a-reorg](bug-renewal-is-lost-in-a-reorg.md): a block erased an accepted renewal, and a reorg then dropped the request.
- [flapping-link-is-called-a-copy](bug-flapping-link-is-called-a-copy.md): a link that kept being reset raised a false `key_in_use_elsewhere`.
- [far-nodes-never-answer](bug-far-nodes-never-answer.md): far from the devices, a node never answered; that stays open if it is connected to few.
- [documented-steps-fail](bug-documented-steps-fail.md): the rehearsal's last audit, the advice on `baton_lost` and the rebuilding of an old genesis were wrong.
- [suites-starve-the-sweeps](bug-suites-starve-the-sweeps.md): the other suites starved the sweeps of a cluster's test.
- [cost-since-0.2.0](cost-since-0.2.0.md): the hard hour before and after the fixes since release 0.2.0.
- [full-handover-is-not-replaced](bug-full-handover-is-not-replaced.md): a full payout took the baton to a set that had left office.
- [one-device-burns-after-a-deadline](bug-one-device-burns-after-a-deadline.md): after a deadline, one device could burn the daily limit.
- [late-handover-retires-a-skipped-set](bug-late-handover-retires-a-skipped-set.md): a handover that was a week late ended a set's forwarding before it began.
- [sweep-lands-behind-a-handover](bug-sweep-lands-behind-a-handover.md): frequent handovers could keep a swept deposit from ever being credited.
- [stranded-coins](bug-stranded-coins.md): partly open: the reserve's floor and the dust budget leave UTXOs at old addresses.
- [reserve-pays-for-a-jump](bug-reserve-pays-for-a-jump.md): open: the reserve pays for a jump of the market and for strangers' dust.
- [sweeps-by-the-script](bug-sweeps-by-the-script.md): open: with more than six members away, a recycle may need the script.
- [backups-never-see-a-forward](bug-backups-never-see-a-forward.md): on a sped-up network, later devices never stepped in for forwards.
- [wallet-needs-basalt](bug-wallet-needs-basalt.md): without Basalt, the wallet made no request.
- [starved-flood-is-no-flood](bug-starved-flood-is-no-flood.md): on a starved machine, the test of a gossip flood sends too little to be one.
- [stampede-of-derivations](bug-stampede-of-derivations.md): on a busy machine, test nodes gave up sharing a derivation, and a set never took office.
- [lab-takes-a-failure-for-no-committee](bug-lab-takes-a-failure-for-no-committee.md): the lab took a failed last question for the answer that nobody had taken office.
- [cancelled-request-is-called-expiring](bug-cancelled-request-is-called-expiring.md): a node that was behind advised signing a cancelled request again.
- [dust-slows-every-block](bug-dust-slows-every-block.md): a stranger's dust made each Basalt block slow for a node that was catching up.
- [crossing-dials](bug-crossing-dials.md): two nodes that dialled each other at once stayed apart on a slow link.
- [stream-keeps-a-dead-height](bug-stream-keeps-a-dead-height.md): a stream did not report that a reorg had moved a deposit.
- [outflow-alert-is-blind](bug-outflow-alert-is-blind.md): the alert on a large outflow could not fire while the chain's time lagged.
- [lagging-member-feels-censored](bug-lagging-member-feels-censored.md): a member withheld its vote while the chain's time lagged.
- [no-estimate-beats-a-slow-server](bug-no-estimate-beats-a-slow-server.md): a node kept a server with no fee estimate, because its other one was slow.
- [false-branch-blocks-failover](bug-false-branch-blocks-failover.md): after a server had shown a longer false branch, no other could take over.
- [hostile-connector-retires-a-set](bug-hostile-connector-retires-a-set.md): partly open: one device could end the forwarding of a set whose deposits waited.
- [lowered-mark-takes-back-a-deadline](bug-lowered-mark-takes-back-a-deadline.md): a device could lower its Basalt mark under a word that a roll call had counted.
- [last-approver-shortens-the-notice](bug-last-approver-shortens-the-notice.md): open: a hostile last approver can wait until the chain's time lags.
- [audit-fails-an-honest-emergency](bug-audit-fails-an-honest-emergency.md): the audit demanded a new final block, which an emergency does not make.
- [redeposit-to-an-address-that-is-not-good](bug-redeposit-to-an-address-that-is-not-good.md): `redeposit` locked a payment for another week while seals had stopped.
- [scan-takes-a-thief-for-a-set](bug-scan-takes-a-thief-for-a-set.md): after a theft, every scan at a node that was not ready failed.
- [long-list-never-ends](bug-long-list-never-ends.md): the client started a long list over whenever the rate limit refused a page.
- [status-fails-while-stopping](bug-status-fails-while-stopping.md): `/status` answered 503 between a signal and the end of the process.
- [nil-after-a-forgotten-vote](bug-nil-after-a-forgotten-vote.md): a device that has lost its record can vote nil in a round in which it voted for a block. This is open.
- [saved-deposit-is-not-final](bug-saved-deposit-is-not-final.md): a deposit whose credit is sealed before its sighting is `saved` and not `final`. This is open for sets from before version 3.
- [stream-misses-a-confirmed-payout](bug-stream-misses-a-confirmed-payout.md): a node that had missed the newest undone payout did not correct the confirmed ones before it.
- [stream-repeats-for-an-old-reorg](bug-stream-repeats-for-an-old-reorg.md): a stream that moved to another node repeated payments for a reorg from before it began.
- [network-begins-before-its-start](bug-network-begins-before-its-start.md): nodes that were started over 10 s before `start_ms` began the chain at once.
- [stream-keeps-an-undone-loss](bug-stream-keeps-an-undone-loss.md): a stream did not report that a deep reorg had undone a final `lost`.
- [early-deposit-names-the-handover](bug-early-deposit-names-the-handover.md): a deposit that is mined ahead of its handover shows that block's height. This is open.
- [first-release-forgets-a-payment](bug-first-release-forgets-a-payment.md): a final deposit of 0.1.0 can have null fields that are filled in later. This is open.
- [wait-reports-any-saved-deposit](bug-wait-reports-any-saved-deposit.md): of deposits that were saved at once, the wait reported the one with the least txid.
