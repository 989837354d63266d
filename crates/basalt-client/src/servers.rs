//! Which of the operator's servers the node uses.
//!
//! All calls go to one server, and to [the others](asking) only if it fails them. With more than one, the node surveys them all each second, and moves to the first of the best. It never
//! moves to a server of another network, or to one that lacks the newest tip which it has been shown and has no longer chain either.

mod asking;
mod following;
mod read_ahead;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::Instant;

use chain::{BasaltStart, Genesis, Params};
use futures::future::join_all;
use primitives::{BasaltHeight, FeeRate};
use serde_json::json;
use tokio::sync::{OnceCell, watch};
use tokio::time::{sleep, timeout};
use tracing::warn;

use self::asking::Unmet;
use self::read_ahead::ReadAhead;
use super::blocks::{self, Tip};
use super::error::Error;
use super::health::{Health, Need};
use super::login::Login;
use super::owner::Owners;
use super::peer::Peer;
use super::rpc::Rpc;
use super::settings::Settings;
use super::{mempool, requirements};
use crate::timeouts;

/// A server that sends this much while a survey waits for it is not slow. The survey is only queued behind a download.
const BYTES_OF_A_DOWNLOAD: usize = 64_000;

pub(super) struct Servers {
    all: Vec<Server>,
    /// The place of the one in use.
    chosen: watch::Sender<usize>,
    /// The highest tip that a server in use has shown, unless the node has left that branch.
    newest: Mutex<Option<Tip>>,
    /// The tip of the server in use, if its last answer was that its chain ends there.
    end: Mutex<Option<Tip>>,
    /// The greatest height at the last regular survey. A server that is still below it has stalled.
    expected: Mutex<BasaltHeight>,
    surveys: OnceCell<()>,
    /// The needs that no server met when they were last asked.
    unmet: Mutex<BTreeMap<Need, Unmet>>,
    /// How many times in a row no server has given the block that was asked for.
    outages: AtomicU32,
    /// The place of the server that gave the last block.
    last_source: Mutex<usize>,
    pub(super) network: Network,
}

/// What the servers must suit. A command does not know it yet, and has only one server.
#[derive(Default)]
pub(super) struct Network {
    pub(super) params: Params,
    pub(super) start: Option<BasaltStart>,
    pub(super) keys: Keys,
    /// See [`Client::need_only`](crate::Client::need_only).
    pub(super) blocks_needed: std::sync::OnceLock<u32>,
}

/// Whether this process signs on its servers' word.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Keys {
    #[default]
    None,
    InTheNode,
    Separate,
}

impl Network {
    pub(super) fn of(genesis: &Genesis) -> Self {
        Self { params: genesis.params.clone(), start: Some(genesis.basalt), ..Self::default() }
    }
}

pub(super) struct Server {
    pub(super) rpc: Rpc,
    pub(super) peer: Option<Peer>,
    pub(super) health: Health,
    /// When it last met the [requirements], unless a fetch has failed since for another cause than an overload.
    checked_at: Mutex<Option<Instant>>,
    /// When the books last refused one of its blocks.
    refused_at: Mutex<Option<Instant>>,
    /// When it last had each kind of fault.
    faults: Mutex<BTreeMap<Fault, Instant>>,
    /// Whether it was on another network's chain when it last said. Only one of several is asked.
    is_foreign: AtomicBool,
    /// What its last examination found, if that succeeded. One is made at a time.
    standing: Mutex<Option<Standing>>,
    examining: Arc<tokio::sync::Mutex<()>>,
    read_ahead: Mutex<Option<ReadAhead>>,
    login: Login,
}

/// A reason to prefer other servers for a while.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fault {
    /// It failed a call without which no payout is made.
    Grave,
    /// It did that again soon afterwards.
    Repeated,
    /// It failed another call.
    Lesser,
    /// A survey found it stalled, slow, without an estimate or with a flaw.
    Unwell,
}

/// What a survey has found at a server that can be followed.
#[derive(Clone, Copy)]
struct Standing {
    tip: Tip,
    estimate: Option<FeeRate>,
    has_flaw: bool,
    is_slow: bool,
}

