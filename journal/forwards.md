# Deposit addresses and forwards

## The problem

A deposit had to carry a memo. An exchange cannot add one, so a user who withdrew from an exchange to the vault lost the money, and
nothing told them. sBTC, Liquid and Fedimint all give each user an address, and we wanted the same without giving up two things:
Basalt alone defines the log of credits, and a rule that protects money reads only the two chains.

The books cannot recognize a deposit address, because it looks like any other Taproot output until it is spent. So the signers move
each payment into the vault with a memo, and the books see an ordinary deposit. The rest of this entry is about making that
transaction safe to sign when the devices may withhold it for ever. The options were weighed on paper, and one design was built.

## A withheld forward must not pay deleted keys

A forward pays an address of the vault. If the devices withhold it until that set has deleted its keys, and then broadcast it, the
depositor's money is gone. The books do not see a forward's inputs, so "safe to forget" cannot allow for it.

| Option | Why not, or why |
|---|---|
| Each signer remembers the deposits that it signed for. | A lost disk then gives a wrong answer about keys. |
| Put the deposits in the payout, as sBTC does. The baton then ends every withheld one. | A payout is signed again after each Larkspur block, and would have some 40 more inputs. That is the wait that we are trying to shorten. |
| Pay the baton's address, and spend a small UTXO at the deposit's own set. | A late deposit would need no sweep. But one set that lost its signers would keep the next six from ever being safe to forget, with an unknown amount at stake. |
| **Pay the set's own address, and spend and recreate a small UTXO there.** | Chosen. One set signs, and one set is at risk. |

That small UTXO, the connector, needed no new rule for safety. A set is already not safe to forget while any UTXO lies at its address.
Nor does anything count epochs: the seven newest connectors are kept, the eighth becomes an ordinary UTXO, and the next handover sweeps it
as dust. We had first meant to make the connector large enough to pay for its own sweep. That needed a third kind of sweep, and would have
left a UTXO worth sweeping at seven old addresses at all times.

The connector has two costs. Only one forward of a set can be pending, which allows about 1,000 deposits a block by the key path and 140
by the script. And a hostile device can spend it on a deposit of its own in every block, which delays other deposits until operators refuse
that device. Signers cannot prevent that, because which deposits are waiting is not a fact of either chain.

## Signers look nothing up

We had planned for each signer to check each deposit with `gettxout`. It is not needed. A Taproot signature commits to the script and the
amount of every input, and the script commits to the account and the fee limit, so a lie yields a transaction that Basalt rejects. Only the
nodes that pass an announcement on look it up. That is to stop spam, and no money depends on it.

## The fee is taken when the forward is signed

The books take the posted deposit fee from each name in a memo, at the price of the block that holds it. For a forward that is wrong. Withheld
until the market had risen from 5 to 900 sat/vB, a forward would cost a depositor over 50,000 sat, against a limit of 9,000. So a forward's
memo names what is left after all fees, and the books deduct nothing from a transaction that spends a UTXO of the vault, which only signers can make.

Our first thought was to recognize a forward by its connector. A forward that is mined just after its connector has become an ordinary UTXO
would then have paid twice.

## Getting an announcement to a device

Most nodes have no connection to a device, so announcements are gossiped. Gossip must not relay what it has not checked, and checking needs
Basalt, so each node looks the outputs up and then publishes them anew. A node passes each one on at most once in each Basalt block, and the
node that found the payment repeats it after every block until it is forwarded. That heals partitions and restarts with no acknowledgements.
Payments that could not pay their way even in a full forward are not announced, so dust costs the network nothing.

## What we got wrong

- Only the address that received the baton got a connector at first. The first set of a network with no withdrawals then never got one, and a
  late deposit to it could only be reclaimed. A payout now makes one for the address that the baton leaves, too.
- We expected the feature to leave other tests alone. Some twenty asserted that an old address was empty, or counted a payout's outputs.

