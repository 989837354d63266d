# Deriving addresses

An address with its tree of aggregate keys takes up to a second to derive. The chain used to derive one for every block that closed an
election, on the thread that votes, and again for every stored election at each start. One lottery ticket can make any number of closing
blocks: a test made a node derive 300 addresses with one.

The chain now holds signer sets only, and custody derives the addresses as a job (`cosign/src/view/vaults.rs`).

## Which ones

A node needs the baton's address, those of later offices, and retired addresses that are not safe to forget. A node with an empty disk can tell
which those are without deriving any, because handovers name every office's address in order, so the nth address in the books is the nth
office's. It starts only once it has reached Basalt's tip. After a year it derives one address, and one more for each of those.

The balance sheet counts the addresses that the baton has named, so it does not wait. The list of past committees takes old addresses from
the same source. A deposit address is always derived.

Each result is stored, so a restart derives nothing, except an election that has not taken office. A node with no seat keeps the pruned form.

## When

| Start when | Head start | Work that an attacker can cause |
|---|---|---|
| The closing block is sealed | None, since that seal usually seats the winners too. | None |
| The closing block is on the best chain | 11 blocks | One address for each reorg |
| **It is four deep, once for each epoch, and again at depth 12 if that guess was wrong** | 8 blocks | One wasted address an epoch |

Sweeps wait until all retired addresses with coins are derived, since they share one budget.

## Seating waits, so that payouts do not

At first a set took office as soon as it had attested, and a signer that lacked the new address went on approving payouts to the old one.
Signers that had it refused those, so payouts stopped while neither group was a quorum. With 79 nodes on a crowded machine at 100× speed, eight
blocks are 2.4 s, and payouts stopped for 5 to 20 s at each boundary. We weighed four cures and built the last.

| Cure | |
|---|---|
| Derive earlier. | The address depends on the closing block, so at most three blocks can be gained. |
| Let signers approve payouts to the old address for a while after the seal. | Without a bound, a hostile coordinator never hands over. With one, a slow enough derivation passes it. An honest coordinator still cannot tell which payout to propose. |
| Let an attestation say that its member has the address. | It changes the rules on seals for a matter of speed, and says nothing of the devices, which must sign too. |
| **Signers say in their heartbeats what they have derived, and a leader proposes the change of office once quorums have.** | No rule of the chain changes, and the signing policy loses its exception: the baton always goes to the set in office. |

The quorums are those that the seal needs anyway: the devices, the sitting members and the incoming members (`replica/src/signing/seating.rs`). So a lie
gains nothing that silence would not. A device that has seen them for 800 ms refuses a leader that leaves the change out, as it did before, and that
also replaces a leader which is itself still deriving. A signer without the address in office does not count as live, so it spoils no session.

There are two costs. A hostile leader can still seat a set early, which delays payouts by the rest of one derivation. And if deriving always took
longer than an epoch, each election would be overtaken by the next before it could be seated.

In `sim/tests/network/deriving.rs` half the hosts take 20 s to derive and half take 60, and every withdrawal reaches Basalt within 2 s of its seal. Without
the wait for quorums, both tests there fail at the boundary. On real processes, `larkspur bench hard-hour --epoch-blocks 240 --nodes 24 --derive-seconds 60`
seated the set a minute late and paid all 10,033 withdrawals of the peak in the first block. The longest signing wait was 553 ms, in one run of a test build on a busy machine.

One mistake on the way: the coordinator remembered that it had found nothing to propose while it lacked the address, and did not try again once it had it.
The old exception had hidden that, because the destination changed at that moment.

## At what priority

A member attests only once it has derived the baton's address, so signers, newly elected ones included, derive on a thread of their own. Other nodes use one with the lowest priority, so that a thousand on one machine leave the processor to
the signers. On a machine that is always busy such a thread may hardly run, so a node starts the job again at normal priority once it has had
to tell a client "not yet". The lab's census would have made every node do that at once, and now waits for the handover.

Nodes with no seat also start after the signers, at a depth from 5 to 12 that their key picks. A derivation offers the processor to other threads between
its steps (`node/src/deriver.rs`), because a payout is a chain of wake-ups and each would otherwise wait for a time slice. We have not measured what either
gains by itself.

The nodes of a test share one derivation through a file, which only a build with fault controls can do. Benchmarks do not, unless asked to.

## Measured

One run of `scenarios/wipes.json` with 48 producer processes, 15 devices and 8 members, in a test build, on 32 cores that other work kept at
a load of 50 to 70. Times run from the job's start to its result, in ms.

| Epoch | Signers, median | Longest | Other nodes, median | Longest |
|---|---|---|---|---|
| 0, which includes each process's one-time work for the devices | 1,498 | 3,241 | 1,863 | 2,719 |
| 1, while every device was wiped | 666 | 1,413 | 3,423 | 8,305 |
| 2 | 203 | 237 | 250 | 315 |

We did not measure 1,000 nodes in this run. Each node logs `derived an address` with `took_ms`.
