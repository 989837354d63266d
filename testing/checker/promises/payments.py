"""Promises 1 and 5: each withdrawal is paid once, in order and not too soon, whichever signed transactions are mined."""

from bisect import bisect_right
from collections import Counter

from formats import SAVED_DEPTH
from reader.op_returns import Commitment

# The final chain does not show the orphans that were once its tip, so it can understate how deep a block was.
ORPHANS = 3


def once_and_in_order(run):
    """Compares all that left the vault with the queue. It needs neither the baton nor the commitments to be right."""
    paid = []
    for tx in run.vault_spends:
        if tx.txid in run.mined_at:
            paid += run.payments(tx, len(paid)).values()
    owed = [withdrawal.output for withdrawal in run.queue]
    recorded = Counter(owed)
    if run.halted:
        owed = owed[: len(paid)]

    for id, times in Counter(withdrawal.id for withdrawal in run.queue).items():
        if times > 1:
            yield "recorded twice", id
    for output in Counter(paid) - recorded:
        yield "paid twice" if output in recorded else "never asked for", f"{output.sats} sat to {output.script.hex()}"
    for output in Counter(owed) - Counter(paid):
        yield "never paid", f"{output.sats} sat to {output.script.hex()}"
    if paid != owed and Counter(paid) == Counter(owed):
        yield "out of order", f"from place {next(seq for seq, output in enumerate(paid) if output != owed[seq])}"
    return f"{len(paid)} payments for {len(run.queue)} recorded withdrawals"


def overruled(run):
    """The emergency payouts for a Larkspur branch that lost, which a mined rival has shut out for good.

    After the deadline such a payout is rightly signed without a seal. The final chain cannot say in which order it should
    have paid, only that it and its ancestors may pay nothing more often than it was asked for.
    """
    still_possible, lost = {run.baton}, set()
    for txid, payout in run.payouts.items():
        if payout.tx.inputs[0].spends in still_possible:
            still_possible.add((txid, 0))
        elif txid not in run.mined_at and is_for_a_lost_branch(run, payout) and pays_only_what_was_asked(run, payout):
            lost.add(txid)
    return lost


def is_for_a_lost_branch(run, payout):
    """By the emergency leaf, for a block that is not on the final chain, before any node had called its height sealed."""
    commitment, baton = Commitment.of(payout.tx), payout.tx.inputs[0]
    if commitment is None or commitment.paid != payout.end or run.larkspur_hash(commitment.height) == commitment.hash:
        return False
    signers, accepted_ms = run.owner(baton.spends), run.accepted_ms[payout.tx.txid]
    sealed = (line["sealed"][0] for line in run.recorded("status") if line["ms"] < accepted_ms)
    return signers is not None and signers.emergency.script in baton.witness and max(sealed, default=0) < commitment.height


def pays_only_what_was_asked(run, payout):
    paid = Counter()
    while payout:
        paid.update(payout.payments.values())
        payout = run.payouts.get(payout.tx.inputs[0].spends.txid)
    return paid <= Counter(run.asked.values())


def rivals_exclude_each_other(run):
    """Anyone can keep a signed transaction and have it mined later, so every one of them must be harmless.

    If each that pays anybody spends a true baton first and pays exactly the places after its parent's, then two that
    pay one place are not ancestor and descendant. They lie on branches that spend the same baton, and cannot both be mined.
    """
    batons = {run.first_baton} | {(txid, 0) for txid in run.payouts}
    for tx in run.vault_spends:
        if tx.txid not in run.payouts:
            if run.payments(tx):
                yield "pays without the baton", tx.txid
            if any(each.spends in batons for each in tx.inputs):
                yield "swallows the baton", tx.txid
    lost = overruled(run)
    for txid, payout in run.payouts.items():
        if txid in lost:
            continue
        due, commitment = run.queue[payout.start : payout.end], Commitment.of(payout.tx)
        if list(payout.payments.values()) != [withdrawal.output for withdrawal in due]:
            yield "does not follow its parent", f"{txid} should pay the places from {payout.start}"
        elif commitment is None or commitment.paid != payout.end:
            yield "wrong commitment", f"{txid} pays up to {payout.end} and says {commitment}"
        elif run.larkspur_hash(commitment.height) != commitment.hash:
            yield "relies on a lost block", f"{txid}: {commitment}"
        elif due and due[-1].height > commitment.height:
            yield "pays beyond its block", f"{txid}: {commitment}"
    return f"{len(run.payouts)} signed payouts, {len(run.payouts) - len(run.mined_payouts)} of them never mined"


def tip_at(run, ms):
    """Larkspur's height then. A deep reorg of Basalt orphans the unsealed blocks that hold undone credits, so for the time before
    one, the tips that nodes had reported count as well as the final chain."""
    height = bisect_right(run.made_ms, ms)
    next_made = run.made_ms[height] if height < len(run.made_ms) else ms
    if any(ms <= reorg <= next_made for reorg in run.deep_reorgs):
        return max([height, *(line["tip"] for line in run.recorded("status") if line["ms"] <= ms and "tip" in line)])
    return height


def staged_forks(run):
    return [line["depth"] for line in run.recorded("fault") if line.get("chain") == "larkspur"]


def least_apparent_depth(run):
    """How shallow a block that was 12 deep may look on the final chain, since the tip above it may have been orphaned."""
    return SAVED_DEPTH - ORPHANS - max(staged_forks(run), default=0)


def not_before_depth_12(run):
    """An orphan can make one payout look a block or two early. It cannot do that to most, nor by many blocks."""
    depths, lost = {}, overruled(run)
    for txid, payout in run.payouts.items():
        if payout.payments and txid in run.accepted_ms and payout.end <= len(run.queue) and txid not in lost:
            height = run.queue[payout.end - 1].height
            depth = tip_at(run, run.accepted_ms[txid]) - height + 1
            depths[height] = min(depth, depths.get(height, depth))
    early = {height: depth for height, depth in depths.items() if depth < SAVED_DEPTH}
    for height, depth in early.items():
        if depth < least_apparent_depth(run) or len(early) > ORPHANS + sum(staged_forks(run)) + len(depths) // 10:
            yield "paid too soon", f"block {height} was paid at depth {depth}"
    return f"{len(depths)} blocks when first paid, {len(early)} of them under a tip that was later orphaned"
