"""Upgrades a network from the last release node by node under load, amends its rules, and judges the run.

The nodes upgrade in a random order across a recycle, while others crash. Some devices and pools stay on the release until the new rules
have halted them, and then upgrade too. No operator confirms or overrides anything, and the probe questions every node throughout.
scripts/upgrade builds the two programs and runs this.
"""

import argparse
import json
import random
import subprocess
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from campaign import mishaps, play

CHECKER = Path(__file__).resolve().parent
NEWEST_RULES, BLOCK_SECONDS = 4, 30
Event = dict[str, Any]


@dataclass
class Size:
    devices: int
    threshold: int
    # Each pool is a process. The laggards among them have under 15% of the hashrate, which the amendment can do without.
    pools: list[float]
    laggards: list[str]
    epoch_blocks: int
    speed: int
    usual_per_hour: int
    peak_per_hour: int


POOLS = [
    0.28,
    0.18,
    0.12,
    0.10,
    0.055,
    0.045,
    0.035,
    0.03,
    0.022,
    0.018,
    0.015,
    0.012,
    0.01,
    0.009,
    0.008,
    0.007,
    0.006,
    0.005,
    0.004,
    0.004,
]
FULL = Size(15, 11, POOLS, ["device:0", "device:9", "producer:5", "producer:10", "producer:17"], 200, 60, 4_000, 10_000)
SMALL = Size(7, 5, [0.45, 0.3, 0.22, 0.03], ["device:1", "producer:3"], 200, 100, 200, 600)

# When each thing happens, in epochs. The rules come an epoch after their approval, which may have to wait for the next election.
ROLLING, AMENDED, LAGGARDS_RESTART, LAGGARDS_UPGRADE, END = (0.1, 1.3), 1.35, 3.25, 3.4, 3.7
PEAKS = [(0.7, 1.3), (2.2, 2.8)]


def rolling(size: Size, rng: random.Random, epoch: int) -> Iterator[Event]:
    everyone = [f"device:{seat}" for seat in range(size.devices)] + [f"producer:{key}" for key in range(len(size.pools))]
    order = [who for who in everyone if who not in size.laggards]
    rng.shuffle(order)
    gap = (ROLLING[1] - ROLLING[0]) * epoch / len(order)
    for place, who in enumerate(order):
        at = ROLLING[0] * epoch + place * gap
        yield from restart(who, at, gap / 4, rng.choice(["stop", "kill"]), "upgrade")
        # Some other node crashes, on whichever build it has.
        if place % 4 == 3:
            yield from restart(rng.choice([other for other in everyone if other != who]), at + gap / 2, gap / 4, "kill")
    for at in (1.7, 2.1, 2.4, 2.7):
        yield from restart(rng.choice(order), at * epoch, gap / 4, "kill")
    yield {"at": int(AMENDED * epoch), "do": "amend_rules"}
    yield from restart(size.laggards[0], LAGGARDS_RESTART * epoch, gap / 4, "kill")
    for place, who in enumerate(size.laggards):
        yield from restart(who, (LAGGARDS_UPGRADE + place / 50) * epoch, BLOCK_SECONDS, "stop", "upgrade")


def restart(who: str, at: float, pause: float, *steps: str) -> Iterator[Event]:
    yield from ({"at": int(at), "do": step, "who": who} for step in steps)
    yield {"at": int(at + pause), "do": "restart", "who": who}


def traffic(size: Size, rng: random.Random, epoch: int) -> Iterator[Event]:
    """A few accounts make most of the withdrawals, and one request in fifty is a deposit by address."""
    at = 10.0
    while at < END * epoch:
        account = int(1_000 * rng.random() ** 3)
        if rng.random() < 0.02:
            yield {"at": int(at), "do": "deposit", "account": account, "sats": rng.randint(10**6, 10**7), "epoch_lag": 0, "via": "address"}
        else:
            kind, sats = rng.choice(["p2wpkh", "p2wpkh", "p2tr", "p2sh"]), int(10 ** rng.uniform(4, 6.5))
            yield {"at": int(at), "do": "withdraw", "account": account, "to": rng.randrange(10**6), "kind": kind, "sats": sats}
        is_peak = any(start <= at / epoch < end for start, end in PEAKS)
        at += rng.expovariate((size.peak_per_hour if is_peak else size.usual_per_hour) / 3_600)


def scenario(size: Size, seed: int, separate_signers: bool) -> dict[str, Any]:
    rng, epoch = random.Random(seed), size.epoch_blocks * BLOCK_SECONDS
    events = sorted([*rolling(size, rng, epoch), *traffic(size, rng, epoch)], key=lambda event: event["at"])
    coins, withdrawn = size.usual_per_hour // 4, sum(event["sats"] for event in events if event["do"] == "withdraw")
    return {
        "name": "a rolling upgrade",
        "vault_outputs": [2 * (withdrawn + 10**10) // coins] * coins,
        "producers": size.pools,
        "federation": {"n": size.devices, "m": size.threshold},
        "epoch_blocks": size.epoch_blocks,
        "from_release": True,
        "operators": False,
        "references": True,
        "separate_signers": separate_signers,
        "events": events,
    }


def flaws(size: Size, out: Path, is_timed: bool) -> Iterator[str]:
    """What is wrong with a run that has kept the promises which hold for every scenario."""
    figures = json.loads((out / "report.json").read_text())["figures"]
    print(json.dumps({name: figures[name] for name in ("withdrawals_measured", "wait_blocks", "ideal_wait_blocks", "rules")}))
    if figures["rules"] != NEWEST_RULES:
        yield f"the run ended under version {figures['rules']} of the rules"
    if is_timed and figures["wait_blocks"]["p99"] > figures["ideal_wait_blocks"]["p99"] + 1:
        yield "the p99 wait is over a block longer than the ideal payer's"
    yield from mishaps(out)
    logs = {log: log.read_text(errors="replace") for log in (out / "cluster").glob("*/*log")}
    yield from (f"{log} shows a ban" for log, text in logs.items() if "dropped a peer" in text)
    halted = {log.parent.name.replace("-", ":") for log, text in logs.items() if f"follows version {NEWEST_RULES} of the rules" in text}
    if halted != set(size.laggards):
        yield f"the new rules halted {sorted(halted)}, and the laggards were {size.laggards}"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", required=True, help="this build's `larkspur`")
    parser.add_argument("--released", required=True, help="the last release's")
    parser.add_argument("--out", type=Path, default=Path("out/rolling-upgrade"))
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--small", action="store_true", help="seven devices, four pools and a light load, whose waits are not judged")
    parser.add_argument("--separate-signers", action="store_true")
    parser.add_argument("--epoch-blocks", type=int)
    parser.add_argument("--speed", type=int)
    args = parser.parse_args()
    size = SMALL if args.small else FULL
    size.epoch_blocks, size.speed = args.epoch_blocks or size.epoch_blocks, args.speed or size.speed

    file, out = args.out / "scenario.json", args.out / "run"
    args.out.mkdir(parents=True, exist_ok=True)
    file.write_text(json.dumps(scenario(size, args.seed, args.separate_signers)))
    status = play(args.binary, file, out, size.speed, args.seed, released=args.released)
    if status or subprocess.run([sys.executable, CHECKER / "check.py", out], check=False).returncode:
        print(*(out / "lab.log").read_text().splitlines()[-30:], f"The run in {out} failed.", sep="\n")
        return 1
    found = list(flaws(size, out, is_timed=not args.small))
    print("\n".join(found) or "The rolling upgrade passed.")
    return 1 if found else 0


if __name__ == "__main__":
    sys.exit(main())
