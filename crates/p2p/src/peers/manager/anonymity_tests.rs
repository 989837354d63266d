//! Whom an anonymous node dials, and what others say of it.

use std::net::Ipv4Addr;
use std::time::Duration;

use rand::SeedableRng;

use super::tests::{address, id, node};
use super::*;

const IP: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);
const ME: usize = 0;
const HOST: usize = 1;
const RELAY: usize = 2;

fn manager(config: &Config) -> PeerManager {
    PeerManager::new(id(ME), config, Instant::now(), StdRng::seed_from_u64(1))
}

/// Everyone that a member dials in a minute, if each peer `n` that it listed tells it of `10 + n`.
fn dialled(config: Config) -> BTreeSet<usize> {
    let mut member =
        manager(&Config { bootstrap: vec![address(RELAY)], federation: vec![address(HOST)], ..config });
    member.in_federation = true;
    let (start, mut dialled) = (Instant::now(), BTreeSet::new());
    for now in (0..60).map(|second| start + Duration::from_secs(second)) {
        for action in member.plan(now, |_| false) {
            let PeerAction::Dial(PeerAddress { identity, .. }) = action else { continue };
            dialled.insert(node(&identity));
            member.connected(identity, IP, true, now);
            let addresses = Vec::from_iter((node(&identity) < 10).then(|| address(10 + node(&identity))));
            member.handle_control(identity, Control::Welcome { addresses, full: false }, now);
        }
    }
    dialled
}

/// The addresses that `from` is given when it dials, and whether it is turned away.
fn welcome(manager: &mut PeerManager, from: usize, hello: Control) -> (Vec<usize>, bool) {
    manager.connected(id(from), IP, false, Instant::now());
    match manager.handle_control(id(from), hello, Instant::now()).remove(0) {
        PeerAction::Send(_, Control::Welcome { addresses, full }) => {
            (addresses.iter().map(|it| node(&it.identity)).collect(), full)
        }
        other => panic!("{other:?}"),
    }
}

fn listening() -> Control {
    Control::Hello { port: 7700, purpose: Purpose::Gossip }
}

#[test]
fn a_hidden_node_dials_only_the_peers_that_it_lists() {
    assert_eq!(dialled(Config::default()), [HOST, RELAY, 10 + HOST, 10 + RELAY].into());
    assert_eq!(dialled(Config { hidden: true, ..Config::default() }), [HOST, RELAY].into());
}

#[test]
fn a_node_behind_a_proxy_dials_no_address_that_a_host_gave_it() {
    let config = Config { proxy: Some((IP, 9050).into()), ..Config::default() };
    assert_eq!(dialled(config), [HOST, RELAY, 10 + RELAY].into());
}

#[test]
fn the_address_of_a_node_that_does_not_listen_is_not_passed_on() {
    let mut hidden = manager(&Config { hidden: true, ..Config::default() });
    let Some(PeerAction::Send(_, hello)) = hidden.connected(id(RELAY), IP, true, Instant::now()) else {
        panic!()
    };
    let mut other = manager(&Config::default());
    welcome(&mut other, 5, hello);
    welcome(&mut other, 6, listening());

    assert_eq!(welcome(&mut other, 7, listening()), (vec![6], false));
}

#[test]
fn a_relay_always_has_room_for_its_private_peers_and_never_passes_them_on() {
    let mut relay =
        manager(&Config { bootstrap: vec![address(5)], private: vec![id(5), id(6)], ..Config::default() });
    let strangers = 100..100 + MAX_INBOUND_GOSSIP;
    strangers.clone().for_each(|stranger| assert!(!welcome(&mut relay, stranger, listening()).1));
    assert!(!welcome(&mut relay, 6, listening()).1);

    let (told, full) = welcome(&mut relay, 7, listening());
    assert!(full);
    assert_eq!(BTreeSet::from_iter(told), strangers.collect());
}
