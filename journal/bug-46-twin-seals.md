# Bug 46: eleven hostile devices can give honest nodes different sets in office

This bug is open. The design below has not been built, and has been attacked only on paper.

## How it showed

Two nodes held the same blocks, with no fork, and were each shown every seal in the end. Every attestation was one that an honest member makes. The nodes still disagreed for good on who had taken office, in three ways.

1. The devices sealed one block both with its change of office and without.
2. They seated the second election both after the first and in its place.
3. They gave an earlier seal a number so high that the change of office looked stale.

A node that holds the losing seal accepts no later one, and stays behind until its store is wiped. It takes eleven devices, and it moves no money, since Basalt follows one baton.

## Cause

A member attests a block. The office and the seal's number are in the statement that only the devices sign, and a node keeps the first good seal that it sees.

Naming the office in the attestation would not help. A member that attests both staying and seating allows both seals. One that attests only seating stops all seals if the winners never attest, and only the
devices know whether they did. Two majorities of different committees may also have nothing but hostile weight in common.

## A design

The office must follow from the blocks alone.

1. A block may record a *seating*. That is a set of attestations of one of its ancestors, by the newest set that was elected there and by the set that was last recorded.
2. A seal needs the attestations of the set that was last recorded at its block. A node's offices are those that are recorded up to its last seal.
3. A seal of a higher block is never stale, whatever its number.

Nodes with one sealed history then have one list of offices, and any later seal brings a node forward. Members still remember nothing, so none can lock itself out.

## What is doubtful in it

- **The devices drop out of a seating.** Rule 1 asks only for members, and rule 2 has the new set attest the seal that makes its own seating final. A past committee, whose keys may have been sold, could record a seating
  on a private fork from its own time. That is harmless only if a node checks each seating on the way from its own last seal, and never takes a seal's word for the set.
- **One attestation could seat two committees.** The sitting members attest an ancestor, which fixes the winners only if that ancestor is at or above the election's last block. Honest members attest both sides of a fork in turn,
  so two forks can each record a seating, and each new committee can then seal its own fork without the sitting one. The conflict alarm asks for the attestations of the set in office, and would not go off.
- **Which devices commit is not said.** Today the outgoing devices commit the seal that retires one of them. If the recorded set's devices commit, a new device votes before any seal has made it one, and the
  overlap of quorums and pledges has to be argued again.
- **Producers gain a veto.** A majority of the hashrate can leave seatings out, which today only signers can do, and so bring on the deadline.
- **A set can be recorded and then vanish** before any seal. Every later block of that chain then needs its attestations, while the baton is still with the old set, and nothing can be sealed until the new set's deadline.
- **Tendermint's heights are the seal numbers.** If numbers no longer order seals, devices that hold twins must still agree on the next height, and keep their locks across it.
- **The emergency threshold must apply to seatings too,** and it reads a header's Basalt height, which a parked block can only claim.

## Cost

It is a new consensus format, the model must be extended, and a change of office would take twelve more blocks. We judged that a fault in it, which could stop every seal, would be worse than a bug that needs eleven hostile devices, who can stop every seal anyway.

## Tests

The three tests of `crates/chain/tests/chain/twin_seals.rs`, and the simulation's `a_member_that_was_shown_a_seal_without_the_change_of_office_catches_up`, are marked as expected to fail.

## Checked independently

The design was attacked on paper only. It should not be built as it stands, for these reasons beside those above.

- **Rule 1 drops the devices' own check on a seating.** Today a set takes office only in a seal that 11 devices commit, and they may seal without it. Under rules 1 and 2 the members and producers alone decide whose attestations every later seal needs.
  A majority that records a seating and attests nothing else stops seals until the *new* set's deadline, and can record another before that comes. A third of the weight could then never resume seals, and the
  network would stay in its emergency for ever. The threshold would have to fall at the deadline of the last *sealed* seating.
- **Rule 3 lets the numbers run out or fall.** An attestation counts only for seal numbers above the last that its member knew. After one seal with the highest number allowed, members who saw it attest for no lower number, and nodes that did not
  see it go on from a lower one. Attestations would have to name a sealed height instead.
- **Renewals have the sitting members.** Their routine attestations then meet both halves of rule 1, so any producer can record that seating, also on a fork that the devices never seal. Nothing is gained in weight, but the deadline moves with no device's consent.
- **The books count offices by place.** A handover lists every skipped office, and nodes match that list against their own. Offices that are recorded and not yet sealed must never be in it, also when an emergency payout settles their block without a seal.
  Rule 2 does not say whether a settled block seats anyone.