impl Servers {
    /// A call that a full queue turns away is made again `retries` times.
    pub(super) fn new(settings: &Settings, network: Network, retries: u32) -> Result<Arc<Self>, Error> {
        let urls = settings.url.all();
        let lengths = [
            1,
            settings.cookie_file.all().len(),
            settings.p2p.all().len(),
            settings.user.all().len(),
            settings.trust_link.all().len(),
        ];
        if lengths.into_iter().any(|it| it > urls.len()) {
            return Err(Error::BadSetting(
                "`basalt.url` must list a server, and one for each `cookie_file`, `p2p`, `user` and `trust_link`".into(),
            ));
        }
        let server = |(place, url): (usize, &String)| {
            let user = settings.user.of(place);
            let owners = match network.keys {
                Keys::None => None,
                Keys::InTheNode => Some(Owners::with_the_first(user.as_deref())),
                Keys::Separate => Some(Owners::with(user.as_deref())?),
            };
            let (cookie, authority) = (settings.cookie_file.of(place), settings.ca_cert.as_deref());
            let rpc = Rpc::new(url, cookie, authority, owners, retries)?;
            if network.keys != Keys::None && rpc.is_exposed() && settings.trust_link.of(place).is_none() {
                return Err(Error::ExposedLink(rpc.name()));
            }
            let (peer, health) = (settings.p2p.of(place).map(Peer::new).transpose()?, Health::of(rpc.name()));
            let (checked_at, faults, is_foreign, standing, examining, read_ahead, login) = Default::default();
            Ok(Server {
                rpc,
                peer,
                health,
                checked_at,
                refused_at: Mutex::default(),
                faults,
                is_foreign,
                standing,
                examining,
                read_ahead,
                login,
            })
        };
        let all = urls.iter().enumerate().map(server).collect::<Result<_, Error>>()?;
        let (chosen, newest, end, expected, surveys, unmet, outages, last_source) = Default::default();
        Ok(Arc::new(Self {
            all,
            chosen,
            newest,
            end,
            expected,
            surveys,
            unmet,
            outages,
            last_source,
            network,
        }))
    }

    pub(super) fn in_use(&self) -> &Server {
        &self.all[*self.chosen.borrow()]
    }

    /// The estimate that the surveys last found at another server which keeps up. That one may be too slow to follow Basalt by, and its
    /// last answer may then be a block old.
    pub(super) fn standby_estimate(&self) -> Option<FeeRate> {
        let expected = *lock(&self.expected);
        let others = self.all.iter().filter(|&it| !std::ptr::eq(it, self.in_use()));
        let standings = others.filter_map(|it| *lock(&it.standing));
        standings.filter(|it| it.tip.height.plus(1) >= expected).find_map(|it| it.estimate)
    }

