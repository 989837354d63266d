# Fuzzing: getting past the signatures

## The problem

Nothing from the network, a file or a user may cause a panic. But a mutated message nearly always dies at its signature or at
a hash, so a plain fuzzer would test the decoders and nothing behind them.

## What we did

The targets are ordinary functions in `testing/fuzzing`. `scripts/fuzz` runs them under libFuzzer, which works on the stable
compiler once sanitizers are off; overflow checks stay on. The test suite gives each a thousand blind mutants, and fails if none
gets through to the logic.

- **Seeds come from running the real code**: a recorded network of four replicas, Basalt's real answers, the API's own OpenAPI
  document. No blob is committed, and none can go out of date.
- **Mutants are repaired.** A message that still decodes is signed again with the network's real keys. A proposal is given its
  true transaction id, and its blocks and coins are pointed at ones that exist. Pointing alone took the mutants that the policy
  approves from 7 in 2,000 to 85.
- **The books first took random structures** from the `arbitrary` crate. Not one of 64 seeds and 600 mutants made a credit. From
  three written stories, 457 of 2,000 do.

## The run

`scripts/fuzz 360`, five targets at a time, on a machine whose load was 90 to 300 on 32 cores. It went on from the corpus of two
shorter runs, which are not counted. **14,938,069 inputs, with no panic, hang or broken oracle.**

| Target | What it feeds | Inputs | Edges |
|---|---|---|---|
| `replica` | gossip and direct messages, to a device in the middle of a download, a seal or a payout | 81,442 | 10,288 |
| `policy` | the terms of payouts and sweeps, in nine scenes | 2,494,432 | 1,327 |
| `books` | odd Basalt blocks, and reorgs | 936,557 | 1,612 |
| `mempool` | Basalt's admission of transactions | 1,143,252 | 2,439 |
| `api` | paths, queries and bodies, to a real node | 93,956 | 29,489 |
| `basalt_rpc` | RPC and REST, to a real server | 838,082 | 8,899 |
| `basalt_client` | a lying server's answers, to the node's client | 1,051,974 | 9,305 |
| `decoders` | blocks, seals, requests, votes, cosign messages, frames | 4,724,982 | 1,423 |
| `files` | genesis, scenarios, configuration, addresses, the API's bodies | 3,573,392 | 11,036 |

`basalt_p2p` came later, and feeds Bitcoin's peer protocol to Basalt's port and to a node's link. It has had one run of 60 s: 271,782 inputs,
2,820 edges, no failure.

All ten ran again at 845f80c (22,069,180 inputs) and, from that corpus, at 1cb543b (12,251,939), with no failure.

The count flatters the shallow targets. `replica` replays the story for each input, so that a failure can be reproduced from one
file, and manages only a few hundred a second. `api` and `basalt_rpc` keep their server between inputs, so a failure there may
need more than the last one.

`transport` and `gossip` came last, and feed the handshake, Yamux and gossip's frames to a real listener. They have not run under libFuzzer. Each had ten minutes of blind mutation, with splicing and with the inputs that were
taken as further seeds: 169,693 inputs for `transport` and 163,548 for `gossip`, with no panic or hang. About 40% and 50% of them got as far as gossipsub.

## What it found

One hang, in an earlier run: a genesis file with `"speed": 7777771` passed its check, and the node then drew lottery tickets
faster than it could ever finish. The speed is now at most 10,000.

## Do the oracles bite?

We planted four bugs and ran only the short test. It caught three at once: paying from the mined baton's place on top of a pending
payout, signing for an unsealed block with no emergency, and a reorg that forgets to undo a handover. It missed a coin that keeps
its claim after it is credited, because the oracle asked only for no shortfall and the reserve hid it. The oracle now demands that
strangers never lower the reserve, and catches it. `books` then ran 926,885 more inputs without a failure.

## The decoders since the first release

Each of these ran for 60 s under libFuzzer, on one core of a busy machine, with no failure after the two fixes below.

| Target | What it feeds | Its oracle | Inputs |
|---|---|---|---|
| `signer_frames` | the frames between a node and its signer | A frame reads the same when it is written again. | 785,349 |
| `receipt` | a receipt's JSON, or its fields as bytes | Whatever passes proves the true payment. | 571,219 |
| `record` | the record and the anchor, to a device that starts | It never votes twice at one point. | 421,456 |
| `record_files` | their two files, with flipped bits, zeroed sectors and cuts | One fault never brings back an older value. | 24,873 |
| `store_files` | the manifest, a segment and the log, likewise | One fault is reported or changes no row. | 9,229 |
| `replica` | also inventories, offers, roll calls, recalls, amendments, watches, and a hacked node's lies about connections | as before | 7,655 |
| `decoders` | also actions, extended bodies and terms | as before | 864,985 |
| `files` | also amendments, payment links, cursors, references and other encodings of text | as before | 377,303 |

The golden files must have a sample of every variant, so `replica` and `decoders` take seeds from them, and a new kind of message is fuzzed without anyone remembering to add it.
A checksum would stop nearly every mutant of a segment. One kind of damage therefore adds a multiple of CRC-32's polynomial, which keeps any such checksum right without knowing where it is.

The short test found both faults before libFuzzer ran.

- **A receipt whose hex was cut short made its reader panic.** The `bitcoin` crate's adapter for serde takes the end of its input to be impossible. Receipts now decode the hex first.
- A record whose count of writes was the largest number overflowed it. Only a forged record can hold that, and the count now saturates.

The wallet's own parsers, such as that of a list of payments, have no target, because they are in a binary. Nor have the API's client, the signer's bulletin and the reader of a released store.
