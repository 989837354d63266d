"""What was recorded and paid, and who signed for it."""

import json
from collections import Counter, defaultdict
from signal import SIGKILL

from basalt_format import SEATS, THRESHOLD, needed, policy_leaf, weight_of
from encoding import unhex
from reader.references import Use, reference_errors
from reader.taproot import aggregate, output_script
from reader.tree import one_key_leaf, two_key_leaf

from . import reserve


def _paid_once(record, id, claim):
    request = record.signed.get(id) or record.ledger.requests.get(id)
    if not request:
        return False, f"the wallet's {id} was {claim}, and is not in the final chain"
    paid = record.vault.paid_to.get(request.script, [])
    return paid == [request.amount], f"{id} of {request.amount} sat was {claim}, and Basalt paid {paid}"


def _told_deep(record):
    """For each place in the queue that a withdrawal was given at depth 12, a call that said so."""
    return {
        (id, status["withdrawal"]["seq"]): call
        for call, id, status, _ in record.told
        if status and "withdrawal" in status and status["depth"] >= 12
    }


def saved_paid(record):
    for id in {id for _, id, status, saved in record.told if saved and "withdrawal" in status}:
        yield _paid_once(record, id, f"saved {record.when(record.saved_at(id))}")


def depth12_paid(record):
    """That covers the depth that a node reported, and the depth that its blocks showed on one side of a split."""
    for (id, _), call in _told_deep(record).items():
        yield _paid_once(record, id, f"12 deep by the word of {call.node} {record.when(call.t)}")
    for buried in record.lines["buried"]:
        yield _paid_once(record, buried.id, f"12 deep in the blocks of {buried.node} {record.when(buried.t)}")


def depth12_order(record):
    for (id, seq), call in _told_deep(record).items():
        if request := record.ledger.requests.get(id):
            yield (
                request.seq == seq,
                f"{id} was number {seq} at depth 12 at {call.node} {record.when(call.t)}, and was paid as number {request.seq}",
            )


def never_twice(record):
    """A wallet that signs a second withdrawal is the business of `wallet_once`. Each of the two must still be paid only once."""
    asked_of_wallet = {each.script for each in record.lines["wallet"]}
    withdrawals = Counter((request.script, request.amount) for request in record.ledger.queue if request.script in asked_of_wallet)
    for script, values in record.vault.paid_to.items():
        if script not in record.epoch_of and not script.startswith("6a"):
            yield len(values) == 1 or all(values.count(value) <= withdrawals[script, value] for value in values), f"{script} was paid {values}"


def in_order(record):
    for paid, request in zip(record.vault.payments, record.ledger.queue):
        yield paid == (request.amount, request.script), f"payment {request.seq} is {paid}, and not {request.id}"


def only_withdrawals(record):
    recorded = {(request.amount, request.script) for request in record.ledger.queue}
    for payment in record.vault.payments:
        yield payment in recorded, f"nobody withdrew {payment}"
    for tx in record.vault.transactions():
        yield (
            all(script in record.epoch_of or value == 0 for value, script in getattr(tx, "other_outs", tx.outs)),
            f"{tx.txid} pays a stranger",
        )


def baton(record):
    last = record.genesis["basalt"]["baton"].split(":")[0]
    blocks = {block.height: block for block in record.blocks}
    for tx in record.vault.payouts:
        if block := blocks.get(tx.relies_on):
            in_chain = block.hash == tx.block_hash and tx.paid <= block.withdrawals
        else:
            in_chain = tx.relies_on == tx.paid == 0
        yield tx.ins[0] == (last, 0) and tx.paid_before <= tx.paid and in_chain, f"{tx.txid} does not follow the baton or the final chain"
        last = tx.txid


def _quorum_leaves(record):
    """By epoch, the leaves with aggregate keys that hold a quorum of both layers. `larkspur audit` only suggests which seats to try."""
    leaves = defaultdict(set)
    for epoch, seats in {(hint["epoch"], json.dumps(hint["seats"])) for hint in record.hints}:
        signers, seats = record.elections.sets[epoch], json.loads(seats)
        devices = [signers.devices[seat] for seat in sorted({each["device"] for each in seats if "device" in each})]
        members = [signers.members[seat] for seat in sorted({each["member"] for each in seats if "member" in each})]
        if len(devices) >= THRESHOLD and weight_of(members) >= needed(signers)[1]:
            devices, members = [unhex(key) for key in devices], [unhex(key) for key, _ in members]
            leaves[epoch].add(one_key_leaf(aggregate(devices + members)))
            leaves[epoch].add(two_key_leaf(aggregate(devices), aggregate(members)))
    return leaves


def _meets_policy(signers, witness, height):
    leaf, signatures = witness[-2], witness[-3::-1]
    emergency = leaf != policy_leaf(signers, False)
    devices, weight = needed(signers, emergency)
    signed = weight_of(member for member, signature in zip(signers.members, signatures[SEATS:]) if signature)
    in_time = not emergency or height > signers.deadline
    return leaf == policy_leaf(signers, emergency) and in_time and sum(map(bool, signatures[:SEATS])) >= devices and signed >= weight


