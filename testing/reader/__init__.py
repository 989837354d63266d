"""The formats of both chains, for the checker and the promise check, which each have a link to this folder.

It is written from docs/formats.md, docs/api.md and the BIPs, and shares only libsecp256k1 with the Rust code.
It holds no rule of an election or of the books. Each judge has its own, so that a mistake in one shows in the other.
"""
