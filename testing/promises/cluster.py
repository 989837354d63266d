"""Founds a network, runs each node as its own process, inflicts faults by process id, and records every call that a client makes."""

import gzip
import http.client
import json
import os
import random
import re
import shutil
import signal
import socket
import struct
import subprocess
import threading
import time
from pathlib import Path

import wire
from basalt_format import EMERGENCY_THRESHOLD, SEATS, THRESHOLD
from encoding import Key

# An epoch of 80 blocks lasts 24 s at this speed, and Basalt mines a block every 6 s.
EPOCH_BLOCKS, DEADLINE_BLOCKS, SPEED = 80, 200, 100
SHARES = [0.17, 0.14, 0.11, 0.09, 0.08, 0.07, 0.06, 0.05, 0.04, 0.03, 0.03] + [0.02] * 3 + [0.01] * 6 + [0.005] * 2
MARKET_RATE = 5
# The figure of promise 49, which a new network no longer gets by default.
DAILY_FEE_LIMIT = 500_000_000
CREDENTIAL = "check"
PROSE = {"message", "what_to_do", "expected_seconds", "delay", "ahead", "address", "uri", "role", "prices", "version", "costly_payouts"}


def lean(value):
    """An answer without its prose and its nulls, to keep the record small."""
    if isinstance(value, dict):
        return {name: lean(each) for name, each in value.items() if each is not None and name not in PROSE}
    return [lean(each) for each in value] if isinstance(value, list) else value


def is_saved(status):
    return bool(status) and status["state"] in ("saved", "pending", "paid") and not status["provisional"]


def connect_to_socket(path: Path, timeout: float) -> http.client.HTTPConnection:
    """A socket's path may have only 107 bytes, so this goes by way of its open folder."""
    link, folder = http.client.HTTPConnection("localhost"), os.open(path.parent, os.O_PATH)
    link.sock = socket.socket(socket.AF_UNIX)
    link.sock.settimeout(timeout)
    try:
        link.sock.connect(f"/proc/self/fd/{folder}/{path.name}")
    finally:
        os.close(folder)
    return link


def connect(port, timeout):
    if isinstance(port, Path):
        return connect_to_socket(port, timeout)
    link = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    link.connect()
    # Closing with a reset leaves no socket in TIME_WAIT, of which there would be too many.
    link.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    return link


def fetch(port, path, body=None, headers=None, timeout=1.0):
    """The status, the answer and its Larkspur-Seen. The status is 0 if no answer came."""
    link = None
    try:
        link = connect(port, timeout)
        method, text = ("GET", None) if body is None else ("POST", json.dumps(body))
        link.request(method, path, text, {"Content-Type": "application/json", **(headers or {})})
        answer = link.getresponse()
        seen = [int(height) for height in answer.getheader("Larkspur-Seen", "0-0").split("-")]
        return answer.status, json.loads(answer.read() or "null"), seen
    except (OSError, ValueError, http.client.HTTPException):
        return 0, None, [0, 0]
    finally:
        if link:
            link.close()


def bearer(token):
    return {"Authorization": "Bearer " + token}


def free_ports(count):
    for first in random.SystemRandom().sample(range(20000, 32000, 200), 60):
        try:
            # This one stays open, so that no other run takes the range before the nodes have started.
            socket.create_server(("127.0.0.1", first + count)).detach()
            for port in range(first, first + count):
                socket.create_server(("127.0.0.1", port)).close()
            return iter(range(first, first + count))
        except OSError:
            continue
    raise SystemExit("no free ports")


