# The audit ignored `--ca-cert` for its Basalt server

An independent test of the clients found that the audit refused a Basalt server of the named authority, and accepted one that only the system trusted. Its help says that it trusts only that file.

We had fixed this in the wallet and missed the audit. It now connects in the same way. Whoever gives the file and reaches Basalt over HTTPS must add that server's authority to it.

The test is `the_audit_trusts_the_same_authorities_as_the_wallet`, in `crates/larkspur/tests/product/https.rs`.

A later check [took the fix out again](../checks/seeing-tests-fail.md), and lists what then failed.
