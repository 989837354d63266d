//! The calls about deposit addresses, and what is paid to them.

use bitcoin::Txid;
use primitives::{Bech32Key, Key, Sats};

use super::connection::Client;
use super::error::Result;
use crate::{
    AnnounceDeposit, Deposit, DepositAddress, DepositAddressQuery, DepositMemo, DepositMemoQuery, Page,
    PageQuery,
};

impl Client {
    /// An account's own deposit address, which the node watches from now on.
    pub async fn deposit_address(&self, key: Key, query: DepositAddressQuery) -> Result<DepositAddress> {
        self.json(self.post(&format!("accounts/{}/deposit-address", Bech32Key(key))).json(&query)).await
    }

    /// How to deposit `amount` to an account by paying the vault directly, with a memo.
    pub async fn deposit_memo(&self, key: Key, amount: Sats) -> Result<DepositMemo> {
        let path = format!("accounts/{}/deposit-memo", Bech32Key(key));
        self.json(self.get(&path).query(&DepositMemoQuery { amount })).await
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
        let (mut deposits, mut from) = (Vec::new(), None);
        while deposits.len() < limit {
            let page =
                self.deposits_page(key, PageQuery { from, limit: Some(limit - deposits.len()) }).await?;
            deposits.extend(page.items);
            let Some(next) = page.next else { break };
            from = Some(next);
        }
        Ok(deposits)
    }

    /// One page of them.
    pub async fn deposits_page(&self, key: Key, page: PageQuery) -> Result<Page<Deposit>> {
        let call = self.get(&format!("accounts/{}/deposits", Bech32Key(key))).query(&page);
        let answer: Page<Deposit> = self.json(call).await?;
        // A page may be empty, so a caller would follow for ever one that leads no further back. Nor is it the list's end.
        if answer.next.zip(page.from).is_some_and(|(next, from)| next >= from) {
            return Err(crate::Error::repeated_page().into());
        }
        Ok(answer)
    }
}
