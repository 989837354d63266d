//! Hundreds of peer managers wired together in memory, to see what graph they make.

use std::net::Ipv4Addr;
use std::time::Duration;

use rand::SeedableRng;

use super::*;

const TICK: Duration = Duration::from_millis(250);
const HOSTS: usize = 5;

struct World {
    managers: Vec<PeerManager>,
    /// Nodes reach each other only if they are on the same side.
    side: Vec<u8>,
    /// The nodes from this one on cannot be dialled.
    listening: usize,
    now: Instant,
}

pub(super) fn address(node: usize) -> PeerAddress {
    let mut identity = [0; 32];
    identity[..8].copy_from_slice(&node.to_le_bytes());
    PeerAddress { identity: Identity(identity), host: IpAddr::from(Ipv4Addr::LOCALHOST).into(), port: 7700 }
}

pub(super) fn id(node: usize) -> Identity {
    address(node).identity
}

pub(super) fn node(identity: &Identity) -> usize {
    usize::from_le_bytes(*identity.0.first_chunk().unwrap())
}

impl World {
    /// Nodes `0..HOSTS` are the federation, and everybody starts from the same two of them.
    fn new(nodes: usize) -> Self {
        let (bootstrap, federation) = (vec![address(0), address(1)], (0..HOSTS).map(address).collect());
        let (config, now) = (Config { bootstrap, federation, ..Config::default() }, Instant::now());
        let manager = |node| PeerManager::new(id(node), &config, now, StdRng::seed_from_u64(node as u64));
        let mut managers: Vec<_> = (0..nodes).map(manager).collect();
        managers[..HOSTS].iter_mut().for_each(|host| host.in_federation = true);
        Self { managers, side: vec![0; nodes], listening: nodes, now }
    }

    fn run(&mut self, seconds: u32) {
        for _ in 0..seconds * 4 {
            self.now += TICK;
            for node in 0..self.managers.len() {
                let actions = self.managers[node].plan(self.now, |_| false);
                self.apply(node, actions);
            }
        }
    }

    fn apply(&mut self, me: usize, actions: Vec<PeerAction>) {
        let (now, ip) = (self.now, Ipv4Addr::LOCALHOST.into());
        for action in actions {
            match action {
                PeerAction::Dial(to)
                    if node(&to.identity) < self.listening
                        && self.side[node(&to.identity)] == self.side[me] =>
                {
                    self.managers[node(&to.identity)].connected(id(me), ip, false, now);
                    let hello = self.managers[me].connected(to.identity, ip, true, now);
                    self.apply(me, Vec::from_iter(hello));
                }
                PeerAction::Dial(to) => _ = self.managers[me].dial_failed(&to.identity, now),
                PeerAction::Send(to, control) => {
                    let answer = self.managers[node(&to)].handle_control(id(me), control, now);
                    self.apply(node(&to), answer);
                }
                PeerAction::Close(peer) => self.sever(me, node(&peer)),
                PeerAction::RelayBlocks(_) => {}
            }
        }
    }

    fn sever(&mut self, a: usize, b: usize) {
        self.managers[a].disconnected(&id(b), self.now);
        self.managers[b].disconnected(&id(a), self.now);
    }

    fn peers(&self, of: usize) -> Vec<usize> {
        self.managers[of].connections.keys().map(node).collect()
    }

    fn split(&mut self, side: impl Fn(usize) -> u8) {
        self.side = (0..self.managers.len()).map(side).collect();
        for a in 0..self.managers.len() {
            let across: Vec<_> =
                self.peers(a).into_iter().filter(|b| self.side[a] != self.side[*b]).collect();
            across.into_iter().for_each(|b| self.sever(a, b));
        }
    }

    fn reachable_from(&self, start: usize) -> usize {
        let (mut seen, mut open) = (BTreeSet::from([start]), vec![start]);
        while let Some(next) = open.pop() {
            open.extend(self.peers(next).into_iter().filter(|peer| seen.insert(*peer)));
        }
        seen.len()
    }
}

