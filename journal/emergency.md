# The emergency: two mechanisms, and one thing to remember

## The problem

After an address's deadline, 8 devices and a third of the weight can spend from it. They must still pay exactly the
recorded queue, but a seal takes 11 devices and half the weight, so nothing new is final.

## Changing office

The plan let a buried emergency handover put a new set in office. That makes two authorities on who is in office, Basalt
and the seals, and we could not find a simple rule for the case in which the old committee returns and seals a different
set in while the handover is being buried. Accepting both lets a retired committee and the devices elect whom they like.

But a handover needs 11 devices anyway, since it starts a fresh timelock and would otherwise freeze the funds again. So the
two failures can be kept apart:

- **The committee is short.** After the deadline a seal needs only a third of the sitting weight. The devices' threshold
  does not change. This trusts nobody new: that same group can already spend the vault. Seals resume, a new set takes
  office in the usual way, and the handover goes by the emergency leaf.
- **The devices are short.** Nobody takes office. Signers pay what is at depth 12, and a payout that is buried *settles* the
  block it relies on.

## Pledges

The plan had emergency signers respect their BFT lock. That covers a seal followed by a payout, but not the reverse: 8 devices
sign for block B, the payout sits unmined, the other devices return with a heavier fork, and 11 seal a rival of B. When the payout
is mined, Basalt has paid a history that Larkspur does not have.

So a device that signs for an unsealed block first records it, and votes for no rival until Basalt has buried some spend of that
baton. Any 8 and any 11 of 15 share four devices. A pledged device may still sign emergency payouts for the rival fork, since
those conflict on Basalt; if it could not, a payout that never completed would block both ways forward for ever.

The model check later found two ways in which this stalled for good, one of them a pledge that outlived a handover. See
[model.md](model.md).

## Why four liars are enough, and no rule of ours can change that

We looked for a rule that would make a seal and an emergency payout as hard to set against each other as two seals. Split the eleven
honest devices seven and four, on two forks, with four liars on both sides. The seven see eleven devices and cannot tell this from four
being down, in which case they must seal. The four see eight and cannot tell it from seven being lost, in which case they must pay. The
members are no help, since a half and a third of the weight need not overlap. No lock or pledge reaches across the split.

That leaves raising a threshold, or the one thing that both sides see, Basalt: near a deadline a seal would count only once a buried payout
relied on it. But then a seal could be taken back, and every node relies on that never happening. We built neither. The baton still lets
only one history be paid, and the nodes halt.

## A wrong guess

Coordinators first turned to depth 12 only when the seals were four blocks behind. A test with a single unsealed block of
withdrawals then paid nothing at the deadline. They now also turn as soon as they can see that no normal quorum is there.

## What the model added

Locks and pledges were safe as described, but each could outlast its purpose and stop payments. See `model.md`.
