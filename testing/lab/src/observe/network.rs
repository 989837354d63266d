//! The network as its users see it: through the nodes' public API and Basalt's, and nothing else.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use api::{Committee, Status, SyncState};
use chain::Genesis;
use primitives::{BasaltHeight, Epoch, GenesisHash, Height, SealNumber};
use rand::SeedableRng;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;
use tokio::sync::watch;
use vault::{Federation, Member, SignerSet};

use super::history::History;
use crate::cluster::{Cluster, Keyring, NodeId};
use crate::evidence::{BlockTree, Reading, Recovery};

/// A client waits this long for a node before it tries another.
pub(crate) const CALL_TIMEOUT: Duration = Duration::from_millis(1_500);
/// It then leaves that node alone for this long, unless the node is seen to be ready again.
const AVOID_FOR: Duration = Duration::from_secs(10);
/// A node whose sealed block is further behind another's than this is not on the best chain, or not near its end.
const SEAL_SLACK: u64 = 3;

/// One node's API.
#[derive(Clone)]
pub(crate) struct Endpoint {
    pub(crate) node: NodeId,
    pub(crate) api: api::Client,
    pub(crate) operator_port: api::Client,
    /// The signer's directory, if the node only relays. Its `api` is then the operator's port, which serves no clients.
    pub(crate) relays_for: Option<PathBuf>,
}

/// What all the tasks of a run share.
pub(crate) struct Network {
    pub(crate) genesis: Arc<Genesis>,
    pub(crate) hash: GenesisHash,
    pub(crate) keyring: Keyring,
    pub(crate) basalt: basalt::control::Client,
    pub(crate) history: History,
    pub(crate) endpoints: Vec<Endpoint>,
    /// The greatest height that the best chain has had.
    pub(crate) height: watch::Sender<Height>,
    view: Mutex<View>,
}

/// What the nodes have said lately.
pub(crate) struct View {
    statuses: BTreeMap<NodeId, Status>,
    avoided_until: BTreeMap<NodeId, Instant>,
    /// Nothing that these say counts as evidence.
    pub(crate) hostile: BTreeSet<NodeId>,
    /// Every different committee that each node has reported.
    pub(crate) committees: BTreeMap<NodeId, Vec<Committee>>,
    /// The longest list of committees that any node has reported.
    pub(crate) offices: Vec<Committee>,
    /// The epoch whose address was last shown as the current one.
    pub(crate) deposit_epoch: Epoch,
    pub(crate) blocks: BlockTree,
    /// The newest seal that was read, and the device that leads after it.
    pub(crate) lead: (SealNumber, u8),
    /// The last status of a node that was on the best chain.
    pub(crate) latest: Option<Status>,
    /// When an honest node last gave its status.
    pub(crate) heard: Instant,
    /// Basalt's height, and when it last answered.
    pub(crate) basalt_height: BasaltHeight,
    pub(crate) basalt_seen: Instant,
    /// The addresses that were last seen to have coins that must move.
    pub(crate) unswept: Vec<Epoch>,
    pub(crate) readings: Vec<Reading>,
    pub(crate) recoveries: Vec<Recovery>,
    rng: ChaCha8Rng,
}

impl Network {
    pub(crate) fn new(cluster: &Cluster, history: History, seed: u64) -> anyhow::Result<Self> {
        let endpoint = |node| {
            let [api, operator_port] = [cluster.client(node)?, cluster.operator_port(node)?]
                .map(|it| it.clone().with_timeout(CALL_TIMEOUT));
            let relays_for = cluster.data_dir(node).filter(|_| cluster.is_relay(node));
            Ok(Endpoint { node, api, operator_port, relays_for })
        };
        let genesis = cluster.genesis().clone();
        let view = View {
            statuses: BTreeMap::new(),
            avoided_until: BTreeMap::new(),
            hostile: BTreeSet::new(),
            committees: BTreeMap::new(),
            offices: Vec::new(),
            deposit_epoch: Epoch::ZERO,
            blocks: BlockTree::new(genesis.header().hash()),
            lead: (SealNumber::ZERO, 0),
            latest: None,
            heard: Instant::now(),
            basalt_height: BasaltHeight::ZERO,
            basalt_seen: Instant::now(),
            unswept: Vec::new(),
            readings: Vec::new(),
            recoveries: Vec::new(),
            rng: ChaCha8Rng::seed_from_u64(seed),
        };
        Ok(Self {
            hash: genesis.hash(),
            genesis,
            keyring: cluster.keyring(),
            basalt: cluster.basalt().clone(),
            history,
            endpoints: cluster.nodes().map(endpoint).collect::<anyhow::Result<_>>()?,
            height: watch::Sender::new(Height::ZERO),
            view: Mutex::new(view),
        })
    }

