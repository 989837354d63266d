//! Decides which peers to dial, admit and disconnect. It is a state machine with no IO.
//!
//! Every node keeps [`OUTBOUND`] connections of its own choosing, so the average node has twice that many. Two rules
//! keep the graph connected. A lost peer is redialled until it is back, even after it has been replaced, which heals a
//! partition within seconds of its end. A node also replaces its oldest peer with a random one from time to time, which
//! eventually heals a split that no node remembers.
//!
//! An attacker who eclipses a producer keeps its blocks out of an election. The federation's hosts are well placed to
//! try, because every node knows them and they can invent any number of other peers. So they hold none of a node's
//! slots, and the addresses that they supply can fill only half of the outbound ones. No Sybil attack can break the
//! connection to a *configured peer*, which is an entry of `p2p.bootstrap` that is not a federation host. Such a peer
//! is always dialled and always admitted.
//!
//! The hosts may be the only nodes that can be dialled. So a host whose slots are taken still admits *guests*. A node
//! stays a guest only while it has too few other peers, which leaves those places to the nodes that need them.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::Instant;

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;

use super::address_book::{AddressBook, Source};
use super::netgroup::{NetGroup, NetGroups};
use crate::config::Config;
use crate::peer_address::{Host, Identity, PeerAddress};
use crate::protocols::frame::{Control, Purpose};
use crate::timeouts;
use crate::traffic::IndependentPeers;

const OUTBOUND: usize = 4;

/// The number of outbound slots that are reserved for addresses from a configured peer, as long as there are any.
const OUTBOUND_RECOMMENDED: usize = 2;

/// A node stays a guest to have this many peers of its own choosing. It needs two to be ready, and one may fail.
const FEWEST_PEERS: usize = 3;

const MAX_INBOUND_GOSSIP: usize = 12;
const MAX_GUESTS: usize = 256;
const MAX_INBOUND_FEDERATION: usize = 256;
const ADDRESSES_SHARED: usize = 16;

/// Something for the event loop to do.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum PeerAction {
    Dial(PeerAddress),
    Send(Identity, Control),
    Close(Identity),
    /// Send every new block to this peer, since others could crowd it out of the mesh.
    RelayBlocks(Identity),
}

/// How this node knows a peer, which decides the slots that it competes for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum PeerClass {
    /// One of the federation's hosts.
    Host,
    /// The operator listed it in `p2p.bootstrap`.
    Configured,
    /// A configured peer told us of it.
    Recommended,
    Other,
}

/// From whom this node takes the addresses of further peers.
#[derive(Clone, Copy)]
enum Discovery {
    Anyone,
    /// A host could give an anonymous member an address that it gives nobody else, and see which identity dials it.
    AnyoneButHosts,
    Nobody,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    AwaitingHello,
    /// We have told the peer that we are full, and are giving it a moment to read that and disconnect.
    Rejected,
    Admitted,
    Closing,
}

/// What the dialler of a gossip connection holds at the listener.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Place {
    Slot,
    Guest,
}

struct Peer {
    outbound: bool,
    /// When this node began to dial it, if it did.
    dialled_at: Option<Instant>,
    ip: IpAddr,
    purpose: Purpose,
    state: State,
    place: Place,
    since: Instant,
}

pub(crate) struct PeerManager {
    me: Identity,
    /// It is 0 if this node does not listen.
    port: u16,
    is_host: bool,
    discovery: Discovery,
    book: AddressBook,
    groups: NetGroups,
    dialling: BTreeMap<Identity, Instant>,
    connections: BTreeMap<Identity, Peer>,
    /// Whether this node must reach every one of the federation's hosts.
    pub(crate) in_federation: bool,
    /// The peers that have proved that they hold a signer's key. They are never evicted for an unproven peer.
    pub(crate) signers: BTreeSet<Identity>,
    next_swap: Instant,
    /// How many swaps the next plan makes out of turn.
    extra_swaps: usize,
    rng: StdRng,
}

