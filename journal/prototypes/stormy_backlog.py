"""Plays a backlog with hostile signers, pins, a rising market, estimates 10% off and eager recipients, and prints the figures last.

python3 stormy_backlog.py LARKSPUR flood|hours SEED OUT [the flags of `larkspur scenario`]

`flood` is `worst-hour` in a market that rises by 15% each quarter of an hour. `hours` is 90 minutes of `hard-hours`, whose failing
signers are hostile, with a pin every ten minutes. Both work with release 0.3.0.
"""

import json
import pathlib
import subprocess
import sys
from typing import Any

NODES = ["--nodes", "8"]
COMMON = ["--keys", "200", "--epoch-blocks", "160", "--estimate-spread", "0.1", "--eager-recipients", "0.05", "--mempool-lag", "5"]
PRESETS = {"flood": ["worst-hour"], "hours": ["hard-hours", "--hours", "1.5", "--outputs", "4000"]}


def add_storm(kind: str, events: list[dict[str, Any]]) -> None:
    start = next(it["at"] for it in events if it["do"] in ("kill", "compromise"))
    length = events[-1]["at"] - start
    if kind == "flood":
        rises = range(1, 4)
        events += [{"at": start + length * it / 4, "do": "feerate", "sat_per_vb": round(5 * 1.15**it, 1)} for it in rises]
    else:
        for it in events:
            if it["do"] in ("kill", "pause"):
                it["do"] = "compromise"
        events += [{"at": start + length * it / 9, "do": "pin"} for it in range(1, 9)]
    events.sort(key=lambda it: it["at"])


def main(larkspur: str, kind: str, seed: str, out: pathlib.Path, flags: list[str]) -> None:
    generate = [larkspur, "generate", *PRESETS[kind], *COMMON, *NODES, "--seed", seed]
    scenario = json.loads(subprocess.run(generate, check=True, stdout=subprocess.PIPE).stdout)
    add_storm(kind, scenario["events"])
    out.mkdir(parents=True)
    file = out / "storm.json"
    file.write_text(json.dumps(scenario))
    play = [larkspur, "scenario", str(file), "--out", str(out / "results"), *NODES, "--seed", seed, "--share-derivations"]
    subprocess.run([*play, *(flags or ["--speed", "80"])], check=False)

    report = json.loads((out / "results/report.json").read_text())
    figures = report["figures"]
    for it in figures["late"]:
        print("late", json.dumps(it))
    print("promises_held", report["passed"])
    print("withdrawals", figures["withdrawals_measured"])
    print("device_cpu_seconds", round(sum(it["cpu_seconds"] for it in figures["roles"] if it["role"] == "device")))
    print("blocks_over_reachable", round(figures["wait_blocks"]["mean"] - figures["reachable_wait_blocks"]["mean"], 3))
    print("payout_fees_over_market", round(figures["payout_fees_over_market"], 3))


main(sys.argv[1], sys.argv[2], sys.argv[3], pathlib.Path(sys.argv[4]), sys.argv[5:])
