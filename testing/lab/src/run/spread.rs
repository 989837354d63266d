//! One machine's part in a run that is spread over several: its nodes, and the faults that hit them.
//!
//! Nobody tells it what to do. It has the whole scenario, reads Larkspur's height from the nodes' public API, and
//! plays every fault as all the other machines do, which touches only its own processes. When it is run again after
//! a crash it plays them from the first, and those that are past fire at once.

use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout_at};

use super::clock::EventClock;
use crate::cluster::{Cluster, Layout};
use crate::faults::injector::FaultInjector;
use crate::observe::history::History;
use crate::observe::leader;
use crate::observe::network::Network;
use crate::observe::usage::UsageLog;
use crate::observe::watcher;
use crate::options::Options;
use crate::scenario::{Action, Scenario, Who};
use crate::users::device_operators::DeviceOperators;
use crate::users::operators::Operators;

const ROLL_CALL: Duration = Duration::from_secs(2);

/// Refuses a scenario that machines cannot play without talking to each other, or play twice without harm.
pub fn playable_apart(scenario: &Scenario) -> anyhow::Result<()> {
    for (index, event) in scenario.events.iter().enumerate() {
        if let Action::Wipe { .. }
        | Action::StaleDisk { .. }
        | Action::Corrupt { .. }
        | Action::FillDisk { .. } = event.action
        {
            bail!("events[{index}]: faults of disks cannot be played over several machines")
        }
        if let Action::ReplaceDevice { .. } = event.action {
            bail!("events[{index}]: a device cannot be replaced over several machines");
        }
        if let Some(who) = event.action.targets().iter().find(|who| matches!(who, Who::Member(_))) {
            bail!("events[{index}]: machines could differ on who {who} is; name a device or a producer");
        }
    }
    Ok(())
}

/// Runs this machine's nodes until `interrupt` is ready. Their disks are in `data`, and outlast it.
pub async fn host(
    scenario: &Scenario,
    options: &Options,
    layout: &Layout,
    data: &Path,
    interrupt: impl Future<Output = ()>,
) -> anyhow::Result<()> {
    ensure!(!layout.has_basalt(), "the first host has no nodes: it drives the run");
    // Runs differ in their start, so one never meets the stores of another.
    let setup = options.for_cluster(data.join(format!("run-{}", layout.start.0)));
    let history = History::continue_in(&options.out)?;
    let cluster = Cluster::start_share(scenario, &setup, layout).await?;
    let network = Arc::new(Network::new(&cluster, history, rand::random())?);
    let mut followers = JoinSet::new();
    watcher::spawn_for_height(&network, &mut followers);
    if scenario.events.iter().any(|event| event.action.targets().contains(&Who::Leader)) {
        followers.spawn(leader::follow(network.clone()));
    }
    let usage_log = UsageLog::open(&options.out, &network);
    let mut machine = Machine { cluster, network, usage_log, next_roll_call: Instant::now() };
    tokio::select! {
        failed = machine.play(scenario) => failed.map(drop)?,
        () = interrupt => {}
    }
    machine.roll_call()
}

struct Machine {
    cluster: Cluster,
    network: Arc<Network>,
    usage_log: UsageLog,
    next_roll_call: Instant,
}

impl Machine {
    async fn play(&mut self, scenario: &Scenario) -> anyhow::Result<Infallible> {
        let genesis = self.network.genesis.clone();
        let start = Instant::now() + Duration::from(genesis.start_ms.since(crate::time::now()));
        let mut clock = EventClock::new(start, genesis.speed.into());
        let (mut height, mut injector) = (self.network.height.subscribe(), FaultInjector::default());
        let mut operators = Operators::default();
        let mut device_operators = DeviceOperators::new(&self.cluster, &self.network, scenario);
        // Other people's events are waited for too, since the time of each can depend on the one before.
        for (index, event) in scenario.events.iter().enumerate() {
            loop {
                clock.observe(height.borrow_and_update().0, Instant::now());
                let due = clock.due(event.at);
                if due <= Instant::now() {
                    break;
                }
                let _ = timeout_at(due.min(self.next_roll_call).into(), height.changed()).await;
                if self.next_roll_call <= Instant::now() {
                    self.roll_call()?;
                }
            }
            clock.fired(event.at);
            if event.action == Action::AcceptPace {
                self.network.history.fault(index, &event.action, Vec::new(), "done");
                operators.accept_pace(&self.cluster, &self.network);
            } else if event.action == Action::AcceptLoss {
                self.network.history.fault(index, &event.action, Vec::new(), "done");
                operators.accept_loss(&self.cluster, &self.network);
            } else if event.action == Action::AmendRules {
                self.network.history.fault(index, &event.action, Vec::new(), "done");
                operators.amend_rules(&self.cluster, &self.network, event.at);
            } else if is_done_to_processes(&event.action) {
                for process in injector.strike(&mut self.cluster, &self.network, index, &event.action) {
                    device_operators.note(&self.cluster, &self.network, &event.action, &process);
                }
            }
        }
        loop {
            self.roll_call()?;
            sleep(ROLL_CALL).await;
        }
    }

    /// Starts again whatever has ended by itself, and brings the files up to date.
    fn roll_call(&mut self) -> anyhow::Result<()> {
        self.next_roll_call = Instant::now() + ROLL_CALL;
        let history = &self.network.history;
        for (process, crash) in self.cluster.crashes() {
            history.warn(crash);
            self.cluster.restart(process)?;
        }
        // A full disk is a fault like any other, and must not take the nodes down with their keeper.
        if let Err(error) = self.usage_log.update(&mut self.cluster, &self.network) {
            history.warn(format!("the usage was not written: {error:#}"));
        }
        history.flush();
        Ok(())
    }
}

fn is_done_to_processes(action: &Action) -> bool {
    use Action::{Deposit, Feerate, Fill, Pin, Reorg, TopUp, Withdraw};
    !matches!(
        action,
        Withdraw { .. }
            | Deposit { .. }
            | TopUp { .. }
            | Feerate { .. }
            | Reorg { .. }
            | Pin { .. }
            | Fill { .. }
    )
}
