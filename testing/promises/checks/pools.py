"""Enrolments, and deposits from coinbases."""

from __future__ import annotations

from typing import TYPE_CHECKING

from encoding import unhex
from reader.blocks import ENROLMENTS_TAG
from reader.encoding import digest, le
from reader.taproot import verifies

from .findings import Findings

if TYPE_CHECKING:
    from record import Record

MATURITY = 100


def enrolments_signed(record: Record) -> Findings:
    """Each is its key's signature for that election on this chain."""
    length = record.params.epoch_blocks
    for block in record.blocks:
        epoch, field = (block.height - 1) // length + 1, dict(block.annex.fields if block.annex else []).get(ENROLMENTS_TAG, b"")
        anchor = b"\1" + unhex(record.blocks[(epoch - 2) * length - 1].hash) if epoch > 2 else b"\0"
        signed = digest("enrolment", record.genesis_hash + le(epoch, 4) + anchor)
        for start in range(4, len(field), 96):
            key, signature = field[start : start + 32], field[start + 32 : start + 96]
            yield verifies(key, signature, signed), f"block {block.height} enrols {key.hex()}, which did not sign for election {epoch}"


def seats_need_signers(record: Record) -> Findings:
    """A pool that has mined in an election wins a seat exactly if its signer ran."""
    told, length = {each["epoch"]: each["members"] for each in record.told_sets()}, record.params.epoch_blocks
    for line in (line for line in record.lines["pools"] if line.epoch in told and line.epoch not in record.elections.void):
        miners = {block.producer for block in record.blocks[(line.epoch - 1) * length : line.epoch * length]}
        for key in miners.intersection(line.keys):
            is_seated = any(member["key"] == key for member in told[line.epoch])
            yield is_seated == line.signs, f"{record.names[key]} has a seat in epoch {line.epoch}: {is_seated}, and a signer: {line.signs}"


def coinbases_wait(record: Record) -> Findings:
    """Both of its deposits say why they wait, and are credited only once it is mature. Another payment is credited before that."""
    vault = record.vault
    for line in record.lines["coinbase"]:
        mature = vault.txs[line.txid].height + MATURITY - 1
        credits = {credit.txid: credit for credit in record.ledger.credits if credit.account == line.account and credit.amount}
        forward, other = (getattr(vault.spender.get(outpoint), "txid", None) for outpoint in ((line.txid, line.vout), (line.other, 0)))
        yield line.delays and all("immature_coinbase" in str(delay) for delay in line.delays), f"{line.txid} waited for {line.delays}"
        for txid in (line.txid, forward):
            yield txid in credits and credits[txid].block.basalt_height >= mature, f"{line.txid} was credited too early, or never"
        yield other in credits and credits[other].block.basalt_height < mature, f"{line.other} waited for a coinbase"
