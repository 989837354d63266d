"""Plays a day of the load that the network is built for, with every trouble that it must bear unattended, and judges the run.

The nodes begin on the last release with an old state. They upgrade one by one and amend the rules. Then pools are paid by coinbases and give up
their signers, the market jumps, every device loses its power, and new nodes join. scripts/target builds the two programs and runs this.
"""

import argparse
import json
import math
import random
import subprocess
import sys
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path
from typing import Any

import rolling_upgrade
from campaign import play
from evidence import lines
from rolling_upgrade import BLOCK_SECONDS, CHECKER, Event, Size, restart

Json = dict[str, Any]

# A day has twelve short epochs, so that each trouble meets a recycle. With its six hours of peaks it has 100,000 withdrawals.
EPOCHS = 12
FULL = replace(rolling_upgrade.FULL, epoch_blocks=240, speed=80, usual_per_hour=2_222)
SMALL = replace(rolling_upgrade.SMALL, epoch_blocks=120, speed=200)
DEPOSITS_PER_HOUR, ACCOUNTS = 833, 10_000
# It pays for a day's fees at the limit.
RESERVE = 10**9

# When each thing happens, in epochs. The upgrade has the times of rolling_upgrade.py.
PEAKS = [(0.6, 1.35), (2.1, 2.85), (5.75, 6.5), (7.75, 8.5)]
COINBASES_FROM, NO_SIGNERS, SPIKE, POWER_CUT, JOINS = 3.5, 4.5, 5.95, 8.07, (7.2, 10.2)
SPIKE_SECONDS, CUT_SECONDS = 1_800, 600
# The spans whose waits are judged apart, since a day's p99 could hide one of them.
PHASES = {
    "the rolling upgrade": (0, rolling_upgrade.AMENDED),
    "the new rules": (rolling_upgrade.AMENDED, COINBASES_FROM),
    "coinbases and silent pools": (COINBASES_FROM, SPIKE - 0.1),
    "the spike": (SPIKE - 0.1, JOINS[0]),
    "joins, and the rest of the day": (JOINS[0], EPOCHS),
}
MOST_SECONDS_TO_RESUME, MOST_SECONDS_TO_JOIN = 10, 120


def troubles(size: Size, epoch: int) -> Iterator[Event]:
    for number, at in enumerate(range(int(COINBASES_FROM * epoch), EPOCHS * epoch, 3_600)):
        via = "address" if number % 2 else "memo"
        yield {"at": at, "do": "deposit", "account": number % 3, "sats": 312_500_000, "epoch_lag": 0, "via": via, "coinbase": True}
    # About a fifth of the hashrate. Over a quarter would void every election, and there would be no more recycles.
    silent = [key for key, share in enumerate(size.pools) if 0.15 < share < 0.25]
    yield from ({"at": int(NO_SIGNERS * epoch), "do": "no_signer", "producer": key} for key in silent)
    yield {"at": int(SPIKE * epoch), "do": "feerate", "sat_per_vb": 1_500}
    yield {"at": int(SPIKE * epoch) + SPIKE_SECONDS, "do": "feerate", "sat_per_vb": 5}
    yield from restart(f"device:0-{size.devices - 1}", POWER_CUT * epoch, CUT_SECONDS, "kill", "reboot")
    yield from ({"at": int(at * epoch), "do": "join"} for at in JOINS)


def traffic(size: Size, rng: random.Random, epoch: int) -> Iterator[Event]:
    """A few accounts are far busier than the rest, and nine deposits in ten are by address."""
    at, deposits = 10.0, DEPOSITS_PER_HOUR * size.peak_per_hour / FULL.peak_per_hour
    while at < EPOCHS * epoch:
        is_peak = any(start <= at / epoch < end for start, end in PEAKS)
        per_hour = deposits + (size.peak_per_hour if is_peak else size.usual_per_hour)
        event = {"at": int(at), "account": int(ACCOUNTS * rng.random() ** 5)}
        if rng.random() < deposits / per_hour:
            via = "address" if rng.random() < 0.9 else "memo"
            yield event | {"do": "deposit", "sats": int(10 ** rng.uniform(5.5, 7.3)), "epoch_lag": 0, "via": via}
        else:
            kind = rng.choice(["p2wpkh", "p2wpkh", "p2tr", "p2sh"])
            yield event | {"do": "withdraw", "to": rng.randrange(10**6), "kind": kind, "sats": int(10 ** rng.uniform(4, 6.5))}
        at += rng.expovariate(per_hour / 3_600)


