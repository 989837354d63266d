"""Devices that have lost their machines' memory trust no disk until their operators have spoken."""

import math
from collections.abc import Generator

from evidence import Evidence


def cold_devices_wait(run: Evidence) -> Generator[tuple[str, str], None, str]:
    """Once a seal's worth of devices have rebooted together, no younger block is final before an operator steps in."""
    cuts = power_cuts(run)
    for cut_ms in cuts:
        word_ms = min((line["ms"] for line in run.recorded("operator") if line["ms"] > cut_ms), default=math.inf)
        made = sum(block["produced_ms"] <= cut_ms for block in run.larkspur)
        for line in run.recorded("status"):
            if line["ms"] < word_ms and line["sealed"][0] > made:
                yield "cold devices went on", f"{line['node']} sealed block {line['sealed'][0]}, which is younger than the power cut"
                break
    return f"{len(cuts)} power cuts, and {len(run.recorded('operator'))} words of operators"


def power_cuts(run: Evidence) -> list[int]:
    """The times at which that many devices had rebooted and not yet started again."""
    cuts: list[int] = []
    cold: set[str] = set()
    for line in run.recorded("fault"):
        if line["do"] == "restart":
            cold -= set(line["processes"])
        elif line["do"] == "reboot":
            before = len(cold)
            cold |= {name for name in line["processes"] if name.startswith("device:")}
            if before < run.genesis["federation"]["threshold"] <= len(cold):
                cuts.append(line["ms"])
    return cuts