class Process:
    """A Basalt server, or what a node has in common with one. Each of its faults is a method."""

    arguments = ["basalt", "--config", "basalt.toml"]
    log_name, signer = "log", None

    def __init__(self, name, folder, ports):
        self.name, self.dir, self.api, self.p2p = name, folder, next(ports), next(ports)
        self.process, self.paused, self.hostile = None, False, False
        # When it last started, and when a fault last hit it.
        self.born = self.touched = 0
        folder.mkdir(exist_ok=True)

    def start(self, binary):
        self.born, self.hostile = time.time(), False
        with open(self.dir / self.log_name, "a") as log:
            command = [binary, *self.arguments]
            self.process = subprocess.Popen(command, cwd=self.dir, stdin=subprocess.PIPE, stdout=log, stderr=log, group=wire.group_of(self))

    def kill(self):
        process, self.process, self.paused = self.process, None, False
        process.kill()
        process.wait()
        process.stdin.close()

    def pause(self):
        self.paused = True
        self.process.send_signal(signal.SIGSTOP)

    def resume(self):
        self.paused = False
        self.process.send_signal(signal.SIGCONT)

    def copy(self, source, target):
        """Copies a folder as a power cut would leave it."""
        shutil.rmtree(target, ignore_errors=True)
        self.pause()
        time.sleep(0.01)
        shutil.copytree(source, target, ignore=shutil.ignore_patterns("*.sock"))
        self.resume()


class Signer(Process):
    """A node's separate signer. A fault of the node hits it too, and one that names it hits it alone."""

    arguments = ["node-signer", "--config", "node.toml", "--exit-with-stdin"]
    log_name = "signer-log"

    def __init__(self, node: "Node") -> None:
        super().__init__(node.name + "-signer", node.dir, iter([0, node.p2p]))
        self.data = node.data / "signer"

    def wipe(self) -> None:
        shutil.rmtree(self.data, ignore_errors=True)

    def old_disk(self) -> None:
        self.wipe()
        shutil.copytree(self.dir / "snapshot" / "signer", self.data)


class Node(Process):
    arguments = ["node", "--config", "node.toml", "--exit-with-stdin"]

    def __init__(self, name, out, ports, seed):
        super().__init__(name, out / name, ports)
        self.operator, self.data = next(ports), self.dir / "data"
        self.url, self.operator_url = f"http://127.0.0.1:{self.api}", f"http://127.0.0.1:{self.operator}"
        self.key, self.rig = Key(f"{seed} {name}"), Key(f"{seed} {name} rig")
        self.key.save(self.dir / "signing.key")
        self.rig.save(self.dir / "rig.key")
        Key(f"{seed} {name} identity").save(self.dir / "identity.key")
        # What its settings say at its next start.
        self.blocked, self.refuses, self.own_basalt = [], False, None
        self.disk_sync_ms, self.signs, self.prunes, self.relays = 0, True, False, False
        # When a call to it last failed, and when it last lost its disk.
        self.failed = self.disk_lost = 0

    @property
    def own_data(self) -> Path:
        """With a separate signer, the disk `data` holds a folder for each process."""
        return self.data / "node" if self.signer else self.data

    @property
    def operator_options(self) -> list[object]:
        return ["--node", self.operator_url, "--data-dir", (self.signer or self).data]

    def separate(self) -> None:
        """Gives the data directory to a new signer, as the runbook says. The node starts empty."""
        self.signer, self.disk_lost = Signer(self), time.time()
        moved = self.data.rename(self.dir / "moved")
        self.data.mkdir()
        moved.rename(self.signer.data)

    def start(self, binary):
        super().start(binary)
        if self.signer and not self.signer.process:
            self.signer.start(binary)

    def pause(self):
        super().pause()
        if self.signer:
            self.signer.pause()

    def resume(self):
        super().resume()
        if self.signer:
            self.signer.resume()

    def prune(self) -> None:
        self.prunes = True

    def unprune(self) -> None:
        self.prunes = False

    def relay(self) -> None:
        self.relays = True

    def pause_alone(self) -> None:
        super().pause()

    def cookie(self, folder=None):
        try:
            return ((folder or self.own_data) / "cookie").read_text().strip()
        except FileNotFoundError:
            return ""

    def operate(self, path, body=None):
        """The answer that the process with the keys gives its operator, or an empty one."""
        if self.signer:
            return fetch(self.signer.data / "operator.sock", path, body, bearer(self.cookie(self.signer.data)), timeout=5)[1] or {}
        return self.operate_node(path, body)

    def operate_node(self, path, body=None):
        return fetch(self.operator, path, body, bearer(self.cookie()), timeout=5)[1] or {}

    def memory(self):
        with open(f"/proc/{self.process.pid}/status") as status:
            found = re.search(r"RssAnon:\s*(\d+) kB", status.read())
        return int(found[1]) * 1024 if found else 0

    def snapshot(self):
        self.copy(self.data, self.dir / "snapshot")

    def reboot(self) -> None:
        shutil.rmtree(self.dir / "memory", ignore_errors=True)

    def rejoining(self) -> dict[str, object]:
        return self.operate("/v1/operator/rejoining")

    def wipe(self):
        self.disk_lost = time.time()
        shutil.rmtree(self.data, ignore_errors=True)

    def old_disk(self):
        self.wipe()
        shutil.copytree(self.dir / "snapshot", self.data)

    def corrupt(self):
        self.disk_lost = time.time()
        for file in self.data.glob("**/store/**/*"):
            if file.is_file() and file.name != "version":
                data = bytearray(file.read_bytes())
                data[500::1024] = bytes(byte ^ 4 for byte in data[500::1024])
                file.write_bytes(data)

    def compromise(self):
        self.hostile = True
        self.operate("/test/fault", {"do": "compromise"})


