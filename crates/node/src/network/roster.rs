//! Whom to dial, admit and leave. A plain state machine.
//!
//! Every node keeps [`OUTBOUND`] connections of its own choosing, so the average node has twice that. Two habits
//! keep the graph in one piece. A peer that was lost is dialled until it is back, even after it has been replaced,
//! which mends a partition within seconds of its end. And now and then a node swaps its oldest peer for a random
//! one, which in time mends any split that nobody remembers.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::{Duration, Instant};

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;

use super::book::{Book, Source};
use super::frame::{Control, Purpose};
use crate::config::P2p;
use crate::{Host, Identity, PeerAddress};

const OUTBOUND: usize = 4;
const MAX_INBOUND_GOSSIP: usize = 12;
const MAX_INBOUND_FEDERATION: usize = 256;
const ADDRESSES_SHARED: usize = 16;
const SWAP_EVERY: Duration = Duration::from_secs(120);

/// A dial that takes longer no longer holds a place, since its target may be hung.
const DIAL_PATIENCE: Duration = Duration::from_secs(2);

/// How long a connection may stay open without having been admitted.
const GREETING_TIME: Duration = Duration::from_secs(10);

/// Something for the network's loop to do.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Step {
    Dial(PeerAddress),
    Send(Identity, Control),
    Close(Identity),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Greeting,
    /// We told it that we are full, and give it a moment to read that and leave.
    TurnedAway,
    Admitted,
    Closing,
}

struct Connection {
    outbound: bool,
    ip: IpAddr,
    purpose: Purpose,
    stage: Stage,
    since: Instant,
}

pub(super) struct Roster {
    me: Identity,
    port: u16,
    book: Book,
    dialling: BTreeMap<Identity, Instant>,
    connections: BTreeMap<Identity, Connection>,
    /// Whether this node must reach every one of the federation's hosts.
    pub(super) in_federation: bool,
    /// Peers that have proved a signer's key. They never lose their place to a stranger.
    pub(super) signers: BTreeSet<Identity>,
    next_swap: Instant,
    rng: StdRng,
}

impl Roster {
    pub(super) fn new(me: Identity, config: &P2p, now: Instant, mut rng: StdRng) -> Self {
        let mut book = Book::default();
        for address in config.bootstrap.iter().filter(|address| address.identity != me) {
            book.learn(address.clone(), Source::Bootstrap, &mut rng);
            // A node that starts during a partition has then lost something on the far side too.
            book.mark_lost(address.identity);
        }
        for address in config.federation.iter().filter(|address| address.identity != me) {
            book.learn(address.clone(), Source::Federation, &mut rng);
        }
        Self {
            me,
            port: config.listen.port(),
            book,
            dialling: BTreeMap::new(),
            connections: BTreeMap::new(),
            in_federation: false,
            signers: BTreeSet::new(),
            next_swap: now + SWAP_EVERY.mul_f64(rng.random()),
            rng,
        }
    }

    /// What to do now. Peers that are `barred` are not dialled, but neither are they forgotten.
    pub(super) fn plan(&mut self, now: Instant, barred: impl Fn(&Identity) -> bool) -> Vec<Step> {
        let mut steps = self.review(now);
        for address in self.choose_dials(now, barred) {
            self.dialling.insert(address.identity, now);
            steps.push(Step::Dial(address));
        }
        steps
    }

    pub(super) fn connected(
        &mut self,
        peer: Identity,
        ip: IpAddr,
        outbound: bool,
        now: Instant,
    ) -> Option<Step> {
        let purpose = if outbound && self.needs(&peer) { Purpose::Federation } else { Purpose::Gossip };
        self.connections
            .insert(peer, Connection { outbound, ip, purpose, stage: Stage::Greeting, since: now });
        outbound.then(|| {
            self.dialling.remove(&peer);
            Step::Send(peer, Control::Hello { port: self.port, purpose })
        })
    }

    /// True if the operator should hear of it: the address is from the configuration, and has just begun to fail.
    pub(super) fn dial_failed(&mut self, peer: &Identity, now: Instant) -> bool {
        self.dialling.remove(peer);
        !self.connections.contains_key(peer)
            && self.book.failed(peer, now, &mut self.rng)
            && self.book.source(peer) >= Some(Source::Bootstrap)
    }

    pub(super) fn disconnected(&mut self, peer: &Identity, now: Instant) {
        let Some(connection) = self.connections.remove(peer) else { return };
        if connection.is_our_choice() {
            self.book.mark_lost(*peer);
        }
        self.book.failed(peer, now, &mut self.rng);
    }

    /// Control frames that come out of turn are ignored.
    pub(super) fn heard(&mut self, peer: Identity, control: Control, now: Instant) -> Vec<Step> {
        let Some(connection) = self.connections.get_mut(&peer) else { return Vec::new() };
        let (ip, outbound) = (connection.ip, connection.outbound);
        match (connection.stage, control) {
            (Stage::Greeting, Control::Hello { port, purpose }) if !outbound => {
                self.greet(PeerAddress { identity: peer, host: ip.into(), port }, purpose, now)
            }
            (Stage::Greeting, Control::Welcome { addresses, full }) if outbound => {
                connection.stage = if full { Stage::Closing } else { Stage::Admitted };
                self.book.reached(&peer, full, now);
                // An address on the teller's own loopback means something else here.
                let usable = |address: &PeerAddress| {
                    let routable =
                        matches!(address.host, Host::Ip(at) if ip.is_loopback() || !at.is_loopback());
                    routable && address.identity != self.me
                };
                for address in addresses.into_iter().take(ADDRESSES_SHARED).filter(usable) {
                    self.book.learn(address, Source::Hearsay, &mut self.rng);
                }
                Vec::from_iter(full.then_some(Step::Close(peer)))
            }
            (Stage::Admitted, Control::Claim) if self.in_federation => {
                connection.purpose = Purpose::Federation;
                Vec::from_iter(self.make_room_for_signer())
            }
            _ => Vec::new(),
        }
    }

