//! Eclipse attacks on one producer, by hosts that invent peers, share only those peers' addresses, and reconnect at
//! will.

use std::ops::Range;
use std::time::Duration;

use rand::SeedableRng;

use super::tests::{address, id, node};
use super::*;

const ME: usize = 99;
const HOSTS: Range<usize> = 0..15;
const FRIEND: usize = 20;
const FRIENDS_OF_FRIEND: Range<usize> = 21..25;
const FIRST_SYBIL: usize = 1_000;
const LOOPBACK: [u8; 4] = [127, 0, 0, 1];

struct Producer {
    manager: PeerManager,
    now: Instant,
    next_sybil: usize,
    friend_is_up: bool,
    hosts_are_full: bool,
    relays_blocks_to: Vec<usize>,
}

impl Producer {
    fn new() -> Self {
        let (bootstrap, federation) = (vec![address(0), address(FRIEND)], HOSTS.map(address).collect());
        let (config, now) = (Config { bootstrap, federation, ..Config::default() }, Instant::now());
        let manager = PeerManager::new(id(ME), &config, now, StdRng::seed_from_u64(0));
        Self {
            manager,
            now,
            next_sybil: FIRST_SYBIL,
            friend_is_up: true,
            hosts_are_full: false,
            relays_blocks_to: Vec::new(),
        }
    }

    fn sybils(&mut self, count: usize) -> Range<usize> {
        self.next_sybil += count;
        self.next_sybil - count..self.next_sybil
    }

    /// Every peer answers a dial. Honest peers share the addresses of the friend's friends, and hostile ones share new
    /// Sybils.
    fn run(&mut self, seconds: u32) {
        for _ in 0..seconds * 4 {
            self.now += Duration::from_millis(250);
            let actions = self.manager.plan(self.now, |_| false);
            self.apply(actions);
        }
    }

    fn apply(&mut self, actions: Vec<PeerAction>) {
        for action in actions {
            match action {
                PeerAction::Dial(to) if to.identity == id(FRIEND) && !self.friend_is_up => {
                    self.manager.dial_failed(&to.identity, self.now);
                }
                PeerAction::Dial(to) => {
                    let named =
                        if is_honest(node(&to.identity)) { FRIENDS_OF_FRIEND } else { self.sybils(16) };
                    let addresses = named.map(address).collect();
                    let welcome = if self.hosts_are_full && HOSTS.contains(&node(&to.identity)) {
                        Control::WelcomeGuest { addresses }
                    } else {
                        Control::Welcome { addresses, full: false }
                    };
                    self.manager.connected(to.identity, LOOPBACK.into(), true, self.now);
                    let actions = self.manager.handle_control(to.identity, welcome, self.now);
                    self.apply(actions);
                }
                PeerAction::Close(peer) => self.manager.disconnected(&peer, self.now),
                PeerAction::RelayBlocks(peer) => self.relays_blocks_to.push(node(&peer)),
                PeerAction::Send(..) => {}
            }
        }
    }

    /// Connects an inbound peer, and returns whether it is admitted.
    fn accepts_inbound(&mut self, caller: usize, ip: [u8; 4]) -> bool {
        self.now += Duration::from_millis(1);
        self.manager.connected(id(caller), ip.into(), false, self.now);
        let actions = self.manager.handle_control(
            id(caller),
            Control::Hello { port: 1, purpose: Purpose::Gossip },
            self.now,
        );
        self.apply(actions);
        let admitted = self.peers().contains(&caller);
        if !admitted {
            self.manager.disconnected(&id(caller), self.now);
        }
        admitted
    }

    /// Every hostile peer disconnects, so that it is dialled again and can share more Sybils. New ones connect too.
    fn churn(&mut self) {
        for peer in self.peers().into_iter().filter(|&peer| !is_honest(peer)) {
            self.manager.disconnected(&id(peer), self.now);
        }
        self.sybils(20).for_each(|sybil| _ = self.accepts_inbound(sybil, LOOPBACK));
        self.run(2);
    }

    fn peers(&self) -> Vec<usize> {
        let admitted = self.manager.connections.iter().filter(|(_, it)| it.state == State::Admitted);
        admitted.map(|(peer, _)| node(peer)).collect()
    }

