//! Events that take a while. They are done in the background, each kind in its order, and never hold up the clock.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use basalt::Rate;
use basalt::control::Error;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::task::JoinSet;

use crate::faults::forks::ForkMiner;
use crate::observe::network::Network;
use crate::scenario::{Action, Ledger, Scenario};
use crate::users::clients::Clients;
use crate::users::depositors::Depositors;
use crate::users::double_spend;
use crate::users::fill;
use crate::users::pin;

const RETRY: Duration = Duration::from_millis(50);

/// The queues. None can grow longer than the scenario's list of events.
pub(super) struct Tasks {
    work: Arc<Work>,
    forks: UnboundedSender<(usize, Vec<f64>)>,
    controls: UnboundedSender<usize>,
}

struct Work {
    network: Arc<Network>,
    scenario: Arc<Scenario>,
    unfinished: AtomicUsize,
    depositors: Arc<Depositors>,
}

impl Tasks {
    pub(super) fn spawn(
        network: &Arc<Network>,
        scenario: &Arc<Scenario>,
        seed: u64,
        tasks: &mut JoinSet<()>,
    ) -> Self {
        let work = Arc::new(Work {
            network: network.clone(),
            scenario: scenario.clone(),
            unfinished: AtomicUsize::new(0),
            depositors: Depositors::spawn(network, scenario.max_deposit_fee(), tasks),
        });
        let (forks, controls) = (unbounded_channel(), unbounded_channel());
        tasks.spawn(work.clone().make_forks(forks.1, seed));
        tasks.spawn(work.clone().steer_basalt(controls.1));
        Self { work, forks: forks.0, controls: controls.0 }
    }

    /// A Larkspur reorg, whose producers are drawn at `shares`.
    pub(super) fn fork(&self, event: usize, shares: Vec<f64>) {
        self.enqueue(&self.forks, (event, shares));
    }

    /// A new market rate, a Basalt reorg, or full blocks.
    pub(super) fn control_basalt(&self, event: usize) {
        self.enqueue(&self.controls, event);
    }

    pub(super) fn pin(
        &self,
        event: usize,
        clients: Clients,
        rate: Rate,
        blocks: Option<u32>,
        tasks: &mut JoinSet<()>,
    ) {
        let work = self.work.clone();
        work.unfinished.fetch_add(1, Ordering::SeqCst);
        tasks.spawn(async move {
            work.done(event, &pin::pin(&work.network, &clients, &work.scenario, rate, blocks).await)
        });
    }

    pub(super) fn unfinished(&self) -> usize {
        self.work.unfinished.load(Ordering::SeqCst)
    }

    pub(super) fn depositors(&self) -> &Depositors {
        &self.work.depositors
    }

    fn enqueue<T>(&self, queue: &UnboundedSender<T>, task: T) {
        self.work.unfinished.fetch_add(1, Ordering::SeqCst);
        // The workers last as long as the run. If one did not, its tasks would show as unfinished.
        let _ = queue.send(task);
    }
}

impl Work {
    async fn make_forks(self: Arc<Self>, mut queue: UnboundedReceiver<(usize, Vec<f64>)>, seed: u64) {
        // Not the stream that drew the warm-up epoch.
        let mut miner = ForkMiner::new(&self.network, seed);
        while let Some((event, shares)) = queue.recv().await {
            if let Some(&Action::Reorg { depth, .. }) = self.action(event) {
                let earlier = self.scenario.events.iter().take(event);
                miner.without_signer.extend(earlier.filter_map(|it| match it.action {
                    Action::NoSigner { producer } => Some(producer),
                    _ => None,
                }));
                self.done(event, &miner.reorg(&self.network, depth.into(), &shares).await);
            }
        }
    }

    async fn steer_basalt(self: Arc<Self>, mut queue: UnboundedReceiver<usize>) {
        while let Some(event) = queue.recv().await {
            let outcome = loop {
                match self.control(event).await {
                    Err(Error::Unreachable(_)) => tokio::time::sleep(RETRY).await,
                    outcome => break outcome,
                }
            };
            if let Err(error) = &outcome {
                self.network.history.warn(format!("event {event} had no effect: {error}"));
            }
            self.done(event, &outcome.unwrap_or_else(|error| error.to_string()));
        }
    }

    async fn control(&self, event: usize) -> Result<String, Error> {
        let basalt = &self.network.basalt;
        match self.action(event) {
            Some(&Action::Feerate { sat_per_vb }) => {
                let rate = sat_per_vb.try_into().map_err(Error::Refused)?;
                basalt.set_market_rate(rate).await.map(|()| format!("the market is at {rate}"))
            }
            Some(&Action::Reorg { chain: Ledger::Basalt, depth, lost_deposits }) => {
                let height: u32 = basalt.rpc("getblockcount", serde_json::json!([])).await?;
                let depth = depth.min(height);
                let outcome = format!("replaced Basalt's newest {depth} of {height} blocks");
                let Some(most) = lost_deposits else { return basalt.reorg(depth).await.map(|_| outcome) };
                let lost = double_spend::reorg_and_take_back(basalt, depth, &self.depositors, most).await?;
                Ok(format!("{outcome}, and lost {lost} deposits"))
            }
            Some(&Action::Fill { by, sat_per_vb, blocks }) => {
                let rate = sat_per_vb.try_into().map_err(Error::Refused)?;
                fill::fill(&self.network, by, rate, blocks)
                    .await
                    .map(|()| format!("{blocks} blocks' worth pays {rate}"))
            }
            _ => Err(Error::Refused("not one of Basalt's controls".into())),
        }
    }

    fn action(&self, event: usize) -> Option<&Action> {
        self.scenario.events.get(event).map(|event| &event.action)
    }

    fn done(&self, event: usize, outcome: &str) {
        if let Some(action) = self.action(event) {
            self.network.history.fault(event, action, Vec::new(), outcome);
        }
        self.unfinished.fetch_sub(1, Ordering::SeqCst);
    }
}
