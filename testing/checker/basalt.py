"""Bitcoin's serialization, and a replay of Basalt's chain that trusts nothing in it."""

import hashlib
import io
import struct
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple


class Outpoint(NamedTuple):
    txid: str
    vout: int

    @staticmethod
    def parse(text):
        txid, vout = text.split(":")
        return Outpoint(txid, int(vout))

    def encode(self):
        return bytes.fromhex(self.txid)[::-1] + struct.pack("<I", self.vout)

    def __str__(self):
        return f"{self.txid}:{self.vout}"


class Input(NamedTuple):
    spends: Outpoint
    script: bytes
    sequence: int
    witness: tuple = ()


class Output(NamedTuple):
    sats: int
    script: bytes

    def encode(self):
        return struct.pack("<Q", self.sats) + prefixed(self.script)


def sha256(data):
    return hashlib.sha256(data).digest()


def hash256(data):
    return sha256(sha256(data))


def compact(number):
    if number < 0xFD:
        return bytes([number])
    return struct.pack("<BH", 0xFD, number) if number <= 0xFFFF else struct.pack("<BI", 0xFE, number)


def prefixed(data):
    return compact(len(data)) + data


def listed(items):
    return compact(len(items)) + b"".join(items)


class Reader(io.BytesIO):
    def take(self, length):
        data = self.read(length)
        if len(data) != length:
            raise ValueError("a block or transaction ends too soon")
        return data

    def number(self, length):
        return int.from_bytes(self.take(length), "little")

    def compact(self):
        first = self.number(1)
        return first if first < 0xFD else self.number(2 << (first - 0xFD))

    def prefixed(self):
        return self.take(self.compact())

    def listed(self, read_one):
        return tuple(read_one() for _ in range(self.compact()))


@dataclass(frozen=True)
class Transaction:
    version: int
    inputs: tuple
    outputs: tuple
    lock_time: int

    @staticmethod
    def read(reader):
        def read_input():
            spends = Outpoint(reader.take(32)[::-1].hex(), reader.number(4))
            return Input(spends, reader.prefixed(), reader.number(4))

        version = reader.number(4)
        segwit = reader.take(2) == b"\0\1"
        if not segwit:
            reader.seek(-2, io.SEEK_CUR)
        inputs = reader.listed(read_input)
        outputs = reader.listed(lambda: Output(reader.number(8), reader.prefixed()))
        if segwit:
            inputs = tuple(each._replace(witness=reader.listed(reader.prefixed)) for each in inputs)
        return Transaction(version, inputs, outputs, reader.number(4))

    def encode(self, witness=True):
        body = listed([i.spends.encode() + prefixed(i.script) + struct.pack("<I", i.sequence) for i in self.inputs])
        body += listed([output.encode() for output in self.outputs])
        if witness and any(i.witness for i in self.inputs):
            body = b"\0\1" + body + b"".join(listed([prefixed(item) for item in i.witness]) for i in self.inputs)
        return struct.pack("<I", self.version) + body + struct.pack("<I", self.lock_time)

    @cached_property
    def txid(self):
        return hash256(self.encode(witness=False))[::-1].hex()

    @cached_property
    def vbytes(self):
        return (3 * len(self.encode(witness=False)) + len(self.encode()) + 3) // 4

    def coins(self):
        return {Outpoint(self.txid, vout): output for vout, output in enumerate(self.outputs)}


class Block(NamedTuple):
    header: bytes
    transactions: tuple

    @staticmethod
    def decode(data):
        reader = Reader(data)
        return Block(reader.take(80), reader.listed(lambda: Transaction.read(reader)))

    @property
    def hash(self):
        return hash256(self.header)[::-1].hex()


def merkle_root(transactions):
    level = [bytes.fromhex(tx.txid)[::-1] for tx in transactions]
    while len(level) > 1:
        level += level[-1:] * (len(level) % 2)
        level = [hash256(left + right) for left, right in zip(level[::2], level[1::2])]
    return level[0]


def replay(blocks):
    """Returns the unspent coins, and what is wrong with the chain as `(reason, details)` pairs."""
    unspent, wrong, parent = {}, [], bytes(32)
    for height, block in enumerate(blocks):
        if block.header[4:36] != parent or block.header[36:68] != merkle_root(block.transactions):
            wrong.append(("not a chain", f"block {height} does not commit to its parent and its transactions"))
        parent = hash256(block.header)
        if sum(tx.vbytes for tx in block.transactions) > 1_000_000:
            wrong.append(("too large", f"block {height}"))
        unspent.update(block.transactions[0].coins())
        for tx in block.transactions[1:]:
            spent = [unspent.pop(each.spends, None) for each in tx.inputs]
            if None in spent:
                wrong.append(("double spend", f"{tx.txid} spends a coin that is spent or never was"))
            elif sum(coin.sats for coin in spent) < sum(output.sats for output in tx.outputs):
                wrong.append(("money from nothing", tx.txid))
            if tx.vbytes > 100_000:
                wrong.append(("too large", tx.txid))
            if height <= tx.lock_time and any(each.sequence != 0xFFFFFFFF for each in tx.inputs):
                wrong.append(("lock time", f"{tx.txid} is mined at {height} but locked until after {tx.lock_time}"))
            unspent.update(tx.coins())
    return unspent, wrong
