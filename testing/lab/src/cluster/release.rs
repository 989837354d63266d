//! What the releases 0.3.0 and 0.4.0 can read. Each refuses a genesis or a setting that it does not know.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;
use std::{fs, io};

use anyhow::Context;
use node::Config;
use toml::{Table, Value};

/// The newest version of genesis that release 0.3.0 reads, which starts a network under its newest rules.
pub(super) const GENESIS_OF_0_3_0: u32 = 5;
/// The same for release 0.4.0, which is the first to check a block key and to consolidate.
pub(super) const GENESIS_OF_0_4_0: u32 = 6;

/// Their override takes only a seal's number. The binaries of release 0.3.0 call themselves 0.2.0.
pub(crate) const RELEASES_WITHOUT_NAMED_BLOCKS: [&str; 3] = ["0.1.0", "0.2.0", "0.3.0"];

/// The settings that stand in no section, or whose sections have no fixed fields.
const PLAIN: &[&str] = &["genesis", "data_dir", "testing", "refuse_coordinators", "device_names", "rigs"];

const SECTIONS: &[(&str, &[&str])] = &[
    ("keys", &["identity", "signing", "rig_owners", "sponsor"]),
    ("signer", &["socket", "data_dir"]),
    ("elections", &["self_vote", "self_vote_seconds"]),
    ("p2p", &["listen", "bootstrap", "federation", "proxy", "hidden", "private"]),
    ("api", &["listen", "calls_per_second", "cors_origins", "index", "sponsor_sats_per_day"]),
    ("operator", &["listen", "hosts"]),
    ("basalt", &["url", "cookie_file", "ca_cert", "user", "p2p"]),
    (
        "faults",
        &[
            "cut_off",
            "cut_is_silent",
            "region",
            "disk_sync_ms",
            "device_operation_ms",
            "clock_offset_ms",
            "compromised",
            "withholding",
            "derive_seconds",
            "share_derivations_in",
            "machine_memory",
        ],
    ),
];

/// The version of genesis with which the release in `binary` founds a network.
pub(super) fn genesis_version(binary: &Path) -> anyhow::Result<u32> {
    let said = Command::new(binary)
        .arg("--version")
        .output()
        .with_context(|| format!("running {}", binary.display()))?;
    // The programs of release 0.3.0 call themselves 0.2.0.
    Ok(if said.stdout.starts_with(b"larkspur 0.2.0") { GENESIS_OF_0_3_0 } else { GENESIS_OF_0_4_0 })
}

/// The release accepts a founding mark in a machine's `memory` only if no other user can touch it.
pub(super) fn make_private(memory: &Path) -> io::Result<()> {
    if !memory.try_exists()? {
        return Ok(());
    }
    fs::read_dir(memory)?
        .try_for_each(|it| fs::set_permissions(it?.path(), fs::Permissions::from_mode(0o600)))
}

/// The text of a file with those of these settings that the release knows.
pub(super) fn settings(config: &Config) -> anyhow::Result<String> {
    let mut table: Table = config.to_toml()?.parse()?;
    table.retain(|name, value| match (SECTIONS.iter().find(|(section, _)| *section == name), value) {
        (Some((_, known)), Value::Table(section)) => {
            section.retain(|name, _| known.contains(&name));
            true
        }
        _ => PLAIN.contains(&name),
    });
    Ok(toml::to_string_pretty(&table)?)
}
