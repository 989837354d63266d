"""Acts of mining pools."""

from basalt_format import read_block
from encoding import BTC, unhex
from reader.op_returns import memo_script
from stage import Stage, exercises, until

from .deposits import give_out, pay

MATURITY = 100


@exercises("seats_need_signers")
def silent_pools(stage: Stage) -> None:
    """Pools with a fifth of the hashrate mine on through a whole election without their signers, and then through one with them."""
    cluster, pools = stage.cluster, [stage.cluster.producers[rank] for rank in (1, 5)]
    for signs in (False, True):
        stage.at(-12)
        for node in pools:
            node.signs = signs
        cluster.restart(pools)
        stage.at(0)
        epoch = round(stage.ask("/status")["tip"]["height"] / cluster.part.epoch_blocks) + 1
        stage.needs(stage.mine_until(90, lambda epoch=epoch: stage.office()["epoch"] >= epoch, pause=2), "an election of those pools")
        cluster.log("pools", epoch=epoch, keys=[node.key.hex for node in pools], signs=signs)


@exercises("coinbases_wait")
def coinbases(stage: Stage) -> None:
    """One coinbase pays a deposit address and a memo. Another payment to that address is credited before it matures."""
    cluster, shop, pool = stage.cluster, stage.cluster.followers[0], stage.unused_guests.pop()
    offers = until(30, lambda: give_out(stage, shop, [pool]))
    offer, home = offers[0][1], next(each for each in stage.ask("/vault")["addresses"] if each["role"] == "current")
    outs = [(BTC, offer["script"]), (2 * BTC, home["script"]), (0, memo_script([(unhex(pool.hex), 2 * BTC)]).hex())]
    placed = cluster.control("coinbase", outputs=[{"value": value, "script_pubkey": script} for value, script in outs])
    stage.mine(pause=0.3)
    txid = read_block(cluster.rpc("getblock", cluster.rpc("getblockhash", placed["height"]), 0))[0].txid
    terms = {"account": pool.hex, "amount": BTC, "script": offer["script"], "epoch": offer["epoch"]}
    cluster.log("deposit", txid=txid, vout=placed["vout"], via="address", **terms, good=True, node=shop.name)

    def are_final(txid: str, count: int) -> bool:
        return sum(entry["final"] for entry in cluster.get(shop, f"/deposits/{txid}", timeout=5) or []) == count

    other = pay(stage, shop, offers, BTC // 2)
    stage.mine_until(30, lambda: are_final(other, 1), pause=0.5)
    entries = until(10, lambda: cluster.get(shop, f"/deposits/{txid}", timeout=5))
    delays = [entry["delay"] for entry in entries or []]
    cluster.log("coinbase", txid=txid, vout=placed["vout"], account=pool.hex, other=other, delays=delays)
    stage.mine(placed["height"] + MATURITY - cluster.rpc("getblockcount"), pause=0.15)
    stage.mine_until(60, lambda: are_final(txid, 2), pause=0.5)
