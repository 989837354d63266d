"""What Basalt's intervals alone do to the hostile hour's fees, and to a recycle of 24,000 UTXOs. Nobody is hostile here.

The lab's seed fixes those intervals, and the lists have them in seconds of chain time.
"""

import itertools
import random
import statistics
from collections.abc import Iterable

HOURS = {
    311: [605, 439, 1476, 1939, 538, 1411, 1984, 573, 1092, 1435, 330, 364, 333, 49, 268, 165, 1326],
    312: [778, 1705, 617, 300, 342, 327, 337, 529, 725, 318, 2542, 508, 288, 186, 472, 509, 591, 1637, 66, 801],
    313: [1215, 19, 447, 1425, 357, 1470, 532, 1168, 46, 475, 2099, 696, 1763, 760, 247, 1719],
}
# Seed 4223, from its fifth block on.
RECYCLE = [110, 945, 160, 237, 144, 167, 891, 127, 137, 883, 434, 27, 762, 487, 583, 622]
PEAK, END = 7_080, 12_840


def hour(intervals: list[int], most_rise: float, draw: random.Random) -> tuple[float, float]:
    """Fees over the market's, and the percentage that is late, if no replacement raises the rate by over `most_rise` sat/vB."""
    blocks, sizes, fees = list(itertools.accumulate(intervals)), [0], [0.0]
    now, saved, waiting, late = 0.0, 0, 0, 0
    while now < END:
        gap = draw.expovariate(1 / 30)
        now += gap
        while now > blocks[len(sizes) - 1]:
            sizes, fees, late = [*sizes, 0], [*fees, 0.0], late + waiting
        while (gap := gap - draw.expovariate((2_500 if now > PEAK else 625) / 3_600)) > 0:
            saved, waiting = saved + 1, waiting + 1
        size = (sizes[-1] or (470 if now > PEAK else 210)) + 34 * waiting
        old = fees[-1] / sizes[-1] if sizes[-1] else 5.23
        rate = max(old, fees[-1] / size + 0.1)
        if waiting and rate <= min(7.25, old + most_rise):
            sizes[-1], fees[-1], waiting = size, rate * size, 0
    return sum(fees) / sum(sizes) / 5, 100 * late / saved


def recycle(intervals: Iterable[float], sweeps_a_second: float) -> int:
    """The blocks for the handover and 248 sweeps, if 33 fit in one."""
    signed, mined, blocks = 0.0, 0, 1
    for interval in intervals:
        blocks += mined < 248
        signed += sweeps_a_second * interval
        mined = min(int(signed), mined + 33)
    return blocks


def main() -> None:
    draw = random.Random(1)
    for most_rise, (seed, intervals) in itertools.product([1, 0.07, 0.001], HOURS.items()):
        runs = sorted(hour(intervals, most_rise, draw) for _ in range(1_000))
        late = statistics.fmean(late for _, late in runs)
        print(f"{most_rise} sat/vB, seed {seed}: {runs[50][0]:.2f} {runs[500][0]:.2f} {runs[950][0]:.2f}, {late:.2f}% late")
    for rate, speed in [(4, 60), (12, 60), (4, 20), (4, 1)]:
        draws = [recycle((draw.expovariate(1 / 600) for _ in range(30)), rate / speed) for _ in range(5_000)]
        within = statistics.fmean(blocks <= 10 for blocks in draws)
        print(f"{rate} sweeps a second at {speed}x: {recycle(RECYCLE, rate / speed)} blocks, and at most 10 in {within:.0%}")


main()
