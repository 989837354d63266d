//! What only a test can do.

use super::Replica;

impl Replica {
    /// Makes the node hostile until it is restarted.
    pub fn compromise(&mut self) {
        self.attacks.compromise(&self.cx.keys);
    }

    /// Makes the node hold its blocks back until it is restarted. In all else it stays honest.
    pub fn withhold(&mut self) {
        self.attacks.selfish_miner.get_or_insert_default();
    }

    /// Keeps a node that has joined by snapshot without its old blocks, until it is restarted.
    pub fn fetch_no_old_blocks(&mut self) {
        self.joining.join.fetch_no_old_blocks();
    }

    /// What has come of its attacks on the vault, if the node is compromised.
    pub fn attack_scores(&self) -> Option<&crate::hostile::Scores> {
        self.attacks.scores()
    }

    /// The last seal of a private fork that it has sent to the honest nodes, if the node is compromised.
    pub fn seal_of_private_fork(&self) -> Option<&chain::Seal> {
        self.attacks.seal_of_private_fork()
    }

    /// Makes this an older build, which knows no rules after the `newest`.
    pub fn know_rules(&mut self, newest: chain::Rules) {
        self.cx.chain.know_rules(newest);
    }
}
