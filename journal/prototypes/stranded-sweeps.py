"""A model of a recycle in a rising market: 245 sweeps, 33 in a block, a block every 10 s on average and a rise of 15% every 15 s."""

import random


def play(rng: random.Random, per_second: float, window: int, ahead: float, early: bool) -> tuple[int, int, float]:
    """`early` replaces a sweep once it has lost its lead, and not only once it is stranded."""
    bids, market, now, blocks, signed, paid = [0.0] * 245, 1.0, 0.0, 1, 0, 0.0
    rise, block = rng.uniform(0, 15), rng.expovariate(0.1)
    while bids:
        now += 1 / per_second
        while bids and min(rise, block) <= now:
            if rise < block:
                market, rise = market * 1.15, rise + 15
                continue
            mined = sorted((at for at, bid in enumerate(bids) if bid >= market), key=lambda at: -bids[at])[:33]
            paid += sum(bids[at] for at in mined) / market
            bids = [bid for at, bid in enumerate(bids) if at not in mined]
            blocks, block = blocks + 1, block + rng.expovariate(0.1)
        for least in (market, market * ahead)[: 1 + early]:
            if (due := next((at for at, bid in enumerate(bids[:window]) if bid < least), None)) is not None:
                bids[due], signed = market * ahead * 1.02, signed + 1
                break
    return blocks, signed, paid / 245


print("sweeps/s window ahead early | blocks over the limit of 9, share within 2, signings each, fees over the market")
for per_second in 4, 8, 16, 32:
    for window, ahead, early in (
        (245, 1, False),
        (72, 1, False),
        (105, 1, False),
        (72, 1.17, False),
        (105, 1.17, False),
        (72, 1.17, True),
        (72, 1.34, False),
    ):
        runs = [play(random.Random(seed), per_second, window, ahead, early) for seed in range(300)]
        over, signed, paid = (sum(each) / len(runs) for each in zip(*runs, strict=True))
        within = sum(run[0] <= 11 for run in runs) / len(runs)
        print(f"{per_second:3} {window:4} {ahead:5} {early:d} | {over - 9:5.2f} {within:5.2f} {signed / 245:5.2f} {paid:5.2f}")