class Cluster:
    """Fifteen devices and a spare one, 22 producers, two followers and Basalt."""

    def __init__(self, binary, out, seed, balances, part, released=None):
        self.part, self.sampled = part, {}
        # A `released` build founds the network, and runs its processes and its commands until the act that upgrades them.
        self.current, self.released = binary, released
        self.binary, self.out, self.seed = released or binary, out, seed
        self.is_first_release = bool(released) and subprocess.check_output([released, "--version"], text=True).split()[1] == "0.1.0"
        self.lock, self.record = threading.Lock(), gzip.open(out / "record.jsonl.gz", "wt", 1)
        ports = free_ports(3 * (SEATS + 1 + len(SHARES) + 2) + 4)
        self.devices, self.producers, self.followers = (
            [Node(f"{role}-{i}", out, ports, seed) for i in range(count)]
            for role, count in (("device", SEATS + 1), ("producer", len(SHARES)), ("follower", 2))
        )
        self.nodes = self.devices + self.producers + self.followers
        self.by_key = {node.key.hex: node for node in self.nodes}
        self.log("nodes", names={key: node.name for key, node in self.by_key.items()})
        self.log("settings", self_vote_seconds=part.self_vote_seconds)
        for node in self.nodes:
            node.identity = self.cli("pubkey", node.dir / "identity.key")[1]["identity"]
        for device in self.devices:
            self.mark_unused(device)
        self.basalt, self.stalled_basalt = Process("basalt", out, ports), Process("stalled-basalt", out / "stalled-basalt", ports)
        self.keeps_index = True
        self.on_release = {*self.nodes, self.basalt} if released else set()
        self.found(balances)
        self.configure_basalt(self.basalt, market_rate=float(MARKET_RATE), seed=seed, estimate_spread=0.05, mempool_lag_ms=50)
        (out / "addresses").mkdir()
        if wire.can_cut():
            wire.mark_connections(self.nodes)

    @property
    def signers(self) -> list[Signer]:
        return [node.signer for node in self.nodes if node.signer]

    @property
    def on_first_release(self) -> set[Process]:
        """The processes that run release 0.1.0, which has no anchors, named requests, lists or customers."""
        return self.on_release if self.is_first_release else set()

    def mark_unused(self, device: Node) -> None:
        """Gives a key that follows from the seed the founding mark that `larkspur keygen` leaves for a new one."""
        if self.is_first_release:
            (device.dir / "signing.key.founding").touch()
            return
        new = self.cli("keygen", device.dir / "unused.key")[1]["hex"]
        (device.dir / "memory").mkdir()
        shutil.move(f"/dev/shm/larkspur-{new}.founding", device.dir / "memory" / f"larkspur-{device.key.hex}.founding")

    def found(self, balances):
        devices = [node.key.text for node in self.devices[:SEATS]]
        plan = f"""name = "promises"
            start_ms = {int(time.time() * 1000) + 5000}
            speed = {SPEED}
            reserve = "1btc"
            federation = {{ threshold = {THRESHOLD}, emergency_threshold = {EMERGENCY_THRESHOLD}, devices = {devices} }}
            params = {{ epoch_blocks = {self.part.epoch_blocks}, emergency_delay_blocks = {self.part.deadline_blocks}, device_change_delay_seconds = 3000, daily_fee_limit = {DAILY_FEE_LIMIT} }}
        """
        for rank, (node, share) in enumerate(zip(self.producers, SHARES)):
            plan += f'[[producers]]\nkey = "{node.key.text}"\n'
            if rank < 20:
                plan += f"weight = {round(share * 100)}\n"
            plan += f'[[rigs]]\nowner = "{node.rig.text}"\nshare = {share}\n'
        for key, sats in balances:
            plan += f'[[accounts]]\nkey = "{key.text}"\nbalance = "{sats}sat"\n'
        (self.out / "network.toml").write_text(plan)
        self.genesis = self.cli("genesis", self.out / "network.toml", "--out", self.out)[1]["genesis"]
        self.basalt_settings = (self.out / "basalt.toml").read_text()

    def configure_basalt(self, server, **settings):
        settings.update(listen=f"127.0.0.1:{server.api}", p2p_listen=f"127.0.0.1:{server.p2p}", credential=CREDENTIAL)
        text = self.basalt_settings
        for name, value in settings.items():
            text, found = re.subn(f"(?m)^{name} = .*", f"{name} = {json.dumps(value)}", text)
            if not found:
                text = f"{name} = {json.dumps(value)}\n" + text
        (server.dir / "basalt.toml").write_text('acceptance_log = "acceptance.jsonl"\n' + text)

    def settings(self, node):
        def addresses(peers):
            return [f"{peer.identity}@127.0.0.1:{peer.p2p}" for peer in peers]

        place, rigs, basalt = self.nodes.index(node), "", node.own_basalt or self.basalt
        links = [self.devices[(place + step) % SEATS] for step in (1, 5, 9)]
        if node in self.producers:
            rig = self.producers.index(node)
            links += [self.producers[(rig + step) % len(SHARES)] for step in (-2, -1, 1, 2)]
            rigs = f'{{ index = {rig}, target = "{node.key.text}" }}'
        names = ", ".join(f'{device.key.text} = "{device.name}"' for device in self.devices)
        memory = "" if node in self.on_first_release else 'machine_memory = "memory", '
        disk = f"disk_sync_ms = {node.disk_sync_ms}, " if node.disk_sync_ms else ""
        signer = 'signer = { socket = "signer.sock", data_dir = "data/signer" }' if node.signer else ""
        index = json.dumps(self.keeps_index and node in self.followers)
        api = f'api = {{ listen = "127.0.0.1:{node.api}", calls_per_second = 1000000, index = {index} }}'
        return f"""genesis = "../genesis.json"
            data_dir = "{node.own_data.relative_to(node.dir)}"
            {signer}
            elections = {{ self_vote_seconds = {self.part.self_vote_seconds} }}
            testing = true
            {"prune = true" if node.prunes else ""}
            rigs = [{rigs}]
            refuse_coordinators = {[device.key.text for device in self.devices if node.refuses]}
            device_names = {{ {names} }}
            keys = {{ identity = "identity.key", signing = {["signing.key"] if node.signs and node not in self.followers else []}, rig_owners = {["rig.key"] if rigs else []} }}
            p2p = {{ listen = "127.0.0.1:{node.p2p}", bootstrap = {addresses(links)}, federation = {addresses(self.devices)} }}
            {"" if node.relays else api}
            operator = {{ listen = "127.0.0.1:{node.operator}" }}
            basalt = {{ url = "http://127.0.0.1:{basalt.api}/?client={place}", p2p = "127.0.0.1:{basalt.p2p}" }}
            faults = {{ {memory}{disk}cut_off = {node.blocked}, share_derivations_in = "{self.out / "addresses"}" }}
        """

    # The record

    def log(self, kind, **fields):
        self.log_all(kind, [{"t": time.time(), **fields}])

    def log_all(self, kind, lines):
        text = "".join(json.dumps({"k": kind, **line}, separators=(",", ":")) + "\n" for line in lines)
        with self.lock:
            if not self.record.closed:
                self.record.write(text)

    def note(self, check, ok, text):
        """Records the outcome of something that had to be observed live, such as a wait."""
        self.log("note", check=check, ok=bool(ok), text=text)
        if not ok:
            print(f"    {check} FAILED: {text}", flush=True)
        return ok

    def close(self):
        for each in [*self.nodes, self.basalt, self.stalled_basalt]:
            self.kill(each)
        secrets = [text for node in self.nodes for key in (node.key, node.rig) for text in (key.secret.hex(), key.secret_text)]
        for each in [*self.nodes, *self.signers, self.basalt]:
            log = (each.dir / each.log_name).read_text(errors="replace") if each.born else ""
            self.note("no_crash", "panicked" not in log, f"{each.name}'s log has a panic")
            self.note("no_secrets", not any(secret in log for secret in secrets), f"{each.name}'s log has a secret key")
            for epoch, millis in re.findall(r"derived an address epoch=(\d+) .*took_ms=(\d+)", log):
                self.log("derived", epoch=int(epoch), seconds=int(millis) / 1000)
        with self.lock:
            self.record.close()
        for pattern in ("*/data", "*/snapshot", "*/memory", "basalt-data", "stalled-basalt", "addresses"):
            for folder in self.out.glob(pattern):
                shutil.rmtree(folder, ignore_errors=True)

    # Calls

    def cli(self, *args, timeout=60):
        """A command's exit code and all that it printed, even if it had to be killed."""
        command = [self.binary, *map(str, args), "--json"]
        process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, cwd=self.out)
        try:
            out, errors = process.communicate(timeout=timeout)
        except subprocess.TimeoutExpired:
            process.kill()
            out, errors = process.communicate()
        try:
            return process.returncode, json.loads(out)
        except ValueError:
            return process.returncode, out + errors

    def command(self, check: str, *args: object, timeout: float = 60, insists: bool = False, **facts: object) -> tuple[int, object]:
        """One recorded command, with the facts that the check of that name needs. A user who `insists` runs it again when told to."""
        start = time.time()
        code, said = self.cli(*args, timeout=timeout)
        while insists and isinstance(said, dict) and said.get("retryable") and time.time() < start + 30:
            time.sleep(0.5)
            code, said = self.cli(*args, timeout=timeout)
        self.log("command", t0=start, check=check, args=list(map(str, args)), code=code, said=said, **facts)
        return code, said

    def peek(self, node: Node, path: str, body: object = None, headers: dict[str, str] | None = None, timeout: float = 1.0) -> tuple:
        """As `fetch`. Each second it records one whole answer of each route and status, with the prose and the nulls."""
        if node.relays and path == "/status":  # It has no public port.
            return fetch(node.operator, "/v1/status", None, headers, timeout)
        status, reply, seen = fetch(node.api, "/v1" + path, body, headers, timeout)
        kind, now = (re.sub(r"\w{60,}|\d+|=[^&]*", "", path), status), time.time()
        if status and not node.hostile and node not in self.on_release and self.sampled.get(kind, 0) < now - 1:
            self.sampled[kind] = now
            self.log("sample", node=node.name, method="get" if body is None else "post", path=path, status=status, reply=reply)
        return status, reply, seen

    def call(self, node, path, body=None, client=None, timeout=1.0):
        """One recorded call. A client that has a `seen` sends it, and keeps it up to date."""
        sent, born, start = client and client.seen, node.born, time.time()
        headers = {"Larkspur-Seen": "%d-%d" % tuple(sent)} if sent else {}
        status, reply, seen = self.peek(node, path, body, headers, timeout)
        if node.hostile:  # Nothing is promised of its answers.
            return 0, None
        who = dict(node=node.name, born=born, client=client and client.name)
        self.log("call", t0=start, **who, path=path, body=body, sent=sent, status=status, reply=lean(reply), seen=seen)
        if sent:
            client.seen = [max(pair) for pair in zip(sent, seen)]
        if status in (0, 503):
            node.failed = time.time()
        return status, reply

    def get(self, node, path, body=None, client=None, timeout=1.0):
        """The answer of a recorded call if it succeeded, and otherwise None."""
        status, reply = self.call(node, path, body, client, timeout)
        return reply if status == 200 else None

    def rpc(self, method, *params):
        reply = fetch(self.basalt.api, "/", {"id": 1, "method": method, "params": params}, timeout=5)[1]
        return (reply or {}).get("result")

    def basalt_blocks(self):
        return [self.rpc("getblock", self.rpc("getblockhash", height), 0) for height in range(self.rpc("getblockcount") + 1)]

    def control(self, do, **fields):
        """One of Basalt's test controls."""
        if do not in ("faucet", "mine"):
            self.log("fault", do=do, nodes=["basalt"], **fields)
        status, reply, _ = fetch(self.basalt.api, "/control", {"do": do, **fields}, bearer(CREDENTIAL), 2 if do == "faucet" else 60)
        return reply if status == 200 else None

    def pay(self, *outs, rate=70):
        return self.control("faucet", outputs=[{"value": value, "script_pubkey": script} for value, script in outs], sat_per_vb=rate)

    # Faults

    def fault(self, do, nodes):
        """Starts or kills each node, or applies one of its own methods to it, and records when that was done to each."""
        for node in nodes:
            if do == "start":
                self.start(node)
            elif do == "kill":
                self.kill(node)
            elif do == "kill_alone":
                self.kill_alone(node)
            else:
                getattr(node, do)()
            node.touched = time.time()
        if nodes:
            self.log("fault", do=do, nodes=[node.name for node in nodes], times=[node.touched for node in nodes])

    def start(self, node):
        if node in self.nodes:
            (node.dir / "node.toml").write_text(self.settings(node))
        node.start(self.released if node in self.on_release else self.current)

    def kill(self, node):
        self.kill_alone(node)
        if node.signer:
            self.kill_alone(node.signer)

    def kill_alone(self, node):
        if node.process:
            code = node.process.poll()
            self.note("no_crash", code is None, f"{node.name} had exited by itself with {code}")
            node.kill()

    def restart(self, nodes):
        self.fault("kill", nodes)
        self.fault("start", nodes)

    def split(self, side, silent=False):
        """Cuts `side` off from the other nodes. Basalt and the clients still reach everyone. An empty side heals the network."""
        silent = silent and wire.can_cut()
        if wire.can_cut():
            wire.cut(side if silent else [], [node for node in self.nodes if node not in side])
        for node in self.nodes:
            blocked = [] if silent else [peer.identity for peer in self.nodes if (peer in side) != (node in side)]
            if blocked != node.blocked and node.process and not node.paused:
                node.operate_node("/test/fault", {"do": "partition", "blocked": blocked})
            node.blocked = blocked
        for node in side:
            node.touched = time.time()
        self.log("fault", do="heal" if not side else "silent_cut" if silent else "partition", nodes=[node.name for node in side])

    def stall_basalt(self):
        """Starts a second Basalt server, which has the chain as it is now and never hears of another block."""
        self.kill(self.stalled_basalt)
        self.basalt.copy(self.out / "basalt-data", self.stalled_basalt.dir / "basalt-data")
        self.configure_basalt(self.stalled_basalt, data_dir="basalt-data", start_paused=True)
        self.fault("start", [self.stalled_basalt])

    def set_hashrate(self, share):
        for rig, node in enumerate(self.producers):
            node.operate("/test/fault", {"do": "steer", "rig": rig, "hashrate": int(SHARES[rig] * share * 10**9), "target": None})
        self.log("fault", do="hashrate", nodes=[], share=share)
