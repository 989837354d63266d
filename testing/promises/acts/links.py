"""Acts that cut nodes off from each other."""

import time

from clients import payment
from cluster import fetch
from reader.blocks import Block
from stage import stops_payments, until


@stops_payments
def boundary_fork(stage):
    """Each side closes the election with its own blocks, and one of them is then undone."""
    stage.at(-5)
    stage.cluster.split(stage.rng.sample(stage.cluster.devices, 7) + stage.producers(0.4, 0.55))
    time.sleep(5)


@stops_payments
def even_split(stage):
    """Neither side can seal."""
    long_split(stage, devices=7, seconds=30)


@stops_payments
def uneven_split(stage):
    """One side goes on sealing, if it has the weight."""
    long_split(stage, devices=stage.rng.choice([3, 4]), seconds=14)


@stops_payments
def forgetful_split(stage):
    """The smaller side of a split restarts, both before it learns that it has lost and just after."""
    cluster = stage.cluster
    side = long_split(stage, devices=3, seconds=14)
    cluster.restart(side)
    time.sleep(3)
    cluster.split([])
    time.sleep(stage.rng.uniform(0.5, 3))
    cluster.restart(side)


@stops_payments
def silent_cuts(stage):
    """Packets vanish, so no node is told that it is cut off: first a few nodes, then a third of them, and then half."""
    cluster = stage.cluster
    for devices in (1, 4):
        cluster.split(stage.devices(devices) + stage.rng.sample(cluster.producers[6:], 2 * devices) + cluster.followers[1:], silent=True)
        time.sleep(12)
        stage.calm("a silent cut")
    long_split(stage, devices=7, seconds=20, silent=True)


def long_split(stage, devices, seconds, silent=False):
    """Both sides mine past depth 12. On each, guests withdraw and believe the brief: they never send a request again."""
    cluster = stage.cluster
    side = stage.devices(devices) + stage.producers(0.36, 0.44) + cluster.followers[1:]
    rest = [node for node in cluster.nodes if node not in side]
    fork_height = stage.status(cluster.followers[0])["sealed"]["height"]
    cluster.split(side, silent)
    time.sleep(0.3)
    shallow, unrivalled = {}, set()
    for here, there in ((side, rest), (rest, side)):
        for has_rival in (False, False, True):
            key = stage.unused_guests.pop()
            id = withdraw_at(stage, key, here).id
            shallow[id] = here
            if has_rival:  # A second worker of that account picks the same nonce, and reaches the other side.
                withdraw_at(stage, key, there)
            else:
                unrivalled.add(id)

    def all_deep():
        for id, nodes in list(shallow.items()):
            statuses = cluster.get(stage.rng.choice(nodes), "/requests/lookup", {"ids": [id]})
            if statuses and statuses[0] and statuses[0]["depth"] >= 12:
                del shallow[id]
        return not shallow

    until(seconds, all_deep, 0.05)
    time.sleep(3)
    for node in side[-3:] + rest[-3:]:
        for id in buried_at(cluster, node, fork_height) & unrivalled:
            cluster.log("buried", id=id, node=node.name)
    return side


def withdraw_at(stage, key, nodes):
    # Only a node that knows the newest address of the vault takes a withdrawal to Taproot.
    request = stage.crowd.sign(key, 0, **{**payment(stage.rng), "script": "0014" + stage.rng.randbytes(20).hex()})
    for node in nodes[-4:]:
        stage.cluster.call(node, "/requests", request.body)
    return request


def buried_at(cluster, node, height):
    """The ids of the requests above `height` that have 11 blocks on top of them in that node's chain, whatever depth it reports."""
    status, page, _ = fetch(node.api, f"/v1/blocks/raw?from={height + 1}&limit=100&even_if_behind=true", timeout=5)
    blocks = [Block.decode(bytes.fromhex(item["hex"])) for item in page["items"]] if status == 200 else []
    return {request.id for block in blocks[:-11] for request in block.requests}
