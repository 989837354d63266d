//! `larkspur basalt`: runs the simulated Bitcoin as a process of its own.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use basalt::server::{Config, Server};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The server's settings, in TOML (see docs/basalt.md).
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

#[tokio::main]
pub(crate) async fn run(args: Args) -> anyhow::Result<ExitCode> {
    tracing_subscriber::fmt().with_writer(std::io::stderr).init();
    let reading = || format!("reading {}", args.config.display());
    let text = node::config::read_text(&args.config).with_context(reading)?;
    let config: Config = node::config::parse_toml(&text).with_context(reading)?;
    let key = config.signing_key();
    let server = Server::bind(config).await.context("starting Basalt")?;
    let for_peers = server.p2p_address().map(|address| format!(", and for peers on {address}"));
    let mut lines =
        vec![format!("Basalt is listening on {}{}", server.address(), for_peers.unwrap_or_default())];
    if let Some(key) = key {
        let (key, from) = (primitives::Bech32Key(key.key()), server.height() + 1);
        lines.push(format!(
            "A network whose genesis names no block key can set: signed_blocks = {{ key = \"{key}\", from = {from} }}"
        ));
    }
    // It is one write, since a script may close the pipe once it has the first line.
    let greeting = lines.join("\n") + "\n";
    print!("{greeting}");
    server.serve().await?;
    Ok(ExitCode::SUCCESS)
}
