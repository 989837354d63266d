# The target as one run

## The question for several machines

Does the network meet its target in one day that has all its troubles, when every node begins with five years' state?
Each node then rewrites ten million accounts for every snapshot, and each that joins stores 8 GB. Thirty-five such nodes fit neither the disk nor the memory of one machine.
