//! Fetching the block that the books want next.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use bitcoin::BlockHash;
use books::basalt::{Failure, Fetched};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use primitives::BasaltHeight;

use super::read_ahead::ReadAhead;
use super::{Server, Servers, asking, lock};
use crate::blocks::{self, Tip};
use crate::error::Error;
use crate::health::Need;
use crate::timeouts;

impl Servers {
    /// Fetches a block from the server in use. It fails only if no other can take over.
    ///
    /// A move to another server cancels no download, since a node whose links are all slow would then never finish one.
    pub(crate) async fn follow(self: &Arc<Self>, height: BasaltHeight, parent: Option<BlockHash>) -> Fetched {
        asking::back_off(self.outages.load(Ordering::Relaxed)).await;
        self.surveys.get_or_init(|| self.begin_surveys()).await;
        // A repaired server takes back a false branch, whose tip no other server may reach for long. That tip counts for as long as the
        // node holds it, and so until the node asks for a block of the shorter chain, or for the one after its end.
        if let Some(end) = lock(&self.end).take_if(|it| height <= it.height || parent == Some(it.hash)) {
            *lock(&self.newest) = Some(end);
        }
        let (mut chosen, mut failure) = (self.chosen.subscribe(), None);
        let (mut fetches, mut asked) = (FuturesUnordered::new(), vec![false; self.all.len()]);
        loop {
            let in_use = *chosen.borrow_and_update();
            if !std::mem::replace(&mut asked[in_use], true) {
                fetches.push(async move { (in_use, self.all[in_use].fetch(self, height, parent).await) });
            }
            let (place, fetched) = tokio::select! {
                biased;
                _ = chosen.changed() => continue,
                next = fetches.next() => if let Some(next) = next { next } else { break },
            };
            self.all[place].note(Need::Blocks, fetched.as_ref().err());
            match fetched {
                Ok((fetched, tip)) if place == in_use => return self.take(place, height, fetched, tip),
                Ok((Fetched::Block { block, .. }, tip)) => {
                    // The node may have left that server for being behind, so the other one says where the chain ends.
                    let other = lock(&self.all[in_use].standing).map(|it| it.tip);
                    let end = other.filter(|it| it.height > tip.height).unwrap_or(tip);
                    *lock(&self.last_source) = place;
                    self.note_outage(false);
                    return Fetched::Block { block, tip: end.height, tip_hash: end.hash };
                }
                Ok(_) => asked[place] = false,
                Err(error) => {
                    // A block is gone only if every server that was asked says so.
                    failure = failure.filter(|it| *it != Failure::Gone).or(Some(error.into()));
                    if place == in_use {
                        self.survey().await;
                        if *self.chosen.borrow() == place {
                            break;
                        }
                    }
                }
            }
        }
        self.note_outage(true);
        // Of several servers, another may yet come up.
        match &self.all[..] {
            [only] if only.is_foreign() => Fetched::OtherChain,
            _ => Fetched::Failed(failure.unwrap_or_else(Failure::outage)),
        }
    }

    /// Notes what the server in use, at `place`, has shown.
    fn take(self: &Arc<Self>, place: usize, height: BasaltHeight, fetched: Fetched, tip: Tip) -> Fetched {
        let server = &self.all[place];
        *lock(&self.last_source) = place;
        let mut run = lock(&server.read_ahead);
        *run = run.take().or_else(|| ReadAhead::start(self, place, height.plus(1), tip));
        *lock(&self.end) = matches!(fetched, Fetched::NoneYet { .. }).then_some(tip);
        if !server.is_distrusted() {
            let mut newest = lock(&self.newest);
            *newest = newest.filter(|it| it.height >= tip.height).or(Some(tip));
        }
        self.note_outage(false);
        fetched
    }
}

impl Server {
    /// Fetches a block, if the server meets the [requirements](crate::requirements).
    ///
    /// It must also be on this network's chain, or the books would take its blocks for a reorg of everything.
    async fn fetch(
        &self,
        Servers { all, network, .. }: &Servers,
        height: BasaltHeight,
        parent: Option<BlockHash>,
    ) -> Result<(Fetched, Tip), Error> {
        let recent =
            lock(&self.checked_at).take().filter(|at| at.elapsed() < timeouts::BASALT_CHECK_INTERVAL);
        if recent.is_none() || self.is_foreign() {
            self.health.note(Need::Settings, self.check(network).await?);
            // If the only server has yet to reach genesis, the fetch says why.
            if let Err(error) = self.check_chain(network).await
                && (all.len() > 1 || self.is_foreign() || error.is_overload())
            {
                return Err(error);
            }
        }
        let checked_at = recent.unwrap_or_else(Instant::now);
        let run = lock(&self.read_ahead).take();
        let fetched = if let Some(run) = run
            && let Some((fetched, tip, rest)) = run.take(height).await
        {
            *lock(&self.read_ahead) = Some(rest);
            Ok((fetched, tip))
        } else {
            blocks::fetch(&self.rpc, self.peer.as_ref(), height, parent).await
        };
        // To check again after an overload would use up the calls that the next try needs.
        if fetched.as_ref().err().is_none_or(Error::is_overload) {
            *lock(&self.checked_at) = Some(checked_at);
        }
        fetched
    }
}
