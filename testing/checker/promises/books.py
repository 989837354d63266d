"""Promise 4 and the balance sheet, from Basalt's own coins."""

from bisect import bisect_right
from collections import Counter
from functools import cache, partial
from itertools import pairwise

from evidence import CONNECTOR, FORWARDING_SETS, READING_MS
from fees import fees_by_block
from reader.basalt import Outpoint
from reader.mined import MinedCount
from reader.op_returns import Commitment

from .costs import dust_period, is_handover
from .deposits import CONFIRMATIONS, follow_deposits


def basalt_is_valid(run):
    _, wrong = run.replayed
    yield from wrong
    start = run.genesis["basalt"]
    if run.basalt[start["height"]].hash != start["block"]:
        yield "another chain", "it does not hold the block that Larkspur's genesis names"
    if run.owner(run.first_baton) is None:
        yield "another vault", "the first baton is not at the address that the first committee must have"
    for height, block in enumerate(run.larkspur, start=1):
        if block["height"] != height or block["parent"] != run.larkspur_hash(height - 1):
            yield "not a chain", f"Larkspur's block {height}"
    return f"{len(run.basalt)} blocks, {len(run.mined_at)} transactions"


def has_outstayed(run, outpoint):
    """Whether the dust budget has come twice since this was dust at an old address: with two buried handovers, or in four periods."""
    tip, epoch = len(run.basalt) - 1, run.owner(outpoint).epoch
    moves = (payout.tx for payout in run.mined_payouts if is_handover(run, payout.tx))
    handovers = [run.mined_at[tx.txid] for tx in moves if (to := run.owner(Outpoint(tx.txid, 0))) and to.epoch > epoch]
    is_connector = run.coin(outpoint).sats == CONNECTOR and (outpoint.txid in run.payouts or outpoint.txid in run.forwards or outpoint in run.first_connectors)
    retired = handovers[FORWARDING_SETS - 1 if is_connector else 0 :]
    if not retired:
        return False
    since = max(run.mature_at.get(outpoint.txid, run.mined_at[outpoint.txid]), retired[0])
    return sum(since < at <= tip - CONFIRMATIONS for at in handovers) >= 2 or tip > since + 4 * dust_period(run)


def is_dust_within_budget(run, is_small):
    """Whether one dust budget moves all the small coins that the run ever had, by the key path at 7/5 of its highest price."""
    coins = sum(is_small(coin) for coin in run.vault_coins if coin not in run.fee_outputs)
    return coins * 58 * 7 / 5 * max(each.price for each in run.commitments) / 1000 <= run.genesis["params"]["dust_budget"]


def nothing_stranded(run):
    if run.halted:
        return "nothing, since signing has stopped"
    unspent, _ = run.replayed
    home = run.owner(run.baton)
    # The most that the policy lets a sweep bid.
    rate = run.logged("market_rate")[-1]["sat_per_vb"] * 1.25 + 1

    def is_small(outpoint):
        return run.coin(outpoint).sats <= rate * run.owner(outpoint).largest_input_vbytes()

    dust, is_affordable = 0, is_dust_within_budget(run, is_small)
    # A coinbase cannot move before it matures, and a fee output may wait for each.
    young = {outpoint for outpoint in unspent if run.mature_at.get(outpoint.txid, 0) >= len(run.basalt)}
    may_wait = Counter(unspent[outpoint].script for outpoint in young)
    for outpoint, coin in unspent.items():
        owner = run.signer_sets.get(coin.script)
        if owner and owner is not home and outpoint not in young:
            dust += 1
            if outpoint in run.fee_outputs and may_wait[coin.script]:
                may_wait[coin.script] -= 1
            elif not is_small(outpoint) or (is_affordable and outpoint in run.vault_coins and has_outstayed(run, outpoint)):
                yield "left at an old address", f"{coin.sats} sat in {outpoint}, epoch {owner.epoch}"
    # The newest set may have taken office as the run stopped. The one before it has had an epoch.
    due = sorted({line["epoch"] for line in run.committees})[-2:-1]
    if home is None or (due and home.epoch < due[0]):
        yield "no handover", f"the baton {run.baton} has not followed the office"
    return f"the baton is at epoch {home and home.epoch}, and {dust} coins of dust are elsewhere"


