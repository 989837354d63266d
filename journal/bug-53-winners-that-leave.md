# Bug 53: a stranger who won one election and left ended all elections

## How it showed

A stranger mined for one epoch, won over two thirds of the weight and never attested, so it never took office. Its hashrate had raised the usual rate, and every later election was void. The pools'
operators forced every vote that they could, and twenty elections later nothing had changed.

## Cause

Only the last winners could vote the usual rate down, whether or not they had taken office.

## Fix

Winners that never take the baton *lapse*. While the last winners do not hold the baton, a void election renews nobody. Once a whole election has passed after the holders' deadline, the next void one
[renews](bug-52-void-election-no-recycle.md) the holders, and they become the voters. They keep the newest devices, so a retired device stays retired.

The wait cannot be shorter. Until the deadline, the chains cannot tell winners who have left from winners whom the sitting majority keeps out. If the holders were renewed sooner, that majority could stay for ever by voiding
one election a month. After the deadline a third of the holders' weight can seat the winners and hand them the baton, so winners who are there have a whole election in which to get it.

## Cost

The network still spends one or two epochs at the reduced thresholds. If the winners get the baton only after that deadline, hostile devices and a miner that keeps the headers at an old Basalt height can still have the old holders renewed,
until a payout relies on a block that shows the handover. Nothing helps if the stranger takes the baton and then leaves, since the funds are then under its keys. The formats changed with bug 52.

## Tests

`elections_resume_after_a_stranger_has_won_one_and_left` is the case that showed it, once in `crates/chain/tests/chain/healing.rs` and once in the simulation. In `renewal.rs`,
`holders_that_keep_the_winners_out_are_not_renewed_until_a_whole_election_after_their_deadline` and `headers_that_are_kept_from_before_a_handover_renew_nobody` attack the rule.
