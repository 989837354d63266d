//! A Bitcoin library that we did not write must find Basalt to be an ordinary node.

use std::path::Path;
use std::process::Command;

use basalt::server::Config;

use crate::process::{Basalt, CREDENTIAL, config};

#[test]
fn python_bitcoinlib_signs_and_sends_a_payment_and_checks_every_block() {
    let manifest = Path::new(env!("CARGO_MANIFEST_DIR"));
    let dir = tempfile::tempdir().unwrap();
    let basalt = Basalt::start(&Config {
        block_interval_ms: Some(50),
        p2p_listen: Some(([127, 0, 0, 1], 0).into()),
        ..config(dir.path())
    });

    let exit = Command::new(manifest.join("../../.venv/bin/python"))
        .arg(manifest.join("tests/basalt/outsider.py"))
        .args([&basalt.address.to_string(), &basalt.p2p_port.unwrap().to_string(), CREDENTIAL])
        .output()
        .expect("python-bitcoinlib is missing: run scripts/test, which installs it in .venv");
    assert!(exit.status.success(), "{}", String::from_utf8_lossy(&exit.stderr));
}
