//! Taking the devices' word for whose an undone payment was, when nobody has its transaction.
//!
//! Release 0.2.0 kept what it had read from such a transaction, and not the transaction. If the stale blocks are gone too, no proof is left.
//! A wrong word could have an exchange credit the wrong customer, so more devices must agree than can be hostile.

use std::collections::BTreeMap;

use bitcoin::hashes::Hash;
use bitcoin::{BlockHash, OutPoint, Txid};
use chain::Chain;
use policy::view::announcement::Announcement;
use primitives::{BasaltHeight, Key};

use crate::records::{Arrival, Payment, Records, Source};

#[derive(Default)]
pub struct Vouching {
    /// The payments that were asked about, each with the height of its forward and with what each device has said.
    words: BTreeMap<OutPoint, (BasaltHeight, BTreeMap<Key, Announcement>)>,
}

impl Vouching {
    /// Begins to take words on the saved payments of `txid` that the `records` lack. Returns whether there are any.
    pub fn ask(&mut self, txid: Txid, chain: &Chain, records: &Records) -> bool {
        // Every build that knows the second rules keeps the transactions.
        let may_be_lost = |it: &Arrival| {
            let undone = it.account.and_then(|account| chain.undone_credit(it.output, account));
            it.payment.is_none()
                && it.deposit != it.output
                && undone.is_some_and(|it| it.credit.arrived_at.is_none())
        };
        let lacking = records.arrivals_of(txid).filter(|it| records.payment(it.deposit).is_none());
        let lacking = Vec::from_iter(lacking.filter(may_be_lost));
        for arrival in &lacking {
            self.words.entry(arrival.deposit).or_insert((arrival.mined.height, BTreeMap::new()));
        }
        !lacking.is_empty()
    }

    /// Returns the payment once enough devices in office have said the same. It is in no block.
    pub fn hear(&mut self, device: Key, announcement: Announcement, chain: &Chain) -> Option<Payment> {
        let (federation, outpoint) = (chain.federation(), announcement.deposit.outpoint);
        let (_, words) = self.words.get_mut(&outpoint)?;
        words.insert(device, announcement);
        words.retain(|key, _| federation.index_of(key).is_some());
        if words.values().filter(|&&it| it == announcement).count() <= federation.most_faulty() {
            return None;
        }
        let (height, _) = self.words.remove(&outpoint)?;
        Some(Payment { announcement, mined: Source { height, block: BlockHash::all_zeros() }, spent: None })
    }
}
