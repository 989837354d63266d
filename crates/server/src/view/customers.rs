//! The addresses of many customers, and the price of having them watched.

use api::{AddressBatch, AddressBatchQuery, DepositAddressQuery, ErrorCode, WatchPrice, WatchPriceQuery};
use bitcoin::TapNodeHash;
use bitcoin::hashes::Hash;
use books::coins::Address;
use chain::Watch;
use deposits::watchlist::Watched;
use primitives::Key;
use vault::{CUSTOMER_FEE_LIMIT, DepositAddresses, Vault};

use super::View;
use super::deposit_address::still_deriving;
use crate::error::{HttpError, Result};

impl View<'_> {
    /// A batch without its addresses, and what they are derived from. That work is kept off the replica's thread.
    pub(crate) fn empty_batch(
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
            watched: self.watches_all(&watch)?,
            internal_key: vault.internal_key(),
            merkle_root: TapNodeHash::from_byte_array(vault.merkle_root()),
            addresses: Vec::new(),
            next: None,
        };
        Ok((vault.deposit_addresses(), batch))
    }

    /// A buyer polls this while a new watch is derived. Only a node that has just started may have said yes before.
    fn watches_all(&self, watch: &Watch) -> Result<bool> {
        let known = self.custody.deposits().known_coverage(self.chain, watch);
        known.or(self.has_read_deposits().then_some(false)).ok_or_else(still_deriving)
    }

    /// `address` is `None` if it is not Taproot.
    pub(crate) fn watch_of(&self, address: Option<Address>) -> Result<Watch> {
        self.watched(address).map(|it| Watch::of(it.epoch, it.terms()))
    }

    pub(super) fn watched(&self, address: Option<Address>) -> Result<Watched> {
        let deposits = self.custody.deposits();
        match address.and_then(|address| deposits.watched(address)) {
            Some(it) => Ok(it),
            None if address.is_some()
                && deposits.has_read_watches(self.chain)
                && let Some(height) = self.chain.pruned_height() =>
            {
                Err(replica::Unready::Pruned(height).into())
            }
            None if address.is_some()
                && deposits.has_read_watches(self.chain)
                && deposits.may_lack_retired_watches() =>
            {
                Err(HttpError::advise(
                    ErrorCode::Pruned,
                    "this node watches no such address, but it has started from a snapshot, and lacks those of the signer sets that had retired by then",
                    "Ask a node that has read the chain from genesis.",
                ))
            }
            None if address.is_none() || deposits.has_read_watches(self.chain) => {
                Err(HttpError::new(ErrorCode::NotFound, "this node watches no such deposit address"))
            }
            None => Err(still_deriving()),
        }
    }

    pub(crate) fn watch_price(
        &self,
        WatchPriceQuery { addresses, epoch }: WatchPriceQuery,
    ) -> Result<WatchPrice> {
        let home = || self.or_hurry(self.custody.addresses().home()).map(Vault::epoch);
        let epoch = epoch.or_else(home).ok_or_else(HttpError::no_address)?;
        Ok(WatchPrice { epoch, addresses, fee: self.chain.watch_price(epoch, addresses)? })
    }
}
