"""Tells how much of a backlog's mean wait is the luck of the two chains. See journal/checks/final-speed.md.

    python3 backlog_luck.py RESULTS...

`ideal` is the ideal payer's mean wait on the run's own blocks. `redrawn` keeps the times at which the withdrawals reached depth 12,
draws Basalt's blocks anew, and gives that payer's mean and its deviation. `flood` is when the middle nine tenths arrived, in seconds.
`pace` is the chain time that each Larkspur block took meanwhile, `orphans` how many those blocks name, and `rec` the mean recording wait.
"""

import bisect
import hashlib
import json
import random
import statistics
import sys
from collections import Counter
from pathlib import Path
from typing import Any

ROOM = 100_000
DRAWS = 400


def rows(path: Path) -> list[dict[str, Any]]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def ideal_wait(arrivals: list[tuple[int, int, float]], blocks: list[float]) -> float:
    """Each arrival has its time, its count of withdrawals and their mean size."""
    height, used, total = 0, 0.0, 0.0
    for at, count, size in arrivals:
        due, left = bisect.bisect(blocks, at), float(count)
        if due > height:
            height, used = due, 0.0
        while (room := (ROOM - used) / size) < left:
            total, left, height, used = total + room * (height - due + 1), left - room, height + 1, 0.0
        total, used = total + left * (height - due + 1), used + left * size
    return total / sum(count for _, count, _ in arrivals)


def describe(run: Path) -> str:
    report, paid = json.loads((run / "report.json").read_text()), [it for it in rows(run / "withdrawals.jsonl") if it.get("depth12_ms")]
    figures, began = report["figures"], rows(run / "cluster/basalt/acceptance.jsonl")[0]["ms"]
    times = sorted(it["depth12_ms"] for it in paid)
    size = statistics.mean(9 + len(it["script"]) // 2 for it in paid)
    arrivals = [(at, count, size) for at, count in sorted(Counter(times).items())]
    draw, waits = random.Random(0), []
    for _ in range(DRAWS):
        blocks = [times[0] - 1.0]
        while blocks[-1] < times[-1]:
            blocks.append(blocks[-1] + draw.expovariate(report["run"]["speed"] / 600_000))
        waits.append(ideal_wait(arrivals, blocks))
    events = json.dumps(json.loads((run / "scenario.json").read_text())["events"], sort_keys=True)
    first, last = ((times[len(times) * part // 20] - began) / 1000 for part in (1, 19))
    heights = sorted(it["recorded_height"] for it in paid)
    made = rows(run / "larkspur-blocks.jsonl")[heights[len(heights) // 20] : heights[len(heights) * 19 // 20]]
    pace, orphans = (made[-1]["slot"] - made[0]["slot"]) / (len(made) - 1), sum(len(it["orphans"]) for it in made)
    late = " ".join(f"{it['cause'][:7]}={it['mean_blocks']:.2f}" for it in figures["late"] if it["mean_blocks"] >= 0.015)
    return (
        f"{report['run']['seed']} {'held' if report['passed'] else 'NOT HELD'} {hashlib.sha256(events.encode()).hexdigest()[:4]} n{len(paid)} "
        f"{(report['run']['end_ms'] - report['run']['start_ms']) // 1000}s wait {figures['wait_blocks']['mean']:.2f} "
        f"reach {figures['reachable_wait_blocks']['mean']:.2f} ideal {figures['ideal_wait_blocks']['mean']:.2f} "
        f"redrawn {statistics.mean(waits):.2f}+-{statistics.pstdev(waits):.2f} flood {first:.0f}-{last:.0f} "
        f"pace {pace:.1f} orphans {orphans}/{len(made)} rec {figures['recording_wait_blocks']['mean']:.2f} "
        f"p99 {figures['wait_blocks']['p99']}/{figures['reachable_wait_blocks']['p99']}/{figures['ideal_wait_blocks']['p99']} "
        f"cpu {sum(it['cpu_seconds'] for it in figures['roles']):.0f} fee {figures['payout_fees_over_market']:.2f} {late}"
    )


if __name__ == "__main__":
    for name in sys.argv[1:]:
        print(describe(Path(name)))
