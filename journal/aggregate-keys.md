# The tree of aggregate keys

**Problem.** An input that spends by [the script](vault-script.md) is 605 to 754 vB, and moving coins took nine tenths of the vault's
block space. One MuSig2 signature would do for any fixed quorum, but it needs every signer of that quorum. So the question is which quorums
get a key. The targets were 60 vB an input with everyone up, 100 with each seat down 3% of the time, and 300 in the hard hour.

**Choice.** The key path, 64 leaves of one key, and a leaf of two keys for every pair of a coalition of devices and a coalition of members.
[formats.md](../docs/formats.md#its-address) specifies it. Every key belongs to signers who would satisfy the normal leaf, so the policy is unchanged.

## The small tree against the full one

The small tree has the key path and one-key leaves only, chosen for outages of up to two seats in each layer. It is in the history, in the
commit "Build the small tree too". The figures are from `cargo run --release -p vault --example spend_paths`: the mean size of the cheapest input
over 20,000 draws of who is down, leaving out draws in which no quorum is up. Tests hold those sizes against real spends. They say what
the tree allows. [performance.md](../docs/performance.md) says what a running network gets.

With "pools" the heaviest two of 20 members hold 51%. With "flat" the weights fall with the square root of the rank. In the hard hour 4 devices
and 6 members are down, and those members have 35 to 50% of the weight, or 30% if all are equal.

| vB an input | Weights | Target | Small, 64 leaves | Small, about 230 | Full | Full, worst draw |
|---|---|---|---|---|---|---|
| Everyone up | any | 60 | 57.5 | 57.5 | **57.5** | 57.5 |
| Each seat down 3% | pools | 100 | 79.5 | 78.4 | **75.5** | 284 |
| | flat | 100 | 93.3 | 90.1 | **84.7** | 252 |
| | equal | 100 | 103.2 | 97.8 | **88.6** | 260 |
| The hard hour | pools | 300 | 677.6 | 674.4 | **258.2** | 324 |
| | flat | 300 | 753.3 | 753.2 | **291.2** | 332 |
| | equal | 300 | 761.6 | 761.5 | **282.2** | 332 |

The small tree nearly meets the first two targets, and sends 99% of hard hours to the script. More leaves do not help, since there are 1,365
ways for four devices to be down before any member is counted. The full tree needed the script in none of these draws. We keep it, because
the hard hour is when block space holds up withdrawals. This is its price:

| | Small, 64 leaves | Full: pools | flat | equal |
|---|---|---|---|---|
| Coalitions of members | | 700 | 966 | 1,234 |
| Two-key leaves | | 955,500 | 1,318,590 | 1,684,410 |
| Deriving an address | about 0.04 s | 0.59 s | 0.80 s | 0.97 s |
| Stored | 5.7 kB | 144 kB | 167 kB | 191 kB |
| What depth adds to the normal leaf | 8 vB | 16 vB | 16 vB | 16 vB |

The full tree's times are medians of five runs on one thread, with a load average of 67 on 32 cores. Equal weights took from 0.88 to 1.13 s. The devices'
keys take another 0.47 s once in a process, so **a process's first address misses the target of one second.** Nearly all the time goes to
libsecp256k1 and to SHA-256. The whole example peaks at 6 MB, a stored tree loads in 1 ms, and a pruned vault is stored in 1.3 kB.
The Python checker takes up to 5 s for an address of this size.

## Decisions

- **One algorithm for both layers.** A device is a seat of weight 1. For 11 of 15 the greedy cover lists every set of 11. Listing those directly would
  be simpler, but would never end for 67 of 100, which genesis allows. The cover has caps on outages and on coalitions, and what it leaves out falls to the script.
- **One cover serves both kinds of leaf.** Each coalition has two scores: how many outages it covers, which shapes the two-key trees, and how likely the
  small ones among them are, which picks the one-key leaves. The small tree has a cover made for small outages, and its one-key leaves are used no more often.
- **The scripts lie at depth 3.** Each level costs 8 vB. The normal leaf grew from 605 to 621 vB with pools and from 753.75 to 769.75 with equal weights, and the
  emergency leaf to 574.5 and 659.25. Lifting them one level would save 1% of a rare spend, and add 7% to the one-key spends that a third or more of all inputs use.
- **The emergency leaf names the epoch.** The internal key used to, but it is now the quorum's. A tweak of that key would also do, but every signer and
  every auditor would have to apply it. One or two bytes in a leaf that is almost never revealed cost nothing.
- **Keys are not sorted before they are aggregated.** Seats already have an order.
- **A signer aggregates the keys again** when it expands a way, and does not take them from the stored tree. A damaged store can then spoil a
  control block, but cannot change whom a signer signs with.
- **A nonce is bound to its key, and not to a message.** That lets nonces be sent ahead of a payout, which BIP 327 allows.

## Can the tests fail?

BIP 327's vectors come from `vectors.h` in libsecp256k1, as `secp256k1-sys` 0.14.1 ships it. No vector for nonce generation has our choice of optional inputs, so
those check a model, and the model checks the wrapper. The vector that signs with a used nonce is a test that must fail to compile.

The checker and the vault agreed on the addresses of 120 random signer sets with up to 100 devices. One author wrote both, so that shows that the
two agree with each other better than it shows that the document is clear. Six sets are kept in `docs/addresses.json`.

These faults were put in by hand, and the tests in `crates/vault/tests` caught each.

| Fault | Tests that failed |
|---|---|
| a coalition needs one unit of weight less | 6 |
| the key path has one device fewer | 6 |
| a hidden leaf that anyone can spend | 3 |
| a nonce source that does not count, together with a secret of odd parity that is not negated | 5 |

## What went wrong

The property tests of the scripts built a vault for each of their 768 cases, and took two minutes once a vault had a tree. They now use the real scripts at their
real depth under made-up hashes, and fewer cases try whole trees.

A profile seemed to show a quarter of the time going to an iterator in the derivation. It was the example's own 240,000 calls of `cheapest_spend_path`.