#[test]
fn a_crowd_that_starts_from_two_addresses_becomes_one_sparse_graph() {
    let mut world = World::new(300);
    world.run(10);

    assert_eq!(world.reachable_from(0), 300);
    for node in HOSTS..300 {
        assert!((OUTBOUND..=OUTBOUND + MAX_INBOUND_GOSSIP + 1).contains(&world.peers(node).len()));
    }
}

#[test]
fn twenty_followers_that_cannot_be_dialled_all_find_a_place_at_five_hosts() {
    let mut world = World::new(HOSTS + 20);
    world.listening = HOSTS;
    world.split(|node| u8::from(node >= HOSTS + 16));
    world.run(60);
    world.split(|_| 0);
    world.run(120);

    assert_eq!(world.reachable_from(0), HOSTS + 20, "the first followers keep every place");
}

#[test]
fn hundreds_of_followers_that_cannot_be_dialled_each_have_a_peer_to_spare() {
    let mut world = World::new(HOSTS + 300);
    world.listening = HOSTS;
    world.run(30);

    assert!((HOSTS..HOSTS + 300).all(|node| world.peers(node).len() >= FEWEST_PEERS));
}

#[test]
fn followers_that_can_dial_each_other_do_not_stay_guests() {
    let mut world = World::new(300);
    world.run(10);

    assert!(world.managers.iter().all(|it| it.inbound_peers(Place::Guest).count() == 0));
}

#[test]
fn guests_from_one_network_are_bounded_and_keep_no_other_network_out() {
    let mut world = World::new(HOSTS);
    let (host, now) = (&mut world.managers[0], world.now);
    for caller in 100..=1_000 {
        let is_apart = caller < 100 + MAX_INBOUND_GOSSIP || caller == 1_000;
        let ip = if is_apart { [11, caller as u8, 0, 1] } else { [203, 0, 113, caller as u8] };
        host.connected(id(caller), ip.into(), false, now);
        let hello = Control::Hello { port: 1, purpose: Purpose::Gossip };
        for action in host.handle_control(id(caller), hello, now) {
            if let PeerAction::Close(peer) = action {
                host.disconnected(&peer, now);
            }
        }
    }

    assert_eq!(host.inbound_peers(Place::Guest).count(), MAX_GUESTS);
    assert!(host.inbound_peers(Place::Guest).any(|(peer, _)| *peer == id(1_000)));
}

#[test]
fn a_thousand_nodes_on_one_address_stay_joined_when_the_hosts_are_cut_off() {
    let mut world = World::new(1_000);
    // The addresses that are handed out favour early nodes, which are full, so the last need some twenty seconds.
    world.run(40);
    assert!(world.managers[HOSTS..].iter().all(|manager| manager.independent().peers >= OUTBOUND));

    world.split(|node| u8::from(node < HOSTS));
    assert_eq!(world.reachable_from(HOSTS), 1_000 - HOSTS);
}

#[test]
fn a_partition_heals_even_after_both_sides_have_found_new_peers() {
    let mut world = World::new(60);
    world.run(10);
    // Swaps would mend it too, in time. Without them, only the memory of lost peers can.
    world.managers.iter_mut().for_each(|manager| manager.next_swap += Duration::from_secs(3600));
    world.split(|node| u8::from(node >= 30));
    world.run(120);
    assert_eq!((world.reachable_from(0), world.reachable_from(59)), (30, 30));

    world.split(|_| 0);
    world.run(7);
    assert_eq!(world.reachable_from(0), 60);
}

#[test]
fn a_node_that_asks_for_swaps_soon_meets_most_others_and_keeps_no_more_peers() {
    const SEEKER: usize = 29;
    let mut world = World::new(30);
    world.run(10);
    world.managers.iter_mut().for_each(|manager| manager.next_swap += Duration::from_secs(3600));
    let (before, mut met) = (world.peers(SEEKER).len(), BTreeSet::new());

    for _ in 0..30 {
        world.managers[SEEKER].swap_soon();
        world.run(1);
        met.extend(world.peers(SEEKER));
    }
    world.run(10);

    assert!(met.len() >= before + 8, "it had {before} peers, and has met {}", met.len());
    assert!(world.peers(SEEKER).len() <= before + 2);
}

