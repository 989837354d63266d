//! `larkspur keygen` and `larkspur pubkey`: each party makes its own keys, and hands out only what is printed.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use node::Identity;
use primitives::Bech32Key;
use serde_json::json;

use wallet::output::Output;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The key file.
    file: PathBuf,
    #[command(flatten)]
    output: Output,
}

pub(crate) fn generate(Args { file, output }: Args) -> anyhow::Result<ExitCode> {
    let secret = keyfile::generate();
    let written = keyfile::write(&file, std::slice::from_ref(&secret)).map_err(anyhow::Error::from);
    if written.is_ok() {
        // Only a device of a new network needs the mark, and one that lacks it tells its operator what to do.
        _ = node::Memory::default().mark_unused(&secret);
    }
    output.finish(written.and_then(|()| show(&file, output)))
}

pub(crate) fn inspect(Args { file, output }: Args) -> anyhow::Result<ExitCode> {
    output.finish(show(&file, output))
}

fn show(file: &Path, output: Output) -> anyhow::Result<ExitCode> {
    for secret in keyfile::read_some(file)? {
        let (key, identity) = (Bech32Key(secret.key()), Identity::of(&secret));
        output.show(
            &json!({"key": key, "hex": key.0, "identity": identity}),
            &[
                ("public key", format!("{key}  (of a device, a producer, a rig or an account)")),
                ("in hex", format!("{}  (as blocks, scripts and the list of signers show it)", key.0)),
                ("identity", format!("{identity}  (of a node, if this is its keys.identity)")),
            ],
        )?;
    }
    Ok(ExitCode::SUCCESS)
}
