//! The calls about deposit addresses, and what is paid to them.

use std::collections::BTreeSet;

use bitcoin::Txid;
use primitives::{Bech32Key, Key};

use super::connection::Client;
use super::error::Result;
use super::pages::{Trail, next_page};
use crate::{AnnounceDeposit, Deposit, DepositAddress, DepositAddressQuery, DepositsQuery, Page};

impl Deposit {
    /// Appends the next `page` of an account's deposits to `list`. If the list has started over, the later entry of an output replaces the earlier.
    pub fn add_page(list: &mut Vec<Self>, page: Vec<Self>) {
        let outputs = BTreeSet::from_iter(page.iter().map(|it| (it.txid, it.vout)));
        list.retain(|it| !outputs.contains(&(it.txid, it.vout)));
        list.extend(page);
    }
}

impl Client {
    /// An account's own deposit address, which the node watches from now on.
    pub async fn deposit_address(&self, key: Key, query: DepositAddressQuery) -> Result<DepositAddress> {
        self.json(self.post(&format!("accounts/{}/deposit-address", Bech32Key(key))).json(&query)).await
    }

    /// Tells the node of a payment to a deposit address that it may not watch, and returns the account's deposits in it.
    pub async fn announce_deposit(&self, payment: AnnounceDeposit) -> Result<Vec<Deposit>> {
        self.json(self.post("deposits").json(&payment)).await
    }

    /// Where the deposits of a Basalt transaction are. If the node knows none, the error is [`NotFound`](crate::ErrorCode::NotFound).
    pub async fn deposits(&self, txid: Txid) -> Result<Vec<Deposit>> {
        self.json(self.get(&format!("deposits/{txid}"))).await
    }

    /// Up to `limit` of an account's mined deposits, newest first.
    pub async fn account_deposits(&self, key: Key, limit: usize) -> Result<Vec<Deposit>> {
        self.listed_deposits(key, DepositsQuery::default(), limit).await
    }

    /// The same for the customer or the address that `query` names. A node that prunes gives only those that it keeps.
    pub async fn listed_deposits(
        &self,
        key: Key,
        query: DepositsQuery,
        limit: usize,
    ) -> Result<Vec<Deposit>> {
        let (mut deposits, mut from, mut trail) = (Vec::new(), None, Trail::with_restarts());
        while deposits.len() < limit {
            let call =
                || self.deposits_page(key, DepositsQuery { from, limit: Some(limit), ..query.clone() });
            let page = match next_page(from.is_none(), call).await {
                Err(error) if from.is_some() && error.code() == Some(crate::ErrorCode::Pruned) => break,
                page => page?,
            };
            trail.add(&page)?;
            Deposit::add_page(&mut deposits, page.items);
            let Some(next) = page.next else { break };
            from = Some(next);
        }
        deposits.truncate(limit);
        Ok(deposits)
    }

    /// One page of them. If the node cannot go on from the cursor, the list starts over, which [`Deposit::add_page`] allows for.
    pub async fn deposits_page(&self, key: Key, page: impl Into<DepositsQuery>) -> Result<Page<Deposit>> {
        let (path, page) = (format!("accounts/{}/deposits", Bech32Key(key)), page.into());
        let answer: Page<Deposit> = self.json(self.get(&path).query(&page)).await?;
        // A page may be empty, so a caller would follow for ever one that leads to itself. A list that starts over leads elsewhere.
        if answer.next.is_some() && answer.next == page.from {
            return Err(crate::Error::repeated_page().into());
        }
        Ok(answer)
    }
}
