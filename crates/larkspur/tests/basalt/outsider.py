"""Uses Basalt through python-bitcoinlib alone: signs a payment, sends it, and audits the whole chain."""

import http.client
import json
import socket
import sys

import bitcoin
from bitcoin.core import (
    CheckBlock, CMutableTransaction, CMutableTxIn, COutPoint, CTxInWitness, CTxOut, CTxWitness, Hash160, b2lx, lx,
)
from bitcoin.core.script import SIGHASH_ALL, SIGVERSION_WITNESS_V0, CScript, CScriptWitness, SignatureHash
from bitcoin.messages import MSG_BLOCK, MsgSerializable, msg_getdata, msg_verack, msg_version
from bitcoin.net import CInv
from bitcoin.rpc import Proxy, VerifyRejectedError
from bitcoin.wallet import CKey, P2PKHBitcoinAddress

address, p2p_port, credential = sys.argv[1:]
bitcoin.SelectParams("regtest")
node = Proxy(service_url=f"http://user:password@{address}")
key = CKey(b"\x07" * 32)
ours = CScript([0, Hash160(key.pub)])


def faucet(sats):
    order = {"do": "faucet", "outputs": [{"value": sats, "script_pubkey": ours.hex()}]}
    connection = http.client.HTTPConnection(address)
    connection.request("POST", "/control", json.dumps(order), {"Authorization": f"Bearer {credential}"})
    return COutPoint(lx(json.load(connection.getresponse())), 0)


def payment(coin, signed_value):
    tx = CMutableTransaction([CMutableTxIn(coin)], [CTxOut(40_000, ours)])
    script_code = P2PKHBitcoinAddress.from_pubkey(key.pub).to_scriptPubKey()
    sighash = SignatureHash(script_code, tx, 0, SIGHASH_ALL, signed_value, SIGVERSION_WITNESS_V0)
    tx.wit = CTxWitness([CTxInWitness(CScriptWitness([key.sign(sighash) + bytes([SIGHASH_ALL]), key.pub]))])
    return tx


def audit():
    """Checks every block, and that no coin after the grants comes from nowhere. Returns the transactions."""
    coins, mined, parent = {}, [], bytes(32)
    for height in range(node.getblockcount() + 1):
        block = node.getblock(node.getblockhash(height))
        CheckBlock(block)
        assert block.hashPrevBlock == parent
        assert next(iter(block.vtx[0].vin[0].scriptSig)) == height or height > 16
        parent, before = block.GetHash(), sum(coins.values())
        for tx in block.vtx:
            if not tx.is_coinbase():
                spent = sum(coins.pop((i.prevout.hash, i.prevout.n)) for i in tx.vin)
                assert spent >= sum(output.nValue for output in tx.vout)
            coins.update({(tx.GetTxid(), n): output.nValue for n, output in enumerate(tx.vout)})
            mined.append(tx.serialize())
        assert height <= 1 or sum(coins.values()) == before
    return mined


def as_a_peer(block_hash):
    """Fetches a block in the peer protocol, without asking for its witnesses."""
    peer = socket.create_connection(("127.0.0.1", int(p2p_port)), timeout=60).makefile("rwb")

    def exchange(message, answer):
        peer.write(message.to_bytes())
        peer.flush()
        while (heard := MsgSerializable.stream_deserialize(peer)).command != answer:
            pass
        return heard

    exchange(msg_version(), b"verack")
    peer.write(msg_verack().to_bytes())
    request, wanted = msg_getdata(), CInv()
    wanted.type, wanted.hash = MSG_BLOCK, block_hash
    request.inv.append(wanted)
    return exchange(request, b"block").block


coin = faucet(50_000)
assert node.gettxout(coin)["txout"] == CTxOut(50_000, ours)
try:
    node.sendrawtransaction(payment(coin, signed_value=50_001))
    sys.exit("a signature over the wrong amount was accepted")
except VerifyRejectedError as refusal:
    assert refusal.error["message"].startswith("mandatory-script-verify-flag-failed")

honest = payment(coin, signed_value=50_000)
txid = node.sendrawtransaction(honest)
assert txid == honest.GetTxid()
while "blockhash" not in node.call("getrawtransaction", b2lx(txid), True):
    node.call("waitfornewblock")
assert honest.serialize() in audit()

block_hash = lx(node.call("getrawtransaction", b2lx(txid), True)["blockhash"])
stripped = as_a_peer(block_hash)
assert stripped.GetHash() == block_hash and stripped.calc_merkle_root() == stripped.hashMerkleRoot
assert txid in [tx.GetTxid() for tx in stripped.vtx] and not any(tx.has_witness() for tx in stripped.vtx)
