//! Reaching the node and the Basalt server, and the calls that several commands share.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Context;
use api::{Client, ClientError, ErrorCode};
use primitives::{Height, Millis};

use super::Wallet;
use super::progress::Progress;

const PATIENCE: Duration = Duration::from_secs(60);
const SHORT_PATIENCE: Duration = Duration::from_secs(4);
pub(super) const RETRY_AFTER: Duration = Duration::from_secs(1);

pub(super) fn connect(url: String, ca_cert: Option<&Path>) -> anyhow::Result<Client> {
    let node = Client::new(primitives::text::trim(&url))
        .with_monotonic_reads()
        .waiting_out_rate_limits(PATIENCE)
        .with_tls(ca_cert)
        .context("reading --ca-cert")?;
    if node.is_exposed() {
        eprintln!(
            "warning: anyone on the way to the node can alter its answers, even a deposit address. Use https://."
        );
    }
    Ok(node)
}

impl Wallet {
    /// Every command reaches the owner's Basalt server through this.
    pub(super) async fn connect_to_basalt(&self) -> Result<basalt_client::Client, basalt_client::Error> {
        if Client::new(primitives::text::trim(&self.basalt)).is_exposed() {
            eprintln!(
                "warning: anyone on the way to your Basalt server can read its password and alter its answers. Use https://."
            );
        }
        basalt_client::Client::connect_trusting(&self.basalt, self.ca_cert.clone()).await
    }
}

/// Waits out a node that is not ready.
pub(super) async fn with_retries<T>(
    call: impl AsyncFn() -> Result<T, ClientError>,
) -> Result<T, ClientError> {
    retrying_for(PATIENCE, call).await
}

/// For a question about the past that no payment may depend on, since a node without Basalt, or with half an index, still takes payments.
/// Its error is never one to try again after.
pub(super) async fn briefly<T>(call: impl AsyncFn() -> Result<T, ClientError>) -> Result<T, ClientError> {
    retrying_for(SHORT_PATIENCE, call).await.map_err(|error| api::Error::new(ErrorCode::Other, error).into())
}

async fn retrying_for<T>(
    patience: Duration,
    call: impl AsyncFn() -> Result<T, ClientError>,
) -> Result<T, ClientError> {
    let (mut progress, started) = (None, Instant::now());
    loop {
        match call().await {
            Err(ClientError::Api(error)) if error.is_transient() && started.elapsed() < patience => {
                progress
                    .get_or_insert_with(Progress::new)
                    .show((), format!("still trying: {}", error.message));
            }
            answer => return answer,
        }
        tokio::time::sleep(RETRY_AFTER).await;
    }
}

/// The highest block up to `highest` whose time is no later than `time`, or else `lowest`.
pub(super) async fn last_block_by(
    node: &Client,
    time: Millis,
    lowest: Height,
    highest: Height,
) -> Result<Height, ClientError> {
    let (mut found, mut later) = (lowest, highest.next());
    while found.next() < later {
        let middle = found.plus(later.since(found) / 2);
        let block = with_retries(async || node.block(middle).await).await?;
        if block.is_some_and(|it| it.time_ms <= time) { found = middle } else { later = middle }
    }
    Ok(found)
}
