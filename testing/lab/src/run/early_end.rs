//! Ending a run with its first recycle, for benchmarks at real speed, where every Basalt block costs ten minutes.

use api::AddressRole;
use primitives::{BasaltHeight, Epoch};

use super::player::Player;

/// While the run hurries to its end, Basalt gets an extra block after this many seconds of chain time.
pub(super) const HURRIED_BLOCK_SECONDS: u64 = 20;

impl Player {
    /// Whether a new set has the baton, and 99% of the coins are swept. The last few may wait for blocks, while nothing
    /// else happens to them. A node is asked once for each Basalt block after `asked_at`.
    pub(super) async fn is_recycled(&self, asked_at: &mut Option<BasaltHeight>) -> bool {
        let Some((endpoint, _)) = self.network.front_runner() else { return false };
        let latest = self.network.view().status_of(endpoint.node).map(|it| (it.office, it.basalt_height));
        let Some((_, height)) = latest.filter(|&(office, height)| office > Epoch::ZERO && height > *asked_at)
        else {
            return false;
        };
        let Ok(vault) = endpoint.api.vault().await else { return false };
        *asked_at = height;
        let left: usize = vault.addresses.iter().map(|it| it.coins_worth_sweeping).sum();
        left <= self.scenario.vault_outputs.len() / 100
            && vault.addresses.iter().all(|it| it.role != AddressRole::Incoming)
    }

    /// Lets every key mine at its highest share, so that the last requests are soon saved.
    pub(super) fn hurry_larkspur(&mut self) {
        let scenario = self.scenario.clone();
        for (key, (highest, &opening)) in
            scenario.highest_shares().into_iter().zip(&scenario.producers).enumerate()
        {
            if highest > opening
                && let Err(error) = self.cluster.set_share(key, highest)
            {
                self.network.history.warn(format!("key {key} could not be hurried: {error:#}"));
            }
        }
    }
}
