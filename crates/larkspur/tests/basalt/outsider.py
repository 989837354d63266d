"""Uses Basalt through python-bitcoinlib alone: signs a payment, sends it, and audits the whole chain."""

import http.client
import json
import sys

import bitcoin
from bitcoin.core import (
    CheckBlock, CMutableTransaction, CMutableTxIn, COutPoint, CTxInWitness, CTxOut, CTxWitness, Hash160, b2lx, lx,
)
from bitcoin.core.script import SIGHASH_ALL, SIGVERSION_WITNESS_V0, CScript, CScriptWitness, SignatureHash
from bitcoin.rpc import Proxy, VerifyRejectedError
from bitcoin.wallet import CKey, P2PKHBitcoinAddress

address, credential = sys.argv[1:]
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
