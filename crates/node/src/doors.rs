//! A bound on open connections that a few addresses cannot use up.
//!
//! A bound on the total alone lets one stranger take every place with sockets that say nothing. So beyond the common
//! places there are spare ones, for addresses that hold hardly any.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

const SPARE_PLACES: usize = 128;

/// An address that holds this many places gets no spare one.
const SPARE_PLACES_EACH: usize = 4;

/// Counts open connections, in all and by address.
pub(crate) struct Doors {
    held: Held,
    common_places: usize,
    most_each: usize,
}

/// One open connection.
pub(crate) struct Place {
    held: Held,
    caller: IpAddr,
}

#[derive(Clone, Default)]
struct Held(Arc<Mutex<BTreeMap<IpAddr, usize>>>);

impl Doors {
    pub(crate) fn new(common_places: usize, most_each: usize) -> Self {
        Self { held: Held::default(), common_places, most_each }
    }

    pub(crate) fn enter(&self, caller: IpAddr) -> Option<Place> {
        let (caller, mut held) = (subscriber(caller), self.held.lock());
        let (all, its_own) = (held.values().sum::<usize>(), held.get(&caller).copied().unwrap_or(0));
        let common = all < self.common_places && its_own < self.most_each;
        let spare = all < self.common_places + SPARE_PLACES && its_own < SPARE_PLACES_EACH;
        (common || spare).then(|| {
            held.insert(caller, its_own + 1);
            Place { held: self.held.clone(), caller }
        })
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut held = self.held.lock();
        if let Some(others @ 1..) = held.remove(&self.caller).map(|count| count - 1) {
            held.insert(self.caller, others);
        }
    }
}

impl Held {
    fn lock(&self) -> MutexGuard<'_, BTreeMap<IpAddr, usize>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Whoever has one IPv6 address has its whole /64.
pub(crate) fn subscriber(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_caller_that_takes_all_its_connections_leaves_room_for_others_and_gets_one_back_by_closing_one() {
        let doors = Doors::new(512, 64);
        let greedy = |host: u16| IpAddr::from([0x2001, 0xdb8, 0, 0, 0, 0, 0, host]);
        let mut held: Vec<_> = (0..64).map(|host| doors.enter(greedy(host)).unwrap()).collect();

        assert!(doors.enter(greedy(999)).is_none());
        assert!(doors.enter([192, 0, 2, 1].into()).is_some());
        held.pop();
        assert!(doors.enter(greedy(999)).is_some());
    }

    #[test]
    fn twenty_greedy_addresses_leave_room_for_a_newcomer_and_a_crowd_is_still_bounded() {
        let doors = Doors::new(512, 64);
        let take_all =
            |host: u8| Vec::from_iter(std::iter::from_fn(|| doors.enter([192, 0, 2, host].into())));
        let mut held: Vec<_> = (0..20).flat_map(take_all).collect();

        assert!(doors.enter([198, 51, 100, 1].into()).is_some());
        held.extend((20..=255).flat_map(take_all));
        assert_eq!(held.len(), 512 + SPARE_PLACES);
    }
}
