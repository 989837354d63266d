"""Pays and follows a withdrawal with nothing but the client that openapi-python-client has written to `generated`."""

import json
import os
import struct
import time

from generated import Client, models
from generated.api.node import status
from generated.api.requests import request, submit

from exchange import RECIPIENT, bech32, digest, read_key

client = Client(os.environ["LARKSPUR_NODE"], timeout=120)
seen = "0-0"


def call(route, *arguments, **named):
    global seen
    while isinstance((answer := route.sync_detailed(*arguments, client=client, larkspur_seen=seen, **named)).parsed, models.Error):
        assert answer.parsed.retryable, answer.parsed
        time.sleep(0.1)
    seen = answer.headers["Larkspur-Seen"]
    return answer.parsed


def pay(reference, action, signed_action, max_fee):
    secret, node = read_key("wallet.key"), call(status)
    last_height = node.tip.height + 100_000
    request_id = digest(b"named-id", secret.xonly() + signed_action + struct.pack("<I", len(reference)) + reference.encode())
    terms = bytes.fromhex(node.genesis) + request_id + struct.pack("<QQ", max_fee, last_height)
    signed = models.SignedRequest(
        account=account_of(secret),
        reference=reference,
        last_height=last_height,
        action=action,
        signature=secret.schnorr_sign(digest(b"named-request", terms)).serialize().hex(),
    )
    assert call(submit, body=signed).id == request_id.hex()
    return request_id.hex()


def account_of(secret):
    return bech32.bech32_encode(bech32.Encoding.BECH32M, "lark", bech32.convertbits(secret.xonly(), 8, 5))


def events():
    """The generator writes no reader for a stream, but it has a model for each event."""
    while True:
        with client.get_httpx_client().stream("GET", "/v1/events", params={"cursor": "0-0-0"}) as stream:
            for data in (json.loads(line[5:]) for line in stream.iter_lines() if line.startswith("data:")):
                yield getattr(models, f"{data['event'].title()}Event").from_dict(data)
        time.sleep(0.1)


payee = read_key("rig-1.key")
transfer = models.TransferAction(models.TransferActionTransfer(to=account_of(payee), amount=7))
transferred = pay("order-1", transfer, b"\0" + payee.xonly() + struct.pack("<Q", 7), 0)
withdraw = models.WithdrawAction(models.WithdrawActionWithdraw(script=RECIPIENT.hex(), amount=50_000, max_fee=100_000))
script = struct.pack("<IB", len(RECIPIENT) + 1, len(RECIPIENT)) + RECIPIENT
withdrawn = pay("order-2", withdraw, b"\1" + script + struct.pack("<Q", 50_000), 100_000)

confirmed = next(it for it in events() if isinstance(it, models.ConfirmedEvent))
assert (confirmed.id, confirmed.withdrawal.reference, confirmed.withdrawal.amount) == (withdrawn, "order-2", 50_000), confirmed
paid = call(request, withdrawn)
assert (paid.state, paid.withdrawal.payment.txid) == (models.State.PAID, confirmed.withdrawal.payment.txid), paid
while call(request, transferred).state != models.State.SAVED:
    time.sleep(0.1)
