"""A proof of a balance, checked with the genesis file and the hash of one Basalt block.

python -m reader.balances PROOF GENESIS BLOCK_HASH
"""

import json
import sys
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple

from .basalt import Outpoint, Transaction
from .blocks import Block, Header
from .encoding import Reader, borsh_bytes, digest, hash256, key_bytes
from .op_returns import Commitment
from .snapshots import PIECE_BYTES, accounts, read_manifest_from, root, tree

# How long after a genuine payout the signers of its address still guard their keys.
GUARDED_BLOCKS = 2016
# A proof's headers are as they are hashed, without the signature that follows one in a block.
NO_SIGNATURE = "00" * 64


class Proven(NamedTuple):
    exists: bool
    balance: int
    nonce: int
    height: int


def require(holds: object, failure: str) -> None:
    if not holds:
        raise ValueError(failure)


def merkle_roots(headers: Sequence[str], first_block: str, trusted: str) -> list[bytes]:
    """Those of the blocks after the first, up to the trusted one."""
    roots, parent = [], bytes.fromhex(first_block)[::-1]
    for header in map(bytes.fromhex, headers):
        require(len(header) == 80 and header[4:36] == parent, "Basalt's headers are no chain from genesis")
        roots.append(header[36:68])
        parent = hash256(header)
        if parent[::-1].hex() == trusted:
            return roots
    raise ValueError("Basalt's headers do not reach the trusted block")


def matches(proof: bytes) -> tuple[bytes, list[tuple[int, str]]]:
    """The root of a BIP 37 partial Merkle tree, and the place and id of each transaction that it matches."""
    reader = Reader(proof)
    count, hashes = reader.number(4), list(reader.listed(lambda each: each.take(32)))
    flags = [byte >> bit & 1 for byte in reader.prefixed() for bit in range(8)]
    found: list[tuple[int, str]] = []

    def visit(height: int, place: int) -> bytes:
        require(flags and hashes, "a Merkle proof is cut short")
        flag = flags.pop(0)
        if not flag or height == 0:
            found.extend([(place, hashes[0][::-1].hex())] * flag)
            return hashes.pop(0)
        left = visit(height - 1, 2 * place)
        has_right = (2 * place + 1) << (height - 1) < count
        return hash256(left + (visit(height - 1, 2 * place + 1) if has_right else left))

    return visit((count - 1).bit_length(), 0), found


def walk(steps: Sequence[Mapping[str, Any]], start: Mapping[str, Any], roots: Sequence[bytes]) -> Commitment:
    """The commitment of the last payout, if every step is mined and genuine."""

    def transaction(text: str) -> Transaction:
        return Transaction.read(Reader(bytes.fromhex(text)))

    baton, height, address, commitment = Outpoint.parse(start["baton"]), start["height"], None, None
    for step in steps:
        payout, coinbase, place = transaction(step["payout"]), transaction(step["coinbase"]), step["height"] - start["height"] - 1
        found_root, found = matches(bytes.fromhex(step["proof"]))
        require(0 <= place < len(roots) and found_root == roots[place], "a payout was not mined")
        require([txid for _, txid in found] == [coinbase.txid, payout.txid] and found[0][0] == 0, "a proof is of other transactions")
        require([each.spends for each in coinbase.inputs] == [Outpoint("00" * 32, 0xFFFFFFFF)], "a coinbase is none")
        spent = payout.inputs[0].spends
        if spent != baton:
            require(step["parent"] and height <= step["height"] <= height + GUARDED_BLOCKS, "a payout is out of the walk's reach")
            parent = transaction(step["parent"])
            require(spent == Outpoint(parent.txid, 0) and parent.outputs[0].script == address, "a payout spends no baton")
            require(Commitment.of(parent), "a payout's parent is no payout")
        baton, height, address, commitment = Outpoint(payout.txid, 0), step["height"], payout.outputs[0].script, Commitment.of(payout)
        require(commitment, "a step is no payout")
    if commitment is None:
        raise ValueError("the walk is empty")
    return commitment


def row(data: bytes, snapshot_root: str, key: str) -> tuple[int, int] | None:
    """The balance and the nonce, or None if the account is shown to be absent."""
    reader = Reader(data)
    manifest = read_manifest_from(reader)
    require(root(manifest) == snapshot_root, "the manifest is another snapshot's")
    counts = [-(-length // PIECE_BYTES) for _, length in manifest["accounts"]]
    rows: dict[str, tuple[int, int]] = {}
    numbers = []
    for _ in range(reader.number(4)):
        chunk, place, digests = reader.number(4), reader.number(4), reader.borsh_list(lambda each: each.take(32))
        piece = reader.borsh_bytes()
        require(chunk < len(counts) and place < len(digests) == counts[chunk], "a piece has no place")
        require(tree(digests).hex() == manifest["accounts"][chunk][0], "a chunk is not the manifest's")
        require(digests[place] == digest("snapshot-piece", borsh_bytes(piece)), "a piece is not the chunk's")
        rows |= accounts(piece)
        numbers.append(sum(counts[:chunk]) + place)
    if key in rows or not counts:
        return rows.get(key)
    require(numbers and numbers == list(range(numbers[0], numbers[-1] + 1)), "the pieces are no neighbours")
    require((numbers[0] == 0 or min(rows) < key) and (numbers[-1] == sum(counts) - 1 or key < max(rows)), "the account may lie elsewhere")
    return None


def check(proof: Mapping[str, Any], genesis: Mapping[str, Any], trusted: str) -> Proven:
    """It raises `ValueError` if the proof shows nothing."""
    require(proof["version"] == 1, "the proof is of another version")
    start = genesis["basalt"]
    roots = merkle_roots(proof["basalt_headers"], start["block"], trusted)
    relied_on = walk(proof["walk"], start, roots)
    headers = [Header.read(Reader(bytes.fromhex(text + NO_SIGNATURE))) for text in proof["headers"]]
    require(
        headers and [each.parent for each in headers[1:]] + [relied_on.hash] == [each.hash for each in headers],
        "no chain leads to the payout",
    )
    block = Block.decode(bytes.fromhex(proof["headers"][0] + NO_SIGNATURE + proof["body"]))
    snapshot = block.annex.snapshot() if block.intact and block.annex else None
    if snapshot is None:
        raise ValueError("the block commits to no snapshot")
    hashes = [start["block"], *(hash256(bytes.fromhex(each))[::-1].hex() for each in proof["basalt_headers"][: len(roots)])]
    require(
        dict(enumerate(hashes, start["height"])).get(snapshot.basalt_height) == snapshot.basalt_block,
        "the snapshot is of another Basalt",
    )
    found = row(bytes.fromhex(proof["rows"]), snapshot.root, key_bytes(proof["account"]).hex())
    return Proven(found is not None, *(found or (0, 0)), snapshot.height)


if __name__ == "__main__":
    proof_file, genesis_file, block_hash = sys.argv[1:]
    print(json.dumps(check(json.loads(Path(proof_file).read_text()), json.loads(Path(genesis_file).read_text()), block_hash)._asdict()))
