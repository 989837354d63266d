"""The parts of Bitcoin's script that the vault uses."""

from .encoding import le

PUSHDATA1, PUSHDATA2, PUSHDATA4 = b"\x4c", b"\x4d", b"\x4e"
IF, ENDIF, VERIFY, RETURN = b"\x63", b"\x68", b"\x69", b"\x6a"
DROP_TWO, DROP, SWAP, ADD, AT_LEAST = b"\x6d", b"\x75", b"\x7c", b"\x93", b"\xa2"
CHECKSIG, CHECKSIGVERIFY, CHECKSIGADD = b"\xac", b"\xad", b"\xba"
CHECKLOCKTIMEVERIFY, CHECKSEQUENCEVERIFY = b"\xb1", b"\xb2"


def push(data: bytes) -> bytes:
    if len(data) > 0xFF:
        return PUSHDATA2 + le(len(data), 2) + data
    return (PUSHDATA1 if len(data) > 75 else b"") + le(len(data), 1) + data


def number(value: int) -> bytes:
    """The shortest push of a number that is not negative."""
    if value <= 16:
        return bytes([0x50 + value if value else 0])
    return push(le(value, value.bit_length() // 8 + 1))


def data_in(script: bytes) -> bytes:
    """What an `OP_RETURN` with exactly one push carries, in any form of that push. Other scripts carry nothing."""
    opcode = script[1:2]
    if script[:1] != RETURN or opcode > PUSHDATA4:
        return b""
    width = {PUSHDATA1: 1, PUSHDATA2: 2, PUSHDATA4: 4}.get(opcode, 0)
    length, data = int.from_bytes(script[2 : 2 + width] if width else opcode, "little"), script[2 + width :]
    return data if length == len(data) else b""
