"""Basalt's transactions and the vault's scripts. It is written from docs/formats.md and BIPs 327, 340 and 341.

An outpoint is (txid, vout), and an output is (value, script). A signer set has `epoch`, `devices`, `deadline`, and `members` as (key, weight).
"""

from types import SimpleNamespace

from coincurve import PublicKey, PublicKeyXOnly

from encoding import Reader, compact, le, sha, sized, tagged, unhex

SEATS, THRESHOLD, EMERGENCY_THRESHOLD = 15, 11, 8
CONNECTOR_SATS = 330
SEQUENCE = le(0xFFFFFFFD, 4)


def read_input(reader):
    outpoint = (reader.read(32)[::-1].hex(), reader.int(4))
    reader.blob()  # The script.
    reader.read(4)  # The sequence.
    return outpoint


def read_tx(reader):
    version, start = reader.read(4), reader.tell()
    count = reader.count()
    segwit = count == 0
    if segwit:
        reader.read(1)
        start, count = reader.tell(), reader.count()
    ins = [read_input(reader) for _ in range(count)]
    outs = [(reader.int(8), reader.blob().hex()) for _ in range(reader.count())]
    core = reader.since(start)
    witnesses = [[reader.blob() for _ in range(reader.count())] if segwit else [] for _ in ins]
    txid = sha(sha(version + core + reader.read(4)))[::-1].hex()
    return SimpleNamespace(txid=txid, ins=ins, outs=outs, witnesses=witnesses)


def read_block(text):
    reader = Reader(unhex(text)[80:])
    return [read_tx(reader) for _ in range(reader.count())]


def output_bytes(output):
    return le(output[0], 8) + sized(unhex(output[1]))


def outpoint_bytes(outpoint):
    return unhex(outpoint[0])[::-1] + le(outpoint[1], 4)


def spend(outpoint, outs, witness, lock=0):
    """A transaction with one input."""
    body = b"\1" + outpoint_bytes(outpoint) + b"\0" + SEQUENCE + compact(len(outs)) + b"".join(map(output_bytes, outs))
    return (le(2, 4) + b"\0\1" + body + compact(len(witness)) + b"".join(map(sized, witness)) + le(lock, 4)).hex()


def sighash(outpoint, coin, outs, leaf, lock):
    """What the signers of `leaf` sign for a transaction that `spend` makes."""
    parts = [outpoint_bytes(outpoint), le(coin[0], 8), sized(unhex(coin[1])), SEQUENCE, b"".join(map(output_bytes, outs))]
    common = b"\0\0" + le(2, 4) + le(lock, 4) + b"".join(map(sha, parts)) + b"\2" + le(0, 4)
    return tagged("TapSighash", common + leaf_hash(leaf) + b"\0" + b"\xff" * 4)


def op_return(script, tag):
    """A reader of what follows `tag` in an OP_RETURN script, or None."""
    data = unhex(script)
    if len(data) <= 2 or data[0] != 0x6A:
        return None
    data = data[{76: 3, 77: 4, 78: 6}.get(data[1], 2) :]
    return Reader(data[len(tag) :]) if data.startswith(tag) else None


def commitment_of(tx):
    """A reader of a payout's commitment, or None."""
    return op_return(tx.outs[1][1], b"LKB") if len(tx.outs) > 1 else None


def leaf_hash(script):
    return tagged("TapLeaf", b"\xc0" + sized(script))


def branch(a, b):
    return tagged("TapBranch", min(a, b) + max(a, b))


def push(key):
    return b"\x20" + unhex(key)


def number(n):
    return bytes([0x50 + n if n else 0]) if n <= 16 else sized(le(n, n.bit_length() // 8 + 1))


def weight_of(members):
    return sum(weight for _, weight in members)


def needed(signers, emergency=False):
    """The devices and the weight that a spend takes."""
    total = weight_of(signers.members)
    return (EMERGENCY_THRESHOLD, total // 3 + 1) if emergency else (THRESHOLD, total // 2 + 1)


def taproot(internal, root):
    key = PublicKeyXOnly(unhex(internal))
    key.tweak_add(tagged("TapTweak", unhex(internal) + root))
    return "5120" + key.format().hex()


def aggregate(keys):
    """BIP 327's `KeyAgg` of distinct keys, in which the second has the coefficient 1."""
    keys = [b"\2" + unhex(key) for key in keys]
    all_keys = tagged("KeyAgg list", b"".join(keys))
    points = [PublicKey(key).multiply(tagged("KeyAgg coefficient", all_keys + key)) for key in keys]
    points[1:2] = map(PublicKey, keys[1:2])
    return PublicKey.combine_keys(points).format()[1:].hex()


def policy_leaf(signers, emergency):
    """The normal or the emergency leaf."""
    devices, weight = needed(signers, emergency)
    script = number(signers.deadline) + b"\xb1" + number(signers.epoch) + b"\x6d" if emergency else b""
    for seat, key in enumerate(signers.devices):
        script += push(key) + (b"\xba" if seat else b"\xac")
    script += number(devices) + b"\xa2\x69\0"
    for key, own_weight in signers.members:
        script += b"\x7c" + push(key) + b"\xac\x63" + number(own_weight) + b"\x93\x68"
    return script + number(weight) + b"\xa2"


def reclaim_leaf(account, max_fee):
    return b"\x08" + le(max_fee, 8) + unhex("7502f003b275") + push(account) + b"\xac"
