# Checking Basalt's headers

## The problem

A signer believed whatever answered for its Basalt server. Reading release 0.3.0, and an independent test that mined its own blocks, showed five gaps:

1. The simulated Basalt has regtest's target, so a forged block cost two hashes. Sixty such blocks with a deposit of 100 BTC, shown to all signers, are credited.
2. Times were not checked. A device followed blocks that were dated ten years ahead, and 1970.
3. A retarget could be anything up to four times as easy, and branches were compared by length.
4. The only check sat in the client, which the simulation does not run.
5. The books stepped back for any block that was not their child, and stored the server's claimed height as the one to pass. So a server needed no work at all to undo credits and halt a signer.

The last gap was in no report. It explained three of the README's open bugs, each of which had been patched where it showed: in the alerts, in the stream and in the recovery from a false halt.

## What proves a block

| Option | Verdict |
|---|---|
| Real work in the simulation | Lost. Whatever a test can mine, a forger can. rust-bitcoin's retarget also overflows above a target of about 2^233, so even a toy retarget would cost eight million hashes a block. |
| BIP 325 to the letter | Lost. Its challenge is a script, which would put an interpreter in every node. It also leaves the nonce unsigned, so that a signet can grind. With our target anyone could then make a twin of the tip for two hashes. |
| One BIP 340 signature in the coinbase, over the block's hash without it | Chosen. The block stays Bitcoin's, and 0.3.0 sees one more `OP_RETURN`. The miner signs each try anew, which is twice on average. |

Core's minimum is on a chain's total work. That says nothing here, since genesis already names a block, and all work before it is given. What a forger can do is to date its blocks far apart, and get a target that is four
times easier at each retarget. So our minimum is on each block's work. The price is that a network stops if the difficulty falls below it.

The kind of chain follows from its target, since no retarget passes a kind's limit. That saved a setting, and works for a genesis that cannot change.

`larkspur genesis` used to depend on the plan alone, and a secret cannot. We weighed demanding a key in every plan, which would have refused all existing plans, and deriving it from the plan, which anyone could repeat. It now makes the key
beside the plan, and other parties name its public half.

## How the books check a branch

| Option | Verdict |
|---|---|
| Headers first, as in Core | Lost, on reading. It needs a new request in five implementations of the server, and a header does not hold the signature, so blocks must be fetched anyway. |
| Step back as before, and check only what is connected | Lost. Nothing false is credited, but gap 5 stays. |
| Read the rival back to the fork with the ordinary request, and step back only once it has more work | Chosen. A reorg of depth d costs d more downloads. An ordinary block costs no further call. |

A first version stopped at the first block that outweighed the books. A loser that had grown by two then took them back, and lifted a true halt. So the winner is checked to its tip, or 24 blocks past the books.
Until that is done the node holds nothing against its old branch, where 0.3.0 believed the claimed height from the first answer on. [An independent test](checks/attacking-the-headers.md) later narrowed that.

The same walk gives an old store its history. It goes on through the books' own blocks, whose hashes vouch for it, until it has eleven times and the start of the retarget period. The other way was to relax the rules until enough
headers were known, which would have made the first retarget inexact at every new node. The walk reads whole blocks, so on a chain with retargets it can take 2,015 of them, once.

Nothing tells the work of the blocks that an earlier release connected. Against those, the longer branch wins, as it did.

With the check gone from the client, the client no longer knew that a server was false, and would have stayed with it because its chain was the longest. The next request now says that the last answer was refused.

## Plain HTTP

Signed blocks leave an attacker on the link with stalling, and with lying about fees and the mempool. On an older network it can still forge. So a process with keys refuses such a link, where 0.3.0 only warned.

## Tests

With the checks of target, times and minimum taken out, and work replaced by length, seven of the ten tests in `crates/books/tests/headers.rs` failed. The other three are about the walk itself.
The simulation's forged branch is credited when genesis names no key, and that run is kept as the test of the open bug.

The independent test of header times mines its blocks again, so a signed network refuses even its control. It passes both ways on a test network, and the first test of that file is its port.

## What remains

- A network that an earlier release founded on the simulated Basalt has no key, and its genesis cannot change. The code that leaves a false branch and lowers a device's mark stays for those networks.
- The client still chooses among several servers by their claimed heights. It only chooses whom to ask.
- A server's word is still taken for the mempool, estimates and unspent outputs. None of those credits a deposit.
