//! Which pools share a process. A fault hits a whole process, so with fewer processes than pools it can hit more than it names.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;

use vault::MAX_MEMBERS;

use super::{Action, Scenario, Who};

impl Scenario {
    /// The heaviest keys that no fault names, but that share one of `nodes` processes with a key that one does.
    pub fn pools_hit_unnamed(&self, nodes: usize) -> Vec<usize> {
        let targets = self.events.iter().flat_map(|event| event.action.targets());
        let named = BTreeSet::from_iter(targets.filter_map(key_of));
        let is_hit =
            |pool: &usize| !named.contains(pool) && named.iter().any(|key| key % nodes == pool % nodes);
        self.pools().into_iter().filter(is_hit).collect()
    }

    /// Renumbers the keys so that pools share one of `nodes` processes only if their first fault is the same, or they have none.
    pub(super) fn part_pools_by_fate(&mut self, nodes: usize) {
        if nodes < 2 || self.pools_hit_unnamed(nodes).is_empty() {
            return;
        }
        let mut numbers = self.numbers_by_fate(nodes);
        let taken = BTreeSet::from_iter(numbers.values().copied());
        let others = Vec::from_iter((0..self.producers.len()).filter(|key| !numbers.contains_key(key)));
        numbers.extend(others.into_iter().zip((0..).filter(|number| !taken.contains(number))));

        let shares = BTreeMap::from_iter(numbers.values().copied().zip(self.producers.iter().copied()));
        let count = shares.last_key_value().map_or(0, |(last, _)| last + 1);
        self.producers = (0..count).map(|number| shares.get(&number).copied().unwrap_or(0.0)).collect();
        for event in &mut self.events {
            if let Action::Hashrate { producer: key, .. }
            | Action::Kill { who: Who::Producer(key) }
            | Action::Pause { who: Who::Producer(key) }
            | Action::Compromise { who: Who::Producer(key) } = &mut event.action
            {
                *key = numbers.get(key).copied().unwrap_or(*key);
            }
        }
    }

    /// A new number for each pool. Each kind of fault gets one of the last processes, and the pools that are spared share the rest.
    fn numbers_by_fate(&self, nodes: usize) -> BTreeMap<usize, usize> {
        let (mut kinds, mut fates) = (Vec::new(), BTreeMap::new());
        for action in self.events.iter().map(|event| &event.action) {
            for key in action.targets().into_iter().filter_map(key_of) {
                let known = kinds.iter().position(|&kind| kind == discriminant(action));
                fates.entry(key).or_insert(known.unwrap_or(kinds.len()));
                kinds.extend(known.is_none().then_some(discriminant(action)));
            }
        }
        let struck = kinds.len().clamp(1, nodes - 1);
        let (mut spared, mut held) = ((0..nodes - struck).cycle(), BTreeMap::<usize, usize>::new());
        let number = |pool| {
            let process = fates.get(&pool).map(|fate| nodes - 1 - fate % struck).or_else(|| spared.next())?;
            let earlier = *held.entry(process).and_modify(|count| *count += 1).or_default();
            Some((pool, process + earlier * nodes))
        };
        self.pools().into_iter().filter_map(number).collect()
    }

    /// The keys that are likeliest to be members, heaviest first.
    fn pools(&self) -> Vec<usize> {
        let mut mining = Vec::from_iter(self.producers.iter().enumerate().filter(|&(_, &share)| share > 0.0));
        mining.sort_by(|(_, a), (_, b)| b.total_cmp(a));
        mining.into_iter().take(MAX_MEMBERS).map(|(key, _)| key).collect()
    }
}

fn key_of(who: Who) -> Option<usize> {
    if let Who::Producer(key) = who { Some(key) } else { None }
}
