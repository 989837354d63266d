//! Playing a scenario's events against a cluster, each at its time.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use basalt::Rate;
use primitives::{Height, Sats};
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::clock::EventClock;
use super::tasks::Tasks;
use super::{Phase, Progress};
use crate::cluster::Cluster;
use crate::evidence::Reading;
use crate::faults::injector::{self, FaultInjector};
use crate::observe::network::Network;
use crate::observe::recovery;
use crate::observe::watcher;
use crate::scenario::{Action, ChainTime, Event, Ledger, OPENING_MARKET_RATE, Order, Scenario, Via};
use crate::users::clients::Clients;
use crate::users::depositors::Deposit;
use crate::users::device_operators::DeviceOperators;
use crate::users::operators::Operators;
use crate::users::pin;
use crate::users::queue;
use crate::users::replacements::Replacements;

/// How often progress is published.
const HEARTBEAT: Duration = Duration::from_millis(100);
/// How often the processes are looked at.
const ROLL_CALL: Duration = Duration::from_secs(2);

/// A cluster, and everybody who uses it.
pub(super) struct Player {
    pub(super) cluster: Cluster,
    pub(super) network: Arc<Network>,
    pub(super) clients: Clients,
    pub(super) background: Tasks,
    pub(super) operators: Operators,
    pub(super) device_operators: DeviceOperators,
    pub(super) replacements: Replacements,
    pub(super) tasks: JoinSet<()>,
    pub(super) progress: watch::Sender<Progress>,
    pub(super) scenario: Arc<Scenario>,
    /// The first event that was dropped because the recycle was over.
    pub(super) cut_at: Option<usize>,
    clock: EventClock,
    height: watch::Receiver<Height>,
    injector: FaultInjector,
    /// The processes that will next start with an empty disk.
    wiped: BTreeSet<String>,
    shares: Vec<f64>,
    market: f64,
    closing_market: f64,
    lowest_market: f64,
    next_heartbeat: Instant,
    next_roll_call: Instant,
}

impl Player {
    pub(super) fn new(
        cluster: Cluster,
        network: Arc<Network>,
        scenario: Arc<Scenario>,
        seed: u64,
        progress: watch::Sender<Progress>,
    ) -> Self {
        let mut tasks = JoinSet::new();
        watcher::spawn(&network, &mut tasks);
        tasks.spawn(crate::observe::leader::follow(network.clone()));
        crate::users::eager::spawn(&network, &scenario, seed, &mut tasks);
        let clients = Clients::spawn(&network, &scenario, &mut tasks);
        tasks.spawn(queue::follow(network.clone(), clients.clone()));
        let rates = scenario.events.iter().filter_map(|event| match event.action {
            Action::Feerate { sat_per_vb } => Some(sat_per_vb),
            _ => None,
        });
        let closing_market = rates.clone().next_back().unwrap_or(OPENING_MARKET_RATE);
        let lowest_market = rates.fold(OPENING_MARKET_RATE, f64::min);
        let now = Instant::now();
        Self {
            background: Tasks::spawn(&network, &scenario, seed, &mut tasks),
            clock: EventClock::new(now, network.genesis.speed.into()),
            height: network.height.subscribe(),
            operators: Operators::default(),
            device_operators: DeviceOperators::new(&cluster, &network, &scenario),
            replacements: Replacements::default(),
            cut_at: None,
            injector: FaultInjector::default(),
            wiped: BTreeSet::new(),
            shares: scenario.producers.clone(),
            market: OPENING_MARKET_RATE,
            closing_market,
            lowest_market,
            next_heartbeat: now,
            next_roll_call: now,
            cluster,
            network,
            clients,
            tasks,
            progress,
            scenario,
        }
    }

    /// Returns once the last event has fired, or the recycle that ends the scenario is over.
    pub(super) async fn play(&mut self) {
        self.progress.send_modify(|progress| progress.phase = Phase::Playing);
        let scenario = self.scenario.clone();
        let mut copies = injector::planned_copies(&scenario);
        let mut asked_at = None;
        for (index, event) in scenario.events.iter().enumerate() {
            while let Some(copy) = copies.pop_front_if(|copy| copy.at <= event.at) {
                self.wait_for(copy.at).await;
                if let Err(error) = injector::copy_disks(&mut self.cluster, &self.network, copy) {
                    self.network
                        .history
                        .warn(format!("a disk could not be copied at {}: {error:#}", copy.at.0));
                }
            }
            self.wait_for(event.at).await;
            if scenario.ends_with_recycle && self.is_recycled(&mut asked_at).await {
                self.cut_at = Some(index);
                return self.hurry_larkspur();
            }
            self.fire(index, event);
            self.progress.send_if_modified(|progress| {
                progress.events_fired = index + 1;
                false
            });
        }
    }

