"""Acts on nodes whose keys are in a second process, and other changes that go through the network in waves."""

import time
from collections.abc import Callable

from cluster import Node
from stage import Stage, until

from .deposits import passes_readyz

WAVES = 4
ORDINARY_SYNC_MS, SLOW_SYNC_MS, SLOWEST_SYNC_MS = 2, 20, 300


def in_waves(stage: Stage, nodes: list[Node], change: Callable[[list[Node]], None]) -> None:
    """Restarts a quarter of the nodes at a time, and goes on as soon as those pass `/readyz`."""
    cluster = stage.cluster
    for wave in (nodes[first::WAVES] for first in range(WAVES)):
        cluster.fault("kill", wave)
        change(wave)
        cluster.fault("start", wave)
        for node in wave:
            passed = until(120, lambda node=node: passes_readyz(node), step=0.05)
            cluster.log("readyz", node=node.name, passed=passed, cold=node.rejoining().get("cold"))
            if not passed:
                return


def separate_signers(stage: Stage) -> None:
    """Twelve devices and the six largest producers move their keys to separate signers, as the runbook says. Syncs now take 2 ms."""
    cluster = stage.cluster
    nodes = stage.devices(12) + cluster.producers[:6]

    def separate(wave: list[Node]) -> None:
        cluster.fault("separate", wave)
        for node in wave:
            node.disk_sync_ms = ORDINARY_SYNC_MS

    in_waves(stage, nodes, separate)
    for node in nodes:
        answer = node.operate_node("/v1/operator/pause", {"paused": True})
        cluster.log("order_at_node", node=node.name, answer=answer, signer=node.operate("/v1/operator/pause"))


def half_faults(stage: Stage) -> None:
    """Each second a node or its separate signer is killed or frozen alone, and a signer may get an old or empty disk."""
    cluster, rng = stage.cluster, stage.rng
    pairs = [node for node in cluster.devices + cluster.producers[2:] if node.signer]
    cluster.fault("snapshot", pairs)
    away: dict[Node, float] = {}
    for _ in range(40):
        time.sleep(1)
        for node in [node for node, back in away.items() if back < time.time()]:
            cluster.fault("resume", [half for half in (node, node.signer) if half and half.paused])
            cluster.fault("start", [half for half in (node, node.signer) if half and not half.process])
            if passes_readyz(node):
                del away[node]
        node = rng.choice([node for node in pairs if node not in away])
        if sum((other in cluster.devices) == (node in cluster.devices) for other in away) < 4:
            of_signer = [(node.signer, faults) for faults in ("kill", "pause", "kill wipe", "kill old_disk")]
            half, faults = rng.choice([(node, "kill_alone"), (node, "pause_alone")] * 2 + of_signer)
            for do in faults.split():
                cluster.fault(do, [half])
            node.touched, away[node] = time.time(), time.time() + rng.choice([0, 2, 6])
    cluster.note("outlasts_either_process", stage.pays(60), f"payments with a process of {[node.name for node in away]} away")
    stage.calm("faults of single processes")
    killed, frozen = rng.sample(pairs, 2)
    cluster.fault("kill", [killed.signer])
    cluster.fault("pause", [frozen.signer])
    killed.touched = frozen.touched = time.time()
    time.sleep(5)
    stage.statuses([killed, frozen])


def readyz_reboot(stage: Stage) -> None:
    """Every device gets a new machine, four at a time. Each wave waits for nothing but `/readyz`."""

    def replace(wave: list[Node]) -> None:
        stage.cluster.fault("reboot", wave)
        stage.cluster.fault("wipe", wave)

    in_waves(stage, stage.cluster.devices, replace)


def slow_disks(stage: Stage) -> None:
    """Every sync takes 20 ms, and 300 ms at four devices and some members, which are killed among their syncs. A block takes 300 ms."""
    cluster = stage.cluster
    slowest = stage.devices(4) + stage.members(0.1, 0.25, range(2, 5))

    def slow_down(wave: list[Node]) -> None:
        for node in wave:
            node.disk_sync_ms = SLOW_SYNC_MS

    def speed_up(wave: list[Node]) -> None:
        for node in wave:
            node.disk_sync_ms = ORDINARY_SYNC_MS

    in_waves(stage, cluster.nodes, slow_down)
    cluster.log("fault", do="slow_disk", nodes=[node.name for node in cluster.nodes])
    for node in slowest:
        node.disk_sync_ms = SLOWEST_SYNC_MS
    cluster.restart(slowest)
    for node in slowest[::2]:
        time.sleep(6)
        cluster.restart([node])
    cluster.note("slow_disks_cost_time", stage.pays(60), f"payments on slow disks: {stage.explain(slowest)}")
    speed_up(slowest)
    cluster.restart(slowest)
    stage.unready(slowest, 120)
    in_waves(stage, cluster.nodes, speed_up)
