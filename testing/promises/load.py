"""Records how much of its cores the run was denied by other work on the machine."""

import os
import time
from pathlib import Path

# Cores that idle for this share of the time have denied nobody anything.
IDLE_ENOUGH = 0.05


def core_ticks():
    """The clock ticks of the cores that the run may use: all, and the idle ones."""
    names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = [[int(field) for field in row[1:9]] for row in map(str.split, Path("/proc/stat").read_text().splitlines()) if row[0] in names]
    return sum(map(sum, rows)), sum(row[3] + row[4] for row in rows)


def own_ticks():
    """The clock ticks that this process and its children, living or dead, have used."""
    ticks = sum(os.times()[:4]) * os.sysconf("SC_CLK_TCK")
    for file in Path("/proc").glob("[0-9]*/stat"):
        try:
            fields = file.read_text().rpartition(")")[2].split()
        except OSError:
            continue  # It has just ended.
        if int(fields[1]) == os.getpid():
            ticks += int(fields[11]) + int(fields[12])
    return ticks


def watch(cluster):
    """Each second it logs the share of the cores that went to others. What the nodes use themselves never counts, however much it is."""
    since, before = time.time(), (*core_ticks(), own_ticks())
    while True:
        time.sleep(1)
        till, after = time.time(), (*core_ticks(), own_ticks())
        total, idle, own = (new - old for old, new in zip(before, after))
        if idle < IDLE_ENOUGH * total:
            cluster.log("starved", since=since, till=till, share=min(1, max(0, 1 - (idle + own) / total)))
        since, before = till, after
