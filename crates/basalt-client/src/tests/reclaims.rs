//! No block of reclaims is too much work to read, since anyone can make one.

use std::sync::atomic::AtomicUsize;

use bitcoin::consensus::encode::serialize_hex;
use bitcoin::hashes::Hash;
use bitcoin::{Network, Txid};
use books::basalt::Witnesses;
use primitives::SecretKey;
use serde_json::Value;
use vault::DepositAddress;

use super::*;

const RECLAIMS: usize = 10;
const OTHER_INPUTS: u32 = 200;

/// Stands in for a server whose tip is full of reclaims, each in a transaction with many other inputs.
struct Stub {
    address: DepositAddress,
    parents: Vec<Transaction>,
    block: Block,
    /// With an index it reads a block for each input that it describes. Without one it has undo data, and finds no parent.
    has_index: bool,
    /// What each of the other inputs spends.
    other_script: ScriptBuf,
    /// A request that reads more blocks than this stands for one that times out.
    reads_at_once: usize,
    /// Every request with a multiple of this number fails.
    fails_every: usize,
    requests: AtomicUsize,
}

impl Stub {
    fn new() -> Self {
        let owner = SecretKey::from_seed(b"stranger");
        let address = DepositAddress::new(owner.key(), [7; 32], owner.key(), Sats(256)).unwrap();
        let parent = |number: usize| {
            let mut tx = Transaction::clone(&spend(OutPoint::new(Txid::all_zeros(), number as u32), COIN));
            tx.output.push(address.output(Sats(COIN)));
            tx
        };
        let parents = Vec::from_iter((0..RECLAIMS).map(parent));
        let mut block = bitcoin::constants::genesis_block(Network::Regtest);
        for txid in parents.iter().map(Transaction::compute_txid) {
            let mut tx = address.reclaim(&owner, OutPoint::new(txid, 1), Sats(COIN), output(FEE));
            let other = |vout| TxIn { previous_output: OutPoint::new(txid, 2 + vout), ..TxIn::default() };
            tx.input.extend((0..OTHER_INPUTS).map(other));
            block.txdata.push(tx);
        }
        let (reads_at_once, fails_every, requests) = (usize::MAX, usize::MAX, AtomicUsize::new(0));
        let other_script = always_true();
        Self { address, parents, block, has_index: true, other_script, reads_at_once, fails_every, requests }
    }

    /// The result, unless there is no such transaction, and the number of blocks that were read.
    fn result(&self, call: &Value) -> (Option<Value>, usize) {
        let is_asked = |tx: &&Transaction| json!(tx.compute_txid()) == call["params"][0];
        match call["method"].as_str().unwrap() {
            "getblockhash" => (Some(json!(self.block.block_hash())), 0),
            "getblock" => (Some(json!(serialize_hex(&self.block))), 1),
            _ if call["params"][1] == 2 => {
                let inputs = &self.block.txdata.iter().find(is_asked).unwrap().input;
                let [own, other] = [self.address.script_pubkey(), &self.other_script].map(hex::encode);
                let describe = |TxIn { previous_output: OutPoint { txid, vout }, .. }: &TxIn| {
                    let script = if *vout == 1 { &own } else { &other };
                    let script = json!({"asm": script, "desc": format!("raw({script})"), "hex": script});
                    json!({"txid": txid, "vout": vout, "prevout": {"value": bitcoin::Amount::from_sat(COIN).to_btc(), "scriptPubKey": script}})
                };
                let reads = if self.has_index { inputs.len() } else { 1 };
                (Some(json!({"vin": Value::from_iter(inputs.iter().map(describe))})), reads)
            }
            _ => {
                let parent = self.parents.iter().find(is_asked).filter(|_| self.has_index);
                (parent.map(|tx| json!(serialize_hex(tx))), 1)
            }
        }
    }

    fn answer(&self, request: &str) -> String {
        let (mut answers, mut reads) = (Vec::new(), 0);
        for call in serde_json::from_str::<Vec<Value>>(request).unwrap() {
            let (result, read) = self.result(&call);
            let error = result.is_none().then(|| json!({"code": -5, "message": "No such transaction"}));
            answers.push(json!({"id": call["id"], "result": result, "error": error}));
            reads += read;
        }
        let number = self.requests.fetch_add(1, Ordering::Relaxed) + 1;
        let fails = reads > self.reads_at_once || number.is_multiple_of(self.fails_every);
        if fails { String::new() } else { json!(answers).to_string() }
    }

    /// A client must have found what every reclaim spends after this many tries.
    async fn expect_it_read_within(mut self, tries: usize) {
        commit_to_transactions(&mut self.block);
        let paid = self.address.output(Sats(COIN));
        let reclaims = Witnesses::inputs(&self.block).count();
        let stub = Arc::new(self);
        let answer = async move |request: String| stub.answer(&request);
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = Client::new(&format!("http://{}", listener.local_addr().unwrap()), None).unwrap();
        tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
        for _ in 0..tries {
            if let Reply::Witnesses(Ok(found)) = client.serve(Request::Witnesses(BasaltHeight(0))).await {
                let spent = Vec::from_iter(found.of_inputs.into_values().map(|(_, _, spent)| spent));
                return assert_eq!(spent, vec![paid; reclaims]);
            }
        }
        panic!("the block was never read");
    }
}

#[tokio::test]
async fn no_call_grows_with_the_number_of_reclaims_or_with_the_inputs_beside_them() {
    Stub { reads_at_once: 1, ..Stub::new() }.expect_it_read_within(1).await;
}

#[tokio::test]
async fn no_call_grows_with_the_number_of_reclaims_at_a_server_without_an_index() {
    Stub { has_index: false, reads_at_once: 1, ..Stub::new() }.expect_it_read_within(1).await;
}

#[tokio::test]
async fn a_call_that_fails_does_not_undo_those_before_it() {
    Stub { reads_at_once: 1, fails_every: 5, ..Stub::new() }.expect_it_read_within(RECLAIMS).await;
}

/// Only a miner can make such scripts. Core writes each of them three times, so the answer has 72 MB.
#[tokio::test]
async fn a_reclaim_beside_inputs_with_the_longest_scripts_is_read_without_an_index() {
    let mut stub = Stub { has_index: false, other_script: vec![0x61; 10_000].into(), ..Stub::new() };
    stub.block.txdata.truncate(2);
    let inputs = &mut stub.block.txdata[1].input;
    let other =
        |vout: u32| TxIn { previous_output: OutPoint::new(Txid::all_zeros(), 2 + vout), ..TxIn::default() };
    inputs.splice(0..0, (0..1_000).map(other));
    stub.expect_it_read_within(1).await;
}
