# The seeded simulation

Real processes find the bugs of sockets and disks, at a few runs an hour, and a failure seldom comes twice. The orderings that lose
money are rarer than that. So `larkspur sim` runs the production `Replica` and Basalt's real ledger, script interpreter included,
over a simulated network, disk and clock.

## What is real and what is not

Everything from the bytes of a message inwards is real, signatures too. Faking them would be faster, but then a heckler's garbled
message and a traitor's damaged share would test nothing. In return the networks are small (4 or 7 devices, 2 to 6 producers) and in a
hurry (epochs of 25 to 70 blocks), and a seed takes about a second of one core.

Not real: libp2p, redb, the HTTP API and the Basalt client, and the time that computing takes. A step is atomic, so a crash falls
between two flushes; it loses all unsynced writes and every message still on its way.

Each seed leaves out a third of the kinds of fault, so that the others meet in odd ways. A third of the seeds have transactions,
clusters and blocks so small that three withdrawals a second run into their limits. A third have a deadline within reach.

Faults stay within what the promises assume: one lost disk at a time, a minority of hostile devices, no Basalt reorg as deep as a buried
block. Old disks on all signers at once are a test of their own (`testing/sim/tests/network`).

Some things stay wrong through the calm, and all the work must get done in spite of them. In half the seeds each host takes its own
time, up to half a second, to fetch a Basalt block, while its view of the mempool stays quick; as a passing fault that goes up to 8 s,
or five blocks. In a quarter, as many devices as a seal can do without are hostile from start to end. In half, the market stays
between 2 and 40 sat/vB.

## Three rules, removed one at a time

`scripts/remove-rules` applies each patch in `scripts/removals/` to a scratch copy, and fails unless seeds then fail with the
complaint that the patch names. The patches only take a rule out: the attackers are those of every run. At commit `3d08e5c`, seeds 0
to 99, which all pass with nothing removed:

| Removed | Seeds that fail | How |
|---|---|---|
| The baton check: a baton descends from genesis | 27 | a payout is signed that spends a stranger's look-alike, and no true baton |
| The seal's ancestry check, with fork choice left alone | 100 | 54 go on signing beside a conflicting seal; 46 take a seal that goes backwards |
| The retired-address rule | 65 | a deposit is credited while its coin is at a retired address |

**The baton needed a new attacker.** A signer builds each payout itself, on the baton in its own books, so a proposal that names
another coin has no line to slip past; our first plant, below, had to teach both the signers and the traitor to build on one. What
decides which coin is the baton is the books. So a stranger now pays the vault with a transaction that differs from the next payout
only in its inputs.

**Within the promises' assumptions, the ancestry check is a second lock, and no fault shows its absence.** Every seal needs an honest
device, which votes only on its own best chain, and fork choice ties that chain to the last seal. Even a forged seal cannot move a node
without the check, because the node has thrown the rival branch away. What is lost is the alarm: the node takes the seal for one whose
block it has yet to fetch, and goes on signing while both layers stand behind two histories. It also takes a seal for an older block
as its newest. So each run ends, after its audit, with one of those two seals, signed with every key. That is a staged act and not a
random fault, which is why every seed fails.

## Other planted bugs

These were planted by hand in an earlier simulation, and are not kept.

The first 24 seeds passed at the first attempt, which said as much about the checker as about the code. So we planted bugs, one at a
time, and ran seeds 0 to 199. With none planted, all 200 pass.

| Planted | Seeds that fail | How |
|---|---|---|
| Signers take any vault coin for a baton (and the traitor builds its look-alike as they would) | 31 | 20 pay without the baton; 11 never finish |
| A deposit to a retired address is credited at once | 130 | credited while at a retired address |
| Depth 12 is final without a seal | 14 | 12 take back "saved"; 2 halt |
| Devices vote without regard to Basalt's payouts | 1 | the baton is off the sealed chain |
| Signers pay from unsealed blocks | 1, then 47 | see below |
| A node is always ready | 0, then 163 | see below |
| Nothing waits for a sync | 0 | caught by a unit test only |
| The seal's ancestry rule is gone, from fork choice and from seals | 40 | 36 take back "saved"; 4 halt |
| Only a seal's block need not descend from the last seal's | 0 | see below |
| A late deposit always pays its share of a sweep's fee | 0, then 136 | see below |

**Two bugs slipped past the first checker.** Paying too early does harm only if that very block then loses a reorg, and a stale
node's answers are old but not false. The checker now holds every normal payout against what was sealed anywhere when it was
broadcast, and every ready node against what two others held 6 s before.

