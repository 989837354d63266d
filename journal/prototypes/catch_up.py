"""Times an empty node that catches up on a history, for any build that can read it.

    catch_up.py HISTORY WRITER LARKSPUR CORES PORT

WRITER is the build that wrote the history. Three nodes without keys serve the history, and the empty one runs on CORES. Unlike `larkspur history measure`, this starts no
device, so it also works for release 0.1.0. With --keep the servers stay, and each line of input names a binary to time.
"""

import json
import re
import shutil
import subprocess
import sys
import time
import urllib.request
from pathlib import Path
from typing import Any

history, (writer, binary, cores), port = Path(sys.argv[1]).resolve(), sys.argv[2:5], int(sys.argv[5])
work = history.with_name(f"{history.name}-{port}")
children: list[subprocess.Popen[bytes]] = []
SERVERS = 3


def start(log: Path, *command: str | Path) -> subprocess.Popen[bytes]:
    children.append(subprocess.Popen(command, stdout=log.open("ab"), stderr=subprocess.STDOUT))
    return children[-1]


def basalt_settings() -> str:
    """They are the same for every history, so a short one's will do."""
    short = work / "short"
    subprocess.run([writer, "history", "write", short, "--epochs", "1"], check=True, capture_output=True)
    lab = start(work / "short.log", writer, "history", "measure", short)
    while not (short / "cluster/genesis.json").exists():
        time.sleep(0.01)
    lab.kill()
    settings = (short / "cluster/basalt/config.toml").read_text()
    settings = re.sub(r"(?m)^(listen|p2p_listen|data_dir|block_interval_ms|acceptance_log) = .*\n", "", settings)
    return f'listen = "127.0.0.1:{port}"\np2p_listen = "127.0.0.1:{port + 1}"\ndata_dir = "{work}/basalt"\n{settings}'


def configure(number: int, peers: list[str]) -> str:
    home, first = work / str(number), port + 10 * (number + 1)
    home.mkdir()
    keys = subprocess.run([writer, "keygen", home / "key"], check=True, capture_output=True, text=True).stdout
    (home / "config.toml").write_text(
        f'genesis = "{history}/genesis.json"\ndata_dir = "data"\n[keys]\nidentity = "key"\n'
        f'[p2p]\nlisten = "127.0.0.1:{first + 2}"\nbootstrap = {json.dumps(peers)}\n'
        f'[api]\nlisten = "127.0.0.1:{first}"\n[operator]\nlisten = "127.0.0.1:{first + 1}"\n'
        f'[basalt]\nurl = "http://127.0.0.1:{port}"\np2p = "127.0.0.1:{port + 1}"\n'
    )
    return f"{keys.split('identity')[1].split()[0]}@127.0.0.1:{first + 2}"


def run(number: int, program: str, *prefix: str) -> subprocess.Popen[bytes]:
    home = work / str(number)
    command = [program] if program.endswith("larkspurd") else [program, "node"]
    return start(home / "log", *prefix, *command, "--config", home / "config.toml")


def status(number: int) -> Any:
    while True:
        try:
            return json.load(urllib.request.urlopen(f"http://127.0.0.1:{port + 10 * (number + 1)}/v1/status"))
        except OSError:
            time.sleep(0.01)


def megabytes(number: int) -> int:
    return sum(file.stat().st_blocks * 512 for file in (work / str(number) / "data/store").iterdir()) // 10**6


def stop(node: subprocess.Popen[bytes]) -> None:
    node.kill()
    node.wait()


def restart(number: int, program: str) -> float:
    began, node = time.monotonic(), run(number, program)
    status(number)
    took = time.monotonic() - began
    stop(node)
    return round(took, 2)


def share(source: str, target: str) -> None:
    if source.endswith(".segment"):
        Path(target).hardlink_to(source)
    else:
        shutil.copy(source, target)


def cpu(stat: Path) -> float:
    return sum(map(int, stat.read_text().split(") ")[1].split()[11:13])) / 100


def catch_up(program: str, goal: Any) -> None:
    shutil.rmtree(work / str(SERVERS) / "data", ignore_errors=True)
    times: dict[str, float] = {}
    threads: dict[str, float] = {}
    began, node = time.monotonic(), run(SERVERS, program, "taskset", "-c", cores)
    (work / "pid").write_text(str(node.pid))
    while len(times) < 2:
        time.sleep(0.25)
        assert time.monotonic() < began + 3600
        now = status(SERVERS)
        for name, field in ("chain_s", "sealed"), ("books_s", "basalt_height"):
            if now[field] == goal[field]:
                times.setdefault(name, round(time.monotonic() - began, 1))
    assert all(now["withdrawals"][it] == goal["withdrawals"][it] for it in ("saved", "paid")), (now, goal)
    proc = Path(f"/proc/{node.pid}")
    for task in (proc / "task").iterdir():
        try:
            name = (task / "comm").read_text().strip()
            threads[name] = round(threads.get(name, 0) + cpu(task / "stat"), 1)
        except OSError:
            pass
    figures = {
        "cpu_s": cpu(proc / "stat"),
        "threads": {name: seconds for name, seconds in threads.items() if seconds >= 0.5},
        "written_mb": int((proc / "io").read_text().split("wchar:")[1].split()[0]) // 10**6,
        "peak_mib": int((proc / "status").read_text().split("VmHWM:")[1].split()[0]) // 1024,
    }
    stop(node)
    print(times | figures | {"restart_s": restart(SERVERS, program), "store_mb": megabytes(SERVERS)}, flush=True)


try:
    shutil.rmtree(work, ignore_errors=True)
    work.mkdir()
    shutil.copytree(history / "basalt", work / "basalt")
    (work / "basalt.toml").write_text(basalt_settings())
    basalt = start(work / "basalt.log", writer, "basalt", "--config", work / "basalt.toml")
    peers = [configure(number, []) for number in range(SERVERS)]
    configure(SERVERS, peers)
    shutil.copytree(history / "node", work / "0/data", copy_function=share)
    first, second = restart(0, binary), restart(0, binary)
    print({"first_start_s": first, "restart_s": second, "store_mb": megabytes(0)}, flush=True)
    for number in range(1, SERVERS):
        shutil.copytree(work / "0/data", work / str(number) / "data", copy_function=share)
    for number in range(SERVERS):
        run(number, binary)
    goal = [status(number) for number in range(SERVERS)][0]
    # A server reads its last few Basalt blocks again.
    time.sleep(3)
    goal = status(0)
    assert all(it.poll() is None for it in children[-SERVERS:] + [basalt]), (work / "basalt.log").read_text()
    for line in sys.stdin if "--keep" in sys.argv else [binary]:
        catch_up(line.strip(), goal)
finally:
    for child in children:
        stop(child)
    shutil.rmtree(work)
