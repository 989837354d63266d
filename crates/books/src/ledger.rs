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

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use bitcoin::{OutPoint, Txid};
use borsh::{BorshDeserialize, BorshSerialize};
use chain::{BURIED_DEPTH, Chain, Credit, Genesis, Rules};
use itertools::Itertools;
use primitives::{BasaltHeight, Digest, Sats, codec};

pub(super) use self::redo::Redo;
use self::undo::{Change, Undo};
use super::alarm::Alarm;
use super::baton::{Baton, FIRST_PAYMENT};
use super::coinbases::Coinbases;
use super::coins::{
    Address, CONNECTOR, Claim, Coin, Coins, FeeOutput, GUARD_KEYS_BLOCKS, Holding, connectors_of_a_set,
};
use super::commitment::{Commitment, Skipped};
use super::dust::DustSchedule;
use super::fetches::{MAX_FETCHES, is_marked};
use super::flow::{self, Addresses};
use super::limit::{Income, Limit, Outlay};
use super::postings::Postings;
use super::records::{Balance, PayoutRecord};
use super::rescan::{self, Rescan};
use super::settlement::{Input, Settlement};
use crate::basalt::{BasaltBlock, BasaltTx};
use crate::checked::CheckedBlock;
use crate::reorgs::UNDO_DEPTH;

