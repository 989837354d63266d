"""Acts on nodes that lack old blocks: those that join by snapshot, those that prune, and relays."""

import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

from cluster import Node, fetch
from stage import Stage, exercises, stops_payments, until

from .deposits import passes_readyz
from .signers import in_waves

KEPT_BLOCKS = 2016
ARCHIVIST = SimpleNamespace(name="Archivist", seen=None)


def ask_of_the_past(stage: Stage, node: Node) -> None:
    """Everything that this asks for is saved, so no node may deny it."""
    cluster, crowd = stage.cluster, stage.crowd
    for request in (stage.rng.choice(crowd.first_saved), crowd.saved[-1][1]):
        cluster.call(node, "/requests/lookup", {"ids": [request.id]}, ARCHIVIST, 5)
        cluster.call(node, f"/requests/{request.id}", None, ARCHIVIST, 5)
        cluster.call(node, "/requests", request.body, ARCHIVIST, 5)
    for path in ("/withdrawals/0", "/status"):
        cluster.call(node, path, None, ARCHIVIST, 5)


def ask_until_readyz(stage: Stage, nodes: list[Node]) -> None:
    """A node that does not prune must have the first block by then. A thief then tries each with what the others have refused."""

    def ask(node: Node) -> None:
        def passes() -> bool:
            ask_of_the_past(stage, node)
            return bool(passes_readyz(node))

        passed = until(120, passes, step=0.02)
        status, reply, _ = fetch(node.api, "/v1/blocks/raw?from=1&limit=1", timeout=5)
        if not node.prunes:
            stage.cluster.log("first_block", node=node.name, passed=passed, status=status, reply=str(reply)[:300])
        ask_of_the_past(stage, node)
        for office, request in stage.doomed:
            office.send(node, request)

    with ThreadPoolExecutor(len(nodes)) as pool:
        list(pool.map(ask, nodes))


def join(stage: Stage, nodes: list[Node]) -> None:
    """Wipes them, and kills the first again while it joins."""

    def joins() -> int:
        return sum((node.dir / "log").read_text(errors="replace").count("joined by snapshot") for node in nodes)

    before = joins()
    for do in ("kill", "wipe", "start"):
        stage.cluster.fault(do, nodes)
    time.sleep(stage.rng.uniform(0.1, 0.6))
    stage.cluster.restart(nodes[:1])
    ask_until_readyz(stage, nodes)
    stage.needs(joins() > before, "a node that joins by snapshot")


@exercises("past_never_denied", "readyz_has_old_blocks")
def joining(stage: Stage) -> None:
    """Three devices and three producers are wiped and join by snapshot. From their start they are asked about the oldest requests."""
    join(stage, stage.devices(3) + stage.rng.sample(stage.cluster.producers[6:], 3))


@exercises("pruned_only_when_old", "past_never_denied")
@stops_payments
def pruning(stage: Stage) -> None:
    """Five devices and four producers prune, and two weeks pass on Basalt. Some are killed, and two join. It needs `--part additions`."""
    cluster, nodes = stage.cluster, stage.devices(5) + stage.rng.sample(stage.cluster.producers, 4)
    in_waves(stage, nodes, lambda wave: cluster.fault("prune", wave))
    epoch = stage.office()["epoch"]
    stage.drain_deposits()
    stage.mine_until(90, lambda: stage.baton_epoch() > epoch + 1, pause=3)
    cluster.log("leap")
    stage.mine_to(cluster.rpc("getblockcount") + KEPT_BLOCKS + 10)
    stage.calm("the leap")
    stage.needs(until(90, lambda: all(status.get("pruned") for status in stage.statuses(nodes))), "nodes that have pruned")
    cluster.restart(nodes[::3])
    ask_until_readyz(stage, nodes)
    join(stage, nodes[4:6])


@exercises("readyz_has_old_blocks")
def unpruning(stage: Stage) -> None:
    """The operators of the nodes that prune remove that setting. It follows `pruning`."""
    nodes = [node for node in stage.cluster.nodes if node.prunes and not node.relays]
    for wave in (nodes[::2], nodes[1::2]):
        for do in ("kill", "unprune", "start"):
            stage.cluster.fault(do, wave)
        ask_until_readyz(stage, wave)


@exercises("relays_speak_for_signers")
def relays(stage: Stage) -> None:
    """Eight devices and four producers get separate signers, for which their nodes only relay. One signer then dies, and one hangs."""
    cluster = stage.cluster
    nodes = stage.devices(8) + cluster.producers[2:6]

    def relay(wave: list[Node]) -> None:
        cluster.fault("separate", wave)
        cluster.fault("relay", wave)

    in_waves(stage, nodes, relay)
    killed, frozen = stage.rng.sample(nodes, 2)
    cluster.fault("kill", [killed.signer])
    cluster.fault("pause", [frozen.signer])
    time.sleep(5)
    for node in nodes:
        has_signer = node not in (killed, frozen)
        passed = until(30, lambda node=node: passes_readyz(node)) if has_signer else passes_readyz(node)
        found = {"has_store": (node.own_data / "store").exists(), "public": fetch(node.api, "/v1/status")[0]}
        cluster.log("relay", node=node.name, has_signer=has_signer, passed=passed, state=stage.status(node).get("sync_state"), **found)