#[test]
fn a_split_that_nobody_remembers_heals_in_time() {
    let mut world = World::new(60);
    world.run(10);
    world.split(|node| u8::from(node >= 30));
    world.run(120);
    for manager in &mut world.managers {
        (0..60).for_each(|peer| manager.book.reached(&id(peer), false, world.now));
    }

    world.split(|_| 0);
    world.run(120);
    assert_eq!(world.reachable_from(0), 60);
}

#[test]
fn a_signer_reaches_every_host_however_full_and_lets_go_when_it_retires() {
    let mut world = World::new(100);
    world.run(10);
    let hosts_reached = |world: &World| world.peers(99).iter().filter(|peer| **peer < HOSTS).count();

    world.managers[99].in_federation = true;
    world.run(7);
    assert_eq!(hosts_reached(&world), HOSTS);

    world.sever(99, 3);
    world.run(1);
    assert_eq!(hosts_reached(&world), HOSTS);

    world.managers[99].in_federation = false;
    world.run(1);
    assert!(hosts_reached(&world) < HOSTS);
}

#[test]
fn strangers_who_claim_to_be_signers_do_not_push_out_a_real_one() {
    let mut world = World::new(HOSTS);
    let (host, now) = (&mut world.managers[0], world.now);
    host.signers.insert(id(100));
    let mut closed = Vec::new();
    for caller in 100..3000 {
        host.connected(id(caller), Ipv4Addr::LOCALHOST.into(), false, now);
        for action in
            host.handle_control(id(caller), Control::Hello { port: 1, purpose: Purpose::Federation }, now)
        {
            if let PeerAction::Close(peer) = action {
                host.disconnected(&peer, now);
                closed.push(peer);
            }
        }
    }

    assert_eq!(host.connections.len(), MAX_INBOUND_FEDERATION);
    assert!(!closed.contains(&id(100)));
}

#[test]
fn strangers_who_keep_calling_from_one_network_do_not_push_out_a_member_whose_proof_is_still_waiting() {
    let mut world = World::new(HOSTS);
    let (host, now, member) = (&mut world.managers[0], world.now, 1_000);
    for caller in 100..5_000 {
        let ip = if caller == member { [198, 51, 100, 1] } else { [203, 0, 113, caller as u8] };
        host.connected(id(caller), ip.into(), false, now);
        let hello = Control::Hello { port: 1, purpose: Purpose::Federation };
        for action in host.handle_control(id(caller), hello, now) {
            if let PeerAction::Close(peer) = action {
                host.disconnected(&peer, now);
            }
        }
    }

    assert_eq!(host.connections.len(), MAX_INBOUND_FEDERATION);
    assert!(host.connections.contains_key(&id(member)));
}

/// A dialler has its connection before the listener does. So each keeps its own, refuses the other's, and both end.
#[test]
fn after_two_dials_have_crossed_on_a_slow_link_only_one_side_dials_again_soon() {
    let (mut world, ip) = (World::new(HOSTS), Ipv4Addr::LOCALHOST.into());
    let dials = |world: &mut World, me: usize| {
        let actions = world.managers[me].plan(world.now, |_| false);
        actions.contains(&PeerAction::Dial(address(1 - me)))
    };
    let mut both = |seconds, step: &dyn Fn(&mut World, usize) -> bool| {
        world.now += Duration::from_secs(seconds);
        [0, 1].map(|me| step(&mut world, me))
    };
    assert_eq!(both(0, &dials), [true, true]);
    both(3, &|world, me| {
        world.managers[me].connected(id(1 - me), ip, true, world.now);
        world.managers[me].refused_a_dial_of(&id(1 - me), world.now);
        world.managers[me].disconnected(&id(1 - me), world.now);
        true
    });

    assert_eq!(both(3, &dials), [true, false]);
    assert_eq!(both(10, &dials), [false, true], "the other takes over if that dial does not arrive");
}
