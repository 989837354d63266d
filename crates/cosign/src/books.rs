//! The vault's books: what follows from genesis and Basalt's blocks, and from nothing else.
//!
//! The books need no Larkspur block. They learn the vault's addresses by following the baton, so every node
//! that reads the same Basalt chain has the same coins and the same log of credits, whenever it reads it.
//!
//! **A deposit is credited when its coin and the baton stand at the same address.** One made to the baton's
//! address is credited at once. One made anywhere else is only a claim that travels with its coin, through
//! sweeps, until they meet. If it were credited sooner, whoever controls a retired address could deposit there,
//! withdraw from the live vault, take the deposit back, and repeat.

use std::collections::VecDeque;

use bitcoin::OutPoint;
use borsh::{BorshDeserialize, BorshSerialize};
use chain::{Credit, Genesis, codec};
use vault::{BasaltHeight, Sats, Vault};

use crate::basalt::{BasaltBlock, BasaltTx};
use crate::baton::{Baton, FIRST_PAYMENT};
use crate::coins::{Address, Claim, Coin, Coins, Holding};
use crate::status::{Alarm, Balance, PayoutRecord};

/// How many blocks can be taken back. After a deeper reorg the books are read again from the start.
const UNDO_DEPTH: usize = 24;

/// A reorg can leave a plain payment at an address of the vault that the baton has not reached, or has skipped. With no
/// memo it looks like any stranger's, so this many of the newest Taproot outputs are followed just in case.
const MAX_STRAYS: usize = 16_384;

/// The vault as it stands after some Basalt block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Books {
    page: Page,
    /// Every coin at an address in `homes`, coins elsewhere that came from a deposit or a sweep, and the newest
    /// strays. The baton is not among them.
    coins: Coins,
    /// The addresses that the baton has had, oldest first.
    homes: Vec<Address>,
    /// Oldest first.
    undo: VecDeque<Undo>,
}

/// The part of the books that is small enough to copy for each block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Page {
    height: BasaltHeight,
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
    block: bitcoin::BlockHash,
    baton: Baton,
    credits: u64,
    /// What Larkspur started with, plus all credits, less the withdrawals that are paid and their fees.
    owed: Sats,
    /// What sweeping coins worth less than their inputs has cost since the last handover.
    dust_loss: Sats,
}

/// How to take one block back.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Undo {
    page: Page,
    homes: u32,
    changes: Vec<Change>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Change {
    Made(#[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")] OutPoint),
    Spent(Coin),
}

/// What one block added to the two logs.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Entries {
    /// Deposits that Larkspur may credit once the block is buried.
    pub credits: Vec<Credit>,
    /// Payouts that paid at least one withdrawal.
    pub payouts: Vec<PayoutRecord>,
}

impl Books {
    /// Opens the books with the block that genesis names. What it pays to the vault is the opening balance.
    pub fn open(genesis: &Genesis, block: &BasaltBlock) -> Result<Self, Alarm> {
        let start = &genesis.basalt;
        let outputs = || block.transactions.iter().flat_map(outputs_of);
        let baton = outputs()
            .find(|(outpoint, _)| *outpoint == start.baton && block.hash == start.block)
            .and_then(|(outpoint, output)| Baton::first(outpoint, output, genesis.header().id()))
            .ok_or(Alarm::WrongBasalt)?;
        let mut coins = Coins::default();
        for (outpoint, output) in outputs() {
            if outpoint != baton.outpoint && Address::of(&output.script_pubkey) == Some(baton.address) {
                coins.insert(Coin {
                    outpoint,
                    address: baton.address,
                    amount: output.value.into(),
                    claims: vec![],
                    stray_since: None,
                });
            }
        }
        let page = Page {
            height: start.height,
            block: block.hash,
            baton,
            credits: 0,
            owed: genesis.supply(),
            dust_loss: Sats::ZERO,
        };
        Ok(Self { page, coins, homes: vec![baton.address], undo: VecDeque::new() })
    }

