//! That the interpreter really checks each input, and that its work holds up nobody else.

use std::sync::{Arc, RwLock, mpsc};
use std::time::Duration;

use basalt::control::Client;
use basalt::server::{Config, Server};
use basalt::{Reject, Rules};
use bitcoin::consensus::encode::serialize_hex;
use bitcoin::key::{Keypair, Secp256k1, TapTweak};
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::taproot::{LeafVersion, TaprootBuilder};
use bitcoin::{Amount, ScriptBuf, TapSighashType, Transaction, TxOut, Txid, Witness};
use serde_json::{Value, json};

use crate::kit::{COIN, World, output, spend};

fn key() -> Keypair {
    Keypair::from_seckey_slice(&Secp256k1::new(), &[7; 32]).unwrap()
}

#[test]
fn every_taproot_input_needs_its_own_signature_over_this_very_transaction() {
    let secp = Secp256k1::new();
    let script_pubkey = ScriptBuf::new_p2tr(&secp, key().x_only_public_key().0, None);
    // One size is checked on the caller's thread, the other in parallel.
    for inputs in [3, 40] {
        let spent = vec![TxOut { value: Amount::ONE_BTC, script_pubkey: script_pubkey.clone() }; inputs];
        let mut world = World::with(Rules::default(), spent.clone());
        let coins: Vec<_> = (0..inputs as u32).map(|vout| world.coin(vout)).collect();
        let mut honest = spend(&coins, vec![output(COIN)]);
        let mut sighashes = SighashCache::new(honest.clone());
        for (index, input) in honest.input.iter_mut().enumerate() {
            let all = Prevouts::All(&spent);
            let sighash = sighashes.taproot_key_spend_signature_hash(index, &all, TapSighashType::Default);
            let tweaked = key().tap_tweak(&secp, None).to_keypair();
            let signature = secp.sign_schnorr_no_aux_rand(&sighash.unwrap().into(), &tweaked);
            input.witness = Witness::from_slice(&[signature.serialize()]);
        }

        for input in 1..inputs {
            for witness in [Witness::new(), honest.input[0].witness.clone()] {
                let mut forged = honest.clone();
                forged.input[input].witness = witness;
                assert_eq!(world.ledger.submit(forged), Err(Reject::Script { input }));
            }
        }
        let redirected = Transaction { output: vec![output(COIN + 1)], ..honest.clone() };
        assert_eq!(world.ledger.submit(redirected), Err(Reject::Script { input: 0 }));
        world.ledger.submit(honest).unwrap();
    }
}

#[test]
fn a_taproot_spend_that_is_valid_but_that_core_would_not_relay_is_refused() {
    let submit = |leaf: Vec<u8>, argument_bytes: usize, annex: bool| {
        let leaf = ScriptBuf::from_bytes(leaf);
        let tree = TaprootBuilder::new().add_leaf(0, leaf.clone()).unwrap();
        let tree = tree.finalize(&Secp256k1::new(), key().x_only_public_key().0).unwrap();
        let control = tree.control_block(&(leaf.clone(), LeafVersion::TapScript)).unwrap().serialize();
        let spent =
            [TxOut { value: Amount::ONE_BTC, script_pubkey: ScriptBuf::new_p2tr_tweaked(tree.output_key()) }];
        let mut world = World::with(Rules::default(), spent.to_vec());
        let mut tx = spend(&[world.coin(0)], vec![output(COIN / 2)]);
        tx.input[0].witness = Witness::from_slice(&[vec![1; argument_bytes], leaf.into_bytes(), control]);
        if annex {
            tx.input[0].witness.push([0x50]);
        }
        assert!(basalt::verify_input(&tx, &spent, 0));
        world.ledger.submit(tx).map(drop).map_err(|reject| reject.reason())
    };
    let (op_nop, op_success) = (0x61, 0x50);
    assert_eq!(submit(vec![op_nop], 80, false), Ok(()));
    assert_eq!(submit(vec![op_nop], 81, false), Err("bad-witness-nonstandard"));
    assert_eq!(submit(vec![op_nop], 80, true), Err("bad-witness-nonstandard"));
    assert_eq!(submit(vec![op_success], 80, false), Err("bad-witness-nonstandard"));
}

/// Occupies every script thread, as an endless sweep would, until `gate` can be read.
fn occupy_script_threads(gate: Arc<RwLock<()>>) {
    let (arrived, arrivals) = mpsc::channel();
    rayon::spawn_broadcast(move |_| {
        arrived.send(()).unwrap();
        drop(gate.read());
    });
    arrivals.iter().take(rayon::current_num_threads()).for_each(drop);
}

#[test]
fn a_payout_a_block_and_a_sweep_checked_before_do_not_wait_for_the_script_threads() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let (dir, genesis_outputs) = (tempfile::tempdir().unwrap(), vec![output(COIN); 4003]);
    let world = World::with(Rules::default(), genesis_outputs.clone());
    let config =
        Config { data_dir: dir.path().into(), credential: "c".into(), genesis_outputs, ..Config::default() };
    let server = runtime.block_on(Server::bind(config)).unwrap();
    let client = Client::new(server.address(), "c").unwrap();
    runtime.spawn(server.serve());
    let encode = |first: u32, inputs: u32| {
        let coins: Vec<_> = (first..first + inputs).map(|vout| world.coin(vout)).collect();
        serialize_hex(&spend(&coins, vec![output(u64::from(inputs) * COIN - 50_000)]))
    };
    let send = |hex: String| {
        let client = client.clone();
        runtime.spawn(async move { client.rpc::<Txid>("sendrawtransaction", json!([hex])).await.unwrap() })
    };
    runtime.block_on(client.rpc::<Value>("testmempoolaccept", json!([[encode(0, 80)]]))).unwrap();

    let gate = Arc::new(RwLock::new(()));
    let closed = gate.write().unwrap();
    occupy_script_threads(gate.clone());
    let checked_before = send(encode(0, 80));
    let sweeps: Vec<_> = (1..50).map(|sweep| send(encode(sweep * 80, 80))).collect();
    let payout = send(encode(4000, 3));
    let unhindered = async {
        let (checked_before, payout) = (checked_before.await.unwrap(), payout.await.unwrap());
        let hash = client.mine(1).await.unwrap()[0];
        let block: Value = client.rpc("getblock", json!([hash])).await.unwrap();
        assert_eq!(block["tx"].as_array().unwrap()[1..], [json!(payout), json!(checked_before)]);
    };
    runtime.block_on(async { tokio::time::timeout(Duration::from_secs(120), unhindered).await }).unwrap();

    drop(closed);
    for sweep in sweeps {
        runtime.block_on(sweep).unwrap();
    }
}
