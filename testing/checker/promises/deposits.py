"""Each depositor is credited in full, and only for money that is buried at the baton's address. The baton goes there first."""

import math
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Generator
from dataclasses import dataclass, field, replace
from functools import partial

from evidence import Evidence
from formats import deposits_in
from reader.basalt import Outpoint
from reader.blocks import FIRST_RULES
from reader.op_returns import ForwardMemo
from reader.op_returns import Commitment

from .forwards import entries_of

CONFIRMATIONS = 6
CREDITS_A_BLOCK = 500


@dataclass
class Credit:
    account: str
    sats: int
    late: bool
    output: tuple
    height: float = math.inf  # Of the Basalt block from which its money is at the baton's address.
    stops: list = field(default_factory=list)  # Each script that its money came to on the way, after the height at which it did.


def read_at(run, signers, height):
    """The height of a deposit's block, or of the payout that names its address if that is later."""
    if signers.epoch > 0:
        moves = ((payout.tx, run.owner(Outpoint(payout.tx.txid, 0)), Commitment.of(payout.tx)) for payout in run.mined_payouts)
        naming = (tx for tx, to, said in moves if (to and to.epoch >= signers.epoch) or (said and signers.script in dict(said.skipped())))
        height = max(height, next((run.mined_at[tx.txid] for tx in naming), len(run.basalt)))
    return height


def deposit_fee(run, signers, height):
    """The fee in the newest commitment below that height."""
    return run.commitments[max(read_at(run, signers, height) - 1, 0)].deposit_fee


def rules_of_deposit(run, height, signers):
    """The version of the rules that genesis has, or that a payout below that height has posted."""
    posted = (rules for at, rules in run.rules_posted_at if at < read_at(run, signers, height))
    return max(posted, default=FIRST_RULES[run.genesis["version"]])


def must_mature(run: Evidence, txid: str, height: int) -> bool:
    """Whether the block at `height` credits nothing of that transaction yet, since it is a young coinbase under version 3 of the rules."""
    return run.third_rules_after < height < run.mature_at.get(txid, 0)


def follow_deposits(run):
    """Returns a credit for each account of each mined deposit, and by txid what each mined transaction adds to the depositors' due.

    A deposit that is not at the baton's address goes on with its coin, and loses nothing on the way.
    """
    home, waiting, credits, claimed = run.coin(run.first_baton).script, {}, [], {}
    for height, tx in ((height, tx) for height, block in enumerate(run.basalt) for tx in block.transactions):
        claimed[tx.txid] = 0
        if tx.txid in run.payouts:
            home = tx.outputs[0].script
        elif carried := [credit for each in tx.inputs for credit in waiting.pop(each.spends, (None, []))[1]]:
            waiting[tx.txid, 0] = tx.outputs[0].script, carried
            for credit in carried:
                credit.stops.append((height, tx.outputs[0].script))
        shares = deposits_in(tx, run.signer_sets, partial(rules_of_deposit, run, height))
        if tx.txid in run.forwards and ForwardMemo.parse(tx.outputs[-1].script):
            shares = [(0, account, sats) for account, sats in entries_of(tx).values()]
        for vout, account, sats in shares:
            script = tx.outputs[vout].script
            fee = 0 if any(run.owner(each.spends) for each in tx.inputs) else deposit_fee(run, run.signer_sets[script], height)
            credits.append(Credit(account, max(0, sats - fee), script != home, (tx.txid, vout), stops=[(height, script)]))
            claimed[tx.txid] += credits[-1].sats
            waiting.setdefault((tx.txid, vout), (script, []))[1].append(credits[-1])
        for coin in [coin for coin, (script, _) in waiting.items() if script == home and not must_mature(run, coin[0], height)]:
            for credit in waiting.pop(coin)[1]:
                credit.height = height
    return credits, claimed


def first_uncredited(buried, credits):
    """For each Larkspur block, the lowest Basalt height that may still have a credit waiting after it."""
    heights, done = sorted(credit.height for credit in credits) + [math.inf], 0
    for height in buried:
        done = min(done + CREDITS_A_BLOCK, bisect_right(heights, height))
        yield heights[done]


def credited_in_full_and_no_sooner(run):
    """A saved balance is that of a sealed block between the client's `Larkspur-Seen` and the answer's."""
    if run.halted:
        return "nothing, since Basalt has undone a credit"
    opening = dict(map(tuple, run.genesis["accounts"]))
    requests, named, incoming, credits = defaultdict(list), defaultdict(list), defaultdict(list), defaultdict(list)
    for line in run.recorded("request") + run.recorded("transfer") + run.recorded("advertisement") + run.recorded("filler"):
        if line["id"] in run.fees and "nonce" in line:
            requests[line["account"]].append(line)
        elif line["id"] in run.fees:
            named[line["account"]].append((run.heights[line["id"]], line["sats"] + run.fees[line["id"]]))
    for block in run.larkspur:
        for transfer in (request["transfer"] for request in block["others"] if "transfer" in request):
            incoming[transfer["to"]].append((block["height"], transfer["amount"]))
    everyones, _ = follow_deposits(run)
    for credit in everyones:
        credits[credit.account].append(credit)
    buried = [0] + [block["basalt_height"] for block in run.larkspur]
    waiting_from = list(first_uncredited(buried, everyones))

    answers, shown = [line for line in run.recorded("depositor") if line["seen"] and line["seen"][0] < len(buried)], {}
    # An answer from before a rewind rests on Basalt blocks that are gone. After it, an account keeps what it had been given.
    answers, (_, given) = [line for line in answers if line["demand"][0] >= run.rewound_at], run.credited_by(run.rewound_at)
    for line in answers:
        account = line["account"]
        spent = sum(each.get("sats", 0) + run.fees[each["id"]] for each in requests[account] if each["nonce"] < line["nonce"])
        credited = line["balance"] - opening.get(account, 0) + spent
        newest = min(buried[line["seen"][0]], run.basalt_tip(line["ms"]) - CONFIRMATIONS + 1)
        due = [credit for credit in credits[account] if credit.height < waiting_from[min(line["demand"][0], line["seen"][0])]]
        # No nonce says whether a named request has left the balance, so the sealed block that the answer is from does.
        moves, (first, last) = incoming[account] + [(height, -sats) for height, sats in named[account]], sorted([line["demand"][0], line["seen"][0]])
        moved = [sum(sats for height, sats in moves if height <= sealed) for sealed in range(first, last + 1)]
        least, most = min(moved), max(moved)
        owed = max(given[account], sum(credit.sats for credit in due))
        if credited - least < owed:
            yield "credited too little", f"{owed + least - credited} sat short: {line}"
        elif credited - most > max(given[account], sum(credit.sats for credit in credits[account] if credit.height <= newest)):
            yield "credited too much or too soon", f"{credited} sat, with Basalt buried to {newest}: {line}"
        shown.update({id(credit): credit.late for credit in due})
    return f"{len(answers)} balances, which show {len(shown)} credits, {sum(shown.values())} of them for late deposits"


