"""The requests of spenders, on the golden bytes."""

import unittest

from reader.encoding import Reader
from reader.requests import Request
from test_amendments import golden


def read(name):
    reader = Reader(golden("wire-chain.hex", name)[0])
    return Request.read(reader), reader.read().hex()


class GoldenBytes(unittest.TestCase):
    def test_each_kind_has_the_id_that_nodes_give_it(self):
        requests = [read(name) for name in ("appointment", "a spender's request", "revocation")]
        appointment, spent, revocation = (request for request, _ in requests)
        self.assertEqual([request.id for request, _ in requests], [id for _, id in requests])
        self.assertEqual((appointment.nonce, appointment.daily_limit, appointment.appointee), (2, 70, spent.spender))
        self.assertEqual((spent.kind, spent.last_height), ("cancel", 71))
        self.assertEqual((revocation.nonce, revocation.last_height, revocation.appointee), (None, None, spent.spender))


if __name__ == "__main__":
    unittest.main()
