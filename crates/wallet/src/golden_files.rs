//! The files that the wallet keeps beside its key. A build that looked for an unfinished request under another name would pay twice.

use std::fs;

use bitcoin::TapNodeHash;
use bitcoin::hashes::Hash;
use chain::testing::{account, recipient};
use chain::{Action, Request};
use primitives::{GenesisHash, Height, Sats};

use super::address_book::{AddressBook, Entry};
use super::outbox::Outbox;

#[test]
fn their_names_and_contents() {
    let (directory, network) = (tempfile::tempdir().unwrap(), GenesisHash([0x9e; 32]));
    let key_file = directory.path().join("wallet.key");
    let (outbox, request) = (
        Outbox::new(&key_file, network),
        Request::withdraw(network, &account(0), 3, recipient(0), Sats(50_000)),
    );
    let (terms, lock) = (request.action.terms(request.account), outbox.lock().unwrap());
    let all = Action::Withdraw { script: recipient(0), amount: Sats::MAX, max_fee: Sats::ZERO };
    let [finished, unfinished, all] = [(terms, None), (terms, Some(3)), (all.terms(request.account), None)]
        .map(|(terms, nonce)| outbox.command(terms, nonce));
    for command in [&finished, &unfinished, &all] {
        command.begin(&request, &lock).unwrap();
    }
    finished.finish(request.id()).and_then(|()| unfinished.leave_waiting()).unwrap();
    outbox.close(request.id()).and_then(|()| outbox.set_unwanted(request.id(), true)).unwrap();
    let named = Request::sign_with_reference(
        network,
        &account(0),
        4,
        request.action.clone(),
        "rent".parse().unwrap(),
    );
    let row = Request::named(network, &account(0), "pay".parse().unwrap(), request.action.clone(), Height(9));
    outbox.keep_batch(&[row]).unwrap();
    outbox.keep(request).and_then(|_| outbox.keep(named)).and_then(|it| outbox.give_up(it.id())).unwrap();
    api::Client::new("").with_monotonic_reads().keep_seen_in(&outbox.seen_file().unwrap()).unwrap();
    let merkle_root = TapNodeHash::hash(b"a tree");
    AddressBook::new(&key_file)
        .add(&Entry { internal_key: account(1).key(), merkle_root, max_fee: Sats(4_096), customers: None })
        .unwrap();

    let kept = fs::read_dir(directory.path().join("wallet.key.outbox")).unwrap().map(|it| it.unwrap().path());
    let mut files = Vec::from_iter(kept.chain([directory.path().join("wallet.key.addresses")]));
    files.sort();
    let mut samples = golden::Samples::default();
    for file in files {
        let name = file.strip_prefix(&directory).unwrap().to_str().unwrap();
        samples.text(name, fs::read_to_string(&file).unwrap().trim());
    }
    samples.compare("wallet.txt");
}
