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
fn keys_stay_out_of_the_process_that_faces_the_network_unless_the_settings_put_them_there() {
    let signer = "signer = { socket = 'signer.sock', data_dir = 'signer' }";
    for kind in ["signing", "rig_owners"] {
        let keys = format!("keys.{kind} = ['some.key']");

        assert!(complaint(&keys).contains("could copy its keys"), "{kind}");
        assert!(complaint(&format!("{keys}\nkeys.in_this_process = false")).contains("could copy its keys"));
        for remedy in [signer, "keys.in_this_process = true"] {
            assert!(
                complaint(&format!("{keys}\n{remedy}")).contains("error: genesis file"),
                "{kind}, {remedy}"
            );
        }
        assert!(complaint(&format!("{keys}\nkeys.in_this_process = true\n{signer}")).contains("contradicts"));
    }
}

#[test]
fn it_says_so_in_its_log_and_its_version_if_it_holds_test_code() {
    let version = Command::new(env!("CARGO_BIN_EXE_larkspurd")).arg("--version").output().unwrap().stdout;

    assert_eq!(String::from_utf8(version).unwrap().contains("holds test code"), vault::HAS_TEST_CODE);
    assert_eq!(complaint("").contains("holds test code"), vault::HAS_TEST_CODE);
}

#[test]
fn the_runbooks_steps_for_a_service_give_any_settings_the_paths_of_the_units() {
    let runbook = include_str!("../../../docs/runbook.md");
    let steps = runbook.split_once("signing.key.cred\n").unwrap().1.split_once("systemctl enable").unwrap().0;
    let template = include_str!("../../../deploy/node.toml").replace("# signing =", "signing =");
    let section = |indent| {
        let lines = [("[signer]", ""), ("socket", indent), ("data_dir", indent)];
        lines.iter().fold(template.clone(), |all, (it, indent)| {
            all.replace(&format!("\n# {it}"), &format!("\n{indent}{it}"))
        })
    };
    let inline = format!("signer = {{ socket = \"signer.sock\", data_dir = \"signer\" }}\n{template}");
    for settings in [template.clone(), section(""), section("  "), inline] {
        let directory = tempfile::tempdir().unwrap();
        let file = directory.path().join("node.toml");
        fs::write(&file, settings).unwrap();

        assert!(Command::new("sh").args(["-c", steps]).current_dir(&directory).status().unwrap().success());

        let config: node::Config = node::config::parse_toml(&fs::read_to_string(file).unwrap()).unwrap();
        let signer = config.signer.expect("the node has no signer");
        assert_eq!(
            [&config.data_dir, &signer.data_dir, &signer.socket, &config.keys.signing[0]]
                .map(|it| it.to_str().unwrap()),
            [
                "/var/lib/larkspur",
                "/var/lib/larkspur-signer",
                "/run/larkspur/signer.sock",
                "/run/credentials/larkspur-signer.service/signing.key"
            ]
        );
    }
}
