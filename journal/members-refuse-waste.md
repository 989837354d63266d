# Could the members stop five devices from burning the reserve?

We built five cures and kept none. Each either falls to devices that adapt, or makes an honest payout wait.

## The problem

Five hostile devices overrule [the others' thrift](hostile-hour.md), so only the policy bounds their fees. It allows a payout the price of evicting a pin, and a sweep the price of the script. The daily limit of 10 BTC is the only bound that holds in every market.

## The measure

`measure_what_five_devices_burn` in `custody/five_devices.rs` plays 144 blocks. The devices ask a real member for the dearest payout that it signs, after one of four stagings. The figures are the BTC that payouts cost the reserve on the first day, at 20 and at 500 sat/vB. That day includes the full bucket, so it costs up to twice a later one.

| Design | They just ask | They stall for four blocks | They underpay and pin | They pin, and the market rises 5% |
|---|---|---|---|---|
| **Today** | 0.48 and 9.9 | 0.74 and 9.9 | 0.74 and 9.9 | 0.77 and 9.7 |
| Members apply the devices' thrift | 0.003 and 0.08 | 0.74 and 9.9 | 0.74 and 9.9 | 0.77 and 9.7 |
| The same, and they never give way | 0.003 and 0.08 | 0.001 and 0.03 | 0.001 and 0.03 | 0.60 and 9.7 |
| The limit is also 1,000,000 vB a day at the posted price | 0.40 and 9.9 | 0.39 and 9.9 | 0.38 and 9.9 | 0.40 and 9.7 |
| Signers ration the allowance to four clusters a day, unless the pinned payout paid the market | 0.26 and 6.2 | 0.23 and 5.5 | 0.19 and 4.6 | 0.77 and 9.7 |
| The same, with no such exception | 0.26 and 6.2 | 0.23 and 5.5 | 0.19 and 4.6 | 0.21 and 5.4 |

So the burn already follows the market. Payouts reach their half of the limit, 5 BTC a day, only from about 135 sat/vB.

`measure_what_they_burn_on_sweeps` gives what a member lets one UTXO's sweep cost, at 20 sat/vB. An honest sweep by the key path costs about 1,200 sat.

| Design | By the key path | By the script | Either, after a stall of two blocks |
|---|---|---|---|
| **Today,** and with the scaled limit or a ration | 30,500 | 30,500 | 30,500 |
| Members apply thrift | 1,260 | Two sweeps in all | 30,500 |
| The same, and they never give way | 1,260 | Two sweeps in all | 1,260, and no script |

The scaled limit allowed 4,000,000 vB a day for sweeps, which these 500 UTXOs did not reach.

[prototypes/members-refuse-waste.patch](prototypes/members-refuse-waste.patch) has them all, and applies to 84049d88. `DESIGN` is `thrift`, `thrift,firm`, `scaled`, `ration` or `ration,blind`.

## Why each lost

- **Thrift at the members** must give way, since a member's server may not show the pin. Five devices can stall at will, so they make it give way.
- **Thrift that never gives way** leaves the last column. Those payouts are the very ones that an honest coordinator needs. It also failed 6 of the 99 tests of pins, estimates, stalls and recycles that we ran, and a seventh had not ended after three minutes. Five of the six have signers whose estimates differ. And a member cannot know that others have stalled every session, so it would refuse the script just when a recycle needs it.
- **A limit that follows the price** gains nothing in a dear market, which is the only one in which 10 BTC can burn. It passed those 99 tests, but it is already under the 1,500,000 vB that recorded withdrawals can need after a jump of the market.
- **A ration with the exception** falls to the last column too. A real estimate moves with most blocks, so the devices would seldom wait long.
- **A ration without it** does cut the burn to under a third in a cheap market. But the fifth full pin of a day would then hold the queue for 36 blocks, where we promise five.

## One device and the witness

No signature covers a witness. So one device can have a payout priced for few members' signatures and send it with many, which underpays and lets a pin hold it for five blocks. Or it does the reverse, which raises the rate by up to a third. A lock time cannot state the size, since the script would not check it, and hostile members can always add their own signatures.

We tried refusing a payout by the script while aggregate keys are available, until five devices have asked for it (`DESIGN=noscript`). At the peak load, shrunk witnesses then cost 110% of the market, against 104% with no attack, and the tests' padded payouts were no longer signed.

But an honest coordinator needs the script as soon as one signer stalls its session. Six tests of stalls and hung signers failed, among them `stallers_hold_a_payout_for_one_timeout_and_no_longer`, and a staller could get five devices to ask anyway. A script that takes an exact number of signatures would end both attacks, at the price of new addresses and a leaf for each number.

`a_device_cannot_underpay_by_padding_the_witness_even_once` and `a_device_cannot_raise_a_payouts_rate_by_leaving_room_in_the_witness_empty` are expected to fail.

## What we had not seen

The last column needs no device. One recipient could do the same to honest coordinators, and an independent test [showed that](bugs/recipient-burns-the-reserve.md) while we were measuring. Honest coordinators now bid a tenth ahead after such a pin, but hostile ones need not.

That suggests the next attempt: the ration, with an exception only for a payout that bid ahead. It would need a further exception for the raises after blocks that leave out a fair payout, and we did not build it.

`devices_that_overrule_the_others_burn_no_more_than_a_few_payouts_cost` is expected to fail.
