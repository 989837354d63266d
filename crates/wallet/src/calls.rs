//! Reaching the node and the Basalt server, and the calls that several commands share.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Context;
use api::{Client, ClientError, ErrorCode};
use primitives::{Height, Millis};

use super::Wallet;
use super::progress::Progress;

const PATIENCE: Duration = Duration::from_secs(60);
pub(super) const RETRY_AFTER: Duration = Duration::from_secs(1);
/// A node's rate limit refills in a second, so a longer pause would leave it unused.
const RATE_LIMIT_PAUSE: Duration = Duration::from_millis(250);

pub(super) fn connect(url: String, ca_cert: Option<&Path>) -> anyhow::Result<Client> {
    let node = Client::new(primitives::text::trim(&url))
        .with_monotonic_reads()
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

/// Waits out a node that is not ready, or whose rate limit the command has used up.
pub(super) async fn with_retries<T>(
    call: impl AsyncFn() -> Result<T, ClientError>,
) -> Result<T, ClientError> {
    let (mut progress, mut waited) = (None, Duration::ZERO);
    while waited < PATIENCE {
        let pause = match call().await {
            Err(error) if error.code() == Some(ErrorCode::RateLimited) && waited < RETRY_AFTER => {
                RATE_LIMIT_PAUSE
            }
            Err(ClientError::Api(error)) if error.is_transient() => {
                progress
                    .get_or_insert_with(Progress::new)
                    .show((), format!("still trying: {}", error.message));
                RETRY_AFTER
            }
            answer => return answer,
        };
        tokio::time::sleep(pause).await;
        waited += pause;
    }
    call().await
}

/// Waits out only the rate limit, for a call that should fail at once if the node is not ready.
pub(super) async fn at_the_nodes_rate<T>(
    call: impl AsyncFn() -> Result<T, ClientError>,
) -> Result<T, ClientError> {
    let started = Instant::now();
    loop {
        match call().await {
            Err(error) if error.code() == Some(ErrorCode::RateLimited) && started.elapsed() < PATIENCE => {
                tokio::time::sleep(RATE_LIMIT_PAUSE).await
            }
            answer => return answer,
        }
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
