"""The harness's keys. It passes keys, hashes and scripts around in hex, as the API does."""

from coincurve import PrivateKey

from reader.encoding import key_bytes, key_text, sha256

BTC = 10**8
unhex = bytes.fromhex


def key_of(text):
    """The key in a text `lark1…`."""
    return key_bytes(text).hex()


class Key:
    """A key pair that follows from its name, so that a seed fixes all the keys of a run."""

    def __init__(self, name):
        self.secret = sha256(name.encode())
        self.pair = PrivateKey(self.secret)
        self.hex = self.pair.public_key.format()[1:].hex()
        self.text = key_text("lark", unhex(self.hex))
        self.secret_text = key_text("larksecret", self.secret)

    def sign(self, digest):
        return self.pair.sign_schnorr(digest)

    def save(self, path):
        path.touch(0o600)
        path.write_text(self.secret_text + "\n")
