"""An account uses each reference once, and a named request is recorded by its last height or never."""

from collections.abc import Generator

from evidence import Evidence
from reader.references import Use, reference_errors

from .nonces import NODES_OWN_TROUBLES

# What a node answers once it holds the seal that rules the request out.
REFUSALS = {"used": "reference_used", "late": "expired"}


def one_request_for_each_reference(run: Evidence) -> Generator[tuple[str, str], None, str]:
    """The lab founds its networks with the extension."""
    uses = [
        Use(each["id"], each["kind"], each["account"], each.get("reference"), each.get("last_height"), block["height"], True, rules)
        for block in run.larkspur
        for rules in [run.amendments.rules_of(block["height"])]
        for each in block["references"]
    ]
    for use, error in reference_errors(uses):
        if error:
            yield error, str(use)
    recorded = {each["id"]: (each.get("reference"), each.get("last_height")) for block in run.larkspur for each in block["references"]}
    for line in (line for line in run.recorded("request") if "last_height" in line and line["id"] in run.heights):
        if recorded.get(line["id"]) != (line["reference"], line["last_height"]):
            yield "not recorded as it was named", str(line)
    answers = run.recorded("retried")
    for line in answers:
        if line["code"] not in (REFUSALS[line["flaw"]], *NODES_OWN_TROUBLES):
            yield "dead, and not called so", str(line)
        elif line["final"] != (line["code"] == "reference_used"):
            yield "final is not reference_used", str(line)
    return f"{len(uses)} recorded with references; {len(answers)} answers to named requests that were dead"
