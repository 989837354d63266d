"""A whole check has five parts. Each founds a network of its own, and leaves a record in a folder of its name."""

from collections.abc import Callable
from pathlib import Path
from random import Random
from typing import NamedTuple

import acts
from cluster import DEADLINE_BLOCKS, EPOCH_BLOCKS
from stage import Stage


class Part(NamedTuple):
    programme: Callable[[Random, int], list[Callable[[Stage], None]]]
    epoch_blocks: int = EPOCH_BLOCKS
    deadline_blocks: int = DEADLINE_BLOCKS
    self_vote_seconds: int = 7 * 86_400


PARTS = {
    "operations": Part(acts.operations),
    # These are the shortest epochs that are void below 3/4 of the usual rate, as real ones are. The week before nodes vote is
    # shortened to more than one void election and less than two.
    "elections": Part(acts.long_elections, epoch_blocks=400, deadline_blocks=1000, self_vote_seconds=28_000),
    "faults": Part(acts.programme),
    # The deadline is the real one, so that an outage of two weeks ends before it.
    "recoveries": Part(acts.recoveries, deadline_blocks=4032),
    "additions": Part(acts.additions, deadline_blocks=4032),
}
# The lanes run side by side. The first three take about equally long.
LANES = [["faults"], ["operations"], ["elections", "recoveries"], ["additions"]]


def folders_of(out: Path) -> list[Path]:
    """The records of a whole check, or the only one of a shorter run."""
    folders = [out / name for name in PARTS]
    return folders if any(folder.is_dir() for folder in folders) else [out]
