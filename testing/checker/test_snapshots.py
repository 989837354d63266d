"""The format of snapshots, on the golden bytes."""

import re
import unittest
from pathlib import Path

from reader import blocks, snapshots
from reader.mined import MinedCount

GOLDEN = (Path(__file__).parents[1] / "golden/data/snapshot.hex").read_text()


def golden(name: str) -> bytes:
    return bytes.fromhex(re.findall(rf"(?m)^{name}\n((?: .*\n)*)", GOLDEN)[0])


class GoldenBytes(unittest.TestCase):
    def test_the_field_commits_to_every_byte_of_every_part(self) -> None:
        signed, manifest = snapshots.SignedSnapshot.decode(golden("field")), snapshots.read_manifest(golden("manifest"))
        self.assertEqual(snapshots.root(manifest), signed.root)
        self.assertEqual(signed.signed_digest(golden("network")), golden("what a signer signs"))
        self.assertGreater(len(golden("part headers")), snapshots.PIECE_BYTES)
        for name, chunks in manifest.items():
            data = golden(f"part {name}")
            self.assertEqual(chunks, [(snapshots.chunk_digest(data), len(data))] if data else [])

    def test_the_accounts_are_sorted_by_key(self) -> None:
        keys = list(snapshots.accounts(golden("part accounts")))
        self.assertEqual((len(keys), keys), (5, sorted(keys)))

    def test_an_annex_has_no_field_but_one_snapshot(self) -> None:
        field = (snapshots.FIELD_TAG, golden("field"))
        self.assertTrue(blocks.Annex(3, [field]).is_under(3))
        for fields in [field, field], [(2, field[1])], [(1, field[1] + b"\0")]:
            self.assertFalse(blocks.Annex(3, fields).is_under(3))

    def test_only_version_4_has_a_mined_count_and_a_block_moves_it_a_step_at_most(self) -> None:
        field = (blocks.MINED_TAG, (7).to_bytes(8, "little"))
        self.assertEqual([blocks.Annex(rules, [field]).is_under(rules) for rules in (3, 4)], [False, True])
        for stated, is_allowed in (None, False), (14_999, False), (15_000, True), (16_129, True), (16_130, False):
            count = MinedCount(backlog_per_doubling=4_000, max_tx_size=100_000, count=16_000)
            self.assertEqual(count.follow(stated, 0, 30_000, has_withdrawals=True), is_allowed)


if __name__ == "__main__":
    unittest.main()
