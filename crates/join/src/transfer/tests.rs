//! A snapshot with more runs of references than the window holds, from peers of which some are slow, false or empty.

use store::{MemoryStore, RUN_ENTRIES, Store};

use super::*;
use crate::message::{Answer, Message};

const RUNS: usize = WINDOW + 4;
const STEP: Millis = Millis(10);

#[derive(Clone, Copy, PartialEq)]
enum Peer {
    Honest,
    /// It answers just before its time is up.
    Slow,
    False,
    Lacking,
}

struct Snapshot {
    manifest: Manifest,
    chunks: BTreeMap<Digest, Vec<u8>>,
}

/// Its runs begin as those of every other do.
fn snapshot(runs: usize, accounts: u8) -> Snapshot {
    let run =
        |number: usize| Vec::from_iter((0..4 * RUN_ENTRIES).flat_map(|it| (it * 256 + number).to_le_bytes()));
    let mut chunks = BTreeMap::new();
    let mut part = |name: &str, all: Vec<Vec<u8>>| {
        let named = Vec::from_iter(all.iter().map(|it| Chunk::of(it)));
        chunks.extend(named.iter().map(|it| it.digest).zip(all));
        Part { name: name.into(), chunks: named }
    };
    let references = (0..runs).map(run).chain([vec![1; 32]]).collect();
    let parts = vec![part("accounts", vec![vec![accounts; 48]]), part(reference_list::PART, references)];
    Snapshot { manifest: Manifest::new(parts).unwrap(), chunks }
}

/// Fetches until the transfer is complete or stuck. Returns the transfer, the time, and how many chunks were asked for.
fn fetch(store: &Arc<MemoryStore>, snapshot: &Snapshot, peers: &[Peer]) -> (Transfer, Millis, usize) {
    let (mut sources, mut now, mut asked) = (Sources::default(), Millis::ZERO, 0);
    for peer in (0..peers.len()).map(|it| Sender([it as u8; 32])) {
        sources.connect(peer);
        sources.note_offer(peer, Some(&Answer::Offer));
    }
    let (mut transfer, mut due) =
        (Transfer::new(store.clone(), &snapshot.manifest, now).unwrap(), Vec::new());
    loop {
        transfer.step(&mut sources, now);
        if transfer.is_complete() || transfer.is_stuck(&sources, now) {
            return (transfer, now, asked);
        }
        now += STEP;
        for action in std::mem::take(&mut sources.actions) {
            match action {
                Action::Send { to, bytes, .. }
                    if let Some(Message::Question(id, _)) = Message::of(&bytes) =>
                {
                    let is_slow = peers[usize::from(to.0[0])] == Peer::Slow;
                    due.push((
                        if is_slow { now + timeouts::DOWNLOAD.since(STEP.times(2)) } else { now },
                        to,
                        id,
                    ));
                    asked += 1;
                }
                Action::Work(job) => match job.run().0 {
                    Outcome::Checked { peer, digest, verdict } => {
                        if transfer.note_checked(digest, verdict, now).unwrap() == 0 {
                            sources.fail(peer, now);
                        }
                    }
                    Outcome::Imported(Ok(())) => transfer.note_imported(now),
                    _ => panic!("a run was not imported"),
                },
                other => panic!("{other:?}"),
            }
        }
        for (_, peer, id) in due.extract_if(.., |it| it.0 <= now) {
            let Question::Chunk(digest) = sources.close(peer, id).unwrap().question else { panic!() };
            let mut bytes = snapshot.chunks[&digest].clone();
            match peers[usize::from(peer.0[0])] {
                Peer::Lacking => sources.fail(peer, now),
                kind => {
                    bytes[0] ^= u8::from(kind == Peer::False);
                    transfer.take(peer, digest, bytes, &mut sources);
                    sources.succeed(peer, STEP);
                }
            }
        }
    }
}

#[track_caller]
fn expect_whole(store: &MemoryStore, snapshot: &Snapshot) {
    let read =
        |chunk: Chunk| reference_list::chunk(store, chunk.digest).or_else(|| store.shelf().get(chunk.digest));
    assert!(snapshot.manifest.chunks().all(|chunk| read(chunk).is_some_and(|it| chunk.matches(&it))));
    // The runs are written once, so the shelf has only the accounts, the last references and the manifest.
    assert_eq!(store.shelf().names().len(), 3);
}

#[test]
fn slow_false_and_empty_peers_hold_up_no_run_for_long() {
    let (store, snapshot) = (MemoryStore::shared(), snapshot(RUNS, 1));
    let peers = [Peer::Slow, Peer::Slow, Peer::False, Peer::Lacking, Peer::Honest];

    let (transfer, took, _) = fetch(&store, &snapshot, &peers);

    assert!(transfer.is_complete() && took < Millis(3_000), "{took}");
    expect_whole(&store, &snapshot);
}

#[test]
fn a_transfer_that_no_peer_serves_is_stuck_and_has_stored_nothing() {
    let (store, snapshot) = (MemoryStore::shared(), snapshot(1, 1));

    let (transfer, ..) = fetch(&store, &snapshot, &[Peer::False, Peer::Lacking]);

    assert_eq!(transfer.bytes_left, snapshot.manifest.bytes());
}

#[test]
fn a_later_snapshot_needs_only_what_is_new_and_an_earlier_one_is_refused() {
    let (store, first, later) = (MemoryStore::shared(), snapshot(4, 1), snapshot(6, 2));
    fetch(&store, &first, &[Peer::Honest]);
    store.sync().unwrap();
    let store = store.after_crash();

    let (.., asked) = fetch(&store, &later, &[Peer::Honest]);

    assert_eq!(asked, 3);
    expect_whole(&store, &later);
    assert!(Transfer::new(store, &first.manifest, Millis::ZERO).is_err());
}
