//! The files that the wallet keeps beside its key. A build that looked for a stored request under another name would pay twice.

use std::fs;
use std::path::{Path, PathBuf};

use bitcoin::TapNodeHash;
use bitcoin::hashes::Hash;
use chain::testing::{account, recipient};
use chain::{Action, Request};
use primitives::{GenesisHash, Height, Sats};
use tempfile::TempDir;

use crate::address_book::{self, AddressBook};
use crate::files::names_in;
use crate::outbox::Outbox;
use crate::outbox_entry::{Entries, Shown, add};

const NETWORK: GenesisHash = GenesisHash([0x9e; 32]);

fn rent(max_fee: u64, last_height: u64) -> Request {
    let action = Action::Withdraw { script: recipient(0), amount: Sats(50_000), max_fee: Sats(max_fee) };
    Request::named(NETWORK, &account(0), "rent".parse().unwrap(), action, Height(last_height))
}

fn update(outbox: &Outbox, change: impl FnOnce(&mut Entries)) {
    outbox.update(&outbox.lock().unwrap().unwrap(), change).unwrap();
}

#[test]
fn their_names_and_contents() {
    let directory = tempfile::tempdir().unwrap();
    let key_file = directory.path().join("wallet.key");
    let outbox = Outbox::new(&key_file, NETWORK);
    update(&outbox, |entries| {
        add(entries, &rent(390, 9)).has_ended = true;
        for (nonce, shown) in (0..).zip([Shown::Nothing, Shown::Submitted, Shown::Ended]) {
            add(entries, &Request::withdraw(NETWORK, &account(0), nonce, recipient(0), Sats(50_000))).shown =
                Some(shown);
        }
    });
    api::Client::new("").with_monotonic_reads().keep_seen_in(&outbox.seen_file().unwrap()).unwrap();
    let (internal_key, merkle_root) = (account(1).key(), TapNodeHash::hash(b"a tree"));
    let address = address_book::Entry { internal_key, merkle_root, max_fee: Sats(4_096), customers: None };
    AddressBook::new(&key_file).add(&address).unwrap();

    let kept = names_in(&directory.path().join("wallet.key.outbox")).unwrap();
    let mut samples = golden::Samples::default();
    for name in ["wallet.key.addresses".into()]
        .into_iter()
        .chain(kept.iter().map(|it| format!("wallet.key.outbox/{it}")))
    {
        samples.text(&name, fs::read_to_string(directory.path().join(&name)).unwrap().trim());
    }
    samples.compare("wallet.txt");
}

#[test]
fn the_signature_that_lasts_longest_is_kept() {
    let mut entries = Entries::new();
    for (signed, kept) in
        [(rent(390, 9), rent(390, 9)), (rent(900, 8), rent(390, 9)), (rent(400, 9), rent(400, 9))]
    {
        assert_eq!(add(&mut entries, &signed).request, kept);
    }
}

#[test]
fn a_damaged_outbox_or_that_of_a_later_release_is_not_taken_for_an_empty_one() {
    let directory = tempfile::tempdir().unwrap();
    let outbox = Outbox::new(&directory.path().join("wallet.key"), NETWORK);
    update(&outbox, |entries| _ = add(entries, &rent(390, 9)));
    let file = directory.path().join(format!("wallet.key.outbox/signed-{NETWORK}.json"));
    let text = fs::read_to_string(&file).unwrap();

    let later = text.replace(r#""version":1"#, r#""version":2"#);
    for (contents, cause) in
        [("", "damaged"), (&text[..text.len() - 1], "damaged"), (&later, "later release")]
    {
        fs::write(&file, contents).unwrap();
        assert!(outbox.read().unwrap_err().to_string().contains(cause), "{contents}");
    }
}

/// A copy of what the binary of release 0.3.0 wrote, with the name of its key file and its network.
fn written_by_0_3_0() -> (TempDir, PathBuf, GenesisHash) {
    let released = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../testing/golden/data/outbox-0.3.0");
    let (directory, names) = (tempfile::tempdir().unwrap(), names_in(&released).unwrap());
    let folder = directory.path().join("wallet.key.outbox");
    fs::create_dir(&folder).unwrap();
    names.iter().for_each(|name| _ = fs::copy(released.join(name), folder.join(name)).unwrap());
    let network = names.iter().find_map(|it| it.strip_prefix("seen-")).unwrap().parse().unwrap();
    let key_file = directory.path().join("wallet.key");
    (directory, key_file, network)
}

/// Each entry's amount, its reference, what was shown of it, and whether it has ended.
fn summary(entries: &Entries) -> Vec<(u64, String, Option<Shown>, bool)> {
    let mut rows =
        Vec::from_iter(entries.values().map(|it| {
            (it.request.action.amount().0, it.request.reference.to_string(), it.shown, it.has_ended)
        }));
    rows.sort();
    rows
}

#[test]
fn an_outbox_of_release_0_3_0_opens_whole() {
    let (_directory, key_file, network) = written_by_0_3_0();

    let entries = Outbox::new(&key_file, network).read().unwrap();

    let expected = [
        // The cancellation, and two payments that were followed to their end.
        (0, "cancelled", None, false),
        (10_001, "", None, false),
        (10_002, "paid", None, false),
        (10_003, "cancelled", None, true),
        // One was saved and not shown so, and one was held up.
        (10_004, "", Some(Shown::Submitted), true),
        (10_005, "", Some(Shown::Submitted), false),
        (10_006, "numbered", None, false),
        // No node got these two.
        (10_007, "", Some(Shown::Nothing), false),
        (10_008, "lost", None, false),
        (10_009, "shop-row-9", None, false),
        (10_010, "shop-row-10", None, false),
        // Its nonce was mistyped.
        (10_011, "", Some(Shown::Nothing), true),
    ];
    assert_eq!(
        summary(&entries),
        expected.map(|(sats, name, shown, has_ended)| (sats, name.into(), shown, has_ended))
    );
    assert!(
        entries.values().any(|it| it.request.action.max_fee() == Some(Sats(5_000))),
        "the higher fee is lost"
    );
    assert_eq!(Outbox::new(&key_file, NETWORK).read().unwrap(), Entries::new(), "it is of another network");
}

#[test]
fn an_old_outbox_is_taken_in_once_and_again_if_that_release_signs_more() {
    let (directory, key_file, network) = written_by_0_3_0();
    let (outbox, folder) = (Outbox::new(&key_file, network), directory.path().join("wallet.key.outbox"));
    let names = names_in(&folder).unwrap();
    update(&outbox, |entries| {
        entries.retain(|_, it| it.shown.is_some());
        entries.values_mut().for_each(|it| it.shown = Some(Shown::Ended));
    });
    assert_eq!(outbox.read().unwrap().len(), 4);
    assert!(names_in(&folder).unwrap().is_superset(&names));

    let more = Request::withdraw(network, &account(0), 7, recipient(0), Sats(50_000));
    fs::write(folder.join("unfinished-1.json"), serde_json::to_vec(&more).unwrap()).unwrap();

    let entries = outbox.read().unwrap();
    assert_eq!(entries[&more.id()].shown, Some(Shown::Nothing));
    assert_eq!(entries.values().filter(|it| it.shown == Some(Shown::Ended)).count(), 4);
}
