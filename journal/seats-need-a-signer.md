# A seat needs a signer

## The problem

A trial of release 0.3.0 gave a key 34% of the hashrate and no signer. It was seated with its full weight four times. With 60%, no election was ever seated again, and the vault slid to its reduced thresholds.
Nobody attacked anything: that is what happens when large pools do nothing. A pool also could not tell at its own node whether it was of any use.

## The rule

A key wins only if a block of that election records its *enrolment*, a signature over the epoch and the closing hash of the election before the last. Only winners count in the rate.

| Option | Why not |
|---|---|
| A signature in each block | Orphans are bare headers. Either they bypass the rule, or they stop counting, and withholding pays again. |
| Judge a member by its attestations | The devices choose which go into a seal, and so would choose the committee. |
| A request, as a vote is | It needs a nonce and the mempool, where a pool's own withdrawal could hold it up. |
| Count unenrolled keys in the rate, so that silent pools void nothing | A miner that censors all other enrolments then wins every seat in an election of normal speed. The model gives it 100% of the weight. |
| Sign the last closing hash | A reorg at the boundary would void the signatures just when they are made. |
| Accept enrolments only late in the election | It narrows the gap described below, but lets a censor work for an hour in place of a day. |

The state is one more variant of `Candidacy`, so stored deltas, tables and the snapshot's parts are as they were.

**Consensus is lenient, and relay is strict.** Our first draft refused a repeated enrolment, and one for a key without a block. Then no miner could make a valid block without the state, which the lab's forks and the attackers do. So a block may carry any 33 good signatures,
which cost what its 32 orphans do. Nodes relay and record only those of keys that have a block and lack one, so spam is bounded by tickets. We also dropped the idea that every key gossips at the boundary. With 1,000 producers that is a million checks of a signature, at the moment of the handover.
A key's own first block carries its enrolment, and nodes keep those of blocks that lose, so as a rule nothing is gossiped.

## The cases

- **The first two elections** sign no closing hash. Genesis's hash and the epoch are in every digest.
- **The election that straddles the amendment** needs no enrolment, since its early blocks could carry none.
- **Silent pools with over a quarter of the hashrate** void every election. The holders are renewed each day, with a fresh deadline. After a week the members vote the usual rate down, and the signing pools are elected. If silent pools have over half, that takes 28 days.
- **An election with no winner** is void. Epochs of up to 25 blocks have no least rate, and would otherwise have elected an empty set.
- **A replaced key's** enrolment does not pass to its successor, which could otherwise be seated without ever running.
- **A pause and the sync state** withhold nothing. Devices can make a node believe that it is behind.

**A gap in the design.** A pool can enrol at dawn and stop its signer at noon. If it has half the weight, its set is never seated, and the next election is void. But a void election renews the holders only if they are the last winners, or else a holding majority could keep its successors out and gain by it.
So the vault would still have slid to its deadline. Now the holders are also renewed if half the last winners' weight mines on without enrolling. Any rig can name a key as its producer, so holders could fake that by flooding the winners for a day. Hence a second condition. At first it was that all blocks together came at a rate that is not void, [which could be faked too](checks/attack-seats.md). Now those winners' own blocks must come at half the least rate.
One boundary passes without a recycle. Winners that stop both mining and signing still cost the wait for the deadline, as before.

## The bounds

A miner's weight is still at most its tickets, and the winners' total is still at least 3/4 of the usual. So the proof is untouched, and `scripts/election-model` prints the same bounds: 21.3% of the honest hashrate for a third of the weight, and 32.5% for half.
We added the tactic of censoring any pools' enrolments for free. These are mean shares of the weight:

| Pools | Accomplice | Best tactic known before | With censoring | If censored pools counted in the rate |
|---|---|---|---|---|
| Bitcoin's | 20% | 27.9% | 27.7% | 100% |
| Bitcoin's | 33% | 45.6% | 45.3% | 100% |
| Twenty equal | 20% | 24.0% | 26.9% | 100% |
| Twenty equal | 33% | 44.5% | 46.5% | 100% |

The search with censoring tries fewer numbers of keys. Among equal pools it brings the attacker up to the bound, which flooding alone did not reach. The bound without luck is 27.5% and 45.4%, and the search keeps only the epochs that luck lets through.

**What it costs.** Honest hashrate now means hashrate with a signer. Once members have voted the rate down, silent pools no longer dilute an attacker, and they [give its luck more room](checks/attack-seats.md#the-bounds).

## What a pool sees

Seals hold only the heaviest quorum's attestations, so a small member is in none, and the chain cannot say whether its signatures arrive. A receipt from each device would be a new message, which devices of 0.3.0 do not send.
But each device's status already echoes the member's last timestamp and says that it knows the member's keys. So signatures *arrive* if the member attests, and the emergency threshold of devices has echoed it within five seconds. That does not cover a member that attests and refuses payouts, which only devices see.

## The standby

One copy of a key can attest a block that the other then vouches against.

| Option | Verdict |
|---|---|
| Two live copies that never vouch | Safe, but if a third of the weight did it, a power cut at the devices would need operators again. |
| A lease on the chain, which a sealed block moves | It needs a seal without the failed member, which is when a standby matters least. Not built. |
| A follower that gets the key once the old machine is off | Chosen. A signer without its anchor already starts in doubt, and powering off erases the old one. |

Operators will skip that step one day. So devices now also notice a member's key in two processes, and tell both, which then stop vouching. It takes five devices, or one could keep a network from recovering. This misses copies that share an identity, and copies on two sides of a split.

## The members' fee is not built

Members are still unpaid. [A draft](prototypes/members-fee.patch) has the design and most of the product's side. It has never been compiled, and its own note lists what is missing.
