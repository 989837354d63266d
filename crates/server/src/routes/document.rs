//! What the OpenAPI document needs beyond the routes' own declarations, so that generators and validators can rely on it.

#![allow(clippy::indexing_slicing, reason = "it runs once, at the start, on JSON that no client has written")]

use api::{MAX_PAGE, SEEN_HEADER};
use serde_json::{Map, Value, json};

/// Bech32m may be written in either case. No pattern can state the checksum, so the format stands for it.
const ACCOUNT: &str = "^(lark1[02-9ac-hj-np-z]{58}|LARK1[02-9AC-HJ-NP-Z]{58})$";
const AN_ACCOUNT: &str = "lark10xlxvlhemja6c4dqv22uapctqupfhlxm9h8z3k2e72q4k9hcz7vqshvmzr";
const HASH: &str = "^[0-9a-fA-F]{64}$";
const SEEN: &str = "^[0-9]{1,19}-[0-9]{1,9}$";

/// The schemas of the bodies that a client sends. A name in one of these, or of a parameter, always means the same kind of text.
const SENT: [&str; 8] =
    ["Action", "AnnounceDeposit", "Encoded", "Lookup", "References", "Replaced", "SignedRequest", "Watch"];

pub(super) fn complete(mut document: Value) -> Value {
    bound_integers(&mut document);
    for (path, methods) in members(&mut document["paths"]) {
        members(methods).for_each(|(_, operation)| complete_operation(path, operation));
    }
    let schemas = &mut document["components"]["schemas"];
    SENT.into_iter().for_each(|name| describe_fields(&mut schemas[name]));
    // Generators would take a `oneOf` here for two kinds of request.
    let has = |name: &str| json!({"required": [name], "properties": {name: {"type": "integer"}}});
    let request = &mut schemas["SignedRequest"];
    request["if"] = has("nonce");
    request["then"] = json!({"properties": {"last_height": {"type": "null"}}});
    request["else"] = has("last_height");
    name_variants(schemas);
    explain_values(schemas);
    let cookie = "The contents of the operator's cookie file.";
    document["components"]["securitySchemes"]["cookie"] =
        json!({"type": "http", "scheme": "bearer", "description": cookie});
    document
}

fn complete_operation(path: &str, operation: &mut Value) {
    let header = |name, pattern, example, description| json!({"name": name, "in": "header", "description": description, "schema": {"type": "string", "pattern": pattern, "examples": [example]}});
    let mut parameters = operation["parameters"].as_array().cloned().unwrap_or_default();
    // Each stream has its own kind of cursor.
    let cursor = match path {
        "/v1/events" => "^[0-9]{1,19}-[0-9]{1,19}(-[0-9]{1,19})?$",
        _ => "^[0-9]{1,19}-[0-9]{1,9}-[0-9]{1,9}$",
    };
    for parameter in &mut parameters {
        match parameter["name"].as_str().map(String::from).as_deref() {
            Some("cursor") => parameter["schema"]["pattern"] = cursor.into(),
            Some("key") => describe("account", &mut parameter["schema"]),
            name => describe(name.unwrap_or_default(), &mut parameter["schema"]),
        }
    }
    let responses = &mut operation["responses"];
    if responses["200"]["content"].get("text/event-stream").is_some() {
        parameters.push(header("Last-Event-ID", cursor, "0-0-0", "It takes the place of `cursor`."));
    }
    let sent =
        "The greatest of each height that answers have had in this header. No older answer is then given.";
    parameters.push(header(SEEN_HEADER, SEEN, "0-0", sent));

    responses["200"]["description"] = "Success".into();
    let error = json!({"application/json": {"schema": {"$ref": "#/components/schemas/Error"}}});
    responses["default"] = json!({"description": "Any failure", "content": error});
    let shown = "The heights of the node's sealed block and of Basalt, such as `5760-290`.";
    let seen = json!({"description": shown, "required": true, "schema": {"type": "string", "pattern": SEEN}});
    members(responses).for_each(|(_, response)| response["headers"][SEEN_HEADER] = seen.clone());
    operation["parameters"] = parameters.into();
    if path.starts_with("/v1/operator/") {
        operation["security"] = json!([{"cookie": []}]);
    }
}

fn describe_fields(schema: &mut Value) {
    for (name, field) in schema.get_mut("properties").into_iter().flat_map(members) {
        describe(name, field);
        describe_fields(field);
    }
    schema.get_mut("oneOf").and_then(Value::as_array_mut).into_iter().flatten().for_each(describe_fields);
}

