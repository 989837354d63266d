"""Deposits, from their addresses to their credits."""

import bisect
import math
from collections import Counter

from basalt_format import CONNECTOR_SATS, commitment_of
from encoding import key_of, unhex
from reader.addresses import deposit_script, reclaim_leaf
from reader.op_returns import in_proportion
from reader.taproot import output_script
from stage import STRANGER


def _credits_due(record):
    vault, due = record.vault, Counter()
    payout_heights = [payout.height for payout in vault.payouts]
    posting = [payout.height for payout in vault.payouts if commitment_of(payout).rules]
    second_rules_after = -1 if record.genesis["version"] >= 5 else min(posting, default=math.inf)
    posting = [payout.height for payout in vault.payouts if (commitment_of(payout).rules or 0) >= 4]
    fourth_rules_after = -1 if record.genesis["version"] >= 7 else min(posting, default=math.inf)
    for tx in (tx for tx in vault.txs.values() if tx.memo or tx.wrapped_memo):
        if tx.from_vault and tx.forward_memo:
            due.update((tx.txid, account, amount) for account, amount in tx.memo)
            continue
        is_exact = tx.from_vault or (len(tx.outs) == 3 and tuple(tx.outs[1]) == (CONNECTOR_SATS, tx.outs[0][1]))
        for rank, (value, script) in enumerate(sorted((out for out in tx.outs if out[1] in record.epoch_of), reverse=True)):
            height = max(tx.height, vault.named.get(script, 0))
            earlier = bisect.bisect_left(payout_heights, height)
            posted = vault.payouts[earlier - 1].deposit_fee if earlier else record.params.opening_deposit_fee
            fee, amounts, is_lenient = 0 if tx.from_vault else posted, Counter(), height > second_rules_after and not is_exact
            for account, amount in tx.memo + (tx.wrapped_memo if is_lenient else []):
                amounts[account] += amount
            if is_lenient and len(amounts) == 1:
                amounts = dict.fromkeys(amounts, value)
            elif rank == 0 and amounts.total() > value and is_lenient and height > fourth_rules_after:
                amounts = in_proportion(amounts, value)
            elif rank > 0 or amounts.total() > value:
                continue
            due.update((tx.txid, account, amount - fee) for account, amount in amounts.items() if amount > fee)
    return due


def credits_exact(record):
    credits, txs = record.ledger.credits, record.vault.txs
    due, given = _credits_due(record), Counter((credit.txid, credit.account, credit.amount) for credit in credits if credit.amount)
    for entry in due | given:
        yield due[entry] == given[entry], f"{entry} was due {due[entry]} times, and credited {given[entry]} times"
    for credit in credits:
        yield (
            credit.txid in txs and txs[credit.txid].height <= credit.block.basalt_height,
            f"credit {credit.number} is above its block's Basalt height",
        )
    for credit in (credit for credit in credits if credit.payment and credit.payment.epoch is not None and credit.txid in txs):
        tx, payment = txs[credit.txid], credit.payment
        value, script = dict(zip(tx.ins, tx.coins)).get(tuple(payment.outpoint), (0, ""))
        offer = record.offers.get(script)
        asked = offer and (value, offer.epoch, key_of(offer.account), offer.max_fee, getattr(offer, "customer", None))
        yield (
            asked == (payment.paid, payment.epoch, credit.account, payment.max_fee, payment.customer),
            f"credit {credit.number} names {payment}, which paid {asked}",
        )
    first_reached = {entry.height: entry.ms / 1000 for entry in reversed(record.basalt_log) if entry.event == "connected"}
    for block in record.blocks:
        if block.credits:  # A producer may be a second late with its slot.
            yield (
                first_reached.get(block.basalt_height + 5, math.inf) <= record.time_of(block) + 1,
                f"block {block.height} credits before six confirmations",
            )


def forwarded(record):
    forwards = {outpoint for tx in record.vault.forwards for outpoint in tx.ins}
    for deposit in record.lines["deposit"]:
        if deposit.via == "address" and deposit.good and deposit.txid in record.vault.txs:
            payment = f"{deposit.amount} sat in {deposit.txid}, to the address of epoch {deposit.epoch} from {deposit.node}"
            outpoint = (deposit.txid, getattr(deposit, "vout", 0))
            yield outpoint in forwards, f"{payment}, paid {record.when(deposit.t)}, were never forwarded"


