//! Gossip frames that parse, or nearly, and that no honest gossipsub would send.

use std::time::Duration;

use futures::AsyncReadExt;
use futures::future::join_all;
use lab::cluster::NodeId;
use p2p::Purpose;
use primitives::{Epoch, Key, Sats};
use replica::MAX_GOSSIP_BYTES;
use tokio::task::JoinSet;

use crate::floods::assert_withstands;
use crate::network::{Network, TIMEOUT, eventually};
use crate::stranger::{Scribbler, Stranger};

const VICTIM: NodeId = NodeId::Device(0);
const TOPIC: &[u8] = b"larkspur";
const VARINT_OF_3600: &[u8] = &[0x90, 0x1c];
const GOSSIP_REQUESTS: u8 = 2;
const GOSSIP_DEPOSITS: u8 = 4;

// The numbers of gossipsub's protobuf fields.
const SUBSCRIPTION: u8 = 1;
const PUBLISH: u8 = 2;
pub(crate) const CONTROL: u8 = 3;
const IHAVE: u8 = 1;
const GRAFT: u8 = 3;
const PRUNE: u8 = 4;

/// The bytes after their length.
pub(crate) fn frame(bytes: &[u8]) -> Vec<u8> {
    let (mut length, mut prefix) = (bytes.len(), Vec::new());
    while length >= 0x80 {
        prefix.push(length as u8 | 0x80);
        length >>= 7;
    }
    [&prefix, &[length as u8][..], bytes].concat()
}

pub(crate) fn field(number: u8, bytes: &[u8]) -> Vec<u8> {
    [vec![number << 3 | 2], frame(bytes)].concat()
}

fn prune(topic: &[u8], seconds: &[u8]) -> Vec<u8> {
    field(PRUNE, &[&field(1, topic)[..], &[3 << 3], seconds].concat())
}

pub(crate) fn subscription() -> Vec<u8> {
    frame(&field(SUBSCRIPTION, &[&[1 << 3, 1][..], &field(2, TOPIC)].concat()))
}

