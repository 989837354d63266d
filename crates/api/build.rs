//! Tells the OpenAPI generator how the lower crates' unit types look in JSON, so that they need not know of it.

fn main() {
    let numbers = ["Sats", "Height", "Slot", "Seq", "SealNumber", "Millis", "VBytes", "FeeRate"];
    let small_numbers = ["BasaltHeight", "Epoch", "Weight"];
    let hex_strings =
        ["Key", "Signature", "GenesisHash", "BlockHash", "RequestId", "Txid", "ScriptBuf", "OutPoint"];

    let aliases = (numbers.map(|name| (name, "u64")).into_iter())
        .chain(small_numbers.map(|name| (name, "u32")))
        .chain(hex_strings.map(|name| (name, "String")));
    aliases
        .fold(utoipa_config::Config::new(), |config, (name, json)| config.alias_for(name, json))
        .write_to_file();
}
