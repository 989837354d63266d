//! Fresh snapshots. All the clients that wait for one roll call share one read, so the replica's work does not grow with their number.

use std::sync::{Arc, Mutex, OnceLock, PoisonError, Weak};

use api::Status;
use p2p::inbox::Priority;
use replica::{Answer, Awaited, Progress, Read, Scope};
use tokio::runtime;
use tokio::sync::watch;

use super::{Snapshot, View};
use crate::handle::{Handle, Stopped};

type Fresh = Answer<Arc<Snapshot>>;

pub(crate) struct Snapshots {
    node: Arc<Handle>,
    /// Where the reads run. Among the clients' own tasks, each step of one would wait behind hundreds of calls.
    runtime: runtime::Handle,
    newest: Mutex<Weak<SharedRead>>,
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

    /// A snapshot that is taken after a roll call which begins after this call. All that it shows is on disk.
    pub(super) async fn fresh(&self) -> Result<Fresh, Stopped> {
        let mut answer = self.join();
        let answer = answer.wait_for(Option::is_some).await;
        answer.ok().and_then(|it| it.clone()).ok_or(Stopped)
    }

    /// One that is taken at once, and may be behind other nodes.
    pub(crate) async fn recent(&self) -> Result<Snapshot, Stopped> {
        let node = self.node.clone();
        self.node.call(move |replica, now| View::new(replica, now).snapshot(&node)).await
    }

    /// The status, which says `ready` only if it is as new as any that another node has given.
    pub(crate) async fn status(&self) -> Result<Status, Stopped> {
        self.fresh().await.map(|it| it.value.status(it.is_current_in(Scope::BothChains)))
    }

    fn join(&self) -> watch::Receiver<Option<Fresh>> {
        let mut newest = self.newest.lock().unwrap_or_else(PoisonError::into_inner);
        let is_yet_to_begin = |awaited: Awaited| awaited.is_yet_to_begin(*self.node.confirmed.borrow());
        let is_open =
            |read: &Arc<SharedRead>| read.awaited.get().is_none_or(|it| it.is_some_and(is_yet_to_begin));
        if let Some(read) = newest.upgrade().filter(is_open) {
            return read.answer.subscribe();
        }
        let read = Arc::<SharedRead>::default();
        let answer = read.answer.subscribe();
        *newest = Arc::downgrade(&read);
        self.runtime.spawn(read.run(self.node.clone()));
        answer
    }
}

impl SharedRead {
    async fn run(self: Arc<Self>, node: Arc<Handle>) -> Result<(), Stopped> {
        let (shared, handle) = (self.clone(), node.clone());
        let read = Read::anyway(move |replica, now, _| Arc::new(View::new(replica, now).snapshot(&handle)));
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
