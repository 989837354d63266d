# Bug 53: a stranger who won one election and left ended all elections

## How it showed

A stranger mined for one epoch, won over two thirds of the weight and never attested, so it never took office. Its hashrate had raised the usual rate, and every later election was void. The pools'
operators forced every vote that they could, and twenty elections later nothing had changed.

## Cause

Only the last winners could vote the usual rate down, whether or not they had taken office.

## Fix

Winners that never take the baton *lapse*. While the last winners do not hold the baton, a void election renews nobody. Once the holders' deadline has come, the queue from before it is paid, and a whole election has passed, the next void one
[renews](52-void-election-no-recycle.md) the holders, and they become the voters. They keep the newest devices, so a retired device stays retired.

The wait cannot be shorter. Until the deadline, the chains cannot tell winners who have left from winners whom the sitting majority keeps out. If the holders were renewed sooner, that majority could stay for ever by voiding
one election a month. After the deadline a third of the holders' weight can seat the winners and hand them the baton, so winners who are there have a whole election in which to get it.

## Cost

The network still spends up to two epochs at the reduced thresholds, or three if withdrawals are on their way at the deadline. If the winners get the baton only after that deadline, hostile devices and a miner that keeps the headers at an old Basalt height can still have the old holders renewed,
until a payout relies on a block that shows the handover. Nothing helps if the stranger takes the baton and then leaves, since the funds are then under its keys. The formats changed with bug 52.

## Tests

`elections_resume_after_a_stranger_has_won_one_and_left` is the case that showed it, once in `crates/chain/tests/chain/healing.rs` and once in the simulation. In `renewal.rs`,
`holders_that_keep_the_winners_out_are_not_renewed_until_a_whole_election_after_their_deadline` and `headers_that_are_kept_from_before_a_handover_renew_nobody` attack the rule.

## Checked independently

The first version counted the whole election from the deadline alone, and the fix of [bug 38](38-handover-restarts-timelock.md) broke its argument. After a deadline, honest signers hand nothing over until they have paid the withdrawals
from before it. A majority that had lost an election could queue a few days' worth just before its deadline, and was renewed while honest signers were still paying them. Winners who were there all along lapsed, and no device had to be hostile.

The election now counts only if that queue was paid when it opened. `nor_until_a_whole_election_after_the_queue_from_before_their_deadline_is_paid`, in `renewal.rs`, fails without this. The oracle and the Python checker know the new rule.
Since winners now lapse later, none did within the five elections of the simulation's swinging hashrate. That test now plays up to two more while winners wait past the deadline, and still requires a lapse.

A second check read the new rule and found no way for holders to keep their seats by it. A queue from before the deadline only puts their own renewal off. One from after it holds the baton only if it is stuck for a week while the emergency
leaf is open, and a third of the weight with eight devices can prevent that. The change to the simulation's test is as strict as before: it keeps its seeds, its random draws and its assertion, and every promise is checked through the added elections.
