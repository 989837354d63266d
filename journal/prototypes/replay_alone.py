"""Replays a written history beside only Basalt and one other node. See journal/replay-speed.md.

    replay_alone.py LARKSPUR HISTORY CLUSTER

CLUSTER is the folder that any `larkspur history measure` has left, and lends its keys and Basalt's settings.
"""

import json
import os
import re
import shutil
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

binary, history, lender = (Path(it).resolve() for it in sys.argv[1:])
work = history / "alone"
SOURCE = "c5aec3694b1db4eebc3288a8d98902327a74fc74be0e5c7eb3677ef5a8b4c5f5@127.0.0.1:13000"
started: list[subprocess.Popen[bytes]] = []


def start(name: str, *words: str) -> subprocess.Popen[bytes]:
    with open(work / f"{name}.log", "ab") as log:
        started.append(subprocess.Popen([binary, *words], stdout=log, stderr=log))
    return started[-1]


def link_or_copy(source: str, target: str) -> None:
    size = os.path.getsize(source)
    is_final = source.endswith((".segment", ".index")) or (source.endswith(".runs") and size == 64 * 192 * 4100)
    if is_final:
        os.link(source, target)
    else:
        shutil.copy(source, target)


def node(name: str, port: int, key: str, data: Path, peers: list[str]) -> subprocess.Popen[bytes]:
    if data.exists():
        shutil.copytree(data, work / name, copy_function=link_or_copy)
    (work / f"{name}.toml").write_text(
        f'genesis = "../genesis.json"\ndata_dir = "{name}"\ntesting = true\n'
        f'keys.identity = "{lender / key / "identity.key"}"\n'
        f'p2p.listen = "127.0.0.1:{port}"\np2p.bootstrap = {json.dumps(peers)}\n'
        f'api.listen = "127.0.0.1:{port + 1}"\napi.calls_per_second = 1000000\noperator.listen = "127.0.0.1:{port + 2}"\n'
        'basalt.url = "http://127.0.0.1:12001"\nbasalt.p2p = "127.0.0.1:12002"\n'
    )
    return start(name, "node", "--config", str(work / f"{name}.toml"))


def sealed(port: int) -> int:
    try:
        return int(json.load(urllib.request.urlopen(f"http://127.0.0.1:{port + 1}/v1/status"))["sealed"]["height"])
    except OSError:
        return 0


def usage(pid: int) -> str:
    fields = Path(f"/proc/{pid}/stat").read_text().split()
    peak = re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0]
    return f"{(int(fields[13]) + int(fields[14])) / 100} s of CPU, {int(peak) >> 10} MiB"


shutil.rmtree(work, ignore_errors=True)
shutil.copytree(history / "basalt", work / "basalt")
settings = (lender / "basalt/config.toml").read_text().replace(str(lender / "basalt/data"), str(work / "basalt"))
settings = settings.replace(str(lender / "basalt"), str(work)).replace("start_paused = false", "start_paused = true")
(work / "basalt.toml").write_text(settings)
try:
    start("basalt", "basalt", "--config", str(work / "basalt.toml"))
    source = node("source", 13000, "producer-5", history / "node", [])
    while not (last := sealed(13000)):
        assert all(it.poll() is None for it in started)
        time.sleep(0.2)
    time.sleep(3)
    empty, began = node("empty", 13010, "producer-4", history / "aged", [SOURCE]), time.time()
    for day in range(1, last // 2880 + 2):
        while sealed(13010) < min(day * 2880, last):
            assert empty.poll() is None
            time.sleep(0.25)
        print(f"day {day}: {time.time() - began:.1f} s, {usage(empty.pid)}", flush=True)
    print(f"the source: {usage(source.pid)}")
finally:
    for process in started:
        process.kill()
