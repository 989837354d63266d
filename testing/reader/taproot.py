"""BIP 327, 340 and 341, as far as it takes to rebuild an address and to check a spend. Keys are x-only."""

import hashlib
from collections.abc import Callable, Sequence
from functools import cache

from coincurve import PublicKey, PublicKeyXOnly

from .basalt import Output, Transaction
from .encoding import le, prefixed, sha256, tag_prefix, tagged

LEAF_VERSION = 0xC0
ORDER = 0xFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFEBAAEDCE6AF48A03BBFD25E8CD0364141
# An address has up to two million branches, so their tag is hashed only once.
BRANCH = tag_prefix("TapBranch")


def leaf_hash(script: bytes) -> bytes:
    return tagged("TapLeaf", bytes([LEAF_VERSION]) + prefixed(script))


def branch(left: bytes, right: bytes) -> bytes:
    return hashlib.sha256(BRANCH + (left + right if left < right else right + left)).digest()


@cache
def point(key: bytes) -> PublicKey:
    return PublicKey(b"\2" + key)


def aggregate(keys: Sequence[bytes]) -> bytes:
    """BIP 327's `KeyAgg` of distinct keys, in which the second has the coefficient 1."""
    listing = tagged("KeyAgg list", b"".join(b"\2" + key for key in keys))

    def term(index: int, key: bytes) -> PublicKey:
        coefficient = int.from_bytes(tagged("KeyAgg coefficient", listing + b"\2" + key), "big") % ORDER
        return point(key) if index == 1 else point(key).multiply(coefficient.to_bytes(32, "big"))

    return PublicKey.combine_keys([term(index, key) for index, key in enumerate(keys)]).format()[1:]


def output_key(internal: bytes, root: bytes) -> tuple[bytes, int]:
    """The tweaked key, as its x and the parity of its y."""
    tweaked = point(internal).add(tagged("TapTweak", internal + root)).format()
    return tweaked[1:], tweaked[0] & 1


def pay_to(key: bytes) -> bytes:
    return b"\x51\x20" + key


def output_script(internal: bytes, root: bytes) -> bytes:
    return pay_to(output_key(internal, root)[0])


def verifies(key: bytes, signature: bytes, digest: bytes) -> bool:
    # A 65th byte would choose another sighash, and so leave part of the transaction open to change.
    return len(signature) == 64 and PublicKeyXOnly(key).verify(signature, digest)


def sighasher(tx: Transaction, spent: Sequence[Output]) -> Callable[[int, bytes | None], bytes]:
    """Returns `(input index, leaf hash) -> digest`, for the default sighash, which covers everything. The key path has no leaf."""
    parts = (
        [each.spends.encode() for each in tx.inputs],
        [le(coin.sats, 8) for coin in spent],
        [prefixed(coin.script) for coin in spent],
        [le(each.sequence, 4) for each in tx.inputs],
        [output.encode() for output in tx.outputs],
    )
    shared = b"\0\0" + le(tx.version, 4) + le(tx.lock_time, 4) + b"".join(sha256(b"".join(part)) for part in parts)

    def digest(index: int, leaf: bytes | None = None) -> bytes:
        spend = b"\2" + le(index, 4) + leaf + b"\0\xff\xff\xff\xff" if leaf else b"\0" + le(index, 4)
        return tagged("TapSighash", shared + spend)

    return digest
