"""Basalt's transactions and the vault's scripts in the harness's terms, which are the API's hex.

An outpoint is (txid, vout), and an output is (value, script). A signer set has `epoch`, `devices`, `deadline`, and `members` as (key, weight).
"""

from types import SimpleNamespace

from encoding import unhex
from reader.addresses import SignerSet
from reader.basalt import Block, Input, Outpoint, Output, Transaction
from reader.encoding import Reader
from reader.op_returns import Commitment
from reader.taproot import leaf_hash, sighasher

SEATS, THRESHOLD, EMERGENCY_THRESHOLD = 15, 11, 8
CONNECTOR_SATS = 330
SEQUENCE = 0xFFFFFFFD


def in_hex(tx):
    return SimpleNamespace(
        txid=tx.txid,
        ins=[each.spends for each in tx.inputs],
        outs=[(sats, script.hex()) for sats, script in tx.outputs],
        witnesses=[list(each.witness) for each in tx.inputs],
    )


def read_tx(text):
    return in_hex(Transaction.read(Reader(unhex(text))))


def read_block(text):
    return [in_hex(tx) for tx in Block.decode(unhex(text)).transactions]


def outputs(outs):
    return tuple(Output(value, unhex(script)) for value, script in outs)


def with_one_input(outpoint, outs, witness, lock):
    return Transaction(2, (Input(Outpoint(*outpoint), b"", SEQUENCE, tuple(witness)),), outputs(outs), lock)


def spend(outpoint, outs, witness, lock=0):
    return with_one_input(outpoint, outs, witness, lock).encode().hex()


def sighash(outpoint, coin, outs, leaf, lock):
    """What the signers of `leaf` sign for a transaction that `spend` makes."""
    return sighasher(with_one_input(outpoint, outs, (), lock), outputs([coin]))(0, leaf_hash(leaf))


def commitment_of(tx):
    return Commitment.parse(unhex(tx.outs[1][1])) if len(tx.outs) > 1 else None


def weight_of(members):
    return sum(weight for _, weight in members)


def needed(signers, emergency=False):
    """The devices and the weight that a spend takes."""
    total = weight_of(signers.members)
    return (EMERGENCY_THRESHOLD, total // 3 + 1) if emergency else (THRESHOLD, total // 2 + 1)


def signer_set(signers):
    federation = dict(devices=signers.devices, threshold=THRESHOLD, emergency_threshold=EMERGENCY_THRESHOLD)
    return SignerSet(signers.epoch, federation, [(unhex(key), weight) for key, weight in signers.members], signers.deadline)


def policy_leaf(signers, emergency):
    """The normal or the emergency leaf."""
    leaves = signer_set(signers)
    return (leaves.emergency if emergency else leaves.normal).script
