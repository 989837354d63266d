//! Keeps a node's [trail](Trail) up with its books, by reading about two Basalt blocks again for each handover.
//!
//! The books say where the handovers are. So one procedure serves a node that has run since genesis, one that an earlier release ran,
//! and one that has joined.

use std::sync::Arc;

use bitcoin::Block;
use books::coins::GUARD_KEYS_BLOCKS;
use books::waypoints::waypoints;
use chain::Genesis;
use primitives::{BasaltHeight, Epoch, Millis};
use store::SharedStore;

use crate::basalt::{Query, Reply};
use crate::timeouts;
use crate::trail::{Parents, Trail};

pub(crate) struct Keeper {
    store: SharedStore,
    trail: Trail,
    /// What the query that is out is for.
    task: Option<Task>,
    /// The buried height for which the trail was last brought up to date.
    buried: BasaltHeight,
    failures: u32,
    rests_until: Millis,
}

enum Task {
    /// Is the trail's last block still on the best chain?
    Verify,
    /// The block of the next waypoint.
    Jump(BasaltHeight),
    /// A block below that waypoint's, which may hold its payout's parent.
    FindParent { at: BasaltHeight, goal: BasaltHeight, block: Arc<Block> },
    /// Each block in turn, where no jump is possible.
    Scan { at: BasaltHeight, goal: BasaltHeight },
}

impl Keeper {
    pub(crate) fn open(genesis: &Genesis, store: SharedStore) -> Self {
        let (trail, buried) = (Trail::open(genesis, store.clone()), genesis.basalt.height);
        Self { store, trail, task: None, buried, failures: 0, rests_until: Millis::ZERO }
    }

    /// Whether it has steps to serve.
    pub(crate) fn has_steps(&self) -> bool {
        self.trail.block().is_some()
    }

    /// Begins to extend the trail if the baton that is `buried` at that height has another `holder`, or may get out of the trail's reach.
    pub(crate) fn step(&mut self, buried: BasaltHeight, holder: Epoch, now: Millis) -> Option<Query> {
        let walk = self.trail.walk();
        let is_due = holder != walk.holder() || buried > walk.height().plus(GUARD_KEYS_BLOCKS / 2);
        if !is_due || buried == self.buried || self.task.is_some() || now < self.rests_until {
            return None;
        }
        self.buried = buried;
        self.begin(self.verify())
    }

    pub(crate) fn handle(&mut self, reply: Reply, now: Millis) -> Option<Query> {
        let next = match (self.task.take()?, reply) {
            (Task::Verify, Reply::Hash(hash)) if Some(hash) == self.trail.block() => self.plan(),
            (Task::Verify, Reply::Hash(_)) => {
                self.trail.go_back();
                self.verify()
            }
            (task, Reply::Block(block)) => self.read(task, block),
            _ => {
                self.failures += 1;
                (self.buried, self.rests_until) = (BasaltHeight(0), now + timeouts::rest(self.failures));
                return None;
            }
        };
        self.begin(next)
    }

    fn begin(&mut self, task: Option<Task>) -> Option<Query> {
        self.task = task;
        Some(match *self.task.as_ref()? {
            Task::Verify => Query::Hash(self.trail.walk().height()),
            Task::Jump(at) | Task::FindParent { at, .. } | Task::Scan { at, .. } => Query::Block(at),
        })
    }

    fn verify(&self) -> Option<Task> {
        if self.has_steps() { Some(Task::Verify) } else { self.plan() }
    }

    fn plan(&self) -> Option<Task> {
        let walk = self.trail.walk();
        let goal = waypoints(&*self.store, walk.height(), self.buried).next()?;
        // A trail with no step does not know the baton's address.
        if self.has_steps() && walk.reaches(goal) {
            Some(Task::Jump(goal))
        } else {
            self.scan(walk.height(), goal)
        }
    }

    fn read(&mut self, task: Task, block: Arc<Block>) -> Option<Task> {
        let mut parents = Parents::default();
        let has_passed = match &task {
            Task::Verify => return None,
            Task::Jump(at) | Task::Scan { at, .. } => self.trail.read(*at, &block, &mut parents),
            Task::FindParent { goal, block: of_goal, .. } => {
                let found = block.txdata.iter().filter(|tx| parents.note(self.trail.walk(), tx)).count();
                found > 0 && self.trail.read(*goal, of_goal, &mut parents)
            }
        };
        match task {
            _ if has_passed => {
                self.failures = 0;
                self.plan()
            }
            Task::Verify => None,
            Task::Jump(goal) => self.look_below(goal, goal, block),
            Task::FindParent { at, goal, block } => self.look_below(at, goal, block),
            Task::Scan { at, goal } => self.scan(at, goal),
        }
    }

    fn look_below(&self, read: BasaltHeight, goal: BasaltHeight, block: Arc<Block>) -> Option<Task> {
        let last = self.trail.walk().height();
        if read > last.plus(1) {
            Some(Task::FindParent { at: BasaltHeight(read.0 - 1), goal, block })
        } else {
            self.scan(last, goal)
        }
    }

    fn scan(&self, read: BasaltHeight, goal: BasaltHeight) -> Option<Task> {
        (read < goal).then(|| Task::Scan { at: read.plus(1), goal })
    }
}
