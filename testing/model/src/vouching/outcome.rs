//! The promises of these models, and the search that tries to break one.

use std::fmt::{self, Debug, Display};
use std::hash::Hash;
use std::num::NonZero;

use stateright::{Checker, HasDiscoveries, Model, Property};

/// What must hold in every state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Promise {
    /// A vouched block covers every block that could have been final when the device started.
    VouchCoversAll,
    /// No two rivals are final.
    OneHistory,
    /// No roll call succeeds at a node that lacks a final block.
    NothingDenied,
    /// No seal has a higher number than one of a higher block. Whoever held it would refuse the network's later seals.
    NobodyStranded,
    /// Once the faults end, the network seals again and every running device is warm, with no operator.
    GoesOn,
    /// While the quorum is lost between two seals, nodes answer if an emergency quorum has had no fault.
    KeepsAnswering,
    /// An emergency quorum of warm devices can agree that the deadline has come.
    KeepsEmergencyPath,
    /// Devices that take floors also make a seal, unless another fault strikes first.
    FinishesWhatItBegins,
}

/// What a search came to.
#[derive(Debug)]
pub struct Outcome {
    /// How many different states it saw. It stops at the first broken promise.
    pub states: usize,
    /// A short way to break a promise: each step, and the state after it.
    pub counterexample: Option<Vec<String>>,
}

impl Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verdict = if self.counterexample.is_some() { "broken" } else { "holds" };
        write!(f, "{verdict}, {} states", self.states)?;
        self.counterexample.iter().flatten().try_for_each(|step| write!(f, "\n    {step}"))
    }
}

/// A model whose steps come with the states that they lead to.
pub(super) trait System: Send + Sync + 'static {
    type World: Clone + Debug + Eq + Hash + Send + Sync;
    type Step: Clone + Debug + PartialEq + Send + Sync;

    fn start(&self) -> Self::World;
    fn steps(&self, world: &Self::World, next: &mut Vec<(Self::Step, Self::World)>);
    fn keeps(&self, promise: Promise, world: &Self::World) -> bool;
}

struct Search<S> {
    system: S,
    promises: Vec<Promise>,
}

pub(super) fn search<S: System>(system: S, promises: &[Promise]) -> Outcome {
    let threads = std::thread::available_parallelism().map_or(1, NonZero::get).min(8);
    let checker = Search { system, promises: promises.to_vec() }.checker().threads(threads);
    let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    let tell = |(step, world)| format!("{step:?}: {world:?}");
    let path = checker.discoveries().into_values().next();
    Outcome {
        states: checker.unique_state_count(),
        counterexample: path.map(|path| path.into_actions().into_iter().map(tell).collect()),
    }
}

impl<S: System> Model for Search<S> {
    type State = S::World;
    type Action = (S::Step, S::World);

    fn init_states(&self) -> Vec<S::World> {
        vec![self.system.start()]
    }

    fn actions(&self, world: &S::World, next: &mut Vec<Self::Action>) {
        self.system.steps(world, next);
    }

    fn next_state(&self, world: &S::World, (_, next): Self::Action) -> Option<S::World> {
        (next != *world).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let all_hold =
            |it: &Self, world: &S::World| it.promises.iter().all(|&promise| it.system.keeps(promise, world));
        vec![Property::always("the promises", all_hold)]
    }
}
