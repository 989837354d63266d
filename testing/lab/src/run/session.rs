//! A run that is steered by hand, for tests that a file cannot describe: those that wait for a condition, or look at
//! the network halfway. It has the same clients, the same check and the same output as any other run.

use std::sync::Arc;

use basalt::Rate;
use bitcoin::Txid;
use tokio::sync::watch;

use super::player::Player;
use super::{Outcome, Progress, runner};
use crate::cluster::Cluster;
use crate::faults::forks::ForkMiner;
use crate::observe::history::History;
use crate::options::Options;
use crate::scenario::{Limit, Scenario};
use crate::users::fill;
use crate::users::pin;

/// A scenario whose events fire when they are told to, whatever their times.
pub struct Session {
    player: Player,
    scenario: Arc<Scenario>,
    options: Options,
    fired: usize,
}

impl Session {
    /// Returns once the cluster is up.
    pub async fn start(scenario: Scenario, options: Options) -> anyhow::Result<Self> {
        let (scenario, history) = (Arc::new(scenario), History::create_in(&options.out)?);
        let progress = watch::Sender::new(Progress::default());
        let player = runner::start(&scenario, &options, None, history, &progress).await?;
        Ok(Self { player, scenario, options, fired: 0 })
    }

    /// The processes.
    pub fn cluster(&self) -> &Cluster {
        &self.player.cluster
    }

    /// The same, for faults. Those that are done here are not in the history.
    pub fn cluster_mut(&mut self) -> &mut Cluster {
        &mut self.player.cluster
    }

    /// Fires the next `count` events, or as many as are left.
    pub fn fire(&mut self, count: usize) {
        for (index, event) in self.scenario.events.iter().enumerate().skip(self.fired).take(count) {
            self.player.fire(index, event);
            self.fired += 1;
        }
    }

    /// Does what the event `accept_pace` does.
    pub fn accept_pace(&mut self) {
        self.player.operators.accept_pace(&self.player.cluster, &self.player.network);
    }

    /// Pins the pending payout with a child that pays `rate`, and returns the child.
    pub async fn pin(&self, rate: Rate) -> anyhow::Result<Txid> {
        let Player { network, clients, .. } = &self.player;
        Ok(pin::pin_at(network, clients, &self.scenario, rate).await?.child)
    }

    /// Does what the event `fill` does.
    pub async fn fill(&self, by: Limit, rate: Rate, blocks: u32) -> anyhow::Result<()> {
        Ok(fill::fill(&self.player.network, by, rate, blocks).await?)
    }

    /// Does what the event `reorg` does to Larkspur, and says what came of it.
    pub async fn reorg(&self, depth: u64) -> String {
        let network = &self.player.network;
        ForkMiner::new(network, self.options.seed).reorg(network, depth, &self.scenario.producers).await
    }

    /// Ends like any run. The events that never fired are left out of the check.
    pub async fn finish(self) -> anyhow::Result<Outcome> {
        self.finish_despite(async |_| ()).await
    }

    /// The same, but `late` happens between the closing state and the reading of Basalt's chain.
    pub async fn finish_despite(mut self, late: impl AsyncFnOnce(&Cluster)) -> anyhow::Result<Outcome> {
        let mut played = Scenario::clone(&self.scenario);
        played.events.truncate(self.fired);
        let ending = self.player.finish().await;
        late(self.cluster()).await;
        let evidence = self.player.gather(&played, ending).await;
        Outcome::check(&played, &self.options, evidence)
    }
}
