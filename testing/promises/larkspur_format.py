"""Larkspur's requests and blocks, in versions 1 to 3 of the chain. It is written from docs/api.md and docs/formats.md."""

from types import SimpleNamespace

from encoding import Reader, le, tagged, unhex

ACTIONS = ["transfer", "withdraw", "advertise", "cancel", "vote", "approve", "stamp"]
HEADER_BYTES = {1: 152, 2: 156, 3: 156}


def digest(tag, data):
    return tagged("larkspur/" + tag, data)


def is_saved(status):
    return bool(status) and status["state"] in ("saved", "pending", "paid") and not status["provisional"]


def request_id(account, nonce, action, reference):
    plain = digest("payment-id", unhex(account) + le(nonce, 8) + action)
    return digest("reference", plain + le(len(reference), 4) + reference.encode()) if reference else plain


def read_request(reader):
    request = SimpleNamespace(account=reader.hex(32), nonce=reader.int(8), amount=0, max_fee=0)
    start = reader.tell()
    request.kind = ACTIONS[reader.int(1)]
    if request.kind == "transfer":
        request.to, request.amount = reader.hex(32), reader.int(8)
    elif request.kind == "withdraw":
        request.script, request.amount = reader.read(reader.int(4))[1:].hex(), reader.int(8)
    elif request.kind == "advertise":
        reader.read(96 * reader.int(1))
    elif request.kind == "vote":
        request.keep = reader.int(4)
        reader.read(40)
    elif request.kind == "approve":
        request.change = (reader.int(4), reader.int(1), reader.hex(32))
        reader.read(68)
    elif request.kind == "stamp":
        reader.read(8)
    action = reader.since(start)
    if request.kind == "withdraw":
        request.max_fee = reader.int(8)
    reference = reader.read(reader.int(4)).decode()
    request.id = request_id(request.account, request.nonce, action, reference).hex()
    request.signature = reader.hex(64)
    return request


def read_header(reader, version):
    raw = reader.read(HEADER_BYTES[version])
    reader.read(64)  # The signature.
    fields = Reader(raw)
    return SimpleNamespace(
        hash=digest("header", raw).hex(),
        parent=fields.hex(32),
        height=fields.int(8),
        slot=fields.int(8),
        rig=fields.int(4),
        producer=fields.hex(32),
        basalt_height=fields.int(4),
        withdrawals=fields.int(8),
        price=fields.int(8),
        paid=fields.int(8),
        holder=fields.int(4) if version >= 2 else None,
        fees=fields.int(8),
        body=fields.hex(32),
    )


def read_credit(reader):
    number = reader.int(8)
    reader.read(32)  # The hash of the credit before.
    account, amount, outpoint, height = reader.hex(32), reader.int(8), reader.read(reader.int(4)), reader.int(4)
    reader.read(reader.int(4))  # The hash of its Basalt block.
    return SimpleNamespace(number=number, account=account, amount=amount, txid=outpoint[:32][::-1].hex(), basalt_height=height)


def read_block(text, version):
    raw = unhex(text)
    reader = Reader(raw)
    block = read_header(reader, version)
    block.intact = digest("body", raw[reader.tell() :]).hex() == block.body
    block.credits = reader.each(read_credit)
    block.requests = reader.each(read_request)
    block.orphans = reader.each(lambda reader: read_header(reader, version))
    block.undone = []
    if reader.int(1):
        block.undone = reader.each(read_credit)
        if reader.int(1):
            read_credit(reader)  # The newest one that is kept.
    block.unread = len(raw) - reader.tell()
    return block
