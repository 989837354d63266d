"""Acts in which a layer falls below its quorum."""

import time
from concurrent.futures import ThreadPoolExecutor

from basalt_format import commitment_of, read_tx
from cluster import EPOCH_BLOCKS
from cluster import is_saved
from stage import Stage, exercises, stops_payments, until

from .basalt import bury
from .links import withdraw_at


@stops_payments
def no_quorum(stage):
    """Five devices die, and later most of the weight."""
    cluster = stage.cluster
    for layer in ("devices", "members"):
        cluster.fault("kill", stage.devices(5) if layer == "devices" else stage.members(0.6, 0.75))
        time.sleep(2)
        before = stage.count("saved")
        time.sleep(6)
        saved = stage.count("saved") - before
        cluster.note("no_quorum", saved == 0, f"{saved} withdrawals were saved without a quorum of {layer}")
        expect_final_answers(stage, "/blocks?limit=1", *(["/withdrawals/0"] if before else []))
        stage.calm("no " + layer)


def expect_final_answers(stage: Stage, *paths: str) -> None:
    """A follower must still show these, although no seal is made and one may be undecided."""
    cluster = stage.cluster
    for path in paths:
        cluster.note("final_answered", is_shown(stage, path), f"no follower shows {path} without a quorum: {stage.explain(cluster.followers)}")


def is_shown(stage: Stage, path: str) -> bool:
    return bool(until(20, lambda: any(stage.cluster.get(node, path, timeout=5) for node in stage.up(stage.cluster.followers))))


