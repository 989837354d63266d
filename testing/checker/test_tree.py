"""The checker derives the addresses in docs/addresses.json, and names the signers of the spends there."""

import json
import unittest
from dataclasses import replace
from pathlib import Path

from coincurve import PrivateKey

from promises.layers import who_signed
from reader.addresses import SignerSet
from reader.basalt import Output, Transaction
from reader.encoding import Reader

VECTORS = json.loads((Path(__file__).parents[2] / "docs/addresses.json").read_text())


def key(secret):
    return PrivateKey.from_int(secret).public_key_xonly.format()


def signer_set(vector):
    federation = vector | {"devices": [key(1 + number).hex() for number in range(vector["devices"])]}
    members = [(key(101 + number), weight) for number, weight in enumerate(vector["weights"])]
    return SignerSet(vector["epoch"], federation, sorted(members, key=lambda each: (-each[1], each[0])), vector["deadline"])


def spends():
    for vector in VECTORS:
        for spend in vector.get("spends", []):
            yield signer_set(vector), Transaction.read(Reader(bytes.fromhex(spend["transaction"]))), spend["seats"]


class Vectors(unittest.TestCase):
    def test_the_addresses(self):
        for vector in VECTORS:
            self.assertEqual(signer_set(vector).script.hex(), vector["script"])

    def test_the_signers_of_each_way_are_named(self):
        ways = []
        for signers, tx, seats in spends():
            [signed] = who_signed(tx, [Output(1000, signers.script)], [signers])
            keys = {signers.devices[seat["device"]] if "device" in seat else signers.members[seat["member"]][0] for seat in seats}
            self.assertEqual(signed.keys, keys)
            ways.append(signed.way)
        self.assertEqual(ways, ["key path", "one-key leaf", "two-key leaf", "normal leaf"])

    def test_nobody_is_named_for_a_transaction_that_was_changed(self):
        for signers, tx, _ in spends():
            [signed] = who_signed(replace(tx, lock_time=1), [Output(1000, signers.script)], [signers])
            self.assertEqual(signed.keys, set())


if __name__ == "__main__":
    unittest.main()