impl PeerManager {
    pub(crate) fn new(me: Identity, config: &Config, now: Instant, mut rng: StdRng) -> Self {
        let mut book = AddressBook::default();
        for address in config.bootstrap.iter().filter(|address| address.identity != me) {
            book.learn(address.clone(), Source::Configured, &mut rng);
            // Marking it as lost makes a node that starts during a partition keep dialling the far side too.
            book.mark_lost(address.identity);
        }
        for address in config.federation.iter().filter(|address| address.identity != me) {
            book.learn(address.clone(), Source::Federation, &mut rng);
        }
        book.keep_private(&config.private);
        Self {
            me,
            port: if config.is_anonymous() { 0 } else { config.listen.port() },
            is_host: config.federation.iter().any(|address| address.identity == me),
            discovery: Discovery::of(config),
            book,
            groups: NetGroups::new(&config.federation, rng.random()),
            dialling: BTreeMap::new(),
            connections: BTreeMap::new(),
            in_federation: false,
            signers: BTreeSet::new(),
            extra_swaps: 0,
            next_swap: now + timeouts::PEER_ROTATION_INTERVAL.mul_f64(rng.random()),
            rng,
        }
    }

    /// Decides what to do now. Peers that are `blocked` are not dialled, but they stay in the address book.
    pub(crate) fn plan(&mut self, now: Instant, blocked: impl Fn(&Identity) -> bool) -> Vec<PeerAction> {
        let mut actions = self.review_connections(now);
        for address in self.choose_dials(now, blocked) {
            self.dialling.insert(address.identity, now);
            actions.push(PeerAction::Dial(address));
        }
        actions
    }

    pub(crate) fn independent(&self) -> IndependentPeers {
        let admitted = || self.connections.iter().filter(|(_, it)| it.state == State::Admitted);
        IndependentPeers {
            peers: admitted().filter(|(peer, _)| self.class(peer) != PeerClass::Host).count(),
            configured: admitted().filter(|(peer, _)| self.class(peer) == PeerClass::Configured).count(),
        }
    }

    /// Whether this node knows `peer` from its configuration or as a signer.
    pub(crate) fn knows(&self, peer: &Identity) -> bool {
        !self.needs_slot(peer) || self.signers.contains(peer)
    }

    /// Whether this node signs, and does not [know](Self::knows) `peer`.
    pub(crate) fn is_stranger(&self, peer: &Identity) -> bool {
        self.in_federation && !self.knows(peer)
    }

    pub(crate) fn connected(
        &mut self,
        peer: Identity,
        ip: IpAddr,
        outbound: bool,
        now: Instant,
    ) -> Option<PeerAction> {
        let purpose = if outbound && self.needs(&peer) { Purpose::Federation } else { Purpose::Gossip };
        let dialled_at = if outbound { self.dialling.remove(&peer) } else { None };
        self.connections.insert(
            peer,
            Peer {
                outbound,
                dialled_at,
                ip,
                purpose,
                state: State::AwaitingHello,
                place: Place::Slot,
                since: now,
            },
        );
        outbound.then_some(PeerAction::Send(peer, Control::Hello { port: self.port, purpose }))
    }

    /// If that dial has crossed this node's own, the peer refuses too, and both connections end. The lower identity then dials
    /// again, and the higher one leaves it the time for two such dials. Random waits alone are too short to part them on a slow link.
    pub(crate) fn refused_a_dial_of(&mut self, peer: &Identity, now: Instant) {
        let unanswered = self.connections.get(peer).filter(|it| it.state == State::AwaitingHello);
        if let Some(dialled_at) = unanswered.and_then(|it| it.dialled_at).filter(|_| *peer < self.me) {
            self.book.hold(peer, now + 2 * (now - dialled_at));
        }
    }

    /// Returns true if the failure should be logged, which is when a configured address has just begun to fail.
    pub(crate) fn dial_failed(&mut self, peer: &Identity, now: Instant) -> bool {
        self.dialling.remove(peer);
        !self.connections.contains_key(peer)
            && self.book.failed(peer, now, &mut self.rng)
            && self.book.source(peer) >= Some(Source::Configured)
    }

