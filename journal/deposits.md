# Deposits: a log that Basalt alone determines

## The problem

A deposit must be credited once. One that goes to a retired address must wait for its sweep, or whoever controls that
address could deposit, withdraw from the live vault, and take the deposit back. And every node must reach the same
verdict on a block, including one that reads it years later.

## The options

All were argued on paper; only the last was built.

1. **A Merkle proof for each deposit, against a Basalt block that Larkspur names.** This was the plan. "Once" needs a set
   of credited outpoints that grows for ever. A late deposit needs a second proof, for a sweep of up to 165 inputs, and a
   third if that sweep went to an address that has retired meanwhile. Naming Basalt blocks by hash also means that any
   reorg of six or more strands sealed Larkspur blocks, even when it touches no deposit.
2. **Scan Basalt for the addresses that Larkspur's seals have announced.** The result then depends on whether a node heard
   of an address before or after it read the block, so it needs rescans, and syncing each chain waits on the other.
3. **Let Basalt's chain define a numbered log of credits by itself**, and have each Larkspur block take the next few
   entries. The baton makes this possible: its path on Basalt *is* the list of addresses.

We chose 3. The whole rule is that a deposit is credited when its coin and the baton stand at the same address. "Once" is a
counter. A producer cannot skip someone's deposit without stalling everyone's. A Basalt reorg of any depth that leaves the
last credited entry in place costs only time; one that does not raises the alarm.

The price is that every node reads whole Basalt blocks, where headers and proofs would have done for a plain producer.
They need the blocks anyway to tell a user where a payment is.

## What the first draft got wrong

- It carried a claim through a sweep at face value. Someone who mines Basalt could deposit to an address of their own,
  "sweep" it to the vault with nearly all of it as the fee, and be credited in full. Claims are now capped by what arrives.
- It watched an address only from the handover on. A reorg can put a deposit or a sweep *ahead* of the handover that it
  followed, and those coins would have vanished from the books. Deposits and sweep outputs are now followed wherever they go.

- It still lost a plain top-up, with no memo, that a reorg put ahead of the handover. We knew, and let it go because nobody is owed
  that coin. But it is a coin at a vault address that is never swept, and the simulation said so once it had reorgs and strangers together.
  Every node now follows the 16,384 newest Taproot outputs that are not known to be the vault's. Our first fix kept them apart and looked through
  them when the baton arrived. Three seeds in 10,000 then had the baton skip that address. They are now coins like any other, until they age out.
  Asking Basalt to scan its coins instead would have no such limit, but takes Bitcoin Core minutes and answers for its tip, not for our block.
- Claims shrank in proportion when their sweep delivered too little. After a jump in the market fee rate, a deposit of 10 BTC then paid
  2,947,845 sat for sweeping a stranger's 70 small ones. Each now loses the same amount, which in that case is 44,027 sat, its own share of the fee.
- A late deposit could pay for a hundred dust inputs that rode in its sweep. Dust now rides only at the vault's expense.

Following strangers' outputs turned out to be a mistake too. [rescan.md](rescan.md) says what replaced it.
