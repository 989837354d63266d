# Bugs

This page records what a test, a run or a second reading found in committed code: what was wrong, how it was found, and the fix. Some of the fixes were to rules for fees and for slow
elections that have since been deleted: [fee-limit](../fee-limit.md) and [election](../election.md#lock-2-again-a-slow-election-is-void) replaced them. The last two sections list what we have not fixed.
Each bug that was found after c5b4744 has [a file of its own](../README.md).

- [Old keys and hostile quorums](#old-keys-and-hostile-quorums)
- [Seals and forks](#seals-and-forks)
- [Payouts and sweeps](#payouts-and-sweeps)
- [Deposits, forwards and rescans](#deposits-forwards-and-rescans)
- [Stale answers](#stale-answers)
- [Peers and floods](#peers-and-floods)
- [The API, the wallet and the dashboard](#the-api-the-wallet-and-the-dashboard)
- [Disks, clocks and files](#disks-clocks-and-files)
- [Faults in the tests themselves](#faults-in-the-tests-themselves)
- [Known and left alone](#known-and-left-alone)
- [Still open](#still-open)

## Old keys and hostile quorums

**Eight ways for a hostile party to waste fees, stall or corrupt a store.** A fee ratchet by padding, a pin budget for each link of a
chain, members that withhold in turns, a flood of proposals, a committee's private fork, leaders that pass the lead around, a second
block at height 0, and a boaster at a cold start. Found by reading the code as an attacker and by running the attacks. Each has its
story and its fix in `hostile-parties.md`.

**Keys that were safe to forget could drain users' BTC.** The threat model lets such keys leak, and the devices then own an address that the books still follow. The earlier attacks
had only imagined those keys deleted. A reviewer in the position of all 15 devices found four holes, each now a test in `old_keys.rs`. To cash in, the thieves pay their own address,
wait for honest members to send fee outputs after those UTXOs, and take both.

| What the thieves did | Result in the test | Fix |
|---|---|---|
| They deposited 10 BTC there and spent it to the same address. The books dropped the claim, and took the BTC for spendable reserve. | With a reserve of 0.01 BTC, the vault ended 0.019 BTC short after four payouts. | A dropped claim is surplus until it meets the baton. |
| They spent their connector into 1,500 look-alikes. This needs a set that is not yet safe to forget. | All of them counted as spendable reserve. | Only the one that becomes the connector does. |
| They spent each fee output to their own address, or deposited it to their account. The books called that change, and refilled the daily limit. | 0.068 BTC lost in 120 blocks, where the limit allowed 0.026 | Change is what reaches the baton's address unclaimed. A sweep that a handover overtakes now refills nothing. |
| With an advance from a deep reorg, they deposited there. That cancelled the loss, and turned the operators' top-up into reserve. | 0.004 BTC short | A waiting deposit counts only at an address with a connector. |

Two more attacks worked and were at first only documented. The same keys can deposit without the fee, and can take a payment to their deposit addresses that the devices never let be forwarded. We later
closed the second for owners who reclaim in time ([forwards.md](../forwards.md#a-deposit-that-is-never-forwarded)).

**The devices alone could make a node call the wrong set safe to forget.** Attestations name a block and no office, so the devices can show a syncing node seals that skip a set. The node matched the
baton's addresses to its offices by position, and did not halt. In the test it called a set with 89 of the vault's 100 BTC safe to forget. The check of one seat at a time read the same list. A node now derives every address that is
not safe to forget, answers only if each is the one that the baton named, and halts otherwise.

**Two kinds of set were still called safe to forget before their depositors could reclaim.** The wait began when a set lost its connector, and was matched to an epoch by position. A second review reproduced both gaps (`forgetting.rs`).
A set whose handover a shallow reorg undid, and which the baton then skipped, had shown deposit addresses but had no connector to lose. And the devices could show a node with an empty disk another set in the place of one that
was waiting, which the node no longer derived. One rule closes both: no set is safe to forget from the oldest that forwards or waits, and a node derives that one address. The API now also tells a depositor not to put a reclaim off.

That review found nothing, by reading alone, in forwards that are withheld past their connector's demotion, handovers withheld across several offices, attestations of a rewind that are replayed after a second reorg,
or votes and approvals that are moved to a fork. The simulation has no thief with old keys and no devices that seal two versions of an office, so only the custody tests cover these fixes.

**A payment with no memo could still hide a shortfall.** A review of those fixes paid 3 BTC to a forgotten address while the vault was 3 BTC short. The books count that as held, and the rule against
signing read only the shortfall. Earlier tests missed it because an empty reserve also stops a small payout. A hundred withdrawals pay their payout's whole fee, and all were paid. The rule now leaves out what has
yet to reach the baton, as the recovery already did. The same review could not make an honest node halt over its offices, by lag or by a reorg that makes the baton skip sets.

## Seals and forks

**A lost vote was repeated just too late.** With exactly 11 devices and 2% of messages lost, 544 of 756 seals needed another
round. A device repeated its votes after 200 ms, which was also how long the others waited for a missing prevote. Found by the
seal's delay measurement. The first repeat now comes after 100 ms, and 85 of 1,472 do (`seal.md`).

**A BFT lock on a fork that producers had left froze the funds for good,** even with every device alive. Shown by the model's
"never stuck". All nodes now build on a polka that stays undecided (`model.md`).

**A pledge could stop seals for four weeks** if a handover beat its payout's parent. Shown by the same property. It now ends when
the buried baton leaves the address.

**Larkspur stopped for good when every rig was pointed at a new key.** A rig lost its tickets until its key was advertised, and an
advertisement needs a block. Found by seed 307418, the one such failure in some 50,000. A rig now mines for another key of its node meanwhile.

**A small miner could make every node delete a block that signers were bound to.** A node keeps four blocks of a ticket, and dropped any other that was off its best and preferred chains. In an emergency, a miner
forked below a pending payout, and signed four longer branches with the ticket of the block that the payout relied on. Basalt then mined the payout. No node had its block, so no payout could ever follow it. The same flood
could take a block from devices that were locked on it. A node now keeps every block that has been 12 deep on its best chain until a seal or Basalt decides. Found by a reviewer in the position of a small miner. The simulation's
`locks.rs` plays both stories, but its random faults have no miner that plans a fork.

Forks that deep are also easier than we had written. A miner can use each ticket on two branches, and move the honest producers from one to the other. In 1,000 days of random tickets, with every tie counted against it, a miner with 15% had 173
chances to undo 12 blocks that way, and 11 with a private branch. With 19% it had 898 and 175, and with 10% it had 9 and none.

**An undone credit could wait on a losing branch.** After a deep reorg, a node looked for undone credits only if its best chain had one. Miners could let another branch win between two Basalt blocks, and
honest devices would then seal a deposit that was gone. Found by a reviewer in the position of the whole committee. Blocks off the best chain are now checked at every Basalt block.

**Twelve tickets could fill a disk.** Blocks that have been 12 deep are never evicted, and between twin branches of the same tickets the greater hash won. A miner could sort any number of them by hash, and have each be the
best in turn. With 14 tickets and 2,000 branches a node held 6,044 blocks. A twin no longer displaces the tip, and the same flood leaves 56. Found by a review of the rule that keeps such blocks.

**Three tickets in a row could keep a node on a fork for ever.** The miner shows the network three blocks that fill a batch, and the victim their twins. The victim downloads the three, and the miner's peer then sends
another twin, which evicts them before the next batch. Five such devices would stop seals. A branch that is being downloaded from a signer in office is now never evicted. Found by the same review.

## Payouts and sweeps

**A bump could be refused again and again after a Basalt reorg.** A replacement of several pending payouts was priced to beat the
first. If it also needed the coins of a later, dearer one, Basalt refused it, and the queue waited for a block or for the market.
Found by reading the logs of `random-204` for another reason: one payout was rejected five times in a row. It is now priced to beat
each. The same could happen against a sweep that a reorg had put back beside the baton (below).

**Five more ways for a sweep or a payout to hold coins that it would never move.** Found by reading the planner for what could leave a coin
unswept, and each shown by a test that fails without its fix. [stuck.md](../stuck.md) has the reasoning.

- 64 hostile sweeps of one coin each filled the limit on pending sweeps, and no honest one was made. The limit is now a size.
- A hostile sweep, padded with signatures until it paid less than the market, cost more to replace than signers would pay.
- So did an honest one, once a rising market had turned most of its coins into dust.
- After a reorg undid a handover, its replacement could need a coin that a sweep held, and Basalt refused it again and again.
- A late deposit paid for the dust that rode in its sweep, so its owner was credited with less.

**One cheap deposit, undone by a reorg, froze every coin that was being spent with it.** Deposits were mined at 1.1 sat/vB, the market
rose to 5, and a sweep took them along with up to a hundred other coins. A Basalt reorg then put them back in the mempool, under the
market, and Basalt mines no child of such a parent. The sweep's own rate was fine, so nobody replaced it. A payout could stick in the
same way: one run ended with 1,474 withdrawals unpaid. Nothing was paid wrongly. Whatever spends an unmined coin is now replaced
([stuck.md](../stuck.md)).

`random-204` found it at c755e43, with six coins left at old addresses, but that run's files were overwritten before they were read.
Twelve reruns of it and `random-203` passed, and we suspected the hostile device, wrongly. We then kept the files of every failure. Most
runs were three at a time on machines of 8 cores, and all played the scenario as c755e43 generates it:

| Commit | Runs | Left coins unswept |
|---|---|---|
| c755e43 | 49 | 19 |
| 72ae076 | 29 | 7 |
| 51379ea, the fix | 96 | 0 |

Each of the 26 had a sweep or a payout waiting behind such a deposit, so we take the lost run to have been the same. After the fix at
least 49 runs had a spend of a coin that a reorg undid for good, and finished. Ninety of the 96 were still marked as failed, for the
[silent full disk](#faults-in-the-tests-themselves): the old scenario has it, and nothing excuses it now. Every promise held in them. So it did in 84 runs of other seeds.

**Planning a payout could loop for ever.** The price decides the inputs, and the inputs decide which sweeps must be paid for. After an
undone handover, a withdrawal that could be funded only at the lower price made the two take turns, and the node's thread never came
back. Found by reading the loop's argument for ending, which spoke of the rate alone; a test then hung. The price now only rises.

**What a reorg left behind was taken for a pin.** Replacing a 50,000 vB sweep at 100 sat/vB costs more than the pin budget, and so can
replacing a payout that was signed before the market fell. Signers refused, and the queue stood until the market went back, with no
attacker anywhere. Found by playing the stories of [stuck.md](../stuck.md) at other rates than 5 sat/vB. The vault's own fees are now left out.

**Sweeps at several prices overran their half of the reserve.** Each was judged as if all others had its own price. A coordinator
could sweep the largest coins at the top of the band and further ones ever cheaper: 314,479 sat of a share of 225,585 in a test,
which with the payouts' half leaves the vault short. Found by reading. Every coin is now reckoned at the top of the band.

**A small deposit at an old address waited for a hostile signer.** A handover gave pure dust enough for the script, but a UTXO of 4,995 sat only enough for the key path, because the offer followed
its value. A hostile device had a seat on the key path, no other path was paid for, and only the next handover could send more. Found by seed 43250 at b78afbc, where the next elections were void.
We first suspected the coordinators, which kept blaming that device, but they were right. Small batches now get what dust gets.

**A sweep that burnt all it could held its fee output in the mempool for good,** so two sets never became safe to forget. A replacement must pay more, and a fee output with no UTXOs beside it is never doubled.
In seed 112941 at 0a80918 the sweep was an honest one by the script, just under the market fee rate. In 113183 it was hostile, and a reorg had undone its other input. A sweep by the script, or with other UTXOs, must
now leave 370 sat, which lets the fee output go home alone by aggregated keys. The simulation's exception for such sweeps is deleted.

**A handover could leave the reserve just under its floor.** The UTXOs that it carries could cost half of what lay above the floor, and so could its fee outputs, but its own first input was counted in
neither. A test on real processes saw 249,242 sat against a floor of 250,000, in a run where it looked before the sweeps' change had come back. The handover's whole fee now counts. No money was at stake.

**Sweeps stalled for minutes when 17 signers shared two cores,** with no attacker. A coordinator now [adapts how many it signs at once](../coordination.md#how-many-sweeps-at-once).

## Deposits, forwards and rescans

**The smallest late deposit paid for the whole sweep.** A claim never exceeds what its sweep delivers. When a sweep held only late
deposits, the claims were filled in input order, which is largest first, so the last one bore the entire fee: 308,843 sats in one
run, and a small enough deposit would have lost everything. Found by the simulation's balance check, in 35 of the first 1,000 seeds.
All claims in a sweep now shrink in proportion. The check had demanded the full amount, which the rule never promised; it now allows
a late deposit its proportional share of the fee and no more.

**A late deposit could still be made to pay for dust.** The rule was skipped for a sweep that replaces a stuck one, and a coordinator can
get any sweep stuck. Found by reading. It now holds for every sweep, and an honest replacement that cannot carry its dust leaves it behind.

**A top-up that a reorg put ahead of the handover was never swept.** The journal had admitted it; simulation seeds 185 and 200 of 7536482
showed it. The books now remember recent outputs to addresses that they do not know yet ([deposits.md](../deposits.md)). That fix missed an
address which the baton skips altogether, as seeds 700205, 703215 and 704463 of 845f80c showed.

**A handover that was a week late stopped signing for as long as it takes to fetch that week again.** The rescan for the new address starts at its election, and a node could pass
over only its last 64 blocks. Slow signers fetched 1,200 to 1,400 blocks a second time, which outlasted the calm. Found by seeds 42217, 44241, 49057 and 50257 at b78afbc, and by 12 of 20,000 more at 0a80918.
A restart had the same effect on a smaller scale, and so had one payment to the new address, after which every block was fetched. The simulation's wait for slow hosts had
allowed for such a rescan. That allowance is gone. A node now keeps a filter of each block on disk, with spends as well as payments ([rescan](../rescan.md#a-late-handover)).

**One depositor could stop everyone's forwards, and take the money back afterwards.** A node keeps a bounded number of deposits, and dropped those that could pay least. But a payment that is never
forwarded never pays. A reviewer in a user's position paid an expired deposit address 16,800 times with a high limit, and its node then announced no ordinary deposit. At a set that had lost its signers, or while the
reserve was at its floor, about 4,100 such payments filled every node's pool, which late deposits could also do with no attacker. The sets now take turns at the room, and one that has stopped forwarding gives way to all
(`crowding.rs`).

**A stranger's memos could hide an account's deposits, and overstate what it was paid.** An account's list was read by transaction, up to 8,000 entries, other accounts' included. Four memos of 2,400 names
left no room for its real deposit, which an event stream would then have called `unconfirmed`. Their `paid` was whatever the memo said, on an output of 330 sat. Found by the same review. The list is now read by output, and
`paid` is at most what the output holds.

**A hostile device let one deposit through in each block, and the others waited.** Only one forward of a set can be pending, and coordinators never replaced one that paid the market fee rate.
We had listed that as a delay of one block each time, but it cost the device nothing and had no end. In seeds 108137 and 112386 at 0a80918, deposits were still trickling in 100 s into the calm. In 102917, 108479
and 114465, small ones arrived alone at old addresses, where they needed a handover's dust budget. A coordinator now replaces such a forward if it can carry twice as many deposits. A small UTXO that
reaches an old address alone can still wait for the next handover.

**A device announced a deposit that it watched only once.** It checks its known deposits again at each block, and then dropped its own repeat as old news. A coordinator that had restarted or been cut off never heard of the deposit,
which then waited for a backup: 79 s at real speed, and over 80 blocks in seeds 308595 and 338351 at 3fa6d1a. Nothing was lost. Our first fix repeated only the deposits that a device watches itself, and a review found that other devices did not relay those. A device now passes on
whatever it has checked again, which deleted a flag.

## Stale answers

**A node that had lost Basalt went on showing its books.** A replica stays ready through an outage of Basalt, so that Larkspur
keeps recording, and the API took that readiness for its own: it would have handed out a deposit address that the baton had
since left. Found by reading the replica while writing the runbook. What depends on Basalt now answers 503 until it is back.

**A liar could still hold up a cold start by reconnecting.** A failed download discredits a claim, but a new connection starts with a
clean record, and a node with too few vouchers renewed its patience at every step. Nodes could so be kept saying "behind", and
vouching for nobody. Found by reading the fix for the boasting peer. Patience is now renewed only by progress, or while a node hears
fewer than two peers.

**A cut-off node said `pending`, and then `recorded`.** It saw a payout in Basalt's mempool that relied on a block it had, but whose
seal it had missed. The next payout replaced that one and relied on a block it lacked, so the withdrawal fell back below `saved`.
Nothing was lost, but a client takes `pending` to include `saved`. Found by the independent checker in `scenarios/cut-off.json`.
Outside an emergency a node now shows a payment only as far as its own seal.

**Producers that heard only each other answered from the past.** Two peers were enough to be ready, so an island went on saying
`recorded` or `not_found` for saved withdrawals until Basalt mined a payout that it could not follow: ten minutes at real speed.
Found by reading the rule for readiness against promise 6, and shown by `scenarios/island.json`. Answers about the queue and the
money now need a lease that starts at a ready device (`checker.md`).

**A cut-off node came back on an old lease.** A few nodes were cut off, and Basalt paused. They said `catching_up`, and when Basalt
resumed they said `ready` again on what was left of their lease, up to 6.8 s behind. A node that comes back must know what was saved
2 s before. Found by the independent checker in 6 of 120 runs with random faults. A node now begins to answer only on a lease that
was granted at most 1.5 s before it came back, and otherwise waits for the next. Four of those seeds then ran 36 times without it.

**A client that changed nodes could see `saved` taken back,** for up to 8 s at a node that had just been cut off, and behind a load balancer
the wallet could have concluded that a saved request would never be recorded. Found by reading the lease against promise 6. No node can
close this alone, so each answer now says how far it reaches, and a node refuses a client that has seen further (`api.md`).

**Devices vouched that no newer seal existed, having voted for it.** A split came between a seal's precommits and its decision, so only the
smaller side saw it. A device that restarted on the other side found five peers with nothing newer, and answered `recorded` for 7 s and more
after a client had been told `saved`. Found by the independent checker with seed 301 of the random faults. Five devices include a signer of
every seal, but not one that knows it. A device now counts toward a lease only while it is ready and has no precommit open ([checker.md](../checker.md)).

**In an emergency, a client could not tell a final `pending` from one that may go back.** Past a deadline a withdrawal is `pending` or `paid`
before it is saved, and the answer looked like any other. The lab's own client took it for "saved", and the same node later said `recorded`:
once after it lost sight of the payout, and once when it was cut off and the payout grew past its chain. No payment was wrong. Found by the
independent checker in 2 of 6 runs of random faults with a deadline of 7 to 9 Basalt blocks; no fault run had reached a deadline before.
Such an answer now says `provisional`, and `RequestStatus::is_saved` is the one test for clients.

**A restarted node said that no set forwards deposits.** It was ready a moment before its first look at Basalt's mempool, and its list of forwarding sets needlessly depended on that. The test that compares a
returning node's very first answer with the others' caught it once, on a busy machine. The list now reads only the books, and `/v1/vault`, which also shows the pending payout and the market fee rate, waits for the mempool.

## Peers and floods

**A peer's first gossip could overtake the news that it had connected.** The two wait in different queues, which take turns. The
replica ignored the message, and gossipsub then took every later copy for a duplicate. Found when two of the tests with hostile
peers failed on a busy machine: a forger was not dropped. A queue that holds a new connection no longer gives way.

**Callers could starve gossip, downloads and the API.** After the fix for gossip that overtook its sender's connection, nothing else ran
while any new connection waited in the prompt queue, and a stranger can keep one there. Found by reading that fix. Only what came after the
connection now waits for it.

**A peer that sent an oversized or unreadable gossip frame kept its connection.** Gossipsub ended the stream and told nobody. Found by
reading its handler. The node now reads that stream itself and drops the peer (`gossip.md`).

**One address could lock every new peer out of a node,** with 256 sockets that never began their handshake, and eight could do the same to
the API. A member that restarted could then reach no device. Found by reading the limits as a stranger. Spare places are now kept for
addresses that hold hardly any.

**The owner of one ticket could stop every device.** A full batch with any new block in it counted as proof that a node was behind,
which takes its readiness away for 3 s. One ticket signs any number of new blocks, and while nothing is sealed it never gets too old.
The same peer also kept the turn to be asked, and was charged nothing for the work. Found, like the next five, by a second reading,
and each shown by a test that failed first. A batch is now proof only if it lengthens the best chain, by 12 blocks or by all
that it holds. Any other is charged to its peer.

**Every block of one ticket was relayed.** The tree keeps four, but gossip passed on all 40 of the test's. Enough of them would use up
honest nodes' budgets at each other, which their votes share. A node now relays four blocks of a ticket.

**One device could vouch as five.** A device is ready once five others vouch for it, but they were counted by peer, and any number of
peers can prove one key. So one liar, or a few live copies of an honest key, could make a stale device vote and grant leases. They
are now counted by number, and a device's own twin not at all.

**20,000 satoshis could shut every withdrawal out of the pool for a day.** A full pool gave up only the end of a long queue. One
request behind a gap from each of 20,000 accounts left it none to give up, and each refusal cost a scan of the whole pool. Likewise 500
free advertisements that could never be recorded kept every new producer out. A full pool now gives up first what cannot be recorded, and
then free transfers for withdrawals, by a ranking that is made once a block.

**A member told any peer which seat it held.** It refused a stranger's proposal in the name of each of its seated keys, and its status
told everyone that it signs. Members now hear proposals from devices alone, and tell only devices.

**A block with an invented credit was read from disk at every tick,** 40 times a second on a signer, until a seal dropped it. With seals
stopped such blocks pile up. Each is now read once for each Basalt block.

**A stranger on the network could stop payments or forwards in three ways, each almost for free.** A reviewer in that position found them by reading, and each has a test that failed first. The simulation
has none of them, since it models neither processor time nor a crowd of peers.

- *It could make honest nodes ban each other.* A full mempool refuses a request before it checks the signature, and a batch was relayed if half of it was new. So a forgery travelled beside a new
  request, and every peer with room banned the node that had relayed it. Requests behind a gap fill a mempool and never pay. A batch is now relayed only if every request in it was accepted.
- *It could keep every deposit from being forwarded.* All announcements waited for Basalt in one queue, in the order of their outpoints, and false ones cost nothing. A node now checks its own first, and
  then each peer's in turn. We deleted the charge for announcements on a peer's rate limit, which a stranger escapes with a new identity and an honest peer does not.
- *It could keep a device from voting.* Each peer may use a tenth of a core, but a device admits 256, and their messages waited in one line with the votes. With 100 peers from one address, each proving 4,096 keys
  within its limit, no withdrawal was paid in three minutes. On a signer, such peers now share one queue, which rests after each turn for as long as the turn took. The same test takes 10 s.

**The strangers' queue could keep members away from a device.** A member that reconnects is a stranger until its proof is read, which took 135 s behind 50 flooding peers. A full device evicted an unproven peer
at random, so a stranger who kept calling from one address pushed the member out long before that. The evicted peer now comes from the largest network group. A rest also lasted as long as any pause of the process
in the turn before it, and is now 2 s at most. Found by a second reviewer. Two other floods did not stop a payment: 250 peers with a million live keys, and 200 peers gossiping false announcements. At 200 MB/s
the second held up seals for over 12 s, and the device used 1.5 GB. That was fixed later as [bug 21](21-strangers-gossip.md), and the member's wait as [bug 22](22-member-kept-out.md).

## The API, the wallet and the dashboard

**The OpenAPI document was not valid, and two calls had no body in it.** The generator leaves out a response's required
description, and does not read bodies from a handler's arguments. Found with `openapi-spec-validator`; our own test only followed
references. It now checks both.

**`wallet status NUMBER --wait` gave up on a node that was catching up.** It looked the number up once, outside the loop that
waits. Found by rehearsing the runbook's emergency, where the node has 4,032 Basalt blocks to read.

**An emergency payout in the mempool was reported as "waiting for signatures".** The API counted pending payments only up to the
sealed block, which an emergency leaves behind. Seen in the runbook's rehearsal. A pending baton now counts by the same rule as a
mined one: in full, if the block that it relies on is on this node's chain.

**In an emergency the status could not name a high market or an empty reserve as the cause of a delay.** It looked for the cause by
planning a payout up to the sealed block, which an emergency leaves behind. Found by reading on when the emergency tests on real
processes met the wrong count of accepted payments. Past the deadline it now plans up to depth 12, as the coordinator does.

**Asking why payments were late made them later.** Each call for a status or a request planned a whole payout on the replica's
thread, as soon as the queue was 3 s behind. Found by reading the code after a capacity run that never drained (`capacity.md`). The
reason is now worked out once for each state of the chains and the mempool.

**An event stream could tell a payment twice.** All streams share one status, which is up to 100 ms old. A stream that had read further
took that status's lower count for a Basalt reorg and went back. Found by reading, and shown by resuming a stream just after a payment.
Only the stream's own reads now move it. The same reading showed the opposite: a payment that a reorg moved to another payout was not told
again unless its count was seen to fall. A stream now remembers the payouts that it has told of, and checks that the last still stands.

**A good block was called invalid, with "do not send this block again",** if it reached the API before its parent or its slot. Found by
reading. It is now `block_too_early`, and may be sent again.

**The client waited for ever on an event stream whose node hung.** Found by reading. It now gives up after three missed signs of life.

**A public dashboard showed a healthy committee as offline.** Members make themselves known to devices alone, and the runbook says to
serve the public from a node without keys. On a producer the page said "43% of the weight online, needs over 50%" beside "payments are
flowing". The demo and the browser test both looked at a device's host. Found by opening another node's page in the rehearsal. Such a node
now counts the signers of the newest seal while seals keep coming, and the page says "at least".

**A withdrawal's page ticked "Saved" for a payment made in an emergency without a seal.** It took the states for a ladder. Found by
reading. The step now stays open until the withdrawal is sealed or settled.

## Disks, clocks and files

**A flipped bit could make a saved entry look absent.** The store put a checksum on each entry and checked both neighbours of
every miss. Its test passed with 100 flips in a debug build, where redb verifies the whole file as it opens. With 5,000 flips in a
release build, one read answered "absent" with no error. Every page is now checked under redb, and debug builds no longer hide the
difference (`disk.md`).

**A busy disk stopped nodes that had nothing to save.** Every node synced once a second on the replica's thread, at two waits for
the disk and 60 KiB or more each time. Found in a hard hour on a machine whose disk was saturated, where nodes kept falling back to
catching up. A sync is now one append, and the routine write does not wait (`disk.md`).

**No node could read a Basalt block 0 of 100,000 coins.** It is 4.3 MB, and the `bitcoin` crate's stream decoder stops at 4 MB
with "IO error". The nodes mined, never saw Basalt and sealed nothing. Found by the first scenario with a vault of that size. A
block is in memory and bounded before it is decoded, so it is now decoded without that limit.

**A genesis file with a huge `speed` hung the node.** Found by fuzzing genesis files. The check now bounds it.

**Two faults found by reading that no test here can stage.** The steady clock stood still while a machine was suspended, so a node woke with
its peers' word still fresh and could answer from hours ago; it now counts that time, and so notices a pause. And a new key file was synced but
its directory was not, so a power cut could lose a key whose account had already been shown.

## Faults in the tests themselves

**A test that could not fail.** The test that a vote is on disk before it leaves still passed with that sync removed, because the
routine sync happened to come first. Found by planting the bug (`simulation.md`). The test now uses up the routine sync beforehand.

**Three checks had grown looser than the promises.** Found by reviewing every test that was changed after it failed. The simulation
accepted a range for a late deposit's credit (`simulation.md`). The independent checker let a node's count of payments stand in for
its count of saved withdrawals at any time, and now does so only once a deadline has come. And the test of a fee bump had stopped asking
that the status show no delay, after that failed on a busy machine. Four runs starved of CPU did not show a delay.
Freezing nodes at random for 1.5 to 4 s did, in two runs of four, with a true reason: fewer than 11 devices online. The test now
waits for a bump with no delay while Basalt stands still, and fails at once on any reason that stalled signers do not
explain.

**Basalt's acceptance log left out the witnesses,** so nobody could check who had signed a payout that was replaced, which most
are. Found by the independent checker on its first run. The log now holds whole transactions.

**The Python checker called an honest committee wrong once a key had been replaced.** No output file said that a block replaced a key,
so the checker went on counting that key's blocks. No scenario could replace one, so it was found by reading. Blocks now list their
replacements, in the API and in `larkspur-blocks.jsonl`, and the checker judges the test that replaces a key.

**The checker excused too much in an emergency.** A replaced payout with any lock time and an unknown block in its mark was not judged at
all, even if it paid a thief by the normal leaf. Found by a review that forged one. It must now use the emergency leaf, come before any seal
of its height, and pay only what was asked for, once.

**The oracle and the checker forbade what the guarantee on seats allows.** In seeds 46039 and 48244 at b78afbc, a handover was buried, signers approved the next change, and a deep reorg then undid the handover.
It paid too little to be mined again, so its replacement brought both new devices. Both judges excused two handovers in quick succession after such a reorg, but never one with two new devices.
Signers could pass the baton through the set in between, but that would only prolong the time in which the two federations differ by two seats. We therefore changed the judges. They now see the transactions of
undone blocks, and ask that the baton was really buried with each earlier federation. Before, any deep reorg near the handover excused the wait. With the signers' wait removed, the new rule failed 16 of 100 seeds
with deep reorgs and the old one 9, of which 7 were the same. `larkspur audit` sees no undone blocks, and still reports such a handover.

**The oracle overlooked a burial that two reorgs undid.** In seed 328489 at 3fa6d1a, a handover had six confirmations when a deep reorg undid it, and a later reorg undid its parent. The oracle traced the baton through the undone blocks
in the order of the reorgs, met the child first, and did not know it for a handover. It now traces the baton in any order, and its rule is the same. No guarantee was broken, and no money or answer was wrong.

**The lab called right books wrong.** After a Basalt reorg a late deposit was swept to an address that the baton had already left, and so
swept again. The second fee took 3,904 sats from its credit, as the rule says, and the independent checker agreed to the satoshi. The lab
knew of only one sweep. Found by `random-204`. It now allows each further sweep its fee and no more.
An independent review confirmed that the old check was wrong, and found the new one looser than it need be: it should replay each
sweep's shares, as the simulation and the checker do.

**The probe questioned the wrong network.** It runs until the lab exits, which is a moment after the lab has freed its ports. With
several runs on one machine, the next cluster took them, and the checker called its block 0 a seal undone. Found by `random-4763`,
five runs at a time. The history now records when the nodes are stopped, and the checker reads the probe up to there.

**A scenario in which every node was dead never noticed the emergency deadline.** The lab took Basalt's height from the nodes'
status. Found by a scenario that kills everything and restarts nothing. The lab now asks Basalt.

**A scenario with all devices hostile never gave up.** The lab counts hostile devices as absent and so waited for the deadline, but
they went on sealing, and each new set brought a later one. Found by a hand-written scenario that was still running after 17 epochs.
It now waits no longer than the emergency delay after the last event. Our first fix used the deadline of the set that the lab had last
seen in office, and a review found that too early for a set that was just taking office.

**A scenario with a hostile quorum could run for seven hours.** The lab counted hostile signers as absent, and so waited for the emergency
deadline before it gave up: 4,032 Basalt blocks by default, even when every device was hostile and no deadline could free anything. Found by
playing scenario files written from the format's description alone. It now waits on their account only if the honest signers could spend without them.

**A fault scenario demanded a report that could not come.** `random-204` filled a device's disk for 2.2 s while it was cut off from all
producers and Basalt was down. It had nothing to write, so it had no failure to report; every promise held. We twice wrote a rule to excuse
such a silence, and each time a review found a node that could hide behind it. Now nothing is excused: a random scenario keeps a full
disk full until three blocks have passed with no partition.

**The simulation's operators ignored an alarm.** In seeds 104937 and 112067 at 0a80918, lost deposits left the reserve above zero but under its floor. Signing resumed, and sweeps stopped with `reserve_floor`, as the
documents say. The runbook asks for a top-up, but the simulated operators paid only during a recovery. They now answer that alarm too, if there has been a loss. Nodes did not change.

**The simulation took a rightful halt for a false one** in seed 247107 at 51a8b4e. A deep reorg had undone a credit, and one node raised the alarm again and ended it within a single step. The check read the node's state after that step, and not the
reason that the node had reported. It now reads the reason, and still accepts only an undone credit after a deep reorg.

**Two fuzz oracles had fallen behind the rules,** and failed within minutes at 3fa6d1a. The policy's priced the whole allowance at the market fee rate, where the rule says the top of the band. It now states the rule exactly, which is
stricter whenever fewer than three blocks have passed. The books' did not expect thieves with both layers' keys to pay out more than was ever credited, which the books cannot tell from an advance. It now accounts for that amount
exactly, and has lost its exception for the debt. After 2.4 million more inputs it failed again, because it charged the deposit fee to a forward, whose memo names amounts after the fee.

**A test demanded that three hostile retired devices of four sweep their own address.** That held by luck until a change of timing left a fee output of 1,210 sat there. Every payment must still be made while they are hostile, in the same
time, and every address with an honest quorum swept. The others must be empty once those devices are honest again.

**The test of a private fork failed in about one run in eight on real processes, through no fault of the system.** In the nine failures that we examined, the fork was either refused or never sealed. The attack itself
depended on timing: its devices allow each other half a second to sign, which a busy machine does not give them, and a miner with half the hashrate could win a public election first. Resending
lost blocks and shrinking the miner made it no better (6 failures in 25 runs). The same attack, by the same hostile code, now runs in the simulation, where it replays exactly, and every honest node is checked and not only one. It passed with 15 devices, and uses four to save minutes.

**The calm demanded two things that nodes do not promise.** Both seeds failed at 51a8b4e, and we changed the simulation and not the nodes.

- In seed 102917, 370 sat of a sweep's change reached an address just after the baton had left, and only a handover pays for dust. None came, because a fault had throttled the largest rig for good. The next two
  elections were void, with under 34% of the usual rate. No node votes by itself for less than half, and no simulated operator forced the vote.
- In seed 226766, hostile devices signed forwards at 0.1 sat/vB for deposits that could not pay the market fee rate, and a miner took one now and then, all through the calm. The last two came 11 and 7 blocks
  before its end. Each deposit then needed a sweep and six more blocks, and the last was so small that it needed a handover.

All other work still has 80 blocks. If dust or such a forward outlasts them, replays pause, the operators vote as the runbook says, and a handover must come. Everything must be done 80 blocks after that.
This gives those two kinds of work more time than they had, and exempts nothing. A dust budget between handovers would have been one more signing rule, and a way for strangers to spend the reserve in every block.
That was a mistake, which hid [bug 54](54-dust-waits-for-a-handover.md). Dust has since got a budget between handovers, and the calm no longer waits for one.

## Known and left alone

Reviews found these too. Each costs only time, or is a detail of a limit that the [threat model](../../docs/security.md) states, so none got a rule.

**Delays in signing.**

- Up to four hostile devices that lead slowly cost about 3 s, or a minute if they lie about their progress. One that seats a set before its address is derived costs about 1 s an epoch.
- A signer that spoils a payout's MuSig2 session costs up to 1 s, and is then left out for 120 Larkspur blocks. Spoiled sweeps cost 2 s each, and 30 s before the script is used.
- If a stranger pays an elected set's address before the baton arrives, each node fetches those blocks again at the handover.
- If the first coordinator withholds a forward, a backup makes it within a minute. On a clock so fast that Basalt's blocks come every second or two, that can take dozens of blocks.
- A flood of direct messages can keep a reconnecting member waiting for minutes.
- With the reserve at its floor, or within a few fees of it, a handover takes few UTXOs along or none. The next withdrawal may then wait for a sweep, which took two more blocks in a test.

**Crowding others out.**

- For 2.9 BTC a day, 5,000 accounts can fill Larkspur's blocks. Thousands of funded accounts can, for free, make a node reject withdrawals that arrive out of order.
- Deposits with high limits can fill a set's forwards. A node that holds 16,000 gives up the cheapest, whose owners must then announce them.
- While some 32 peers flood a node with false announcements, it checks only the best-paying of each honest peer's, whatever their sets. Payments to a set that cannot forward can then keep out another set's.
- Old keys of both layers can deposit without the fee, and so open accounts for free or delay other credits with thousands of 1 sat each.
- Dust with a memo can crowd an account's real deposits out of its list in the API. A lookup by transaction id still finds them.
- A rewind can stay on a node's best chain if Basalt restores its credit at the very next check. The next block credits it again, and no balance changes.
- While seals are stopped, a miner can make every node process long forks. The filters of Basalt's blocks grow for as long as the baton stays at one address.
- A miner with 10% can orphan enough of the members' blocks that no node votes by itself to lower the usual rate. Their operators must then force the vote.
- Many addresses together can slow the API, and free identities can delay a cold start.

**Replacing a device.**

- If the new key is lost during the delay, its seat is dead until the next change.
- Retired keys count among the old keys that can mislead a node with an empty disk, and such a node may show them which member it is.

**Recovering from a deep reorg.**

- An advance is repaid from its account's next deposit, even if a stranger made the one that was lost.
- If a reorg undoes a handover for good, the payments to the new set's deposit addresses count as lost until signing resumes. A top-up must cover them, and what comes back ends in the reserve.
- Basalt keeps no trace of a lost branch, so a later node or auditor takes the seal's word that an undone credit was once real. Old keys of both layers can therefore add advances, up to the reserve, to a false history.

## Still open

The threat model's [open risks](../../docs/security.md) list the open bugs of the system. What follows concerns its tests.

**`random-faults` lacks some events.** It never replaces a device, changes the hashrate, votes or reorganizes Basalt six deep, and the campaign gives it no separate estimates. The simulation does all of those.

**At c755e43 the lab exited with 1 in one run of `random-203`, and we cannot say why.** Its files were overwritten. The seed has since
passed 75 times at that commit and 28 times at 72ae076. The likeliest cause is the lab's old check of a deposit that is swept twice,
above. At c755e43 that check failed `random-24689` in the same way, over 2,140 sats, while the independent checker passed it. Nothing
ties it to the lost run.