## What testing it showed

- The simulation found no wrong charge or credit in 500 seeds, with some 14,000 forwarded deposits and 123 reclaims.
- With epochs of under three Basalt blocks, the baton skips many sets, and those never forward. The lab first paid their deposit addresses for an `epoch_lag`, and
  those payments were never credited. No node ever gives such an address out, so the lab now pays the one that was given out at the time.
- To reach a reclaim, the simulation mines a week of blocks in six seconds. Ten of the first 300 seeds then failed, because the fault that slows each host's fetching of blocks was
  still on. The hurried week now turns it off.

## What a review found

An independent review found no double credit, no charge above a limit and no way to pay a set that is safe to forget. It did find these, each with a test.

- **A bound on the fee stopped deposits with no attacker.** Signers held a forward's fee near their estimate, as they do a payout's. When 200 small deposits were stuck at 5 sat/vB and
  the market rose to 12, no replacement could pay for evicting them, and a later deposit was still waiting after 30 blocks. We deleted the rule. The deposits' own limits are the bound, and
  the policy for forwards now reads nothing but the chains. The price is that a hostile device can charge each deposit its whole limit.
- **An old set could pass its own money off as the reserve.** The books took output 1 of any spend of a connector for the next connector, whatever its amount, and counted it as secure.
  The thieves had fees signed against 0.1 BTC, took it back, and left the vault 4,946,516 sat short. A connector is now exactly 330 sat, or it is not one.
- **A late deposit was forwarded while the reserve was at its floor,** and then could be neither swept nor reclaimed. Coordinators now leave it where it is.

Four of 3,200 further seeds of the simulation ended with something left at an old address. In two, dust such as an expired connector got a fee output for the key path only, a week after that set's
election, when those signers were gone. It then took several handovers to double the output. A batch of dust now gets enough to move one UTXO by the script. Giving every batch that much was our first
try, and it starved the later batches of a short budget. In the other two seeds, a hostile sweep had burnt a lone fee output whole on a large witness, and nothing could outbid it. We took that for waste within the limit, and [fixed it later](bugs/early-finds.md).

## A deposit that is never forwarded

The connector ends every withheld forward, but it does not protect the deposit that the forward would have moved. A set was safe to forget about a day after it stopped forwarding, and from then on
the threat model lets its keys leak. A deposit that was paid on the last day could be reclaimed only six days later. In a review, devices that withheld its forward took it with the old keys in between,
although its owner had done everything right.

| Option | Why not, or why |
|---|---|
| Assume that keys never leak, and say that "safe to forget" only allows deleting them. | It costs no code, but members are anonymous, and we would be trusting them for ever. |
| Keep the connector for three weeks. | The set would forward for three weeks, and the last deposit would be exposed just the same. |
| Count the set among those with coins at risk for two more weeks. | Every node would derive and hold 22 addresses instead of 8, to sign nothing. |
| **Record the height at which a set stops forwarding, and call it safe to forget 2,016 blocks later.** | It reads only Basalt, and changes no transaction. The last deposit has 1,008 blocks until its reclaim and 1,008 in which to make it. |

Members now guard their keys for about three weeks and not for eight days. We had rejected any such rule because an owner might never reclaim. That is still true, and no rule can help it,
but it was the wrong test: what matters is that an owner who follows the wallet's advice cannot lose. The simulation still holds a set to its promises from the earlier moment, since no run lasts two more weeks.

## What the coordinator chooses

No rule of the signers depends on these. An honest coordinator replaces a pending forward if it pays under the market fee rate, or if another can carry twice as many deposits. It never takes the script merely because its size would pay for evicting a rival.

For a joint forward it asks the set of the payments first, with a fee that allows for the connector's script, since the second set's spend path is not yet known. Each set signs every input, and only the signatures for its own inputs are used.
Both sets sign one txid, so proposals and answers name the forward by a hash of the txid, the set and the spend path.
