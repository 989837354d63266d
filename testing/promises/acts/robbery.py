"""Acts in which a thief has the keys of both layers. Nothing can stop that, but users and operators must be told."""

import json
import time
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from types import SimpleNamespace
from typing import Any

from basalt_format import policy_leaf, sighash, signer_set, spend
from encoding import unhex
from reader.addresses import reclaim_leaf
from reader.basalt import Outpoint
from reader.taproot import LEAF_VERSION, branch, leaf_hash, output_key
from stage import STRANGER, Stage, until

from .deposits import give_out


def control_block(signers: SimpleNamespace, reclaim: bytes | None) -> bytes:
    """That of the normal leaf, at the set's own address or at the deposit address with that leaf."""
    derived = signer_set(signers)
    control: bytes = derived.control_block(derived.normal)
    if not reclaim:
        return control
    _, parity = output_key(derived.tree.internal_key, branch(derived.merkle_root, leaf_hash(reclaim)))
    return bytes([LEAF_VERSION | parity]) + control[1:] + leaf_hash(reclaim)


def steal(stage: Stage, epoch: int, outpoint: Outpoint, coin: tuple[int, str], reclaim: bytes | None = None) -> str:
    cluster, told = stage.cluster, next(each for each in stage.sets() if each["epoch"] == epoch)
    signers = SimpleNamespace(**{**told, "members": [(member["key"], member["weight"]) for member in told["members"]]})
    # Deriving the tree takes seconds, for which it would hold up the clients' threads.
    with ProcessPoolExecutor(1, get_context("spawn")) as pool:
        control = pool.submit(control_block, signers, reclaim).result()
    leaf, outs = policy_leaf(signers, False), [(coin[0] // 2, STRANGER)]
    digest = sighash(outpoint, coin, outs, leaf, 0)
    signatures = [cluster.by_key[key].key.sign(digest) for key in signers.devices + [key for key, _ in signers.members]]
    theft = spend(outpoint, outs, [*signatures[::-1], leaf, control])
    if not (txid := cluster.rpc("sendrawtransaction", theft, 0)):
        raise RuntimeError(f"Basalt refused the theft: {cluster.rpc('testmempoolaccept', [theft], 0)}")
    return str(txid)


def stolen_deposit(stage: Stage) -> None:
    """A set's keys take a payment that waits at a deposit address, because its limit is too low for a forward."""
    cluster, key, sats, limit = stage.cluster, stage.unused_guests.pop(), 500_000, 256
    [(_, offer)] = until(30, lambda: give_out(stage, cluster.followers[0], [key], max_fee=limit))
    txid = cluster.pay((sats, offer["script"]))
    stage.mine(pause=1)
    theft = steal(stage, offer["epoch"], Outpoint(txid, 0), (sats, offer["script"]), reclaim_leaf(unhex(key.hex), limit))
    stage.mine(7, pause=0.5)

    def is_over(entry: dict[str, Any]) -> bool:
        """An older set's entry waits for a sighting of the theft."""
        is_buried = entry["state"] == "lost" and entry["confirmations"] >= 6
        return bool(entry["final"] or (is_buried and json.loads((cluster.out / "genesis.json").read_text())["version"] >= 6))

    until(30, lambda: any(map(is_over, cluster.get(cluster.followers[0], f"/deposits/{txid}") or [])))
    cluster.log("stolen", txid=txid, theft=theft)
    stage.deposit_thefts.append(theft)
    stage.crowd.unforwarded.append(txid)
    for node in cluster.nodes:
        cluster.call(node, f"/deposits/{txid}", timeout=5)


def robbery(stage: Stage) -> None:
    """A set's keys take a coin that the reserve covers, and then the baton. It ends the network, so it follows the end of the record."""
    cluster = stage.cluster

    def holder() -> tuple[int, str]:
        return next((each["epoch"], each["script"]) for each in stage.ask("/vault")["addresses"] if each["role"] == "current")

    def audit(after: str, theft: str) -> None:
        servers = ["--node", cluster.followers[0].url, "--basalt", f"127.0.0.1:{cluster.basalt.api}"]
        cluster.command("audit_finds_thefts", "audit", "--genesis", "genesis.json", *servers, timeout=300, after=after, theft=theft)

    cluster.control("pause")
    epoch, script = holder()
    theft = steal(stage, epoch, Outpoint(cluster.pay((500_000, script)), 0), (500_000, script))
    stage.mine(pause=2)
    audit("the theft of a small coin", theft)

    (epoch, script), baton = holder(), Outpoint.parse(stage.ask("/vault")["baton"])
    theft = steal(stage, epoch, baton, (round(cluster.rpc("gettxout", *baton, False)["value"] * 10**8), script))
    stage.mine(6, pause=0.2)
    until(20, lambda: all(status.get("sync_state") == "halted" for status in stage.statuses(cluster.nodes)))
    time.sleep(1)
    for node, status in zip(cluster.nodes, stage.statuses(cluster.nodes), strict=True):
        cluster.log("after_the_robbery", node=node.name, state=status.get("sync_state"), alarms=status.get("alarms", []))
    audit("the theft of the baton", theft)
