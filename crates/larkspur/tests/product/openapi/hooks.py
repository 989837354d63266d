"""Teaches schemathesis the two formats that have checksums, and that the node takes no integer with a decimal point."""

import schemathesis
from embit import bech32
from embit.ec import PrivateKey
from hypothesis import strategies


def account(number):
    key = PrivateKey(number.to_bytes(32, "big")).xonly()
    return bech32.bech32_encode(bech32.Encoding.BECH32M, "lark", bech32.convertbits(key, 8, 5))


schemathesis.openapi.format("larkspur-account", strategies.integers(1, 1000).map(account))
schemathesis.openapi.format("basalt-address", strategies.binary(min_size=20, max_size=20).map(lambda it: bech32.encode("bcrt", 0, it)))


def without_points(value):
    if isinstance(value, dict):
        return {name: without_points(it) for name, it in value.items()}
    if isinstance(value, list):
        return [without_points(it) for it in value]
    return int(value) if isinstance(value, float) and value.is_integer() else value


@schemathesis.hook
def before_call(context, case, kwargs):
    if case.meta.generation.mode.is_positive:
        case.body = without_points(case.body)
