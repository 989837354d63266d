"""Records how much of its cores and its disk the run was denied by other work on the machine."""

import os
import time
from collections import defaultdict
from pathlib import Path

# Cores that idle for this share of the time have denied nobody anything.
IDLE_ENOUGH = 0.05
# A sync of one byte that takes longer than this many seconds has waited for other writes.
SLOW_SYNC = 0.1
# This variable has the id of the process that runs a whole check, so that its networks do not count each other as other work.
WHOLE_CHECK = "LARKSPUR_PROMISES_CHECK"


def core_ticks():
    """The clock ticks of the cores that the run may use: all, and the idle ones."""
    names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = [[int(field) for field in row[1:9]] for row in map(str.split, Path("/proc/stat").read_text().splitlines()) if row[0] in names]
    return sum(map(sum, rows)), sum(row[3] + row[4] for row in rows)


def own_use():
    """The clock ticks that this check's processes, living or dead, have used, and the bytes that they have read from disk or written."""
    children, used = defaultdict(list), {}
    for file in Path("/proc").glob("[0-9]*/stat"):
        try:
            fields = file.read_text().rpartition(")")[2].split()
        except OSError:
            continue  # It has just ended.
        children[fields[1]].append(file.parent.name)
        used[file.parent.name] = sum(map(int, fields[11:15]))
    ours = [os.environ.get(WHOLE_CHECK, str(os.getpid()))]
    for pid in ours:
        ours += children[pid]
    return sum(used.get(pid, 0) for pid in ours), sum(bytes_moved(Path("/proc", pid)) for pid in ours)


def bytes_moved(process):
    try:
        counts = dict(line.split(": ") for line in (process / "io").read_text().splitlines())
    except OSError:
        return 0
    return int(counts["read_bytes"]) + int(counts["write_bytes"])


def disk_bytes():
    """What the whole machine has read from its disks and written."""
    counts = dict(map(str.split, Path("/proc/vmstat").read_text().splitlines()))
    return 1024 * (int(counts["pgpgin"]) + int(counts["pgpgout"]))


def stalled_seconds(file):
    """Syncs a byte every tenth of a second for a second, and returns how long the slow syncs took."""
    end, stalled = time.time() + 1, 0
    while (began := time.time()) < end:
        os.pwrite(file, b"\0", 0)
        os.fdatasync(file)
        if (took := time.time() - began) > SLOW_SYNC:
            stalled += took
        time.sleep(0.1)
    return stalled


def watch(cluster):
    """Each second it logs the share of the time that went to others. What the nodes use themselves never counts, however much it is."""
    probe = os.open(cluster.out / "disk-probe", os.O_CREAT | os.O_WRONLY, 0o600)
    since, before = time.time(), (*core_ticks(), *own_use(), disk_bytes())
    while True:
        stalled = stalled_seconds(probe)
        till, after = time.time(), (*core_ticks(), *own_use(), disk_bytes())
        total, idle, own, own_bytes, all_bytes = (new - old for old, new in zip(before, after))
        cores = 1 - (idle + own) / total if idle < IDLE_ENOUGH * total else 0
        disk = stalled / (till - since) * (1 - own_bytes / max(1, all_bytes))
        if (share := min(1, max(cores, disk))) > 0:
            cluster.log("starved", since=since, till=till, share=share, of="disk" if disk > cores else "cores")
        since, before = till, after