    pub(crate) fn disconnected(&mut self, peer: &Identity, now: Instant) {
        let Some(connection) = self.connections.remove(peer) else { return };
        if connection.is_outbound_gossip() {
            self.book.mark_lost(*peer);
        }
        self.book.failed(peer, now, &mut self.rng);
    }

    /// Handles a control frame. One that does not fit the connection's state is ignored.
    pub(crate) fn handle_control(
        &mut self,
        peer: Identity,
        control: Control,
        now: Instant,
    ) -> Vec<PeerAction> {
        let Some(connection) = self.connections.get_mut(&peer) else { return Vec::new() };
        let (ip, outbound) = (connection.ip, connection.outbound);
        match (connection.state, control) {
            (State::AwaitingHello, Control::Hello { port, purpose }) if !outbound => {
                self.handle_hello(PeerAddress { identity: peer, host: ip.into(), port }, ip, purpose, now)
            }
            (State::AwaitingHello, Control::Welcome { addresses, full }) if outbound => {
                connection.state = if full { State::Closing } else { State::Admitted };
                self.book.reached(&peer, full, now);
                self.learn_from(peer, ip, addresses);
                if full { vec![PeerAction::Close(peer)] } else { self.relay_if_configured(peer) }
            }
            (State::AwaitingHello, Control::WelcomeGuest { addresses }) if outbound => {
                (connection.state, connection.place) = (State::Admitted, Place::Guest);
                self.book.reached(&peer, true, now);
                self.learn_from(peer, ip, addresses);
                Vec::from_iter(self.needless_visit().and_then(|host| self.close(host)))
            }
            (State::Admitted, Control::RelayBlocks) if connection.purpose == Purpose::Gossip => {
                vec![PeerAction::RelayBlocks(peer)]
            }
            (State::Admitted, Control::UpgradeToFederation) if self.in_federation => {
                connection.purpose = Purpose::Federation;
                Vec::from_iter(self.evict_for_signer())
            }
            _ => Vec::new(),
        }
    }

    /// Takes the addresses that came with a peer's welcome.
    fn learn_from(&mut self, peer: Identity, ip: IpAddr, addresses: Vec<PeerAddress>) {
        // A remote peer's loopback addresses would point at this machine, so they are dropped.
        let usable = |address: &PeerAddress| {
            let routable = matches!(address.host, Host::Ip(at) if ip.is_loopback() || !at.is_loopback());
            routable && address.identity != self.me
        };
        let wanted = if self.discovery.heeds(self.class(&peer)) { ADDRESSES_SHARED } else { 0 };
        let source = match self.class(&peer) {
            PeerClass::Host => Source::FromHosts,
            PeerClass::Configured => Source::FromConfigured(peer),
            PeerClass::Recommended | PeerClass::Other => Source::FromOtherPeer(self.groups.bucket(ip)),
        };
        for address in addresses.into_iter().take(wanted).filter(usable) {
            self.book.learn(address, source, &mut self.rng);
        }
    }

    fn handle_hello(
        &mut self,
        address: PeerAddress,
        ip: IpAddr,
        purpose: Purpose,
        now: Instant,
    ) -> Vec<PeerAction> {
        let peer = address.identity;
        let purpose = if self.in_federation { purpose } else { Purpose::Gossip };
        let needs_place = purpose == Purpose::Gossip && self.needs_slot(&peer);
        let found = if needs_place { self.find_place(ip) } else { Some((Place::Slot, None)) };
        let full = found.is_none();
        let (place, evicted) = found.unwrap_or((Place::Slot, None));
        let addresses = self.book.sample(ADDRESSES_SHARED, &mut self.rng);
        if address.port != 0 {
            self.book.learn_from_inbound(
                address,
                Source::FromOtherPeer(self.groups.bucket(ip)),
                &mut self.rng,
            );
        }
        self.book.reached(&peer, false, now);
        if let Some(connection) = self.connections.get_mut(&peer) {
            (connection.purpose, connection.place) = (purpose, place);
            connection.state = if full { State::Rejected } else { State::Admitted };
        }
        let welcome = match place {
            Place::Slot => Control::Welcome { addresses, full },
            Place::Guest => Control::WelcomeGuest { addresses },
        };
        let mut actions = vec![PeerAction::Send(peer, welcome)];
        actions.extend(self.relay_if_configured(peer));
        actions.extend(evicted.into_iter().chain(self.evict_for_signer()));
        actions
    }

