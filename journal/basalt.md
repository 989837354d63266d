# Basalt: keeping the simulated Bitcoin out of the measurement

The signing wait ends when Basalt accepts a payout, and in the hard hour Basalt is also checking 8,000 swept inputs.
Whatever it wastes shows up as our number. All figures are from a 32-core machine that was also compiling (load 7 to
21), so trust the ratios more than the digits. The losing variants were one-line edits, given here, and were not
committed.

## The interpreter is quadratic in the inputs

`bitcoinconsensus` checks one input a call, and its source shows that each call parses the whole transaction, hashes it
twice and recomputes the sighash midstates. A full sweep is 165 inputs and nearly 400 KB. No signature or script can see
another input's witness, so each call now gets the transaction with only its own.

`cargo bench -p basalt --bench vault_inputs`, 8,000 inputs with pool shares, median of 3:

| | 1 thread | against the bare signatures (3.94 s) | 32 threads, wall |
|---|---|---|---|
| The whole transaction each time (`with_one_witness` keeps all) | 18.3 s | 4.65 times | 1.40 s |
| Only the input's own witness | 5.8 s | 1.48 times | 0.43 s |

What is left above the signatures, 0.24 ms an input, includes running the script, mining, and the part that is still
quadratic (41 bytes an input, and the spent outputs). We did not split it further.

## A payout must not queue behind sweeps

Scripts run with no lock held, but one shared thread pool is a queue all the same. `cargo bench -p basalt --bench
server_load` sends 50 sweeps of 80 inputs at once, and 2-input payouts one after another until they are done. Three
runs each:

| | 4 cores: median | worst | 32 cores: median | worst |
|---|---|---|---|---|
| Everything in the pool (`MAX_INLINE_INPUTS = 0`) | 35 to 71 ms | 486 to 902 ms | 1.8 to 2.4 ms | 41 to 101 ms |
| Up to 16 inputs on the caller's thread | 1.4 to 2.7 ms | 81 to 168 ms | 2.7 to 3.4 ms | 41 to 43 ms |
| The same, decoding off the socket threads (kept) | 1.5 to 2.6 ms | 48 to 81 ms | not measured | |

On 32 cores the first two are hard to tell apart, and an idle pool is even quicker (1.1 ms against 1.6); the queue shows
only when cores are scarce. The worst case that remains may be the arrival of 50 requests of 400 KB in a process that
also runs their clients; we have not shown that. A payout with more than 16 inputs, such as a handover, does queue.

## Blocks are planned, synced, then adopted

Holding the ledger's lock across the sync would stall every caller for each block; mining and syncing a full one takes
about 20 ms. So the block is chosen first and adopted after the sync, evicting whatever replaced its transactions
meanwhile. Real miners behave that way too, and the network must cope with it. The newest 16 blocks are kept encoded and
shared: 1,000 clients fetching one full block at once were all done in 0.32 to 0.36 s.

Only blocks are saved, in the order of adoption, and the coins are rebuilt from them. A saved coin set would make a
start quicker on a long chain, but would be a second thing to keep in step. We did not build it, nor time a long replay.

## The market rate binds each transaction

Bitcoin lets a child pay for its parent. Basalt orders by ancestor rate, but mines no transaction that itself pays less
than the market. That is the literal promise, an outsider can check it one transaction at a time, and it is the harder
case for the network, which must replace a stuck payout rather than build on it.

## Do the tests bite?

Eight rules were broken by hand, among them passing no spent outputs to the interpreter and announcing a block before
its sync. Seven were caught. The eighth capped a package's rate at its child's own; a rich parent outbids its package
without that, so the cap was removed.
