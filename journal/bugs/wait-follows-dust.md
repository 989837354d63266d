# `wallet deposits --wait` followed a stranger's dust

## How it showed

An independent tester found it on real processes. While the wallet's node was down, 1 BTC was paid and saved, and 330 sat were paid after it. The command then followed the dust, which would have taken 864 Basalt blocks, and never reported the payment.
It did the same with no outage if the dust came first. Nothing was lost.

## Cause

The wallet chose the newest deposit that it had not seen, and never looked at the list again.

## Fix

Among new deposits it prefers one that is saved. If the only new one is held up at its address, the wallet says why and goes on reading the list.

## Cost

None.

## Tests

`the_wallet_goes_on_looking_for_a_payment_while_a_strangers_dust_is_held_up`, in `crates/larkspur/tests/product/deposits.rs`, fails without the fix. Both of the tester's cases now hold.

## Checked independently

Another tester ran both cases again on real processes, and the command reported the payment. It also did so after three restarts of its node, or of Basalt, while the dust was held up.

One attack worked, for all four wallets in each of two runs. A stranger paid 330 sat straight to the vault, with a memo that named the account. Such dust is lost and not held up, so the command followed it.
It failed at once, saying truly that this transaction was not credited, and never reported the payment that came later.

We left that as it is. The answer is true, the stranger pays a transaction for each such failure, and the next run no longer sees it as new. The wallet cannot tell it from its owner's own mistake, which must end the wait.