    /// Enters the next block, which must be a child of [`block`](Self::block). An error changes nothing.
    pub fn enter(&mut self, genesis: &Genesis, block: &BasaltBlock) -> Result<Entries, Alarm> {
        let undo = Undo { page: self.page, homes: self.homes.len() as u32, changes: Vec::new() };
        self.page.height = self.page.height.plus(1);
        self.page.block = block.hash;
        let mut clerk = Clerk { books: self, genesis, undo, entries: Entries::default() };
        let outcome = block.transactions.iter().try_for_each(|tx| clerk.enter(tx));
        while let Some(oldest) = clerk.books.coins.stray_beyond(MAX_STRAYS) {
            clerk.spend(&oldest);
        }
        let Clerk { undo, entries, .. } = clerk;
        self.undo.push_back(undo);
        if outcome.is_err() {
            self.take_back();
        } else if self.undo.len() > UNDO_DEPTH {
            self.undo.pop_front();
        }
        outcome.map(|()| entries)
    }

    /// Takes the newest block back, unless the books no longer remember how.
    pub(crate) fn take_back(&mut self) -> bool {
        let Some(undo) = self.undo.pop_back() else { return false };
        for change in undo.changes.into_iter().rev() {
            match change {
                Change::Made(outpoint) => drop(self.coins.remove(&outpoint)),
                Change::Spent(coin) => self.coins.insert(coin),
            }
        }
        self.homes.truncate(undo.homes as usize);
        self.page = undo.page;
        true
    }

    /// The height of the newest block entered.
    pub fn height(&self) -> BasaltHeight {
        self.page.height
    }

    /// The hash of the newest block entered.
    pub fn block(&self) -> bitcoin::BlockHash {
        self.page.block
    }

    /// The newest mined baton.
    pub fn baton(&self) -> &Baton {
        &self.page.baton
    }

    /// The baton as of the block with `depth` confirmations.
    pub(crate) fn baton_at_depth(&self, depth: usize) -> Option<&Baton> {
        let older = self.undo.iter().rev().map(|undo| &undo.page);
        std::iter::once(&self.page).chain(older).nth(depth.checked_sub(1)?).map(|page| &page.baton)
    }

    /// The length of the log of credits, buried or not.
    pub fn credits(&self) -> u64 {
        self.page.credits
    }

    /// The balance sheet. Only coins at the addresses of `offices`, the sets that have been in office, count.
    pub fn balance<'a>(&self, offices: impl IntoIterator<Item = &'a Vault>) -> Balance {
        let (mut held, mut uncredited) = (self.page.baton.amount, Sats::ZERO);
        for holding in offices.into_iter().map(|vault| self.at(vault.into())) {
            held += holding.value;
            uncredited += holding.claimed;
        }
        let spoken_for = self.page.owed + uncredited;
        Balance {
            held,
            owed: self.page.owed,
            uncredited,
            reserve: held.saturating_sub(spoken_for),
            shortfall: spoken_for.saturating_sub(held),
        }
    }

    pub(crate) fn dust_loss(&self) -> Sats {
        self.page.dust_loss
    }

    pub(crate) fn coin(&self, outpoint: &OutPoint) -> Option<&Coin> {
        self.coins.get(outpoint)
    }

    pub(crate) fn at(&self, address: Address) -> &Holding {
        self.coins.at(address)
    }
}

fn outputs_of(tx: &BasaltTx) -> impl Iterator<Item = (OutPoint, &bitcoin::TxOut)> {
    (0..).map(|index| OutPoint::new(tx.txid, index)).zip(&tx.outputs)
}

/// Enters the transactions of one block.
struct Clerk<'a> {
    books: &'a mut Books,
    genesis: &'a Genesis,
    undo: Undo,
    entries: Entries,
}

