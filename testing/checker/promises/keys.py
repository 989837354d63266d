"""Promise 4: no signer set is told that it may forget its keys while Basalt could still need them (docs/security.md)."""

from collections import defaultdict

from evidence import CONNECTOR, CONNECTORS
from reader.basalt import Outpoint

from .deposits import CONFIRMATIONS

GUARD_KEYS_BLOCKS = 2016


def safe_heights(run, confirmations=CONFIRMATIONS, above=0):
    """By epoch, the Basalt heights at which that set was safe to forget, counting only coins `above` some amount."""
    needed = defaultdict(set)
    for coin, (made, spent) in run.vault_coins.items():
        if run.coin(coin).sats <= above:
            continue
        heights = range(made, min(spent + confirmations - 1, len(run.basalt)))
        needed[run.owner(coin).epoch].update(heights)
        if coin in run.fee_outputs and (made_for := run.owner(coin._replace(vout=0))):
            needed[made_for.epoch].update(heights)
    moves = [(run.mined_at[payout.tx.txid], run.owner(Outpoint(payout.tx.txid, 0))) for payout in run.mined_payouts]
    safe = {}
    for epoch in {line["epoch"] for line in run.committees}:
        passed = next((height for height, to in moves if to and to.epoch > epoch), len(run.basalt))
        safe[epoch] = set(range(passed + CONFIRMATIONS - 1, len(run.basalt))) - needed[epoch]
    return safe


def forwarded_lately(run, epoch, tip):
    """Whether the set had a connector so recently that a depositor may not have had a week to reclaim."""
    since = tip - GUARD_KEYS_BLOCKS
    heights = {since} | {height for payout in run.mined_payouts if since < (height := run.mined_at[payout.tx.txid]) <= tip}
    return any(run.signer_sets[script].epoch == epoch for height in heights for script in run.with_connectors(height))


def safe_to_forget(run):
    """An answer is true of some Basalt height between the client's `Larkspur-Seen` and the tip.

    Few runs last until a set loses its connectors. So a set that is said to have nothing else at risk is held to that.
    """
    safe, idle, judged, judged_idle = safe_heights(run), safe_heights(run, confirmations=1, above=CONNECTOR), 0, 0
    in_connectors = range(0, CONNECTORS * CONNECTOR + 1, CONNECTOR)
    for line in (line for line in run.recorded("vault") if "safe_to_forget" in line):
        heights = range(line.get("demand", [0, 0])[1], run.basalt_tip(line["ms"]) + 1)
        if heights.stop > len(run.basalt) or not run.undone.isdisjoint(heights):
            continue
        said = line["safe_to_forget"]
        for epoch in safe.keys() & set(range(said["before"])) - {each["epoch"] for each in said["except"]}:
            judged += 1
            if safe[epoch].isdisjoint(heights):
                yield "not safe to forget", f"epoch {epoch}: {line}"
            elif forwarded_lately(run, epoch, heights.stop - 1):
                yield "no time to reclaim", f"epoch {epoch}: {line}"
        for epoch in idle.keys() & {each["epoch"] for each in said["except"] if each["value"] <= CONNECTOR or each["value"] in in_connectors}:
            judged_idle += 1
            if idle[epoch].isdisjoint(heights):
                yield "more at risk than was said", f"epoch {epoch}: {line}"
    return f"{judged} times that a set was called so, and {judged_idle} that one had only its connectors at risk"
