"""After a deep reorg of Basalt, Larkspur undoes just the credits that it must. No account loses one, or gets one twice."""

from collections import Counter

from reader.basalt import Outpoint

from .deposits import CONFIRMATIONS, follow_deposits


def undone_credits_are_explained(run):
    log = []
    for block in run.larkspur:
        for credit in block.get("undone", []):
            height, newest = log.pop() if log else (0, None)
            if credit != newest:
                yield "not the newest credit", f"block {block['height']} undoes {credit}"
            elif not any(first <= height for first in run.deep_reorgs.values()):
                yield "undone without a deep reorg", f"block {block['height']} undoes {credit}"
            elif Outpoint.parse(credit["deposit"]).txid not in run.accepted_ms:
                yield "an invented credit", f"block {block['height']} undoes {credit}"
        log += [(block["basalt_height"], credit) for credit in block.get("credits", [])]
    if run.halted or not run.rewound_at:
        return "nothing, since the network did not recover from an undone credit"

    # What stands must be what Basalt's final chain gives. Only the newest credits may still be on their way.
    standing = Counter((credit["account"], credit["amount"], tuple(Outpoint.parse(credit["deposit"]))) for _, credit in log)
    earned = follow_deposits(run)[0]
    buried = [credit for credit in earned if credit.height <= run.larkspur[-1]["basalt_height"] - CONFIRMATIONS]
    for credit in standing - Counter((credit.account, credit.sats, credit.output) for credit in earned):
        yield "a credit that Basalt does not show", str(credit)
    for credit in Counter((credit.account, credit.sats, credit.output) for credit in buried) - standing:
        yield "a lost credit", str(credit)
    undone = sum(len(block.get("undone", [])) for block in run.larkspur)
    return f"{undone} were undone, and {sum(run.advances.values())} sat stay advanced to {len(run.advances)} accounts"
