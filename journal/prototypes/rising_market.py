"""What the hard hours' reorg and rising market add to the ideal payer's waits, over 2,000 draws of Basalt's blocks.

Time is in minutes of chain time, and withdrawals are counted in groups of 20.
"""

import bisect
import itertools
import random
import statistics

PEAK, GROUPS, ROOM = 240, 2_000, 147


def waits(blocks: list[float], is_lost: list[bool]) -> tuple[float, int]:
    """The mean and the p99."""
    height, used, all_waits = 0, 0, []
    for group in range(GROUPS):
        due = bisect.bisect(blocks, group * PEAK / GROUPS)
        if due > height or used == ROOM:
            height, used = max(due, height + 1), 0
        while is_lost[height]:
            height += 1
        used += 1
        all_waits.append(height - due + 1)
    return statistics.fmean(all_waits), sorted(all_waits)[GROUPS * 99 // 100]


def excess(seed: int, has_reorg: bool, reaction: float, rises: int) -> tuple[float, int]:
    """A block is lost if it comes within `reaction` of one of the first `rises`."""
    draw = random.Random(seed)
    blocks = list(itertools.accumulate(draw.expovariate(0.1) for _ in range(120)))
    is_lost = [1 <= at // 15 <= rises and at % 15 < reaction for at in blocks]
    after = bisect.bisect(blocks, PEAK / 2)
    if has_reorg and after > 0:
        blocks.insert(after, PEAK / 2)
        is_lost[after - 1 : after] = [True, True]
    real, ideal = waits(blocks, is_lost), waits(blocks, [False] * len(blocks))
    return real[0] - ideal[0], real[1] - ideal[1]


for name, case in {
    "the reorg alone": (True, 0.0, 0),
    "a bump after 50 s": (False, 50 / 60, 15),
    "a bump after 25 s": (False, 25 / 60, 15),
    "a bump after 10 s": (False, 10 / 60, 15),
    "ahead from the first rise": (False, 25 / 60, 1),
}.items():
    runs = [excess(seed, *case) for seed in range(2_000)]
    met = sum(mean <= 0.15 and p99 <= 1 for mean, p99 in runs) / len(runs)
    print(f"{name}: mean + {statistics.fmean(mean for mean, _ in runs):.3f}, both targets met in {met:.0%}")
