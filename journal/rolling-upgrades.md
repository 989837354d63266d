# Upgrading one node at a time

## The problem

Both earlier upgrades had every node restart at one moment, anonymous pools included. Several redesigns were about to change consensus, so they needed one frame that a network of release 0.3.0 could enter without stopping.

That release fixes what is possible, because it cannot be changed:

- It skips a message whose first byte it does not know, relays none of those, and bans the sender of any other message that it cannot decode.
- It stops banning only once its own tip has reached the unknown rules. A laggard that is also a few blocks behind still bans.
- An amendment is complete when the last election's signers have approved it, and is in force exactly one epoch later. No new build can put that off, since the old one halts at that height whatever the others do.

## One value for the rules

There were three switches: the extension, the amended version and the version posted on Basalt. One place used "the newest rules" to mean version 2, and would have changed its meaning with version 3.
They are now one type, `Rules`, with a question for each difference. The blocks of 0.1.0 are simply version 0. It has no ordering, so that a comparison does not compile.

Tests used to have a version of their own, behind a feature gate inside the rule for stamps. With a real version 3 they play the older build instead, and the gate is gone.

## The carrier

| Option | Verdict |
|---|---|
| A twin of each message that holds blocks or requests | Eight new variants, and eight more for each later version. |
| One envelope that names the rules, around an ordinary message | Chosen. A build skips the envelopes of rules that it lacks, so the same five bytes serve for version 4. |

Gossip is relayed byte for byte, and that makes the envelope a matter of safety. If a node accepted a new block without its envelope, a stranger could have it relay those bytes to 0.3.0 and be banned. If it accepted an old block inside one, a stranger could hide blocks from old nodes before the amendment.
So a block has exactly one valid envelope, which its annex names. Requests name no rules, so a node passes a batch on only if it came in the envelope that the node would use, and otherwise gossips the requests anew.

My first plan gave a request an envelope only if its kind needed one. No request needs one yet, so that path would have stayed untried until someone depended on it, and whoever added a request would have had to remember it. All requests now go under their sender's rules.

The annex is hashed apart from the rest of the body. A later commitment can then be proved with a header and 32 bytes, and not with a block of up to 690 kB. Its fields are tagged, so a wallet can read past those that it does not know. Consensus refuses them.

## The posting that 0.3.0 cannot read

The books take new rules from a payout. A laggard on 0.3.0 takes the payout that posts version 3 for a theft, and raises `baton_lost` beside `unknown_rules`. I looked for a posting that it could read, such as a second `OP_RETURN`.
That would be worse. Its books would read on under the old rules, store the result, and be wrong after the upgrade with nothing to show it. The unreadable payout stops them at exactly the right block. This build stops at a later version in the same place, and says why.

## No amendment may cost a quorum

Approvals show only that the voters have upgraded. Two other kinds of set must still sign:

1. Earlier sets, which sweep and forward for up to seven epochs. The threat model used to accept losing those.
2. The set that is elected between the approval and the new rules. There is always one, since the delay is one epoch.

| Option | Verdict |
|---|---|
| Signal in blocks, as BIP 9 does | 0.3.0 would ban the block, and it would show who mines and not who signs. |
| Require approvals from earlier sets too | 0.3.0 refuses a block with such an approval. |
| Each signer tells its direct peers, and upgraded devices hold back | Chosen. It needs no relay, and an amendment or a seal needs more devices than can be laggards. |

For the second kind I first meant to check the running tally before approving. That proves nothing: approvals can be complete early in an election, when the tally is empty. So devices instead refuse to seat a set that is not ready. The sitting set, which is, goes on paying.

An earlier set holds things up only if it has a quorum to lose. Otherwise one whose pools had left for good would block every amendment.

## What was deleted

The second set of books that looked for thefts which 0.2.0 had not recorded, the devices' word on payments whose transactions it had not kept, and the laps that kept its client paging. The changelog says which answers can change.
The converter of 0.1.0's files stayed in `disk`, because it writes segments through that crate's private types. The reader of old records stayed in `signer`, which alone may touch a record.

## Runs

`scripts/upgrade 0.3.0`, with the real 0.3.0 and a development build of this one, on 32 cores that other work kept at a load of 30 to 150.

| Run | Commit | Withdrawals | Mean and p99 wait | The ideal payer's | Outcome |
|---|---|---:|---|---|---|
| Small, seed 0, no probe | 441fdbb7 | 2,025 | 1.01 and 2 | 1.00 and 1 | Passed |
| Small, seed 1, separate signers | 441fdbb7 | 2,583 | | | Passed, once the checker knew laggards |
| Full, seed 0 | 83ca03d0 | 36,913 | 1.07 and 2 | 1.03 and 2 | Passed; the probe had 480,743 answers about requests checked |
| Small, seed 0 | 77c289e5 | 2,593 | 1.00 and 1 | 1.00 and 1 | Passed |
| Full, seed 1 | 0cf5dd0f | 36,895 | 1.59 and 4 | 1.40 and 3 | Passed, with nothing to spare on the p99. I did not trace the extra block. |

The first run passed with no probe, so the checks of statuses and balances had nothing to check. With the probe, the checker rightly called each laggard's halt a broken promise, and had to learn the one halt that is due.
My first rule for that required the alarm `unknown_rules`. A node with a separate signer can say `halted` for a moment before it shows that alarm, because its status mixes what the two processes say. The rule now goes by the time of the last old block.

Going back was tried by hand, on the network that `testing/golden/released/0.3.0.tar.gz` holds: this build, then 0.3.0, then this build again. Each paid a withdrawal, and no device went cold. No test repeats that.

The guards were switched off, and their tests failed. Without the one on seating, the laggards took office and no block under the new rules was ever sealed.