def each_deposit_is_reported(run):
    """deposits.jsonl says what Larkspur credited. Each amount must be the one that Basalt gives, and not come too soon."""
    credits = follow_deposits(run)[0]
    due, by_account = {credit.output: credit for credit in credits}, {(credit.output, credit.account): credit for credit in credits}
    for txid, forward in run.forwards.items():
        for coin, (account, sats) in entries_of(forward).items():
            if shared := by_account.get(((txid, 0), account)):
                due[tuple(coin)] = replace(shared, sats=sats)
    *_, waiting_from = first_uncredited([0] + [block["basalt_height"] for block in run.larkspur], credits)
    for line in (line for line in run.deposits if line["output"] and line["credited"] is None and not run.halted):
        credit = due.get(tuple(Outpoint.parse(line["output"])))
        if credit and credit.sats and credit.height < waiting_from:
            yield "not credited", f"{line}, where Basalt gives {credit}"
    credited = [line for line in run.deposits if line["credited"] is not None and not run.halted]
    for line in credited:
        credit = due.get(tuple(Outpoint.parse(line["output"])))
        if credit is None or credit.sats != line["credited"]:
            yield "wrong credit", f"{line}, where Basalt gives {credit}"
        elif line["credited_basalt_height"] < credit.height + CONFIRMATIONS - 1:
            yield "credited too soon", f"{line}, with its money at the baton's address from {credit.height}"
    return f"{len(credited)} of {len(run.deposits)} deposits were credited"


def no_deposit_vanishes(run: Evidence) -> Generator[tuple[str, str], None, str]:
    """A depositor whose payment Basalt drops pays again. So in a finished run each is mined, unless it was taken back or still waits."""
    excused = {line["output"] for line in run.recorded("taken_back")} | {output for line in run.recorded("unmined") for output in line["outputs"]}
    outputs = {line["event"]: line["output"] for line in run.recorded("deposit") + run.deposits if line.get("output") and "event" in line}
    if any(line["finished"] for line in run.recorded("end")):
        for event, output in outputs.items():
            if Outpoint.parse(output).txid not in run.mined_at and output not in excused:
                yield "never mined", f"{output}, of event {event}"
    events = Counter(outputs.values())
    yield from (("one payment for two deposits", output) for output, count in events.items() if count > 1 and Outpoint.parse(output).txid in run.mined_at)
    # Paying again can give the very same transaction.
    for line in (line for line in run.recorded("dropped") if line["output"] not in events):
        if Outpoint.parse(line["output"]).txid in run.mined_at:
            yield "deposited twice", str(line)
    return f"{len(outputs)} deposits and top-ups, after {len(run.recorded('dropped'))} that Basalt dropped"


def baton_goes_first(run):
    """No address is swept to, or shown as the current one, until its handover is mined. From then on no older one is shown."""
    arrived, signed = {run.coin(run.first_baton).script: -math.inf}, {}
    for payout in run.mined_payouts:
        arrived.setdefault(payout.tx.outputs[0].script, run.mined_at[payout.tx.txid])
    for txid, payout in run.payouts.items():
        script = payout.tx.outputs[0].script
        signed[script] = min(signed.get(script, math.inf), run.accepted_ms.get(txid, math.inf))

    def is_early(script, ms):
        """The final chain does not show a handover that a reorg undid, but that was in a block after it was signed."""
        tip = run.basalt_tip(ms)
        since = run.basalt_tip(signed[script]) if signed.get(script, math.inf) <= ms else tip + 1
        return arrived.get(script, math.inf) > tip and not any(since < height <= tip for height in run.undone)

    sweeps = [tx for tx in run.vault_spends if tx.txid not in run.payouts and tx.txid not in run.forwards and tx.txid in run.accepted_ms]
    for tx in sweeps:
        if is_early(tx.outputs[0].script, run.accepted_ms[tx.txid]):
            yield "swept before the handover", tx.txid
    shown = run.recorded("address")
    for line in shown:
        script = bytes.fromhex(line["script"])
        left = min((height for height in arrived.values() if height > arrived.get(script, math.inf)), default=math.inf)
        if is_early(script, line["ms"]):
            yield "shown before the handover", str(line)
        elif left <= line["demand"][1] and left not in run.undone:
            yield "a retired address is shown", str(line)
    return f"{len(sweeps)} sweeps, and {len(shown)} current addresses at {len({line['script'] for line in shown})} epochs"