/// Gossipsub remembers each topic of a PRUNE until its backoff ends, whether or not it knows the topic and the peer is still there.
#[tokio::test]
async fn one_peer_that_prunes_invented_topics_stays_within_the_budget() {
    assert_withstands(async |victim| {
        let mut peer = Scribbler::call(Purpose::Gossip, "pruner", victim).await.unwrap();
        for round in 0..15_u32 {
            let topics = (0..130_000).map(|n| format!("{:07x}", round << 20 | n));
            let prunes = Vec::from_iter(topics.flat_map(|topic| prune(topic.as_bytes(), VARINT_OF_3600)));
            if !peer.write(&frame(&field(CONTROL, &prunes))).await {
                break;
            }
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
    })
    .await;
}

/// Two bytes on the wire decode to some 400, and each connection may have several frames waiting.
#[tokio::test]
async fn one_frame_of_empty_messages_from_each_of_ten_peers_stays_within_the_budget() {
    let frame = frame(&field(PUBLISH, b"").repeat(MAX_GOSSIP_BYTES / 2));
    assert_withstands(async |victim| {
        let calls =
            (0..10).map(async |n| Scribbler::call(Purpose::Gossip, &format!("empty {n}"), victim).await);
        let mut peers = Vec::from_iter(join_all(calls).await.into_iter().flatten());
        join_all(peers.iter_mut().map(|peer| peer.write(&frame))).await;
        tokio::time::sleep(Duration::from_secs(3)).await;
        peers
    })
    .await;
}

/// The node asks for each id in an IWANT, and 512 of those may wait for a peer that does not read them.
#[tokio::test]
async fn one_peer_that_offers_huge_message_ids_and_reads_nothing_stays_within_the_budget() {
    assert_withstands(async |victim| {
        let mut peer = Scribbler::call(Purpose::Gossip, "boaster", victim).await.unwrap();
        for n in 0..=u8::MAX {
            let offer = [field(1, TOPIC), field(2, &vec![n; MAX_GOSSIP_BYTES])].concat();
            if !peer.write(&frame(&field(CONTROL, &field(IHAVE, &offer)))).await {
                break;
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        peer
    })
    .await;
}

/// Each GRAFT during a backoff is answered with a PRUNE, in a queue that has no bound.
#[tokio::test]
async fn peers_that_keep_grafting_and_read_nothing_stay_within_the_budget() {
    let grafts = frame(&field(CONTROL, &field(GRAFT, &field(1, TOPIC)))).repeat(1_000);
    let greeting = [subscription(), frame(&field(CONTROL, &prune(TOPIC, &[10])))].concat();
    assert_withstands(async |victim| {
        let grafters = (0..12).map(async |n| {
            let mut peer = Scribbler::call(Purpose::Gossip, &format!("grafter {n}"), victim).await?;
            peer.write(&greeting).await;
            let graft = async {
                // The rate limit allows 10,000 frames a second.
                while peer.write(&grafts).await {
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
            };
            _ = tokio::time::timeout(Duration::from_secs(30), graft).await;
            Some(peer)
        });
        join_all(grafters).await
    })
    .await;
}

/// A message's `key` is neither checked nor charged for, and gossipsub passes it on.
#[tokio::test]
async fn a_node_passes_on_no_bytes_that_it_has_not_validated() {
    let mut network = Network::start().await;
    let mut peer = Scribbler::call(Purpose::Gossip, "padder", &network.config(VICTIM)).await.unwrap();

    let requests = borsh::to_vec(&(GOSSIP_REQUESTS, [0_u64; 2], vec![network.withdrawal()])).unwrap();
    let message = [field(2, &requests), field(4, TOPIC), field(6, &vec![7; 2_000_000])].concat();
    peer.write(&frame(&field(PUBLISH, &message))).await;

    // A node that passed the frame on would be dropped for it in turn.
    let drops = |node| network.log(node).matches("dropped a peer").count();
    eventually("the padder is dropped", async || (drops(VICTIM) == 1).then_some(())).await;
    network.still_pays_through(VICTIM).await;
    assert!(
        network.cluster.nodes().all(|node| node == VICTIM || !network.log(node).contains("dropped a peer"))
    );
}

/// Gossipsub keeps a record of each id that it has asked for, and asks for none that it has a record of.
#[tokio::test]
async fn a_message_that_was_offered_and_never_came_is_forgotten_and_can_be_asked_for_again() {
    const ID: [u8; 32] = [0xab; 32];
    let network = Network::start().await;
    let mut peer = Scribbler::call(Purpose::Gossip, "teaser", &network.config(VICTIM)).await.unwrap();
    let mut incoming = peer.incoming.recv().await.unwrap();

    let offer = frame(&field(CONTROL, &field(IHAVE, &[field(1, TOPIC), field(2, &ID)].concat())));
    let keeps_offering = async {
        while peer.write(&offer).await {
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    };
    let is_asked_twice = async {
        let (mut heard, mut byte) = (Vec::new(), [0]);
        while heard.windows(ID.len()).filter(|it| *it == ID).count() < 2 {
            incoming.read_exact(&mut byte).await.unwrap();
            heard.extend(byte);
        }
    };
    tokio::select! {
        () = keeps_offering => panic!("the node hung up"),
        asked = tokio::time::timeout(TIMEOUT, is_asked_twice) => asked.expect("the node asked only once"),
    }
}

/// A field that runs past the end of its message makes the decoder subtract below zero. That ends the connection's task and
/// not the process, so nothing tells the node that the peer is gone.
#[tokio::test]
async fn a_frame_whose_lengths_disagree_panics_nothing_and_leaves_no_slot_taken() {
    let network = Network::start().await;
    let (victim, client) = (network.config(VICTIM), network.cluster.client(VICTIM).unwrap());
    let mut ghosts = Vec::new();
    for n in 0..12 {
        let mut peer = Scribbler::call(Purpose::Gossip, &format!("ghost {n}"), &victim).await.unwrap();
        peer.write(&frame(&[PUBLISH << 3 | 2, 1, 7 << 3 | 2, 0])).await;
        ghosts.push(peer);
    }

    let is_dealt_with =
        |log: &String| log.contains("panicked") || log.matches("dropped a peer").count() == 12;
    let log =
        eventually("the frames are read", async || Some(network.log(VICTIM)).filter(is_dealt_with)).await;
    assert!(!log.contains("panicked"), "{log}");
    let status = async || client.status().await.ok().filter(|it| it.independent_peers <= it.peers);
    eventually("their slots are free", status).await;
    assert!(Stranger::call("newcomer", &victim).await.is_some());
}

/// Each peer stays within its own rate limit, and every frame is one that an honest node could send.
#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn a_crowd_that_gossips_false_announcements_stays_within_the_budget() {
    let lies = |salt: [u64; 2]| {
        let lie = |vout| {
            let outpoint =
                bitcoin::OutPoint { vout: (salt[1] as u32) << 8 | vout, ..bitcoin::OutPoint::null() };
            let (amount, max_fee) = (Sats(1 << 30), Sats(1 << 20));
            let deposit = policy::tx::deposit::Deposit {
                outpoint,
                amount,
                account: Key([1; 32]),
                max_fee,
                customer: None,
            };
            policy::view::announcement::Announcement { epoch: Epoch::ZERO, deposit }
        };
        let data = borsh::to_vec(&(GOSSIP_DEPOSITS, salt, Vec::from_iter((0..256).map(lie)))).unwrap();
        frame(&field(PUBLISH, &[field(2, &data), field(4, TOPIC)].concat()))
    };
    assert_withstands(async |victim| {
        let mut flood = JoinSet::new();
        for n in 0..200 {
            let victim = victim.clone();
            flood.spawn(async move {
                let mut peer = Scribbler::call(Purpose::Federation, &format!("liar {n}"), &victim).await?;
                for count in 0..20_000 {
                    peer.write(&lies([n, count])).await.then_some(())?;
                    tokio::time::sleep(Duration::from_millis(3)).await;
                }
                Some(())
            });
        }
        tokio::time::sleep(Duration::from_secs(20)).await;
        flood
    })
    .await;
}
