# One node's old books raised false alerts

An independent test of [the metrics' fix](metrics-vanish-when-needed.md) cut one follower from Basalt. `LarkspurReserveLow` then held after a top-up, so an operator could have paid twice, and the outflow read 15% of the vault where it was 6%.

Such a node serves its last books, and the rules took the worst figure of all nodes. They now leave out a node that is more than one Basalt block behind another. Hiding its books would have silenced `LarkspurOutflowHigh` when every node has lost Basalt.

The cost is that a node whose server shows a longer false branch hides the others' books from these rules.

The test is "the old books of a node that has lost Basalt raise nothing", in `deploy/alerts.test.yml`. It fails with the old rules.
