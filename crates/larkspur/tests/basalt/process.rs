//! Starting, killing and calling a Basalt process.

use std::io::{BufRead, BufReader};
use std::net::SocketAddr;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use basalt::control::{Client, Error};
use basalt::server::{ADDRESS_FILE, Config};
use bitcoin::consensus::encode::serialize_hex;
use bitcoin::{
    Amount, BlockHash, OutPoint, ScriptBuf, Transaction, TxIn, TxOut, Witness, absolute, transaction,
};
use serde_json::Value;

pub(crate) const CREDENTIAL: &str = "open sesame";
const OP_TRUE: u8 = 0x51;

/// An output that anyone can spend.
pub(crate) fn output(sats: u64) -> TxOut {
    TxOut { value: Amount::from_sat(sats), script_pubkey: ScriptBuf::from_bytes(vec![OP_TRUE]).to_p2wsh() }
}

/// Moves a coin made by [`output`] into one of `sats`, in 96 vB. Returns the new coin and the hex to send.
pub(crate) fn spend(previous_output: OutPoint, sats: u64) -> (OutPoint, String) {
    let tx = Transaction {
        version: transaction::Version::TWO,
        lock_time: absolute::LockTime::ZERO,
        input: vec![TxIn { previous_output, witness: Witness::from_slice(&[[OP_TRUE]]), ..TxIn::default() }],
        output: vec![output(sats)],
    };
    (OutPoint::new(tx.compute_txid(), 0), serialize_hex(&tx))
}

/// Manual mining, and a genesis of one coin of 100,000 sats.
pub(crate) fn config(dir: &Path) -> Config {
    Config {
        data_dir: dir.into(),
        credential: CREDENTIAL.into(),
        genesis_outputs: vec![output(100_000)],
        acceptance_log: Some(dir.join("accepted.jsonl")),
        ..Config::default()
    }
}

pub(crate) fn genesis_coin(config: &Config) -> OutPoint {
    OutPoint::new(basalt::genesis_block(&config.genesis_outputs).txdata[0].compute_txid(), 0)
}

pub(crate) fn command(config: &Config) -> Command {
    let file = config.data_dir.join("basalt.toml");
    std::fs::write(&file, toml::to_string(config).unwrap()).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_larkspur"));
    command.arg("basalt").arg("--config").arg(file);
    command
}

/// A running server. Dropping it sends SIGKILL.
pub(crate) struct Basalt {
    child: Child,
    pub(crate) address: SocketAddr,
    pub(crate) p2p_port: Option<u16>,
    pub(crate) control: Client,
}

impl Basalt {
    pub(crate) fn start(config: &Config) -> Self {
        let mut child = command(config).stdout(Stdio::piped()).spawn().unwrap();
        let ready = BufReader::new(child.stdout.take().unwrap())
            .lines()
            .next()
            .expect("Basalt did not start")
            .unwrap();
        let p2p_port =
            ready.split_once("for peers on ").map(|(_, at)| at.parse::<SocketAddr>().unwrap().port());
        let address = std::fs::read_to_string(config.data_dir.join(ADDRESS_FILE)).unwrap().parse().unwrap();
        Self { child, address, p2p_port, control: Client::new(address, CREDENTIAL).unwrap() }
    }

    pub(crate) async fn call(&self, method: &str, params: Value) -> Value {
        self.control.rpc(method, params).await.unwrap()
    }

    /// Calls as the client with this number, which has a view of its own.
    pub(crate) async fn call_as(&self, client: u32, method: &str, params: Value) -> Value {
        let call = serde_json::json!({"method": method, "params": params});
        let request = http().post(format!("http://{}/?client={client}", self.address)).json(&call);
        request.send().await.unwrap().json::<Value>().await.unwrap()["result"].take()
    }

    /// The code and message of a call that must fail.
    pub(crate) async fn failure(&self, method: &str, params: Value) -> (i64, String) {
        match self.control.rpc::<Value>(method, params).await {
            Err(Error::Rpc { code, message }) => (code, message),
            other => panic!("{method} should have failed: {other:?}"),
        }
    }

    pub(crate) async fn post(&self, body: impl ToString) -> (u16, Value) {
        let request = http().post(format!("http://{}/", self.address)).body(body.to_string());
        let response = request.send().await.unwrap();
        (response.status().as_u16(), response.json().await.unwrap_or_default())
    }

    pub(crate) async fn rest_block(&self, hash: BlockHash) -> Option<bitcoin::Block> {
        let url = format!("http://{}/rest/block/{hash}.bin", self.address);
        let response = http().get(url).send().await.unwrap().error_for_status().ok()?;
        Some(bitcoin::consensus::deserialize(&response.bytes().await.unwrap()).unwrap())
    }
}

impl Drop for Basalt {
    fn drop(&mut self) {
        self.child.kill().ok();
        self.child.wait().ok();
    }
}

fn http() -> reqwest::Client {
    reqwest::Client::builder().no_proxy().build().unwrap()
}
