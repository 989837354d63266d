# The tests knew every rule, but not every threshold

`scripts/remove-rules` takes out a few rules that we chose by hand. To learn what we had not thought of, we let `cargo-mutants` break the
signing policy and the chain's rules in one place at a time, and ran the tests of the crate that was broken.

| | Mutants | Did not compile | Noticed | Survived |
|---|---|---|---|---|
| The first run | 632 | 115 | 461 | 56 |
| With the new tests, after the files were reorganized | 647 | 116 | 519 | 12 |

No survivor was a bug, and none let a payout pay the wrong person or pass its budget. Most moved a threshold by one, such as the rate at
which an election is void, or changed which inputs and fee outputs a payout has. Those still matter, because two builds that differ there
would split the chain or refuse each other's transactions. The two `boundaries.rs` files now try each at its exact value.

One of the last twelve was in code that the first run had not covered: nothing checked that a block whose price a reorg had undone is still
parked after a restart. It has a test now. `.cargo/mutants-survivors.txt` explains the other eleven.

We first excused survivors with the tool's `exclude_re` patterns. A pattern can name only a function and an operator, and the one for two
harmless mutants in `Payout::build` also hid three in its arithmetic on fees. So every mutant is run, and each line of the list excuses one.

Each run took about twelve minutes on fourteen machines of 8 cores, with the tests stopping at their first failure. The coordinator, the
books (apart from the daily limit) and the agreement on seals were not mutated.

## The signer

We later ran all 251 mutants of a device's recovery against the tests of `signer` alone. Of those, 24 did not compile and 25 survived. Five new tests notice all but one, which changes nothing and was already listed.
None was a bug. That crate had no test of when a pledge ends, or of a witness that follows a true lock with a forged one, or whose lock's block is lost. Nor did it follow a cold device through two open seals.

The last gap was in the test that tries every order of kills and disks. It let a start skip its count of a write, because every run cast the same vote, so a disk that was one write ahead held that vote too.
