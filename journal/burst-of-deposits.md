# A burst of deposits

## The problem

A stress test of 0.3.0 paid 30,000 watched addresses at once, with 40 nodes on eight cores at 100 times real speed. About 500 were credited for each Basalt block, and plain reads took up to 3.4 s.
The targets were 1,200 and 0.3 s. `larkspur bench serving inflow` now measures it.

## The limits

| Limit | Deposits for each Basalt block |
|---|---|
| One forward, by its 1,024 inputs or by 100,000 vB with the old memo | 1,024 |
| Forwards that are chained on one connector, in a cluster of 101,000 vB | about 1,400 |
| Two open connectors | 2,048 |
| All of a block, at 72 vB each | 13,900 |
| Signing at 3.5 ms for all signers together, on 48 core-seconds a block | 13,700 |

So one connector could never reach the target. The 500 were no limit of the protocol, though, but of the cores: at that speed a block lasts six seconds.

## What the profile showed

With 38 nodes, a deposit cost 96 ms of CPU time, of which signing needs 3.5. We had guessed 8.

- After every block, every node looked up 4,096 waiting deposits at Basalt, derived each address again, and announced them all. That is the same work at any rate, so a slower rate made each deposit dearer. Deriving alone was an eighth of all samples.
- Signing took 20 ms. By the code, a backup that sees a backlog at each look counts that as no progress, and has the same deposits signed again. Overloaded rounds also time out. We did not count either.
- Sightings and the store behind them were much of the rest.

## The changes

All runs had 38 nodes and 48 core-seconds a block, unoptimized builds, and a host whose load was 80 to 130 on 32 cores. Each is one run.

| Build | Burst | Credited a block | CPU ms a deposit | Reads: median, p99, slowest, ms | Signing wait: median before, median, longest, ms |
|---|---|---|---|---|---|
| Four connectors alone | 12,000 | 500 | 96 | 46, not taken, 5,353 | 121, 220, 15,636 |
| With the five changes below | 10,000 | 1,667 | 41 | 22, 1,273, 4,703 | 170, 201, 6,276 |
| With named payments and no sightings | 30,000 | 1,364 | 34 | 26, 982, 5,488 | 183, 253, 3,163 |
| With waiting payments first in memory | 30,000 | 1,500 | 32 | 28, 1,107, 5,768 | 176, 260, 2,836 |

The first had eight cores at speed 100, and the others four at speed 50. The second connector gained nothing by itself, since the cores were full. The five changes were measured only together, so their shares come from the profiles.

Release 0.3.0 ran once through `--release-binary`, with 22 nodes on four cores at speed 100, which is 24 core-seconds a block. Of 6,000 deposits it credited 261 a block, at 101 ms each.
Its slowest read took 2.4 s, and its longest signing wait 6.9 s. That agrees with the stress test's 500 on twice the cores, but it is not the same network as above.

| Change | By itself, in the profile |
|---|---|
| A deposit's address is derived once, and not after every block | From 12% of the samples to about 1%. |
| Only 128 deposits of a sealed watch are announced, and only devices look up the rest | Lookups at Basalt fall from 38 to about 16 times 4,096 a block. |
| A backup counts 128 forwarded deposits as progress, and a full forward is not thought worth replacing | With the next and the lighter load, signing fell from 20 ms a deposit to 3.5. |
| An address is derived by the table of multiples | A third of the time, and each signer derives two for an input. |
| The first forward waits until the lookups have filled it | Not measured. |

The last row of the first table has its own cause. A node keeps 16,384 payments in memory, and six blocks of forwarded ones crowded out those that still waited.

## The block that held everything up

The slowest read was still seconds. Reading the block with the 30,000 payments took each node about 0.45 s on the thread that answers roll calls, half of it in the index of addresses. When 38 nodes share the cores, they all do that at once.

| Option | |
|---|---|
| Only make it cheaper. | A payment writes five rows, so the block would still take about 0.1 s, and five times that with 38 nodes on eight cores. |
| Read it on another thread before the books connect it. | A roll call compares Basalt's heights, so a read would wait from the first device's finish until its own node's. |
| Read the whole block in slices afterwards. | Spends of known payments would lag, which no other code expects. A restart would need the block again, perhaps after a reorg. |
| **Connect it at once, and put off only its new payments.** | The node is then like one that has yet to look back for an address, which all other code already allows for. |

The block's step lists the outputs whose tags match, sorted by their page of the index, and records 512. The rest are stored, and each later step records 128. Answers about deposits wait meanwhile, as they do for new sightings.
If the next block comes first, the node records the rest at once, since that block may spend them. A look back takes the same way.

We ran release builds without and with that change once each, on four cores that other tests were using too.

| Build | The host's load | Credited a block | CPU ms a deposit | Reads: median, p99, slowest, ms | Signing wait: median before, median, longest, ms |
|---|---|---|---|---|---|
| Without | about 95 | 1,250 | 40 | 24, 1,069, 4,696 | 122, 258, 5,516 |
| With | about 150 | 1,000 | 42 | 27, 1,188, 2,966 | 245, 272, 3,138 |

The second run credited too few for the target of 1,200. We blame the load, which also doubled its wait before the burst, but have not shown that.

The profile of the later blocks showed three more long steps at each device, for each block with 2,048 forwarded deposits:

| Step | ms | What we did |
|---|---|---|
| Reviewing the payments that wait | 42 | Those on disk return 256 at a time, and each block is looked up once. |
| Checking Basalt's answers for 4,096 payments, 512 at a time | 73 in all | A third decoded the set's key again for each, and is gone. |
| Recording the forwards' spends and arrivals | 43 | Nothing. A third looks for credits of older sets. |

**The target of 0.3 s has not been shown.** We made no run on eight cores, and none with the last two changes. The forwards' 43 ms alone come to 0.2 s when 38 nodes share eight cores, so they are the next to be put off.
A joining node's search of the blocks before its snapshot is not done in parts either.
