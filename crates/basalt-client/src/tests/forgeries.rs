//! Servers that show a false chain, or would let a hacked node make them show one.

use axum::http::StatusCode;
use bitcoin::CompactTarget;
use bitcoin::consensus::encode::serialize_hex;
use serde_json::Value;

use super::*;

/// A block takes about a thousand hashes. The others are a quarter of that, a fifth, and regtest's.
const BITS: u32 = 0x1f40_0000;
const QUARTER: u32 = 0x2001_0000;
const FIFTH: u32 = 0x2001_4000;
const REGTEST: u32 = 0x207f_ffff;

fn block_on(parent: Option<&Block>, bits: u32, meets_its_target: bool) -> Block {
    let mut block = basalt::genesis_block(&[output(COIN)]);
    block.header.prev_blockhash = parent.map_or(block.header.prev_blockhash, Block::block_hash);
    block.header.bits = CompactTarget::from_consensus(bits);
    while block.header.target().is_met_by(block.block_hash()) != meets_its_target {
        block.header.nonce += 1;
    }
    block
}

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
            "getblockheader" => json!(serialize_hex(&named().header)),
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
async fn a_block_must_meet_its_parents_target_or_after_a_retarget_a_quarter_of_it() {
    for (height, bits, meets_its_target, is_taken) in [
        (7, BITS, true, true),
        (7, BITS, false, false),
        (7, QUARTER, true, false),
        (2_016, QUARTER, true, true),
        (2_016, FIFTH, true, false),
        (2_016, REGTEST, true, false),
    ] {
        let parent = block_on(None, BITS, true);
        let blocks = vec![parent.clone(), block_on(Some(&parent), BITS, true)];
        let newest = block_on(blocks.last(), bits, meets_its_target);
        let server = server_of([blocks, vec![newest]].concat(), height, Some(StatusCode::FORBIDDEN)).await;
        for has_read_the_parent in [false, true] {
            let client = signers_client(&server).unwrap();
            if has_read_the_parent {
                block(&client, height - 1, None).await;
            }
            let fetched = fetch(&client, height, None).await;

            assert_eq!(matches!(fetched, Fetched::Block { .. }), is_taken, "{height} {bits:x}");
            assert_eq!(
                client.trouble(Need::Blocks).is_some_and(|it| it.contains("proof of work")),
                !is_taken
            );
        }
    }
}

#[tokio::test]
async fn a_separate_signer_follows_no_server_whose_chain_its_node_could_change() {
    let server = server_of(vec![block_on(None, REGTEST, true)], 0, None).await;
    let client = signers_client(&server).unwrap();

    assert!(matches!(fetch(&client, 0, None).await, Fetched::Unreachable));
    assert!(client.trouble(Need::Blocks).unwrap().contains("`rpcwhitelist`"));
    block(&Client::for_node(&server.0, &server.1).unwrap(), 0, None).await;
}

#[tokio::test]
async fn a_proxy_may_forbid_that_call_in_its_own_way() {
    for refusal in [StatusCode::UNAUTHORIZED, StatusCode::INTERNAL_SERVER_ERROR, StatusCode::OK] {
        let server = server_of(vec![block_on(None, REGTEST, true)], 0, Some(refusal)).await;
        block(&signers_client(&server).unwrap(), 0, None).await;
    }
}

/// Nothing but work tells a made-up block from a true one.
#[tokio::test]
#[should_panic(expected = "it takes a block that cost two hashes")]
async fn a_signer_takes_no_block_that_its_server_has_made_up() {
    let first = basalt::genesis_block(&[output(COIN)]);
    let forged = block_on(Some(&first), REGTEST, true);
    let client =
        signers_client(&server_of(vec![first, forged], 1, Some(StatusCode::FORBIDDEN)).await).unwrap();

    assert!(
        !matches!(fetch(&client, 1, None).await, Fetched::Block { .. }),
        "it takes a block that cost two hashes"
    );
}

/// A client connects only at its first call, and this one makes none.
#[test]
#[should_panic(expected = "it would believe whoever answers")]
fn a_signer_refuses_plain_http_to_another_machine() {
    let client = signers_client(&(
        Settings::one("http://core.invalid:8332", None),
        chain::testing::Setup::default().genesis(),
    ));
    assert!(client.is_err(), "it would believe whoever answers");
}
