"""BIP 327, 340 and 341, as far as it takes to rebuild an address and to check a spend."""

import struct
from functools import cache
from hashlib import sha256 as hasher

from coincurve import PublicKey, PublicKeyXOnly

from basalt import prefixed, sha256

LEAF_VERSION = 0xC0
ORDER = 0xFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFEBAAEDCE6AF48A03BBFD25E8CD0364141


def tag_prefix(tag):
    return 2 * sha256(tag.encode())


def tagged(tag, message):
    return sha256(tag_prefix(tag) + message)


BRANCH = tag_prefix("TapBranch")


def leaf_hash(script):
    return tagged("TapLeaf", bytes([LEAF_VERSION]) + prefixed(script))


def branch(left, right):
    return hasher(BRANCH + (left + right if left < right else right + left)).digest()


@cache
def point(key):
    return PublicKey(b"\2" + key)


def aggregate(keys):
    """BIP 327's KeyAgg of distinct x-only keys."""
    listing = tagged("KeyAgg list", b"".join(b"\2" + key for key in keys))

    def term(index, key):
        coefficient = int.from_bytes(tagged("KeyAgg coefficient", listing + b"\2" + key), "big") % ORDER
        return point(key) if index == 1 else point(key).multiply(coefficient.to_bytes(32, "big"))

    return PublicKey.combine_keys([term(index, key) for index, key in enumerate(keys)]).format()[1:]


def output_key(internal, root):
    """The tweaked key, as its x and the parity of its y."""
    tweaked = point(internal).add(tagged("TapTweak", internal + root)).format()
    return tweaked[1:], tweaked[0] & 1


def verifies(key, signature, digest):
    # A 65th byte would choose another sighash, and so leave part of the transaction open to change.
    return len(signature) == 64 and PublicKeyXOnly(key).verify(signature, digest)


def sighasher(tx, spent):
    """Returns `(input index, leaf hash) -> digest`, for the default sighash, which covers everything. The key path has no leaf."""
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

    def digest(index, leaf=None):
        spend = struct.pack("<BI", 2, index) + leaf + b"\0\xff\xff\xff\xff" if leaf else struct.pack("<BI", 0, index)
        return tagged("TapSighash", shared + spend)

    return digest
