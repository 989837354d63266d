# The vault's script and its timelock

**Problem.** Every spend needs 11 of 15 devices and more than half the weight of up to 20 members, and a reduced
quorum in each layer must free the coins after a long delay. A recycle spends 8,000 such inputs, so each byte of the
script is paid for 8,000 times an epoch. A fee must be set before anyone signs, so the size must be known by then.

**Choice.** One Taproot address per epoch with two leaves; `crates/vault/src/script.rs` shows them in full. A leaf
counts device signatures with `CHECKSIGADD`, then adds up the weights of the members who signed. Only this script was
built. The alternatives below were weighed by argument, and their byte counts are read off the opcodes.

## Sizes, measured

Tests hold all of these figures; the last column is checked by submitting sweeps of that size, and one more, to
Basalt. "Pools" is a committee in which the heaviest two hold 51%. The input is the smallest: the heaviest members sign.

| Committee | Leaf | Script, bytes | Members, fewest | Members, always enough | Input, vB | Inputs in 100,000 vB |
|---|---|---|---|---|---|---|
| pools | normal | 1,319 | 2 | 19 | 605 | 165 |
| pools | emergency | 1,324 | 2 | 17 | 558.25 | |
| 20 equal | normal | 1,338 | 11 | 11 | 753.75 | 132 |
| 20 equal | emergency | 1,343 | 7 | 7 | 643 | |

Each further signature adds 16 vB: with the largest pool away five members sign, and an input is 653 vB. The script is
55% of the smallest input and the device signatures are 29%.
Only aggregated keys would change that much, which is why everything that depends on the script's shape sits
behind `Leaf`.

## Decisions

- **`GREATERTHANOREQUAL VERIFY` for the devices, not `NUMEQUALVERIFY`.** It costs a byte. In return the rule is "at
  least", in both layers, and a twelfth signature does not void a spend. A spare signature only makes a witness
  larger, and `Leaf::witness` never includes one.
- **All members are written alike**, adding to a sum that starts at 0. A special form for the first would save a byte.
- **Weights are block counts, unrounded.** A weight takes one to three bytes. Rounding all of them to one byte would
  save 21 of the pools' 1,319, under 1% of an input, and "half" would no longer be half.
- **The timelock is absolute.** A relative one restarts on every change output, so an emergency would pay one batch
  and then wait out the whole delay again. The price is that an address that stays in use gets nearer its reduced
  thresholds; the recycle moves coins to a new deadline each epoch. Basalt accepts an emergency spend once its tip is
  at the deadline, for the block after. A deadline of 500,000,000 or more would be read as a date in 1985 and open the
  leaf at once, so it cannot be constructed.
- **The epoch is in the internal key**: H + hash(epoch)·G, where H is BIP 341's point with no known logarithm. Two
  elections can give the same members and weights, and if Basalt stalls, the same deadline. Pushing and dropping the
  epoch in the script would also tell them apart, for two bytes or more in every input. The key is in the control block
  anyway.
- **No key sits in two seats**, within a layer or across them. One sighash serves all the seats of an input, so its
  signature would count in both.
- **Other messages are hashed under tags that start `larkspur/`.** The same keys sign votes and attestations, and none
  of those can then be a sighash.

## What validation costs

`cargo bench -p basalt --bench vault_inputs` sweeps 8,000 coins: it submits the sweeps one after another to a fresh
ledger and mines them, with no disk or RPC. Beside that it checks the same signatures bare, each with the parsing of its
key. These are medians of three rounds, on a 32-core Xeon that was also compiling (load average 3 to 9).

| Committee | Signatures | Sweeps, vB | Threads | Basalt, wall | CPU | Bare, wall | CPU |
|---|---|---|---|---|---|---|---|
| pools | 104,000 | 49, 4,842,646 | 1 | 5.86 s | 5.86 s | 3.94 s | 3.94 s |
| | | | 32 | 0.46 s | 9.61 s | 0.18 s | 5.72 s |
| 20 equal | 176,000 | 61, 6,033,294 | 1 | 8.45 s | 8.45 s | 6.67 s | 6.67 s |
| | | | 32 | 0.66 s | 14.60 s | 0.32 s | 10.28 s |

A signature takes 38 µs, and Basalt adds about 230 µs an input whatever their number. That has not been profiled. The
likely cause is that the interpreter's interface parses and hashes the transaction again for each input.

## Can the tests fail?

Eleven faults were put in by hand, one at a time, and the 16 tests in `testing/basalt/tests/vault` caught each.

| Fault | Tests that failed |
|---|---|
| no `CHECKLOCKTIMEVERIFY` | 1 |
| the deadline one block early | 1 |
| one device fewer needed | 3 |
| the device count dropped | 4 |
| no weight needed | 5 |
| exactly half, or a third, is enough | 4 |
| one unit of weight more needed | 5 |
| the size forgets the segwit marker | 1 |
| the quorum keeps spare members | 2 |
| a device's key as the internal key | 1 |
| the interpreter is not given the spent outputs | 13 |

Submitting the honest emergency spend a block early says nothing about the script: the ledger refuses it for its lock
time first. So that test also signs spends that get past the ledger's rule, and expects the interpreter's refusal.
