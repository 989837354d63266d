"""Snapshots: the field of an annex that commits to one, the manifest and the chunks. Hashes are in hex."""

from collections.abc import Sequence
from dataclasses import dataclass

from .encoding import Reader, borsh_bytes, digest, le

FIELD_TAG = 1
PIECE_BYTES = 3072


@dataclass
class SignedSnapshot:
    height: int
    block: str
    basalt_height: int
    basalt_block: str
    root: str
    # Each has 0 for a device or 1 for a member, the number of its seat, and its signature.
    signatures: list[tuple[int, int, str]]
    # The bytes that are signed, after the network's hash.
    commitment: bytes

    @staticmethod
    def decode(data: bytes) -> "SignedSnapshot":
        reader = Reader(data)
        height, block, basalt_height = reader.number(8), reader.hex(32), reader.number(4)
        basalt_block, root = reader.borsh_bytes()[::-1].hex(), reader.hex(32)
        commitment = reader.since(0)
        signatures = reader.borsh_list(lambda each: (each.number(1), each.number(1), each.hex(64)))
        seats = [(layer, seat) for layer, seat, _ in signatures]
        if reader.read() or seats != sorted(set(seats)) or {layer for layer, _ in seats} != {0, 1}:
            raise ValueError("a snapshot has the signatures of both layers, by rising seat, and nothing after them")
        return SignedSnapshot(height, block, basalt_height, basalt_block, root, signatures, commitment)

    def signed_digest(self, network: bytes) -> bytes:
        return digest("snapshot", network + self.commitment)


def tree(level: Sequence[bytes]) -> bytes:
    while len(level) > 1:
        pairs = [level[at : at + 2] for at in range(0, len(level), 2)]
        level = [digest("snapshot-node", b"".join(pair)) if len(pair) == 2 else pair[0] for pair in pairs]
    return level[0] if level else bytes(32)


def chunk_digest(data: bytes) -> str:
    return tree([digest("snapshot-piece", borsh_bytes(data[at : at + PIECE_BYTES])) for at in range(0, len(data), PIECE_BYTES)]).hex()


def read_manifest(data: bytes) -> dict[str, list[tuple[str, int]]]:
    """The digest and the length of each chunk, by part."""
    return read_manifest_from(Reader(data))


def read_manifest_from(source: Reader) -> dict[str, list[tuple[str, int]]]:
    def part(reader: Reader) -> tuple[str, list[tuple[str, int]]]:
        return reader.borsh_bytes().decode(), reader.borsh_list(lambda each: (each.hex(32), each.number(4)))

    return dict(source.borsh_list(part))


def root(manifest: dict[str, list[tuple[str, int]]]) -> str:
    def part(name: str, chunks: list[tuple[str, int]]) -> bytes:
        leaves = [digest("snapshot-chunk", bytes.fromhex(chunk) + le(length, 4)) for chunk, length in chunks]
        return digest("snapshot-part", borsh_bytes(name.encode()) + le(len(chunks), 4) + tree(leaves))

    return tree([part(name, chunks) for name, chunks in manifest.items()]).hex()


def accounts(data: bytes) -> dict[str, tuple[int, int]]:
    """Each key's balance and nonce, from the bytes of the part `accounts`."""
    reader = Reader(data)
    return {reader.hex(32): (reader.number(8), reader.number(8)) for _ in range(len(data) // 48)}
