//! Sample answers, made from the API's recorded OpenAPI document so that they have every field.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use chain::testing::{account, recipient};
use primitives::Bech32Key;
use serde_json::{Value, json};

/// Some types hold themselves, so below this depth whatever may be null is.
const MAX_DEPTH: usize = 4;

/// The routes and the schemas, by name.
static DOCUMENT: LazyLock<BTreeMap<&str, Value>> = LazyLock::new(|| {
    let lines = Vec::from_iter(include_str!("../../golden/data/api.txt").lines());
    lines.chunks(2).map(|it| (it[0], serde_json::from_str(it[1]).expect("each entry is JSON"))).collect()
});

/// A value of the schema `name`. Wherever there is a choice, it takes the one numbered `choice`.
pub(crate) fn sample(name: &str, choice: usize) -> Value {
    of(&DOCUMENT[name], (name, ""), choice, 0)
}

/// `field` names the nearest schema and its field.
fn of(schema: &Value, field: (&str, &str), choice: usize, depth: usize) -> Value {
    let inner = |schema| of(schema, field, choice, depth);
    if let Some(name) = schema["$ref"].as_str().and_then(|it| it.rsplit('/').next()) {
        return of(&DOCUMENT[name], (name, field.1), choice, depth + 1);
    }
    if let Some(values) = schema["enum"].as_array() {
        return values[choice % values.len()].clone();
    }
    if let Some(options) = schema["oneOf"].as_array() {
        let is_null = depth >= MAX_DEPTH && options.iter().any(|it| it["type"] == "null");
        return if is_null { Value::Null } else { inner(&options[choice % options.len()]) };
    }
    if let Some(parts) = schema["allOf"].as_array() {
        return parts.iter().filter_map(|it| inner(it).as_object().cloned()).flatten().collect();
    }
    match schema["type"].as_str().or(schema["type"][0].as_str()) {
        Some("object") => {
            let fields = schema["properties"].as_object().into_iter().flatten();
            fields.map(|(name, schema)| (name, of(schema, (field.0, name), choice, depth))).collect()
        }
        Some("array") => json!([inner(&schema["items"])]),
        Some("string") => text(field).into(),
        Some("integer" | "number") => 7.into(),
        Some("boolean") => choice.is_multiple_of(2).into(),
        _ => Value::Null,
    }
}

/// The document gives no pattern for the strings of an answer.
fn text((schema, field): (&str, &str)) -> String {
    let key = account(0).key();
    match field {
        "account" | "coordinator" | "signer" | "spender" | "spends_for" | "to" => Bech32Key(key).to_string(),
        "key" if schema == "Account" => Bech32Key(key).to_string(),
        "address" => api::address_of(&recipient(0)).expect("the script has an address"),
        "baton" | "deposit" | "outpoint" | "output" | "payment" | "pending_next" | "vault_output" => {
            format!("{}:1", hex::encode(key.0))
        }
        "cursor" => "1-2-3".into(),
        "signature" => hex::encode([7; 64]),
        _ => hex::encode(key.0),
    }
}
