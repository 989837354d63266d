//! Basalt's RPC and REST, on a real server that has a block and a mempool.
//!
//! Oracle: it answers, and without the credential it obeys no control.

use std::net::SocketAddr;
use std::sync::LazyLock;

use bitcoin::consensus::encode::serialize_hex;
use bitcoin::{Block, OutPoint, Transaction};
use serde_json::json;

use crate::Outcome;
use crate::http::{self, CREDENTIAL, RUNTIME};
use crate::mempool::{open_coin, spend};

pub(crate) struct Stage {
    pub(crate) address: SocketAddr,
    pub(crate) p2p_address: SocketAddr,
    pub(crate) genesis: Block,
    /// Each spends the coin of genesis with its own number. The first is mined, and the others are pending.
    pub(crate) spends: Vec<Transaction>,
}

pub(crate) static STAGE: LazyLock<Stage> = LazyLock::new(|| {
    RUNTIME.block_on(async {
        let outputs = vec![open_coin(1_000_000); 4];
        let genesis = basalt::genesis_block(&outputs);
        let coins = (0..3).map(|vout| OutPoint::new(genesis.txdata[0].compute_txid(), vout));
        let spends: Vec<_> = coins.map(|coin| spend(coin, &[900_000])).collect();
        let (address, p2p_address) = http::start_basalt(outputs).await;
        let control = basalt::control::Client::new(address, CREDENTIAL).expect("a client can be made");
        for (number, tx) in spends.iter().enumerate() {
            control
                .rpc::<String>("sendrawtransaction", json!([serialize_hex(tx)]))
                .await
                .expect("it is accepted");
            control.mine((number == 0).into()).await.expect("Basalt mines");
        }
        Stage { address, p2p_address, genesis, spends }
    })
});

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    let Stage { genesis, spends, .. } = &*STAGE;
    let (block, txid, raw) = (genesis.block_hash(), spends[1].compute_txid(), serialize_hex(&spends[1]));
    let calls = [
        ("getblockchaininfo", json!([])),
        ("getblockcount", json!([])),
        ("getbestblockhash", json!([])),
        ("getblockhash", json!([1])),
        ("getblockheader", json!([block, true])),
        ("getblock", json!([block, 1])),
        ("waitfornewblock", json!([1, block])),
        ("waitforblockheight", json!([1, 1])),
        ("sendrawtransaction", json!([raw, 0.1])),
        ("testmempoolaccept", json!([[raw], 0.1])),
        ("getrawtransaction", json!([txid, 1])),
        ("gettxout", json!([txid, 0, true])),
        ("gettxspendingprevout", json!([[{"txid": txid, "vout": 0}]])),
        ("getmempoolentry", json!([txid])),
        ("getmempoolcluster", json!([txid])),
        ("getrawmempool", json!([true])),
        ("getmempoolinfo", json!([])),
        ("estimatesmartfee", json!([2])),
    ];
    let calls =
        calls.map(|(method, params)| json!({"jsonrpc": "2.0", "id": 1, "method": method, "params": params}));
    let bodies = calls.iter().cloned().chain([json!(calls[..4])]).map(|body| format!("\n{body}"));
    bodies.chain([format!("rest/block/{block}.bin"), "control\n{}".into()]).map(Vec::from).collect()
}

pub(crate) fn run(input: &[u8]) -> Outcome {
    let address = STAGE.address;
    RUNTIME.block_on(async {
        let Some(answer) = http::send(address, input).await else { return Outcome::Refused };
        let taken = answer.status().is_success();
        assert!(!taken || answer.url().path() != "/control");
        _ = answer.bytes().await;
        Outcome::taken_if(taken)
    })
}
