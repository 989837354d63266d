//! Fresh snapshots. All the clients that wait for one roll call share one read, so the replica's work does not grow with their number.

use std::sync::{Arc, Mutex, OnceLock, PoisonError, Weak};

use api::Status;
use p2p::inbox::Priority;
use replica::{Answer, Awaited, Needs, Progress, Read};
use tokio::runtime;
use tokio::sync::watch;

use super::{Snapshot, View};
use crate::handle::{Handle, Stopped};

type Fresh = Answer<Arc<Snapshot>>;

pub(crate) struct Snapshots {
    node: Arc<Handle>,
    /// Where the reads run. Among the clients' own tasks, each step of one would wait behind hundreds of calls.
    runtime: runtime::Handle,
    /// The newest read with each kind of roll call.
    newest: Mutex<Vec<(Needs, Weak<SharedRead>)>>,
}

/// It lives as long as its task.
#[derive(Default)]
struct SharedRead {
    /// Its roll call, if it holds one. The replica's thread sets this before that can begin.
    awaited: OnceLock<Option<Awaited>>,
    answer: watch::Sender<Option<Fresh>>,
}

impl Snapshots {
    pub(crate) fn new(node: &Handle) -> Self {
        let node = Arc::new(Handle { calls: Handle::call_limit(), ..node.clone() });
        Self { node, runtime: runtime::Handle::current(), newest: Mutex::default() }
    }

    /// A snapshot that is taken after this call, and after the roll call that `needs` take, which begins after it too. All that it shows is on disk.
    pub(super) async fn take(&self, needs: Needs) -> Result<Fresh, Stopped> {
        let mut answer = self.join(needs.roll_call());
        let answer = answer.wait_for(Option::is_some).await;
        answer.ok().and_then(|it| it.clone()).ok_or(Stopped)
    }

    /// One that is taken at once, and may be behind other nodes.
    pub(crate) async fn recent(&self) -> Result<Arc<Snapshot>, Stopped> {
        Ok(self.take(Needs::NOTHING).await?.value)
    }

    /// The status, which says `ready` only if it is as new as any that another node has given.
    pub(crate) async fn status(&self) -> Result<Status, Stopped> {
        let Answer { value, standing, .. } = self.take(Needs::BOTH_CHAINS).await?;
        Ok(value.status(standing.meets(Needs::BOTH_CHAINS)))
    }

    fn join(&self, roll_call: Needs) -> watch::Receiver<Option<Fresh>> {
        let mut newest = self.newest.lock().unwrap_or_else(PoisonError::into_inner);
        let is_yet_to_begin = |awaited: Awaited| awaited.is_yet_to_begin(*self.node.confirmed.borrow());
        let is_open =
            |read: &Arc<SharedRead>| read.awaited.get().is_none_or(|it| it.is_some_and(is_yet_to_begin));
        let same = newest.iter().find(|(kind, _)| *kind == roll_call);
        if let Some(read) = same.and_then(|(_, read)| read.upgrade()).filter(is_open) {
            return read.answer.subscribe();
        }
        let read = Arc::<SharedRead>::default();
        let answer = read.answer.subscribe();
        newest.retain(|(kind, _)| *kind != roll_call);
        newest.push((roll_call, Arc::downgrade(&read)));
        self.runtime.spawn(read.run(roll_call, self.node.clone()));
        answer
    }
}

impl SharedRead {
    async fn run(self: Arc<Self>, roll_call: Needs, node: Arc<Handle>) -> Result<(), Stopped> {
        let (shared, handle) = (self.clone(), node.clone());
        let read = Read::anyway(roll_call, move |replica, now, _| {
            Arc::new(View::new(replica, now).snapshot(&handle))
        });
        let begun = node.call(move |replica, now| {
            let progress = read.advance(replica, now);
            _ = shared.awaited.set(if let Progress::Waits(_, awaited) = progress {
                Some(awaited)
            } else {
                None
            });
            progress
        });
        self.answer.send_replace(Some(node.finish(Priority::Client, begun.await?).await?));
        Ok(())
    }
}
