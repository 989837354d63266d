//! No setting switches test code on. Under `cargo test --workspace` this binary does hold that code, which is the
//! case that matters.

#![cfg(test)]

use std::fs;
use std::process::Command;

/// What `larkspurd` says as it fails on these settings. It has no genesis file, so it fails on any.
fn complaint(extra: &str) -> String {
    let directory = tempfile::tempdir().unwrap();
    let settings = r#"
        genesis = "genesis.json"
        data_dir = "data"
        keys.identity = "identity.key"
        basalt.url = "http://127.0.0.1:8332"
    "#;
    fs::write(directory.path().join("node.toml"), format!("{settings}{extra}")).unwrap();
    let mut daemon = Command::new(env!("CARGO_BIN_EXE_larkspurd"));
    let run = daemon.args(["--config", "node.toml"]).current_dir(&directory).output().unwrap();
    assert_eq!(run.status.code(), Some(1));
    String::from_utf8(run.stderr).unwrap()
}

#[test]
fn settings_that_ask_for_fault_controls_or_the_adversary_are_refused() {
    assert!(complaint("").contains("error: genesis file"));
    assert!(complaint("testing = true").contains("larkspurd has no fault controls"));
    for settings in ["faults.compromised = true", "testing = true\nfaults.compromised = true"] {
        assert!(complaint(settings).contains("error: configuration node.toml"), "{settings}");
    }
}

#[test]
fn it_says_so_in_its_log_and_its_version_if_it_holds_test_code() {
    let version = Command::new(env!("CARGO_BIN_EXE_larkspurd")).arg("--version").output().unwrap().stdout;

    assert_eq!(String::from_utf8(version).unwrap().contains("holds test code"), vault::HAS_TEST_CODE);
    assert_eq!(complaint("").contains("holds test code"), vault::HAS_TEST_CODE);
}
