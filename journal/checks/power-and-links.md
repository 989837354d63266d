# Real losses of power, and joining over a poor link

## The questions for several machines

1. A killed process leaves its unsynced writes in the page cache. When machines really lose them, at all devices at once and with no operator, or in the middle of a join or of a prune, is anything lost, and does the network go on?
2. On one machine a join crosses no real link. How long does it take at 1 Gbit/s, and at 100 Mbit/s with 1% loss and a round trip of 100 ms?
