"""Signs thefts with the real keys, by the normal and the emergency leaf, and asks whether Basalt would accept them."""

import time
from types import SimpleNamespace

from basalt_format import SEATS, needed, policy_leaf, read_block, sighash, spend, weight_of
from reader.taproot import branch, leaf_hash
from stage import STRANGER

COIN_SATS = 10**6


def find_target(stage):
    """A set that has spent by a leaf, which revealed the hashes that a control block of the two policy leaves needs."""
    sets = {each["script"]: each for each in stage.sets()}
    txs = [tx for block in stage.cluster.basalt_blocks() for tx in read_block(block)]
    scripts = {(tx.txid, vout): script for tx in txs for vout, (_, script) in enumerate(tx.outs)}
    for tx in reversed(txs):
        script, witness = scripts.get(tx.ins[0]), tx.witnesses[0]
        if script not in sets or len(witness) <= 3:
            continue
        leaf, control = witness[-2:]
        path = [control[start : start + 32] for start in range(33, len(control), 32)]
        two_key_leaves = path[-2]
        if len(witness) == 4:  # It used one of those leaves, so their root is on its own way up.
            two_key_leaves = leaf_hash(leaf)
            for sibling in path[:-2]:
                two_key_leaves = branch(two_key_leaves, sibling)
        members = [(member["key"], member["weight"]) for member in sets[script]["members"]]
        return SimpleNamespace(**{**sets[script], "members": members}, head=control[:33], tail=two_key_leaves + path[-1])
    return None


def try_thefts(stage):
    """Basalt must refuse all but those with both quorums. That it accepts those shows that the others fail for no other reason."""
    cluster = stage.cluster
    target = stage.theft_target = stage.theft_target or find_target(stage)
    if not target:
        return
    cluster.control("pause")
    time.sleep(0.2)
    coin, outs, tip = (cluster.pay((COIN_SATS, target.script)), 0), [(900_000, STRANGER)], cluster.rpc("getblockcount")
    member_keys = [key for key, _ in target.members]
    for emergency in (False, True):
        threshold, weight = needed(target, emergency)
        enough = next(count for count in range(21) if weight_of(target.members[:count]) >= weight)
        leaf, lock = policy_leaf(target, emergency), min(tip, target.deadline) if emergency else 0
        control = target.head + leaf_hash(policy_leaf(target, not emergency)) + target.tail
        digest = sighash(coin, (COIN_SATS, target.script), outs, leaf, lock)
        for devices, members in ((SEATS, 0), (SEATS, enough - 1), (0, 1), (0, 20), (threshold - 1, 20), (threshold, enough)):
            signers = target.devices[:devices] + member_keys[:members]
            signatures = [cluster.by_key[key].key.sign(digest) if key in signers else b"" for key in target.devices + member_keys]
            verdict = cluster.rpc("testmempoolaccept", [spend(coin, outs, [*signatures[::-1], leaf, control], lock)], 0)[0]
            lawful = (devices, members) == (threshold, enough) and (not emergency or tip >= target.deadline)
            attempt = dict(devices=devices, members=members, emergency=emergency, height=tip, deadline=target.deadline)
            cluster.log("attempt", **attempt, lawful=lawful, allowed=verdict["allowed"], reason=verdict.get("reject-reason"))