def fees_are_exact(run):
    total, recorded, params = 0, 0, run.genesis["params"]
    mined = MinedCount(params["backlog_per_doubling"], params["max_tx_size"])
    for block, fees in fees_by_block(run):
        if not mined.follow(block.get("mined"), block["paid"], recorded, has_withdrawals=bool(block["withdrawals"])):
            yield "wrong mined count", f"block {block['height']} moves it too far, to {block.get('mined')}"
        elif block.get("mined") is not None and run.amendments.rules_of(block["height"]) < 4:
            yield "wrong mined count", f"block {block['height']} has one before version 4"
        recorded += len(block["withdrawals"])
        if block["fees"] != total + sum(fees.values()):
            yield "wrong total of fees", f"block {block['height']} adds {block['fees'] - total} sat, not {sum(fees.values())}"
        total = block["fees"]
    for line in run.withdrawals:
        if line["id"] in run.fees and line["fee"] != run.fees[line["id"]]:
            yield "wrong fee", f"{line['id']} paid {line['fee']} sat, not {run.fees[line['id']]}"
    return f"{total} sat from {len(run.fees)} requests"


def prices_follow_the_baton(run):
    """Each block repeats the price at its buried height, and each mined commitment adds up the fees that it has earned."""
    posted = {(commitment.price, commitment.paid) for payout in run.payouts.values() if (commitment := Commitment.of(payout.tx))}
    posted.add((run.commitments[0].price, 0))
    for block in run.larkspur:
        height, stated = block["basalt_height"], (block["price"], block["paid"])
        commitment = run.commitments[min(height, len(run.commitments) - 1)]
        # A block that was sealed before a reorg keeps the price that it saw.
        if stated != (commitment.price, commitment.paid) and not (height in run.undone and stated in posted):
            yield "wrong price", f"block {block['height']} has {stated}, and Basalt {commitment}"
    for commitment in filter(None, (Commitment.of(payout.tx) for payout in run.mined_payouts)):
        unpaid = run.queue[commitment.paid : commitment.paid + 1]
        whole = min([commitment.height, len(run.larkspur)] + [each.height - 1 for each in unpaid])
        rest = run.queue[bisect_right(run.queue, whole, key=lambda each: each.height) : commitment.paid]
        earned = (run.larkspur[whole - 1]["fees"] if whole else 0) + sum(run.fees[each.id] for each in rest)
        if commitment.fees != earned and run.larkspur_hash(commitment.height) == commitment.hash:
            yield "wrong total in a commitment", f"{commitment} has earned {earned} sat"
    return f"{len({block['price'] for block in run.larkspur})} prices in {len(run.larkspur)} blocks"


def offices_from(run, height, offset):
    """The scripts of the sets that took office, from `offset` places after the one that holds the baton at a Basalt height."""
    batons = ((run.mined_at[payout.tx.txid], run.owner(Outpoint(payout.tx.txid, 0))) for payout in run.mined_payouts)
    held = {0} | {owner.epoch for at, owner in batons if owner and at <= height}
    offices = sorted(held | {line["epoch"] for line in run.committees})
    epochs = offices[max(0, offices.index(max(held)) + offset) :]
    return {script for script, signers in run.signer_sets.items() if signers.epoch in epochs}


def loss_at(run, credits, tip):
    """What accounts had been given by the last rewind, less what their deposits with six confirmations come to.

    A deposit does not count while it waits at an address that no longer forwards, or while a reorg could put it back there.
    One that waits for the baton at a later office does.
    """
    buried, (_, left) = tip - CONFIRMATIONS + 1, run.credited_by(run.rewound_at)
    guarded = run.with_connectors(buried) | offices_from(run, buried, 1 - FORWARDING_SETS)
    guarded &= run.with_connectors(tip) | offices_from(run, tip, 1 - FORWARDING_SETS)
    # Winners that never took office can have a connector too.
    guarded &= offices_from(run, 0, 0)
    guarded |= offices_from(run, buried, 1)
    for credit in credits:
        stays = pairwise([*credit.stops, (credit.height, None)])
        waits_at = {script for (since, script), (until, _) in stays if since <= tip and since < credit.height and until > buried}
        if run.mined_at[credit.output[0]] <= buried and waits_at <= guarded:
            left[credit.account] -= credit.sats
    return sum((+left).values())