impl Clerk<'_> {
    fn enter(&mut self, tx: &BasaltTx) -> Result<(), Alarm> {
        let spent: Vec<Coin> = tx.inputs.iter().filter_map(|input| self.spend(input)).collect();
        if tx.inputs.contains(&self.books.page.baton.outpoint) {
            self.enter_payout(tx)?;
        } else if !spent.is_empty() && tx.outputs.len() == 1 {
            self.enter_sweep(tx, &spent);
        } else {
            self.enter_payments(tx, 0);
        }
        Ok(())
    }

    fn enter_payout(&mut self, tx: &BasaltTx) -> Result<(), Alarm> {
        let page = &mut self.books.page;
        let parent = page.baton;
        page.baton = parent.pass(tx).ok_or(Alarm::BatonLost(tx.txid))?;
        let Baton { paid, address, .. } = page.baton;
        let payments = tx.outputs.iter().skip(FIRST_PAYMENT as usize);
        let debt =
            payments.map(|payment| Sats::from(payment.value) + self.genesis.params.withdrawal_fee).sum();
        page.owed = page.owed.saturating_sub(debt);
        if paid > parent.paid {
            let mined_at = Some(page.height);
            self.entries.payouts.push(PayoutRecord {
                txid: tx.txid,
                first: parent.paid,
                end: paid,
                mined_at,
            });
        }
        if address != parent.address {
            self.arrive(address);
        }
        self.enter_payments(tx, FIRST_PAYMENT as usize);
        Ok(())
    }

    /// The baton has come to a new address, where a reorg may have let payments and sweeps get ahead of it.
    fn arrive(&mut self, address: Address) {
        self.books.homes.push(address);
        self.books.page.dust_loss = Sats::ZERO;
        let waiting: Vec<_> = self.books.at(address).largest_first().collect();
        for (outpoint, _) in waiting {
            if let Some(coin) = self.spend(&outpoint) {
                self.make(coin);
            }
        }
    }

    /// Claims follow their coins into the one output, but never for more than arrives there. Otherwise a Basalt
    /// miner could be credited for a deposit that came back to it as the fee. All claims shrink alike, so that
    /// the smallest deposit does not pay for the whole sweep.
    fn enter_sweep(&mut self, tx: &BasaltTx, spent: &[Coin]) {
        let Some((outpoint, output)) = outputs_of(tx).next() else { return };
        let Some(address) = Address::of(&output.script_pubkey) else { return };
        let amount = Sats::from(output.value);
        let claimed: Sats = spent.iter().flat_map(|coin| &coin.claims).map(|claim| claim.amount).sum();
        let claims = spent.iter().flat_map(|coin| &coin.claims).filter_map(|&claim| {
            let share = (u128::from(claim.amount.0) * u128::from(amount.0)).checked_div(claimed.0.into())?;
            let amount = claim.amount.min(Sats(u64::try_from(share).ok()?));
            (amount > Sats::ZERO).then_some(Claim { amount, ..claim })
        });
        let stray_since =
            spent.iter().all(|coin| coin.stray_since.is_some()).then_some(self.books.page.height);
        self.make(Coin { outpoint, address, amount, claims: claims.collect(), stray_since });

        let fee = spent.iter().map(|coin| coin.amount).sum::<Sats>().saturating_sub(amount);
        let fee_each = Sats(fee.0 / tx.inputs.len() as u64);
        let ours = spent.iter().filter(|coin| self.books.homes.contains(&coin.address));
        self.books.page.dust_loss += ours.map(|coin| fee_each.saturating_sub(coin.amount)).sum();
    }

    /// Deposits, which the output after them names an account for, and plain payments to the vault.
    fn enter_payments(&mut self, tx: &BasaltTx, first: usize) {
        for (index, (outpoint, output)) in outputs_of(tx).enumerate().skip(first) {
            let Some(address) = Address::of(&output.script_pubkey) else { continue };
            let amount = Sats::from(output.value);
            let account = tx.outputs.get(index + 1).and_then(|memo| chain::memo_account(&memo.script_pubkey));
            let credit = amount.saturating_sub(self.genesis.params.deposit_fee);
            let claim = account.map(|account| Claim { deposit: outpoint, account, amount: credit });
            // A payout's own payments are no strays: they are many, and meant for someone else.
            if claim.is_some() || first == 0 || self.books.homes.contains(&address) {
                let stray_since = claim.is_none().then_some(self.books.page.height);
                let claims = claim.into_iter().filter(|claim| claim.amount > Sats::ZERO).collect();
                self.make(Coin { outpoint, address, amount, claims, stray_since });
            }
        }
    }

    fn make(&mut self, mut coin: Coin) {
        coin.stray_since.take_if(|_| self.books.homes.contains(&coin.address));
        let page = &mut self.books.page;
        if coin.address == page.baton.address {
            for Claim { deposit, account, amount } in std::mem::take(&mut coin.claims) {
                let (number, basalt_height, basalt_block) = (page.credits, page.height, page.block);
                self.entries.credits.push(Credit {
                    number,
                    account,
                    amount,
                    deposit,
                    basalt_height,
                    basalt_block,
                });
                page.credits += 1;
                page.owed += amount;
            }
        }
        self.undo.changes.push(Change::Made(coin.outpoint));
        self.books.coins.insert(coin);
    }

    fn spend(&mut self, outpoint: &OutPoint) -> Option<Coin> {
        let coin = self.books.coins.remove(outpoint)?;
        self.undo.changes.push(Change::Spent(coin.clone()));
        Some(coin)
    }
}