**A missing sync does not show.** It takes a device that votes, crashes and votes otherwise, on two branches that are both 12 deep,
and the checker cannot read votes.

**The ancestry rule cannot be removed by deleting its lines.** A node discards every branch that forks below its sealed block, and
accepts a seal only for a block that it holds, so our first attempt changed nothing. The second kept the whole tree from genesis, let
fork choice take the heaviest branch wherever it forks, and took the comparison with the sealed block out of the seal's check, the
voter and the download. As a control, the same rebuilt tree with the rule left on passes all 200. No new fault was needed: the spare
rig's forks are up to 16 deep, and in the control 74 of them, in 56 seeds, reached below the seal and were refused.

With the rule taken from seals alone, nothing failed until runs ended with a forged seal (above).

**A range hid an overcharge.** When late deposits began to share a sweep's fee, the checker went from an exact credit to anything
between that and the deposit's share of the fee. But a deposit owes nothing while the sweep's other coins cover the fee. The checker
now follows each deposit through Basalt's blocks and requires the exact amount. Seeds 0 to 599 pass with it; the ten thousand below
ran with the range.

The fourth row is thin: 1 in 200. Deep forks during an emergency are rare here, and the model checker covers them better.

## What it found

One unfairness in the first 1,000 seeds: the smallest late deposit paid for a whole sweep (`bugs.md`).

**It missed the sweeps that hung on a cheap deposit,** which real processes found, because its calm always brought the market back to
1 sat/vB and so mined everything. A lasting market rate was not enough: seeds 0 to 599 passed with it. With a fault that raises the
market for good during a reorg, 3 of seeds 0 to 399 failed before the fix, and those three pass after it.

Our first lasting market failed 9 of 400 seeds with a deposit that was never credited. The checker was wrong: it counted deposits that
had been sent, and Basalt never mines one that the market has left behind. It now counts those that are mined.

The stranger's look-alikes found that a plain payment to the vault is lost to the books if a reorg puts it ahead of the handover.
That was the one failure in seeds 0 to 1,499 when they were first run with all of these faults.

## Views of their own, and devices that keep back

Every harness gave all signers one mempool and one estimate, and published whatever was signed at once. That hid a halt and two ways to lose
money ([fee-limit](fee-limit.md)). Basalt now keeps a view for each client, which the simulation and the real server share, so the node has no test code for it.

A replay at a random time finds a bad transaction only by luck. So whenever a node calls an address safe to forget, the checker works out which signed
transactions could still be mined, and looks at all of them. That failed 3 of seeds 0 to 127, each with a fee output for a late deposit that a reorg had
undone. With that case excused, 1 of seeds 0 to 399 failed with a payout that had been kept back, and a story written by hand did too. Both
waste a fee output within the limit and no user's money, so they got a sentence in `docs/security.md` and no rule, and the check now covers batons and sweeps.

Our first check of the limit counted every fee output as lost. The books take a sweep's change back once it is buried, and so do the checks now.
Seeds 0 to 399 then passed: 47,993 withdrawals and 6,073 deposits through 11,025 faults and 1,079 recycles.

## Ten thousand seeds

A seed stands for another run whenever a kind of fault is added, so each of these numbers holds at its own commit.

Seeds 0 to 9,999 at commit `4d90367` took 21 minutes on 8 threads of a busy machine. 9,994 passed: 1,211,193 withdrawals and 196,230
deposits, through 281,835 faults and 25,876 recycles, with 52,521 payouts signed on the emergency leaf. Once the faults had ended, the
work took 13 s of simulated time in the median seed and 34 s in the worst; the limit is 120 s.

Six failed (1670, 2193, 4821, 5115, 6910, 8138), all as "dropped an honest host", and the simulation was at fault. We traced 5115: a
hostile producer sent an invalid block to a paused node, and had been reinstalled as honest by the time that node read it and
rightly dropped it. A drop is now judged by what the sender was when its message arrived. With that change alone, all six pass.

## A refusal that outlasted its repair

Seed 1006136 ended with 209 withdrawals unpaid. The fault was in the simulation. It told a member to stop refusing while that member was paused, and a paused process takes no call. So the member refused throughout the calm,
and the others lacked the weight to pay. A paused host is now told too, both when a refusal begins and when it ends. The calm and its checks are unchanged, and the seed passes.
`members_that_agree_to_sign_while_they_are_paused_sign_once_they_resume` failed before.
