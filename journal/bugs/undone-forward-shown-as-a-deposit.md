# After a deep reorg, a forward was shown as a deposit of its own

## How it showed

An independent tester found it on real processes. A payment to a deposit address was forwarded and saved, and a reorg of seven blocks undid the forward. After the recovery, `GET /deposits/{txid}` gave a final, saved deposit both for the payment's txid and for the forward's.
The balance held it once, but a merchant that credits each txid once could have been made to credit it twice. That breaks promise 43.

## Cause

A credit names the output that reached the vault. For each undone credit, a node made up a deposit at that output, in case it had never read the undone block. That is right for a deposit with a memo and wrong for a forward, and a credit does not say which it was.

## Fix

A node makes up nothing. It already fetches the transaction of each undone credit from its Basalt server or its peers, and records the true deposits from that. Until then it answers `not_ready`.

That search used to count a credit as known once it had passed the fork. That was wrong for a deposit to an address whose handover was undone, and only the made-up entry hid it. A credit is now known only once its deposits are recorded.

## Cost

A node with an empty disk answers `not_ready` for an undone deposit with a memo, where it said `saved`, while neither its Basalt server nor a peer has the transaction. It may also read more blocks before it answers about deposits.

## Tests

`an_undone_forward_is_no_deposit_of_its_own`, in `crates/cosign/tests/custody/deposit_answers.rs`, fails without the fix.

## Checked independently

A tester wrote the first case anew on real processes. The payment stayed saved and the forward stayed `not_found`: after the recovery, at a node with an empty disk, and after Basalt had mined the forward again.
The search for a deposit that lies below the fork was only read.