    fn relay_if_configured(&self, peer: Identity) -> Vec<PeerAction> {
        if self.is_configured(&peer) {
            vec![PeerAction::RelayBlocks(peer), PeerAction::Send(peer, Control::RelayBlocks)]
        } else {
            Vec::new()
        }
    }

    /// The best place that a caller from `ip` can have, and the eviction that frees it.
    fn find_place(&mut self, ip: IpAddr) -> Option<(Place, Option<PeerAction>)> {
        let guests = if self.is_host { MAX_GUESTS } else { 0 };
        for (place, room) in [(Place::Slot, MAX_INBOUND_GOSSIP), (Place::Guest, guests)] {
            if self.inbound_peers(place).count() < room {
                return Some((place, None));
            }
            if let Some(eviction) = self.evict_for_inbound(place, ip) {
                return Some((place, Some(eviction)));
            }
        }
        None
    }

    /// The inbound connections that hold such a place.
    fn inbound_peers(&self, place: Place) -> impl Iterator<Item = (&Identity, &Peer)> {
        let connections = self.connections.iter().filter(move |(_, it)| it.place == place);
        connections.filter(|(peer, it)| !it.outbound && it.serves(Purpose::Gossip) && self.needs_slot(peer))
    }

    /// Evicts the newest inbound peer of the largest network group, if that spreads the places more evenly. One group
    /// therefore cannot keep others out, and reconnecting never displaces anyone.
    fn evict_for_inbound(&mut self, place: Place, ip: IpAddr) -> Option<PeerAction> {
        let mut held = BTreeMap::<NetGroup, usize>::new();
        for (_, it) in self.inbound_peers(place) {
            *held.entry(self.groups.of(it.ip)).or_default() += 1;
        }
        let held = |ip| held.get(&self.groups.of(ip)).copied().unwrap_or(0);
        let (most, _, newest) =
            self.inbound_peers(place).map(|(peer, it)| (held(it.ip), it.since, *peer)).max()?;
        if most > held(ip) + 1 { self.close(newest) } else { None }
    }

    /// Anyone can claim to be a signer, so when the signers' slots run out, a peer that has not proved its claim is
    /// evicted. It comes from the largest network group, because in a flood a member's proof can wait for minutes.
    fn evict_for_signer(&mut self) -> Option<PeerAction> {
        let claimed = || self.connections.iter().filter(|(_, c)| c.serves(Purpose::Federation));
        if claimed().count() <= MAX_INBOUND_FEDERATION {
            return None;
        }
        let mut unproven = BTreeMap::<_, Vec<_>>::new();
        for (&peer, it) in claimed().filter(|(peer, _)| !self.signers.contains(peer) && !self.needs(peer)) {
            unproven.entry(self.groups.of(it.ip)).or_default().push(peer);
        }
        let most = unproven.values().map(Vec::len).max()?;
        let evicted = unproven.into_values().filter(|it| it.len() == most).flatten().choose(&mut self.rng)?;
        self.close(evicted)
    }

    /// Upgrades the connections that we now need as a signer, and closes those that no longer have a purpose.
    fn review_connections(&mut self, now: Instant) -> Vec<PeerAction> {
        let (mut actions, mut unwanted) = (Vec::new(), Vec::new());
        for (&peer, connection) in &mut self.connections {
            let needed = self.in_federation && self.book.source(&peer) == Some(Source::Federation);
            match (connection.state, connection.purpose) {
                (State::Admitted, Purpose::Gossip) if needed => {
                    connection.purpose = Purpose::Federation;
                    actions.push(PeerAction::Send(peer, Control::UpgradeToFederation));
                }
                (State::Admitted, Purpose::Federation) if !self.in_federation => unwanted.push(peer),
                (State::AwaitingHello | State::Rejected, _)
                    if now > connection.since + timeouts::ADMISSION =>
                {
                    unwanted.push(peer);
                }
                _ => {}
            }
        }
        unwanted.extend(self.needless_visit().or_else(|| self.surplus()));
        actions.extend(unwanted.into_iter().filter_map(|peer| self.close(peer)));
        actions
    }

