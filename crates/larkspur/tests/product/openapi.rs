//! The OpenAPI document, as other people's tools read it.

use std::process::Command;

use api::SyncState;

use crate::network::{NODES, Network, repository};

const FILES: &str = "crates/larkspur/tests/product/openapi";

/// The first node keeps the index, and does not limit calls.
async fn network() -> Network {
    let mut network = Network::founded().await;
    network.configure(NODES[0], |it| {
        let api = it.api.get_or_insert_default();
        (api.index, api.calls_per_second) = (true, 1_000_000.try_into().unwrap())
    });
    NODES.into_iter().for_each(|node| network.start(node));
    network.until(NODES[0], "it is ready", |status| status.sync_state == SyncState::Ready).await;
    network
}

fn python(network: &Network) -> Command {
    let mut python = network.program(repository(".venv/bin/python"));
    python.env("PYTHONHASHSEED", "0").env("PYTHONDONTWRITEBYTECODE", "1");
    python
}

async fn passes(network: &Network, command: Command) {
    let (passed, output) = network.output(command).await;
    assert!(passed, "{output}");
}

#[tokio::test]
async fn a_generated_client_pays_and_follows_a_withdrawal() {
    let network = network().await;
    // The hooks would only tidy the code.
    network.write("generator.yml", "post_hooks: []");
    let mut generate = python(&network);
    generate.args("-m openapi_python_client generate --fail-on-warning --config generator.yml".split(' '));
    generate.args(["--meta", "none", "--output-path", "generated", "--url"]);
    generate.arg(network.operator_url(NODES[0]) + "/v1/openapi.json");
    passes(&network, generate).await;

    let mut client = python(&network);
    client.arg(repository(FILES).join("client.py"));
    client.env("PYTHONPATH", std::env::join_paths([network.path(""), repository("examples")]).unwrap());
    passes(&network, client).await;
}

#[tokio::test]
async fn schemathesis_finds_nothing() {
    let network = network().await;
    let mut schemathesis = python(&network);
    schemathesis.args(["-m", "schemathesis.cli", "--no-color", "--config-file"]);
    schemathesis.arg(repository(FILES).join("schemathesis.toml"));
    schemathesis.env("SCHEMATHESIS_HOOKS", repository(FILES).join("hooks.py"));
    schemathesis.arg("run").arg(network.url(NODES[0]) + "/v1/openapi.json");
    passes(&network, schemathesis).await;
}
