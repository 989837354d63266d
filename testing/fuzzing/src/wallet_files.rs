//! What the wallet reads besides lists and receipts: keys, backups, its address book, its last walk, payments to sign, and arguments.
//!
//! Oracle: an amount reads the same once the wallet has shown it.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use chain::Action;
use chain::testing::{account, recipient};
use primitives::{Bech32Key, Sats, text};
use serde_json::json;
use wallet::fuzzing::{is_argument, is_backup, is_signable, read_amount, vaults_in_address_book};

use crate::{Outcome, damage};

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    let (key, hash, amount) = (account(0).key(), "ab".repeat(32), Sats(50_000));
    let actions = [
        Action::Withdraw { script: recipient(0), amount, max_fee: Sats(900) },
        Action::Transfer { to: account(1).key(), amount },
        Action::Cancel,
    ];
    let payments = actions.map(|action| json!({"reference": "rent", "action": action}));
    let documents = [
        json!({"genesis": hash, "account": Bech32Key(key), "last_height": 99, "payments": payments}),
        json!({"internal_key": key, "merkle_root": hash, "max_fee": 4_096, "customers": {"first": 1, "last": 9}}),
        json!({"baton": format!("{hash}:0"), "height": 7, "paid": 3, "holder": 1, "addresses": [null, recipient(0)]}),
    ];
    let words = "legal winner thank year wave sausage worth useful ".repeat(3).replace("useful ", "useful\n");
    let words = words.trim_end_matches("useful\n").to_owned() + "title";
    let numbered = (1..).zip(words.split_whitespace()).map(|(number, word)| format!("{number}. {word:.4}\n"));
    let pasted = [
        numbered.collect(),
        words,
        format!("{} # a key\n", account(0).to_bech32().as_str()),
        format!("`{}`", Bech32Key(key)),
        format!("{hash}:7"),
    ];
    let typed = [
        "0.05 BTC (5000000 sat)",
        "1 250 000sat",
        "#1,132",
        "1-5000",
        "2027-01-31",
        "2027-01-31T17:00+01:00",
    ];
    let texts = documents.iter().map(ToString::to_string).chain(pasted).chain(typed.map(String::from));
    texts.map(Vec::from).collect()
}

pub(crate) fn run(input: &[u8]) -> Outcome {
    let text = &*text::decode(input).unwrap_or_default();
    let readings = [
        read_amount(text).inspect(|it| assert_eq!(read_amount(&it.1).as_ref(), Some(it))).is_some(),
        is_argument(text),
        is_backup(text),
        is_signable(text),
        serde_json::from_str::<books::walk::Walk>(text).is_ok(),
        is_key_or_address_book(input),
    ];
    Outcome::taken_if(readings.contains(&true))
}

fn is_key_or_address_book(input: &[u8]) -> bool {
    let directory = damage::directory();
    let file = directory.path().join("key.addresses");
    fs::write(&file, input).expect("there is room");
    fs::set_permissions(&file, fs::Permissions::from_mode(0o600)).expect("the file is ours");
    keyfile::read_some(&file).is_ok() | !vaults_in_address_book(&directory.path().join("key")).is_empty()
}