    /// The peers that this node has dialled, and that have admitted it.
    fn chosen(&self) -> impl Iterator<Item = (&Identity, &Peer)> {
        self.connections.iter().filter(|(_, it)| it.outbound && it.state == State::Admitted)
    }

    /// A host whose guest this node no longer has to be. It is drawn at random, so that guests spread over the hosts.
    fn needless_visit(&mut self) -> Option<Identity> {
        if self.chosen().count() <= FEWEST_PEERS {
            return None;
        }
        let visits =
            self.chosen().filter(|(_, it)| it.purpose == Purpose::Gossip && it.place == Place::Guest);
        Vec::from_iter(visits.map(|(peer, _)| *peer)).into_iter().choose(&mut self.rng)
    }

    /// Finds the oldest outbound connection of a class that has too many. One connection to a federation host may
    /// always stay. Further ones only stand in for peers that the node has yet to find.
    fn surplus(&self) -> Option<Identity> {
        let chosen = |class: PeerClass| {
            let ours = self
                .connections
                .iter()
                .filter(move |(peer, it)| it.is_outbound_gossip() && self.class(peer) == class);
            ours.map(|(peer, connection)| (connection.since, *peer))
        };
        let recommended = chosen(PeerClass::Recommended).count();
        let taken = recommended + chosen(PeerClass::Other).count();
        let oldest = if taken > OUTBOUND {
            chosen(if recommended > OUTBOUND_RECOMMENDED { PeerClass::Recommended } else { PeerClass::Other })
                .min()
        } else {
            chosen(PeerClass::Host)
                .min()
                .filter(|_| chosen(PeerClass::Host).count() > (OUTBOUND - taken).max(1))
        };
        oldest.map(|(_, peer)| peer)
    }

    fn choose_dials(&mut self, now: Instant, blocked: impl Fn(&Identity) -> bool) -> Vec<PeerAddress> {
        let free = |peer: &Identity| {
            !self.connections.contains_key(peer) && !self.dialling.contains_key(peer) && !blocked(peer)
        };
        let (mut dials, mut others): (Vec<_>, Vec<_>) = self
            .book
            .due(now)
            .filter(|(address, _)| free(&address.identity))
            .map(|(address, source)| (address, PeerClass::of(Some(source))))
            .partition(|(address, _)| self.must_reach(&address.identity));
        let [hosts, recommended, other_peers] = [PeerClass::Host, PeerClass::Recommended, PeerClass::Other]
            .map(|class| self.outbound(class, now));
        // Addresses that nobody can reach would otherwise keep every slot busy with dials.
        let awaited = self
            .dialling
            .keys()
            .filter(|peer| self.class(peer) == PeerClass::Host && self.is_being_dialled(peer, now));
        let is_guest = self.chosen().any(|(_, it)| it.place == Place::Guest);
        let lacking = FEWEST_PEERS.saturating_sub(self.chosen().count() + awaited.count());

        let mut draw = |count: usize, wanted: &[PeerClass]| {
            let suitable = others.iter().copied().filter(|(_, class)| wanted.contains(class));
            let drawn = suitable.choose_multiple(&mut self.rng, count);
            others.retain(|(other, _)| drawn.iter().all(|(address, _)| address.identity != other.identity));
            dials.extend(&drawn);
            drawn.len()
        };
        let mut have = recommended + other_peers;
        have += draw(OUTBOUND_RECOMMENDED.saturating_sub(recommended), &[PeerClass::Recommended]);
        have += draw(OUTBOUND.saturating_sub(have), &[PeerClass::Recommended, PeerClass::Other]);
        let stand_ins = if is_guest { 0 } else { OUTBOUND.saturating_sub(have + hosts) };
        draw(stand_ins.max(lacking), &[PeerClass::Host]);
        draw(std::mem::take(&mut self.extra_swaps), &[PeerClass::Recommended, PeerClass::Other]);
        if now >= self.next_swap {
            draw(1, &[PeerClass::Recommended, PeerClass::Other]);
            // Two halves of a split network still share the federation's hosts, which can introduce them to each other.
            draw(1, &[PeerClass::Host]);
            self.next_swap = now + timeouts::PEER_ROTATION_INTERVAL.mul_f64(self.rng.random_range(0.5..1.5));
        }
        dials.into_iter().map(|(address, _)| address.clone()).collect()
    }

