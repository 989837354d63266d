//! The files that people keep, and the text that they pass to each other.

use std::fs;

use bitcoin::hex::DisplayHex;
use chain::testing::{Network, account};
use chain::{Genesis, Once, Params, Request};
use golden::Samples;
use primitives::Height;

use crate::{requests, setup};

#[test]
fn files_and_text() {
    let (net, mut samples) = (Network::new(&setup()), Samples::default());
    let genesis = serde_json::to_string_pretty(&net.genesis).unwrap();
    assert_eq!(serde_json::from_str::<Genesis>(&genesis).unwrap(), *net.genesis);
    samples.text("genesis.json", genesis);
    samples.text("its hash", net.id());
    samples.text("the settings that it may leave out", serde_json::to_string(&Params::default()).unwrap());

    let directory = tempfile::tempdir().unwrap();
    let key_file = directory.path().join("key");
    keyfile::write(&key_file, &[account(0), account(1)]).unwrap();
    samples.text("key file", fs::read_to_string(key_file).unwrap());
    samples.text("peer address", node::PeerAddress::of(&account(0), ([192, 0, 2, 1], 7700).into()));

    for request in requests(net.id()) {
        let json = serde_json::to_string(&request).unwrap();
        assert_eq!(serde_json::from_str::<Request>(&json).unwrap(), request);
        samples.text(&format!("request {}", request.id()), json);
    }
    let [Request { action, reference, .. }, ..] = requests(net.id());
    let sign = |once| Request::sign_as(net.id(), &account(0), once, action.clone(), reference.clone());
    let (named, duplicate) =
        (sign(Once::Named { last_height: Height(77) }), sign(Once::Nonce(5)).into_duplicate());
    samples.text("named request", serde_json::to_string(&named).unwrap());
    for request in [named, duplicate] {
        samples.text(
            &format!("the bytes of request {}", request.id()),
            borsh::to_vec(&request).unwrap().as_hex(),
        );
    }
    let proposal = borsh::to_vec(&net.proposal(&net.chain(), 1, 3)).unwrap();
    samples.text("device proposal", proposal.as_hex());
    samples.compare("text.txt");
}