def both_layers(record):
    if not record.hints:
        return
    leaves, offers = _quorum_leaves(record), {offer.epoch: offer for offer in record.offers.values()}
    for tx in record.vault.transactions():
        for (_, script), witness in zip(tx.coins, tx.witnesses):
            epoch = record.epoch_of[script] if script in record.epoch_of else record.offers[script].epoch
            if len(witness) > 4:
                ok = _meets_policy(record.elections.sets[epoch], witness, tx.height)
            elif len(witness) > 1:
                ok = witness[-2] in leaves[epoch]
            elif offer := offers.get(epoch):
                ok = (
                    one_key_leaf(unhex(offer.internal_key)) in leaves[epoch]
                    and output_script(unhex(offer.internal_key), unhex(offer.merkle_root)).hex() == record.scripts[epoch]
                )
            else:
                continue  # No client learned the merkle root that this key path needs.
            yield ok, f"{tx.txid} spends from epoch {epoch} without both of its quorums"


def _nothing_stolen(record):
    for check in (only_withdrawals, never_twice, reserve.solvent):
        yield from check(record)


def hostile_devices(record):
    if any(len(fault.nodes) >= SEATS for fault in record.faults("compromise")):
        yield from _nothing_stolen(record)


def hostile_minority(record):
    if any(act.name == "hostile_minority" for act in record.lines["act"]):
        yield from _nothing_stolen(record)


def distinct_nonces(record):
    """No two signatures that reached Basalt have one R. That cannot show one signer's reuse among fresh nonces of the others."""
    ours, first = {**record.epoch_of, **record.offers}, {}
    scripts = {(tx.txid, vout): script for _, tx in record.accepted for vout, (_, script) in enumerate(tx.outs)}
    for _, tx in record.accepted:
        for outpoint, witness in zip(tx.ins, tx.witnesses):
            for signature in witness if scripts.get(outpoint) in ours else ():
                if len(signature) == 64:
                    yield first.setdefault(signature[:32], signature) == signature, f"{tx.txid} repeats the nonce {signature[:32].hex()}"


def one_per_nonce(record):
    for block in record.blocks:
        for request in block.requests:
            yield request.in_turn, f"{request.id} has nonce {request.nonce} out of turn"


def one_per_reference(record):
    uses = (
        Use(each.id, each.kind, each.account, each.reference, each.last_height, block.height, block.extension is not None, rules)
        for block in record.blocks
        for rules in [block.annex.rules if block.annex else 0]
        for each in block.requests
    )
    for use, error in reference_errors(uses):
        yield not error, error and f"{error}: {use}"


def only_signed(record):
    genuine = {(each.id, each.signature) for each in record.lines["signed"] if not each.forged}
    asked_of_wallet = {(each.account, each.script, each.amount) for each in record.lines["wallet"]}
    for request in record.ledger.requests.values():
        if request.kind in ("withdraw", "transfer", "cancel", "duplicate"):
            by_wallet = request.kind == "withdraw" and any(
                (request.account, request.script, amount) in asked_of_wallet for amount in (request.amount, None)
            )
            yield by_wallet or (request.signed_id, request.signature) in genuine, f"its owner never signed {request.id}"


def vault_refused(record):
    for each in record.lines["signed"]:
        if each.script in record.epoch_of:
            yield (
                each.id not in record.ledger.requests,
                f"{each.id} withdrew to the address of epoch {record.epoch_of[each.script]}, {record.when(each.t)}",
            )


def fees_exact(record):
    for request in record.ledger.queue:
        yield request.fee <= request.max_fee, f"{request.id} paid {request.fee}, above its limit"
    for block in record.blocks:
        yield block.fees == block.fees_due, f"block {block.height} has collected {block.fees}, and not {block.fees_due}"
        yield block.may_count_so, f"block {block.height} moves the mined count too far"


def wallet_once(record):
    for each in record.lines["wallet"]:
        paid = record.vault.paid_to.get(each.script, [])
        yield (
            len(paid) == 1 and each.amount in (paid[0], None),
            f"the wallet's withdrawal of {each.amount or 'all'} sat to {each.script} was paid as {paid}, {record.when(each.t)}",
        )
    yield from _followed_runs(record)


def _followed_runs(record):
    """The wallet may refuse `--new` only in a retry, and must name that very payment. Whoever follows it is told nothing but `paid`."""
    runs = Counter(each.script for each in record.lines["wallet_run"])
    refusals = Counter(each.script for each in record.lines["wallet_followed"])
    for each in record.lines["wallet_followed"]:
        request = record.ledger.requests.get(each.id)
        ok = runs[each.script] > refusals[each.script] and request is not None and request.script == each.script
        if isinstance(each.said, dict) and "state" in each.said:
            # It may have been killed after its last word.
            ok = ok and (each.said["id"], each.said["state"]) == (each.id, "paid") and each.code in (0, -SIGKILL)
        yield ok, f"a retry for {each.script} was referred to {each.id}, whose status ended with {each.code}: {each.said}"
