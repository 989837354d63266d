# The journal

One file for each design decision: the problem, the options with their numbers, and what went wrong. An entry was written
when its decision was made, so its figures belong to the code of that day. [docs/](../docs) says how things are now.

The testers, reviewers and readers in these entries were models. "Independent" means that one had not written what it checked, and is no outside audit.

This page lists the design decisions. [checks/](checks/README.md) has the independent tests and the runs behind our figures, and [bugs/](bugs/README.md) has one entry for each bug.
[prototypes/](prototypes) has the code of designs that lost and of staged attacks.

## Payouts and the vault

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
- [stops-that-stay](stops-that-stay.md): the stops that we keep on purpose.

## Fees

- [fee-limit](fee-limit.md): fee outputs, one pending payout and a daily limit, in place of rules that signers had to remember.
- [prices](prices.md): fees that follow the market, and what a reorg of a price does.
- [members-refuse-waste](members-refuse-waste.md): five ways to stop five devices from burning the reserve, with their numbers, and why none was kept.
- [mined-count](mined-count.md): why producers state how many withdrawals are mined, in steps, and why a higher `free_backlog` lost.
- [request-fees](request-fees.md): what a request pays, floods that pay, and repricing.
- [reserve-floor](reserve-floor.md): sharing the reserve between sweeps and payouts.
- [planner-order](planner-order.md): what a payout does first, and signers that upgrade at different times.
- [stuck](stuck.md): paying again for a transaction that will never be mined.
- [stormy-backlog](stormy-backlog.md): why payouts in a backlog paid far over the market, and a ceiling on what a replacement may add to the rate.
- [parallel-batons](parallel-batons.md): why one baton stays, although it orders only 2,940 payments in a block.
- [pins](pins.md): mining by chunks, and an allowance that grows with the blocks missed.
- [one-bidder](one-bidder.md): one function bids for payouts, sweeps and forwards, and which sweeps are urgent.
- [dust](dust.md): how the reserve pays for sweeping coins that are worth less than their inputs.

## Deposits

- [deposits](deposits.md): a log that Basalt alone determines.
- [memo](memo.md): why a deposit's memo names amounts, and is backed by one output.
- [forwards](forwards.md): an address for each account, and a connector that ends every withheld forward.
- [named-payments](named-payments.md): a memo that makes each credit say whose it is, in a third less space, and why it cannot split a network.
- [aged-deposits](aged-deposits.md): forwarding a payment that its owner can reclaim, at no risk to the others.
- [spare-connectors](spare-connectors.md): a way round a forward that the market has left behind.
- [lasting-connectors](lasting-connectors.md): four connectors for each set in place of spares, and raising a forward whatever the estimates say.
- [chained-forwards](chained-forwards.md): a forward that a reorg has left behind another, and who pays for moving it.
- [burst-of-deposits](burst-of-deposits.md): what held a burst to 500 deposits a block, and how a large block is read in parts.
- [connectors-for-bursts](connectors-for-bursts.md): six more connectors that take only full forwards, and why new addresses were no limit.
- [joint-forwards-outside-halts](joint-forwards-outside-halts.md): an older set's deposits can go by the baton's connector, in turns.
- [deposits-in-the-log](deposits-in-the-log.md): watches and sightings in blocks, in place of a second replication protocol.
- [log-of-credits](log-of-credits.md): a deposit is final when its credit is sealed, and what older sets still need.
- [whose-deposit](whose-deposit.md): why a customer follows from the sealed blocks and a txid alone.
- [customer-numbers](customer-numbers.md): one account for a million customers.
- [rescan](rescan.md): why the books keep nothing for strangers, and read the last blocks again at a handover.
- [one-reader-of-blocks](one-reader-of-blocks.md): why a missing row is no theft, and how far back a new node searches.
- [undone-credits-in-the-feed](undone-credits-in-the-feed.md): how the feed takes a credit back without breaking a client or a cursor.
- [recovery](recovery.md): going on after a deep reorg has undone credits.

## The chain

