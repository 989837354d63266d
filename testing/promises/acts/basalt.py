"""Acts in which Basalt fails, lags, reorganizes or leaps ahead."""

import time

from basalt_format import spend
from encoding import BTC, unhex
from reader.encoding import sha256
from reader.op_returns import memo_script
from stage import STRANGER, STRANGER_ADDRESS, exercises, stops_payments, until

# An output that anyone can spend, with this witness.
ANYONE_WITNESS = [b"\x51"]
ANYONE = "0020" + sha256(b"\x51").hex()


@stops_payments
def basalt_down(stage):
    """Basalt hangs, undoes five blocks, and dies with its mempool."""
    cluster = stage.cluster
    cluster.fault("pause", [cluster.basalt])
    time.sleep(5)
    cluster.fault("resume", [cluster.basalt])
    time.sleep(2)
    cluster.control("market_rate", sat_per_vb=25)
    cluster.control("reorg", depth=min(5, cluster.rpc("getblockcount") - 1))
    time.sleep(1)
    cluster.fault("kill", [cluster.basalt])
    time.sleep(7)


def basalt_behind(stage):
    """Some nodes use a Basalt server that has stalled. Later, more come back to it with their own, old and empty disks."""
    cluster = stage.cluster
    devices, producers = stage.devices(4), stage.rng.sample(cluster.producers[11:], 4)
    stalled, intact, old, empty = zip(devices, producers)
    cluster.fault("snapshot", old)
    cluster.stall_basalt()
    for node in devices + producers:
        node.own_basalt = cluster.stalled_basalt
    cluster.restart(stalled)
    stage.mine(16, pause=1)
    stage.pays(30)
    stage.mine(2, pause=2)
    cluster.fault("kill", intact + old + empty)
    cluster.fault("old_disk", old)
    cluster.fault("wipe", empty)
    cluster.fault("start", intact + old + empty)
    time.sleep(15)
    for node, status in zip(devices + producers, stage.statuses(devices + producers)):
        cluster.note(
            "behind_says_so",
            status.get("sync_state") != "ready",
            f"{node.name} is ready, though its Basalt server is over 18 blocks behind",
        )
    cluster.note("tolerates", stage.pays(40), "payments while four devices and four producers have a stalled Basalt server")


@exercises("deep_halts", "recovers")
@stops_payments
def deep_reorg(stage):
    """Basalt undoes a saved deposit of 3 BTC, which is then double-spent, and a handover. The operators follow the runbook."""
    cluster = stage.cluster
    stage.at(-10)
    coin = (cluster.pay((3 * BTC + 10**5, ANYONE)), 0)
    stage.mine(pause=0.3)
    home = next(address for address in stage.ask("/vault")["addresses"] if address["role"] == "current")
    memo, epoch = memo_script([(unhex(stage.crowd.savers[0].hex), 3 * BTC)]).hex(), home["epoch"]
    txid = cluster.rpc("sendrawtransaction", spend(coin, [(3 * BTC, home["script"]), (0, memo)], ANYONE_WITNESS))
    height = cluster.rpc("getblockcount") + 1
    bury(stage)
    if not stage.needs(stage.mine_until(40, lambda: stage.ask(f"/deposits/{txid}")[0]["final"]), "a final deposit to undo"):
        return
    stage.needs(stage.mine_until(40, lambda: stage.baton_epoch() > epoch), "a handover to undo")
    stage.crowd.depositing = False
    cluster.control("pause")
    # The market stays high until the top-up, so that the undone handover is mined along with it.
    cluster.control("market_rate", sat_per_vb=40)
    cluster.control("reorg", depth=cluster.rpc("getblockcount") - height + 1)
    cluster.rpc("sendrawtransaction", spend(coin, [(2 * BTC, STRANGER)], ANYONE_WITNESS), 0)
    halted = until(20, lambda: all(status.get("sync_state") == "halted" for status in stage.statuses(cluster.nodes)))
    cluster.note("deep_halts", halted, "every node halts over the undone credit")
    time.sleep(1)
    cluster.log("halted")
    bury(stage)
    recover(stage)
    # If a handover overtook the top-up, payouts wait until its sweep is buried. That must not take a whole epoch, as it never would at full length.
    bury(stage)


def bury(stage):
    stage.mine(8, pause=0.4)


def recover(stage, first_steps=("top_up",)):
    """The operators follow the runbook, as soon as a node awaits one of those steps."""
    cluster = stage.cluster

    def recovery():
        return cluster.devices[0].operate("/v1/operator/recovery")

    until(30, lambda: recovery().get("awaits") in first_steps)
    for attempt in (1, 2, 3):
        shown = recovery()
        if shown.get("awaits") != "top_up":
            break
        cluster.control("market_rate", sat_per_vb=2)
        if shown["script"] is None:
            # No address is shown until the last handover is buried.
            bury(stage)
            shown = until(10, lambda: (now := recovery()).get("script") and now)
            if not shown or shown["awaits"] != "top_up":
                continue
        cluster.pay((shown["deficit"] + BTC, shown["script"]), rate=None)
        bury(stage)
        whole = until(10, lambda: recovery().get("awaits") == "operator")
        after = {name: value for name, value in recovery().items() if name not in ("advances", "script")}
        cluster.note(
            "recovers", whole, f"top-up {attempt} paid the deficit of {shown['deficit']} sat and 1 BTC to {shown['address']}; then {after}"
        )
    # The operators agree on one figure, as the runbook says. A node's figures are incomplete while it awaits a rewind.
    agreed = until(10, lambda: (shown := recovery()).get("awaits") == "operator" and shown) or recovery()
    most = agreed.get("loss", 0) + BTC
    for layer in (cluster.devices, cluster.producers):
        cluster.log("accepting", layer=layer[0].name)
        for node in layer:
            cluster.cli("recover", *node.operator_options, "--accept", f"{most}sat")
        time.sleep(3)


@exercises("reclaims")
@stops_payments
def reclaim(stage):
    """A week passes on Basalt, and payments that were not forwarded are reclaimed. With an even seed two pass, so that sets become safe to forget."""
    cluster = stage.cluster
    stage.drain_deposits()
    cluster.log("leap")
    stage.mine_to(cluster.rpc("getblockcount") + (1010 if cluster.seed % 2 else 2020))
    stage.calm("the leap")
    servers = ["--node", cluster.followers[0].url, "--basalt", f"127.0.0.1:{cluster.basalt.api}"]
    code, said = cluster.cli("wallet", "reclaim", STRANGER_ADDRESS, "--scan", "--fee-rate", 6, "--key", "small.key", *servers, timeout=120)
    cluster.log("reclaim", code=code, said=str(said)[:2000], account=stage.crowd.small.hex)
