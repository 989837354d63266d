"""BIP 340 and 341, as far as a script-path spend needs them."""

import struct

from coincurve import PublicKey, PublicKeyXOnly

from basalt import prefixed, sha256

LEAF_VERSION = 0xC0
# BIP 341's point with no known logarithm.
UNSPENDABLE = bytes.fromhex("50929b74c1a04954b78b4b6035e97a5e078a5a0f28ec96d547bfee9ace803ac0")


def tagged(tag, message):
    prefix = sha256(tag.encode())
    return sha256(prefix + prefix + message)


def leaf_hash(script):
    return tagged("TapLeaf", bytes([LEAF_VERSION]) + prefixed(script))


def add(key, scalar):
    """`key + scalar·G`, as its x and the parity of its y."""
    point = PublicKey(b"\2" + key).add(scalar).format()
    return point[1:], point[0] & 1


def output_key(internal, left, right):
    root = tagged("TapBranch", b"".join(sorted([left, right])))
    return add(internal, tagged("TapTweak", internal + root))


def verifies(key, signature, digest):
    # A 65th byte would choose another sighash, and so leave part of the transaction open to change.
    return len(signature) == 64 and PublicKeyXOnly(key).verify(signature, digest)


def sighasher(tx, spent):
    """Returns `(input index, leaf hash) -> digest`, for the default sighash, which covers everything."""
    shared = struct.pack("<BBII", 0, 0, tx.version, tx.lock_time) + b"".join(
        sha256(b"".join(part))
        for part in (
            (each.spends.encode() for each in tx.inputs),
            (struct.pack("<Q", coin.sats) for coin in spent),
            (prefixed(coin.script) for coin in spent),
            (struct.pack("<I", each.sequence) for each in tx.inputs),
            (output.encode() for output in tx.outputs),
        )
    )
    return lambda index, leaf: tagged("TapSighash", shared + struct.pack("<BI", 2, index) + leaf + b"\0\xff\xff\xff\xff")