- [seal](seal.md): agreeing on a block at depth 12.
- [twin-seatings](twin-seatings.md): which of two seatings of one set wins, and how snapshots become equal without new rules.
- [election](election.md): how the devices could steal the vault, the three locks against it, and why a slow election is now void by a rule of the chain.
- [replacing-devices](replacing-devices.md): who approves a new device, and why signers and not blocks keep it to one seat at a time.
- [references](references.md): each reference once, by a rule of the chain.
- [marks-of-letter-case](marks-of-letter-case.md): why a reference in mixed case cancels a mark on the chain, and seven options that lost.
- [thin-elections](thin-elections.md): why the least rate of an election rises beside pools without signers, and the cures that count several days.
- [members-second-round](members-second-round.md): why neither a second round among the members nor secret tickets stop hostile devices and a deep fork.
- [stops-and-holes-of-the-rules](stops-and-holes-of-the-rules.md): a standing allowance, flooded signers, stale headers, a term without a recycle, and the floor on work.
- [delays-in-a-lag](delays-in-a-lag.md): why miners hold spenders and approvals while the chain lags, and why counting Basalt's blocks is not enough.
- [upgrade](upgrade.md): changing the rules of a network that is running.
- [second-rules](second-rules.md): what version 2 of the rules changed.
- [fourth-rules](fourth-rules.md): why the payout's new plan needed version 4 of the rules.
- [amendments](amendments.md): both layers change the fee settings and the rules, and stragglers stop.
- [list-of-references](list-of-references.md): 183 million references in one list that never changes, and a local index.
- [tree-or-snapshot](tree-or-snapshot.md): an authenticated tree in each block, measured against a digest once an epoch.
- [replay-speed](replay-speed.md): busy histories, what a replay costs now, and why it misses its target.
- [snapshots](snapshots.md): both layers sign the state once an epoch, so that no block waits for a digest.
- [proofs-of-balances](proofs-of-balances.md): what an account held at the last snapshot, from genesis and one Basalt block.
- [rolling-upgrades](rolling-upgrades.md): one value for the rules, an envelope that old builds skip, and amendments that wait for every quorum.
- [supply](supply.md): a check, apart from the executor, that no block mints.
- [lottery](lottery.md): what stands in for proof of work.
- [storage](storage.md): the chain's state, in memory and on disk.
- [a-block-costs-what-it-holds](a-block-costs-what-it-holds.md): why no block goes over the mempool or the unsealed chain, and which steps are still long.

## A node

- [checking-headers](checking-headers.md): signed Basalt blocks, and why the books check a branch before they leave their own.
- [anchor](anchor.md): a device that cannot be misled by its disk.
- [founding](founding.md): a mark that a service can use, and why no rule founds a network after every machine has rebooted.
- [needs](needs.md): one test of readiness, and the answers that need no seal.
- [checks-of-readiness](checks-of-readiness.md): why a route does not choose its own checks.
- [override-names-a-block](override-names-a-block.md): why a hash alone does not make the override safe, and what does.
- [members-vouch](members-vouch.md): the rule by which rebooted devices go on with no operator, and the model that refuted its first design.
- [building-the-vouch](building-the-vouch.md): what that rule left open, what the tests found, and how soon payments resume.
- [when-to-take-a-floor](when-to-take-a-floor.md): when devices begin a recovery seal, the model of progress, and why one hostile device can still silence ten.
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
- [sharing-events](sharing-events.md): describing each event once, for thousands of streams.
- [slow-devices](slow-devices.md): devices that take as long as hardware, and the hot key.
- [posing-as-basalt](posing-as-basalt.md): what a lying Basalt server can get signed, why the signer asks who runs it, and the memory that a hacked node can use.
- [signer-process](signer-process.md): the keys in a process with no listener, where to cut a node in two, and the pause.
- [relay](relay.md): a signer's node with no replica and no store, and the questions that it may ask.
- [keys-apart-by-default](keys-apart-by-default.md): why a node refuses signing keys unless it has a signer.
- [disk](disk.md): quick syncs, and no wrong answer from a damaged file.
- [segments](segments.md): a store for five years, in sorted files that never change.
- [replaying-history](replaying-history.md): which signatures a new node may skip, and what else made catching up slow.
- [joining](joining.md): a snapshot that Basalt vouches for, and a race with the replay in place of a timeout.
- [joining-over-a-lossy-link](joining-over-a-lossy-link.md): more connections, where loss keeps each one slow.
- [pruning](pruning.md): keep what a node would hold that joined two weeks ago, and leave the rest out of one merge.
- [not-kept-is-not-no](not-kept-is-not-no.md): a lookup has three answers, so that a block which a node no longer keeps is never taken for an absent one.
- [keeping-blocks-for-a-handover](keeping-blocks-for-a-handover.md): why a pruning node copies whole Basalt blocks once a handover is late.
- [history](history.md): what a long history costs, what only seemed to, and how we wrote a year of it.
- [auditing-snapshots](auditing-snapshots.md): how the audit finds each root without reading Basalt again.
- [audit-in-constant-memory](audit-in-constant-memory.md): an audit on disk, which goes on from the last one.
- [versions](versions.md): an upgrade must not look like a damaged disk or a forger.