    /// Counts the outbound gossip connections of a class, including dials in progress. A guest goes on looking for slots.
    fn outbound(&self, class: PeerClass, now: Instant) -> usize {
        let ours = |c: &Peer| {
            c.outbound && c.purpose == Purpose::Gossip && c.place == Place::Slot && c.state != State::Closing
        };
        let made = self.connections.iter().filter(|(_, connection)| ours(connection)).map(|(peer, _)| peer);
        let dials =
            self.dialling.keys().filter(|peer| !self.must_reach(peer) && self.is_being_dialled(peer, now));
        made.chain(dials).filter(|peer| self.class(peer) == class).count()
    }

    fn is_being_dialled(&self, peer: &Identity, now: Instant) -> bool {
        self.dialling.get(peer).is_some_and(|&since| now < since + timeouts::SLOW_DIAL)
    }

    fn must_reach(&self, peer: &Identity) -> bool {
        self.needs(peer) || self.book.is_lost(peer) || self.class(peer) == PeerClass::Configured
    }

    /// Has the next plan dial two further peers, which then take the places of the oldest.
    pub(crate) fn swap_soon(&mut self) {
        self.extra_swaps = 2;
    }

    /// Whether our operator has listed the peer.
    pub(crate) fn is_configured(&self, peer: &Identity) -> bool {
        self.class(peer) == PeerClass::Configured
    }

    fn class(&self, peer: &Identity) -> PeerClass {
        PeerClass::of(self.book.source(peer))
    }

    /// The configuration already bounds the number of hosts and configured peers, so they need no slot.
    fn needs_slot(&self, peer: &Identity) -> bool {
        matches!(self.class(peer), PeerClass::Recommended | PeerClass::Other)
    }

    fn needs(&self, peer: &Identity) -> bool {
        self.in_federation && self.book.source(peer) == Some(Source::Federation)
    }

    fn close(&mut self, peer: Identity) -> Option<PeerAction> {
        self.connections.get_mut(&peer)?.state = State::Closing;
        Some(PeerAction::Close(peer))
    }
}

impl Discovery {
    fn of(config: &Config) -> Self {
        match (config.hidden, config.proxy) {
            (true, _) => Self::Nobody,
            (false, Some(_)) => Self::AnyoneButHosts,
            (false, None) => Self::Anyone,
        }
    }

    fn heeds(self, class: PeerClass) -> bool {
        match self {
            Self::Anyone => true,
            Self::AnyoneButHosts => class != PeerClass::Host,
            Self::Nobody => false,
        }
    }
}

impl PeerClass {
    fn of(source: Option<Source>) -> Self {
        match source {
            Some(Source::Federation) => Self::Host,
            Some(Source::Configured) => Self::Configured,
            Some(Source::FromConfigured(_)) => Self::Recommended,
            Some(Source::FromHosts | Source::FromOtherPeer(_)) | None => Self::Other,
        }
    }
}

impl Peer {
    fn serves(&self, purpose: Purpose) -> bool {
        self.state == State::Admitted && self.purpose == purpose
    }

    fn is_outbound_gossip(&self) -> bool {
        self.outbound && self.serves(Purpose::Gossip)
    }
}

#[cfg(test)]
mod anonymity_tests;
#[cfg(test)]
mod eclipse_tests;
#[cfg(test)]
mod tests;
