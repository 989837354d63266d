"""The checks of a record. Each yields (ok, complaint) for each thing that it examines, so one that yields nothing was not exercised.

They take Basalt's word that a mined signature is valid, and do not derive the whole script tree.
"""

import inspect

from . import answers, customers, deposits, elections, fields, finality, operators, payments, pools, reading, recycles, reserve, routes
from . import spenders, staged, stores, wallets

MODULES = [answers, customers, deposits, elections, fields, finality, operators, payments, pools, reading, recycles, reserve, routes]
MODULES += [spenders, staged, stores, wallets]
CHECKS = {
    name: function
    for module in MODULES
    for name, function in inspect.getmembers(module, inspect.isfunction)
    if function.__module__ == module.__name__ and not name.startswith("_")
}


def outcome(record, name):
    """How many things a check examined, and its complaints. They include what the acts noted live under that name."""
    pairs = [(note.ok, note.text) for note in record.lines["note"] if note.check == name]
    if name in CHECKS:
        pairs += CHECKS[name](record)
    return len(pairs), [complaint for ok, complaint in pairs if not ok]
