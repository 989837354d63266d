# The target as one run

Each trouble that the network must bear had been played alone, on a young network. `scripts/target` puts them all in one busy day on an old state. **Both full-size runs met the target, the second with no block to spare.**

## The question for several machines

Does the network meet its target in one day that has all its troubles, when every node begins with five years' state?
Each node then rewrites ten million accounts for every snapshot, and each that joins stores 8 GB. Thirty-five such nodes fit neither the disk nor the memory of one machine.

## The day

Fifteen devices and 20 pools begin on release 0.3.0. They take 100,000 withdrawals with references and 20,000 deposits, with four peaks of 10,000 withdrawals an hour. No operator confirms or overrides anything.

| Hour | What happens |
|---|---|
| 0.2 to 2.6 | The nodes upgrade one by one, while others crash. |
| 2.7 | The operators approve version 3 of the rules. It halts two devices and three pools, which upgrade at about hour 7. |
| From 7 | A coinbase pays a deposit every hour. |
| 9 | A pool with 18% of the hashrate gives up its signer, and mines on. |
| 11.9 | The market is at 1,500 sat/vB for half an hour, in a peak and across a recycle. |
| 14.4 and 20.4 | A new node joins. |
| 16.1 | All devices lose their power for ten minutes, in a peak and just after a new set has taken office. |

### How to make it old

| Option | Verdict |
|---|---|
| Live five years on 0.3.0 first | At 100× speed that takes 18 days. |
| Go on from a written history | The oracle and the checker start from genesis, and need each client's record and Basalt's log, which such a history lacks. Five years of it would also take 130 GB for each node. |
| **Write the old state directly, before block 0** | Chosen, as the field `aged_days`. The accounts are empty and the references are nobody's, so both judges work unchanged. Release 0.3.0 reads the accounts, and leaves the references' files alone. |

So these runs **do not show** how long a node takes to convert five years of references that 0.3.0 itself stored, or what five years of blocks, Basalt headers and signer sets cost. They had 37 nodes and not 1,000, epochs of two hours, and no separate signers.
The power cut is a SIGKILL with the memory emptied. [Real losses of power](power-and-links.md) were played apart.

## The runs

    scripts/target --write-only --aged-days 1826 --seed 8202
    larkspur spread drive|host out/target/scenario.json --nodes 20 --speed 80 --seed 8202 --release-binary RELEASE …

Basalt, the clients and the probe had a virtual machine of eight AMD EPYC cores. The nodes shared 13 of four cores, which is the fewest whose disks have room for the joins. We applied the script's judgement of waits to the results, and searched the machines' logs for what else it checks.
On one machine the script has run only with `--small`, which passed.

Each cell has the mean and the p99 of the wait in blocks, and then the ideal payer's.

| | Seed 8201, the product of 4faedb80 | Seed 8202, **687ac52a** |
|---|---|---|
| The whole run, with no block excused | 1.15, 3 against 1.08, 3 | 1.24, 3 against 1.10, 2 |
| The rolling upgrade | 1.02, 2 against 1.00, 1 | 1.04, 2 against 1.00, 1 |
| The new rules | 1.40, 3 against 1.33, 3 | 1.10, 2 against 1.09, 2 |
| Coinbases and the silent pool | 1.03, 2 against 1.00, 1 | 1.00, 1 against 1.00, 1 |
| The spike | 1.10, 2 against 1.04, 2 | 1.85, 3 against 1.25, 2 |
| The joins, and the rest of the day | 1.05, 2 against 1.00, 1 | 1.20, 3 against 1.15, 2 |
| The p99 around the power cut, without the two blocks that had no quorum | 2 against 2 | 1 against 1 |

| | Seed 8201 | Seed 8202 |
|---|---|---|
| Withdrawals paid once and in order, with the probe's | 101,857 | 102,393 |
| Deposits credited | 20,201 of 20,216 | 19,947 of 19,963 |
| Payments that the cut held | 1,151 | 1,000 |
| From the start of the eleventh device until Basalt had accepted the first and the last, s | 2.6 and 3.1 | 2.4 and 2.4 |
| Until each new node was ready, s | 50, 59 | 110, 87 |
| The median signing wait, ms | 148 | 128 |
| The lowest reserve, of 10 BTC | 6.8 | 7.0 |
| The oracle, and the checker's 32 lines | held | held |
| Answers about requests that the checker judged | 1,318,355 | 1,332,892 |

No node was banned or ended by itself, and the new rules halted exactly the five laggards. In the second run no founder used over 125 MiB, and a new node used 223.
Its 16 uncredited deposits are coinbases that had not matured, and one that had matured was credited. The checker compared none of the nodes' closing books in either run, so only the oracle did.

## What cost the second run its spare block

The lab blamed signing for 11,049 late withdrawals, and 9,448 of them came in the spike. We suspected the jump in the market, and were wrong. The payout was replaced at the new rate 0.15 s after the jump.

Basalt mined blocks 81 and 82 only 70 ms apart, while a full payout waited behind another. The next one was accepted 0.27 s after block 81, so block 82 paid nobody. The following blocks were full, and the queue stayed one block behind until block 86.
The same happened at blocks 107 and 108, which were 80 ms apart. At real speed those gaps would have been about 6 s, which is ample.

That late payout, with 1.5 BTC in fees, was then mined just after the market had fallen. So the day's payouts paid 1.93 times the market, against 1.32 in the first run.

The slower join was ready after 91 s by its own log. That fell within the power cut, and the lab first got a ready answer from it after 110 s. The new nodes shared their four cores with two others.

## The rolling upgrade alone

`scripts/upgrade 0.3.0 --seed 2` ran once at 687ac52a, alone on 32 AMD EPYC cores, and passed. The mean and p99 waits of 36,794 withdrawals were 1.10 and 2 blocks, against the ideal payer's 1.09 and 2.
The checker found no wrong answer among 481,226 about requests, and no node was banned.

## A thousand nodes under faults

`scripts/thousand --seed 8221` ran once on the same build and machine, and passed in 595 s. The oracle and the checker held over 5,604 withdrawals, 4,414 faults and 319,848 answers about requests.
The p99 wait was 3 blocks against the ideal payer's 1, with no block excused. That run twice leaves no quorum, and its power cut takes both layers, so operators acted ten times.

## A fault in the lab

`larkspur history measure --release-binary` failed at its start. It sent 0.3.0's devices the override that names a block, which they do not know. It now names a seal's number to them, and the command ran to its end with the real release. No test covers that.
