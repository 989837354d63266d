//! What [joining by snapshot](join) needs of a real process: the second store, the answers of Basalt's server, and lines in the log.

use std::sync::Arc;
use std::time::{Duration, Instant};

use basalt_client::Client;
use chain::Genesis;
use disk::{DataDir, DataDirError};
use futures::future::try_join_all;
use join::basalt::{HEADERS_AT_ONCE, Query, Reply};
use join::{Ending, Progress};
use replica::Replica;
use store::StoreError;
use tracing::{info, warn};

use crate::{Config, Error, timeouts};

/// Bitcoin Core answers each batch of calls on one thread, and has at least this many.
const BATCHES_AT_ONCE: u32 = 4;

/// The data directory's part in a join.
pub(crate) struct Joining {
    directory: Arc<DataDir>,
    logged_at: Option<Instant>,
    /// When to begin again after a failure, and the wait after the next one.
    again_at: Option<Instant>,
    wait: Duration,
}

impl Joining {
    /// Has `replica` join if its store is empty, unless the settings need every block replayed.
    pub(crate) fn begin(
        replica: &mut Replica,
        directory: &Arc<DataDir>,
        config: &Config,
    ) -> Result<Self, DataDirError> {
        if replica.may_join() && !config.keeps_index() && !config.replay_from_genesis {
            let network = replica.chain().network();
            let second = directory.open_joining(network).or_else(|error| {
                warn!(%error, "the store of an unfinished join is unusable; beginning again");
                directory.discard_joining()?;
                directory.open_joining(network)
            })?;
            replica.join_into(Arc::new(second));
        } else {
            directory.discard_joining()?;
        }
        Ok(Self {
            directory: directory.clone(),
            logged_at: None,
            again_at: None,
            wait: timeouts::JOIN_AGAIN_AFTER,
        })
    }

    /// Begins again some time after a failure. The disk may have room by then, and a pruned Basalt server can serve no replay.
    pub(crate) fn try_again(&mut self, replica: &mut Replica) {
        if self.again_at.take_if(|at| *at <= Instant::now()).is_some() && replica.may_join() {
            let empty = self.directory.discard_joining().map_err(DataDirError::from);
            match empty.and_then(|()| self.directory.open_joining(replica.chain().network())) {
                Ok(second) => replica.join_into(Arc::new(second)),
                Err(error) => self.put_off(&error),
            }
        }
    }

    fn put_off(&mut self, error: &dyn std::error::Error) {
        warn!(%error, "cannot join by snapshot; replaying from genesis, and trying again in {} s", self.wait.as_secs());
        self.again_at = Some(Instant::now() + self.wait);
        self.wait = (2 * self.wait).min(timeouts::LONGEST_WAIT_TO_JOIN_AGAIN);
    }

    /// Fails with [`Error::Joined`] if the process must now start over.
    pub(crate) fn end(&mut self, ending: &Ending) -> Result<(), Error> {
        match ending {
            Ending::Joined(snapshot) => {
                let failed =
                    |error| StoreError::Disk(format!("putting the snapshot's store in place: {error}"));
                self.directory.adopt_joining().map_err(failed)?;
                info!(block = %snapshot.block, basalt = %snapshot.basalt_height, "joined by snapshot");
                return Err(Error::Joined);
            }
            Ending::Failed(error) => self.put_off(error),
            Ending::Replayed => {}
        }
        if let Err(error) = self.directory.discard_joining() {
            warn!(%error, "cannot delete the store of an unfinished join; the next start will try again");
        }
        Ok(())
    }

    pub(crate) fn log_progress(&mut self, replica: &Replica) {
        let Some(progress) = replica.join_progress() else { return };
        let interval = match progress {
            Progress::Backfilling { .. } => timeouts::BACKFILL_LOG_INTERVAL,
            _ => timeouts::JOIN_LOG_INTERVAL,
        };
        if self.logged_at.is_none_or(|it| it.elapsed() >= interval) {
            self.logged_at = Some(Instant::now());
            info!("{progress}");
        }
    }
}

/// Serves one query.
pub(crate) async fn ask_basalt(client: &Client, genesis: &Genesis, query: Query) -> Reply {
    let reply = match query {
        Query::Start => {
            client.trusted_tip(genesis.basalt.height, genesis.basalt.block).await.map(Reply::Start)
        }
        Query::Headers(from) => headers(client, from.0).await.map(Reply::Headers),
        Query::Hash(height) => client.block_hash(height).await.map(Reply::Hash),
        Query::Block(height) => client.whole_block(height).await.map(Arc::new).map(Reply::Block),
        Query::IsUnspent(output) => {
            client.unspent(&[output]).await.map(|it| Reply::IsUnspent(!it.is_empty()))
        }
    };
    reply.unwrap_or_else(|error| Reply::Failed(error.to_string()))
}

async fn headers(client: &Client, from: u32) -> Result<Vec<bitcoin::block::Header>, basalt_client::Error> {
    let (tip, size) = (client.height().await?.0, HEADERS_AT_ONCE / BATCHES_AT_ONCE);
    let starts = (0..BATCHES_AT_ONCE).map(|it| from.saturating_add(it * size));
    let batches = starts.map(|first| client.headers(first..=first.saturating_add(size - 1).min(tip)));
    Ok(try_join_all(batches).await?.concat())
}
