"""Promise 2: every input that the vault ever signed carries both quorums, and goes where the policy allows."""

from collections import Counter
from functools import cache
from typing import NamedTuple

from evidence import Evidence
from reader import taproot
from reader.addresses import Leaf
from reader.basalt import Transaction
from reader.op_returns import Commitment

from .committees import sets_in_a_part
from .payments import least_apparent_depth, tip_at

WAYS = ("key path", "one-key leaf", "two-key leaf", "normal leaf", "emergency leaf")
SMALL_ALLOWANCE = 2_500


class Signed(NamedTuple):
    """How an input was spent, the leaf whose thresholds apply, and the keys of all who signed it."""

    way: str
    policy: Leaf
    keys: frozenset


def both_layers(run):
    ways = Counter()
    for tx in run.vault_spends:
        spent = [run.coin(each.spends) for each in tx.inputs]
        own = [coin for coin in spent if coin and (tx.txid not in run.forwards or coin.script in run.signer_sets)]
        if None in spent or len({coin.script for coin in own}) > 1:
            yield "mixes addresses", tx.txid
            continue
        signers = run.signer_sets[own[0].script]
        sets = [run.signers_of(tx, each) for each in tx.inputs]
        for index, signed in enumerate(who_signed(tx, spent, sets)):
            for reason, details in judge_input(tx, index, sets[index], signed):
                yield reason, f"input {index} of {tx.txid}: {details}"
            ways[signed and signed.way] += 1
        yield from judge_destination(run, tx, signers)
    by_way = ", ".join(f"{ways[way]} by the {way}" for way in WAYS)
    return f"{ways.total()} inputs of {len(run.vault_spends)} transactions: {by_way}"


def who_signed(tx, spent, sets):
    """For each input a `Signed`, or None if its witness is no way to spend from the address that its one of `sets` must have."""
    sighash, checkers = taproot.sighasher(tx, spent), {signers.epoch: cache(signers.commits_to) for signers in sets}
    for index, (each, signers) in enumerate(zip(tx.inputs, sets)):
        output_key, commits_to = spent[index].script[2:], checkers[signers.epoch]
        if len(each.witness) == 1:
            way, policy, signatures, digest = "key path", signers.normal, each.witness, sighash(index)
            checks = [(output_key, signers.tree.key_path)]
        elif len(each.witness) > 2 and commits_to(*each.witness[-2:], output_key):
            script, signatures = each.witness[-2], each.witness[-3::-1]
            (way, policy, checks), digest = read_leaf(signers, script), sighash(index, taproot.leaf_hash(script))
        else:
            yield None
            continue
        valid = (keys for (key, keys), signature in zip(checks, signatures) if taproot.verifies(key, signature, digest))
        yield Signed(way, policy, frozenset().union(*valid)) if len(checks) == len(signatures) else None


def read_leaf(signers, script):
    """The way, the policy, and each key that the script checks, with the signers who stand behind that key."""
    for way, leaf in (("normal leaf", signers.normal), ("emergency leaf", signers.emergency)):
        if script == leaf.script:
            return way, leaf, [(key, [key]) for key in [*signers.devices, *dict(signers.members)]]
    keys = [script[at + 1 : at + 33] for at in range(0, len(script), 34)]
    return WAYS[len(keys)], signers.normal, [(key, signers.tree.signers[key]) for key in keys]


def judge_input(tx, index, signers, signed):
    if signed is None:
        yield "not a leaf of the vault", f"epoch {signers.epoch}"
        return
    leaf = signed.policy
    devices = len(signed.keys.intersection(signers.devices))
    weight = sum(weight for key, weight in signers.members if key in signed.keys)
    if devices < leaf.devices_needed:
        yield "too few devices", f"{devices} of {leaf.devices_needed}"
    if weight < leaf.weight_needed:
        yield "too little weight", f"{weight} of {leaf.weight_needed}"
    if leaf.not_before and not (leaf.not_before <= tx.lock_time < 500_000_000 and tx.inputs[index].sequence != 0xFFFFFFFF):
        yield "before the deadline", f"lock time {tx.lock_time}, deadline {leaf.not_before}"


