//! What each of many Bitcoin nodes would say about the mempool, though there is only one ledger.
//!
//! Real nodes hear of a transaction at different times and estimate fees differently. Here each client has a lag, by which
//! it sees the transactions of others late, and a factor by which its estimates are off. All see a block at once.

use std::borrow::Cow;
use std::collections::{BTreeSet, VecDeque};

use bitcoin::{OutPoint, Txid};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::{Entry, Ledger, Mempool, Rate};

/// A client's estimates are off by one factor for this many blocks.
const BLOCKS_PER_FACTOR: u32 = 3;

/// How far the clients' views differ. By default they do not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Divergence {
    /// Each client's estimates are off by a factor within 1 ± this.
    pub estimate_spread: f64,
    /// Each client's lag is between zero and this.
    pub mempool_lag_ms: u64,
}

/// Someone who has a viewpoint of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ClientId(pub u32);

/// The views of all clients. The caller tells the time, in milliseconds, and the seed decides the rest.
#[derive(Debug, Default)]
pub struct MempoolViews {
    divergence: Divergence,
    seed: u64,
    /// The transactions that some client may not have heard of yet, oldest first.
    recent: VecDeque<Arrival>,
}

#[derive(Debug)]
struct Arrival {
    at_ms: u64,
    txid: Txid,
    senders: BTreeSet<ClientId>,
    /// Parents first.
    evicted: Vec<Entry>,
}

impl MempoolViews {
    /// The views of a mempool of which everybody has heard so far.
    pub fn new(divergence: Divergence, seed: u64) -> Self {
        Self { divergence, seed, recent: VecDeque::new() }
    }

    /// Notes that the ledger has accepted a transaction, and what that evicted.
    pub fn note_accepted(&mut self, txid: Txid, evicted: Vec<Entry>, now_ms: u64) {
        self.recent.push_back(Arrival { at_ms: now_ms, txid, senders: BTreeSet::new(), evicted });
        let lag = self.divergence.mempool_lag_ms;
        while self.recent.pop_front_if(|oldest| oldest.at_ms.saturating_add(lag) <= now_ms).is_some() {}
    }

    /// Notes that `client` has broadcast a transaction which is in the mempool, and so knows of it.
    pub fn note_sender(&mut self, txid: Txid, client: ClientId) {
        if let Some(arrival) = self.recent.iter_mut().rfind(|arrival| arrival.txid == txid) {
            arrival.senders.insert(client);
        }
    }

    /// The client's [`Ledger::estimate_rate`].
    pub fn estimate_rate(&self, ledger: &Ledger, client: ClientId, blocks: u32) -> Rate {
        let period = ledger.height().wrapping_add(client.0) / BLOCKS_PER_FACTOR;
        let error = self.divergence.estimate_spread * (2.0 * self.draw(client, 1 + u64::from(period)) - 1.0);
        let rate = ledger.estimate_rate(blocks).sat_per_kvb() as f64 * (1.0 + error);
        Rate::from_sat_per_kvb(rate.round() as u64).max(ledger.rules().min_relay_rate)
    }

    /// The mempool as it was one lag ago, with what the client has broadcast since, and less what blocks have ruled out.
    pub fn mempool<'a>(&self, ledger: &'a Ledger, client: ClientId, now_ms: u64) -> Cow<'a, Mempool> {
        let lag = (self.divergence.mempool_lag_ms as f64 * self.draw(client, 0)) as u64;
        let newest_first = self.recent.iter().rev().take_while(|it| it.at_ms.saturating_add(lag) > now_ms);
        // A node fetches the missing parents of a transaction that it is given.
        let own = newest_first.clone().filter(|arrival| arrival.senders.contains(&client));
        let known = own.flat_map(|arrival| {
            let ancestors = ledger.mempool().with_ancestors(arrival.txid);
            ancestors.into_iter().map(|entry| entry.txid).chain([arrival.txid])
        });
        let known: BTreeSet<Txid> = known.collect();
        let unheard: Vec<&Arrival> = newest_first.filter(|it| !known.contains(&it.txid)).collect();
        let hidden: BTreeSet<Txid> = unheard.iter().map(|arrival| arrival.txid).collect();

        let mut view = Cow::Borrowed(ledger.mempool());
        hidden.iter().for_each(|txid| view.to_mut().remove(txid));
        for entry in unheard.iter().flat_map(|arrival| &arrival.evicted) {
            let is_free = |coin: &OutPoint| {
                (ledger.coin(coin).is_some() || view.get(&coin.txid).is_some())
                    && view.spender(coin).is_none()
            };
            if !hidden.contains(&entry.txid) && entry.tx.input.iter().all(|it| is_free(&it.previous_output)) {
                view.to_mut().insert(entry.clone());
            }
        }
        view
    }

    /// The client's own random number with this index, from 0 to 1.
    fn draw(&self, client: ClientId, index: u64) -> f64 {
        let mut random = ChaCha8Rng::seed_from_u64(self.seed);
        random.set_stream(u64::from(client.0) << 32 | index);
        random.random()
    }
}
