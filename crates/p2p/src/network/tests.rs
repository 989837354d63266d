//! Networks on real sockets, with the test in the place of each replica.

use std::collections::BTreeSet;
use std::net::TcpListener;
use std::time::{Duration, Instant};

use futures::AsyncReadExt;
use futures::executor::block_on;
use libp2p::core::ConnectedPoint;
use primitives::{Digest, GenesisHash};
use replica::{Bytes, Event, GossipId, PeerId, Verdict};

use super::*;
use crate::connection_limiter::ConnectionLimiter;
use crate::inbox::{Input, Priority};
use crate::transport::handshake::NO_GENESIS;
use crate::transport::limits::{LIMITS, LimitedSocket};
use crate::{Expected, Identity, PeerAddress, StreamKind, multiaddr};

mod anonymity;
mod extra_connections;

const TIMEOUT: Duration = Duration::from_secs(60);

struct Node {
    address: PeerAddress,
    inbox: Inbox,
    unread: Vec<Event>,
    network: Network,
    thread: NetworkThread,
}

impl Node {
    fn start(name: &str, bootstrap: &[&Self]) -> Self {
        let bootstrap = bootstrap.iter().map(|node| node.address.clone()).collect();
        Self::with(name, Config { bootstrap, ..Config::default() })
    }

    fn with(name: &str, config: Config) -> Self {
        let listen = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let (secret, inbox) = (SecretKey::from_seed(name.as_bytes()), Inbox::default());
        let config = Config { listen, ..config };
        let (network, thread) =
            start(&secret, NO_GENESIS, &config, Faults::default(), inbox.clone()).unwrap();
        Self {
            address: PeerAddress {
                identity: Identity::of(&secret),
                host: listen.ip().into(),
                port: listen.port(),
            },
            inbox,
            unread: Vec::new(),
            network,
            thread,
        }
    }

    fn id(&self) -> PeerId {
        self.address.identity.into()
    }

    fn command(&self, command: Command) {
        self.network.command(vec![command]).unwrap();
    }

    fn poll<T>(&mut self, max_wait: Duration, wanted: impl Fn(&Event) -> Option<T>) -> Option<T> {
        let deadline = Instant::now() + max_wait;
        loop {
            if let Some(at) = self.unread.iter().position(|event| wanted(event).is_some()) {
                return wanted(&self.unread.remove(at));
            }
            let batch = self.inbox.take(deadline.checked_duration_since(Instant::now())?).unwrap();
            let event = |input| if let Input::Event(event) = input { Some(event) } else { None };
            self.unread.extend(batch.into_iter().filter_map(event));
        }
    }

    fn sees(&mut self, wanted: impl Fn(&Event) -> bool) {
        self.poll(TIMEOUT, |event| wanted(event).then_some(())).unwrap();
    }

    fn meets(&mut self, peer: PeerId) {
        self.sees(|event| matches!(event, Event::Connected(it) if *it == peer));
    }

    fn loses(&mut self, peer: PeerId) {
        self.sees(|event| matches!(event, Event::Disconnected(it) if *it == peer));
    }

    fn next_direct(&mut self) -> Bytes {
        let direct =
            |event: &Event| if let Event::Direct { bytes, .. } = event { Some(bytes.clone()) } else { None };
        self.poll(TIMEOUT, direct).unwrap()
    }

    fn next_gossip(&mut self, max_wait: Duration) -> Option<(GossipId, Bytes)> {
        self.poll(max_wait, |event| match event {
            Event::Gossip { id, bytes, .. } => Some((*id, bytes.clone())),
            _ => None,
        })
    }

    fn cut_off(&self, peers: &[&Self]) {
        let peers = peers.iter().map(|peer| peer.address.identity).collect();
        futures::executor::block_on(self.network.cut_off(Cut { peers, is_silent: false })).unwrap();
    }
}

