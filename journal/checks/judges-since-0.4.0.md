# The judges since release 0.4.0

Someone who wrote none of them read every change from 8185d515 to e4fddca3 in the scenarios, the oracle, the checker, the reader, the promise harness and the simulation's own code. No scenario had changed.

## Looser, and restored

| Change | What was wrong, and what holds now |
|---|---|
| A refused retry of `--new` in the harness | The wallet may now refuse a retry and name the first payment. The client followed that, took any state of any request for success, and recorded nothing. The call is now recorded, and `wallet_once` judges it. The refusal must come in a retry, and name a recorded request for that very recipient. If `status` ends with a state, it must be that request's, it must be `paid`, and the command must have succeeded or been killed. A test plants five faults. |
| A halt for unknown rules on genesis 6 in the checker | The excuse itself is right, since release 0.4.0 must stop before version 4, and it allows fewer alarms than that for 0.3.0. But both took any node without an upgrade for a released one. Followers always run the new build, and so does every node unless the scenario has `from_release`. Neither is excused now. The test covers genesis 5 to 7, and `baton_lost`. A spare device that is installed new is still taken for an old one. |

## Promises that are weaker, and stay so

Each gave way to the fix of a worse bug, and has its step in the changelog or the guide. No check of the harness changed with them.

| Promise | What it lost | Why it cannot be restored |
|---|---|---|
| 90 | `deposits --wait --amount` takes only the exact amount. It used to take anything over half. | The old rule succeeded on a stranger's deposit when the awaited one was never made. A sender that takes its fee out of the amount must now be followed by its txid. The check still demands the very payment. |
| 340 | A node that has joined says `not_ready` to lists, streams and unknown txids until it has searched the older Basalt blocks. | Until then it could only leave out payments that can be reclaimed, which is a wrong answer. The feed is not held up. |
| 389 | A list with a row that a deleted block has used is no longer refused whole. The other rows are paid, and the command fails. | The old rule broke the promise that any list can be finished on any machine. The test still demands the failure, the advice and no second payment. One thing is really lost: if that reference named another payment, a node with the block would have stopped the whole list. |

## As strict, or stricter

| Change | Verdict |
|---|---|
| The feed's judges in the harness and the simulation | Stricter. Both now demand an entry for each undone credit. |
| Promises 73, 91, 222, 321 and 341 | Each says more than it did. |
| The reader's proof of a balance | Stricter. It checks the snapshot's Basalt block. |
| The simulation's lookups with `at_hand` | They give what the old lookups gave. |
| The harness's payers, with `--total` and `--allow-high-fee` | The wallet now demands both for those commands. The checks are unchanged. |
| Version 4 in the oracle, the reader and the upgrades | They follow the new genesis. |

One loss of coverage came with that. The seeds from 30,000,000 now found their networks under version 4, so no seed founds one as release 0.4.0 did.

## Changes that came with the work on speed

Someone who wrote none of these read them, and did not run them with faults planted.

| Change | Verdict |
|---|---|
| The oracle follows the mined count, the marks of letter case and ten connectors | It applies each only under version 4, and also checks the count's step and cap. |
| Promise 262 allows one waiting amendment *of each kind* under version 4 | It is weaker, and that is the fix. Fee settings keep their week, and only new rules may overtake them. |
| A held Basalt server also holds for a poll that was already open | Stricter. |
| Two stories stop two devices for good only while neither alone holds the newest seal | Their assertions are unchanged. The moment that they now avoid needs an operator who names the absent seats, which is another story's subject. |
| The story of devices that have run since the founding waits for a block beyond the seal | Without that it took no floors, and so tested nothing. |
| The spender's outage lasts 110 s in place of an hour | The request must wait out the lag, which an hour would make too slow. Two new tests keep the hour: one finds that nothing is spent, and one is expected to fail with a hostile miner. |

## The test that had never run

`the_same_holds_for_many_more_seeds` plays 36 seeds, and is ignored. A first run on two cores gave no verdict in over 25 minutes of processor time. At 584729ee it passed, in 163 s on 18 threads.

The stricter checker passed a small rolling upgrade from release 0.4.0. The stricter `wallet_once` has run only on planted records.

## From e4fddca3 to 84049d88

A second reader, who wrote none of it, read all of that range in the checker, the promise harness, the reader and the simulation, and compared it with 8185d515.

| Change | Verdict |
|---|---|
| The mined count in the oracle and the checker | **Looser, and tightened.** Both took a block's count under any rules, although the table above says otherwise. A node that had priced withdrawals by one before version 4 would have passed. Each now refuses that, and has a planted test. The harness already refused it, by the block's format. |
| The words of promise 262 | **They had been rewritten, although the list is frozen.** The old words are back, with a remark. |
| Waiting amendments in both Python judges | As strict. Before version 4, `has_its_turn` is false whenever anything waits, which is the old rule. The number now rises when an amendment is complete, and nothing could be approved in between. |
| Ten connectors | As strict. The founders' ten count only under genesis 7. In `safe_to_forget` and in the simulation's `check_at_risk`, the larger figure makes more answers be judged. |
| The marks of letter case | Stricter under version 4, and unchanged before it. |
| An older set's undone credits in the harness | It is new, and has two gaps. It does not check the sum if the same block credits that account again. It also does not count the entries of such an output one by one. Nothing judged either at 8185d515. |
| The laggard's halt, and a refused retry of `--new` | Stricter, as the first review says. |
| The stories of two devices that stop for good | Their assertions stand. They avoid the moment at which a stopped device alone holds the newest seal, which `overriding.rs` stages on purpose. |
| The story of devices that have run since the founding | It gained only a wait, without which it staged nothing. |
| The last approver's and the spender's stories | As strict. Each old demand now passes for honest miners, and is expected to fail with a hostile one. The notice is counted from the same moment. |
| `rest_the_producers` and `mine_with_own_software` | They are moved code. |

No seed had founded a network as release 0.4.0 does. Those from 60,000,000 now do, and upgrade and amend it among their faults.

### Could promises 90, 340 and 389 be restored?

| Promise | Answer |
|---|---|
| 90 | No. An amount that is only near the awaited one is the same input as a stranger's payment, and the old rule succeeded on that. With a txid, the wait still sees any payment. |
| 340 | Not for today's clients. A joined node could answer at once and mark its list as incomplete, but a client of 0.4.0 reads no such mark, and would miss a payment that it can reclaim. |
| 389 | Only by breaking the promise that a list can be finished at any node. The node no longer has the old request's terms, so a row that was paid and one that names another payment look alike. Neither row is paid, and the command still fails. |
