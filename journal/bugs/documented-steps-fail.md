# Three documented steps did not work

An independent test of the operator's tools found all three. We changed only documents, so there is no cost, and no test of ours covers them.

## The rehearsal's last audit was undecided

The runbook's block before it left the network in an emergency without seals, and the audit had since come to demand a recent seal.

We kept that verdict. Seals can resume at any time in an emergency, and Basalt does not show them. So an audit cannot tell a network without seals from a node that withholds them, and a withheld seal may hold a credit that the vault lacks.
Passing on the node's unsealed blocks would prove nothing more, since those may be a fork.

The rehearsal now starts the missing devices first. We ran all its blocks in order with test builds, and the audit passed.

## A node of 0.2.0 raised a false `baton_lost`

It cannot read the payout that posts version 2 of the rules. The runbook excused [only 0.1.0](late-node-raises-baton-lost.md), and otherwise said to assume that all keys were stolen.
A released program cannot change, so the alarm remains. The steps for the amendment now say to upgrade every node first, and the alarm's entry covers both releases.

## A genesis of 0.1.0 could not be rebuilt

The changelog said to set `version` back. That holds for 0.2.0, but Basalt's block 0 had fewer outputs in 0.1.0, so its hash and the first baton differ too. The changelog now says to use the release that founded the network.
We added no option that builds the old block 0, since the old release does so already.
