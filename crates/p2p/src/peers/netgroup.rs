//! Network groups, as in Bitcoin Core. Identities cost an attacker nothing, but addresses in many different networks
//! are expensive.

use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::IpAddr;

use crate::peer_address::{Host, PeerAddress};

/// The number of address book buckets that are shared by all peers which the operator did not list.
const OTHER_PEER_BUCKETS: u64 = 8;

/// A range of addresses that a single party may well control. The prefix lengths are Bitcoin Core's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum NetGroup {
    /// Every network in which the federation has a host.
    Federation,
    /// An IPv4 /16.
    V4(u32),
    /// An IPv6 /32.
    V6(u128),
}

pub(super) struct NetGroups {
    federation: BTreeSet<NetGroup>,
    /// A random salt, which stops an attacker from choosing its bucket.
    salt: u64,
}

impl NetGroups {
    pub(super) fn new(federation: &[PeerAddress], salt: u64) -> Self {
        let group = |host: &PeerAddress| if let Host::Ip(ip) = host.host { Some(prefix(ip)) } else { None };
        Self { federation: federation.iter().filter_map(group).collect(), salt }
    }

    pub(super) fn of(&self, ip: IpAddr) -> NetGroup {
        Some(prefix(ip)).filter(|group| !self.federation.contains(group)).unwrap_or(NetGroup::Federation)
    }

    /// The bucket for the addresses that we learn from an unlisted peer at `ip`.
    pub(super) fn bucket(&self, ip: IpAddr) -> u8 {
        let mut hasher = DefaultHasher::new();
        (self.salt, self.of(ip)).hash(&mut hasher);
        (hasher.finish() % OTHER_PEER_BUCKETS) as u8
    }
}

fn prefix(ip: IpAddr) -> NetGroup {
    match ip.to_canonical() {
        IpAddr::V4(ip) => NetGroup::V4(ip.to_bits() >> 16),
        IpAddr::V6(ip) => NetGroup::V6(ip.to_bits() >> 96),
    }
}
