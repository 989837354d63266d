"""Hashes, numbers and lists as both chains write them, and keys as text."""

import hashlib
import io
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Self, TypeVar

from embit import bech32

T = TypeVar("T")


def sha256(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


def hash256(data: bytes) -> bytes:
    return sha256(sha256(data))


def tag_prefix(tag: str) -> bytes:
    return 2 * sha256(tag.encode())


def tagged(tag: str, message: bytes) -> bytes:
    return sha256(tag_prefix(tag) + message)


def digest(tag: str, message: bytes) -> bytes:
    """Larkspur's `H(tag, message)`."""
    return tagged("larkspur/" + tag, message)


def le(number: int, length: int) -> bytes:
    return number.to_bytes(length, "little")


def compact(number: int) -> bytes:
    """Bitcoin's compact size."""
    if number < 0xFD:
        return le(number, 1)
    return b"\xfd" + le(number, 2) if number <= 0xFFFF else b"\xfe" + le(number, 4)


def prefixed(data: bytes) -> bytes:
    return compact(len(data)) + data


def listed(items: Sequence[bytes]) -> bytes:
    return compact(len(items)) + b"".join(items)


def borsh_bytes(data: bytes) -> bytes:
    return le(len(data), 4) + data


class Reader(io.BytesIO):
    """It raises `ValueError` for bytes that are not in the format."""

    def take(self, length: int) -> bytes:
        data = self.read(length)
        if len(data) != length:
            raise ValueError("a block or transaction ends too soon")
        return data

    def hex(self, length: int) -> str:
        return self.take(length).hex()

    def number(self, length: int) -> int:
        return int.from_bytes(self.take(length), "little")

    def since(self, start: int) -> bytes:
        return self.getvalue()[start : self.tell()]

    def compact(self) -> int:
        first = self.number(1)
        return first if first < 0xFD else self.number(2 << (first - 0xFD))

    def prefixed(self) -> bytes:
        return self.take(self.compact())

    def listed(self, read_one: Callable[[Self], T]) -> tuple[T, ...]:
        return tuple(read_one(self) for _ in range(self.compact()))

    def borsh_bytes(self) -> bytes:
        return self.take(self.number(4))

    def borsh_list(self, read_one: Callable[[Self], T]) -> list[T]:
        return [read_one(self) for _ in range(self.number(4))]


def key_text(prefix: str, key: bytes) -> str:
    return str(bech32.bech32_encode(bech32.Encoding.BECH32M, prefix, bech32.convertbits(key, 8, 5)))


def account_name(key: bytes) -> str:
    return key_text("lark", key)


def key_bytes(text: str, prefix: str = "lark") -> bytes:
    encoding, found, data = bech32.bech32_decode(text)
    if (encoding, found) != (bech32.Encoding.BECH32M, prefix):
        raise ValueError(f"not a {prefix}1… key")
    return bytes(bech32.convertbits(data, 5, 8, False))


def secret_in(key_file: Path) -> bytes:
    return key_bytes(key_file.read_text().split("#")[0].strip(), "larksecret")
