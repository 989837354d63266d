"""Acts in which users go on while nodes miss what happens."""

import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

from clients import TOO_LOW_A_FEE
from cluster import EPOCH_BLOCKS, Node, is_saved
from encoding import BTC
from stage import Stage, exercises, stops_payments, until

from .deposits import give_out, pay

# Twice as long as a payment waits before its owner may reclaim it.
OUTAGE_BLOCKS = 2016


@exercises("missed_cancellations_known", "named_cancellations_known")
def missed_cancellation(stage: Stage) -> None:
    """Some nodes are cut off, and others lose sight of Basalt, while cancellations are saved. Each then gets the cancelled requests."""
    cluster, crowd, shop = stage.cluster, stage.crowd, stage.cluster.followers[0]
    devices, producers = stage.devices(4), stage.rng.sample(cluster.producers[11:], 4)
    cut_off, stalled = devices[:3] + producers[:3] + cluster.followers[1:], devices[3:] + producers[3:]
    cluster.stall_basalt()
    for node in stalled:
        node.own_basalt = cluster.stalled_basalt
    cluster.restart(stalled)
    stage.unready(stalled, 10)

    def with_cancellation(nonce: int | None, **name: object) -> tuple[SimpleNamespace, SimpleNamespace]:
        key, script = stage.unused_guests.pop(), "0014" + stage.rng.randbytes(20).hex()
        return crowd.sign(key, nonce, script=script, amount=60_000, max_fee=TOO_LOW_A_FEE, **name), crowd.sign(key, nonce, **name)

    last_height = stage.ask("/status")["tip"]["height"] + 2000
    pairs = [with_cancellation(0), with_cancellation(0), with_cancellation(None, reference="missed", last_height=last_height)]
    losers, cancellations = zip(*pairs, strict=True)
    # Every node holds the first of them, and the others are news to it.
    stage.needs(until(30, lambda: cluster.get(shop, "/requests", losers[0].body)), "a node that takes the withdrawal")
    stage.mine(8, pause=0.4)
    cluster.split(cut_off, silent=True)
    user = SimpleNamespace(name="Canceller", seen=[0, 0])

    def are_saved() -> bool:
        cluster.call(shop, "/requests/batch", [each.body for each in cancellations], timeout=5)
        return all(map(is_saved, cluster.get(shop, "/requests/lookup", {"ids": [each.id for each in cancellations]}, user, 5) or [None]))

    def send_again(node: Node) -> None:
        for seen in (None, user.seen):
            cluster.call(node, "/requests/batch", [each.body for each in losers], SimpleNamespace(name="Resender", seen=seen), 10)

    if stage.needs(until(60, are_saved), "saved cancellations"):
        with ThreadPoolExecutor(len(cut_off + stalled)) as pool:
            list(pool.map(send_again, [shop, *cut_off, *stalled]))


@exercises("outlasts_an_outage")
@stops_payments
def long_outage(stage: Stage) -> None:
    """Five devices are dead for two weeks of Basalt's blocks, and users go on paying their addresses. It needs `--part recoveries`."""
    cluster, shop = stage.cluster, stage.cluster.followers[0]
    offers = until(60, lambda: give_out(stage, shop, stage.crowd.savers[:2]))
    stage.at(EPOCH_BLOCKS // 2)
    epoch = stage.baton_epoch()
    deadline = next(each["deadline"] for each in stage.sets() if each["epoch"] == epoch)
    cluster.fault("kill", stage.devices(5))
    time.sleep(1)
    for _ in range(2):
        pay(stage, shop, offers, BTC, check="outlasts_an_outage")
        stage.mine(pause=1)
        stage.mine_to(cluster.rpc("getblockcount") + OUTAGE_BLOCKS // 2)
        time.sleep(2)
    stage.needs(cluster.rpc("getblockcount") < deadline, "an outage that no deadline ends")
    pay(stage, shop, offers, BTC, check="outlasts_an_outage")
    stage.calm("the outage")
    stage.drain_deposits()
