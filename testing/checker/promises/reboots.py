"""Devices that have lost their machines' memory trust no disk until the members or their operators have spoken."""

import math
from collections.abc import Generator

from evidence import Evidence

SAVED_DEPTH = 12


def cold_devices_wait(run: Evidence) -> Generator[tuple[str, str], None, str]:
    """Once a seal's worth of devices and over a third of the weight have rebooted together, no younger block is final before an operator steps in."""
    cuts = power_cuts(run)
    for cut_ms in (ms for ms in cuts if have_members_forgotten(run, ms)):
        word_ms = min((line["ms"] for line in run.recorded("operator") if line["ms"] > cut_ms), default=math.inf)
        made = sum(block["produced_ms"] <= cut_ms for block in run.larkspur)
        for line in run.recorded("status"):
            if line["ms"] < word_ms and line["sealed"][0] > made:
                yield "cold devices went on", f"{line['node']} sealed block {line['sealed'][0]}, which is younger than the power cut"
                break
    return f"{len(cuts)} power cuts, and {len(run.recorded('operator'))} words of operators"


def have_members_forgotten(run: Evidence, cut_ms: int) -> bool:
    """Whether over a third of the weight rebooted before any device was back, and too late for a block of its own to be final by the cut."""
    made = [block["produced_ms"] for block in run.larkspur if block["produced_ms"] <= cut_ms]
    since = made[-SAVED_DEPTH] if len(made) >= SAVED_DEPTH else 0
    faults = run.recorded("fault")
    restarts = (line for line in faults if line["do"] == "restart" and line["ms"] >= cut_ms)
    until = min((line["ms"] for line in restarts if any(name.startswith("device:") for name in line["processes"])), default=math.inf)
    rebooted = {name for line in faults if line["do"] == "reboot" and since < line["ms"] <= until for name in line["processes"]}
    keys = {key for number, key in enumerate(run.genesis["advertised"]) if f"producer:{number}" in rebooted}
    closed = len(made) // run.genesis["params"]["epoch_blocks"]
    members = max((line for line in run.committees if line["epoch"] <= closed), key=lambda line: line["epoch"])["members"]
    return 3 * sum(weight for key, weight in members if key in keys) > sum(weight for _, weight in members)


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
