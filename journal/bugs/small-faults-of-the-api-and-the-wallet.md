# Six small faults of the API and the wallet

## How it showed

All six were found by reading.

1. A node that overstated `market_rate` made `wallet reclaim` pay 640,000 of a deposit's 1,000,000 sat to the miner.
2. `wallet deposit --memo` showed a memo that named a thief's account.
3. In an emergency, the wallet's text called a provisional payment "pending" with no caveat, and `--wait` ended at a provisional `paid`.
4. The operator's port answered for any `Host`. By DNS rebinding, a web page on the operator's machine could read which member the node is.
5. `"reference": null` was refused, although `openapi.json` allows it.
6. A 429, the 503 of a node that is behind the client, and the errors of the router had no `Larkspur-Seen`.

## Cause

The wallet believed two answers that it can do without or check, and left one field out of its text. The port relied on the cookie, which its read-only routes do not need.
The request's decoder took only a string. The header was added inside the layers that refuse a call or rewrite an error.

## Fix

1. The fee rate is the Basalt server's estimate.
2. The wallet builds the memo itself and compares, and checks the address against the committees, as it does for a deposit address. A node that lies about the committees too is still believed, as [the guide](../../docs/api.md) says.
3. The text says "but not saved", and `--wait` goes on until the withdrawal is both paid and saved.
4. The port answers only to IP addresses, `localhost` and the names in `operator.hosts`.
5. `null` means no reference.
6. The outermost layer adds the header.

## Cost

Monitoring that calls the operator's port by name needs that name in `operator.hosts`. In an emergency, `--wait` takes five more Basalt blocks.

## Tests

1. `a_node_cannot_burn_a_reclaim_…` in `product/bad_node.rs`.
2. `the_wallet_refuses_a_memo_for_another_account_…` in the same file.
3. `in_an_emergency_a_withdrawal_is_shown_as_pending_…` in `product/wallet.rs`.
4. `a_web_page_that_points_its_domain_…` in `product/operator_port.rs`.
5. `a_reference_of_null_is_no_reference` in `api/src/schema.rs`.
6. `a_refusal_says_how_far_the_node_is_…` in `product/http.rs`.

## Checked independently

The checks of the memo, the reclaim's fee rate and `Host` were read, and no fault was found.
