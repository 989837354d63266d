# Where the main job's time goes, at full size

## The question for several machines

On one machine a thousand nodes share 32 cores, and a traced run there shows signers waiting for a core over half of the time. That hides what a real signer waits for.
With each of the 35 signers on a machine of its own, among 1,000 nodes, at 10,000 withdrawals an hour and through a recycle: how far is the signing wait from what messages and signatures need, and who is last?
And what gives way first under more load and more nodes? Thirty-six machines are the fewest that keep the signers apart.
