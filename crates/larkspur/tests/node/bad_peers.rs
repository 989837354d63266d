//! A malformed, oversized, forged or flooding peer is dropped, and nothing else happens.

use std::time::Instant;

use api::PageQuery;
use borsh::BorshSerialize;
use chain::{Block, Request};
use lab::cluster::NodeId;
use p2p::{Control, Frame, Versions, WIRE_VERSION};
use primitives::{Key, Signature};
use replica::{MAX_DIRECT_BYTES, MAX_GOSSIP_BYTES, Misbehaviour};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::network::{Network, TIMEOUT, eventually};
use crate::stranger::{Stranger, connect, scribble};

const VICTIM: NodeId = NodeId::Device(0);

/// The tags of the replica's messages on the wire. A wrong one would show as the wrong offence.
const GOSSIP_BLOCK: u8 = 0;
const GOSSIP_REQUESTS: u8 = 2;
const DIRECT_PRESENCE: u8 = 1;
const ENVELOPE: u8 = 128;

fn encode(tag: u8, message: impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(&(tag, message)).unwrap()
}

fn requests(salt: u64, requests: &[Request]) -> Vec<u8> {
    encode(GOSSIP_REQUESTS, ([salt; 2], requests))
}

pub(crate) fn presence(proofs: &[(Key, Signature)]) -> Frame {
    Frame::Message(encode(DIRECT_PRESENCE, proofs).into())
}

/// Repeats `deed` until the node hangs up, with a word on the lane now and then so that it is not for silence.
async fn keep_up(stranger: &mut Stranger, deed: impl AsyncFn(&Stranger, u64) -> bool) {
    let began = Instant::now();
    for count in 0.. {
        if !deed(stranger, count).await || (count % 1000 == 0 && !stranger.send(presence(&[])).await) {
            return;
        }
        assert!(began.elapsed() < TIMEOUT, "the node puts up with {count} deeds in {TIMEOUT:?}");
    }
}

/// A network in which strangers misbehave one after another.
struct Trial {
    network: Network,
    offenders: usize,
}

impl Trial {
    /// One device is down at first, so the victim is needed for every seal while it is under attack.
    async fn start() -> Self {
        let mut network = Network::start().await;
        network.cluster.kill(NodeId::Device(3)).unwrap();
        Self { network, offenders: 0 }
    }

    /// The stranger must be dropped for `offence`, and refused when it calls again.
    async fn convicts(&mut self, name: &str, offence: Misbehaviour, act: impl AsyncFnOnce(&mut Stranger)) {
        let victim = self.network.config(VICTIM);
        let mut stranger = Stranger::call(name, &victim).await.unwrap();
        let verdict = format!("peer={:?} offence={offence}", stranger.identity);
        act(&mut stranger).await;
        stranger.until_hung_up_on().await;

        let log = self.network.log(VICTIM);
        assert!(log.contains(&verdict), "{name}: no `{verdict}` in\n{log}");
        assert!(Stranger::call(name, &victim).await.is_none(), "{name} was let back in");
        self.offenders += 1;
    }

    /// The network seals and pays, and no honest node was blamed for passing anything on.
    async fn nothing_else_happened(mut self) {
        let client = self.network.cluster.client(VICTIM).unwrap();
        let sealed = async || client.status().await.ok().map(|status| status.seal_number);
        let before = eventually("the victim answers", sealed).await;
        eventually("there is a new seal", async || sealed().await.filter(|now| *now > before)).await;

        self.network.cluster.restart(NodeId::Device(3)).unwrap();
        self.network.still_pays_through(VICTIM).await;
        for node in self.network.cluster.nodes() {
            let dropped = self.network.log(node).matches("dropped a peer").count();
            assert_eq!(dropped, if node == VICTIM { self.offenders } else { 0 }, "peers dropped by {node}");
        }
    }

    async fn a_real_block(&self) -> Block {
        let client = self.network.cluster.client(VICTIM).unwrap();
        let fetch = async || client.raw_blocks(PageQuery::default()).await.ok()?.items.pop();
        eventually("the victim shows a block", fetch).await
    }
}

#[tokio::test]
async fn a_peer_that_sends_nonsense_or_too_much_at_once_is_dropped() {
    let mut trial = Trial::start().await;
    let malformed = Misbehaviour::Malformed;

    trial.convicts("no frame", malformed, async |it| _ = it.write(b"GET / HTTP/1.1\r\n").await).await;
    // Its first byte is a tag that the node knows, as gossip and as a direct message.
    let nonsense = || [&[0][..], &[0xee; 100]].concat();
    trial
        .convicts("direct", malformed, async |it| _ = it.send(Frame::Message(nonsense().into())).await)
        .await;
    trial.convicts("gossip", malformed, async |it| _ = it.gossip(nonsense()).await).await;

    let header = [&[0][..], &(MAX_DIRECT_BYTES as u32 + 1).to_be_bytes()].concat();
    trial.convicts("long frame", malformed, async |it| _ = it.write(&header).await).await;
    trial
        .convicts("long gossip", malformed, async |it| _ = it.gossip(vec![0; MAX_GOSSIP_BYTES + 1]).await)
        .await;
    let endless_list = Frame::Message(encode(DIRECT_PRESENCE, u32::MAX).into());
    trial.convicts("long list", malformed, async |it| _ = it.send(endless_list).await).await;

    trial.nothing_else_happened().await;
}

