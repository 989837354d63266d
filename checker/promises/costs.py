"""What users and the reserve can be made to pay: the bounds on posted prices and on dust in docs/signing-policy.md."""

from basalt import Outpoint
from formats import Mark

# A signer's estimate is from its last look at Basalt.
ESTIMATE_AGE_MS = 5_000
DEPOSIT_VBYTES = 60


def market_rates(run, since_ms, until_ms):
    """In sat/vB, each that a signer may have gone by between those times."""
    changes = [line for line in run.logged("market_rate") if line["ms"] <= until_ms]
    earlier = sum(line["ms"] < since_ms - ESTIMATE_AGE_MS for line in changes)
    return [line["sat_per_vb"] for line in changes[max(earlier - 1, 0) :]]


def fee_rate(run, tx):
    return (sum(run.coin(each.spends).sats for each in tx.inputs) - sum(output.sats for output in tx.outputs)) / tx.vbytes


def posted_prices_are_fair(run):
    """A signer's estimate is at least the market fee rate, and at most the payout's own. The margin is from 1 to 2."""
    params, judged = run.genesis["params"], 0
    for txid, payout in run.payouts.items():
        mark = Mark.of(payout.tx)
        if mark is None or txid not in run.accepted_ms:
            continue
        judged += 1
        if mark.deposit_fee != max(params["account_fee"], -(-mark.price * DEPOSIT_VBYTES // 1000)):
            yield "wrong deposit fee", f"{txid}: {mark}"
        # It was signed after the block that it relies on was made.
        since_ms = run.larkspur[mark.height - 1]["produced_ms"] if mark.height and run.larkspur_hash(mark.height) == mark.hash else 0
        markets = market_rates(run, since_ms, run.accepted_ms[txid])
        least = 3 * min(1000 * min(markets), params["fee_cap"]) // 4
        most = 2 * (1250 * max(*markets, fee_rate(run, payout.tx)) + 1000)
        if not least <= mark.price <= most:
            yield "an unfair price", f"{txid} posts {mark.price} sat/kvB, with the market at {markets} sat/vB"
    return f"{judged} posted prices"


def dust_stays_within_its_budget(run):
    subsidies = {}
    for txid, payout in run.payouts.items():
        tx = payout.tx
        own = {Outpoint(txid, vout): output for vout, output in enumerate(tx.outputs) if vout > 1 and vout not in payout.payments}
        left, to = run.owner(tx.inputs[0].spends), run.owner(Outpoint(txid, 0))
        sats = sum(output.sats for output in own.values())
        if sats > (0 if to is left else run.genesis["params"]["dust_budget"]):
            yield "beyond the dust budget", f"{txid} sends {sats} sat to other addresses of the vault"
        elif left and any(run.owner(coin) and run.owner(coin).epoch > left.epoch for coin in own):
            yield "a subsidy for an address that is not left behind", txid
        subsidies.update(own)

    carried = 0
    for tx in run.vault_spends:
        if tx.txid in run.payouts or tx.txid not in run.accepted_ms:
            continue
        # A sweep that replaces a stuck one pays more than the market, which does not make its coins dust.
        ms = run.accepted_ms[tx.txid]
        rate = min(fee_rate(run, tx), *market_rates(run, ms, ms))
        losses = [rate * (41 + sum(map(len, each.witness)) / 4) - run.coin(each.spends).sats for each in tx.inputs]
        lost = sum(loss for loss in losses if loss > 0)
        covered = sum(subsidies[each.spends].sats for each in tx.inputs if each.spends in subsidies)
        carried += sum(loss > 0 for loss in losses)
        if lost > covered:
            yield "dust without a subsidy", f"{tx.txid} loses {lost:.0f} sat on dust, and spends {covered} sat of subsidies"
    return f"{len(subsidies)} subsidies signed, and {carried} inputs of dust"
