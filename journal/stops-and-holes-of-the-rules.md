# Stops and holes of the rules that we went over again, and left

## A small loss stops payments until both layers accept it

We [built a standing allowance](prototypes/standing-allowance.patch): signers resumed by themselves while the outstanding loss was within `dust_budget`, 0.03 BTC. That sum does not start again with a top-up, so a miner could not repeat the theft.
Payments did go on. But nine tests of `custody` failed, and not only the one that asserts the stop. They hold promise 268, that nobody accepts a loss which an operator has not named, also with an old disk or after sleeping through a recovery.
A reorg six deep breaks the assumption on which every other credit rests, and the first loss says nothing of the next. We kept the promise.

## Flooded signers keep the holders in office

Holders are renewed if half the winners' weight mines on without enrolling. A signer that is flooded for a whole election leaves the same blocks as one that has been switched off, so no rule of the chain can tell them apart.
Without that renewal, a pool that switches its signer off sends the vault to its reduced thresholds. Enrolments that are signed some days ahead would make the flood last as many days, and would for as long give seats to signers that have stopped.

## A majority keeps headers at an old Basalt height

That brings the next deadline forward. But heights never fall, so no deadline comes before that of the last set that was honestly elected. The same majority could win one election and then refuse every handover, which brings the reduced thresholds an epoch later. A bound on the lag would gain that epoch.

## A term without a recycle

A handover needs both layers, so none is made while a quorum is away, and any smaller quorum could steal. Deriving an address takes seconds and a term a day: [the run that showed this](checks/promise-check-0.4.0.md#seed-40417-at-687ac52a) had terms of seconds, and a split that outlasted one.
An overdue withdrawal holds the baton on purpose, since signers could otherwise put the deadline off while paying nobody.

## The floor on Basalt's work

A difficulty that has truly fallen looks like a forger's branch, so only operators can lower the floor. That needs a third kind of amendment, which the wallet, the audit and a joining node would have to learn before they read Basalt. We have not built it.
Nor does a store from before release 0.4.0 yet ask a pruned server for bare headers. `a_store_without_headers_gets_them_from_a_pruned_server` is expected to fail.
