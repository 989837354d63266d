//! Servers that a stranger or a hacked node could make show another chain.

use axum::http::StatusCode;
use bitcoin::consensus::encode::serialize_hex;
use serde_json::Value;

use super::*;

/// A server whose chain ends with `blocks`, the last of them at `height`. It gives `invalidateblock` that `refusal`, or else Core's answer.
///
/// It comes with a genesis that names the first of them.
async fn server_of(
    blocks: Vec<Block>,
    height: u32,
    refusal: Option<StatusCode>,
) -> (Settings, chain::Genesis) {
    let mut genesis = chain::testing::Setup::default().genesis();
    genesis.basalt.height = BasaltHeight(height + 1 - blocks.len() as u32);
    genesis.basalt.block = blocks[0].block_hash();
    let answer = move |call: &Value| {
        let named = || blocks.iter().find(|it| json!(it.block_hash()) == call["params"][0]).unwrap();
        let at = |asked: u64| blocks.iter().nth_back(height as usize - asked as usize).unwrap().block_hash();
        let result = match call["method"].as_str().unwrap() {
            "getblockchaininfo" => {
                json!({"bestblockhash": at(height.into()), "blocks": height, "pruned": false})
            }
            "getmempoolinfo" => {
                json!({"loaded": true, "incrementalrelayfee": 0, "maxdatacarriersize": 100_000})
            }
            "getblockhash" => json!(at(call["params"][0].as_u64().unwrap())),
            "getblock" => json!(serialize_hex(named())),
            "invalidateblock" => {
                refusal.map_or(Ok(()), Err)?;
                assert_eq!(call["params"], json!([]));
                let help = "invalidateblock \"blockhash\"\n\nPermanently marks a block as invalid";
                return Ok(json!({"id": call["id"], "error": {"code": -1, "message": help}}));
            }
            _ => return Err(StatusCode::FORBIDDEN),
        };
        Ok(json!({"id": call["id"], "result": result}))
    };
    let serve = move |axum::Json(calls): axum::Json<Vec<Value>>| {
        std::future::ready(calls.iter().map(&answer).collect::<Result<Vec<_>, _>>().map(axum::Json))
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let settings = Settings::one(format!("http://{}", listener.local_addr().unwrap()), None);
    tokio::spawn(
        axum::serve(listener, axum::Router::new().route("/", axum::routing::post(serve))).into_future(),
    );
    (settings, genesis)
}

fn signers_client((settings, genesis): &(Settings, chain::Genesis)) -> Result<Client, Error> {
    Client::for_signer(settings, genesis)
}

#[tokio::test]
async fn a_separate_signer_follows_no_server_whose_chain_its_node_could_change() {
    let server = server_of(vec![basalt::genesis_block(&[output(COIN)])], 0, None).await;
    let client = signers_client(&server).unwrap();

    assert!(matches!(fetch(&client, 0, None).await, Fetched::Failed(_)));
    assert!(client.trouble(Need::Blocks).unwrap().contains("`rpcwhitelist`"));
    block(&Client::for_node(&server.0, &server.1).unwrap(), 0, None).await;
}

#[tokio::test]
async fn a_proxy_may_forbid_that_call_in_its_own_way() {
    for refusal in [StatusCode::UNAUTHORIZED, StatusCode::INTERNAL_SERVER_ERROR, StatusCode::OK] {
        let server = server_of(vec![basalt::genesis_block(&[output(COIN)])], 0, Some(refusal)).await;
        block(&signers_client(&server).unwrap(), 0, None).await;
    }
}

/// A client connects only at its first call, and this one makes none.
#[test]
fn a_process_with_keys_refuses_plain_http_to_another_machine_unless_its_settings_vouch_for_the_link() {
    let genesis = chain::testing::Setup::default().genesis();
    for (settings, is_accepted) in [
        ("url = 'http://core.invalid:8332'", false),
        (
            "url = 'http://core.invalid:8332'
trust_link = false",
            false,
        ),
        (
            "url = 'http://core.invalid:8332'
trust_link = true",
            true,
        ),
        ("url = 'https://core.invalid:8332'", true),
        ("url = 'http://127.0.0.1:8332'", true),
        (
            "url = ['http://127.0.0.1:8332', 'http://core.invalid']
trust_link = true",
            false,
        ),
        (
            "url = ['http://127.0.0.1:8332', 'http://core.invalid']
trust_link = [false, true]",
            true,
        ),
    ] {
        let settings: Settings = toml::from_str(settings).unwrap();
        for client in [Client::for_signer(&settings, &genesis), Client::for_signing_node(&settings, &genesis)]
        {
            let refusal = client.err().map(|it| it.to_string());
            assert_eq!(
                refusal.map(|it| it.contains("`basalt.trust_link = true`")),
                (!is_accepted).then_some(true)
            );
        }
        assert!(Client::for_node(&settings, &genesis).is_ok());
    }
}

#[tokio::test]
async fn a_command_takes_only_blocks_that_the_block_key_has_signed() {
    let (directory, key) = (tempfile::tempdir().unwrap(), primitives::SecretKey::from_seed(b"miner"));
    let config = Config { data_dir: directory.path().into(), ..Config::default() }.signed_by(&key);
    let server = Server::bind(config).await.unwrap();
    let client = Client::new(&format!("http://{}", server.address()), None).unwrap();
    tokio::spawn(server.serve());
    let (first, next) = (basalt::genesis_block(&[]).block_hash(), BasaltHeight(1));
    let read = async |start, block_key, min_work_bits| {
        let proof = basalt_headers::Proof { block_key, min_work_bits };
        CheckedChain::new(&client, BasaltHeight::ZERO, start, proof).await?.hash_at(next).await
    };

    assert_eq!(read(first, Some(key.key()), 1).await.unwrap(), client.block_hash(next).await.unwrap());
    let other = chain::testing::account(0).key();
    assert!(read(first, Some(other), 0).await.unwrap_err().to_string().contains("not signed"));
    assert!(read(first, None, 2).await.unwrap_err().to_string().contains("under the minimum"));
    let foreign = basalt::genesis_block(&[output(COIN)]).block_hash();
    assert!(matches!(read(foreign, None, 0).await, Err(Error::OtherChain)));
}

/// A block with what looks like an emergency payout, and then an ordinary payment.
fn block_with_a_settlement() -> Block {
    let mut block = basalt::genesis_block(&[output(COIN), output(COIN)]);
    let coin = |vout| OutPoint::new(block.txdata[0].compute_txid(), vout);
    let [mut payout, payment] = [0, 1].map(|vout| Transaction::clone(&spend(coin(vout), COIN - FEE)));
    payout.lock_time = LockTime::from_consensus(1);
    payout.output.push(TxOut { value: Amount::ZERO, script_pubkey: commitment() });
    block.txdata.extend([payout, payment]);
    block
}

/// Whether a node takes `block` as one to follow, and as one to read whole.
async fn takes(block: Block) -> [bool; 2] {
    let (hash, (settings, genesis)) = (block.block_hash(), server_of(vec![block], 1, None).await);
    let client = || Client::for_node(&settings, &genesis).unwrap();
    [
        matches!(fetch(&client(), 1, None).await, Fetched::Block { .. }),
        matches!(client().serve(Request::StaleBlock(hash)).await, Reply::StaleBlock(Ok(_))),
    ]
}

/// Neither a block's hash nor its signature covers a witness. Only the commitment in its coinbase does.
#[tokio::test]
async fn a_block_whose_witness_a_server_has_altered_is_refused() {
    let mut mined = block_with_a_settlement();
    commit_to_transactions(&mut mined);
    assert_eq!(takes(mined.clone()).await, [true; 2]);

    for witness in [Witness::from_slice(&[[1; 32]]), Witness::new()] {
        for altered in [0..1, 1..2, 2..3, 0..3] {
            let mut block = mined.clone();
            block.txdata[altered.clone()].iter_mut().for_each(|tx| tx.input[0].witness = witness.clone());
            assert_eq!(takes(block).await, [false; 2], "{altered:?} have {witness:?}");
        }
    }
}

#[tokio::test]
async fn a_block_without_a_commitment_is_taken_only_if_it_has_no_witness() {
    let mut block = block_with_a_settlement();
    block.header.merkle_root = block.compute_merkle_root().unwrap();
    assert_eq!(takes(block.clone()).await, [false; 2]);

    block.txdata.iter_mut().for_each(|tx| tx.input[0].witness.clear());
    assert_eq!(takes(block).await, [true; 2]);
}