    fn greet(&mut self, address: PeerAddress, purpose: Purpose, now: Instant) -> Vec<Step> {
        let peer = address.identity;
        let purpose = if self.in_federation { purpose } else { Purpose::Gossip };
        let taken = self.connections.values().filter(|c| !c.outbound && c.serves(Purpose::Gossip)).count();
        let full = purpose == Purpose::Gossip && taken >= MAX_INBOUND_GOSSIP;
        let addresses = self.book.sample(ADDRESSES_SHARED, &mut self.rng);
        self.book.learn(address, Source::FirstHand, &mut self.rng);
        self.book.reached(&peer, false, now);
        if let Some(connection) = self.connections.get_mut(&peer) {
            connection.purpose = purpose;
            connection.stage = if full { Stage::TurnedAway } else { Stage::Admitted };
        }
        let welcome = Step::Send(peer, Control::Welcome { addresses, full });
        [welcome].into_iter().chain(self.make_room_for_signer()).collect()
    }

    /// Anyone can claim to be a signer, so when the places run out, one that has not proved it goes.
    fn make_room_for_signer(&mut self) -> Option<Step> {
        let claimed = || self.connections.iter().filter(|(_, c)| c.serves(Purpose::Federation));
        if claimed().count() <= MAX_INBOUND_FEDERATION {
            return None;
        }
        let unproved = claimed().filter(|(peer, _)| !self.signers.contains(peer) && !self.needs(peer));
        let evicted =
            unproved.map(|(peer, _)| *peer).collect::<Vec<_>>().into_iter().choose(&mut self.rng)?;
        self.close(evicted)
    }

    /// Claims the connections that we have come to need, and closes those that have no more reason to exist.
    fn review(&mut self, now: Instant) -> Vec<Step> {
        let (mut steps, mut unwanted) = (Vec::new(), Vec::new());
        for (&peer, connection) in &mut self.connections {
            let needed = self.in_federation && self.book.source(&peer) == Some(Source::Federation);
            match (connection.stage, connection.purpose) {
                (Stage::Admitted, Purpose::Gossip) if needed => {
                    connection.purpose = Purpose::Federation;
                    steps.push(Step::Send(peer, Control::Claim));
                }
                (Stage::Admitted, Purpose::Federation) if !self.in_federation => unwanted.push(peer),
                (Stage::Greeting | Stage::TurnedAway, _) if now > connection.since + GREETING_TIME => {
                    unwanted.push(peer);
                }
                _ => {}
            }
        }
        let chosen = || self.connections.iter().filter(|(_, connection)| connection.is_our_choice());
        if chosen().count() > OUTBOUND {
            unwanted.extend(chosen().min_by_key(|(_, connection)| connection.since).map(|(peer, _)| *peer));
        }
        steps.extend(unwanted.into_iter().filter_map(|peer| self.close(peer)));
        steps
    }

    fn choose_dials(&mut self, now: Instant, barred: impl Fn(&Identity) -> bool) -> Vec<PeerAddress> {
        let free = |peer: &Identity| {
            !self.connections.contains_key(peer) && !self.dialling.contains_key(peer) && !barred(peer)
        };
        let must_reach = |peer: &Identity| self.needs(peer) || self.book.is_lost(peer);
        let (mut dials, others): (Vec<_>, Vec<_>) = self
            .book
            .due(now)
            .filter(|(address, _)| free(&address.identity))
            .partition(|(address, _)| must_reach(&address.identity));

        let on_the_way =
            |(peer, since): &(&Identity, &Instant)| !must_reach(peer) && now < **since + DIAL_PATIENCE;
        let ours = |c: &&Connection| c.outbound && c.purpose == Purpose::Gossip && c.stage != Stage::Closing;
        let have =
            self.connections.values().filter(ours).count() + self.dialling.iter().filter(on_the_way).count();
        if have < OUTBOUND {
            dials.extend(others.into_iter().choose_multiple(&mut self.rng, OUTBOUND - have));
        } else if now >= self.next_swap {
            self.next_swap = now + SWAP_EVERY.mul_f64(self.rng.random_range(0.5..1.5));
            // Parts that know nothing of each other still share the addresses in their configuration.
            let least = if self.rng.random_ratio(1, 4) { Source::Bootstrap } else { Source::Hearsay };
            dials.extend(others.into_iter().filter(|(_, source)| *source >= least).choose(&mut self.rng));
        }
        dials.into_iter().map(|(address, _)| address.clone()).collect()
    }

    fn needs(&self, peer: &Identity) -> bool {
        self.in_federation && self.book.source(peer) == Some(Source::Federation)
    }

    fn close(&mut self, peer: Identity) -> Option<Step> {
        self.connections.get_mut(&peer)?.stage = Stage::Closing;
        Some(Step::Close(peer))
    }
}

impl Connection {
    fn serves(&self, purpose: Purpose) -> bool {
        self.stage == Stage::Admitted && self.purpose == purpose
    }

    fn is_our_choice(&self) -> bool {
        self.outbound && self.serves(Purpose::Gossip)
    }
}

#[cfg(test)]
mod tests;
