"""Acts that endanger deposit addresses, or the payments that wait at them."""

import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from urllib.request import urlopen

from basalt_format import commitment_of, read_block
from encoding import BTC, Key
from stage import exercises, stops_payments, until

from .basalt import bury, recover

# Peers send about 500 of either a second, so a wiped node has read both chains long before it has them all.
MANY_ADDRESSES, MANY_PAYMENTS = 8000, 20_000
WAVES = 4


@exercises("addresses_outlast_wipes")
@stops_payments
def rolling_wipe(stage):
    """A follower gives out 8,000 addresses. Every node is wiped, in four waves that each wait for `/readyz`. Nobody announces the payments."""
    cluster, shop = stage.cluster, stage.cluster.followers[0]
    # A set forwards for only three minutes here, unless Basalt mines no handover.
    cluster.control("pause")
    offers = give_out(stage, shop, [Key(f"{cluster.seed} customer {i}") for i in range(MANY_ADDRESSES)])
    cluster.log("given_out", count=len(offers))
    stage.needs(len(offers) > MANY_ADDRESSES / 2, f"thousands of sealed watches, and has {len(offers)}")
    wipe_in_waves(stage)
    pay(stage, shop, offers[:: -max(1, len(offers) // 100)], 500_000, check="addresses_outlast_wipes")
    stage.mine(4, pause=2)


@exercises("payments_outlast_wipes")
@stops_payments
def dusty_wipe(stage):
    """As `rolling_wipe`, but a stranger has made 20,000 tiny payments to one address, and four real ones wait for a cheaper market."""
    cluster, shop = stage.cluster, stage.cluster.followers[0]
    stage.drain_deposits()
    [(_, strangers)] = give_out(stage, shop, [Key(f"{cluster.seed} stranger")])
    for _ in range(MANY_PAYMENTS // 2000):
        cluster.pay(*[(330, strangers["script"])] * 2000)
    stage.mine(2, pause=1)
    cluster.control("pause")
    cluster.control("market_rate", sat_per_vb=60)
    stage.mine(pause=2)
    txid = pay(stage, shop, give_out(stage, shop, stage.crowd.savers[:4], max_fee=2**12), BTC, check="payments_outlast_wipes")
    stage.crowd.unforwarded.append(txid)
    stage.mine(pause=1)
    if not until(120, lambda: cluster.get(shop, f"/deposits/{txid}", timeout=30)):
        raise RuntimeError(f"{txid} was never reported")
    time.sleep(2)
    wipe_in_waves(stage)
    stage.needs(cluster.rpc("gettxout", txid, 0, True), "payments that still wait after the last wipe")
    cluster.control("market_rate", sat_per_vb=2)
    stage.mine(8, pause=2)


@exercises("forwarded_while_halted")
@stops_payments
def undone_handover(stage):
    """Basalt undoes a handover, and mines only the payments to that set's deposit addresses again. Some were credited, and some were waiting."""
    cluster, shop, savers = stage.cluster, stage.cluster.followers[0], stage.crowd.savers
    epoch = stage.baton_epoch()
    stage.mine_until(60, lambda: stage.baton_epoch() > epoch)
    epoch = stage.baton_epoch()
    handover, restarted = handover_height(stage, epoch), stage.devices(3)
    # Their limit can pay for a joint forward in a dear market.
    offers = give_out(stage, shop, savers[:8], epoch=epoch, max_fee=2**20)
    credited = pay(stage, shop, offers[:4], 3 * BTC)

    def is_final():
        entries = cluster.get(shop, f"/deposits/{credited}")
        return entries and all(entry["final"] for entry in entries)

    if not stage.mine_until(60, is_final):
        raise RuntimeError(f"{credited} was not final in time, so there is no credit to undo")
    stage.crowd.depositing = False
    cluster.control("pause")
    pay(stage, shop, offers[2:], BTC)
    stage.mine()
    cluster.control("market_rate", sat_per_vb=40)
    cluster.control("reorg", depth=cluster.rpc("getblockcount") - handover + 1)
    halted = until(20, lambda: all(status.get("sync_state") == "halted" for status in stage.statuses(cluster.nodes)))
    cluster.note("deep_halts", halted, "every node halts over the undone forward")
    time.sleep(1)
    cluster.log("halted")
    stage.mine(2, pause=1)
    cluster.restart(restarted)

    def is_forwarded():
        is_mined = (cluster.rpc("getrawtransaction", credited, 1) or {}).get("confirmations", 0) > 0
        return is_mined and not any(cluster.rpc("gettxout", credited, vout, False) for vout in range(4))

    cluster.note("forwarded_while_halted", stage.mine_until(60, is_forwarded, pause=2), f"halted signers forward the payments of {credited} again")
    bury(stage)
    # The payments are back, so the vault may need no top-up. Waiting to be asked for one would prolong the halt by over an epoch.
    recover(stage, first_steps=("top_up", "operator"))
    bury(stage)


def handover_height(stage, epoch):
    script = next(each["script"] for each in stage.sets() if each["epoch"] == epoch)
    blocks = enumerate(map(read_block, stage.cluster.basalt_blocks()))
    return next(height for height, block in blocks for tx in block if commitment_of(tx) and tx.outs[0][1] == script)


def wipe_in_waves(stage):
    cluster = stage.cluster
    for wave in range(WAVES):
        nodes = cluster.devices[wave::WAVES] + (cluster.followers + cluster.producers)[wave::WAVES]
        for do in ("kill", "wipe", "start"):
            cluster.fault(do, nodes)
        began = time.time()
        passed = until(180, lambda: all(map(passes_readyz, nodes)))
        if not cluster.note("resumes", passed, f"/readyz in wave {wave}, after {time.time() - began:.0f} s: {stage.explain(nodes)}"):
            return


def passes_readyz(node):
    try:
        with urlopen(node.operator_url + "/readyz", timeout=5):
            return True
    except OSError:
        return False


def give_out(stage, node, keys, **terms):
    """Each account with its address, once the node says that its watch is sealed."""

    def offer(key):
        return key, stage.cluster.get(node, f"/accounts/{key.text}/deposit-address", terms, timeout=5)

    def await_watch(given):
        key, reply = given
        path, same = f"/accounts/{key.text}/deposit-address", {name: reply[name] for name in ("epoch", "max_fee")}
        return until(10, lambda: (stage.cluster.get(node, path, same, timeout=5) or {}).get("copied"))

    with ThreadPoolExecutor(32) as pool:
        given = [(key, reply) for key, reply in pool.map(offer, keys) if reply]
        return [each for each, is_sealed in zip(given, pool.map(await_watch, given)) if is_sealed]


def pay(stage, node, offers, amount, check=None):
    """Pays them all in one transaction, which the clients follow and never announce. The `check` of that name looks for their credits."""
    cluster, outs = stage.cluster, [(amount, offer["script"]) for _, offer in offers]
    txid = cluster.pay(*outs) or stage.mine_until(20, lambda: cluster.pay(*outs))
    if not txid or not offers:
        raise RuntimeError(f"the faucet did not pay {len(offers)} addresses")
    for vout, (key, offer) in enumerate(offers):
        terms = dict(account=key.hex, amount=amount, script=offer["script"], epoch=offer["epoch"])
        cluster.log("deposit", txid=txid, vout=vout, via="address", **terms, good=True, node=node.name, check=check)
    stage.crowd.deposits.append(SimpleNamespace(txid=txid, via="address", offer=SimpleNamespace(copied=True), good=True, closed=False))
    return txid
