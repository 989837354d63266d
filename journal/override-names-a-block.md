# The override names a block, and its name is no evidence

## The problem

[The first fix](bugs/low-override.md) refused a seal's number that a peer or a payout contradicted. It left a loss with no attacker. Four of five devices and all producers are restored to before a saved withdrawal, the fifth device is down, and Basalt has no payout yet. The operators name the greatest seal of the running nodes, and the four seal a history without the withdrawal. A test showed it as an expected failure.

## What we tried

| Option | Outcome |
|---|---|
| Name a hash, and vote only along it | This was the plan, and alone it fixes nothing. The operators name the hash of the same low block, and the new history descends from it. A hash stops only typos. |
| Raise the floor by itself to the device's own block at depth 12 | The restored producers have lost the block, so it is no higher. Every override would also need a new seal, and so 11 operators in place of eight, and could never work in an emergency. |
| Refuse while any device is silent, with `force` as the way out | Rejected before, and rightly: operators would learn to force, and lose the other checks too. |
| Wait for every device, and let the operator list the seats to do without | Chosen. The other checks stay on, and doing without a device is a statement about that device. |

"Has answered" means a testimony that this device has reached, and not a status. A status does not show a lock, and a device that is locked on a block whose seal only a follower holds is the last trace of that seal. Five witnesses stand in for the rest, since one of them has signed every seal.

## What the hash is for

It lets an operator name a block whose seal is out of reach, which used to need `force`. The device is then *bound*: it votes only along the block, gives no word in a roll call, and is cold again after a restart. So the floor needs no place in the record. It is a field of its own beside `must_agree`, whose blocks also count as deep.

`newest_seal` still works, because safety no longer rests on the name, and breaking it would have gained users nothing. It allows neither `absent` nor `force`, where the name is all that is left.

[Members who vouch](members-vouch.md) can be added as one more way for an order to have heard enough: `Order::awaited` in `replica/src/signing/overriding.rs`.

## What remains

`docs/recovery.md` lists the three cases. The one with no false statement by an operator has an expected failure: every device and producer is restored, and only a stopped follower has the seal. Members that know that they have been restored could make that case need `force`. Nothing can make it safe.

Bound devices seal again under the usual numbers. The model of vouching has since shown that two seals with one number can [end in two histories](members-vouch.md#the-first-design-is-unsafe), if the lost seal comes back and Larkspur also forks 12 deep. An overridden device has always counted as a liar for such a time. A device that returns with a higher number than the network's also cannot vote until the numbers have passed it. The recovery seal of that entry removes both, and the override should use it once it exists.

## Tests

`testing/sim/tests/network/overriding.rs`, `a_floor_bars_its_rivals_and_makes_no_short_fork_deep` in `seal`, and the founding test in `larkspur/tests/product/operator.rs`, which runs the command.