#[tokio::test]
async fn a_peer_whose_frame_gossipsub_refuses_is_dropped_unless_the_frame_was_only_cut_short() {
    let mut trial = Trial::start().await;
    let victim = trial.network.config(VICTIM);

    // Each frame is a length and then protobuf.
    let frames: [(&str, &[u8]); 3] = [
        ("16 MiB", b"\x80\x80\x80\x08"),
        ("not protobuf", b"\x03\xff\xff\xff"),
        ("with an author", b"\x0f\x12\x0d\x0a\x01A\x22\x08larkspur"),
    ];
    for (name, frame) in frames {
        scribble(name, &victim, frame).await;
        assert!(Stranger::call(name, &victim).await.is_none(), "{name} was let back in");
        trial.offenders += 1;
    }
    // An honest peer can crash in mid-frame. This one loses its place for its silence, and is not blamed.
    scribble("cut short", &victim, b"\x0f\x12").await;

    trial.nothing_else_happened().await;
}

#[tokio::test]
async fn a_peer_that_forges_a_block_a_request_or_a_key_is_dropped() {
    let mut trial = Trial::start().await;

    let mut block = trial.a_real_block().await;
    block.header.producer = trial.network.cluster.keyring().bystander().key();
    let forged = encode(ENVELOPE, (block.body.named_rules().unwrap(), GOSSIP_BLOCK, block));
    trial.convicts("block", Misbehaviour::Forged, async |it| _ = it.gossip(forged).await).await;

    // It has the id of the true withdrawal, which must still go through afterwards.
    let request = Request { signature: Signature([1; 64]), ..trial.network.withdrawal() };
    trial
        .convicts("request", Misbehaviour::Forged, async |it| _ = it.gossip(requests(0, &[request])).await)
        .await;

    let device = trial.network.cluster.keyring().device(3).key();
    let claim = presence(&[(device, Signature([1; 64]))]);
    trial.convicts("device", Misbehaviour::Forged, async |it| _ = it.send(claim).await).await;

    trial.nothing_else_happened().await;
}

#[tokio::test]
async fn a_peer_that_floods_with_harmless_messages_is_dropped() {
    let mut trial = Trial::start().await;

    let mut burst = Vec::new();
    for _ in 0..1000 {
        presence(&[]).write(&mut burst).await.unwrap();
    }
    trial.convicts("direct", Misbehaviour::Flooding, async |it| while it.write(&burst).await {}).await;

    let mut unknown = Vec::new();
    for _ in 0..1000 {
        Frame::Message(vec![0xee; 100].into()).write(&mut unknown).await.unwrap();
    }
    trial.convicts("unknown", Misbehaviour::Flooding, async |it| while it.write(&unknown).await {}).await;
    let frame = [0xee, 0, 0, 0, 1, 7];
    trial.convicts("unknown frame", Misbehaviour::Flooding, async |it| while it.write(&frame).await {}).await;

    let still_here = || Frame::Control(Control::KeepAlive);
    trial.convicts("control", Misbehaviour::Flooding, async |it| while it.send(still_here()).await {}).await;

    let gossip = async |it: &Stranger, salt| it.gossip(requests(salt, &[])).await;
    trial.convicts("gossip", Misbehaviour::Flooding, async |it| keep_up(it, gossip).await).await;

    let resubscribe = async |it: &Stranger, _| it.resubscribe().await;
    trial.convicts("subscriptions", Misbehaviour::Flooding, async |it| keep_up(it, resubscribe).await).await;

    trial.nothing_else_happened().await;
}

#[tokio::test]
async fn a_caller_that_says_nothing_or_speaks_no_protocol_is_let_go() {
    let trial = Trial::start().await;
    let victim = trial.network.config(VICTIM);

    let mute = Stranger::call("mute", &victim).await.unwrap();
    let mut sockets = Vec::new();
    for greeting in [&b""[..], b"GET / HTTP/1.1\r\n\r\n", &[0xff; 4096]] {
        let mut socket = TcpStream::connect(victim.p2p.listen).await.unwrap();
        socket.write_all(greeting).await.unwrap();
        sockets.push(socket);
    }
    mute.until_hung_up_on().await;
    for mut socket in sockets {
        let mut answer = Vec::new();
        drop(tokio::time::timeout(TIMEOUT, socket.read_to_end(&mut answer)).await.unwrap());
    }

    trial.nothing_else_happened().await;
}

#[tokio::test]
async fn a_peer_of_another_wire_version_is_refused_with_one_line_in_the_log_and_is_not_banned() {
    let network = Network::start().await;
    let (victim, next) = (network.config(VICTIM), WIRE_VERSION + 1);

    for _ in 0..3 {
        assert!(connect("newer", Versions(next..=next), &victim).await.is_none());
    }
    let complaint = format!("its wire version is {next}, and ours is {WIRE_VERSION}");
    eventually("the node says why", async || network.log(VICTIM).find(&complaint)).await;

    assert!(
        Stranger::call("newer", &victim).await.is_some(),
        "once it speaks our version it is let in at once"
    );
    assert!(connect("bilingual", Versions(WIRE_VERSION..=next), &victim).await.is_some());
    let log = network.log(VICTIM);
    assert!(log.matches(&complaint).count() == 1 && !log.contains("dropped a peer"), "{log}");
}
