"""What silencing producers gains, and the votes that nodes cast by themselves."""

from __future__ import annotations

from typing import TYPE_CHECKING

from .findings import Findings

if TYPE_CHECKING:
    from record import Record

# In shorter epochs the rules allow more for luck, and the documents promise no bound.
LONG_EPOCH = 400
DAY = 86_400


def _slots(record: Record, first: int, last: int) -> int:
    """How long those elections took."""
    length = record.params.epoch_blocks
    return int(record.blocks[last * length - 1].slot - record.blocks[(first - 1) * length].slot)


def silencing_gains_a_third(record: Record) -> Findings:
    """No new member's share of the weight is over 4/3 of the share that its blocks are of what the usual hashrate makes in that time."""
    told = {each["epoch"]: each["members"] for each in record.told_sets()}
    for epoch in (line.epoch for line in record.lines["silenced"] if record.params.epoch_blocks >= LONG_EPOCH):
        if epoch not in told or any(members == told[epoch] for earlier, members in told.items() if earlier < epoch):
            yield True, ""
            continue
        total, unhindered = (
            sum(member["weight"] for member in told[epoch]),
            record.elections.turnouts[epoch][1] * _slots(record, epoch, epoch) / DAY,
        )
        yield 3 * unhindered <= 4 * total, f"silencing raised the shares of epoch {epoch}'s members by {unhindered / total - 1:.0%}"


def votes_lower_the_rate(record: Record) -> Findings:
    """A node votes only after elections have been void for its whole wait, and never for under half the rate. The next election counts."""
    if record.faults("force_vote"):
        return
    elections, wait = record.elections, record.lines["settings"][0].self_vote_seconds
    for vote in (request for request in record.ledger.requests.values() if request.kind == "vote"):
        closed = (vote.height - 1) // record.params.epoch_blocks
        kept = range(vote.keep, closed + 1)
        rate, best = (
            max((elections.turnouts[epoch][0] for epoch in kept), default=0),
            max(map(max, list(elections.turnouts.values())[:closed])),
        )
        ok = set(kept) <= elections.void and _slots(record, vote.keep, closed) >= wait and 2 * rate >= best
        yield ok, f"{record.names[vote.account]} voted at height {vote.height} to keep election {vote.keep}, of the void {elections.void}"
    for last in elections.void:
        first = next(epoch for epoch in range(last, 0, -1) if epoch - 1 not in elections.void)
        # The loop is over the void elections, so this one came after the nodes should have voted.
        is_late = first < last and _slots(record, first, last - 1) >= wait
        yield not is_late, f"election {last} was void too, although those since {first} had been for longer than the nodes wait"
