//! The vault's books: what follows from genesis and Basalt's blocks, and from nothing else.
//!
//! The books need no Larkspur block. They learn the vault's addresses by following the baton, so every node
//! that reads the same Basalt chain has the same coins and the same log of credits, whenever it reads it. They
//! keep nothing about any other address (see [`flow`]), and catch up on a new one by a [`Rescan`].
//!
//! **A deposit is credited when its coin and the baton stand at the same address.** One made to the baton's
//! address is credited at once. One made anywhere else is only a claim that travels with its coin, through
//! sweeps, until they meet. If it were credited sooner, whoever controls a retired address could deposit there,
//! withdraw from the live vault, take the deposit back, and repeat.
//!
//! **A coinbase meets the baton only once it is mature,** from version 3 of the rules on. If it were credited sooner, its owner could ask
//! for money that the vault cannot spend yet and so hold up the whole queue, and a reorg could destroy the coin behind a credit for good.

use std::collections::{BTreeSet, VecDeque};

use bitcoin::{OutPoint, Txid};
use borsh::{BorshDeserialize, BorshSerialize};
use chain::{Credit, Genesis, Rules};
use primitives::{BasaltHeight, Digest, Sats, codec};

use self::connect::BlockConnector;
pub(super) use self::redo::Redo;
use self::undo::Undo;
use super::alarm::Alarm;
use super::baton::Baton;
use super::coinbases::Coinbases;
use super::coins::{Address, CONNECTOR, Claim, Coin, Coins, Holding, connectors_of_a_set};
use super::commitment::{Commitment, Skipped};
use super::dust::DustSchedule;
use super::flow::{self, Addresses};
use super::limit::{Income, Limit, Outlay};
use super::postings::Postings;
use super::records::PayoutRecord;
use super::rescan::{self, Rescan};
use super::settlement::Settlement;
use crate::basalt::{BasaltBlock, BasaltTx};
use crate::checked::CheckedBlock;
use crate::reorgs::UNDO_DEPTH;

mod canonical;
mod connect;
mod places;
mod redo;
mod released;
mod reserve;
mod undo;

/// The vault as it stands after some Basalt block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Books {
    summary: Summary,
    /// Every coin at one of `addresses`. The baton is not among them.
    coins: Coins,
    /// The addresses that the baton has had, and those that a handover has named as skipped.
    addresses: Addresses,
    /// The places of the addresses that have stopped forwarding, each with the height at which it did. Oldest first.
    stopped_forwarding: Vec<(u32, BasaltHeight)>,
    /// The place and the height of each [fetch](super::fetches) from an address, up to [`MAX_FETCHES`](super::fetches::MAX_FETCHES) for each.
    fetches: Vec<(u32, BasaltHeight)>,
    /// Oldest first.
    undo: VecDeque<Undo>,
    /// They are stored by themselves.
    #[borsh(skip)]
    pub(super) postings: Postings,
    /// So are these.
    #[borsh(skip)]
    pub(super) coinbases: Coinbases,
}

/// The part of the books that is small enough to copy for each block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Summary {
    height: BasaltHeight,
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
    block: bitcoin::BlockHash,
    baton: Baton,
    /// The height of the block that holds it.
    baton_height: BasaltHeight,
    limit: Limit,
    dust: DustSchedule,
    credits: u64,
    /// The digest of the newest credit.
    last_credit: Digest,
    /// What Larkspur started with, plus all credits.
    paid_in: Sats,
    /// The withdrawals that are paid, plus the baton's total of fees. With advances, it can exceed `paid_in`.
    paid_out: Sats,
}

/// Buried gifts to old addresses, whose sweeps are mined and not buried.
#[derive(Clone, Copy, Debug, Default)]
pub struct SweptGifts {
    /// What has met the baton.
    pub arrived: Sats,
    /// What needs another sweep, because the baton had moved on.
    pub on_the_way: Sats,
}

