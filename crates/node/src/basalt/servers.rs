//! Which of the operator's servers the node uses.
//!
//! All calls go to one server. With more than one, the node surveys them all each second, and moves to the first of the best. It never
//! moves to a server of another network, or to one that lacks the newest tip which it has been shown and has no longer chain either.

mod read_ahead;

use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::Instant;

use bitcoin::BlockHash;
use chain::{BasaltStart, Genesis, Params};
use cosign::basalt::Fetched;
use futures::future::join_all;
use primitives::BasaltHeight;
use serde_json::json;
use tokio::sync::{OnceCell, watch};
use tokio::time::{sleep, timeout};
use tracing::warn;

use self::read_ahead::ReadAhead;
use super::blocks::{self, Tip};
use super::error::Error;
use super::health::{Health, Need};
use super::owner::Owners;
use super::peer::Peer;
use super::rpc::Rpc;
use super::settings::Settings;
use super::{mempool, requirements};
use crate::timeouts;

pub(super) struct Servers {
    all: Vec<Server>,
    /// The place of the one in use.
    chosen: watch::Sender<usize>,
    /// The highest tip that a server has shown while it was in use.
    newest: Mutex<Option<Tip>>,
    /// The greatest height at the last regular survey. A server that is still below it has stalled.
    expected: Mutex<BasaltHeight>,
    surveys: OnceCell<()>,
    network: Network,
}

/// What the servers must suit. A command does not know it yet, and has only one server.
#[derive(Default)]
pub(super) struct Network {
    pub(super) params: Params,
    pub(super) start: Option<BasaltStart>,
    /// Whether a server on this machine must be run by one of its [`Owners`].
    pub(super) checks_owners: bool,
}

impl Network {
    pub(super) fn of(genesis: &Genesis) -> Self {
        Self { params: genesis.params.clone(), start: Some(genesis.basalt), checks_owners: false }
    }
}

pub(super) struct Server {
    pub(super) rpc: Rpc,
    pub(super) peer: Option<Peer>,
    pub(super) health: Health,
    /// When it last met the [requirements], unless a fetch has failed since.
    checked_at: Mutex<Option<Instant>>,
    failed_at: Mutex<Option<Instant>>,
    read_ahead: Mutex<Option<ReadAhead>>,
}

/// What a survey has found at a server that can be followed.
struct Standing {
    tip: Tip,
    lacks_estimate: bool,
    has_flaw: bool,
}

impl Servers {
    /// A call that a full queue turns away is made again `retries` times.
    pub(super) fn new(settings: &Settings, network: Network, retries: u32) -> Result<Arc<Self>, Error> {
        let urls = settings.url.all();
        let lengths =
            [1, settings.cookie_file.all().len(), settings.p2p.all().len(), settings.user.all().len()];
        if lengths.into_iter().any(|it| it > urls.len()) {
            return Err(Error::BadSetting(
                "`basalt.url` must list a server, and one for each `cookie_file`, `p2p` and `user`".into(),
            ));
        }
        let server = |(place, url): (usize, &String)| {
            let owners = network.checks_owners.then(|| Owners::with(settings.user.of(place).as_deref()));
            let (cookie, authority) = (settings.cookie_file.of(place), settings.ca_cert.as_deref());
            let rpc = Rpc::new(url, cookie, authority, owners.transpose()?, retries)?;
            let (peer, health) = (settings.p2p.of(place).map(Peer::new).transpose()?, Health::of(rpc.name()));
            let (checked_at, failed_at, read_ahead) = Default::default();
            Ok(Server { rpc, peer, health, checked_at, failed_at, read_ahead })
        };
        let all = urls.iter().enumerate().map(server).collect::<Result<_, Error>>()?;
        let (chosen, newest, expected, surveys) = Default::default();
        Ok(Arc::new(Self { all, chosen, newest, expected, surveys, network }))
    }

    pub(super) fn in_use(&self) -> &Server {
        &self.all[*self.chosen.borrow()]
    }

    /// Fetches a block from the server in use. It fails only if no other can take over.
    pub(super) async fn follow(self: &Arc<Self>, height: BasaltHeight, parent: Option<BlockHash>) -> Fetched {
        self.surveys.get_or_init(|| self.begin_surveys()).await;
        let mut chosen = self.chosen.subscribe();
        for _ in 0..self.all.len() {
            let place = *chosen.borrow_and_update();
            let server = &self.all[place];
            let fetched = tokio::select! {
                biased;
                _ = chosen.changed() => continue,
                fetched = server.fetch(&self.network.params, height, parent) => fetched,
            };
            server.note(Need::Blocks, fetched.as_ref().err());
            if let Ok((fetched, tip)) = fetched {
                let mut run = lock(&server.read_ahead);
                *run = run.take().or_else(|| ReadAhead::start(self, place, height.plus(1), tip));
                let mut newest = lock(&self.newest);
                *newest = newest.filter(|it| it.height >= tip.height).or(Some(tip));
                return fetched;
            }
            self.survey().await;
            if std::ptr::eq(server, self.in_use()) {
                break;
            }
        }
        Fetched::Unreachable
    }

