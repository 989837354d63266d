# Two questions that one machine cannot answer

## Does a real loss of power lose anything that was confirmed?

On one machine a killed process leaves its unsynced writes in the page cache, so only the simulation and the store's own tests lose them. Do the new store and the signer's record keep all that was confirmed when
machines really lose those writes under load, some and then all at once?

Five machines are the fewest that answer this. One runs Basalt and the clients. The nodes need four, so that losing one leaves 11 devices.

## What is the wait across five regions, among 1,000 nodes?

On one machine the signers share their processors with a thousand other nodes, and the lab's delays lose no packets. With signers on their own processors in five regions 150 to 300 ms apart, and 1% loss,
what is the wait in the hard hour, and when a region is lost at peak?
