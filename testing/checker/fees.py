"""What each request of the final chain must have paid, by the rules in docs/formats.md."""

from reader.encoding import key_bytes


def withdrawal_fee(params, price, backlog, script):
    step = params["backlog_per_doubling"]
    doublings, rest = divmod(max(0, backlog - params["free_backlog"]), step)
    rate = price * (step + rest) // step * 2**doublings
    return max(params["transfer_fee"], -(-rate * (17 + len(script)) // 1000))


def fees_by_block(run):
    """Yields each block with the fee of each of its requests, by id."""
    params, accounts, seq = run.genesis["params"], {account for account, _ in run.genesis["accounts"]}, 0
    for block in run.larkspur:
        accounts.update(block["credited"])
        fees, counted = {}, block["paid"] if block.get("mined") is None else block["mined"]
        while seq < len(run.queue) and run.queue[seq].height == block["height"]:
            fees[run.queue[seq].id] = withdrawal_fee(params, block["price"], seq - counted, run.queue[seq].output.script)
            seq += 1
        for request in block["others"]:
            accounts.add(request["account"])
            if request["kind"] == "advertise":
                is_own = block["producer"] in (key_bytes(request["account"]).hex(), request.get("replaces", {}).get("old"))
                fees[request["id"]] = 0 if is_own and request["place"] == 0 else params["account_fee"]
            elif request["kind"] in ("vote", "approve", "stamp", "revoke"):
                fees[request["id"]] = 0
            elif request["kind"] == "appoint":
                fees[request["id"]] = params["account_fee"] + params["transfer_fee"]
            elif request["kind"] == "watch":
                fees[request["id"]] = max(request["fee"], params["transfer_fee"])
            else:
                payee = request["transfer"]["to"] if "transfer" in request else request["account"]
                fees[request["id"]] = params["transfer_fee"] + (payee not in accounts) * params["account_fee"]
                accounts.add(payee)
        yield block, fees
