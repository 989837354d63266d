# Two questions that one machine cannot answer

## Does a real loss of power lose anything that was confirmed?

On one machine a killed process leaves its unsynced writes in the page cache, so only the simulation and the store's own tests lose them. Do the new store and the signer's record keep all that was confirmed when
machines really lose those writes under load, some and then all at once?

Five machines are the fewest that answer this. One runs Basalt and the clients. The nodes need four, so that losing one leaves 11 devices.

**Nothing was lost.** At 58308ab1, 15 devices and nine producers ran as `larkspurd` with separate signers, on virtual machines of four cores whose disks were held to 3,000 operations a second.
They carried 10,000 withdrawals an hour at 40× speed, with deposits by memo and by address, through three recycles. The seed was 5601, and the probe questioned all 24 nodes.

In six minutes the power failed ten times: twice at one machine, twice at two, and six times at all four. One of those came 12 s after the restart from the one before.

| Check | Result |
|---|---|
| The lab's oracle | All 47,855 withdrawals were paid once and in order. |
| The checker | Every line held, over 558,003 answers about requests and 192 returns of a node. |
| Each record against its anchor | In all 113 cases the disk had every write that the anchor had. |
| The nodes' logs | No warning concerned a store, and no node raised an alarm. |

These machines lose their unsynced writes but keep their memory, so the anchor was a witness of what each device had signed. [A script](prototypes/record_against_anchor.py) compared the two before each restart, and then deleted the anchor as a reboot would.
The disks never tear a block of 4 KiB, and any sync saves all creations and renamings of files. So this run could not have found a missing sync of a directory, or a torn write.

The mean wait was 3.3 blocks, against the ideal payer's 2.1.

## What is the wait across five regions, among 1,000 nodes?

On one machine the signers share their processors with a thousand other nodes, and the lab's delays lose no packets. With signers on their own processors in five regions 150 to 300 ms apart, and 1% loss,
what is the wait in the hard hour, and when a region is lost at peak?