#[test]
fn nodes_find_each_other_through_a_third_and_keep_their_messages_in_order() {
    let mut hub = Node::start("hub", &[]);
    let mut alice = Node::start("alice", &[&hub]);
    hub.meets(alice.id());
    let mut bob = Node::start("bob", &[&hub]);
    // Two nodes that dial each other at once may have to start over, so wait for a message to get through.
    while bob.poll(Duration::from_millis(100), |e| matches!(e, Event::Direct { .. }).then_some(())).is_none()
    {
        alice.command(Command::Send { to: vec![bob.id()], kind: StreamKind::Urgent, bytes: [].into() });
    }
    alice.meets(bob.id());

    let messages: Vec<Bytes> = (1..=200).map(|n| vec![n; usize::from(n) * 100].into()).collect();
    for bytes in messages.clone() {
        bob.command(Command::Send { to: vec![alice.id()], kind: StreamKind::Urgent, bytes });
    }
    messages.iter().for_each(|sent| assert_eq!(&alice.next_direct(), sent));
}

#[test]
fn a_second_process_with_a_peers_identity_is_reported_and_a_dial_for_another_identity_is_not() {
    let nowhere = |name: &str| PeerAddress {
        identity: Identity::of(&SecretKey::from_seed(name.as_bytes())),
        host: std::net::IpAddr::from([127, 0, 0, 1]).into(),
        port: TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port(),
    };
    let mut alice = Node::with(
        "alice",
        Config { bootstrap: vec![nowhere("bob"), nowhere("carol")], ..Config::default() },
    );
    let misled = PeerAddress { identity: nowhere("retired").identity, ..alice.address.clone() };
    let bob =
        Node::with("bob", Config { bootstrap: vec![alice.address.clone(), misled], ..Config::default() });
    alice.meets(bob.id());
    // The first dials may cross, so only later ones count.
    let carol = Node::start("carol", &[&alice]);
    alice.meets(carol.id());
    let _copy = Node::start("carol", &[&alice]);
    let redialled = |peer| move |event: &Event| matches!(event, Event::Redialled(it) if *it == peer);
    (0..2).for_each(|_| alice.sees(redialled(carol.id())));
    alice.unread.clear();
    (0..3).for_each(|_| alice.sees(redialled(carol.id())));
    assert!(!alice.unread.iter().any(redialled(bob.id())));
}

#[test]
fn a_peer_that_lists_a_node_is_its_neighbour_but_is_not_listed_by_it() {
    let mut alice = Node::start("alice", &[]);
    let mut stranger = Node::start("stranger", &[&alice]);
    let (alice_id, stranger_id) = (alice.id(), stranger.id());
    stranger.sees(|event| matches!(event, Event::Listed(it) if *it == alice_id));
    alice.sees(|event| matches!(event, Event::Neighbour(it) if *it == stranger_id));
    assert!(!alice.unread.iter().any(|event| matches!(event, Event::Listed(_))));
}

#[test]
fn a_vote_gets_through_while_sync_data_is_backed_up_and_the_excess_is_dropped() {
    let mut slow = Node::start("slow", &[]);
    let mut sender = Node::start("sender", &[&slow]);
    // It is the last event that a connection brings, so whatever comes next is the vote.
    let (slow_id, sender_id) = (slow.id(), sender.id());
    sender.sees(|event| matches!(event, Event::Neighbour(it) if *it == slow_id));
    slow.sees(|event| matches!(event, Event::Neighbour(it) if *it == sender_id));

    let send = |kind, bytes: &Bytes| {
        sender.command(Command::Send { to: vec![slow.id()], kind, bytes: bytes.clone() })
    };
    let (data, vote) = (vec![0; 1 << 20].into(), b"vote".to_vec().into());
    (0..100).for_each(|_| send(StreamKind::Bulk, &data));
    send(StreamKind::Urgent, &vote);

    // Nothing is taken from the inbox meanwhile, so the bulk stream stays blocked.
    let deadline = Instant::now() + TIMEOUT;
    while slow.inbox.backlog(crate::inbox::Priority::Urgent) == 0 {
        assert!(Instant::now() < deadline);
        std::thread::yield_now();
    }
    assert!(slow.inbox.backlog(crate::inbox::Priority::Bulk) <= 1);
    assert!(sender.network.traffic().messages_dropped > 50);
}