/// States the form of the text that has this name.
fn describe(name: &str, schema: &mut Value) {
    let (keyword, form) = match name {
        "ids" | "references" => {
            schema["maxItems"] = MAX_PAGE.into();
            return describe(name.trim_end_matches('s'), &mut schema["items"]);
        }
        "account" | "deposits" | "spender" | "to" => {
            schema["format"] = "larkspur-account".into();
            schema["examples"] = json!([AN_ACCOUNT]);
            ("pattern", ACCOUNT)
        }
        "address" | "recipient" => ("format", "basalt-address"),
        "after_tip" | "id" | "key" | "like" | "txid" => ("pattern", HASH),
        "hex" | "script" => ("pattern", "^([0-9a-fA-F]{2})*$"),
        "pending_from" => ("pattern", "^[0-9a-fA-F]{64}:(0|[1-9][0-9]{0,8})$"),
        "reference" => ("pattern", "^[!-~]{0,64}$"),
        "signature" => ("pattern", "^[0-9a-fA-F]{128}$"),
        _ => return,
    };
    schema[keyword] = form.into();
}

/// OpenAPI's own formats are signed, so a generated client would keep a `u32` in too small a type.
fn bound_integers(value: &mut Value) {
    let is_integer = |kind: &Value| kind == "integer" || kind[0] == "integer";
    match value {
        Value::Object(schema)
            if schema.get("type").is_some_and(is_integer) && schema.contains_key("minimum") =>
        {
            let format = schema.get("format").and_then(Value::as_str);
            let (format, most) = match format.map(|it| it.trim_start_matches(|it: char| !it.is_ascii_digit()))
            {
                Some("8") => ("int32", u8::MAX.into()),
                Some("16") => ("int32", u16::MAX.into()),
                Some("32") => ("int64", u32::MAX.into()),
                _ => ("uint64", u64::MAX),
            };
            schema.extend([("format".into(), format.into()), ("maximum".into(), most.into())]);
        }
        Value::Object(fields) => fields.values_mut().for_each(bound_integers),
        Value::Array(items) => items.iter_mut().for_each(bound_integers),
        _ => {}
    }
}

/// Makes each variant of an enum a schema of its own, such as `WithdrawAction` or `PaidEvent`. Generators drop those that have no name.
fn name_variants(schemas: &mut Value) {
    let mut named = Map::new();
    for (name, schema) in members(schemas) {
        for variant in schema.get_mut("oneOf").and_then(Value::as_array_mut).into_iter().flatten() {
            let tag = [&variant["required"][0], &variant["allOf"][1]["properties"]["event"]["enum"][0]];
            let Some(tag) = tag.into_iter().find_map(Value::as_str) else { continue };
            let capitalized =
                |word: &str| word.split_at_checked(1).map(|(first, rest)| first.to_uppercase() + rest);
            let name = String::from_iter(tag.split('_').filter_map(capitalized)) + name;
            // Its one field says which variant it is.
            if variant.get("required").is_some() {
                variant["additionalProperties"] = false.into();
            }
            let reference = json!({"$ref": format!("#/components/schemas/{name}")});
            named.insert(name, std::mem::replace(variant, reference));
        }
    }
    named.into_iter().for_each(|(name, variant)| schemas[name] = variant);
}

/// Adds what an enum's values mean to its description. With a `oneOf` of constants, generators would write no enum.
fn explain_values(schemas: &mut Value) {
    for (name, list) in api::meanings() {
        // The public port lacks the operator's schemas.
        if let Some(Value::String(description)) = schemas.pointer_mut(&format!("/{name}/description")) {
            *description = format!("{description}\n{list}");
        }
    }
}

fn members(object: &mut Value) -> impl Iterator<Item = (&String, &mut Value)> {
    object.as_object_mut().into_iter().flatten()
}

#[cfg(test)]
mod tests {
    use super::super::{Port, v1};
    use super::*;

    fn schemas() -> Value {
        v1(Port::Operator).1["components"]["schemas"].take()
    }

    fn meaning<'a>(schema: &'a Value, value: &str) -> &'a str {
        let mut lines = schema["description"].as_str().unwrap().lines();
        lines.find_map(|line| line.strip_prefix(&format!("- `{value}`: "))).unwrap_or_default()
    }

    #[test]
    fn every_value_of_every_enum_is_explained() {
        let mut explained = Vec::new();
        for (name, schema) in members(&mut schemas()) {
            for value in schema["enum"].as_array().into_iter().flatten().filter_map(Value::as_str) {
                assert!(meaning(schema, value).starts_with(char::is_uppercase), "{name} lacks {value}");
                explained.push(value.to_owned());
            }
        }
        assert!(explained.contains(&"passed_over".into()));
    }

    #[test]
    fn an_error_code_comes_with_its_remedy_its_status_and_whether_to_retry() {
        let codes = &schemas()["ErrorCode"];

        assert!(meaning(codes, "busy").ends_with("here or to another node. (Status 503, retryable.)"));
        assert!(meaning(codes, "nonce_used").ends_with("next nonce. (Status 409, not retryable.)"));
    }
}
