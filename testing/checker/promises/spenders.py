"""A key pays from another key's account only while it is appointed, and within its daily limit."""

from collections.abc import Generator

from evidence import Evidence
from fees import fees_by_block
from reader.spenders import Spenders


def spenders_keep_their_limits(run: Evidence) -> Generator[tuple[str, str], None, str]:
    spenders, count = Spenders(), 0
    amounts = {each.id: each.output.sats for each in run.queue}
    for block, fees in fees_by_block(run):
        withdrawals = [each for each in block["references"] if each["kind"] == "withdraw" and "spender" in each]
        for request in sorted(block["others"] + withdrawals, key=lambda each: each["place"]):
            error = None
            if "spender" in request:
                cost = request.get("transfer", {}).get("amount", amounts.get(request["id"], 0)) + fees[request["id"]]
                error, count = spenders.spend(request["account"], request["spender"], block["slot"], cost), count + 1
                if "last_height" not in request or "appointment" in request:
                    error = "not for a spender to sign"
            elif "appointment" in request:
                error = spenders.appoint(request["account"], **request["appointment"])
            if error:
                yield error, str(request)
    return f"{count} requests of {len(spenders.limits)} spenders"
