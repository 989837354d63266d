# The model: two stalls in the emergency, and no way to pay twice

## The problem

After the deadline two authorities can make a block final: the devices' seal, and a buried payout. Locks, pledges and the
parent's chain are meant to keep them in agreement. They matter only when Larkspur forks more than 12 deep at the moment a
quorum comes or goes, which random faults hardly ever arrange.

## Real rules in a model checker

A `Chain` and a `Custody` can be neither copied nor hashed, and rules written a second time would check the copy. So a state
holds only names (four blocks, the seals and payouts on them) and each device's pledges, as the bytes that custody wrote. To
decide a step, the device is rebuilt as real objects over real blocks, seals and transactions, and the answer is cached.
`testing/model/src/lib.rs` lists what is real and what is abstract.

Being stuck is not a bad state but the lack of a way out, and `stateright`'s `eventually` has no notion of fairness. So
"never stuck" is an invariant: from every state, for every fork that may be heaviest and every group of survivors that can still
sign, a scripted calm must pay everything.

## What it found

We suspected both from reading the code while deciding what the model needed. It then produced each, and nothing else.

**A lock on an abandoned fork froze the funds.** Devices precommit block B, the seal is not finished, and producers go over to a
heavier rival. The locked devices rightly refuse emergency payouts for the rival, since B may have been sealed out of their
sight, and nobody builds on B. That needed no device to die, either. With two of three locked on B and the third pledged to the
rival, there is no quorum for a seal on either fork or for a payout on the best one.

The survivors cannot learn whether B was sealed, so the lock cannot be dropped and B has to win. A polka that stays undecided for
two seconds is now gossiped, and every node's fork choice prefers its block, unless the mined baton relies on a rival
(`seal/src/bft/preferred_polka.rs`). A later polka takes the place of a device's own lock when it judges a payout, so devices locked in
different rounds agree. A healthy seal sends nothing new.

**A pledge outlived its payout.** It was released when a baton with its payout's number was buried. If that payout built on
another, and a handover won in the parent's place, the count stopped one short. The new set has no emergency in which to pay
from a rival fork, so after a deep fork no seal could be made until its own deadline, four weeks on. A pledge now also ends when
the buried baton has left the address.

Each has a test on the real code that fails without the fix: `sim/tests/network/locks.rs` and `cosign/tests/custody/pledging.rs`.

## Counts

Every promise held in every state. Times are for 8 threads of a machine whose load was over 200 on 32 cores.

| Devices, seal, emergency | Liars | Payouts | Polkas | States | Time |
|---|---|---|---|---|---|
| 3, 3, 2 (in the tests) | 0 | 2 | 1 | 32,936 | 10 s, debug |
| 3, 3, 2 (in the tests) | 1 | 2 | 1 | 9,892 | |
| 3, 3, 2 | 0 | 3 | 2 | 2,839,442 | 64 s |
| 4, 3, 2 | 0 | 2 | 2 | 2,493,633 | 92 s |
| 5, 4, 3 | 1 | 2 | 2 | 2,493,633 | 42 s |
| 5, 4, 3 | 0 | 2 | 2 | 7,188,341 | 316 s |

The two equal counts are no slip: a liar signs everything, so it lowers each threshold by one. With liars only safety is checked.
The last row is `cargo run --release -p model --example explore`; `--help` gives the bounds.

The tests also take each rule out, and require the failure:

| Without | What breaks |
|---|---|
| the pledge | A payout for one fork is signed, the other is sealed, and the payout is mined. |
| the lock check | A block has a commit, and the same devices pay its rival. |
| the parent's chain check | The funds freeze: a handover relies on an earlier block than its parent did. While payouts could build on *pending* ones, a withdrawal was paid twice; that no longer happens at these bounds. |
| following the polka | The first stall above. |
| an honest device in both a seal and a payout | Basalt settles one fork and the devices seal another. |
| an honest device in both of two seals | Two sets take office for one epoch. |

## What remains

- A seal and an emergency payout share only 8 + 11 - 15 = 4 devices. So after a deadline it takes four liars or lost disks, and
  a deep fork, to split the history, where two seals take seven.
- Five devices pledged to a fork that lost hold up seals until the next withdrawal is paid and buried. Every fork in the model
  has a withdrawal, so it does not show that wait.
- Seals on a third of the weight, deposits, sweeps and fees are left to the unit tests and the simulation.
