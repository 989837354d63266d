//! A search through every order of a few events.

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, Model, Property};

/// Whether every history `holds`, in which each event happens at most as often as its number says.
pub(crate) fn all_hold<E: Copy + Debug + Eq + Hash + Send + Sync>(
    events: &'static [(E, usize)],
    holds: impl Fn(&[E]) -> bool + Send + Sync + 'static,
) -> bool {
    Search { events, holds }.checker().spawn_bfs().join().discoveries().is_empty()
}

struct Search<E: 'static, F> {
    events: &'static [(E, usize)],
    holds: F,
}

/// A state is all that has happened.
impl<E: Copy + Debug + Eq, F: Fn(&[E]) -> bool> Model for Search<E, F> {
    type State = Vec<E>;
    type Action = E;

    fn init_states(&self) -> Vec<Vec<E>> {
        vec![Vec::new()]
    }

    fn actions(&self, history: &Vec<E>, next: &mut Vec<E>) {
        let is_left = |(event, most): &&(E, usize)| history.iter().filter(|it| *it == event).count() < *most;
        next.extend(self.events.iter().filter(is_left).map(|(event, _)| *event));
    }

    fn next_state(&self, history: &Vec<E>, event: E) -> Option<Vec<E>> {
        Some([&history[..], &[event]].concat())
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("the promise", |search: &Self, history: &Vec<E>| (search.holds)(history))]
    }
}
