//! The only ways in which a route gets at the replica. It names what it [needs](super::need), and gets a view that has passed those checks.

use std::pin::pin;
use std::time::Instant;

use api::ErrorCode;
use futures::future::{Either, select};
use p2p::inbox::Priority;
use primitives::Now;
use replica::{Answer, Needs, Read, Replica, Standing, Unready};
use tokio::sync::SemaphorePermit;

use super::final_answers::Final;
use super::need::{BOTH_CHAINS, Need, Shown};
use super::{Snapshot, View};
use crate::app::Shared;
use crate::error::{HttpError, Result, contain};
use crate::{bulletin, memory, timeouts};

impl Shared {
    /// Reads a snapshot. It costs the replica's thread nothing, so prefer it to [`read`](Self::read).
    pub(crate) async fn look<P, T>(
        &self,
        need: Need<P>,
        look: impl FnOnce(Shown<P, &Snapshot>) -> T,
    ) -> Result<T> {
        self.check_signer(need.needs)?;
        let snapshot = self.snapshots.take(need.needs).await?;
        snapshot.standing.check(need.needs)?;
        snapshot.value.read(|it| look(Shown::of(it)))
    }

    /// The same, for a route that can answer from what is [final](super::final_answers) when its roll call fails.
    pub(crate) async fn look_or_final<P, T>(
        &self,
        need: Need<P>,
        look: impl FnOnce(Shown<P, &Snapshot>) -> T,
        if_final: impl FnOnce(Final) -> Option<T>,
    ) -> Result<T> {
        let fallback = async {
            self.check_signer(Final::ROLL_CALL)?;
            let Answer { value, standing, .. } = self.snapshots.take(Final::ROLL_CALL).await?;
            Ok(value.read(|it| Final::of(it, &standing).map(if_final))??.ok_or(Unready::NoWord)?)
        };
        or_else_soon(self.look(need, look), fallback).await
    }

    /// Reads the replica on its own thread.
    pub(crate) async fn read<P, T: Send + 'static>(
        &self,
        need: Need<P>,
        look: impl FnOnce(Shown<P, View>) -> T + Send + 'static,
    ) -> Result<T> {
        self.run(need.needs, |replica, now| contain(|| look(Shown::of(View::new(replica, now))))).await?
    }

    /// Changes the replica, unless it is behind on Larkspur, where it might refuse for a reason that no longer holds.
    pub(crate) async fn mutate<T: Send + 'static>(
        &self,
        mutate: impl FnOnce(&mut Replica, Now) -> T + Send + 'static,
    ) -> Result<T> {
        self.run(Needs::LARKSPUR.without_a_roll_call(), mutate).await
    }

    /// Holds the roll calls that `needs` take, and then acts whether or not they have succeeded. This is for what the node must do even
    /// while it cannot vouch for the outcome. The caller checks the standing before it says anything.
    pub(crate) async fn attempt<T: Send + 'static>(
        &self,
        priority: Priority,
        needs: Needs,
        act: impl FnOnce(&mut Replica, Now, &Standing) -> T + Send + 'static,
    ) -> Result<Answer<T>> {
        self.check_signer(needs)?;
        Ok(self.node.read(priority, Read::anyway(needs, act)).await?)
    }

    /// Like [`read`](Self::read), for an answer about deposits. It gives the node a moment to judge the sightings of a new seal.
    pub(crate) async fn read_deposits<T: Send + 'static>(
        &self,
        read: impl FnOnce(&View) -> Result<T> + Clone + Send + 'static,
    ) -> Result<T> {
        once_judged(|| {
            let read = read.clone();
            self.read(BOTH_CHAINS, |view| read(&view))
        })
        .await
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
                self.check_signer(Needs::BOTH_CHAINS)?;
                let read =
                    Read::of(Needs::BOTH_CHAINS, |replica, now| contain(|| read(&View::new(replica, now)))?);
                let (answer, permit) = self.node.read_with_permit(&self.uncharged_pages, read).await?;
                Ok(answer.if_current()?.map(|page| (page, permit)))
            }
        })
        .await
    }

    pub(super) async fn run<T: Send + 'static>(
        &self,
        needs: Needs,
        look: impl FnOnce(&mut Replica, Now) -> T + Send + 'static,
    ) -> Result<T> {
        self.check_signer(needs)?;
        Ok(self.node.read(Priority::Client, Read::of(needs, look)).await?.if_current()?)
    }

    /// The replica beside a separate signer has no keys, so it cannot tell that its device is cold.
    fn check_signer(&self, needs: Needs) -> Result<()> {
        if let Some(gateway) = &self.node.gateway
            && needs.includes_larkspur()
            && let Some(reason) = bulletin::refusal(gateway.bulletin().as_deref())
        {
            return Err(HttpError::new(ErrorCode::NotReady, reason));
        }
        Ok(())
    }
}

/// The first success of two reads, or else the refusal of the `first`. The other begins once that is `not_ready` or slow, since a seal that
/// will never come keeps a roll call waiting for seconds.
pub(crate) async fn or_else_soon<T>(
    first: impl Future<Output = Result<T>>,
    second: impl Future<Output = Result<T>>,
) -> Result<T> {
    let mut first = pin!(first);
    let refusal = match tokio::time::timeout(timeouts::SHARED_ROLL_CALL, &mut first).await {
        Ok(Err(refusal)) if refusal.0.code == ErrorCode::NotReady => Some(refusal),
        Ok(answer) => return answer,
        Err(_) => None,
    };
    let second = pin!(second);
    if let Some(refusal) = refusal {
        return second.await.or(Err(refusal));
    }
    match select(first, second).await {
        Either::Left((Ok(answer), _)) | Either::Right((Ok(answer), _)) => Ok(answer),
        Either::Left((Err(refusal), second)) => second.await.or(Err(refusal)),
        Either::Right((Err(_), first)) => first.await,
    }
}

/// Repeats a read of deposits for a moment, while its view says that it is not ready.
async fn once_judged<T, F: Future<Output = Result<Result<T>>>>(read: impl Fn() -> F) -> Result<T> {
    let began = Instant::now();
    loop {
        match read().await? {
            Err(HttpError(it)) if it.code == ErrorCode::NotReady && began.elapsed() < timeouts::JUDGING => {}
            answer => return answer,
        }
        memory::pause(timeouts::JUDGING_POLL_INTERVAL).await;
    }
}
