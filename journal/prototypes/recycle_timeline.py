"""Prints a run's first recycle. Each Basalt block is `seconds since the last:kvB of sweeps`, `^` is a rise of the market and `R` a reorg.

PYTHONPATH=testing python3 recycle_timeline.py RESULTS
"""

import json
import sys
from pathlib import Path

from reader.basalt import Block, Transaction  # type: ignore[import-not-found]
from reader.encoding import Reader  # type: ignore[import-not-found]


def main(run: Path) -> None:
    report = json.loads((run / "report.json").read_text())
    figures = report["figures"]
    recycle, reserve = figures["recycles"][0], figures["reserve"]
    first = recycle["in_office_basalt_height"]
    heights = range(first + 1, first + (recycle["blocks_to_last_sweep"] or 20) + 1)
    blocks = [Block.decode(bytes.fromhex(line)) for line in (run / "basalt-blocks.hex").read_text().split()]
    sweeps: dict[object, int] = {}
    last, height, steps = 0, 0, []
    for it in map(json.loads, (run / "cluster/basalt/acceptance.jsonl").read_text().splitlines()):
        if it["event"] == "accepted":
            tx = Transaction.read(Reader(bytes.fromhex(it["tx"])))
            if len(tx.outputs) == 1:
                sweeps[tx.txid] = it["vsize"]
        elif it["event"] == "connected":
            height = it["height"]
            if height in heights and height < len(blocks):
                size = sum(sweeps.get(tx.txid, 0) for tx in blocks[height].transactions)
                steps.append(f"{(it['ms'] - last) / 1000:.1f}:{-(-size // 1000)}")
            last = it["ms"]
        elif it["event"] in ("market_rate", "disconnected") and height + 1 in heights:
            steps.append("^" if "sat_per_vb" in it else "R")
    print(
        report["run"]["seed"],
        "held" if report["passed"] else "NOT HELD",
        f"{(report['run']['end_ms'] - report['run']['start_ms']) // 1000}s utxos {recycle['coins']} left {recycle['coins_left']}",
        f"blocks {recycle['blocks_to_last_sweep']}/{recycle['ideal_blocks_to_last_sweep']} 90% {recycle['blocks_to_90_percent']}",
        f"sweeps {reserve['cost_of_sweeps'] / 1e6:.1f}M payouts {reserve['cost_of_payouts'] / 1e6:.1f}M",
        f"cpu {sum(it['cpu_seconds'] for it in figures['roles']):.0f}",
        *steps,
    )


main(Path(sys.argv[1]))