    /// Publishes progress, replaces devices and looks for crashes, if it is time to.
    pub(super) fn keep_house(&mut self) {
        let now = Instant::now();
        if now >= self.next_heartbeat {
            self.next_heartbeat = now + HEARTBEAT;
            let status = self.network.view().latest.clone();
            self.progress.send_modify(|progress| progress.status = status);
            self.replacements.step(&mut self.cluster, &self.network);
            self.network.history.flush();
        }
        if now >= self.next_roll_call {
            self.next_roll_call = now + ROLL_CALL;
            self.cluster.crashes().into_iter().for_each(|(_, crash)| self.network.history.warn(crash));
            let (usage, height) = (self.cluster.usage(), *self.height.borrow());
            let mut view = self.network.view();
            let office = view.latest.as_ref().map(|status| status.office).unwrap_or_default();
            view.readings.push(Reading { at: crate::time::now(), height, office, usage });
        }
    }

    async fn wait_for(&mut self, time: ChainTime) {
        loop {
            self.keep_house();
            self.clock.observe(self.height.borrow_and_update().0, Instant::now());
            let due = self.clock.due(time);
            if due <= Instant::now() {
                self.clock.fired(time);
                // A long run of events that are all due must not keep an interrupt waiting.
                return tokio::task::coop::consume_budget().await;
            }
            let _ = tokio::time::timeout_at(due.min(self.next_heartbeat).into(), self.height.changed()).await;
        }
    }

    pub(super) fn fire(&mut self, event: usize, Event { at, action }: &Event) {
        match *action {
            Action::Withdraw { account, recipient, sats } => {
                self.clients.withdraw(Order { event, account, recipient, sats });
            }
            Action::Transfer { account, to, sats } => self.clients.transfer(event, account, to, sats),
            Action::Advertise { account } => self.clients.advertise(event, account),
            Action::Deposit { account, sats, epoch_lag, via, coinbase } => {
                let account = Some(self.network.keyring.account(account).key());
                let deposit =
                    Deposit { account, epoch_lag, via, is_coinbase: coinbase, ..self.top_up(event, sats) };
                self.background.depositors().deposit(deposit);
            }
            Action::TopUp { sats } => self.background.depositors().deposit(self.top_up(event, sats)),
            Action::Feerate { sat_per_vb } => {
                self.market = sat_per_vb;
                self.background.control_basalt(event);
            }
            Action::Reorg { chain: Ledger::Basalt, .. } => self.background.control_basalt(event),
            Action::Reorg { chain: Ledger::Larkspur, .. } => self.background.fork(event, self.shares.clone()),
            Action::Pin { sat_per_vb, blocks } => {
                let rate = pin::rate(sat_per_vb, self.market);
                self.background.pin(event, self.clients.clone(), rate, blocks, &mut self.tasks);
            }
            Action::Fill { .. } => self.background.control_basalt(event),
            Action::Hashrate { producer, share } => {
                self.shares.get_mut(producer).into_iter().for_each(|old| *old = share);
                self.sabotage(event, action);
            }
            Action::AcceptPace => {
                self.network.history.fault(event, action, Vec::new(), "done");
                self.operators.accept_pace(&self.cluster, &self.network);
            }
            Action::ReplaceDevice { who } => self.replacements.add(event, who),
            Action::AcceptLoss => {
                self.network.history.fault(event, action, Vec::new(), "done");
                self.operators.accept_loss(&self.cluster, &self.network);
            }
            Action::AmendRules => {
                self.network.history.fault(event, action, Vec::new(), "done");
                self.operators.amend_rules(&self.cluster, &self.network, *at);
            }
            _ => self.sabotage(event, action),
        }
    }

    /// Depositors never bump a fee, so one who could be left behind for good by the market outbids it now. An outage can put its
    /// payment off until any later dip, so it does not leave the rate to the faucet if there is one.
    fn top_up(&self, event: usize, sats: Sats) -> Deposit {
        let bid = self.closing_market.max(self.market + 0.1);
        let rate = Rate::try_from(bid).ok().filter(|_| self.lowest_market < self.closing_market);
        Deposit { event, account: None, sats, epoch_lag: 0, via: Via::Memo, is_coinbase: false, rate }
    }

    fn sabotage(&mut self, event: usize, action: &Action) {
        for process in self.injector.strike(&mut self.cluster, &self.network, event, action) {
            self.device_operators.note(&self.cluster, &self.network, action, &process);
            if let Action::Wipe { .. } = action {
                self.wiped.insert(process);
            } else if let Action::Restart { .. } | Action::Join = action {
                let wiped = self.wiped.remove(&process) || *action == Action::Join;
                self.tasks.spawn(recovery::time(self.network.clone(), process, wiped));
            }
        }
    }
}
