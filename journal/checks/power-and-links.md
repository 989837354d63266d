# Real losses of power, and joining over a poor link

## The questions for several machines

1. A killed process leaves its unsynced writes in the page cache. When machines really lose them, at all devices at once and with no operator, or in the middle of a join or of a prune, is anything lost, and does the network go on?
2. On one machine a join crosses no real link. How long does it take at 1 Gbit/s, and at 100 Mbit/s with 1% loss and a round trip of 100 ms?

Each run was played once, with the product as it was at 4faedb80. The machines were virtual, with AMD EPYC processors, and their traffic went through tunnels that use the same cores.

## Losses of power

**Nothing was lost, and no operator acted. One recovery of five took 10.9 s, which misses the ten seconds that we aim for.**

Four machines are the fewest that answer this. One ran Basalt and the clients, one of eight cores all 15 devices, one the eight pools, and one a follower. The devices then fail at one instant while the members stay up.
We played [the scenario](../prototypes/unattended-power-losses.json) with `larkspur spread` at 60× speed and seed 8211. It has 4,000 withdrawals an hour and the state of 100 busy days, and every second node prunes.

To hit a moment that lasts under a second, we stopped the machine's nodes with SIGSTOP as soon as a log or a status showed it, and then dropped the unsynced writes. After each loss we emptied the machine's memory, as a reboot would.

| The devices lost their power | Payments held | From the start of the eleventh device until Basalt accepted the first, s |
|---|---:|---|
| At an ordinary moment | 451 | 2.3 |
| While two of them pruned | 492 | 3.2 |
| While seven pruned | 417 | The next loss came first. |
| As they took their floors after that | 1,804 | **10.9** |
| At an ordinary moment | 229 | 1.1 |
| Three minutes after the pools had lost theirs | 376 | 1.3 |

The follower lost its power four times in one join.

| It was | When it started again |
|---|---|
| Fetching the snapshot | It kept 29 MB of 348, and fetched the rest. |
| Loading it | It loaded it again, and fetched nothing. |
| Between the two renamings that put the new store in place | It finished the swap. |
| Fetching the old blocks | It was ready after 2.6 s, and had every block 0.2 s later. |

| Check | Result |
|---|---|
| The lab's oracle | All 49,322 withdrawals were paid once and in order, and all 5,900 deposits were credited. |
| The checker | All 32 lines held, over 605,599 answers about requests and 130 returns of a node. |
| Each record against its anchor | In all 75 cases the disk had every write that the anchor had. In the fourth loss the devices were still cold, and their anchors were empty. |
| The nodes' logs | No store was set aside, and no process ended by itself. A device whose prune was cut began it again, and finished. |

The p99 wait was 4 blocks against the ideal payer's 2, with no block excused. These disks never tear a block of 4 KiB, and any sync saves all renamings, so the run could not have found a torn write or a missing sync of a directory.

### The slow recovery

The members vouched 5.6 s after the eleventh device had started, where they usually take 1.5. That is the whole warm-up of a node whose tip is stale, which ends early only once two ready peers confirm its chain.
The recovery seal followed within 1.5 s. An election had closed during the outage, so the handover then waited 3.6 s while 15 devices derived one address on eight cores.

We first guessed that every long outage costs that warm-up, since this one was the longest. It does not. On one machine, two cuts of about 35 s at all devices ended after 1.9 and 2.1 s.
So we believe that the pools reconnected late. Our stopped processes still accepted connections for 16 s and answered none, and a handshake is given 10 s. The logs had too little detail to show that, and **we did not establish the cause.**

## Joining

A new `larkspurd` on a machine of four cores joined a running network whose nodes had five years' state, written as `larkspur history write --aged-days 1826` writes it. The snapshot had 6.33 GB. Its Basalt server was not behind the slow link.

| The link | Its peers | Fetching, s | The link's limit, s | Until ready, s | Peak memory, MiB |
|---|---|---:|---:|---:|---:|
| 1 Gbit/s | The signers of [the first run of the target](the-target.md), under its load | 67 | 51 | **74** | 161 |
| 100 Mbit/s, 1% loss each way, 100 ms | Eight signers on two machines, playing [this scenario](../prototypes/poor-link.json) | 537 | 506 | **552** | 174 |

The first meets the target of two minutes. It had eight peers, and a signer serves at most 16 MB a second, so it could not have been much quicker than its link. That link carried packets of 60,000 bytes, and the second carried 1,500.

**The second figure depends on the senders' congestion control.** These machines use BBR, which ignores random loss, and we had not expected the link to stay full. Most Linux servers use CUBIC. With that the same join fetched 32 MB in its first 30 s, at which rate it would take about an hour and a half. We stopped it there.
Eight connections at that loss and distance can carry no more than about 11 Mbit/s by Mathis's formula, so the node was near that limit too. Only more connections would help.

We slowed the second network's blocks so that its snapshot outlived the join, as a day's snapshot would. Neither state has five years' Basalt headers or signer sets, and no node with a separate signer was timed.
