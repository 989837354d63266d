"""Bitcoin's transactions and blocks. Hashes are in hex, in the order in which Bitcoin Core shows them."""

from collections.abc import Iterable
from dataclasses import dataclass
from functools import cached_property
from io import SEEK_CUR
from typing import NamedTuple

from .encoding import Reader, hash256, le, listed, prefixed

SEGWIT = b"\0\1"


class Outpoint(NamedTuple):
    txid: str
    vout: int

    @staticmethod
    def parse(text: str) -> "Outpoint":
        txid, vout = text.split(":")
        return Outpoint(txid, int(vout))

    @staticmethod
    def read(reader: Reader) -> "Outpoint":
        return Outpoint(reader.take(32)[::-1].hex(), reader.number(4))

    def encode(self) -> bytes:
        return bytes.fromhex(self.txid)[::-1] + le(self.vout, 4)

    def __str__(self) -> str:
        return f"{self.txid}:{self.vout}"


class Input(NamedTuple):
    spends: Outpoint
    script: bytes
    sequence: int
    witness: tuple[bytes, ...] = ()

    @staticmethod
    def read(reader: Reader) -> "Input":
        return Input(Outpoint.read(reader), reader.prefixed(), reader.number(4))

    def encode(self) -> bytes:
        return self.spends.encode() + prefixed(self.script) + le(self.sequence, 4)


class Output(NamedTuple):
    sats: int
    script: bytes

    @staticmethod
    def read(reader: Reader) -> "Output":
        return Output(reader.number(8), reader.prefixed())

    def encode(self) -> bytes:
        return le(self.sats, 8) + prefixed(self.script)


@dataclass(frozen=True)
class Transaction:
    version: int
    inputs: tuple[Input, ...]
    outputs: tuple[Output, ...]
    lock_time: int

    @staticmethod
    def read(reader: Reader) -> "Transaction":
        version = reader.number(4)
        segwit = reader.take(2) == SEGWIT
        if not segwit:
            reader.seek(-2, SEEK_CUR)
        inputs, outputs = reader.listed(Input.read), reader.listed(Output.read)
        if segwit:
            inputs = tuple(each._replace(witness=reader.listed(Reader.prefixed)) for each in inputs)
        return Transaction(version, inputs, outputs, reader.number(4))

    def encode(self, witness: bool = True) -> bytes:
        body = listed([each.encode() for each in self.inputs]) + listed([each.encode() for each in self.outputs])
        if witness and any(each.witness for each in self.inputs):
            body = SEGWIT + body + b"".join(listed([prefixed(item) for item in each.witness]) for each in self.inputs)
        return le(self.version, 4) + body + le(self.lock_time, 4)

    @cached_property
    def txid(self) -> str:
        return hash256(self.encode(witness=False))[::-1].hex()

    @cached_property
    def vbytes(self) -> int:
        return (3 * len(self.encode(witness=False)) + len(self.encode()) + 3) // 4

    def coins(self) -> dict[Outpoint, Output]:
        return {Outpoint(self.txid, vout): output for vout, output in enumerate(self.outputs)}


class Block(NamedTuple):
    header: bytes
    transactions: tuple[Transaction, ...]

    @staticmethod
    def decode(data: bytes) -> "Block":
        reader = Reader(data)
        return Block(reader.take(80), reader.listed(Transaction.read))

    @property
    def hash(self) -> str:
        return hash256(self.header)[::-1].hex()


def merkle_root(transactions: Iterable[Transaction]) -> bytes:
    level = [bytes.fromhex(tx.txid)[::-1] for tx in transactions]
    while len(level) > 1:
        level += level[-1:] * (len(level) % 2)
        level = [hash256(left + right) for left, right in zip(level[::2], level[1::2], strict=True)]
    return level[0]
