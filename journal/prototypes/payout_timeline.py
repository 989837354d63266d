"""Prints what Basalt accepted and mined in a run of the lab.

python3 payout_timeline.py RESULTS            one short line for each block
python3 payout_timeline.py RESULTS FROM TO    every payout and pin between those heights
"""

import collections
import io
import json
import pathlib
import sys


def number(stream: io.BytesIO) -> int:
    first = stream.read(1)[0]
    return first if first < 253 else int.from_bytes(stream.read(2 << (first - 253)), "little")


def parse(tx: str) -> tuple[list[str], list[tuple[int, bytes]]]:
    """The txids that a transaction spends from, and its outputs."""
    stream = io.BytesIO(bytes.fromhex(tx))
    stream.read(6 if tx[8:12] == "0001" else 4)
    parents = []
    for _ in range(number(stream)):
        parents.append(stream.read(36)[31::-1].hex())
        stream.read(number(stream) + 4)
    count = number(stream)
    return parents, [(int.from_bytes(stream.read(8), "little"), stream.read(number(stream))) for _ in range(count)]


def main(results: pathlib.Path, heights: range) -> None:
    ideal: collections.Counter[int] = collections.Counter()
    if (results / "withdrawals.jsonl").exists():
        ideal.update(json.loads(line).get("ideal_basalt_height") for line in (results / "withdrawals.jsonl").open())
    start, last, height, payouts, newest, sweeps, pins, count = 0, 0, 0, set(), "-", 0, 0, 0
    for line in (results / "cluster/basalt/acceptance.jsonl").open():
        it = json.loads(line)
        start, last = start or it["ms"], last or it["ms"]
        at = f"{(it['ms'] - last) / 1000:.1f}s"
        if it["event"] == "connected":
            height = it["height"]
            if height in heights or not heights:
                print(f"#{height} t{(it['ms'] - start) // 1000} {at} ideal {ideal[height]} n{count} pin{pins} sw{sweeps} {newest}")
            last, newest, sweeps, pins, count = it["ms"], "-", 0, 0, 0
        elif it["event"] == "accepted":
            parents, outputs = parse(it["tx"])
            text = f"@{at} {len(parents)}>{len(outputs)} {it['vsize']}vB {it['fee'] / it['vsize']:.2f} {outputs[0][0] // 10**8}B"
            if len(outputs) > 1 and b"LKB" in outputs[1][1][:8]:
                payouts.add(it["txid"])
                newest, count = text, count + 1
            elif len(parents) > 8:
                sweeps += 1
                continue
            elif parents[0] in payouts:
                pins, text = pins + 1, text + " pin"
            else:
                continue
            if height + 1 in heights:
                print("   ", text, it["txid"][:8], it["ms"])
        elif it["event"] != "started" and (height + 1 in heights or not heights):
            print("  ", at, it["event"][:6], it.get("sat_per_vb", ""))


main(pathlib.Path(sys.argv[1]), range(int(sys.argv[2]), int(sys.argv[3]) + 1) if sys.argv[2:] else range(0))
