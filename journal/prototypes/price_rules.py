"""Plays rules for the backlog's surcharge through several loads, in a model of both chains. See ../mined-count.md.

    python3 journal/prototypes/price_rules.py [DRAWS]

A step is one Larkspur block. The payer is ideal: each Basalt block pays all that is saved and fits, and posts the market's rate.
The rule `higher` lost to `stated`. Any build plays it on real processes with `free_backlog = 24000` in genesis. It met both targets there,
but a jump from 5 to 1,500 sat/vB cost the reserve 12.96 BTC, against 5.57.
"""

import random
import statistics
import sys
from collections.abc import Callable
from dataclasses import dataclass, field

PAYOUT, BLOCK, FREE, DOUBLING = 3219, 1000, 8000, 4000
CHARGED_VB, COST_VB, MARKET = 39, 31, 5
MOST, STEP = 5 * 100_000 // 31, DOUBLING // 4


@dataclass
class Run:
    """The batons as (paid, price), one for each Basalt block, and the fee of each withdrawal."""

    rng: random.Random
    batons: list[tuple[int, float]] = field(default_factory=lambda: [(0, MARKET)] * 12)
    fees: list[float] = field(default_factory=list)
    count: int = 0

    def buried(self) -> tuple[int, float]:
        return self.batons[-6]

    def mined(self, newest_left_out: int = 0) -> int:
        """What the unburied payouts have paid, each in the proportion in which the buried price covers its own."""
        (count, price), recent = self.buried(), self.batons[-6:][: 6 - newest_left_out]
        return count + sum(int((b[0] - a[0]) * min(1, price / b[1])) for a, b in zip(recent, recent[1:], strict=False))


Rule = Callable[[Run], float]


def old(run: Run) -> float:
    return run.buried()[0]


def higher(run: Run) -> float:
    return run.buried()[0] + 16_000


def extrapolated(run: Run) -> float:
    return 2 * run.buried()[0] - run.batons[-11][0]


def stated(hostile: float, push: int, step: int, newest_left_out: int = 0) -> Rule:
    """Producers state the count. A share of them pushes it up or down as far as it can."""

    def rule(run: Run) -> float:
        paid = run.buried()[0]
        wanted, before = push * 10**9 if run.rng.random() < hostile else run.mined(newest_left_out), max(run.count, paid)
        run.count = min(max(min(max(wanted, before - step), before + step), paid), paid + MOST)
        return run.count

    return rule


def play(
    rule: Rule,
    seed: int,
    *,
    flood: int = 0,
    hourly: int = 0,
    lead_in: int = 0,
    limit: float = 1e9,
    blocks: int = 72,
    jump: float = MARKET,
    stalled: bool = False,
    even: bool = False,
) -> tuple[Run, list[int], float]:
    """After `lead_in` blocks the flood comes, the market jumps or the queue stalls. Returns the payouts' sizes, and the loss in BTC."""
    basalt, run = random.Random(seed), Run(random.Random(-seed))
    recorded, sizes, waiting, loss = [0] * 12, [], 0.0, 0.0
    for block in range(-lead_in, blocks):
        waiting += flood if block == 0 else 0
        market = jump if block >= 0 else MARKET
        for _ in range(20 if even else round(basalt.expovariate(1 / 20))):
            waiting += hourly / 120
            counted, price = rule(run), run.buried()[1]
            for _ in range(min(BLOCK, int(waiting))):
                doublings, rest = divmod(max(0, len(run.fees) - counted - FREE), DOUBLING)
                surcharge = (1 + rest / DOUBLING) * 2**doublings
                if surcharge > limit:
                    break
                run.fees.append(price * surcharge * CHARGED_VB)
                loss += max(0, market * COST_VB - run.fees[-1]) / 1e8
                waiting -= 1
            recorded.append(len(run.fees))
        paid, price = run.batons[-1]
        size = 0 if stalled and block >= 0 else min(PAYOUT, recorded[-12] - paid)
        run.batons.append((paid + size, market if size else price))
        sizes += [size] * (block >= 0)
        if flood and not hourly and paid + size == flood:
            break
    return run, sizes, loss


def main() -> None:
    draws = range(1, 1 + int(sys.argv[1]) if sys.argv[1:] else 101)
    rules = {
        "version 3": old,
        "a higher free_backlog": higher,
        "extrapolated": extrapolated,
        "stated freely, 28% push up": stated(0.28, 1, 10**9),
        "stated freely, 28% push down": stated(0.28, -1, 10**9),
        "in steps": stated(0, 0, STEP),
        "in steps, 28% push up": stated(0.28, 1, STEP),
        "in steps, 28% push down": stated(0.28, -1, STEP),
        "in steps, all push up": stated(1, 1, STEP),
        **{f"in steps, without the newest {count}": stated(0, 0, STEP, count) for count in (1, 2, 3)},
    }
    print("rule | peak: median, mean, draws within 1.05 | flood: blocks/empty when idle, when moving", end=" ")
    print("| BTC lost in a jump: idle, moving, any fee | stalled: let in")
    for name, rule in rules.items():
        peak = [statistics.fmean(play(rule, seed, hourly=10_000)[0].fees) / (MARKET * CHARGED_VB) for seed in draws]
        idle = play(rule, 1, flood=50_000, limit=2, even=True)[1]
        moving = play(rule, 1, flood=50_000, hourly=10_000, lead_in=12, limit=2, even=True, blocks=16)[1]
        jumps = [
            statistics.fmean(
                play(rule, seed, flood=100_000, jump=1500, blocks=7, limit=limit, hourly=hourly, lead_in=12)[2] for seed in draws[:10]
            )
            for limit, hourly in ((2, 0), (2, 10_000), (1e9, 0))
        ]
        stalled = len(play(rule, 1, flood=100_000, limit=2, stalled=True, blocks=12, even=True)[0].fees)
        print(
            f"{name} | {statistics.median(peak):.3f} {statistics.fmean(peak):.3f} {sum(it <= 1.05 for it in peak) / len(peak):.0%}",
            f"| {len(idle)}/{idle.count(0)} {sum(moving) / 16:.0f} a block | {' '.join(f'{it:.1f}' for it in jumps)} | {stalled}",
        )


if __name__ == "__main__":
    main()