def forward_fees(record):
    for tx in record.vault.forwards:
        yield (
            len(tx.memo) == len(tx.ins) - 1 and tx.outs[0][0] >= sum(amount for _, amount in tx.memo),
            f"forward {tx.txid} names more than it brings",
        )
        for (value, script), (account, amount) in zip(tx.coins[1:], tx.memo):
            offer = record.offers[script]
            yield (
                account == key_of(offer.account) and value - amount <= offer.max_fee,
                f"forward {tx.txid} overcharges or misnames a payment of {value} sat",
            )


def deposit_address(record):
    for (path, script), offer in {(call.path, call.reply["script"]): call.reply for call in record.replies(".*/deposit-address")}.items():
        account, key, root = key_of(path.split("/")[2]), unhex(offer["internal_key"]), unhex(offer["merkle_root"])
        own = deposit_script(key, root, reclaim_leaf(unhex(account), offer["max_fee"]))
        yield (
            output_script(key, root).hex() == record.scripts.get(offer["epoch"]) and own.hex() == script,
            f"{script} is not the account's own",
        )


def deposit_answers(record):
    credits = record.ledger.undone + record.ledger.credits
    newest = {(credit.txid, credit.account): credit.amount for credit in credits}
    ever = {(credit.txid, credit.account, credit.amount) for credit in credits}
    for call in record.replies("/deposits.*"):
        for entry in (entry for entry in call.reply if entry["final"] or entry["state"] == "saved"):
            key = (entry.get("spent_by", entry["txid"]), key_of(entry["account"]) if "account" in entry else None)
            amount = entry.get("amount", 0)
            # An older set's forward adds up an account's payments in one credit.
            credited = (*key, amount) in ever or ("spent_by" in entry and 0 < amount <= newest.get(key, 0))
            yield credited if entry["state"] == "saved" else key not in newest, f"{call.node} said {entry} {record.when(call.t)}"


def _later_answers(record, is_claim):
    """Each answer about a transaction, `not_found` too, with the first entry for it that `is_claim`, and the time of that."""
    calls = [call for call in record.lines["call"] if call.path.startswith("/deposits/") and call.status in (200, 404)]
    first = {}
    for call in calls:
        for entry in call.reply if call.status == 200 else []:
            if is_claim(entry):
                first.setdefault(call.path, (entry, call.t))
    for call in calls:
        if call.path in first:
            claim, said = first[call.path]
            entries = call.reply if call.status == 200 else []
            yield call, next((entry for entry in entries if entry["vout"] == claim["vout"]), None), claim, said


def stays_final(record):
    """Once any node has called a deposit saved, it stays so. Once it is final, no call that begins later is told anything else."""
    saved = ("state", "account", "amount", "repaid", "spent_by")
    final = (*saved, "final", "customer", "paid", "epoch", "max_fee")
    for is_claim, fields in ((lambda entry: entry["state"] == "saved", saved), (lambda entry: entry["final"], final)):
        for call, entry, claim, said in _later_answers(record, is_claim):
            if said < call.t0:
                ok = entry and all(entry.get(field) == claim.get(field) for field in fields)
                yield ok, ok or f"{call.node} said {entry} {call.t0 - said:.2f} s after {claim} was said, {record.when(call.t0)}"


def knows_payments(record):
    """A node that has come back does not deny a payment which was known to be mined at its deposit address, and which no reorg undid."""
    return _no_denied_payments(record, lambda call: call.born - 2)


def payments_stay_known(record):
    """Nor does any node, in a call that begins after the first report that is not provisional. There is no allowance."""
    return _no_denied_payments(record, lambda call: call.t0)


def _no_denied_payments(record, known_by):
    for call, entry, claim, said in _later_answers(
        record, lambda entry: entry["state"] in ("received", "not_forwarded", "saved") and not entry.get("provisional")
    ):
        if said < known_by(call) and not record.unmined[claim["txid"]]:
            yield (
                entry,
                entry
                or f"{call.node}, up for {call.t0 - call.born:.0f} s, did not know {claim['txid']}, which was {claim['state']} {call.t0 - said:.0f} s before, {record.when(call.t0)}",
            )


def reclaims(record):
    for attempt, leap in zip(record.lines["reclaim"], record.lines["leap"]):
        for deposit in record.lines["deposit"]:
            if deposit.account == attempt.account and deposit.t < leap.t and deposit.txid in record.vault.txs:
                tx = record.vault.spender.get((deposit.txid, 0))
                yield (
                    tx and (tx.from_vault or tx.outs[0][1] == STRANGER),
                    f"{deposit.amount} sat in {deposit.txid} were not reclaimed: {attempt.said}",
                )