    pub(crate) fn view(&self) -> MutexGuard<'_, View> {
        self.view.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// How long `blocks` Larkspur blocks take on average.
    pub(crate) fn blocks_time(&self, blocks: u64) -> Duration {
        self.genesis.real_time(self.genesis.params.block_seconds.saturating_mul(blocks)).into()
    }

    /// The signer set that a node has described.
    pub(crate) fn signers_of(&self, office: &Committee) -> Option<SignerSet> {
        let members = office.members.iter().map(|member| Member { key: member.key, weight: member.weight });
        let first = &self.genesis.federation;
        let devices = Federation::new(office.devices.clone(), first.threshold(), first.emergency_threshold());
        SignerSet::new(office.epoch, devices.ok()?, members.collect(), office.deadline).ok()
    }

    /// The nodes that have a public API.
    pub(crate) fn for_clients(&self) -> impl Iterator<Item = &Endpoint> + Clone {
        self.endpoints.iter().filter(|it| it.relays_for.is_none())
    }

    /// Any honest node that has not failed us lately, or else any honest node at all.
    pub(crate) fn any_node(&self) -> Option<Endpoint> {
        let View { avoided_until, hostile, rng, .. } = &mut *self.view();
        let now = Instant::now();
        let honest = self.for_clients().filter(|endpoint| !hostile.contains(&endpoint.node));
        let welcome =
            honest.clone().filter(|at| avoided_until.get(&at.node).is_none_or(|&until| until < now));
        welcome.choose(rng).or_else(|| honest.choose(rng)).cloned()
    }

    /// Any honest node that is no device's. It draws from a generator of its own, so that the clients' draws stay as they are.
    pub(crate) fn any_other_than_a_device(&self) -> Option<Endpoint> {
        let view = self.view();
        let honest = self.for_clients().filter(|it| !view.hostile.contains(&it.node));
        honest.filter(|it| !matches!(it.node, NodeId::Device(_))).choose(&mut rand::rng()).cloned()
    }

    /// The honest node that is furthest along, and what it last said.
    pub(crate) fn front_runner(&self) -> Option<(Endpoint, Status)> {
        let view = self.view();
        let known = self.for_clients().filter(|endpoint| !view.hostile.contains(&endpoint.node));
        let (endpoint, status) = known
            .filter_map(|endpoint| Some((endpoint, view.statuses.get(&endpoint.node)?)))
            .max_by_key(|(_, status)| {
                (status.sealed.height, status.sync_state == SyncState::Ready, status.tip.height)
            })?;
        Some((endpoint.clone(), status.clone()))
    }

    /// The same among those that answer now, and what it says. The last word of a node that has just died can be the furthest,
    /// and just after the devices have died every node is slow to answer, while it waits for them.
    pub(crate) async fn living_front_runner(&self) -> Option<(Endpoint, Status)> {
        let ask = async {
            loop {
                match self.front_runner() {
                    None => tokio::time::sleep(CALL_TIMEOUT / 20).await,
                    Some((endpoint, _)) => {
                        if let Some(status) = self.status(&endpoint).await {
                            return (endpoint, status);
                        }
                    }
                }
            }
        };
        tokio::time::timeout(AVOID_FOR, ask).await.ok()
    }

    /// Asks one node where it stands, and takes note.
    pub(crate) async fn status(&self, endpoint: &Endpoint) -> Option<Status> {
        let answer = endpoint.api.status().await.ok();
        self.note_status(endpoint.node, answer.as_ref());
        answer
    }

    /// The best chain is at least this long.
    pub(crate) fn reach(&self, tip: Height) {
        self.height.send_if_modified(|height| tip > std::mem::replace(height, tip.max(*height)));
    }

    /// Takes note of a node's status, or of its silence.
    pub(crate) fn note_status(&self, node: NodeId, status: Option<&Status>) {
        let mut view = self.view();
        let Some(status) = status.filter(|_| !view.hostile.contains(&node)) else {
            view.statuses.remove(&node);
            return view.avoid(node);
        };
        if status.sync_state == SyncState::Ready {
            view.avoided_until.remove(&node);
        }
        view.statuses.insert(node, status.clone());
        view.heard = Instant::now();
        self.history.sealed(status.sealed.height);
        let sealed = view.latest.as_ref().map_or(Height::ZERO, |latest| latest.sealed.height);
        if sealed.since(status.sealed.height) <= SEAL_SLACK {
            self.reach(status.tip.height);
        }
        let rank = |status: &Status| (status.sealed.height, status.tip.height);
        if view.latest.as_ref().is_none_or(|latest| rank(status) >= rank(latest)) {
            view.latest = Some(status.clone());
        }
    }
}

impl View {
    pub(crate) fn avoid(&mut self, node: NodeId) {
        self.avoided_until.insert(node, Instant::now() + AVOID_FOR);
    }

    pub(crate) fn status_of(&self, node: NodeId) -> Option<&Status> {
        self.statuses.get(&node)
    }
}