#[test]
fn gossip_travels_on_only_after_a_good_verdict() {
    let mut middle = Node::start("middle", &[]);
    let (first, mut last) = (Node::start("first", &[&middle]), Node::start("last", &[&middle]));
    first.cut_off(&[&last]);
    last.cut_off(&[&first]);

    // The mesh takes a moment to form, so offer a bad message and a good one until one comes through.
    for round in 0..=u8::MAX {
        first.command(Command::Publish([0, round].into()));
        first.command(Command::Publish([1, round].into()));
        while let Some((id, bytes)) = middle.next_gossip(Duration::from_millis(100)) {
            middle
                .command(Command::Verdict(id, if bytes[0] == 1 { Verdict::Accept } else { Verdict::Ignore }));
        }
        if let Some((_, bytes)) = last.next_gossip(Duration::from_millis(100)) {
            return assert_eq!(bytes[0], 1);
        }
    }
    panic!("nothing came through");
}

#[test]
fn a_peer_comes_back_after_a_partition_and_after_a_restart() {
    let host = Node::start("host", &[]);
    let mut member = Node::start("member", &[&host]);
    member.meets(host.id());

    host.cut_off(&[&member]);
    member.loses(host.id());
    host.cut_off(&[]);
    member.meets(host.id());

    let (id, listen) = (host.id(), ([127, 0, 0, 1], host.address.port).into());
    host.thread.stop();
    let (config, inbox) = (Config { listen, ..Config::default() }, Inbox::default());
    let (network, thread) =
        start(&SecretKey::from_seed(b"host"), NO_GENESIS, &config, Faults::default(), inbox.clone()).unwrap();
    let mut host = Node { address: host.address, inbox, unread: Vec::new(), network, thread };
    assert_eq!(host.id(), id);
    host.meets(member.id());
}

/// The old connection stays dead, so this takes as long as the nodes need to give it up.
#[test]
fn a_peer_comes_back_after_a_silent_cut() {
    let mut host = Node::start("host", &[]);
    let mut member = Node::start("member", &[&host]);
    member.meets(host.id());
    host.meets(member.id());

    let cut = Cut { peers: [member.address.identity].into(), is_silent: true };
    block_on(host.network.cut_off(cut)).unwrap();
    member.command(Command::Send { to: vec![host.id()], kind: StreamKind::Urgent, bytes: [1].into() });
    host.loses(member.id());
    host.cut_off(&[]);

    host.meets(member.id());
    member.meets(host.id());
    let (host_id, deadline, moment) = (host.id(), Instant::now() + TIMEOUT, Duration::from_millis(50));
    let send = |from: &Node, number: u8| {
        from.command(Command::Send { to: vec![host_id], kind: StreamKind::Urgent, bytes: [number].into() })
    };
    let has = |node: &Node, number: u8| {
        node.unread.iter().any(|event| matches!(event, Event::Direct { bytes, .. } if **bytes == [number]))
    };
    let mut last = 2;
    send(&member, last);
    // Both may have dialled at once, and then start over. What is sent after the last new connection must arrive.
    while !has(&host, last) {
        assert!(Instant::now() < deadline);
        host.poll(moment, |_| None::<()>);
        if member
            .poll(moment, |event| matches!(event, Event::Connected(it) if *it == host_id).then_some(()))
            .is_some()
        {
            last += 1;
            send(&member, last);
        }
    }
    assert!(!has(&host, 1));
}

#[test]
fn a_port_that_is_taken_is_refused_rather_than_shared() {
    let first = Node::start("first", &[]);
    let config = Config { listen: ([127, 0, 0, 1], first.address.port).into(), ..Config::default() };
    let second =
        start(&SecretKey::from_seed(b"second"), NO_GENESIS, &config, Faults::default(), Inbox::default());

    assert_eq!(second.err().unwrap().kind(), io::ErrorKind::AddrInUse);
}

