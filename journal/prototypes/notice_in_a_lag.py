"""How short a hostile miner can make a delay that begins after an outage of all miners. journal/delays-in-a-lag.md has the results.

Times are in hours, and 0 is the end of the outage. The miner then shows a branch of the tickets that it won during the outage, whose
first block begins the delay, and bears the slot and the Basalt height of the outage's start.
"""

import random
from statistics import mean

HASHRATE, EPOCH = 0.28, 24


def basalt(hours: float) -> float:
    """How long Basalt takes for the blocks that are usual in so many hours."""
    return random.gammavariate(6 * hours, 1 / 6)


def ends(delay: float, outage: float, basalt_ran: bool) -> dict[str, float]:
    """When the delay ends under each rule. If Basalt stood still too, slots come at double speed until they have caught up."""

    def by_slots(hours: float) -> float:
        return max(hours - outage, 0 if basalt_ran else hours / 2)

    by_basalt = basalt(delay) - outage * basalt_ran
    # The block an epoch later is honest, unless the miner's own branch is that long.
    left = EPOCH - HASHRATE * outage
    if left <= 0:
        later = EPOCH / HASHRATE - outage if basalt_ran else 0
    else:
        later = left if basalt_ran else max(left / 2, left - (1 - HASHRATE) * outage)
    return {
        "slots": by_slots(delay),
        "slots and Basalt's blocks": max(by_slots(delay), by_basalt),
        "Basalt's blocks from an epoch later": max(by_slots(delay), later + basalt(delay)),
    }


for name, delay in ("a spender's day", 24), ("the week of notice", 168):
    for outage, basalt_ran in (0, True), (12, True), (12, False), (72, True), (72, False), (168, True):
        runs = [ends(delay, outage, basalt_ran) for _ in range(10_000)]
        figures = {rule: (mean(run[rule] for run in runs), sorted(run[rule] for run in runs)[100]) for rule in runs[0]}
        print(name, f"outage {outage} h", "Basalt ran" if basalt_ran else "Basalt stood", end=": ")
        print("; ".join(f"{rule} {usual:.0f} h (1%: {short:.0f})" for rule, (usual, short) in figures.items()))
