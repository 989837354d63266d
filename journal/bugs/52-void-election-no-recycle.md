# Bug 52: a void election had no recycle, so a healthy network reached its deadline

## How it showed

Every signer was honest and online, and the hashrate merely changed: one busy day raised the usual rate, or rigs rested at night. Elections were then void, and the members' nodes would not vote the
rate down, because the fall was too steep or too few of their tickets were blocks. The vault stayed at one address for four weeks, and then 8 devices and a third of the weight could spend it.

## Cause

One rule did two jobs. A slow election must not seat its winners, since the devices may have chosen them. But an election was also the only source of a new address and a new deadline.

## Fix

A void election *renews* the members that hold the baton. It yields a signer set with their keys and weights, the newest devices and a new deadline, and that set takes office like any other.
The usual rate, the votes, the approvals and the 28 days before a third may vote all stay as they were. Three things could go wrong, and each has a rule.

- **Old keys could return.** The chain sees no seals, so its last winners may never have taken office, and an earlier set's keys may have been deleted or sold. Each handover therefore names
  its epoch, each header repeats that as `holder`, and only the holder is renewed. Headers that are held at an old Basalt height name a holder who is not the last winner, and renew nobody
  unless that height is past the holder's deadline.
- **A majority could put the emergency off,** by attesting every renewal and signing nothing. So nobody is renewed while a withdrawal is a week old and the queue is stuck. The first version allowed only one
  epoch. A header shows a payout only once it is buried, so that would have stopped renewals in any busy network whose epoch is shorter than seven Basalt blocks.
- **The holders could shut later winners out.** [Bug 53](53-winners-that-leave.md) has that rule.

The winners of a slow election still get no seats, and no rule could give them control without weakening the bound on theft. The README's known issues have the argument.

## Cost

The chain's formats are at version 2, so this needs a new network. A header and a handover are each four bytes longer. A void election now costs a recycle's fees.

Weight can outlast its hashrate for longer. A majority that pays the queue, and never votes, keeps its seats at the normal thresholds, where it used to keep them at the reduced ones. A member that has
quit or replaced its key keeps its seat until a valid election, and must keep the old key for that long.

The new tag of the genesis hash gives every test network another lottery. One test needed a lucky draw for its attacker to make over half of the blocks, and now strengthens the attack step by step until it does.

## Tests

`healing.rs` in `crates/chain/tests/chain/` lives through 32 days of each of five patterns of hashrate, and `renewal.rs` attacks the rules above. In the simulation,
`the_whole_vault_moves_at_every_boundary_while_elections_are_void` and `pools_that_run_their_rigs_half_the_time_do_not_bring_an_emergency` are the cases that showed the bug, and
`every_promise_holds_while_the_hashrate_swings_and_a_stranger_comes_and_goes` has the oracle recompute every set. `a_void_election_renews_the_committee` runs on real processes.
`a_slow_election_seats_its_winners` is expected to fail.

With renewals switched off, six of the seven tests in `healing.rs` fail. The seventh is a fall that votes already healed. The scenario `slow-elections` had one renewal, and passed both the lab's checks and the Python checker's.

## Checked independently

A [long queue](long-queue-brings-deadline.md) stopped the renewals of members who were paying as fast as they could. That was reproduced and fixed.

The ways to a false `holder` were read through. A block with one is parked, and only a seal, a polka with the members' attestations or a signed emergency payout frees it, each of which takes both layers. Headers that are held at an old height can
name earlier holders only if those kept the baton past their deadline, when the devices and a third of their weight could already have taken it.

The changed tests and judges were compared with the old ones. One had a lowered precondition, and asks for over half of the blocks again. Two tests on real processes raced the first election. They now close one election by hand, and stop all rigs until the next is sure to be void.

### The argument that no fix is possible

We read it again in order to refute it, and changed nothing in the election. **It holds for what users would call a fix:** the winners of any slow election take over, and the threat model's bound stays. Every node must compute the same set from the chain. Devices that keep
all other blocks out can produce, with any small miner, the very chain that would result if all other hashrate had left. So a rule that gives control to the winners in the second case gives it in the first. What a member sees off the chain can tell the two apart, and the votes already use that.

It does not show that winners can get *no* seat. Three rules would give them one, and we judged each on paper to be worse than waiting.

| Rule | Why not |
|---|---|
| Seat the winners, and give the weight that the election lacked to the sitting members. | A miner's old and new weight add up. If it can win a share *a* of a valid election, it gets 2*a* − *a*², so a third takes about 14% of the hashrate, before luck, where it took 25%. If such sets build on each other, any miner's share tends to the whole. |
| Seat the winners, but keep the thresholds at a half and a third of the weight that a valid election needed. | That keeps the bound on theft. But it cannot seat an election at under 3/8 of the usual rate, and just above that it needs every member to sign. The devices could then steer the vault to a set that one absent key stops, and in which a small miner can block the emergency leaf too. |
| Give newcomers a token weight. | The test would pass, and nobody would have gained a say. In a full committee it would also cost a sitting member its seat, at the devices' choice. |

The second half of the argument holds too. Winners who are kept out could show that they are present only on a chain that the devices and the sitting majority can censor. The test keeps its mark.

### The first of those rules, built

We then built the first rule in its safest form. A void election's winners got their own rate as their weight, and the last valid winners shared what was missing to a valid election. Such sets did not build on each other.

`a_slow_election_seats_its_winners` passed. We then had a miner with 19% of the hashrate win 23% of a valid election while some pools were silenced, and mine the next one alone. It got 42.5% of the weight, where the present rule leaves it 23%. The bound is a third.
`no_seal_can_seat_the_miner_of_a_private_slow_election` and `votes_do_not_reach_back_to_seat_a_rigged_election` failed too. So did the flood in the simulation's `rigging.rs`, although only because the oracle did not know the new rule. We dropped it.
