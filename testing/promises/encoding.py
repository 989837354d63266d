"""Hashes, keys and the reading of bytes, as both chains use them. Keys, hashes and scripts are passed around in hex."""

import hashlib
import io

from coincurve import PrivateKey
from embit import bech32

BTC = 10**8
unhex = bytes.fromhex


def sha(data):
    return hashlib.sha256(data).digest()


def tagged(tag, data):
    return sha(sha(tag.encode()) * 2 + data)


def le(number, size):
    return number.to_bytes(size, "little")


def compact(count):
    return le(count, 1) if count < 253 else b"\xfd" + le(count, 2)


def sized(data):
    return compact(len(data)) + data


def bech(prefix, data):
    return bech32.bech32_encode(bech32.Encoding.BECH32M, prefix, bech32.convertbits(data, 8, 5))


def key_of(text):
    """The key in a text such as `lark1…`."""
    return bytes(bech32.convertbits(bech32.bech32_decode(text)[2], 5, 8, False)).hex()


class Key:
    """A key pair that follows from its name, so that a seed fixes all the keys of a run."""

    def __init__(self, name):
        self.secret = sha(name.encode())
        self.pair = PrivateKey(self.secret)
        self.hex = self.pair.public_key.format()[1:].hex()
        self.text = bech("lark", unhex(self.hex))
        self.secret_text = bech("larksecret", self.secret)

    def sign(self, digest):
        return self.pair.sign_schnorr(digest)

    def save(self, path):
        path.touch(0o600)
        path.write_text(self.secret_text + "\n")


class Reader(io.BytesIO):
    def int(self, size):
        return int.from_bytes(self.read(size), "little")

    def hex(self, size):
        return self.read(size).hex()

    def count(self):
        """Bitcoin's compact size."""
        first = self.int(1)
        return first if first < 253 else self.int(2 << (first - 253))

    def blob(self):
        return self.read(self.count())

    def each(self, parse):
        """A list in Borsh."""
        return [parse(self) for _ in range(self.int(4))]

    def since(self, start):
        return self.getbuffer()[start : self.tell()].tobytes()