/// What one block added to the two logs, and the deposits that it brought.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Entries {
    /// The rules by which its deposits were read.
    pub rules: Rules,
    /// What was kept back from each of its deposits with a memo, those of its rescan included.
    pub deposit_fee: Sats,
    /// Deposits that Larkspur may credit once the block is buried.
    pub credits: Vec<Credit>,
    /// Payouts that paid at least one withdrawal.
    pub payouts: Vec<PayoutRecord>,
    /// The coins that depositors, strangers and forwards have paid to the vault, as they were made.
    pub deposits: Vec<Coin>,
    /// The forwards among their transactions.
    pub forwards: BTreeSet<Txid>,
    /// The baton that each payout made.
    pub batons: Vec<Baton>,
    /// The addresses that its handovers named for the first time, skipped ones included.
    pub named: Vec<Address>,
    /// The spends of the vault's coins that no honest signer makes, each with what it took.
    pub thefts: Vec<(Txid, Sats)>,
    /// The deposits that such a spend has taken while they waited for a sweep, each with that spend.
    pub lost: Vec<(Txid, Claim)>,
    /// The payouts that took more from the reserve than this chain allows, each with the excess. A deep reorg can do that to an honest one.
    pub over_budget: Vec<(Txid, Sats)>,
    /// Its payouts by the emergency leaf.
    pub settlements: Vec<Settlement>,
}

impl Books {
    /// Opens the books with the block that genesis names. What it pays to the vault is the opening balance.
    ///
    /// The outputs after the baton are the first set's connectors, if they hold as much as one. No reorg can undo them and leave a network,
    /// so the baton's set always has some for joint forwards.
    pub fn open(genesis: &Genesis, block: &BasaltBlock) -> Result<Self, Alarm> {
        let start = &genesis.basalt;
        let outputs = || block.transactions.iter().flat_map(outputs_of);
        let baton = outputs()
            .find(|(outpoint, _)| *outpoint == start.baton && block.hash == start.block)
            .and_then(|(outpoint, output)| Baton::first(outpoint, output, genesis))
            .ok_or(Alarm::WrongBasalt)?;
        let after_baton = 1..=connectors_of_a_set(genesis.first_rules()) as u32;
        let follows_baton = |coin: OutPoint| {
            coin.txid == baton.outpoint.txid
                && after_baton.contains(&coin.vout.saturating_sub(baton.outpoint.vout))
        };
        let mut coins = Coins::default();
        for (outpoint, output) in outputs() {
            if outpoint != baton.outpoint && Address::of(&output.script_pubkey) == Some(baton.address) {
                let coin = Coin::new(outpoint, baton.address, output.value.into());
                let is_connector = follows_baton(outpoint) && coin.amount == CONNECTOR;
                let names_payments = is_connector && genesis.first_rules().names_payments();
                coins.insert(Coin { is_connector, names_payments, ..coin });
            }
        }
        let summary = Summary {
            height: start.height,
            block: block.hash,
            baton,
            baton_height: start.height,
            limit: Limit::new(&genesis.params),
            dust: DustSchedule::new(&genesis.params, start.height),
            credits: 0,
            last_credit: Credit::NO_PREVIOUS,
            paid_in: genesis.supply(),
            paid_out: Sats::ZERO,
        };
        let mut addresses = Addresses::default();
        addresses.extend([baton.address]);
        let (stopped_forwarding, fetches, undo, coinbases) = Default::default();
        let postings = Postings::at_genesis(genesis);
        Ok(Self { summary, coins, addresses, stopped_forwarding, fetches, undo, postings, coinbases })
    }

    /// The rules by which the next block's deposits are read.
    pub fn rules(&self) -> Rules {
        self.postings.rules_at(self.summary.height.plus(1))
    }

    /// Says which earlier blocks must be read again before `block` can be connected.
    pub fn rescan_for(&self, genesis: &Genesis, block: &BasaltBlock) -> Rescan {
        let (mut addresses, mut next) = (Addresses::default(), self.summary.height.plus(1));
        for (address, has_lapsed, elected_at) in self.named_by(block).filter(|&(it, ..)| !self.has_named(it))
        {
            addresses.push(address, has_lapsed);
            let start = elected_at.min(self.summary.height).0.saturating_sub(rescan::MARGIN);
            next = next.min(BasaltHeight(start).max(genesis.basalt.height));
        }
        let (deposit_fee, end) =
            (self.summary.baton.prices.deposit_fee, (self.summary.height, self.summary.block));
        let start = (next <= self.summary.height).then_some(next);
        Rescan {
            addresses,
            coins: Coins::default(),
            deposit_fee,
            rules: self.rules(),
            start,
            next,
            end,
            last_read: None,
            theft: None,
        }
    }

