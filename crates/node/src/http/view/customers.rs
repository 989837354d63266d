//! The addresses of many customers, and the price of having them watched.

use api::{AddressBatch, AddressBatchQuery, DepositAddressQuery, WatchPrice, WatchPriceQuery};
use bitcoin::hashes::Hash;
use bitcoin::{Script, TapNodeHash};
use chain::Watch;
use cosign::Address;
use primitives::Key;
use vault::{CUSTOMER_FEE_LIMIT, DepositAddresses, Vault};

use super::View;
use crate::http::error::{HttpError, Result};

impl View<'_> {
    /// A batch without its addresses, and what they are derived from. That work is kept off the replica's thread.
    pub(in crate::http) fn empty_batch(
        &self,
        account: Key,
        AddressBatchQuery { first, last, epoch, max_fee, .. }: AddressBatchQuery,
    ) -> Result<(DepositAddresses, AddressBatch)> {
        let max_fee = max_fee.unwrap_or(CUSTOMER_FEE_LIMIT);
        let one = DepositAddressQuery { epoch, max_fee: Some(max_fee), customer: Some(first) };
        let (vault, _) = self.choose_address(account, one)?;
        let epoch = vault.epoch();
        let watch = Watch { epoch, account, max_fee, customers: Some((first..=last).into()) };
        let batch = AddressBatch {
            account,
            epoch,
            max_fee,
            good_for_seconds: self.forwards_for_seconds(epoch),
            watched: self.custody.deposits().is_covered(&watch),
            internal_key: vault.internal_key(),
            merkle_root: TapNodeHash::from_byte_array(vault.merkle_root()),
            addresses: Vec::new(),
            next: None,
        };
        Ok((vault.deposit_addresses(), batch))
    }

    pub(in crate::http) fn watch_of(&self, script: &Script) -> Option<Watch> {
        self.custody.deposits().watched(Address::of(script)?).map(|it| Watch::of(it.epoch, it.terms()))
    }

    pub(in crate::http) fn watch_price(
        &self,
        WatchPriceQuery { addresses, epoch }: WatchPriceQuery,
    ) -> Result<WatchPrice> {
        let home = || self.or_hurry(self.custody.addresses().home()).map(Vault::epoch);
        let epoch = epoch.or_else(home).ok_or_else(HttpError::no_address)?;
        Ok(WatchPrice { epoch, addresses, fee: self.chain.watch_price(epoch, addresses)? })
    }
}