def posts_a_price(run, tx):
    """Whether it posts a price that has halved or has risen by more than 2/5, or replaces a payout that did."""
    baton = tx.inputs[0].spends
    standing = Commitment.of(run.transactions[baton.txid]) if baton.txid in run.payouts else run.commitments[0]
    commitments = (Commitment.of(payout.tx) for payout in run.payouts.values() if payout.tx.inputs[0].spends == baton and not payout.payments)
    old = standing.price if standing else 0
    return any(5 * commitment.price > 7 * old or commitment.price <= min(old - 1, old // 2) for commitment in commitments if commitment)


def posts_new_rules(run: Evidence, tx: Transaction) -> bool:
    """Whether it posts the rules that an amendment has brought by the block on which it relies, and the payout before it came too early to."""
    said, before = Commitment.of(tx), Commitment.of(run.transactions[tx.inputs[0].spends.txid])
    heights = range(before.height + 1 if before else 1, said.height + 1) if said else range(0)
    return any(height in heights and rules == said.rules for height, rules in run.amendments.rules.items())


def settles_a_block(run, tx, signers):
    """Whether it is by the emergency leaf, and relies on a later block than the payout before it. That ends locks on a seal which cannot be decided.

    The block must be deep, and no withdrawal may wait up to it. Only a block of the final chain shows that, and any other is judged as a lost one.
    """
    baton, witness = tx.inputs[0].spends, tx.inputs[0].witness
    before = Commitment.of(run.transactions[baton.txid]) if baton.txid in run.payouts else None
    own = Commitment.of(tx)
    if not (len(witness) > 2 and witness[-2] == signers.emergency.script and own and own.height > (before.height if before else 0)):
        return False
    is_waiting = any(withdrawal.height <= own.height for withdrawal in run.queue[run.payouts[tx.txid].end :])
    is_shallow = tx.txid in run.accepted_ms and tip_at(run, run.accepted_ms[tx.txid]) - own.height + 1 < least_apparent_depth(run)
    return run.larkspur_hash(own.height) != own.hash or not (is_waiting or is_shallow)


def priced_vbytes(tx, signers):
    """A fee is set before anyone signs, and the witness of a script may turn out smaller."""
    return tx.vbytes + sum(16 * len(signers.members) if len(each.witness) > 4 else 1 for each in tx.inputs)


def allowance(run, tx):
    """The vB that a payout may pay for beyond its own: a quarter of a cluster for each block since its baton was mined."""
    baton, cluster = tx.inputs[0].spends, run.genesis["params"]["max_cluster_size"]
    if run.undone or baton.txid not in run.mined_at or tx.txid not in run.accepted_ms:
        return cluster
    blocks = run.basalt_tip(run.accepted_ms[tx.txid]) - run.mined_at[baton.txid]
    return max(SMALL_ALLOWANCE, cluster * min(blocks, 4) // 4)


def judge_destination(run, tx, signers):
    in_office = {line["epoch"] for line in run.committees}
    if run.accepted_ms.get(tx.txid, 0) > run.end_ms:
        # The winners of the last election may have taken office since the lab asked.
        in_office |= {line["epoch"] for report in run.recorded("committees") for line in report["committees"]}
    to = run.signer_sets.get(tx.outputs[0].script)
    if to is None or to.epoch not in in_office or to.epoch < signers.epoch:
        yield "not to a set that took office", tx.txid
    elif tx.txid in run.forwards or run.is_consolidation(tx):
        return
    elif tx.txid not in run.payouts and (len(tx.outputs) > 1 or to.epoch == signers.epoch):
        yield "not a sweep", f"{tx.txid} has no baton, and does more or less than move coins to a later epoch"
    elif tx.txid in run.payouts and not run.payouts[tx.txid].payments and to is signers and len(tx.inputs) == 1:
        lists_a_part = (said := Commitment.of(tx)) and len(said.skipped()) == sets_in_a_part(run)
        posts_news = posts_a_price(run, tx) or posts_new_rules(run, tx)
        if not lists_a_part and not posts_news and not settles_a_block(run, tx, signers) and not any(coin in run.beside_batons for coin in tx.coins()):
            yield "a payout for nothing", f"{tx.txid} neither pays, hands over, gathers, funds a sweep, makes a connector, settles a block nor posts a new price or new rules"
    if tx.txid not in run.payouts:
        return
    if run.miners_fee(tx) > run.highest_rate * (priced_vbytes(tx, signers) + allowance(run, tx)):
        yield "above every band", f"{tx.txid} pays {run.miners_fee(tx)} sat for {tx.vbytes} vB"
