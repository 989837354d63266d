"""A forward names each payment for the account whose address it paid, takes the stated charge, and costs the reserve nothing."""

from evidence import CONNECTOR
from formats import forward_entries
from reader.basalt import Outpoint
from reader.encoding import account_name
from reader.op_returns import Commitment, ForwardMemo


def entries_of(forward):
    """The account and the amount that the memo names for each input after the connector, by outpoint."""
    entries = (entry for output in forward.outputs[2:] for entry in forward_entries(output.script))
    return {each.spends: entry for each, entry in zip(forward.inputs[1:], entries)}


def forwards_are_exact(run):
    """Of every forward that Basalt ever accepted. Only the lab's own clients say which account and limit their addresses have."""
    asked = {Outpoint.parse(line["output"]): line for line in run.recorded("deposit") if "max_fee" in line}
    commitments = filter(None, (Commitment.of(payout.tx) for payout in run.payouts.values()))
    posted = {commitment.deposit_fee for commitment in [run.commitments[0], *commitments]}
    for txid, tx in run.forwards.items():
        if flaw := judge_shape(run, tx):
            yield flaw, txid
            continue
        entries, signers = entries_of(tx), {each.spends: run.signers_of(tx, each) for each in tx.inputs}
        charges = {coin: run.coin(coin).sats - sats for coin, (_, sats) in entries.items()}
        fair = {-(-(run.miners_fee(tx) + fee) // len(entries)) + run.genesis["params"]["account_fee"] for fee in posted}
        if len(set(charges.values())) > 1 or not fair.issuperset(charges.values()):
            yield "wrong charge", f"{txid} charges {set(charges.values())} sat"
        memo = ForwardMemo.parse(tx.outputs[2].script)
        for coin, named in zip(entries, memo.payments if memo else []):
            script = signers[coin].deposit_script(account_name(named.account), named.max_fee, named.customer)
            if (memo.epoch, named.paid, script) != (signers[coin].epoch, run.coin(coin).sats, run.coin(coin).script):
                yield "misnamed payment", f"{txid}: {named}"
        for coin in entries.keys() & asked.keys():
            account, max_fee = asked[coin]["account"], asked[coin]["max_fee"]
            if run.coin(coin).script != signers[coin].deposit_script(account, max_fee):
                yield "not the account's address", str(asked[coin])
            if entries[coin][0] != account:
                yield "named for another account", f"{txid}: {asked[coin]}"
            if charges[coin] > max_fee:
                yield "charged above its limit", f"{txid} takes {charges[coin]} sat: {asked[coin]}"
    mined = [tx for txid, tx in run.forwards.items() if txid in run.mined_at]
    return f"{len(run.forwards)} forwards, of which {len(mined)} were mined with {sum(len(tx.inputs) - 1 for tx in mined)} deposits"


def judge_shape(run, tx):
    connector, deposits = run.coin(tx.inputs[0].spends), [each.spends for each in tx.inputs[1:]]
    if not run.owner(tx.inputs[0].spends) or connector.sats != CONNECTOR or any(run.owner(coin) or not run.coin(coin) for coin in deposits):
        return "a forward spends more of the vault than a connector"
    if len(tx.outputs) != 3 or tx.outputs[0].script != connector.script or tx.outputs[1] != connector:
        return "a forward does not pay its own set"
    entries = forward_entries(tx.outputs[2].script)
    if len(entries) != len(deposits):
        return "a forward leaves a deposit out"
    if sum(sats for _, sats in entries) > tx.outputs[0].sats:
        return "a forward names more than it brings"
    return None
