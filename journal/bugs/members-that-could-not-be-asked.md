# Two ways in which a sound member could fail to vouch

An independent test of finality found both by reading. Neither was shown on real processes, and **neither fix has a test of its own**.

## A set between the office and the newest election

A cold device needs the word of every set that is elected above the one in office. A member stayed connected to the devices only if it sat in office, had won the newest election, or was doing well in the open one. After an outage over two elections, the winners of the first could have left.

Both now take their sets from one function.

## A proof of youth that a reorg has moved

A member without a rig looked for its proof only while it was offering it. If a reorg moved the proof to another block, the member waited 24 blocks and offered it again. No producer records a watch twice, and the search no longer reached back to it. So the member could stay in doubt until the next seating.

It now searches the unsealed blocks whenever the best chain lacks the proof that it knows of.

## Cost

A few more members stay connected while elections go unseated.
