# Can the members stop hostile devices from dropping a saved withdrawal?

## The problem

Members attest whatever is 12 deep. So [seven faulty devices and a fork 12 deep](bugs/liars-fill-the-overlap.md) make two histories final, and four do after a deadline. A [lock with one round](members-vouch.md#members-that-refuse-rivals) stalled honest splits. We tried what was left, and built none of it into the product.

## A second round

[The model](prototypes/members-second-round.patch) has the members cast Tendermint's two votes, in three rounds on two forks. Every device lies, and shows each member what it likes. Three honest members weigh 3, 2 and 2, or 3, 2 and 1 beside a liar of weight 1. "Goes on" means that any honest members with over half the weight can seal in a new round, which is today's promise. It runs no production code.

| Each vote needs | Fault | One history | Goes on |
|---|---|---|---|
| Over half | None | Holds, 521,541 states | Holds |
| Over half | One liar with a seventh of the weight | **Broken in 5 steps** | **Broken** |
| Over half | A member loses its disk, and votes again | **Broken in 9 steps** | **Broken** |
| Over half | It abstains until the next seal | Holds, 2,086,164 states | **Broken in 1 step** |
| Over half | An emergency | **Broken in 5 steps** | Holds |
| Two thirds | None, or that liar | Holds, 282,953 states | **Broken from the start** |
| Two thirds | A member of 3/7 loses its disk, and votes again | **Broken in 9 steps** | **Broken from the start** |
| Two thirds | An emergency | Holds, 3,653,741 states | **Broken from the start** |
| Two thirds | An emergency and that liar | **Broken in 5 steps** | **Broken from the start** |

We had written that a second round needs two thirds. That was wrong: with honest members that keep their records, a majority is safe and live, as in Paxos.

It does not help against the attack that matters, though. The miner that makes the fork has a seat, since a share that can fork 12 deep wins one. Two majorities need share nothing but that seat. The devices show one group the first fork and the other group the second, and no honest member ever votes for both. No rule for an honest member can prevent that, whatever it counts or remembers. Against a seat of weight w, a seal needs over (1 + w) / 2, and so stops when fewer members are away than today.

What the first row would buy is safety when the fork is an accident, or the miner gives up its seat. It would cost two more message delays in every seal, and a new form of seal that release 0.4.0 cannot read. And a member that reboots must either count as a liar or abstain, so that seals stop for good once half the weight has rebooted. Today they go on.

## Secret tickets

[A simulation](prototypes/private_forks.rs) drew a century of tickets. It counts separate forks that overtake at least 12 honest blocks.

A ticket is good on any parent, and trying a private branch costs nothing. With public tickets the miner keeps back only those that will win. With a verifiable random function it can keep back all, and gets exactly the same forks, at the price of its seat. But it still knows its *own* tickets ahead, so it can keep them back only when its next 12 come quickly.

| Share | Days between forks, public tickets | Secret, if it tries when 12 come within 25 block intervals | Within 30 |
|---|---|---|---|
| 10% | 2,800 (13 forks in all) | 4,100, and 0.04% of its blocks lost | 2,800, and 0.2% |
| 15% | 29 | 38, and 0.8% | 31, and 3% |
| 20% | 2.1 | 2.7, and 5% | 2.2, and 14% |
| 30% | 0.10 | 0.12, and 32% | 0.10, and 56% |

So a miner with 15% keeps 94% of its forks for 3% of its blocks. Secret tickets are not worth a change of consensus.

The threat model had said six days for that miner, and we found no record of how that was counted. One lucky run serves several neighbouring starting blocks, which may explain the difference.

## Refusing a rival that comes late

We weighed three forms by argument. Only the figures of the second were simulated.

| Rule | Why it fails |
|---|---|
| A member waits before it attests a rival. | The honest miners extend the heavier branch meanwhile, and the devices can hide a seal for any time. |
| Nobody leaves a block that is 12 deep, unless the rival leads by several blocks. | It looks strong: a miner with 15% gets a lead of three once in 700 days, and got none of six in the century. But it need not lead. It shows its fork to some members just before the twelfth honest block reaches them, and the devices know where the members are. Each group then has a majority with the miner, and no reason to leave its branch. |
| The same from a lower depth | The miner splits the members at that depth instead, with a shorter fork, and the rule then keeps them apart. That makes deep forks more common. |

## What is left

A seal by two thirds of the weight, in two rounds, keeps one history before a deadline against any number of devices and a miner with under a third. It stops payments whenever a third of the weight is away, where the design asks for a half. We did not make that trade.