@stops_payments
def emergency(stage):
    """One layer is left with its reduced quorum only, and Basalt passes the deadline. An odd seed takes devices, and an even one members."""
    cluster = stage.cluster
    stage.drain_deposits()
    stage.at(EPOCH_BLOCKS // 2)
    deadline = stage.office()["deadline"]
    lost = stage.devices(stage.rng.randint(5, 7)) if cluster.seed % 2 else stage.members(0.52, 0.62)
    cluster.control("pause")
    cluster.fault("kill", lost)
    pass_deadline(stage, deadline)
    cluster.note("emergency_pays", stage.pays(60), f"payments after the deadline, without {[node.name for node in lost]}")
    stage.mine_to(deadline + 10)
    time.sleep(2)


@stops_payments
def lagging_emergency(stage):
    """Five devices are dead, so only Basalt's blocks save withdrawals. The server of one device misses those blocks, and then that of five."""
    cluster = stage.cluster
    stage.drain_deposits()
    stage.at(EPOCH_BLOCKS // 2)
    deadline, devices = stage.office()["deadline"], stage.devices(15)
    cluster.control("pause")
    cluster.fault("kill", devices[10:])
    stage.mine_to(deadline + 1)
    others = stage.rng.sample(cluster.producers[14:], 2) + cluster.followers[1:]
    for lagging in (1, 5):
        laggards, informed = devices[:lagging] + others, devices[5:10]
        # If the five died in the middle of a seal, nodes refuse to answer until a payout is buried. The first round buries one.
        ids = [pay_provisionally(stage, informed, may_refuse=lagging == 1) for _ in range(3)]
        stage.mine(2, pause=1)
        cluster.stall_basalt()
        for node in laggards:
            if not node.own_basalt:
                node.own_basalt = cluster.stalled_basalt
                cluster.restart([node])
                stage.unready([node], 10)
        for id in ids:
            if id == ids[-1]:
                cluster.split(laggards)
            stage.mine()
            # The informed nodes may refuse to answer. But if one says `saved`, no laggard may say less.
            until(5, lambda: is_saved(status_at(stage, stage.rng.choice(informed), id)), 0.01)
            with ThreadPoolExecutor(len(laggards)) as pool:
                list(pool.map(lambda node: status_at(stage, node, id), laggards))
        cluster.split([])


@exercises("undone_settlement_paid")
@stops_payments
def undone_settlement(stage):
    """Eight devices settle withdrawals in an emergency, and Basalt undoes and forgets those payouts. Devices that were down or wiped must then sign."""
    cluster = stage.cluster
    stage.drain_deposits()
    bury(stage)
    stage.at(EPOCH_BLOCKS // 2)
    deadline, devices = stage.office()["deadline"], stage.devices(15)
    dead, absent, lost, wiped = devices[:5], devices[5:7], devices[7:8], devices[8:9]
    absent += stage.rng.sample(cluster.producers[14:], 2)
    wiped += stage.rng.sample([node for node in cluster.producers[8:] if node not in absent], 2) + cluster.followers[1:]
    cluster.control("pause")
    cluster.fault("kill", dead)
    stage.mine_to(deadline + 1)
    stage.mine(8, pause=1)
    cluster.fault("kill", absent)
    fork, before = cluster.rpc("getblockcount"), stage.count("recorded")
    # The later payouts settle blocks which count the earlier ones as buried. A node's own Basalt will not bear those out.
    stage.mine(20, pause=1.5)
    cluster.note("emergency_pays", until(20, lambda: stage.count("saved") > before), "eight devices settle withdrawals after the deadline")
    cluster.fault("kill", lost + wiped)
    cluster.fault("wipe", wiped)
    cluster.control("market_rate", sat_per_vb=40)
    cluster.control("reorg", depth=cluster.rpc("getblockcount") - fork)
    cluster.restart([cluster.basalt])
    until(10, lambda: cluster.rpc("getblockcount") is not None)
    cluster.control("pause")
    cluster.fault("start", absent + wiped)
    time.sleep(15)
    recorded = stage.count("recorded")
    paid = stage.mine_until(90, lambda: stage.count("paid") > recorded, pause=2)
    cluster.note("undone_settlement_paid", paid, f"payments after a reorg has undone a settlement: {stage.explain([absent[0], wiped[0]])}")
    stage.mine(8, pause=1)


def status_at(stage, node, id):
    return (stage.cluster.get(node, "/requests/lookup", {"ids": [id]}, timeout=4) or [None])[0]


def pay_provisionally(stage, nodes, may_refuse):
    """A guest withdraws, and Basalt mines the payout in its next block. A node must call it `pending`, or else refuse if it may."""
    cluster, request = stage.cluster, withdraw_at(stage, stage.unused_guests.pop(), nodes)
    terms = request.body["action"]["withdraw"]

    def is_pending():
        status, reply = cluster.call(stage.rng.choice(nodes), "/requests/lookup", {"ids": [request.id]}, timeout=4)
        if status == 200:
            return (reply[0] or {}).get("state") == "pending"
        return may_refuse and status == 503 and reply["code"] == "not_ready"

    paid = until(60, lambda: (terms["amount"], terms["script"]) in pending_payments(cluster) and is_pending())
    cluster.note("emergency_pays", paid, f"a payout for {request.id} after the deadline, without five devices")
    time.sleep(0.2)
    stage.mine(pause=0.3)
    return request.id


def pending_payments(cluster):
    """What the payouts in Basalt's mempool pay."""
    texts = (cluster.rpc("getrawtransaction", txid) for txid in cluster.rpc("getrawmempool") or [])
    txs = (read_tx(text) for text in texts if text)
    return {output for tx in txs if commitment_of(tx) for output in tx.outs[2:]}


@stops_payments
def refusing_signers(stage):
    """Six devices go on sealing, and refuse every payout. The deadline must free all that has waited for it."""
    cluster, refusers = stage.cluster, stage.devices(6)
    stage.drain_deposits()
    cluster.log("refusing")
    for node in refusers:
        node.refuses = True
        cluster.restart([node])
        stage.unready([node], 20)
    stage.mine(2, pause=3)
    epoch = stage.baton_epoch()
    deadline = next(each["deadline"] for each in stage.sets() if each["epoch"] == epoch)
    time.sleep(10)
    waiting = stage.count("saved")
    cluster.control("pause")
    pass_deadline(stage, deadline)
    paid = stage.mine_until(90, lambda: stage.count("paid") >= waiting, pause=3)
    progress = f"{stage.count('paid')} of {waiting} withdrawals are paid after the deadline of epoch {epoch}"
    cluster.note("emergency_pays", paid, f"{progress}, while six devices refuse: {stage.explain(cluster.followers)}")


def pass_deadline(stage, deadline):
    """Lingers just before the deadline, where the emergency leaf must not be used yet."""
    time.sleep(2)
    stage.mine_to(deadline - 2)
    time.sleep(5)
    stage.mine_to(deadline)
    stage.cluster.control("resume")
