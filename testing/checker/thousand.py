"""Plays a thousand nodes on one machine, under load and faults and through a recycle, and judges the run like a fault scenario."""

import argparse
import json
import resource
import sys
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from campaign import judge, play
from evidence import Evidence

Json = dict[str, Any]

DEVICES = [f"device:{seat}" for seat in range(15)]
POOLS = [f"producer:{key}" for key in range(20)]
# The pools' hashrates, heaviest first. All other producers, the crowd, share the rest.
POOL_SHARES = [0.14 * 0.85**rank for rank in range(len(POOLS))]
# The winners take office 12 blocks later, at 5,760 s.
EPOCH_BLOCKS = 180
# A credit takes seven Basalt blocks or more, so a later deposit would only leave the network idle at the end.
DEPOSITS_UNTIL = 3_600


def strike(at: int, verbs: str, nodes: Sequence[str], disk_from: int | None = None) -> list[Json]:
    """Does each verb to all the nodes, and then the next."""
    fields = {"stale_disk": {"from": disk_from}}
    return [{"at": at, "do": verb, "who": node, **fields.get(verb, {})} for verb in verbs.split() for node in nodes]


def cut(at: int, until: int, side: Sequence[str], silent: bool) -> list[Json]:
    return [{"at": at, "do": "partition", "sides": [[], side], "silent": silent}, {"at": until, "do": "heal"}]


def faults(crowd: list[str]) -> Iterator[Json]:
    """Those before the election leave a quorum, so payments must go on. Those in the recycle leave none."""
    wiped = [*DEVICES[:2], POOLS[6], *crowd[0::10]]
    yield from strike(600, "kill wipe", wiped) + strike(900, "restart", wiped)

    paused = [*DEVICES[2:4], POOLS[1], *crowd[1::10]]
    yield from strike(1_300, "pause", paused) + strike(1_700, "resume", paused)

    rolled_back = [*DEVICES[4:8], *POOLS[2:4], *crowd[2::10]]
    yield from strike(2_100, "kill reboot stale_disk", rolled_back, disk_from=1_100) + strike(2_200, "restart", rolled_back)

    yield from cut(2_900, 3_400, [*DEVICES[8:11], *POOLS[4:6], *crowd[::3]], silent=True)

    wiped = ["leader", POOLS[0], *crowd[3::10]]
    yield from strike(4_300, "kill wipe", wiped) + strike(4_400, "restart", wiped)

    everyone = [*DEVICES, *POOLS, *crowd]
    yield from strike(5_790, "kill reboot", everyone)
    yield from strike(5_790, "stale_disk", [*DEVICES[10:13], *POOLS[:2], *crowd[4::10]], disk_from=5_000)
    yield from strike(5_790, "wipe", [*DEVICES[13:], POOLS[2], *crowd[5::10]])
    yield from strike(5_790, "restart", everyone)

    yield from cut(6_600, 6_900, [*DEVICES[:7], *POOLS[1::2], *crowd[::2]], silent=False)


def deposits() -> Iterator[Json]:
    """About 250 an hour, and every other one by address."""
    for number, at in enumerate(range(30, DEPOSITS_UNTIL, 14)):
        via = {"via": "address"} if number % 2 else {}
        yield {"at": at, "do": "deposit", "account": number % 100, "sats": 1_000_000 + 7_919 * number, **via}


def scenario(crowd: list[str], seed: int) -> Json:
    return {
        "name": "A large network loses a tenth of its nodes in each way, then every machine's power in the recycle, and then splits in half",
        "producers": POOL_SHARES + [(1 - sum(POOL_SHARES)) / len(crowd)] * len(crowd),
        "epoch_blocks": EPOCH_BLOCKS,
        "traffic": {"until": 7_500, "withdrawals_per_hour": 2_500, "vault_outputs": 1_000, "seed": seed},
        "events": sorted([*faults(crowd), *deposits()], key=lambda event: event["at"]),
    }


def lacks(run: Evidence) -> Iterator[str]:
    """The judges would pass a run without a recycle, and one from which a node never came back."""
    if run.coin(run.baton).script == run.coin(run.first_baton).script:
        yield "the baton never left its first address"
    last_ms = max(line["ms"] for line in run.recorded("fault"))
    nodes = {node for line in run.recorded("fault") if line["do"] == "restart" for node in line["processes"]}
    # A status is given in any sync state, and these only by a node that is ready.
    answers = [line for kind in ("requests", "account", "vault", "committees") for line in run.recorded(kind)]
    answers += [line for line in run.recorded("status") if line["sync_state"] == "ready"]
    if silent := sorted(nodes - {line["node"] for line in answers if line["sent_ms"] > last_ms}):
        yield f"{len(silent)} nodes gave the probe no answer after the last fault, such as {silent[0]}"


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/thousand", description=__doc__)
    parser.add_argument("--nodes", type=int, default=1_000, help="processes in all, of which 15 are devices and 20 are pools")
    parser.add_argument("--binary", type=Path, default=Path("target/release/larkspur"), help="the one that was just built, by default")
    parser.add_argument("--out", type=Path, default=Path("out/faults"), help="the run gets the directory `thousand` here")
    parser.add_argument("--seed", type=int, default=1, help="other keys, traffic and Basalt blocks")
    parser.add_argument("--speed", type=int, default=20)
    arguments = parser.parse_args()
    crowd = [f"producer:{key}" for key in range(len(POOLS), arguments.nodes - len(DEVICES))]
    if not crowd:
        parser.error(f"--nodes must be over {len(DEVICES + POOLS)}")

    # The probe keeps a connection to every node.
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    started, out, file = time.monotonic(), arguments.out / "thousand", arguments.out / "thousand.json"
    arguments.out.mkdir(parents=True, exist_ok=True)
    file.write_text(json.dumps(scenario(crowd, arguments.seed)))
    code = play(arguments.binary, file, out, arguments.speed, arguments.seed, crowd=set(crowd))
    return int(not judge("thousand", out, code, started, lacks))


if __name__ == "__main__":
    sys.exit(main())