    /// The books have refused the last block. Its server's claim to a longer chain no longer counts, and any other is preferred to it.
    pub(super) async fn distrust_last(self: &Arc<Self>) {
        let server = &self.all[*lock(&self.last_source)];
        *lock(&server.refused_at) = Some(Instant::now());
        (*lock(&server.read_ahead), *lock(&self.newest)) = (None, None);
        *lock(&self.expected) = BasaltHeight::ZERO;
        self.survey().await;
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
    async fn survey(self: &Arc<Self>) -> BasaltHeight {
        if self.all.len() == 1 {
            return BasaltHeight::ZERO;
        }
        let before = *lock(&self.newest);
        let standings = join_all((0..self.all.len()).map(|place| self.standing(place))).await;
        let usable = standings.iter().enumerate().filter_map(|(place, it)| Some((place, it.as_ref()?)));
        let has_choice = usable.clone().any(|(place, _)| !self.all[place].is_distrusted());
        let usable = usable.filter(|&(place, _)| !(has_choice && self.all[place].is_distrusted()));

        let (newest, expected, in_use) = (*lock(&self.newest), *lock(&self.expected), *self.chosen.borrow());
        // The server in use may have shown a block since it was surveyed.
        let has_kept_up = |&(place, it): &(usize, &Standing)| {
            (if place == in_use { before } else { newest }).is_none_or(|tip| it.tip.has_reached(tip))
        };
        for (place, it) in usable.clone() {
            if it.tip.height < expected || it.estimate.is_none() || it.has_flaw || it.is_slow {
                self.all[place].note_fault(Fault::Unwell);
            }
        }
        let faults = |&(place, it): &(usize, &Standing)| self.all[place].faults(it, expected);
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

    /// How the server in `place` stands. A slow one is judged by its last answer, and goes after all that keep up and do not keep failing.
    async fn standing(self: &Arc<Self>, place: usize) -> Option<Standing> {
        let (server, began) = (&self.all[place], Instant::now());
        let received = server.rpc.meter();
        let too_slow = || Error::Unreachable("it is too slow".into());
        let examination = async {
            let (turn, servers) = (server.examining.clone().lock_owned().await, self.clone());
            // It outlasts the survey, or a slow server would never be found fit.
            let task = tokio::spawn(async move {
                let (server, _turn) = (&servers.all[place], turn);
                let received = server.rpc.meter();
                let standing = server.examine(&servers.network).await;
                let is_late = began.elapsed() >= timeouts::BASALT_SURVEY_REPLY;
                let slow = (is_late && received() < BYTES_OF_A_DOWNLOAD).then(too_slow);
                match &standing {
                    Ok(_) => server.health.note(Need::Standby, slow),
                    Err(error) => server.note(Need::Standby, Some(error)),
                }
                *lock(&server.standing) = standing.ok();
            });
            task.await
        };
        let is_late = timeout(timeouts::BASALT_SURVEY_REPLY, examination).await.is_err();
        let (is_slow, standing) = (is_late && received() < BYTES_OF_A_DOWNLOAD, *lock(&server.standing));
        if is_slow && standing.is_some() {
            server.health.note(Need::Standby, Some(too_slow()));
        }
        standing.map(|it| Standing { is_slow, ..it })
    }
}

impl Server {
    /// Notes how a call for `need` has ended. After a failure, other servers are preferred for a while.
    pub(super) fn note(&self, need: Need, error: Option<&Error>) {
        self.health.note(need, error);
        if error.is_some() {
            let is_grave = matches!(need, Need::Blocks | Need::Mempool | Need::Standby);
            if is_grave && self.has_lately_had(Fault::Grave) {
                self.note_fault(Fault::Repeated);
            }
            self.note_fault(if is_grave { Fault::Grave } else { Fault::Lesser });
        }
    }

    /// What speaks against it, the worst first, while the others have reached the height `expected`.
    fn faults(&self, standing: &Standing, expected: BasaltHeight) -> [bool; 8] {
        let (&Standing { tip, estimate, has_flaw, is_slow }, had) =
            (standing, |fault| self.has_lately_had(fault));
        [
            tip.height < expected,
            had(Fault::Repeated),
            is_slow,
            had(Fault::Grave),
            estimate.is_none(),
            had(Fault::Lesser),
            has_flaw,
            had(Fault::Unwell),
        ]
    }

    fn is_distrusted(&self) -> bool {
        lock(&self.refused_at).is_some_and(|at| at.elapsed() < timeouts::BASALT_DISTRUST_FOR)
    }

    fn note_fault(&self, fault: Fault) {
        lock(&self.faults).insert(fault, Instant::now());
    }

    fn has_lately_had(&self, fault: Fault) -> bool {
        lock(&self.faults).get(&fault).is_some_and(|at| at.elapsed() < timeouts::BASALT_RETURN_AFTER)
    }

    async fn examine(&self, network: &Network) -> Result<Standing, Error> {
        let (flaw, chain, tip, estimate) = tokio::join!(
            self.check(network),
            self.check_chain(network),
            self.tip(),
            mempool::urgent_rate(&self.rpc),
        );
        let (flaw, (), tip) = (flaw?, chain?, tip?);
        self.health.note(Need::Settings, flaw.as_ref());
        Ok(Standing { tip, estimate: estimate.ok(), has_flaw: flaw.is_some(), is_slow: false })
    }

    async fn check(&self, network: &Network) -> Result<Option<requirements::Flaw>, Error> {
        let flaw =
            requirements::check(&self.rpc, &network.params, network.blocks_needed.get().copied()).await?;
        if network.keys == Keys::Separate {
            self.login.check_limited(&self.rpc).await?;
        }
        Ok(flaw)
    }

    async fn check_chain(&self, network: &Network) -> Result<(), Error> {
        let is_ours = match network.start {
            Some(start) => blocks::hash_at(&self.rpc, start.height).await? == start.block,
            None => true,
        };
        self.is_foreign.store(!is_ours, Ordering::Relaxed);
        if is_ours { Ok(()) } else { Err(Error::OtherChain) }
    }

    fn is_foreign(&self) -> bool {
        self.is_foreign.load(Ordering::Relaxed)
    }

    async fn tip(&self) -> Result<Tip, Error> {
        let [tip] = self.rpc.calls([("getblockchaininfo", json!([]))]).await?;
        tip.parse()
    }
}

fn lock<T>(value: &Mutex<T>) -> MutexGuard<'_, T> {
    value.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_server_goes_after_one_that_has_failed_once_and_before_one_that_keeps_failing() {
        let [slow, quick] = [(); 2].map(|()| {
            Servers::new(&Settings::one("http://127.0.0.1:1", None), Network::default(), 0).unwrap()
        });
        let tip = serde_json::from_value(json!({"hash": "11".repeat(32), "height": 0})).unwrap();
        let faults = |servers: &Servers, is_slow| {
            servers.in_use().faults(
                &Standing { tip, estimate: Some(custody::testing::MARKET_RATE), has_flaw: false, is_slow },
                BasaltHeight::ZERO,
            )
        };
        let prefers_the_quick_one = [1, 2].map(|_| {
            quick.in_use().note(Need::Mempool, Some(&Error::Busy));
            faults(&quick, false) < faults(&slow, true)
        });
        assert_eq!(prefers_the_quick_one, [true, false]);
    }
}
