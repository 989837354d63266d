//! What the oracle is given.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use api::{BlockSummary, Committee, Replacement};
use bitcoin::{Block, OutPoint, Transaction, TxOut};
use chain::Genesis;
use primitives::{Epoch, FeeRate, Height, Key, Millis, RequestId, Sats, Seq};

/// The two chains, and what the clients sent and were told.
#[derive(Clone, Debug)]
pub struct Records {
    /// What the network was founded with.
    pub genesis: Arc<Genesis>,
    /// Why the run did not finish, if it did not.
    pub unfinished: Option<String>,
    /// Basalt's final chain, from height 0.
    pub basalt: Vec<Block>,
    /// The transactions of each Basalt block that a reorg replaced after it was buried. Parents come first only within one reorg.
    pub unburied: Vec<Vec<Transaction>>,
    /// Basalt's market fee rate at the end, if it is known.
    pub market: Option<FeeRate>,
    /// A rate that the market never passed. Estimates outrun a cheap market while blocks are crowded, so it begins at 500 sat/vB.
    pub highest_market: FeeRate,
    /// Larkspur's final chain, from height 1.
    pub larkspur: Vec<BlockSummary>,
    /// Which of those blocks reached depth 12, each with a time by which it had.
    pub depth12: BTreeMap<Height, Millis>,
    /// What each withdrawal should pay, by the number of its event. The caller numbers the events.
    pub orders: BTreeMap<usize, TxOut>,
    /// The request of each event that was signed.
    pub submitted: BTreeMap<usize, Submitted>,
    /// The payments of any kind that must be on Basalt's final chain: their senders did not take them back, and they wait in no mempool.
    pub deposits: BTreeSet<OutPoint>,
    /// The payments that clients made to their deposit addresses.
    pub address_deposits: BTreeMap<OutPoint, AddressDeposit>,
    /// The producer keys that were replaced, by the request that says so.
    pub replaced: BTreeMap<RequestId, Replacement>,
    /// The name of each honest node, and every different committee that it ever reported.
    pub committees: Vec<(String, Vec<Committee>)>,
    /// The sets that some node had not seen take office when it saw a later one do so. Only hostile devices can cause that.
    pub passed_over: BTreeSet<Epoch>,
    /// The books of each node that was asked at the end.
    pub books: Vec<Books>,
    /// Answers that clients already saw to be wrong during the run.
    pub wrong_answers: Vec<String>,
    /// How many faults were injected.
    pub faults: usize,
}

impl Records {
    /// The same records, of a run in which the market has been at each of `rates`.
    #[must_use]
    pub fn with_markets(self, rates: impl IntoIterator<Item = FeeRate>) -> Self {
        Self { highest_market: rates.into_iter().fold(self.highest_market, FeeRate::max), ..self }
    }

    /// The records of a finished run in which nothing happened.
    pub fn new(genesis: Arc<Genesis>) -> Self {
        Self {
            genesis,
            unfinished: None,
            basalt: Vec::new(),
            unburied: Vec::new(),
            market: None,
            highest_market: FeeRate::from_sat_per_vb(500),
            larkspur: Vec::new(),
            depth12: BTreeMap::new(),
            orders: BTreeMap::new(),
            submitted: BTreeMap::new(),
            deposits: BTreeSet::new(),
            address_deposits: BTreeMap::new(),
            replaced: BTreeMap::new(),
            committees: Vec::new(),
            passed_over: BTreeSet::new(),
            books: Vec::new(),
            wrong_answers: Vec::new(),
            faults: 0,
        }
    }

    /// Every committee that any node reported, with repeats.
    pub fn reported_committees(&self) -> impl Iterator<Item = &Committee> {
        self.committees.iter().flat_map(|(_, reported)| reported)
    }
}

/// A request, and the answers that its client must be able to rely on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Submitted {
    /// The signed request's id.
    pub id: RequestId,
    /// Who signed it.
    pub account: Key,
    /// Larkspur's height and the time when it was signed, if those are known.
    pub submitted_at: Option<(Height, Millis)>,
    /// The reason that it was refused, if it was.
    pub refused: Option<String>,
    /// Each place at which some node said it was saved. There should be one.
    pub told_saved: Vec<Seq>,
}

/// What a client asked for when it was given a deposit address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AddressDeposit {
    /// The signer set.
    pub epoch: Epoch,
    /// Who is to be credited.
    pub account: Key,
    /// The fee limit that the address states.
    pub max_fee: Sats,
    /// The customer number, if it has one.
    pub customer: Option<u32>,
}

impl AddressDeposit {
    /// The most that a payment may be charged. With a customer number it is at least a thousandth of up to 10 BTC.
    pub fn limit(&self, paid: Sats) -> Sats {
        match self.customer {
            None => self.max_fee,
            Some(_) => self.max_fee.max(Sats(paid.0.min(1_000_000_000) / 1_000)),
        }
    }
}

/// What a node says is held and owed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Books {
    /// Its totals, unless it was behind Basalt's tip.
    pub totals: Option<Totals>,
    /// Whether every deposit must have reached its account.
    pub all_credited: bool,
    /// Every account that the run can have touched.
    pub balances: BTreeMap<Key, Sats>,
}

/// A node's balance sheet of the vault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Totals {
    /// All the vault's UTXOs.
    pub holdings: Sats,
    /// What Larkspur owes.
    pub owed: Sats,
    /// What is left to pay Basalt's fees.
    pub reserve: Sats,
    /// The undone deposits at old addresses that it has left out of that, because nobody sweeps them.
    pub stuck: Sats,
}
