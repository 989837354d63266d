"""The rate under which an election is void, as docs/formats.md gives it."""

from math import isqrt

DAY = 86_400


def _luck(blocks: int) -> int:
    return isqrt(250_000 // max(blocks, 1))


def least_percent(min_rate_percent: int, epoch_blocks: int, rules: int, usual_rate: int, slots: int) -> int:
    """The percentage of the usual rate that an election needs, if it takes `slots` and its last block is under `rules`."""
    least = min(min_rate_percent, max(0, 100 - _luck(epoch_blocks)))
    luck = _luck(usual_rate * slots // DAY)
    return max(least, min(least + luck - _luck(epoch_blocks), 100 - luck)) if rules >= 4 else least
