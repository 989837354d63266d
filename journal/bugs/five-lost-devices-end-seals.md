# Five lost devices end seals for good

## How it showed

We noted it in the threat model. `the_vault_moves_on_although_two_of_five_devices_are_lost` now shows it in the simulation, with thresholds of 4 and 3 of 5, and is expected to fail.
After the deadline a withdrawal is still paid and saved. But no set takes office again, so the vault never moves and no device can be replaced.

## Cause

Only a seal changes the office, and a seal always takes the normal threshold of devices.

## What we tried

We let the emergency threshold of devices make polkas and seals. The experiment did so at any time, where a real rule would wait for the deadline. The survivors then seated new sets, and the test passed.

We then attacked it after the deadline. Three devices sealed a withdrawal, and a node called it saved. One of the three lost its machine and was overridden, which is how our tests play a liar. It reached only the two devices that had been down.
One of those answered its clients, and said that the withdrawal was not saved. Two such quorums share one device, as two of 8 of 15 do, and the threat model allows one liar among five after a deadline, and three among 15. We dropped it.

## Why no other rule helps

Ten devices see the same whether five are dead or cut off. Any threshold under eleven lowers the number of liars that it takes to deny or fork a seal.
Seals alone would not end the emergency either. Each new address needs eleven devices until its own deadline, so the lost ones must be replaced, and we promise that a replacement takes eleven.
