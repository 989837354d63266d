"""A signer set's address, and the deposit addresses that hang from it."""

from collections.abc import Mapping, Sequence
from functools import cached_property, reduce
from typing import Any, NamedTuple

from . import script as op
from . import taproot
from .encoding import key_bytes, le
from .script import number, push
from .tree import Tree, tree_of

RECLAIM_BLOCKS = 1008


class Leaf(NamedTuple):
    """The normal or the emergency leaf, and what it demands."""

    script: bytes
    hash: bytes
    devices_needed: int
    weight_needed: int
    not_before: int


class SignerSet:
    """An epoch's signers, with the address that they must have.

    `federation` is as in genesis.json, and `members` are `(key, weight)`, heaviest first.
    The tree takes seconds to derive, so that is left until something needs it.
    """

    def __init__(self, epoch: int, federation: Mapping[str, Any], members: Sequence[tuple[bytes, int]], deadline: int) -> None:
        self.epoch, self.members, self.deadline = epoch, members, deadline
        self.devices = [bytes.fromhex(key) for key in federation["devices"]]
        total = sum(weight for _, weight in members)
        self.normal = self._leaf(b"", federation["threshold"], total // 2 + 1, 0)
        lock = number(deadline) + op.CHECKLOCKTIMEVERIFY + number(epoch) + op.DROP_TWO
        self.emergency = self._leaf(lock, federation["emergency_threshold"], total // 3 + 1, deadline)

    def _leaf(self, script: bytes, devices_needed: int, weight_needed: int, not_before: int) -> Leaf:
        for seat, key in enumerate(self.devices):
            script += push(key) + (op.CHECKSIGADD if seat else op.CHECKSIG)
        script += number(devices_needed) + op.AT_LEAST + op.VERIFY + number(0)
        for key, weight in self.members:
            script += op.SWAP + push(key) + op.CHECKSIG + op.IF + number(weight) + op.ADD + op.ENDIF
        script += number(weight_needed) + op.AT_LEAST
        return Leaf(script, taproot.leaf_hash(script), devices_needed, weight_needed, not_before)

    @cached_property
    def tree(self) -> Tree:
        return tree_of(tuple(self.devices), self.normal.devices_needed, tuple(self.members), self.normal.weight_needed)

    @cached_property
    def merkle_root(self) -> bytes:
        return reduce(taproot.branch, [self.normal.hash, self.emergency.hash, *self.tree.roots])

    @cached_property
    def output_key(self) -> tuple[bytes, int]:
        """With its parity."""
        return taproot.output_key(self.tree.internal_key, self.merkle_root)

    @cached_property
    def script(self) -> bytes:
        return taproot.pay_to(self.output_key[0])

    def deposit_script(self, account: str, max_fee: int, customer: int | None = None) -> bytes:
        """The output script of the deposit address of an account `lark1…`."""
        return deposit_script(self.tree.internal_key, self.merkle_root, reclaim_leaf(key_bytes(account), max_fee, customer))

    def control_block(self, leaf: Leaf) -> bytes:
        other = self.emergency if leaf is self.normal else self.normal
        return self._control_prefix(self.output_key[1]) + other.hash + b"".join(self.tree.roots)

    def commits_to(self, script: bytes, control_block: bytes, deposit_key: bytes | None = None) -> bool:
        """Whether the control block proves that `script` is a leaf of this set, at its own address or at the one with that output key."""
        proof = [control_block[at : at + 32] for at in range(33, len(control_block), 32)]
        key = deposit_key or self.output_key[0]
        above = proof[-1:] if key != self.output_key[0] else []
        root = reduce(taproot.branch, proof[: len(proof) - len(above)], taproot.leaf_hash(script))
        found, parity = taproot.output_key(self.tree.internal_key, reduce(taproot.branch, above, root))
        return (root, found, control_block[:33]) == (self.merkle_root, key, self._control_prefix(parity))

    def _control_prefix(self, parity: int) -> bytes:
        return bytes([taproot.LEAF_VERSION | parity]) + self.tree.internal_key

    def largest_input_vbytes(self) -> float:
        seats = len(self.devices) + len(self.members)
        signatures = self.normal.devices_needed + len(self.members)
        return 41 + (1 + seats + 64 * signatures + 3 + len(self.normal.script) + 1 + len(self.control_block(self.normal))) / 4


def reclaim_leaf(account: bytes, max_fee: int, customer: int | None = None) -> bytes:
    front = b"" if customer is None else push(le(customer, 4)) + op.DROP
    return front + push(le(max_fee, 8)) + op.DROP + number(RECLAIM_BLOCKS) + op.CHECKSEQUENCEVERIFY + op.DROP + push(account) + op.CHECKSIG


def deposit_script(internal_key: bytes, merkle_root: bytes, reclaim: bytes) -> bytes:
    """The output script that joins a reclaim leaf to a signer set's whole tree."""
    return taproot.output_script(internal_key, taproot.branch(merkle_root, taproot.leaf_hash(reclaim)))
