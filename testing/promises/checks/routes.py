"""The rules that hold for every answer of the API, on a sample of whole answers and on the probes."""

from __future__ import annotations

import json
import re
from functools import cache
from typing import TYPE_CHECKING, Any

import jsonschema_rs

from .findings import Findings, lines_for

if TYPE_CHECKING:
    from record import Record


def _probes(record: Record, check: str, *statuses: int) -> Findings:
    for probe in lines_for(record, "probe", check):
        yield probe.status in statuses, f"{probe}, {record.when(probe.t)}"


def always_answers(record: Record) -> Findings:
    return _probes(record, "always_answers", 200)


def operator_in_a_flood(record: Record) -> Findings:
    return _probes(record, "operator_in_a_flood", 200)


def foreign_host(record: Record) -> Findings:
    return _probes(record, "foreign_host", *range(400, 500))


def foreign_origin(record: Record) -> Findings:
    for probe in lines_for(record, "probe", "foreign_origin"):
        yield probe.allows is None, f"{probe.node} allows the origin {probe.allows}, which it does not list"


def unknown_parameters(record: Record) -> Findings:
    for probe in lines_for(record, "probe", "unknown_parameters"):
        if probe.status != 503:
            yield probe.status == 400 and json.loads(probe.error)["code"] == "malformed", str(probe)


def final_means_used(record: Record) -> Findings:
    errors = [call.reply for call in record.lines["call"] if call.status >= 400 and call.reply]
    errors += [outcome["refused"] for call in record.replies("/requests/batch") for outcome in call.reply if "refused" in outcome]
    for error in errors:
        if error.get("final") or error["code"] == "nonce_used":
            yield error.get("final") and error["code"] in ("nonce_used", "reference_used"), f"a node answered {error}"


def waits_explained(record: Record) -> Findings:
    for sample in record.lines["sample"]:
        for status in sample.reply if (sample.path, sample.status) == ("/requests/lookup", 200) else []:
            if status and (told := status["withdrawal"]) and status["state"] != "paid":
                ok = told["ahead"] is not None and told["ahead"] <= told["seq"] and (told["expected_seconds"] is not None or told["delay"])
                yield ok, "" if ok else f"{sample.node} said {status}, {record.when(sample.t)}"


def members_unnamed(record: Record) -> Findings:
    """Only a device, which is no secret, may show its role."""
    for sample in record.lines["sample"]:
        if sample.path in ("/status", "/election") and sample.status == 200:
            void = sample.reply.get("void") or {}
            shown = [
                None if sample.node.startswith("device") else sample.reply.get("role"),
                void.get("self_vote_ms"),
                void.get("objection"),
            ]
            yield shown == [None] * 3, f"the public port of {sample.node} showed {shown}, {record.when(sample.t)}"


def _closed(schema: Any) -> Any:
    """The same schema, but that an object may have no field which it does not describe. A condition names only some fields."""
    if isinstance(schema, dict):
        closing = {"additionalProperties": False} if "properties" in schema else {}
        return closing | {name: each if name in ("if", "then", "else") else _closed(each) for name, each in schema.items()}
    return [_closed(each) for each in schema] if isinstance(schema, list) else schema


def answers_match_openapi(record: Record) -> Findings:
    if not (document := record.openapi):
        return
    components = _closed(document["components"])
    # A route with no parameter in its path goes before one that it would match.
    routes = [(re.compile(re.sub(r"{\w+}", "[^/]+", route)), route) for route in sorted(document["paths"], key=lambda route: "{" in route)]

    @cache
    def validator(route: str | None, method: str, status: int) -> Any:
        responses = document["paths"].get(route, {}).get(method, {}).get("responses", {})
        response = responses.get(str(status), responses.get("default"))
        return jsonschema_rs.validator_for(
            response["content"]["application/json"]["schema"] | {"components": components} if response else False
        )

    for sample in (sample for sample in record.lines["sample"] if sample.path != "/openapi.json"):
        route = next((route for pattern, route in routes if pattern.fullmatch("/v1" + sample.path.split("?")[0])), None)
        error = next(validator(route, sample.method, sample.status).iter_errors(sample.reply), None)
        yield error is None, f"{sample.node} answered {sample.path} outside the document: {error and error.message[:300]}"