    /// The addresses that the payouts in `block` name, oldest first, each with whether it has lapsed, and a height that its election was not before.
    fn named_by(&self, block: &BasaltBlock) -> impl Iterator<Item = (Address, bool, BasaltHeight)> {
        let (mut baton, height) = (self.summary.baton, self.summary.height);
        let payouts = block.transactions.iter().filter_map(move |tx| {
            baton = baton.pass(tx)?;
            Some((baton.address, Commitment::of(tx)?.handover))
        });
        payouts.flat_map(move |(to, handover)| {
            let (elected_at, skipped) =
                handover.map_or((height, Vec::new()), |it| (it.elected_at, it.skipped));
            let skipped = skipped.into_iter().map(|Skipped { address, has_lapsed }| (address, has_lapsed));
            skipped.chain([(to, false)]).map(move |(address, has_lapsed)| (address, has_lapsed, elected_at))
        })
    }

    /// Connects the next block, which must be a child of [`block`](Self::block), once its [`rescan`](Self::rescan_for)
    /// wants nothing more. An error changes nothing.
    pub fn connect_block(&mut self, block: &CheckedBlock, rescan: &Rescan) -> Result<Entries, Alarm> {
        debug_assert!(rescan.wanted().is_none() && rescan.end.1 == self.summary.block);
        let deposit_fee = self.summary.baton.prices.deposit_fee;
        let (undo, entries) =
            (Undo::before(self), Entries { rules: self.rules(), deposit_fee, ..Entries::default() });
        self.summary.height = self.summary.height.plus(1);
        self.summary.block = block.hash;
        self.coinbases.connect(self.summary.height, block);
        let (reserve_before, deficit_before) = (self.secure_reserve(Sats::ZERO), self.deficit(Sats::ZERO));
        let outlay = Outlay::default();
        let mut connector = BlockConnector { books: self, undo, entries, outlay, change: Sats::ZERO };
        connector.release_coinbase();
        connector.adopt(rescan);
        let outcome = block.transactions.iter().try_for_each(|tx| connector.connect_tx(tx));
        let BlockConnector { mut undo, entries, outlay, change, .. } = connector;
        undo.finish();
        let without_payouts = self.secure_reserve(Sats::ZERO) + outlay.miner_fees + outlay.fee_outputs;
        // What only reduces a deficit is income too.
        let total = (without_payouts + deficit_before)
            .saturating_sub(reserve_before + self.deficit(Sats::ZERO) + outlay.user_fees);
        self.summary.limit.connect_block(outlay, Income { total, change });
        self.undo.push_back(undo);
        if outcome.is_err() {
            self.disconnect_block();
        } else if self.undo.len() > UNDO_DEPTH {
            self.undo.pop_front();
        }
        outcome.map(|()| entries)
    }

    /// Disconnects the newest block, unless the books no longer remember how.
    pub fn disconnect_block(&mut self) -> bool {
        let Some(undo) = self.undo.pop_back() else { return false };
        undo.changes.into_iter().rev().for_each(|change| change.take_back(&mut self.coins));
        self.addresses.truncate(undo.addresses);
        self.stopped_forwarding.retain(|&(_, height)| height <= undo.summary.height);
        self.fetches.retain(|&(_, height)| height <= undo.summary.height);
        self.postings.rewind(undo.summary.height);
        self.coinbases.disconnect(undo.summary.height, undo.summary.block);
        self.summary = undo.summary;
        true
    }

    /// How many coins and changes the books hold, if each block that they can disconnect counts for `block` more.
    pub(super) fn size(&self, block: usize) -> usize {
        self.coins.len() + self.undo.iter().map(|undo| block + undo.size()).sum::<usize>()
    }

    /// The height of the newest block connected.
    pub fn height(&self) -> BasaltHeight {
        self.summary.height
    }

    /// How deep the block at `height` is, counting itself.
    pub fn confirmations(&self, height: BasaltHeight) -> u32 {
        self.summary.height.plus(1).0.saturating_sub(height.0)
    }

    /// The height at which `outpoint` has 100 confirmations, if it is a coinbase's and that is still ahead or was only lately.
    pub fn mature_at(&self, outpoint: &OutPoint) -> Option<BasaltHeight> {
        self.coinbases.mature_at(outpoint)
    }

    /// Whether the next block may spend `outpoint`, which is mined. That is so for all but the outputs of a young coinbase.
    pub fn is_mature(&self, outpoint: &OutPoint) -> bool {
        self.mature_at(outpoint).is_none_or(|height| height <= self.summary.height)
    }