    fn honest_peers(&self) -> usize {
        self.peers().into_iter().filter(|&peer| is_honest(peer)).count()
    }
}

fn is_honest(peer: usize) -> bool {
    (HOSTS.end..FIRST_SYBIL).contains(&peer)
}

#[test]
fn the_hosts_hold_none_of_the_outbound_slots() {
    let mut producer = Producer::new();
    producer.run(600);

    assert_eq!(producer.manager.independent(), IndependentPeers { peers: OUTBOUND + 1, configured: 1 });
    assert!(producer.peers().iter().filter(|peer| HOSTS.contains(peer)).count() <= 1);
}

#[test]
fn sybils_that_came_first_give_way_to_a_configured_peer_and_to_those_that_it_names() {
    let mut producer = Producer::new();
    producer.friend_is_up = false;
    (0..20).for_each(|_| producer.churn());
    assert_eq!(producer.honest_peers(), 0);

    producer.friend_is_up = true;
    producer.run(7);
    assert_eq!(producer.relays_blocks_to, [FRIEND]);
    for _ in 0..300 {
        assert!(producer.peers().contains(&FRIEND) && producer.honest_peers() > OUTBOUND_RECOMMENDED);
        producer.churn();
    }
}

#[test]
fn no_source_flushes_what_another_has_said() {
    let mut producer = Producer::new();
    producer.manager.in_federation = true;
    let elsewhere = [198, 51, 100, 1];
    assert_ne!(
        producer.manager.groups.bucket(elsewhere.into()),
        producer.manager.groups.bucket(LOOPBACK.into())
    );
    assert!(producer.accepts_inbound(50, elsewhere));
    (0..300).for_each(|_| producer.churn());

    assert!(FRIENDS_OF_FRIEND.chain([50]).all(|peer| producer.manager.book.source(&id(peer)).is_some()));
    assert!(producer.manager.book.due(producer.now + Duration::from_secs(60)).count() < 300);
    let passed_on = producer.manager.book.sample(ADDRESSES_SHARED, &mut producer.manager.rng);
    assert!(passed_on.iter().filter(|it| is_honest(node(&it.identity))).count() >= 4);
}

#[test]
fn a_host_cannot_hide_a_peer_by_naming_it_first_at_a_false_address() {
    let (mut book, mut rng) = (AddressBook::default(), StdRng::seed_from_u64(0));
    let lie = PeerAddress { port: 1, ..address(21) };
    book.learn(lie.clone(), Source::FromHosts, &mut rng);
    book.learn(address(21), Source::FromConfigured(id(FRIEND)), &mut rng);
    book.learn(lie, Source::FromHosts, &mut rng);

    assert_eq!(book.sample(1, &mut rng), [address(21)]);
}

#[test]
fn a_node_full_of_sybils_admits_a_configured_peer_and_a_caller_from_another_network() {
    let mut producer = Producer::new();
    assert!(producer.accepts_inbound(50, LOOPBACK));
    HOSTS.for_each(|host| assert!(producer.accepts_inbound(host, LOOPBACK)));
    let admitted = producer.sybils(100).filter(|&sybil| producer.accepts_inbound(sybil, LOOPBACK)).count();
    assert_eq!(admitted, MAX_INBOUND_GOSSIP - 1);

    assert!(producer.accepts_inbound(FRIEND, LOOPBACK));
    assert!(producer.accepts_inbound(51, [198, 51, 100, 1]));
    for sybil in producer.sybils(1_000) {
        producer.accepts_inbound(sybil, [10, sybil as u8, 0, 1]);
    }
    assert_eq!(producer.honest_peers(), 3);
    assert_eq!(producer.manager.inbound_peers(Place::Slot).count(), MAX_INBOUND_GOSSIP);
}

/// Here the hosts are honest. Strangers have taken their slots, and filled their address books.
#[test]
fn strangers_alone_eclipse_a_node_only_while_it_has_no_configured_peer() {
    let mut producer = Producer { friend_is_up: false, hosts_are_full: true, ..Producer::new() };
    producer.run(600);
    assert_eq!((producer.honest_peers(), producer.manager.independent().configured), (0, 0));

    producer.friend_is_up = true;
    for _ in 0..60 {
        producer.run(10);
        assert!(producer.peers().contains(&FRIEND));
    }
}
