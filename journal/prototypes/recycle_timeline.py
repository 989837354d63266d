"""Prints each Basalt block of a run's first recycle: what it held, and what Basalt accepted since the block before.

    PYTHONPATH=testing python3 recycle_timeline.py RESULTS [-v]
"""

import json
import sys
from pathlib import Path

from reader.basalt import Block, Transaction
from reader.encoding import Reader


def main(run: Path, is_verbose: bool) -> None:
    recycle = json.loads((run / "report.json").read_text())["figures"]["recycles"][0]
    first = recycle["in_office_basalt_height"]
    heights = range(first, first + (recycle["blocks_to_last_sweep"] or 30) + 1)
    blocks = [Block.decode(bytes.fromhex(line)) for line in (run / "basalt-blocks.hex").read_text().split()]
    sizes: dict[object, int] = {}
    last, height, sweeps = 0, 0, []
    for it in map(json.loads, (run / "cluster/basalt/acceptance.jsonl").read_text().splitlines()):
        at = (it["ms"] - last) / 1000
        if it["event"] == "accepted":
            tx = Transaction.read(Reader(bytes.fromhex(it["tx"])))
            sizes[tx.txid] = it["vsize"]
            if len(tx.outputs) == 1 and len(tx.inputs) > 1:
                sweeps.append(at)
            if is_verbose and height in heights:
                print(f"    {at:.2f} {len(tx.inputs)}>{len(tx.outputs)} {it['vsize']}vB {it['fee'] / it['vsize']:.2f} {it['txid'][:8]} {it['ms']}")
        elif it["event"] == "connected":
            height = it["height"]
            if height in heights and height < len(blocks):
                held = [tx for tx in blocks[height].transactions if tx.txid in sizes]
                mined = [tx for tx in held if len(tx.outputs) == 1 and len(tx.inputs) > 1]
                signed = f"{len(sweeps)}@{sweeps[0]:.1f}-{sweeps[-1]:.1f}" if sweeps else "0"
                inputs, kvb = sum(len(tx.inputs) for tx in mined), sum(sizes[tx.txid] for tx in held) // 1000
                print(f"+{height - first} {at:.1f}s new {signed} mined {len(mined)}/{inputs} {kvb}k")
            last, sweeps = it["ms"], []
        elif it["event"] in ("market_rate", "disconnected") and height in heights:
            print(f"  {at:.1f} {it.get('sat_per_vb', 'undone')}")


main(Path(sys.argv[1]), "-v" in sys.argv)
