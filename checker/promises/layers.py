"""Promise 2: every input that the vault ever signed carries both quorums, and goes where the policy allows."""

import taproot
from formats import Mark


def both_layers(run):
    inputs = emergencies = 0
    for tx in run.vault_spends:
        spent = [run.coin(each.spends) for each in tx.inputs]
        if None in spent or len({coin.script for coin in spent}) > 1:
            yield "mixes addresses", tx.txid
            continue
        signers, sighash = run.signer_sets[spent[0].script], taproot.sighasher(tx, spent)
        for index, each in enumerate(tx.inputs):
            for reason, details in judge_input(tx, index, signers, sighash):
                yield reason, f"input {index} of {tx.txid}: {details}"
            inputs += 1
            emergencies += signers.emergency.script in each.witness
        yield from judge_destination(run, tx, signers, spent)
    return f"{inputs} inputs of {len(run.vault_spends)} transactions, {emergencies} by the emergency leaf"


def judge_input(tx, index, signers, sighash):
    """`signers` was recomputed from Larkspur's blocks, and its address from its two leaves. So a witness that shows one of
    those leaves with its control block is what the spent output commits to, and nothing else is."""
    witness = tx.inputs[index].witness
    leaves = [leaf for leaf in (signers.normal, signers.emergency) if witness[-2:] == (leaf.script, signers.control_block(leaf))]
    if not leaves or len(witness) != len(signers.devices) + len(signers.members) + 2:
        yield "not a leaf of the vault", f"epoch {signers.epoch}"
        return
    leaf, signatures = leaves[0], witness[-3::-1]
    digest = sighash(index, leaf.hash)

    def signed(seats, signatures):
        return sum(weight for (key, weight), each in zip(seats, signatures) if taproot.verifies(key, each, digest))

    devices = signed([(key, 1) for key in signers.devices], signatures)
    weight = signed(signers.members, signatures[len(signers.devices) :])
    if devices < leaf.devices_needed:
        yield "too few devices", f"{devices} of {leaf.devices_needed}"
    if weight < leaf.weight_needed:
        yield "too little weight", f"{weight} of {leaf.weight_needed}"
    if leaf.not_before and not (leaf.not_before <= tx.lock_time < 500_000_000 and tx.inputs[index].sequence != 0xFFFFFFFF):
        yield "before the deadline", f"lock time {tx.lock_time}, deadline {leaf.not_before}"


def posts_a_price(run, tx):
    """Whether it changes its parent's price, or replaces a payout that did."""
    baton = tx.inputs[0].spends
    standing = Mark.of(run.transactions[baton.txid]) if baton.txid in run.payouts else run.marks[0]
    marks = (Mark.of(payout.tx) for payout in run.payouts.values() if payout.tx.inputs[0].spends == baton and not payout.payments)
    return any(mark and standing and mark.price != standing.price for mark in marks)


def judge_destination(run, tx, signers, spent):
    in_office = {line["epoch"] for line in run.committees}
    to = run.signer_sets.get(tx.outputs[0].script)
    if to is None or to.epoch not in in_office or to.epoch < signers.epoch:
        yield "not to a set that took office", tx.txid
    elif tx.txid not in run.payouts and (len(tx.outputs) > 1 or to.epoch == signers.epoch):
        yield "not a sweep", f"{tx.txid} has no baton, and does more or less than move coins to a later epoch"
    elif tx.txid in run.payouts and not run.payouts[tx.txid].payments and to is signers and len(tx.inputs) == 1:
        if not posts_a_price(run, tx):
            yield "a payout for nothing", f"{tx.txid} neither pays, hands over, gathers nor posts a new price"
    fee = sum(coin.sats for coin in spent) - sum(output.sats for output in tx.outputs)
    # The cap is in sat/kvB. A fee is set before anyone signs, for a witness that may turn out smaller.
    priced_for = tx.vbytes + len(tx.inputs) * 16 * len(signers.members)
    if 1000 * fee > run.genesis["params"]["fee_cap"] * priced_for:
        yield "above the fee cap", f"{tx.txid} pays {fee} sat for {tx.vbytes} vB"
