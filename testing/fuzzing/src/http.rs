//! What the targets that go through a real socket share: a runtime, a client and a Basalt server.

use std::net::SocketAddr;
use std::sync::LazyLock;
use std::time::Duration;

use basalt::server::{Config, Server};
use bitcoin::TxOut;
use reqwest::{Client, Response};
use tokio::runtime::{Builder, Runtime};

/// Some calls wait for news by design, so an answer that takes longer is not waited for.
const TIMEOUT: Duration = Duration::from_millis(100);

pub(crate) const CREDENTIAL: &str = "fuzzing";

/// Servers make progress only while an input is being tried, which keeps each target to one core.
pub(crate) static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_current_thread().enable_all().build().expect("a runtime can be made"));

pub(crate) static CLIENT: LazyLock<Client> =
    LazyLock::new(|| Client::builder().no_proxy().build().expect("a client can be made"));

/// Sends `input`, which is a path, a newline and a body. With no body it is a `GET`.
pub(crate) async fn send(server: SocketAddr, input: &[u8]) -> Option<Response> {
    let (path, body) = input.split_at(input.iter().position(|&byte| byte == b'\n').unwrap_or(input.len()));
    let url = reqwest::Url::parse(&format!("http://{server}/{}", str::from_utf8(path).ok()?)).ok()?;
    let request = if body.is_empty() { CLIENT.get(url) } else { CLIENT.post(url).body(body.to_vec()) };
    match request.header("content-type", "application/json").timeout(TIMEOUT).send().await {
        Err(error) if error.is_timeout() || error.is_builder() => None,
        answer => Some(answer.expect("the server neither hangs up nor dies")),
    }
}

/// The servers never stop, so their directories are left among the build's files for `cargo clean`.
pub(crate) fn scratch() -> std::path::PathBuf {
    let program = std::env::current_exe().expect("the program has a path");
    tempfile::tempdir_in(program.with_file_name("")).expect("the build's directory is writable").keep()
}

/// Gives the addresses of its RPC and of its port for peers.
pub(crate) async fn start_basalt(genesis_outputs: Vec<TxOut>) -> (SocketAddr, SocketAddr) {
    let config = Config {
        data_dir: scratch(),
        credential: CREDENTIAL.into(),
        genesis_outputs,
        p2p_listen: Some(([127, 0, 0, 1], 0).into()),
        ..Config::default()
    };
    let server = Server::bind(config).await.expect("Basalt starts");
    let addresses = (server.address(), server.p2p_address().expect("the port is bound"));
    tokio::spawn(server.serve());
    addresses
}
