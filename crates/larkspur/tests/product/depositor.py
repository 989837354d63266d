"""A depositor who has only docs/formats.md, docs/api.md and embit. It builds and signs every transaction itself.

It pays its own address twice: once with the limit that the node suggests, which is credited, and once with a limit too
low for any forward, which it reclaims.
"""

import json
import os
import re
import sys
import time
from urllib.error import HTTPError
from urllib.request import Request, urlopen

from embit import bech32
from embit.ec import PrivateKey, PublicKey
from embit.hashes import tagged_hash
from embit.networks import NETWORKS
from embit.script import Script, Witness, p2pkh_from_p2wpkh, p2wpkh, witness_p2wpkh
from embit.transaction import Transaction, TransactionInput, TransactionOutput

COIN, FEE, RECLAIM_AFTER = 1_000_000, 2_000, 1_008


def fetch(url, body=None):
    headers = {"Content-Type": "application/json", "Authorization": "Bearer " + os.environ["LARKSPUR_BASALT_CREDENTIAL"]}
    try:
        answer = urlopen(Request(url, None if body is None else json.dumps(body).encode(), headers), timeout=60)
    except HTTPError as refusal:
        answer = refusal
    return json.loads(answer.read() or "null")


def node(path, body=None):
    while isinstance(answer := fetch(f"{os.environ['LARKSPUR_NODE']}/v1/{path}", body), dict) and "code" in answer:
        assert answer["retryable"], answer
        time.sleep(0.1)
    return answer


def control(**body):
    return fetch(f"http://{os.environ['LARKSPUR_BASALT']}/control", body)


def rpc(method, *params):
    return fetch(f"http://{os.environ['LARKSPUR_BASALT']}/", {"id": 0, "method": method, "params": params})


def broadcast(tx):
    return rpc("sendrawtransaction", tx.serialize().hex())


def until(look):
    while not (found := look()):
        time.sleep(0.1)
    return found


def taproot(internal_key, merkle_root):
    return Script(b"\x51\x20" + PublicKey.from_xonly(internal_key).taproot_tweak(merkle_root).xonly())


def derive(internal_key, merkle_root, account, max_fee):
    """The reclaim leaf and the output script."""
    leaf = Script(b"\x08" + max_fee.to_bytes(8, "little") + bytes.fromhex("7502f003b27520") + account + b"\xac")
    root = tagged_hash("TapBranch", b"".join(sorted([merkle_root, tagged_hash("TapLeaf", b"\xc0" + leaf.serialize())])))
    return leaf, taproot(internal_key, root)


def check_vector(document):
    vector = dict(re.findall(r"^    (\w+) += (\w+)$", document.split("For example,")[-1], re.M))
    internal_key, merkle_root, account = (bytes.fromhex(vector[it]) for it in ("internal_key", "merkle_root", "account"))
    _, script = derive(internal_key, merkle_root, account, int(vector["max_fee"]))
    assert script.address(NETWORKS["regtest"]) == vector["address"], script.address(NETWORKS["regtest"])


def main():
    check_vector(open(sys.argv[1]).read())
    secret, wallet = PrivateKey(os.urandom(32)), PrivateKey(os.urandom(32))
    account, own_script = secret.xonly(), p2wpkh(wallet.get_public_key())
    name = bech32.bech32_encode(bech32.Encoding.BECH32M, "lark", bech32.convertbits(account, 8, 5))

    def address(**choice):
        given = node(f"accounts/{name}/deposit-address", choice)
        internal_key, merkle_root = bytes.fromhex(given["internal_key"]), bytes.fromhex(given["merkle_root"])
        [vault] = [it["script"] for it in node("committees")["items"] if it["epoch"] == given["epoch"]]
        assert taproot(internal_key, merkle_root).data.hex() == vault
        leaf, script = derive(internal_key, merkle_root, account, given["max_fee"])
        assert given["uri"] == "bitcoin:" + script.address(NETWORKS["regtest"])
        return script, leaf, internal_key + merkle_root

    (usual, _, _), (mean, leaf, proof) = address(), address(max_fee=256)
    funding = control(do="faucet", outputs=[{"script_pubkey": own_script.data.hex(), "value": 2 * COIN + FEE}])
    payment = Transaction(
        vin=[TransactionInput(bytes.fromhex(funding), 0)], vout=[TransactionOutput(COIN, usual), TransactionOutput(COIN, mean)]
    )
    signature = wallet.sign(payment.sighash_segwit(0, p2pkh_from_p2wpkh(own_script), 2 * COIN + FEE))
    payment.vin[0].witness = witness_p2wpkh(signature, wallet.get_public_key())
    assert not broadcast(payment).get("error")

    def reaches(vout, state):
        return until(lambda: [it for it in node(f"deposits/{payment.txid().hex()}") if (it["vout"], it["state"]) == (vout, state)])[0]

    credited = reaches(0, "saved")["amount"]
    assert node(f"accounts/{name}")["saved"]["balance"] == credited > 0.9 * COIN

    reclaim = Transaction(
        version=2,
        vin=[TransactionInput(payment.txid(), 1, sequence=RECLAIM_AFTER)],
        vout=[TransactionOutput(COIN - FEE, own_script)],
    )
    signature = secret.schnorr_sign(reclaim.sighash_taproot(0, [mean], [COIN], ext_flag=1, script=leaf))

    def is_accepted():
        """embit does not tell the output key's parity, which the control block needs, so both are tried."""
        for first_byte in (b"\xc0", b"\xc1"):
            reclaim.vin[0].witness = Witness([signature.serialize(), leaf.data, first_byte + proof])
            if not broadcast(reclaim).get("error"):
                return True

    control(do="pause")
    depth = rpc("gettxout", payment.txid().hex(), 1)["result"]["confirmations"]
    # Each block is synced to disk, so one call for them all could outlast its timeout on a busy machine.
    for _ in range(RECLAIM_AFTER - 1 - depth):
        control(do="mine", blocks=1)
    assert not is_accepted(), "it was reclaimed a block early"
    assert reaches(1, "not_forwarded")["problem"]["cause"] == "too_old"
    control(do="mine", blocks=1)
    assert is_accepted()
    control(do="mine", blocks=1)
    assert reaches(1, "reclaimed")["spent_by"] == reclaim.txid().hex()
    assert node(f"accounts/{name}")["latest"]["balance"] == credited


if __name__ == "__main__":
    main()