## Operators

- [seats-need-a-signer](seats-need-a-signer.md): why only enrolled keys win, what that does to the bounds on theft, what a pool sees, and its standby.
- [who-can-sign](who-can-sign.md): how a device learns which signers cannot sign and why, also beside release 0.3.0, and that elections go unseated.
- [daemon](daemon.md): a signer's binary with no attack code in it, and a credential for every control.
- [hooks-for-attacks](hooks-for-attacks.md): how the attacks left the replica, and the circles of imports went.
- [five-crates-for-custody](five-crates-for-custody.md): where the books, the policy, signing and the search for deposits were cut apart.
- [operators](operators.md): a port for health checks, a node's role, names for the devices, and what following the runbook found.
- [bitcoin-core](bitcoin-core.md): what a node assumes about its server, and how it checks that.
- [basalt-failover](basalt-failover.md): several Basalt servers for one node.
- [failed-calls](failed-calls.md): one place that notes every failed call to Basalt.
- [kinds-of-failure](kinds-of-failure.md): the three ways in which a call to Basalt fails, and where the back-off lives.
- [genesis-units](genesis-units.md): refusing a genesis in the wrong units.
- [naming-the-cause](naming-the-cause.md): saying why something waits.
- [who-signs](who-signs.md): showing who signs, and how far a recycle is.

## The API and the wallet

- [cursors](cursors.md): an event's id names its branch of Basalt by a locator of payouts.
- [api](api.md): answers that stay true.
- [final-answers](final-answers.md): when a request is dead, and signing again is safe.
- [client-mistakes](client-mistakes.md): ways in which a careful client still paid twice, never, or to the vault.
- [search-index](search-index.md): an optional index that never has to undo anything.
- [paying-by-name](paying-by-name.md): which of the clients' guards the rule on references replaced.
- [one-place-for-a-payments-fate](one-place-for-a-payments-fate.md): what became of a payment, from the outbox and the node together.
- [spenders](spenders.md): an account's key stays offline, what a daily limit bounds, and why a thief cannot hold up its own revocation.
- [one-way-to-pay-once](one-way-to-pay-once.md): every payment has a reference, and the outbox is one file under one lock.
- [paying-a-list](paying-a-list.md): lists, cold keys and statements.
- [one-road-to-a-signature](one-road-to-a-signature.md): one module checks every row, alone or in a list.
- [fee-limits-follow-the-market](fee-limits-follow-the-market.md): why a default fee limit follows `base_rate`, and what a rerun offers.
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

## The tests and their judges

- [basalt](basalt.md): keeping the simulated Bitcoin out of the measurement.
- [lab](lab.md), [stories](stories.md) and [several-machines](several-machines.md): faults on real processes.
- [lab-for-unattended-years](lab-for-unattended-years.md): upgrades, coinbases and dropped deposits in the lab, and checking a large vault.
- [checker](checker.md): a judge that shares no code with the system.
- [oracle](oracle.md): one check of the promises for the lab and the simulation.
- [simulation](simulation.md), [model](model.md) and [fuzzing](fuzzing.md): the rare orderings and the odd inputs.
- [limits-are-bugs](limits-are-bugs.md): the known limits that had no expected failure.
- [hostile-parties](hostile-parties.md): attacks that can succeed.
- [ideal-payer](ideal-payer.md): judging a run against the best that its blocks allowed.
- [running-the-tests](running-the-tests.md): a quick set and a whole one, under nextest.
- [sorting-the-network-risks](sorting-the-network-risks.md) and [sorting-the-custody-risks](sorting-the-custody-risks.md): which open bugs were defects, and which were assumptions.
- [a-short-manual](a-short-manual.md): how the documents lost half their words.
