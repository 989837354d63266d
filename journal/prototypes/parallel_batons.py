"""Plays one baton and several on Poisson blocks, and prints the waits and how many payments overtake an earlier one.

The queue is dealt over the batons in turn. Each baton's payout misses a block by itself with some chance, as a pin or a late signature makes it.
"""

import collections
import random

ROOM = 2940
DRAWS = 400
# The queue is counted in lots of so many withdrawals.
LOT = 20


def play(per_hour: int, hours: int, batons: int, misses: float, seed: int) -> tuple[list[int], int]:
    """The wait of each lot, and how many were paid in an earlier block than one before them."""
    blocks, luck = random.Random(seed), random.Random(DRAWS + seed)
    lanes: list[collections.deque[int]] = [collections.deque() for _ in range(batons)]
    due: list[int] = []
    paid: dict[int, int] = {}
    now, height = 0.0, 0
    while now < hours or any(lanes):
        now, height = now + blocks.expovariate(6), height + 1
        while len(due) < per_hour * min(now, hours) // LOT:
            lanes[len(due) % batons].append(len(due))
            due.append(height)
        for lane in lanes:
            if luck.random() >= misses:
                paid.update((lane.popleft(), height) for _ in range(min(len(lane), ROOM // LOT)))
    latest = overtaking = 0
    for lot in range(len(due)):
        overtaking += paid[lot] < latest
        latest = max(latest, paid[lot])
    return [paid[lot] - it + 1 for lot, it in enumerate(due)], overtaking


for per_hour, hours in (2500, 4), (10000, 4), (25000, 1):
    for misses in 0.0, 0.03:
        for batons in 1, 2, 4, 10:
            runs = [play(per_hour, hours, batons, misses, seed) for seed in range(1, DRAWS + 1)]
            count = sum(len(waits) for waits, _ in runs)
            mean = sum(sum(waits) for waits, _ in runs) / count
            p99 = sorted(sorted(waits)[len(waits) * 99 // 100] for waits, _ in runs)[DRAWS // 2]
            share = 100 * sum(overtaking for _, overtaking in runs) / count
            print(f"{per_hour}/h, {misses:.0%} missed, {batons} batons: mean {mean:.2f}, median run's p99 {p99}, {share:.1f}% out of order")
