# The journal

One file for each design decision: the problem, the options with their numbers, and what went wrong. An entry was written
when its decision was made, so its figures belong to the code of that day. [docs/](../docs) says how things are now.

**Custody**

- [exactly-once](exactly-once.md): the baton, and proposals that are recipes. Start here.
- [vault-script](vault-script.md): the weighted script and its timelock.
- [aggregate-keys](aggregate-keys.md): which quorums get a MuSig2 key, and a small tree against the full one.
- [sessions](sessions.md): signing with those keys in two rounds, and payouts by them against payouts by the script.
- [batching](batching.md): replacing the pending payout, against chaining a new one.
- [coordination](coordination.md): one device goes first, and the others step in.
- [signing-wait](signing-wait.md): each step from a block to its payout, timed.
- [three-sites](three-sites.md): where the slowest signatures came from over long links, and blocks without witnesses.
- [recycle](recycle.md): what moving 8,000 coins costs, and how to tell.
- [stuck](stuck.md): paying again for a transaction that will never be mined.
- [pins](pins.md): mining by chunks, and an allowance that grows with the blocks missed.
- [fee-limit](fee-limit.md): fee outputs, one pending payout and a daily limit, in place of rules that signers had to remember.
- [reserve-floor](reserve-floor.md): sharing the reserve between sweeps and payouts.
- [deposits](deposits.md): a log that Basalt alone determines.
- [recovery](recovery.md): going on after a deep reorg has undone credits.
- [memo](memo.md): why a deposit's memo names amounts, and is backed by one output.
- [forwards](forwards.md): an address for each account, and a connector that ends every withheld forward.
- [rescan](rescan.md): why the books keep nothing for strangers, and read the last blocks again at a handover.
- [prices](prices.md): fees that follow the market, and what a reorg of a price does.
- [emergency](emergency.md): paying after the deadline, when nothing can be sealed.

**The chains**

- [seal](seal.md): agreeing on a block at depth 12.
- [election](election.md): how the devices could steal the vault, the three locks against it, and why a slow election is now void by a rule of the chain.
- [replacing-devices](replacing-devices.md): who approves a new device, and why signers and not blocks keep it to one seat at a time.
- [lottery](lottery.md): what stands in for proof of work.
- [storage](storage.md): the chain's state, in memory and on disk.
- [basalt](basalt.md): keeping the simulated Bitcoin out of the measurement.

**A node**

- [catching-up](catching-up.md): when a node may vote, sign and answer.
- [gossip](gossip.md): peers, gossip and direct messages.
- [surrounded](surrounded.md): producers keep peers that the federation does not control.
- [disk](disk.md): quick syncs, and no wrong answer from a damaged file.
- [versions](versions.md): an upgrade must not look like a damaged disk or a forger.
- [daemon](daemon.md): a signer's binary with no attack code in it, and a credential for every control.
- [operators](operators.md): a port for health checks, a node's role, names for the devices, and what following the runbook found.
- [capacity](capacity.md): floods, memory and the ceiling.
- [overload](overload.md): more requests than a machine can check, and why seals go on.
- [history](history.md): what a long history costs, what only seemed to, and how we wrote a year of it.
- [api](api.md): answers that stay true.
- [search-index](search-index.md): an optional index that never has to undo anything.
- [final-answers](final-answers.md): when a request is dead, and signing again is safe.
- [client-mistakes](client-mistakes.md): ways in which a careful client still paid twice, never, or to the vault.
- [request-fees](request-fees.md): what a request pays, floods that pay, and repricing.
- [connection-limits](connection-limits.md): one budget for each port, and eviction instead of refusal.
- [checksums](checksums.md): accounts and key files that a typo cannot turn into others.
- [backup](backup.md): why the 24 words encode the key, and not a seed.
- [dust](dust.md): how the reserve pays for sweeping coins that are worth less than their inputs.
- [deriving-addresses](deriving-addresses.md): which addresses a node derives, when, and why a set is seated only once its address is derived.

**Finding out whether it works**

- [lab](lab.md), [stories](stories.md) and [several-machines](several-machines.md): faults on real processes.
- [checker](checker.md): a judge that shares no code with the system.
- [oracle](oracle.md): one check of the promises for the lab and the simulation.
- [simulation](simulation.md), [model](model.md) and [fuzzing](fuzzing.md): the rare orderings and the odd inputs.
- [mutants](mutants.md): what the tests missed when the rules were broken on purpose.
- [hostile-parties](hostile-parties.md): attacks that can succeed.
- [baseline](baseline.md): the first version that did the whole job.
- [long-runs](long-runs.md): the results of the longest test runs.
- [bugs](bugs.md): what tests, runs and reading found.