    /// Whether a payout or a consolidation may take `coin`, which lies at the baton's address, for what it holds.
    pub fn may_spend_beside_baton(&self, coin: &OutPoint) -> bool {
        self.is_mature(coin) && !self.at(self.summary.baton.address).for_consolidations.contains_key(coin)
    }

    /// Whether `rules` let `coin` count for nothing yet, wherever it lies.
    fn must_mature(&self, coin: &Coin, rules: Rules) -> bool {
        rules.credits_coinbases_when_mature() && !self.is_mature(&coin.outpoint)
    }

    /// Whether the next block's credits depend on [coinbases](super::coinbases) that have yet to be read again. It must then wait.
    pub(super) fn lacks_coinbases(&self) -> bool {
        self.coinbases.wanted().is_some() && self.rules().credits_coinbases_when_mature()
    }

    /// For how many blocks `outpoint` has been there to spend, counting the first, if it was `mined` at that height.
    pub fn spendable_for(&self, outpoint: &OutPoint, mined: BasaltHeight) -> u32 {
        self.confirmations(self.mature_at(outpoint).unwrap_or(mined))
    }

    /// The hash of the newest block connected.
    pub fn block(&self) -> bitcoin::BlockHash {
        self.summary.block
    }

    /// The newest mined baton.
    pub fn baton(&self) -> &Baton {
        &self.summary.baton
    }

    /// The baton as of the block with `depth` confirmations.
    pub fn baton_at_depth(&self, depth: usize) -> Option<&Baton> {
        let older = self.undo.iter().rev().map(|undo| &undo.summary);
        std::iter::once(&self.summary).chain(older).nth(depth.checked_sub(1)?).map(|summary| &summary.baton)
    }

    /// The length of the log of credits, buried or not.
    pub fn credits(&self) -> u64 {
        self.summary.credits
    }

    /// How many blocks have held no payout since the last one that did.
    pub fn blocks_since_payout(&self) -> u32 {
        self.summary.height.0.saturating_sub(self.summary.baton_height.0)
    }

    /// Whether the next payout has the dust budget, if it sends the baton `to` that address.
    pub fn pays_for_dust(&self, to: Address) -> bool {
        self.summary.dust.allows(self.summary.height.plus(1), to != self.summary.baton.address)
    }

    pub fn limit(&self) -> &Limit {
        &self.summary.limit
    }

    /// The same for the next payout, if `daily_fee_limit` is in force at the block on which it relies.
    pub fn limit_under(&self, daily_fee_limit: Sats) -> Limit {
        self.summary.limit.under(daily_fee_limit, self.rules())
    }

    /// The coins that `tx` would pay to the vault in the next block, unless it is one of the vault's own transactions.
    pub fn paid_by(&self, tx: &BasaltTx) -> Vec<Coin> {
        let baton = self.baton();
        if tx.inputs.iter().any(|input| *input == baton.outpoint || self.coins.contains(input)) {
            return Vec::new();
        }
        flow::coins_made(tx, &[], &self.addresses, baton.prices.deposit_fee, self.rules())
    }

    /// Whether `coin` is unspent at one of the vault's addresses.
    pub fn holds(&self, coin: &OutPoint) -> bool {
        self.coins.contains(coin)
    }

    /// The deposits that wait for a sweep, and for their credits.
    pub fn claims(&self) -> impl Iterator<Item = &Claim> {
        self.coins.special().values().flat_map(|coin| &coin.claims)
    }

    /// The coins that carry those claims.
    pub fn claimed_coins(&self) -> impl Iterator<Item = &Coin> {
        self.coins.special().values().filter(|coin| !coin.claims.is_empty())
    }

    pub fn holdings(&self) -> impl Iterator<Item = (Address, &Holding)> {
        self.coins.holdings()
    }

    pub fn at(&self, address: Address) -> &Holding {
        self.coins.at(address)
    }
}

fn outputs_of(tx: &BasaltTx) -> impl Iterator<Item = (OutPoint, &bitcoin::TxOut)> {
    (0..).map(|index| OutPoint::new(tx.txid, index)).zip(&tx.outputs)
}

fn total<'a>(coins: impl IntoIterator<Item = &'a Coin>) -> Sats {
    coins.into_iter().map(|coin| coin.amount).sum()
}

fn surplus_of<'a>(coins: impl Iterator<Item = &'a Coin>) -> Sats {
    coins.map(|coin| coin.surplus).sum()
}
