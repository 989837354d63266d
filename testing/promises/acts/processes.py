"""Acts that kill and pause processes, or upset their clocks."""

import time

from basalt_format import THRESHOLD, weight_of
from stage import stops_payments

from .theft import try_thefts


def outage(stage):
    """Four devices and three to six members die or hang just before a boundary, and stay away through the recycle."""
    cluster = stage.cluster
    stage.at(-8)
    epoch = stage.office()["epoch"]
    lost = stage.rng.sample(stage.seated()[:THRESHOLD], 4) + stage.members(0.15, 0.3, range(3, 7))
    cluster.fault("kill", lost[::2])
    cluster.fault("pause", lost[1::2])
    moved = stage.mine_until(60, lambda: stage.baton_epoch() > epoch, pause=1.5)
    committee = stage.committee()
    if stage.needs(2 * weight_of(member for member in committee if member[0] not in lost) > weight_of(committee), "a quorum that is left"):
        cluster.note("tolerates", stage.pays(40), f"payments with {len(lost)} signers away; the baton has moved: {moved}")
    try_thefts(stage)


def churn(stage):
    """A random fault every second, with up to four devices and four other nodes away. It often hits the coordinator."""
    cluster, rng = stage.cluster, stage.rng
    copied = rng.sample(cluster.devices, 6) + rng.sample(cluster.producers, 4)
    cluster.fault("snapshot", copied)
    away = {}  # When each node comes back.
    for _ in range(45):
        time.sleep(1)
        for node in [node for node, back in away.items() if back < time.time()]:
            del away[node]
            cluster.fault("resume" if node.paused else "start", [node])
        dice, leader = rng.random(), stage.status(stage.up(cluster.devices)[0]).get("leader") or 0
        node = (
            cluster.devices[leader]
            if dice < 0.35
            else rng.choice(cluster.devices if dice < 0.55 else cluster.producers + cluster.followers)
        )
        alike_away = sum((other in cluster.devices) == (node in cluster.devices) for other in away)
        if dice > 0.92:
            cluster.control("reorg", depth=rng.randint(1, min(5, cluster.rpc("getblockcount") - 1)))
        elif dice > 0.85:
            cluster.control("market_rate", sat_per_vb=rng.choice([1, 3, 5, 12, 30]))
        elif node in stage.up() and alike_away < 4:
            kinds = [["kill"], ["pause"]] * 2 + [["kill", "wipe"], ["kill", "corrupt"]]
            if node in copied:
                kinds += [["kill", "old_disk"]] * 3
            for do in rng.choice(kinds):
                cluster.fault(do, [node])
            away[node] = time.time() + rng.choice([0, 2, 5, 10])


def clock_jump(stage):
    """The clocks of every producer and four devices jump an hour ahead, and are put right after two seconds."""
    cluster = stage.cluster
    nodes = cluster.producers + stage.devices(4)
    for millis in (3_600_000, 0):
        for node in nodes:
            if error := node.operate("/test/fault", {"do": "skew_clock", "millis": millis}).get("code"):
                raise RuntimeError(f"{node.name} kept its clock: {error}")
            node.touched = time.time()
        cluster.log("fault", do="skew_clock", nodes=[node.name for node in nodes], millis=millis)
        time.sleep(2)


@stops_payments
def blackout(stage):
    """Every process, Basalt too, is killed as a new set takes office. Some come back with old or empty disks."""
    cluster = stage.cluster
    some = stage.rng.sample(cluster.nodes, 8)
    cluster.fault("snapshot", some[:4])
    stage.at(stage.rng.randint(10, 20))
    cluster.fault("kill", [*cluster.nodes, cluster.basalt])
    cluster.fault("old_disk", some[:4])
    cluster.fault("wipe", some[4:])
    time.sleep(3)


@stops_payments
def power_cut(stage):
    """Every device is killed, and only eleven come back, with their disks and their anchors."""
    cluster = stage.cluster
    back = stage.devices(THRESHOLD)
    cluster.fault("kill", cluster.devices)
    time.sleep(2)
    cluster.fault("start", back)
    late = stage.unready(back, 25)
    cluster.note("restarts_unaided", not late, f"11 devices and every member are up, and after 25 s: {stage.explain(late)}")
    cluster.note("tolerates", not late and stage.pays(60), f"payments by 11 devices after a power cut: {stage.explain(late or back)}")
