"""Which elections are slow, as docs/formats.md says. Every pace is in seconds of chain time for each block."""

from math import sqrt
from typing import NamedTuple

from formats import SAVED_DEPTH


class Election(NamedTuple):
    epoch: int
    pace: float
    winners_share: float


def elections(genesis, blocks, signer_sets):
    length = genesis["params"]["epoch_blocks"]
    for elected in sorted((each for each in signer_sets if each.epoch), key=lambda each: each.epoch):
        chain = blocks[(elected.epoch - 1) * length : elected.epoch * length]
        counted = sum(1 + len(block.get("orphans", [])) for block in chain)
        slots = chain[-1]["slot"] - chain[0]["slot"]
        yield Election(elected.epoch, slots / max(counted - 1, 1), sum(weight for _, weight in elected.members) / counted)


def limit(genesis, election, earlier, stated, during):
    """For a member whose operator stated a pace while the election of epoch `during` was open."""
    length = genesis["params"]["epoch_blocks"]
    certainty = 1 - 2 / sqrt(length)
    shown = [each.pace / certainty for each in earlier if each.epoch > during and each.pace > 0 and certainty > 0]
    expected = genesis["params"]["winners_percent"] / 100
    usual_share = max([expected, *(each.winners_share for each in earlier)])
    slowdown = max(4 / 3 * min(election.winners_share / usual_share, 1), 1.05)
    return min([stated, *shown]) * (slowdown + 4 * max(1 / sqrt(length) - 1 / sqrt(2880), 0))


def slow_epochs(genesis, blocks, signer_sets, accepted):
    """The epochs that no member may seat, whichever of the `accepted` paces it had heard of."""
    params, closed = genesis["params"], list(elections(genesis, blocks, signer_sets))
    length = params["epoch_blocks"]
    for place, election in enumerate(closed):
        # Members attest an election only until the next one is at depth 12.
        last_chance = (election.epoch + 1) * length + SAVED_DEPTH
        in_time = {(line["block_seconds"], line["during"]) for line in accepted if (line["during"] - 1) * length < last_chance}
        views = {(params["block_seconds"], 0), *in_time}
        if all(election.pace > limit(genesis, election, closed[:place], *view) for view in views):
            yield election.epoch
