//! The only ways in which a route gets at a view. Each makes the checks that its view needs, so no route chooses any.
//!
//! | A route gets | After the node has shown |
//! |---|---|
//! | [`View`], [`Snapshot`] | that it is current on both chains |
//! | [`OnLarkspur`] | that it is current on Larkspur |
//! | [`Unchecked`] | nothing |

use std::time::Instant;

use api::{BehindQuery, ErrorCode};
use p2p::inbox::Priority;
use primitives::Now;
use replica::{Read, Replica, Scope, Unready};
use tokio::sync::SemaphorePermit;

use super::{OnLarkspur, Snapshot, Unchecked, View};
use crate::app::Shared;
use crate::error::{HttpError, Result};
use crate::{bulletin, timeouts};

impl Shared {
    /// Reads both chains from a snapshot. It costs the replica's thread nothing, so prefer it to [`read`](Self::read).
    pub(crate) async fn look<T>(&self, look: impl FnOnce(&Snapshot) -> T) -> Result<T> {
        self.look_within(Scope::BothChains, look).await
    }

    /// The same for Larkspur alone, which a node without Basalt still shows.
    pub(crate) async fn look_at_larkspur<T>(
        &self,
        look: impl FnOnce(OnLarkspur<Snapshot>) -> T,
    ) -> Result<T> {
        self.look_within(Scope::Larkspur, |it| look(OnLarkspur(it))).await
    }

    /// The same, without a roll call if the client has waived that.
    pub(crate) async fn look_at_larkspur_as_asked<T>(
        &self,
        query: BehindQuery,
        look: impl FnOnce(OnLarkspur<Snapshot>) -> T,
    ) -> Result<T> {
        if query.even_if_behind != Some(true) {
            return self.look_at_larkspur(look).await;
        }
        self.check_signer()?;
        let snapshot = self.snapshots.recent().await?;
        snapshot.check_sync(Scope::Larkspur)?;
        snapshot.read(|it| look(OnLarkspur(it)))
    }

    /// Reads both chains on the replica's thread.
    pub(crate) async fn read<T: Send + 'static>(
        &self,
        look: impl FnOnce(&View) -> T + Send + 'static,
    ) -> Result<T> {
        Ok(self.node.read(Priority::Client, self.begin(Scope::BothChains, look)?).await?.if_current()?)
    }

    /// The same for Larkspur alone.
    pub(crate) async fn read_larkspur<T: Send + 'static>(
        &self,
        look: impl FnOnce(OnLarkspur<View>) -> T + Send + 'static,
    ) -> Result<T> {
        let read = self.begin(Scope::Larkspur, |it| look(OnLarkspur(it)))?;
        Ok(self.node.read(Priority::Client, read).await?.if_current()?)
    }

    /// The same, without a roll call if the client has waived that.
    pub(crate) async fn read_larkspur_as_asked<T: Send + 'static>(
        &self,
        query: BehindQuery,
        look: impl FnOnce(OnLarkspur<View>) -> T + Send + 'static,
    ) -> Result<T> {
        if query.even_if_behind != Some(true) {
            return self.read_larkspur(look).await;
        }
        self.mutate(|replica, now| look(OnLarkspur(&View::new(replica, now)))).await
    }

    /// Whether each request is [open](chain::Chain::is_open), once the node has shown that its best chain holds every final block.
    pub(crate) async fn are_open(&self, requests: Vec<chain::Request>) -> Result<Vec<bool>> {
        self.check_signer()?;
        let read = Read::of_best_chain(|replica, _| {
            requests.into_iter().map(|it| replica.chain().is_open(&it)).collect()
        });
        Ok(self.node.read(Priority::Client, read).await?.if_current()?)
    }

    /// Like [`read`](Self::read), for an answer about deposits. It gives the node a moment to judge the sightings of a new seal.
    pub(crate) async fn read_deposits<T: Send + 'static>(
        &self,
        read: impl FnOnce(&View) -> Result<T> + Clone + Send + 'static,
    ) -> Result<T> {
        once_judged(|| self.read(read.clone())).await
    }

    /// The same for a page of a stream. Keep the permit until the page is charged, and never while waiting for the client.
    ///
    /// A page waits for the disk. Without the permit, every stream could have one in memory during a slow sync.
    pub(crate) async fn read_stream_page<T: Send + 'static>(
        &self,
        read: impl FnOnce(&View) -> Result<T> + Clone + Send + 'static,
    ) -> Result<(T, SemaphorePermit<'_>)> {
        once_judged(|| {
            let read = read.clone();
            async {
                let read = self.begin(Scope::BothChains, read)?;
                let (answer, permit) = self.node.read_with_permit(&self.uncharged_pages, read).await?;
                Ok(answer.if_current()?.map(|page| (page, permit)))
            }
        })
        .await
    }

    /// Reads what a node shows in any state.
    pub(crate) async fn read_unchecked<T: Send + 'static>(
        &self,
        look: impl FnOnce(Unchecked) -> T + Send + 'static,
    ) -> Result<T> {
        Ok(self.node.call(|replica, now| look(Unchecked::new(replica, now))).await?)
    }

    /// Changes the replica, unless it is behind on Larkspur, where it might refuse for a reason that no longer holds.
    pub(crate) async fn mutate<T: Send + 'static>(
        &self,
        mutate: impl FnOnce(&mut Replica, Now) -> T + Send + 'static,
    ) -> Result<T> {
        self.mutate_at(Priority::Client, mutate).await
    }

    /// The same, through the queue for `priority`.
    pub(crate) async fn mutate_at<T: Send + 'static>(
        &self,
        priority: Priority,
        mutate: impl FnOnce(&mut Replica, Now) -> T + Send + 'static,
    ) -> Result<T> {
        self.check_signer()?;
        let guarded = |replica: &mut Replica, now| {
            replica.check_sync(Scope::Larkspur, now).map(|()| mutate(replica, now))
        };
        Ok(self.node.call_at(priority, guarded).await??)
    }

    async fn look_within<T>(&self, scope: Scope, look: impl FnOnce(&Snapshot) -> T) -> Result<T> {
        self.check_signer()?;
        let snapshot = self.snapshots.fresh().await?;
        snapshot.value.check_sync(scope)?;
        if !snapshot.is_current_in(scope) {
            return Err(Unready::NoWord.into());
        }
        snapshot.value.read(look)
    }

    fn begin<T>(
        &self,
        scope: Scope,
        look: impl FnOnce(&View) -> T + Send + 'static,
    ) -> Result<Read<std::result::Result<T, Unready>>> {
        self.check_signer()?;
        Ok(Read::of(scope, |replica, now| look(&View::new(replica, now))))
    }

    /// The replica beside a separate signer has no keys, so it cannot tell that its device is cold.
    fn check_signer(&self) -> Result<()> {
        let Some(gateway) = &self.node.gateway else { return Ok(()) };
        match bulletin::refusal(gateway.bulletin().as_deref()) {
            Some(reason) => Err(HttpError::new(ErrorCode::NotReady, reason)),
            None => Ok(()),
        }
    }
}

/// Repeats a read of deposits for a moment, while its view says that it is not ready.
async fn once_judged<T, F: Future<Output = Result<Result<T>>>>(read: impl Fn() -> F) -> Result<T> {
    let give_up_at = Instant::now() + timeouts::JUDGING;
    loop {
        match read().await? {
            Err(HttpError(it)) if it.code == ErrorCode::NotReady && Instant::now() < give_up_at => {}
            answer => return answer,
        }
        tokio::time::sleep(timeouts::JUDGING_POLL_INTERVAL).await;
    }
}