#[tokio::test]
async fn a_port_that_is_taken_is_an_error_and_no_panic_for_an_asynchronous_caller_too() {
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    let config = Config { listen: taken.local_addr().unwrap(), ..Config::default() };
    let started =
        start(&SecretKey::from_seed(b"second"), NO_GENESIS, &config, Faults::default(), Inbox::default());

    assert_eq!(started.err().unwrap().kind(), io::ErrorKind::AddrInUse);
}

/// The device's replica takes nothing from its inbox, as if a flood never let the strangers' queue move.
#[test]
fn a_member_that_restarts_gets_back_to_a_device_that_strangers_keep_calling() {
    const PRESENCE: u8 = 1;
    let (device, key) = (Node::start("device", &[]), SecretKey::from_seed(b"a seat"));
    let network: GenesisHash = borsh::from_slice(&[7; 32]).unwrap();
    let list_no_signers =
        || device.command(Command::Signers(BTreeSet::new(), Expected { network, keys: [key.key()].into() }));
    let call = |name| {
        let mut caller = Node::start(name, &[&device]);
        caller.meets(device.id());
        caller
    };
    let send = |from: &Node, kind, bytes: &[u8]| {
        from.command(Command::Send { to: vec![device.id()], kind, bytes: bytes.into() });
    };
    let proof_for = |peer: &Node| {
        let signature = key.sign(&Digest::of("presence", &(network, peer.id())));
        borsh::to_vec(&(PRESENCE, vec![(key.key(), signature)])).unwrap()
    };
    let until_waiting = |priority, count| {
        let deadline = Instant::now() + TIMEOUT;
        while device.inbox.backlog(priority) != count {
            assert!(Instant::now() < deadline, "{count} messages never came to wait as {priority:?}");
            std::thread::sleep(Duration::from_millis(1));
        }
    };
    device.command(Command::JoinFederation(true));
    list_no_signers();
    let mut stranger = call("stranger");
    (0..20).for_each(|_| send(&stranger, StreamKind::Urgent, b"flood"));
    until_waiting(Priority::Strangers, 16);

    // Only the messages of a peer that counts as a signer, and so is never evicted, reach the queue for sync data.
    let member = call("member");
    send(&member, StreamKind::Bulk, b"a request for blocks");
    send(&member, StreamKind::Urgent, b"a status");
    send(&member, StreamKind::Urgent, &proof_for(&member));
    until_waiting(Priority::Bulk, 1);

    // The replica has yet to read the proof, and a copy of it gets nobody else in.
    list_no_signers();
    device.cut_off(&[]);
    send(&stranger, StreamKind::Urgent, &proof_for(&member));
    stranger.loses(device.id());
    send(&member, StreamKind::Bulk, b"another request");
    until_waiting(Priority::Bulk, 2);
}

#[test]
fn a_stranger_who_opens_connections_and_says_nothing_does_not_keep_others_out() {
    let limiter = ConnectionLimiter::new(LIMITS);
    let accept = |ip: [u8; 4]| {
        let caller = multiaddr((ip, 1).into());
        let endpoint = ConnectedPoint::Listener { local_addr: caller.clone(), send_back_addr: caller };
        LimitedSocket::new(futures::io::empty(), &endpoint, &limiter).unwrap()
    };
    let is_open = |socket: &mut LimitedSocket<_>| block_on(socket.read(&mut [0])).is_ok();

    let mut earlier = accept([192, 0, 2, 2]);
    let mut silent = Vec::from_iter((0..2_000).map(|_| accept([192, 0, 2, 1])));
    let mut later = accept([192, 0, 2, 3]);

    silent.retain_mut(is_open);
    assert_eq!(silent.len(), LIMITS.connections - 2);
    assert!(is_open(&mut earlier) && is_open(&mut later));
}
