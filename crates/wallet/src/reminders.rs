//! Reminding the node of the deposit addresses that this wallet has shown.
//!
//! Until an address's watch is sealed, the node that gave it out can lose it with its disk. The wallet has the other copy. Nodes look
//! back a week once a watch is sealed, so asking for the address again finds its payments without their txids.

use std::collections::BTreeMap;
use std::time::Duration;

use api::DepositAddressQuery;

use super::Wallet;
use super::address_book::{AddressBook, Entry};

/// How many of the newest addresses are asked for.
const NEWEST: usize = 20;
const PAUSE: Duration = Duration::from_secs(10);

impl Wallet {
    /// Asks once for each of the newest addresses.
    pub(super) async fn remind(&self) {
        self.ask_again(&mut self.newest_addresses()).await;
    }

    /// Runs `wait`, and meanwhile asks for those addresses until their watches are sealed.
    pub(super) async fn reminding<T>(&self, wait: impl Future<Output = T>) -> T {
        let remind = async {
            let mut addresses = self.newest_addresses();
            loop {
                self.ask_again(&mut addresses).await;
                tokio::time::sleep(PAUSE).await;
            }
        };
        tokio::select! { outcome = wait => outcome, never = remind => never }
    }

    /// A range of customers is left out, since its watch is bought.
    fn newest_addresses(&self) -> Vec<Entry> {
        let noted = AddressBook::new(&self.key_file).read().inspect_err(|it| eprintln!("warning: {it:#}"));
        let is_single = |it: &Entry| it.customers.is_none_or(|it| it.count() == 1);
        noted.into_iter().flatten().rev().filter(is_single).take(NEWEST).collect()
    }

    /// Leaves in `addresses` those that a node could still lose, or for which this one has not answered.
    async fn ask_again(&self, addresses: &mut Vec<Entry>) {
        if addresses.is_empty() {
            return;
        }
        let sets = self.node.committees().await;
        let (Ok(account), Ok(sets)) = (self.owner(), sets) else { return };
        let epochs = BTreeMap::from_iter(sets.into_iter().map(|it| (it.script, it.epoch)));
        for entry in std::mem::take(addresses) {
            let Some(&epoch) = entry.vault().and_then(|it| epochs.get(&it)) else { continue };
            let customer = entry.customers.map(|it| it.first);
            let query = DepositAddressQuery { epoch: Some(epoch), max_fee: Some(entry.max_fee), customer };
            let answer = self.node.deposit_address(account, query).await;
            if answer.map_or_else(|error| error.is_retryable(), |it| !it.copied) {
                addresses.push(entry);
            }
        }
    }
}