def scenario(size: Size, seed: int, aged_days: int) -> Json:
    rng, epoch = random.Random(seed), size.epoch_blocks * BLOCK_SECONDS
    events = [*rolling_upgrade.rolling(size, rng, epoch), *troubles(size, epoch), *traffic(size, rng, epoch)]
    # Each account can offer the fee of the spike for all its withdrawals.
    coins, needed = size.usual_per_hour // 4, sum(event["sats"] + 10**7 for event in events if event["do"] == "withdraw")
    return {
        "name": "a day at the target",
        "vault_outputs": [(needed + 100 * RESERVE) // coins] * coins,
        "reserve": RESERVE,
        "producers": size.pools,
        "federation": {"n": size.devices, "m": size.threshold},
        "epoch_blocks": size.epoch_blocks,
        "from_release": True,
        "aged_days": aged_days,
        "operators": False,
        "references": True,
        "events": sorted(events, key=lambda event: event["at"]),
    }


def p99(waits: list[int]) -> int:
    return sorted(waits)[math.ceil(0.99 * len(waits)) - 1]


def lateness(name: str, paid: list[Json], slack: int, excused: range = range(0)) -> Iterator[str]:
    """Prints the waits of some withdrawals. The Basalt blocks whose heights are `excused` had no quorum."""
    spans = [range(each["depth12_basalt_height"] + 1, each["mined_basalt_height"] + 1) for each in paid]
    waits = [max(1, sum(height not in excused for height in span)) for span in spans]
    ideal = [each["ideal_basalt_height"] - each["depth12_basalt_height"] for each in paid]
    means = (sum(each) / len(paid) for each in (waits, ideal))
    print(f"{name:34}{len(paid):12}", *(f"{mean:10.2f}" for mean in means), f"{p99(waits):9} {p99(ideal):9} {max(waits):8}")
    if p99(waits) > p99(ideal) + slack:
        yield f"in {name}, the p99 wait is over {slack} more than the ideal payer's"


def misses(size: Size, out: Path) -> Iterator[str]:
    """Prints the run's figures, and names each that misses the target."""
    faults = [line for line in lines(out / "history.jsonl") if line["type"] == "fault"]
    cut_ms = next(line["ms"] for line in faults if line["do"] == "reboot")
    back_ms = [line["ms"] for line in faults if line["do"] == "restart" and line["ms"] >= cut_ms][size.threshold - 1]
    with (out / "cluster/basalt/acceptance.jsonl").open() as log:
        blocks = [json.loads(line) for line in log if '"connected"' in line]
    first, last = (max(block["height"] for block in blocks if block["ms"] <= ms) for ms in (cut_ms, back_ms))

    paid = [each for each in lines(out / "withdrawals.jsonl") if each.get("mined_basalt_height")]
    held = [each for each in paid if each["depth12_ms"] <= back_ms and each["accepted_ms"] > back_ms]
    # Those that the cut holds delay the ones behind them.
    around = range(first, max(each["mined_basalt_height"] for each in held))
    calm = [each for each in paid if each["depth12_basalt_height"] not in around]
    events, epoch = json.loads((out / "scenario.json").read_text())["events"], size.epoch_blocks * BLOCK_SECONDS
    print(f"{'Wait in blocks':34}{'withdrawals':>12}{'mean':>11}{'ideal':>11}{'p99':>10}{'ideal':>10}{'longest':>9}")
    yield from lateness("the whole run, with no excuse", paid, slack=1)
    for name, (start, end) in PHASES.items():
        within = [each for each in calm if each["event"] < len(events) and start <= events[each["event"]]["at"] / epoch < end]
        yield from lateness(name, within, slack=1)
    cut = [each for each in paid if each["depth12_basalt_height"] in around]
    yield from lateness("the power cut", cut, slack=2, excused=range(first + 1, last + 1))

    resumed = sorted((each["accepted_ms"] - back_ms) / 1_000 for each in held)
    print(f"The cut took {(back_ms - cut_ms) / 1_000:.1f} s and {last - first} Basalt blocks, and held {len(held)} payments.")
    print(f"Basalt accepted the first {resumed[0]:.1f} s after the start of a quorum of devices, and the last after {resumed[-1]:.1f} s.")
    if resumed[0] > MOST_SECONDS_TO_RESUME:
        yield f"no held payment was accepted within {MOST_SECONDS_TO_RESUME} s of the quorum's return"
    joins = json.loads((out / "report.json").read_text())["figures"]["joins"]
    print(f"The new nodes were ready after {joins} s.")
    if any(seconds is None or seconds > MOST_SECONDS_TO_JOIN for seconds in joins):
        yield f"a new node was not ready within {MOST_SECONDS_TO_JOIN} s"


def replayers(out: Path) -> Iterator[str]:
    """A new node that replays the blocks lacks the old state, so its time would mean nothing."""
    logs = sorted(out.glob("cluster/follower-*/log"))
    yield from (f"{log.parent.name} did not join by snapshot" for log in logs if "joined by snapshot" not in log.read_text())


def judge(size: Size, out: Path, status: int) -> int:
    """Prints every verdict on a run whose lab has exited with `status`, and returns this program's."""
    checked = subprocess.run([sys.executable, CHECKER / "check.py", out], check=False).returncode
    found = [f"the lab exited with {status}"] * bool(status) + ["the checker failed the run"] * bool(checked)
    if not status:
        found += [*rolling_upgrade.flaws(size, out, is_timed=False), *misses(size, out), *replayers(out)]
    print("\n".join(found) or "The run met the target.")
    return 1 if found else 0


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/target", description=__doc__)
    parser.add_argument("--binary", required=True, help="this build's `larkspur`")
    parser.add_argument("--released", required=True, help="the last release's")
    parser.add_argument("--out", type=Path, default=Path("out/target"))
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--small", action="store_true", help="seven devices, four pools and half a day of light load")
    parser.add_argument("--aged-days", type=int, default=365, help="the age of the state that the nodes begin with; five years are 1826")
    parser.add_argument("--speed", type=int)
    parser.add_argument("--write-only", action="store_true", help="only write scenario.json, as for `larkspur spread`")
    args = parser.parse_args()
    size = SMALL if args.small else FULL

    file, out = args.out / "scenario.json", args.out / "run"
    args.out.mkdir(parents=True, exist_ok=True)
    file.write_text(json.dumps(scenario(size, args.seed, args.aged_days)))
    if args.write_only:
        return 0
    return judge(size, out, play(args.binary, file, out, args.speed or size.speed, args.seed, released=args.released))


if __name__ == "__main__":
    sys.exit(main())