mod canonical;
mod redo;
mod released;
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
    /// The place and the height of each [fetch](super::fetches) from an address, up to [`MAX_FETCHES`] for each.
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

    /// The balance sheet. The [`loss`](Self::loss) is the one debt that Basalt does not show.
    pub fn balance(&self, loss: Sats) -> Balance {
        self.balance_at(self.holdings().map(|(address, _)| address), loss)
    }

    /// The balance sheet, if only the baton and the coins at `addresses` count. An auditor takes no payout's word for what they are.
    pub fn balance_at(&self, addresses: impl IntoIterator<Item: Into<Address>>, loss: Sats) -> Balance {
        let (mut held, mut uncredited, mut fee_outputs) = (self.summary.baton.amount, Sats::ZERO, Sats::ZERO);
        for holding in addresses.into_iter().map(|address| self.at(address.into())) {
            held += holding.value;
            uncredited += holding.claimed;
            fee_outputs += holding.in_fee_outputs();
            fee_outputs += holding.for_consolidations.values().map(|(amount, _)| amount).sum();
        }
        // Each side is a sum, because a difference that stopped at zero would make deposits look like income, and payments like costs.
        let Summary { paid_in, paid_out, .. } = self.summary;
        let (covered, spoken_for) = (held + paid_out, paid_in + loss + uncredited + fee_outputs);
        Balance {
            held,
            owed: (paid_in + loss).saturating_sub(paid_out),
            uncredited,
            fee_outputs,
            reserve: covered.saturating_sub(spoken_for),
            shortfall: spoken_for.saturating_sub(covered),
        }
    }

    /// What Larkspur has advanced to accounts, less what their deposits in the vault will repay. It is zero unless a deep reorg has
    /// undone credits. `on_the_way` are the entries of the log that Larkspur has yet to record.
    ///
    /// A reorg can put the handover ahead of a day's deposits. They then wait for a sweep, which waits for signing to resume. If they
    /// were owed both as advances and as deposits, the operators would have to pay for money that the vault still has.
    /// The same goes for the deposits that [`Rescan::ahead`] has found. One that waits for a sweep counts only if its address `will_sweep`.
    pub fn loss(
        &self,
        chain: &Chain,
        on_the_way: impl Iterator<Item = Credit>,
        ahead: &Rescan,
        will_sweep: impl Fn(Address) -> bool,
    ) -> Sats {
        self.loss_with(chain, on_the_way, &ahead.claims(), will_sweep)
    }

    /// The same, given the buried deposits that are `ahead` of the buried baton, before their fee.
    pub(crate) fn loss_with(
        &self,
        chain: &Chain,
        on_the_way: impl Iterator<Item = Credit>,
        ahead: &[Claim],
        will_sweep: impl Fn(Address) -> bool,
    ) -> Sats {
        let mut advances = BTreeMap::from_iter(chain.advances());
        if advances.is_empty() {
            return Sats::ZERO;
        }
        // Funds are lost if a deposit counts here while its sender could take it back. A reorg can do that until it is buried, and so
        // can the keys of an address that was safe to forget. One that forwards never was, even if the baton skipped it.
        // Winners that never took office may be gone, so a coin at their address repays nothing until it has been swept.
        let is_seated = |address| {
            let set = chain.elected_from(self.addresses.place(address) as usize).next();
            !self.has_lapsed(address) || set.is_some_and(|set| chain.office_of(set.epoch()).is_some())
        };
        let is_guarded = |coin: &Coin| self.is_recent(coin.address) && is_seated(coin.address);
        // The books may know a deposit that is ahead, and it must not count twice.
        let mut left_out = BTreeSet::from_iter(ahead.iter().map(|claim| claim.deposit));
        for change in self.unburied_changes() {
            match change {
                Change::Made(outpoint) => left_out.extend([*outpoint]),
                Change::SpentBare(..) => {}
                Change::Spent(coin) if is_guarded(coin) => {}
                Change::Spent(coin) => left_out.extend(coin.claims.iter().map(|claim| claim.deposit)),
            }
        }
        let logged = on_the_way.map(|Credit { deposit, account, amount, arrived_at, payment, .. }| Claim {
            deposit,
            account,
            amount,
            arrived_at,
            payment,
        });
        let waiting = self
            .coins
            .special()
            .values()
            .filter(|coin| is_guarded(coin) && will_sweep(coin.address))
            .flat_map(|coin| coin.claims.iter().copied());
        let fee = self.baton().prices.deposit_fee;
        let ahead = ahead.iter().map(|&claim| Claim { amount: claim.amount.saturating_sub(fee), ..claim });
        for claim in logged.chain(waiting).filter(|claim| !left_out.contains(&claim.deposit)).chain(ahead) {
            advances.entry(claim.account).and_modify(|left| *left = left.saturating_sub(claim.amount));
        }
        advances.values().sum()
    }

    fn unburied_changes(&self) -> impl Iterator<Item = &Change> {
        self.undo.iter().rev().take(BURIED_DEPTH as usize - 1).flat_map(|undo| &undo.changes)
    }

    /// The reserve, less what a reorg could take from it.
    pub fn spendable_reserve(&self, loss: Sats) -> Sats {
        self.spendable_reserve_with(Sats::ZERO, loss)
    }

    /// What that would be if `gifts` had reached the baton.
    pub fn spendable_reserve_with(&self, gifts: Sats, loss: Sats) -> Sats {
        let lacking = self.deficit(loss) + self.summary.limit.unburied_income();
        (self.secure_reserve(loss) + gifts).saturating_sub(lacking)
    }

    /// The buried coins at `address` that will each add at least `least` to the reserve when they meet the baton, largest first.
    pub fn buried_gifts(&self, address: Address, least: Sats) -> Vec<&Coin> {
        let holding = self.at(address);
        if !self.takes_gifts(address) || holding.surplus < least {
            return Vec::new();
        }
        let unburied = self.unburied_coins();
        let gifts =
            self.coins.special().values().filter(|coin| coin.address == address && coin.surplus >= least);
        let buried =
            gifts.filter(|it| !unburied.contains(&it.outpoint) && !self.must_mature(it, self.rules()));
        buried.sorted_by_key(|coin| Reverse(coin.amount)).collect()
    }

    /// The coins at `address` that carry deposits which are not credited yet, largest first.
    pub fn coins_with_deposits(&self, address: Address) -> Vec<&Coin> {
        if self.at(address).claimed == Sats::ZERO {
            return Vec::new();
        }
        let coins = self.coins.special().values().filter(|it| it.address == address && !it.claims.is_empty());
        coins.sorted_by_key(|coin| Reverse(coin.amount)).collect()
    }

    /// The coins that came to `address` while the baton was not there. Only they carry a deposit or a surplus.
    pub fn latecomers(&self, address: Address) -> impl Iterator<Item = &Coin> {
        let is_late = |coin: &&Coin| !coin.claims.is_empty() || coin.surplus > Sats::ZERO;
        self.coins.special().values().filter(move |coin| coin.address == address).filter(is_late)
    }

    /// Where the sweeps that are not buried have taken such gifts. A reorg would only put them back.
    ///
    /// A gift that was stolen does not count, since it is no income of its block and lies at no address.
    pub fn swept_gifts(&self, least: Sats) -> SweptGifts {
        let unburied = self.unburied_coins();
        let is_gift = |coin: &&Coin| coin.surplus >= least && self.takes_gifts(coin.address);
        let (mut gifts, mut arrived, mut short_of_home) = (Sats::ZERO, Sats::ZERO, Sats::ZERO);
        for (undo, income) in self.undo.iter().rev().zip(self.summary.limit.unburied_incomes()) {
            let spent = || undo.changes.iter().filter_map(Change::spent).filter(is_gift);
            let made =
                undo.changes.iter().filter_map(|it| self.coins.special().get(it.made()?)).filter(is_gift);
            let moved = surplus_of(spent());
            gifts += surplus_of(spent().filter(|coin| !unburied.contains(&coin.outpoint)));
            arrived += moved.min(income.total);
            short_of_home += moved.min(surplus_of(made.filter(|coin| self.may_fetch_from(coin.address))));
        }
        SweptGifts {
            arrived: arrived.min(gifts),
            on_the_way: short_of_home.min(gifts.saturating_sub(arrived)),
        }
    }

    /// Whether a vault that is short may count on a gift at `address`.
    ///
    /// One without a connector may have been safe to forget, and its keys could take a gift back. Anyone can get lapsed winners a
    /// connector, and they may be gone.
    fn takes_gifts(&self, address: Address) -> bool {
        self.at(address).has_connector() && !self.has_lapsed(address)
    }

    fn unburied_coins(&self) -> BTreeSet<&OutPoint> {
        self.unburied_changes().filter_map(Change::made).collect()
    }

    /// Whether a vault that is short may still count on the gifts at `address`.
    ///
    /// Users' money is lost if there is no end to that. Stolen keys could burn one fee output after another, and then take their gift back.
    pub fn may_fetch_from(&self, address: Address) -> bool {
        self.fetches_left(address) > 0
    }

    pub fn fetches_left(&self, address: Address) -> usize {
        let place = self.addresses.place(address);
        MAX_FETCHES.saturating_sub(self.fetches.iter().filter(|&&(it, _)| it == place).count())
    }

    /// Whether the vault holds less than it owes, or would if a reorg took away the income that is not buried.
    pub fn is_short(&self, loss: Sats) -> bool {
        self.deficit(loss) + self.summary.limit.unburied_income() > self.secure_reserve(loss)
    }

    /// The reserve, less what was paid to an old address and has not met the baton. Users' money is lost if fees are spent against
    /// that, since the signers there may be gone.
    pub fn secure_reserve(&self, loss: Sats) -> Sats {
        self.balance(loss).reserve.saturating_sub(self.surplus())
    }

    fn surplus(&self) -> Sats {
        self.holdings().map(|(_, holding)| holding.surplus).sum()
    }

    /// What must be paid to the baton's address before the secure reserve is above zero.
    pub fn deficit(&self, loss: Sats) -> Sats {
        let Balance { reserve, shortfall, .. } = self.balance(loss);
        (shortfall + self.surplus()).saturating_sub(reserve)
    }

    /// The addresses, by their places, that hold coins or that a sweep or a forward could still bring some to, with all that is at stake.
    ///
    /// A sweep pays only the address that its fee output was made for. An address stays listed until the spending of its last coin, and
    /// of the last fee output for it, is buried.
    pub fn at_risk(&self) -> BTreeMap<usize, Sats> {
        let mut at_risk = BTreeMap::new();
        let mut add =
            |address, amount| *at_risk.entry(self.addresses.place(address) as usize).or_default() += amount;
        for (address, holding) in self.holdings() {
            let made_for = holding.fee_outputs.values().map(|(_, output)| output.made_for);
            BTreeSet::from_iter(made_for.chain([address])).into_iter().for_each(|it| add(it, holding.value));
        }
        for change in self.unburied_changes() {
            match change {
                Change::Made(_) => {}
                Change::Spent(coin) => {
                    let made_for = coin.fee_output.map(|output| output.made_for);
                    made_for.into_iter().chain([coin.address]).for_each(|it| add(it, Sats::ZERO));
                }
                Change::SpentBare(address, _) => add(*address, Sats::ZERO),
            }
        }
        // A skipped address may have no coin, and a shallow reorg can bring it back among the newest.
        let buried = self.baton_at_depth(BURIED_DEPTH as usize).map_or(0, |baton| self.place_of(baton));
        let ended = self.unburied_changes().filter_map(|change| match change {
            Change::Spent(coin) if coin.is_connector => Some(self.addresses.place(coin.address) as usize),
            _ => None,
        });
        let newest = *self.newest_places_up_to(buried).start();
        let oldest = self.connected_places().chain(ended).fold(newest, usize::min);
        let seated = (oldest..newest).filter(|&place| !self.addresses.has_lapsed_at(place as u32));
        for place in seated.chain(newest..self.place_of(self.baton())) {
            at_risk.entry(place).or_default();
        }
        at_risk
    }

    /// The addresses, by their places, whose depositors may still be waiting to reclaim, each with the height at which that ends.
    ///
    /// The devices can keep any deposit from being forwarded, and the books cannot see that they did.
    pub fn awaiting_reclaims(&self) -> impl Iterator<Item = (usize, BasaltHeight)> {
        let ends =
            self.stopped_forwarding.iter().map(|&(place, at)| (place as usize, at.plus(GUARD_KEYS_BLOCKS)));
        ends.filter(|&(_, end)| end > self.summary.height)
    }

    /// The place of the oldest address that forwards or awaits reclaims. No later one is safe to forget.
    ///
    /// That covers a skipped address too, which may have taken deposits before a reorg undid the handover to it.
    pub fn oldest_guarded(&self) -> usize {
        let stopped = self.awaiting_reclaims().map(|(place, _)| place);
        self.connected_places().chain(stopped).fold(self.place_of(self.baton()), usize::min)
    }

    /// The addresses that the baton has named, oldest first. Honest signers name each elected set's, in order.
    pub fn addresses(&self) -> impl Iterator<Item = Address> {
        self.addresses.iter()
    }

    /// How many those are.
    pub fn named(&self) -> usize {
        self.addresses.len() as usize
    }

    /// The holdings that a payout can have swept if it sends the baton `to` that address. A sweep never goes back to an older set.
    pub fn holdings_before(&self, to: Address) -> impl Iterator<Item = (Address, &Holding)> {
        let end = self.addresses.place(to);
        self.holdings().filter(move |&(address, _)| self.addresses.place(address) < end)
    }

    /// Whether `address` is among them.
    pub fn has_named(&self, address: Address) -> bool {
        self.addresses.contains(address)
    }

    /// Whether the handover that named `address` knew of no seal that seated its set.
    pub fn has_lapsed(&self, address: Address) -> bool {
        self.addresses.has_lapsed(address)
    }

    /// The place of `address` among [`addresses`](Self::addresses). One that is not there yet comes after all that are.
    pub fn place(&self, address: Address) -> usize {
        self.addresses.place(address) as usize
    }

    /// The place of a baton's address among [`addresses`](Self::addresses).
    pub fn place_of(&self, baton: &Baton) -> usize {
        self.addresses.place(baton.address) as usize
    }

    /// Whether the baton has named `address` at `place`.
    pub fn has_at(&self, place: usize, address: Address) -> bool {
        self.addresses.place(address) as usize == place
    }

    /// Whether the baton has named an address at `place`, and it is not `address`.
    pub fn has_other_at(&self, place: usize, address: Address) -> bool {
        place < self.addresses.len() as usize && self.addresses.place(address) as usize != place
    }

    /// The places of those that hold coins.
    pub fn places_with_coins(&self) -> impl Iterator<Item = usize> {
        self.holdings().map(|(address, _)| self.addresses.place(address) as usize)
    }

    /// The places of those that forward without a connector, since the baton has skipped them.
    pub fn places_for_joint_forwards(&self) -> impl Iterator<Item = usize> {
        let (connected, newest) = (BTreeSet::from_iter(self.connected_places()), self.newest_places());
        let oldest = connected.iter().copied().fold(*newest.start(), usize::min);
        (oldest..*newest.end()).filter(move |place| !connected.contains(place) && self.may_forward_at(*place))
    }

    /// The places of the newest addresses. Each is forwarded, by a joint forward if it has no connector.
    ///
    /// That goes for a skipped address too. It may have been given out before a reorg undid the handover to it.
    fn newest_places(&self) -> RangeInclusive<usize> {
        self.newest_places_up_to(self.place_of(self.baton()))
    }

    fn newest_places_up_to(&self, home: usize) -> RangeInclusive<usize> {
        self.addresses.oldest_to_forward(0..=home as u32).unwrap_or(0) as usize..=home
    }

    /// Whether payments to the deposit addresses of the set at `address` are forwarded.
    pub fn forwards(&self, address: Address) -> bool {
        let place = self.addresses.place(address) as usize;
        self.is_recent(address) || (place < self.place_of(self.baton()) && self.may_forward_at(place))
    }

    fn connected_places(&self) -> impl Iterator<Item = usize> {
        let connected = self.holdings().filter(|(_, holding)| holding.has_connector());
        connected.map(|(address, _)| self.addresses.place(address) as usize)
    }

    /// Whether `address` has a connector or is among the newest.
    fn is_recent(&self, address: Address) -> bool {
        self.at(address).has_connector()
            || self.newest_places().contains(&(self.addresses.place(address) as usize))
    }

    /// The coins of which a forward that pays `address` must spend one: its connectors, and then any spares.
    pub fn connectors_for(&self, address: Address) -> Vec<OutPoint> {
        self.at(address).connectors.iter().copied().chain(self.spare_connectors(address)).collect()
    }

    /// Whether the books would read the payments that a forward names, if it spent `connector` first.
    pub fn names_payments(&self, connector: &OutPoint) -> bool {
        self.coins.special().get(connector).is_some_and(|coin| coin.names_payments)
    }

    /// The same as [`forwards`](Self::forwards) for the address at `place`, or whether the baton has yet to reach it.
    ///
    /// A set that took office forwards for as long as any older one does. A late handover would otherwise end that before it began.
    pub fn may_forward_at(&self, place: usize) -> bool {
        let is_seated = || !self.addresses.has_lapsed_at(place as u32);
        place >= *self.newest_places().start()
            || self.connected_places().any(|it| it == place || (it < place && is_seated()))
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

    /// See [`chain::Peg::is_vault`].
    pub fn is_among_first(&self, sets: usize, address: Address) -> Option<bool> {
        (self.named() >= sets).then(|| (self.addresses.place(address) as usize) < sets)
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

/// How much of the fee outputs among `spent` is back in the reserve. Only what reaches the baton's address unclaimed counts, or an old
/// address's keys could take fee outputs without using up the daily limit.
fn change(spent: &[Coin], made: &[Coin], home: Address) -> Sats {
    let arrived = made.iter().filter(|coin| coin.address == home).map(Coin::unclaimed).sum();
    let lost = spent.iter().map(Coin::unclaimed).sum::<Sats>().saturating_sub(arrived);
    total(spent.iter().filter(|coin| coin.fee_output.is_some())).saturating_sub(lost)
}

/// Connects the transactions of one block.
struct BlockConnector<'a> {
    books: &'a mut Books,
    undo: Undo,
    entries: Entries,
    outlay: Outlay,
    /// What sweeps have not needed of their fee outputs.
    change: Sats,
}

impl BlockConnector<'_> {
    /// The outputs of the coinbase that this block makes mature meet the baton, if they have been waiting beside it.
    fn release_coinbase(&mut self) {
        let Books { coinbases, coins, summary, .. } = &*self.books;
        let Some(txid) = coinbases.maturing_at(summary.height) else { return };
        let outputs = coins.special().range(OutPoint::new(txid, 0)..=OutPoint::new(txid, u32::MAX));
        let waiting =
            outputs.filter(|(_, coin)| coin.address == summary.baton.address && !coin.is_ordinary());
        self.make_again(waiting.map(|(&outpoint, _)| outpoint).collect());
    }

    /// Starts to follow the addresses of `rescan`, with the coins that it found there.
    fn adopt(&mut self, rescan: &Rescan) {
        rescan.coins.sorted().into_iter().for_each(|coin| self.make_deposit(coin));
        rescan.addresses.iter().for_each(|it| self.books.addresses.push(it, rescan.addresses.has_lapsed(it)));
        self.entries.named.extend(rescan.addresses.iter());
        self.entries.thefts.extend(rescan.theft);
    }

    fn connect_tx(&mut self, tx: &BasaltTx) -> Result<(), Alarm> {
        let is_payout = tx.inputs.contains(&self.books.summary.baton.outpoint);
        let reserve = is_payout.then(|| self.books.balance(Sats::ZERO).reserve);
        let spent: Vec<Coin> = tx.inputs.iter().filter_map(|input| self.books.coins.remove(input)).collect();
        spent.iter().for_each(|coin| self.undo.spend(coin));
        let from = self.books.summary.baton.address;
        let first_fee_output =
            reserve.map_or(Ok(usize::MAX), |reserve| self.connect_payout(tx, &spent, reserve))?;
        // The fee is the one that stood before this block, so that a miner cannot choose it by the order of transactions.
        let deposit_fee = self.undo.summary.baton.prices.deposit_fee;
        let made = flow::coins_made(tx, &spent, &self.books.addresses, deposit_fee, self.entries.rules);

        let Summary { baton, height, .. } = self.books.summary;
        let moves_dust = is_payout && self.books.summary.dust.connect_payout(height, baton.address != from);
        self.change += change(&spent, &made, baton.address);
        // A payout spends only coins whose deposits are credited, and any claim that it spent would be lost.
        let lost_claims = spent.iter().map(Coin::claimed).sum();
        let stolen = if is_payout {
            lost_claims
        } else {
            flow::stolen(tx, &spent, &made, &self.books.addresses, baton.address)
        };
        self.entries.thefts.extend((stolen > Sats::ZERO).then_some((tx.txid, stolen)));
        if stolen > Sats::ZERO {
            let name = |claim: &Claim| (claim.origin(), claim.account);
            let kept = BTreeSet::from_iter(made.iter().flat_map(|coin| &coin.claims).map(name));
            let lost = spent.iter().flat_map(|coin| &coin.claims).filter(|it| !kept.contains(&name(it)));
            self.entries.lost.extend(lost.map(|&claim| (tx.txid, claim)));
        }
        self.entries.batons.extend(is_payout.then_some(baton));
        let is_forward = !is_payout && !spent.is_empty() && tx.outputs.len() > 1;
        self.entries.forwards.extend(is_forward.then_some(tx.txid));
        let continued = flow::naming_connector(tx, &spent).filter(|_| is_forward).map(|it| it.address);
        for mut coin in made.into_iter().filter(|coin| coin.outpoint != baton.outpoint) {
            let follows_payments = coin.outpoint.vout as usize >= first_fee_output;
            // A payout's own posting counts for its connectors, since it may also be the handover to the first set that needs them.
            coin.names_payments = coin.amount == CONNECTOR
                && ((follows_payments && self.books.rules().names_payments())
                    || (coin.outpoint.vout == 1 && continued == Some(coin.address)));
            let was_connector = |it: &Coin| it.is_connector && it.address == coin.address;
            let is_next_connector = coin.amount == CONNECTOR && spent.iter().any(was_connector);
            if follows_payments && coin.amount != CONNECTOR {
                let fee_output = Some(FeeOutput { height, made_for: baton.address, moves_dust });
                self.make(Coin { fee_output, surplus: Sats::ZERO, ..coin });
            } else if follows_payments || is_next_connector {
                self.make_connector(coin);
            } else if spent.is_empty() || is_forward {
                self.make_deposit(coin);
            } else {
                self.make(coin);
            }
        }
        Ok(())
    }

    /// Takes a coin that is new to the vault.
    fn make_deposit(&mut self, mut coin: Coin) {
        for claim in &mut coin.claims {
            if self.entries.rules.dates_credits() || claim.payment.is_some() {
                claim.arrived_at = Some(self.books.summary.height);
            }
        }
        self.entries.deposits.push(coin.clone());
        self.make(coin);
    }

    /// No address gets more than its number, and only the [newest](Addresses::oldest_to_forward) keep theirs.
    ///
    /// The number rises with the payout that posts the rules, and not with its block. Every later connector descends from that payout,
    /// so no reorg can turn one into dust.
    fn make_connector(&mut self, coin: Coin) {
        let most = connectors_of_a_set(self.books.rules());
        let is_connector = self.books.at(coin.address).connectors.len() < most;
        let surplus = if is_connector { Sats::ZERO } else { coin.surplus };
        self.make(Coin { is_connector, surplus, ..coin });
        let connected = self.books.holdings().filter(|(_, holding)| holding.has_connector());
        let connected =
            BTreeMap::from_iter(connected.map(|(address, _)| (self.books.addresses.place(address), address)));
        let oldest_kept = self.books.addresses.oldest_to_forward(connected.keys().copied()).unwrap_or(0);
        for (&place, &address) in connected.range(..oldest_kept) {
            self.books.stopped_forwarding.push((place, self.books.summary.height));
            for connector in self.books.at(address).connectors.clone() {
                let Some(connector) = self.books.coins.remove(&connector) else { continue };
                self.undo.spend(&connector);
                self.make(Coin { is_connector: false, ..connector });
            }
        }
    }

    /// Counts what a payout takes from the `reserve`, and lists it if that is more than a signer's budget can have been.
    fn charge(&mut self, payout: Txid, outlay: Outlay, reserve: Sats) {
        self.outlay.miner_fees += outlay.miner_fees;
        self.outlay.fee_outputs += outlay.fee_outputs;
        self.outlay.user_fees += outlay.user_fees;
        let (limit, half) = (&self.books.summary.limit, Sats(reserve.0 / 2));
        let listed = |excess| (excess > Sats::ZERO).then_some((payout, excess));
        self.entries.thefts.extend(listed(limit.beyond_capacity(outlay)));
        let excess = limit.beyond_what_is_left(self.outlay).max(outlay.beyond(half, half));
        self.entries.over_budget.extend(listed(excess));
    }

    /// Returns the index after that of its last payment. `reserve` is the one that stood before it.
    fn connect_payout(&mut self, tx: &BasaltTx, spent: &[Coin], reserve: Sats) -> Result<usize, Alarm> {
        let summary = &mut self.books.summary;
        let parent = summary.baton;
        summary.baton = parent.pass(tx).ok_or(Alarm::BatonLost(tx.txid))?;
        summary.baton_height = summary.height;
        let commitment = Commitment::of(tx);
        if let Some(rules) = commitment.as_ref().and_then(|it| it.rules) {
            // Books that read on by older rules would be wrong, and an upgrade would not mend them.
            if !Rules::NEWEST.includes(rules) {
                return Err(Alarm::UnknownRules(rules));
            }
            self.books.postings.post(rules, summary.height);
        }
        if let Some(posted) = commitment.and_then(|it| it.daily_fee_limit) {
            summary.limit = summary.limit.under(posted);
        }
        let Baton { paid, address, .. } = summary.baton;
        let first_fee_output = FIRST_PAYMENT as usize + paid.since(parent.paid) as usize;
        let (mut fee_outputs, user_fees) = (Sats::ZERO, summary.baton.fees.saturating_sub(parent.fees));
        let (mut fetched, consolidates) =
            (BTreeSet::new(), self.books.postings.rules_at(summary.height.plus(1)).consolidates());
        for output in tx.outputs.iter().skip(first_fee_output) {
            match Address::of(&output.script_pubkey) {
                Some(to) if self.books.addresses.contains(to) && output.value == CONNECTOR.into() => {}
                Some(to) if to == address && consolidates => fee_outputs += output.value.into(),
                Some(to) if to != address && self.books.addresses.contains(to) => {
                    fee_outputs += output.value.into();
                    fetched.extend(is_marked(output.value.into()).then_some(to));
                }
                _ => return Err(Alarm::BatonLost(tx.txid)),
            }
        }
        let value_from = |first| tx.outputs.iter().skip(first).map(|it| Sats::from(it.value)).sum::<Sats>();
        let payments = value_from(FIRST_PAYMENT as usize).saturating_sub(value_from(first_fee_output));
        summary.paid_out += payments + user_fees;
        let miner_fees = (parent.amount + total(spent)).saturating_sub(value_from(0));
        if paid > parent.paid {
            let mined_at = Some(summary.height);
            self.entries.payouts.push(PayoutRecord {
                txid: tx.txid,
                first: parent.paid,
                end: paid,
                mined_at,
            });
        }
        self.charge(tx.txid, Outlay { miner_fees, fee_outputs, user_fees }, reserve);
        // Without its witness it would prove nothing, and could take the place of a peer's that does.
        if tx.time_locked && !tx.first_witness.is_empty() {
            let coins = spent.iter().map(|&Coin { outpoint, amount, .. }| Input { outpoint, amount });
            let inputs = [Input { outpoint: parent.outpoint, amount: parent.amount }]
                .into_iter()
                .chain(coins)
                .collect();
            let (outputs, witness) = (tx.outputs.clone(), tx.first_witness.clone());
            let (from, buried_by) = (parent.address, self.books.summary.block);
            self.entries.settlements.push(Settlement { from, inputs, outputs, witness, buried_by });
        }
        fetched.retain(|&it| self.books.may_fetch_from(it));
        let Books { addresses, fetches, summary, .. } = &mut *self.books;
        fetches.extend(fetched.into_iter().map(|it| (addresses.place(it), summary.height)));
        if address != parent.address {
            self.arrive(address);
        }
        Ok(first_fee_output)
    }

    /// The baton has come to a new address, where payments may have got ahead of it.
    fn arrive(&mut self, address: Address) {
        self.make_again(self.books.at(address).largest_first().map(|(coin, _)| coin).collect());
    }

    fn make_again(&mut self, outpoints: Vec<OutPoint>) {
        let coins: Vec<_> = outpoints.iter().filter_map(|coin| self.books.coins.remove(coin)).collect();
        coins.iter().for_each(|coin| self.undo.spend(coin));
        coins.into_iter().for_each(|coin| self.make(coin));
    }

    fn make(&mut self, mut coin: Coin) {
        let must_mature = self.books.must_mature(&coin, self.entries.rules);
        let summary = &mut self.books.summary;
        if coin.address == summary.baton.address && !must_mature {
            coin.surplus = Sats::ZERO;
            for Claim { deposit, account, amount, arrived_at, payment } in std::mem::take(&mut coin.claims) {
                let (number, basalt_height, basalt_block) = (summary.credits, summary.height, summary.block);
                let previous = summary.last_credit;
                let credit = Credit {
                    number,
                    previous,
                    account,
                    amount,
                    deposit,
                    basalt_height,
                    basalt_block,
                    arrived_at,
                    payment,
                };
                summary.last_credit = credit.digest();
                self.entries.credits.push(credit);
                summary.credits += 1;
                summary.paid_in += amount;
            }
        }
        self.undo.changes.push(Change::Made(coin.outpoint));
        self.books.coins.insert(coin);
    }
}
