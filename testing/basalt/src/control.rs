//! The test controls, as a client sees them. They are no part of Bitcoin, and the network never uses them.

use std::net::SocketAddr;
use std::time::Duration;

use bitcoin::{BlockHash, TxOut, Txid};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::{CoinbasePayment, Rate};

/// Long enough to mine thousands of blocks on a busy disk.
const TIMEOUT: Duration = Duration::from_secs(300);

/// The body of `POST /control`.
#[derive(Debug, Serialize, Deserialize)]
#[serde(tag = "do", rename_all = "snake_case", deny_unknown_fields)]
pub(crate) enum Command {
    Mine { blocks: u32 },
    Pause,
    Resume,
    Reorg { depth: u32 },
    MarketRate { sat_per_vb: Rate },
    Faucet { outputs: Vec<TxOut>, sat_per_vb: Option<Rate> },
    Coinbase { outputs: Vec<TxOut> },
    Play { condition: Condition },
}

/// A state of Bitcoin Core that the server imitates. It changes the answers alone, and ends with a restart.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    /// It answers as Core 31 does when all is well.
    #[default]
    Healthy,
    /// It has seen too few transactions to estimate a fee rate.
    NoEstimate,
    /// It is still loading its block index.
    WarmingUp,
    /// It has more calls waiting than `-rpcworkqueue` allows.
    FullQueue,
    /// Its mempool is so full that it takes no transaction.
    FullMempool,
    /// It accepts nobody's password.
    WrongPassword,
    /// It has deleted the blocks below this height, and has no transaction index.
    PrunedBelow(u32),
    /// It was built from a UTXO snapshot, and has yet to download the blocks below this height.
    MissingBelow(u32),
    /// It has `-txospenderindex`.
    SpenderIndex,
    /// `prioritisetransaction` has taken a bitcoin from this transaction's fee.
    HeldBack(Txid),
    /// Its `-rpcwhitelist` has only these methods.
    Whitelist(Vec<String>),
    /// It answers as this major version does.
    Version(u32),
}

impl Condition {
    pub(crate) fn is_older_than(&self, major: u32) -> bool {
        matches!(self, Self::Version(version) if *version < major)
    }

    /// Whether the whitelist lacks `method`.
    pub(crate) fn forbids(&self, method: &str) -> bool {
        matches!(self, Self::Whitelist(methods) if methods.iter().all(|it| it != method))
    }
}

/// Why a call failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// No answer came. The call may or may not have taken effect.
    #[error("Basalt did not answer: {0}")]
    Unreachable(#[from] reqwest::Error),
    /// The server refused a control.
    #[error("Basalt refused: {0}")]
    Refused(String),
    /// The server answered an RPC with an error.
    #[error("Basalt's RPC failed with {code}: {message}")]
    Rpc {
        /// Bitcoin Core's code for it.
        code: i64,
        /// Its text.
        message: String,
    },
    /// The answer has another shape than the caller expects.
    #[error("unexpected answer from Basalt: {0}")]
    Unexpected(#[from] serde_json::Error),
}

/// Steers a running server.
#[derive(Clone)]
pub struct Client {
    http: reqwest::Client,
    address: SocketAddr,
    credential: String,
}

impl Client {
    /// A client of the server at `address`. It connects on first use.
    pub fn new(address: SocketAddr, credential: impl Into<String>) -> Result<Self, Error> {
        let http = reqwest::Client::builder().no_proxy().timeout(TIMEOUT).build()?;
        Ok(Self { http, address, credential: credential.into() })
    }

    /// Where the server listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// What opens its controls.
    pub fn credential(&self) -> &str {
        &self.credential
    }

    /// Mines `blocks` blocks now, paused or not, and returns their hashes.
    pub async fn mine(&self, blocks: u32) -> Result<Vec<BlockHash>, Error> {
        self.send(Command::Mine { blocks }).await
    }

    /// Stops automatic mining. Once this returns, no block comes unless it is asked for.
    pub async fn pause(&self) -> Result<(), Error> {
        self.send(Command::Pause).await
    }

    /// Starts automatic mining, if the server has a block interval.
    pub async fn resume(&self) -> Result<(), Error> {
        self.send(Command::Resume).await
    }

    /// Replaces the newest `depth` blocks with `depth + 1` empty ones, and returns their hashes.
    pub async fn reorg(&self, depth: u32) -> Result<Vec<BlockHash>, Error> {
        self.send(Command::Reorg { depth }).await
    }

    /// Sets the rate below which nothing is mined.
    pub async fn set_market_rate(&self, sat_per_vb: Rate) -> Result<(), Error> {
        self.send(Command::MarketRate { sat_per_vb }).await
    }

    /// Puts a transaction in the mempool that has `outputs`, in order, and then change. With no rate given
    /// it pays just above the market.
    pub async fn faucet(&self, outputs: Vec<TxOut>, sat_per_vb: Option<Rate>) -> Result<Txid, Error> {
        self.send(Command::Faucet { outputs, sat_per_vb }).await
    }

    /// Has the next block's coinbase pay `outputs`, after those that were asked for earlier. A restart before then forgets them.
    pub async fn pay_by_coinbase(&self, outputs: Vec<TxOut>) -> Result<CoinbasePayment, Error> {
        self.send(Command::Coinbase { outputs }).await
    }

    /// Answers from now on as Bitcoin Core does in that `condition`.
    pub async fn play(&self, condition: Condition) -> Result<(), Error> {
        self.send(Command::Play { condition }).await
    }

    /// Calls the ordinary RPC, with positional `params`.
    pub async fn rpc<T: DeserializeOwned>(&self, method: &str, params: Value) -> Result<T, Error> {
        let call = json!({"jsonrpc": "2.0", "id": 0, "method": method, "params": params});
        let response = self.http.post(format!("http://{}/", self.address)).json(&call).send().await?;
        let mut answer: serde_json::Map<String, Value> = response.json().await?;
        match answer.get("error") {
            None => Ok(serde_json::from_value(answer.remove("result").unwrap_or_default())?),
            Some(error) => Err(Error::Rpc {
                code: error["code"].as_i64().unwrap_or_default(),
                message: error["message"].as_str().unwrap_or_default().to_owned(),
            }),
        }
    }

    async fn send<T: DeserializeOwned>(&self, command: Command) -> Result<T, Error> {
        let request = self.http.post(format!("http://{}/control", self.address));
        let response = request.bearer_auth(&self.credential).json(&command).send().await?;
        if !response.status().is_success() {
            return Err(Error::Refused(response.text().await?));
        }
        Ok(serde_json::from_slice(&response.bytes().await?)?)
    }
}