    /// The first survey comes before the first block, so that a server of another network is not followed while there is a right one.
    async fn begin_surveys(self: &Arc<Self>) {
        if self.all.len() > 1 {
            *lock(&self.expected) = self.survey().await;
            tokio::spawn(Self::keep_surveying(Arc::downgrade(self)));
        }
    }

    async fn keep_surveying(servers: Weak<Self>) {
        loop {
            sleep(timeouts::BASALT_SURVEY_INTERVAL).await;
            let Some(servers) = servers.upgrade() else { return };
            *lock(&servers.expected) = servers.survey().await;
        }
    }

    /// Moves to the best server, if there is a choice. Returns the greatest height that it found.
    async fn survey(&self) -> BasaltHeight {
        if self.all.len() == 1 {
            return BasaltHeight::ZERO;
        }
        let before = *lock(&self.newest);
        let standings = join_all(self.all.iter().map(|server| server.standing(&self.network))).await;
        let usable = standings.iter().enumerate().filter_map(|(place, it)| Some((place, it.as_ref()?)));

        let (newest, expected, in_use) = (*lock(&self.newest), *lock(&self.expected), *self.chosen.borrow());
        // The server in use may have shown a block since it was surveyed.
        let has_kept_up = |&(place, it): &(usize, &Standing)| {
            (if place == in_use { before } else { newest }).is_none_or(|tip| it.tip.has_reached(tip))
        };
        let faults = |&(place, it): &(usize, &Standing)| {
            (it.tip.height < expected, self.all[place].has_failed_lately(), it.lacks_estimate, it.has_flaw)
        };
        if let Some((best, _)) = usable.clone().filter(has_kept_up).min_by_key(faults)
            && self.chosen.send_if_modified(|chosen| std::mem::replace(chosen, best) != best)
        {
            warn!(
                from = self.all[in_use].rpc.name(),
                to = self.all[best].rpc.name(),
                "moved to another Basalt server"
            );
        }
        usable.map(|(_, it)| it.tip.height).max().unwrap_or_default()
    }
}

impl Server {
    /// Notes how a call for `need` has ended. After a failure, other servers are preferred for a while.
    pub(super) fn note(&self, need: Need, error: Option<&Error>) {
        self.health.note(need, error);
        if error.is_some() {
            *lock(&self.failed_at) = Some(Instant::now());
        }
    }

    fn has_failed_lately(&self) -> bool {
        lock(&self.failed_at).is_some_and(|at| at.elapsed() < timeouts::BASALT_RETURN_AFTER)
    }

    /// Fetches a block, if the server meets the [requirements].
    async fn fetch(
        &self,
        params: &Params,
        height: BasaltHeight,
        parent: Option<BlockHash>,
    ) -> Result<(Fetched, Tip), Error> {
        let recent =
            lock(&self.checked_at).take().filter(|at| at.elapsed() < timeouts::BASALT_CHECK_INTERVAL);
        if recent.is_none() {
            self.health.note(Need::Settings, requirements::check(&self.rpc, params).await?);
        }
        let run = lock(&self.read_ahead).take();
        let fetched = if let Some(run) = run
            && let Some((fetched, tip, rest)) = run.take(height).await
        {
            *lock(&self.read_ahead) = Some(rest);
            (fetched, tip)
        } else {
            blocks::fetch(&self.rpc, self.peer.as_ref(), height, parent).await?
        };
        *lock(&self.checked_at) = recent.or(Some(Instant::now()));
        Ok(fetched)
    }

    async fn standing(&self, network: &Network) -> Option<Standing> {
        let standing = timeout(timeouts::BASALT_SURVEY_REPLY, self.examine(network)).await;
        let standing = standing.unwrap_or_else(|_| Err(Error::Unreachable("it is too slow".into())));
        self.note(Need::Standby, standing.as_ref().err());
        standing.ok()
    }

    async fn examine(&self, network: &Network) -> Result<Standing, Error> {
        let start = network.start.as_ref();
        let first = ("getblockhash", json!([start.map(|it| it.height).unwrap_or_default()]));
        let (flaw, answers, estimate) = tokio::join!(
            requirements::check(&self.rpc, &network.params),
            self.rpc.calls([("getblockchaininfo", json!([])), first]),
            mempool::urgent_rate(&self.rpc),
        );
        let (flaw, [tip, first]) = (flaw?, answers?);
        let first: BlockHash = first.parse()?;
        if start.is_some_and(|it| it.block != first) {
            return Err(Error::OtherChain);
        }
        self.health.note(Need::Settings, flaw.as_ref());
        Ok(Standing { tip: tip.parse()?, lacks_estimate: estimate.is_err(), has_flaw: flaw.is_some() })
    }
}

fn lock<T>(value: &Mutex<T>) -> MutexGuard<'_, T> {
    value.lock().unwrap_or_else(PoisonError::into_inner)
}
