"""The act that takes a network from a release to this build, as the runbook says and with faults on the way."""

import re
import subprocess
import time
from types import SimpleNamespace

from clients import Depositor
from cluster import Node
from stage import Stage, exercises, stops_payments, until

VAULT_UTXOS, UTXOS_AT_ONCE, FILLS = 8000, 2000, 3
DEVICES_LEFT_BEHIND, CONFIRMATIONS = 2, 8


def pay_one_set(stage: Stage) -> int:
    """Pays all the UTXOs to one set, and returns its epoch. A recycle would merge them, so they come just after one."""
    first = stage.office()["epoch"] + 1
    until(120, lambda: stage.baton_epoch() >= first)
    office = stage.office()
    for _ in range(VAULT_UTXOS // UTXOS_AT_ONCE):
        stage.cluster.pay(*[(500_000, office["script"])] * UTXOS_AT_ONCE)
        stage.mine(pause=1)
    return int(office["epoch"])


def fill(stage: Stage) -> SimpleNamespace:
    """Grows the vault to full size, and returns in mid-recycle with a deposit address that nobody has paid."""
    cluster, saver = stage.cluster, stage.unused_guests.pop()
    for _ in range(FILLS):
        epoch = pay_one_set(stage) + 1
        # If the baton has moved on meanwhile, the blocks that held the payments may have held sweeps too.
        if stage.baton_epoch() < epoch:
            break
    until(120, lambda: stage.office()["epoch"] >= epoch)
    node = cluster.followers[0]
    reply = until(30, lambda: cluster.get(node, f"/accounts/{saver.text}/deposit-address", {}, timeout=5))
    until(60, lambda: stage.baton_epoch() >= epoch)
    left = sum(address["coins_worth_sweeping"] for address in stage.ask("/vault")["addresses"])
    cluster.note("harness", left > VAULT_UTXOS / 2, f"only {left} UTXOs were left to sweep at the upgrade")
    print(f"        {stage.count('saved')} withdrawals are saved, and {left} UTXOs are left to sweep", flush=True)
    return SimpleNamespace(key=saver, node=node, time=time.time(), **reply)


def kill_while_it_migrates(stage: Stage, node: Node) -> None:
    """Starts this build, and kills it within a few milliseconds of its word that it converts the files, or the rows."""
    step = stage.rng.choice(["converting the store", "migrating the store"]) if stage.cluster.is_first_release else "migrating the store"
    with (node.dir / "log").open() as log:
        log.seek(0, 2)
        stage.cluster.fault("start", [node])
        has_begun = until(30, lambda: step in log.read(), step=0.0002)
    time.sleep(stage.rng.choice([0, 0, 0.001, 0.003, 0.01]))
    stage.cluster.fault("kill", [node])
    stage.cluster.note("harness", has_begun, f"{node.name} did not say that it migrates")


def try_going_back(stage: Stage, node: Node) -> None:
    """The release must stop at a migrated store, and must not take it for a damaged one."""
    cluster = stage.cluster
    cluster.fault("kill", [node])
    command = [cluster.released, "node", "--config", "released.toml"]
    ended = subprocess.run(command, cwd=node.dir, capture_output=True, text=True, timeout=60, check=False)
    says_why = bool(re.search(r"its store has format version \d+.*nothing was changed", ended.stderr))
    is_refused = ended.returncode == 1 and says_why and not (node.data / "store.corrupt").exists()
    cluster.note("resumes", is_refused, f"the release on {node.name}'s migrated store: {ended.stderr[-300:]}")
    cluster.log("went_back", node=node.name, is_refused=is_refused)
    cluster.fault("start", [node])


def leave_the_release(stage: Stage, nodes: list[Node]) -> None:
    stage.cluster.fault("kill", nodes)
    for node in nodes:
        (node.dir / "node.toml").rename(node.dir / "released.toml")
        stage.cluster.on_release.remove(node)


@exercises("upgrade_keeps_all", "versions_keep_apart", "forwarded")
@stops_payments
def upgrade(stage: Stage) -> None:
    """The release runs into a recycle of 8,000 UTXOs, and most nodes then restart on this build. It needs --released."""
    cluster = stage.cluster
    address = fill(stage)
    stragglers = [*stage.devices(DEVICES_LEFT_BEHIND), *stage.producers(0.08, 0.12), cluster.followers[1]]
    others = [node for node in cluster.nodes if node not in stragglers]
    confirming = stage.rng.sample([device for device in stage.seated() if device in others], CONFIRMATIONS)

    stopped = time.time()
    leave_the_release(stage, others)
    cluster.binary = cluster.current
    for node in others:
        kill_while_it_migrates(stage, node)
    started = time.time()
    cluster.fault("start", others)
    # Release 0.2.0 leaves anchors, so its devices must go on with no operator's word.
    for device in confirming if cluster.is_first_release else []:
        until(30, lambda device=device: device.operate("/v1/operator/confirm-disk", {}))
    late = stage.unready(others, 120)
    recorded = stage.count("recorded")
    signs = not late and until(60, lambda: stage.count("accepted") > recorded, step=0.05)
    cluster.note("resumes", signs, f"payments after the upgrade: {stage.explain(late or others)}")
    print(f"        a new withdrawal was signed for {time.time() - stopped:.1f} s after the stop,", end=" ")
    print(f"and {time.time() - started:.1f} s after the last start", flush=True)

    left_behind = time.time()
    Depositor(stage.crowd, 0).pay("address", address, 5_000_000)
    try_going_back(stage, confirming[0])
    # The clients ask the nodes that a fault has lately hit, so the stragglers have to answer through a whole recycle.
    epoch = stage.baton_epoch()

    def has_moved() -> bool:
        for node in stragglers:
            node.touched = time.time()
        return bool(stage.baton_epoch() > epoch + 1)

    cluster.note("tolerates", until(120, has_moved) and stage.pays(40), "handovers and payments beside the stragglers")
    cluster.log("stragglers", since=left_behind, nodes=[node.name for node in stragglers])
    leave_the_release(stage, stragglers)
    cluster.fault("kill", [cluster.followers[0], cluster.basalt])
    cluster.on_release.clear()
    cluster.fault("wipe", [cluster.followers[0]])