def old_batons(run):
    """The statements of the books at a baton that was spent in a block which the node had said it had read, or the client had seen."""
    spent_in = {payout.tx.inputs[0].spends: run.mined_at[payout.tx.txid] for payout in run.mined_payouts}
    statuses = {}
    for each in run.recorded("status"):
        statuses.setdefault(each["node"], []).append(each)
    for line in run.recorded("vault"):
        height = spent_in.get(Outpoint.parse(line["baton"]))
        if height is None or any(block["height"] == height for block in run.undone_since(line["sent_ms"])):
            continue
        own = (each["basalt_height"] or 0 for each in statuses.get(line["node"], []) if each["ms"] < line["sent_ms"])
        if height <= max([line.get("demand", [0, 0])[1], *own]):
            yield "the books are at an old baton", f"{line['node']} at {line['ms']} has {line['baton']}, which block {height} spent"


def books_balance(run):
    """After every block the vault holds all that it owes beside its fee outputs, and at the end the nodes say the same."""
    owed, earned = sum(sats for _, sats in run.genesis["accounts"]), 0
    credits, claimed = follow_deposits(run)
    held, deposits, spare = 0, len(credits), []
    for height, block in enumerate(run.basalt):
        for tx in block.transactions:
            held -= sum(run.coin(each.spends).sats for each in tx.inputs if run.owner(each.spends) and each.spends not in run.fee_outputs)
            held += sum(output.sats for output in tx.outputs if output.script in run.signer_sets)
            if tx.txid in run.payouts:
                held -= sum(run.fee_outputs.get(coin, 0) for coin in tx.coins())
                owed -= sum(output.sats for output in run.payouts[tx.txid].payments.values())
            owed += claimed[tx.txid]
        owed, earned = owed - (run.commitments[height].fees - earned), run.commitments[height].fees
        spare.append(held - owed)
        if held < owed and height >= run.genesis["basalt"]["height"] and not run.halted:
            yield "holds less than it owes", f"{held} sat against {owed} at Basalt's height {height}"

    advanced = sum(run.advances.values())
    if advanced and held < owed + advanced and not run.halted:
        yield "holds less than it owes", f"{held} sat against {owed + advanced}, advances included"

    loss = cache(partial(loss_at, run, credits))

    # A payout that was signed before the reorg stays valid, and may be mined whatever the vault holds.
    for txid in (payout.tx.txid for payout in run.mined_payouts if run.rewound_at):
        height = run.mined_at[txid]
        if run.accepted_ms.get(txid, 0) > max(run.deep_reorgs, default=0) + READING_MS and spare[height] < loss(height):
            yield "paid while the vault was short", f"{txid}, by {loss(height) - spare[height]} sat"

    yield from old_batons(run)
    compared = 0
    for line in run.recorded("vault"):
        payout = run.payouts.get(Outpoint.parse(line["baton"]).txid)
        if payout and payout.end == len(run.queue) and line["deposits"] == deposits and not run.halted:
            compared += 1
            # A later payout that pays nobody, such as a handover, can still collect the fees of other requests.
            commitment = payout.tx.txid in run.mined_at and Commitment.of(payout.tx)
            owed_then = owed + earned - (commitment.fees if commitment else earned)
            # The node may not have read the newest blocks yet.
            tips = range(run.basalt_tip(line["ms"] - READING_MS), run.basalt_tip(line["ms"]) + 1)
            if line["owed"] - owed_then not in map(loss, tips):
                yield "a node's books differ", f"{line['node']} owes {line['owed']} sat, and the chains say {owed_then} and the loss"
    return f"{held} sat held for {owed + advanced} owed, after {deposits} deposits; {compared} final statements of nodes agree"
