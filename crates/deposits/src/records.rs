//! What became of each deposit, by the transaction that made it.
//!
//! Nothing here is ever undone. Each row names the Basalt block that it was read from, and counts only while that block is on the
//! best chain, or if Larkspur has sealed its credit. Reading a block twice, as happens after a restart, writes the same rows.

use std::cell::RefCell;
use std::collections::BTreeMap;

use bitcoin::hashes::Hash;
use bitcoin::{BlockHash, OutPoint, Txid};
use books::basalt::{BasaltBlock, BasaltTx};
use books::coins::{Claim, Coin};
use books::follower::Follower;
use books::ledger::{Books, Entries};
use borsh::{BorshDeserialize, BorshSerialize};
use chain::{Credit, Memo, Rules, Sighted, Sighting};
use policy::tx::deposit::Deposit;
use policy::view::announcement::Announcement;
use primitives::{BasaltHeight, Height, Key, Sats, codec};
use store::{SharedStore, Store, Table};

use super::branches::Branches;
use super::claims::Claims;
use super::shares::{Recent, Shares};

/// The hash of each block. It is read for every payment, so it is kept apart from the list below, which grows with the block's payments.
const HASHES: Table<u64, [u8; 32]> = Table::new("deposits/hashes");
/// The transactions whose deposits each block changed.
const CHANGED: Table<u64, Vec<[u8; 32]>> = Table::new("deposits/changed");
pub const PAYMENTS: Table<OutputKey, Payment> = Table::new("deposits/payments");
/// By output, account and the transaction that brought it to the vault. After a reorg, another forward may have done that again.
const ARRIVALS: Table<ArrivalKey, Arrival> = Table::new("deposits/arrivals");
/// The number of the credit of each vault output and account.
const CREDIT_NUMBERS: Table<PartKey, u64> = Table::new("deposits/credit-numbers");
/// The theft of an account's part of a vault output that waited for its sweep, by that and the block.
const LOST: Table<(PartKey, [u8; 32]), Spending> = Table::new("deposits/lost");
/// The outputs that have paid each account, at the [`position`] of each block that changed them. A read returns only the value, so it repeats the key.
const BY_ACCOUNT: Table<AccountKey, AccountKey> = Table::new("deposits/by-account");

pub(super) type OutputKey = ([u8; 32], u64);
/// An account's part of a vault output.
type PartKey = (OutputKey, [u8; 32]);
type ArrivalKey = (OutputKey, ([u8; 32], [u8; 32]));
type AccountKey = ([u8; 32], (u64, OutputKey));

/// Several times the outputs of a standard transaction, and the accounts that its memos can name.
const MOST_ROWS: usize = 16_384;

/// How many bits of a [`position`] order the outputs of one block. The rest is the height, and the whole fits a JSON number.
pub(crate) const ORDER_BITS: u32 = 28;

/// A place in an account's list, which is the same at every node. Two outputs of one block seldom share one.
fn position(height: BasaltHeight, outpoint: OutPoint) -> u64 {
    let [a, b, c, d, ..] = outpoint.txid.to_byte_array();
    let order = u32::from_le_bytes([a, b, c, d]).wrapping_add(outpoint.vout) % (1 << ORDER_BITS);
    u64::from(height.0) << ORDER_BITS | u64::from(order)
}

/// A row of an account's list.
#[derive(Clone, Copy)]
pub struct Listed {
    pub(crate) position: u64,
    pub(crate) outpoint: OutPoint,
}

impl Listed {
    pub fn height(&self) -> BasaltHeight {
        BasaltHeight((self.position >> ORDER_BITS) as u32)
    }
}

pub(super) fn output_key(outpoint: OutPoint) -> OutputKey {
    (outpoint.txid.to_byte_array(), outpoint.vout.into())
}

/// The block that a row was read from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Source {
    pub height: BasaltHeight,
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
    pub block: BlockHash,
}

/// A payment to a deposit address that this node watches, or that it was told of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Payment {
    pub announcement: Announcement,
    pub mined: Source,
    pub spent: Option<Spending>,
}

impl Payment {
    /// The sighting of its being paid.
    pub fn sighting(&self) -> Sighting {
        let Announcement { epoch, deposit: Deposit { outpoint, amount, account, max_fee, customer } } =
            self.announcement;
        let (height, event) = (self.mined.height, Sighted::Paid);
        Sighting { height, event, outpoint, amount, epoch, account, max_fee, customer }
    }

    pub fn sighting_of(&self, spending: Spending) -> Sighting {
        Sighting { height: spending.mined.height, event: Sighted::Spent, ..self.sighting() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Spending {
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
    pub(crate) by: Txid,
    pub mined: Source,
}

/// Money that has reached an address of the vault, directly or in a forward.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Arrival {
    /// The output that the depositor made.
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
    pub(crate) deposit: OutPoint,
    /// The output that holds it in the vault.
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
    pub(crate) output: OutPoint,
    pub(crate) account: Option<Key>,
    /// What was paid for that account. A forward does not show it.
    pub(crate) paid: Option<Sats>,
    pub(crate) credited: Result<Sats, Uncredited>,
    /// What the account's earlier payments in the same forward bring to the credit that they share.
    pub(crate) ahead: Sats,
    pub mined: Source,
}

impl Arrival {
    /// The `share` of a `coin` that a depositor has paid to the vault's own address.
    fn direct(
        coin: &Coin,
        mined: Source,
        account: Option<Key>,
        share: Sats,
        credited: Result<Sats, Uncredited>,
    ) -> Self {
        // Anyone can write any amount in a memo.
        let paid = Some(share.min(coin.amount));
        Self {
            deposit: coin.outpoint,
            output: coin.outpoint,
            account,
            paid,
            credited,
            ahead: Sats::ZERO,
            mined,
        }
    }

    /// Whether it has a memo, and waits to be [filled in](Records::fill_in_paid).
    pub(crate) fn lacks_paid(&self) -> bool {
        self.deposit == self.output && self.paid.is_none()
    }

    fn credited_account(&self) -> Option<Key> {
        self.account.filter(|_| self.credited.is_ok())
    }

    fn key(&self) -> ArrivalKey {
        let account = self.account.map_or([0; 32], |it| it.0);
        (output_key(self.deposit), (account, self.output.txid.to_byte_array()))
    }
}

/// Why a payment to the vault credits nobody, and joins the reserve.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Uncredited {
    /// No memo names an account for it.
    NoMemo,
    /// Its memo names more than it holds.
    MemoTooLarge,
    /// The deposit fee took all of it.
    BelowFee,
}

pub struct Records {
    store: SharedStore,
    recent: RefCell<Recent>,
    branches: RefCell<Branches>,
}

impl Records {
    pub(crate) fn new(store: SharedStore) -> Self {
        Self { store, recent: RefCell::default(), branches: RefCell::default() }
    }

    /// The block at `height` on the best chain.
    pub fn source_at(&self, books: &Books, height: BasaltHeight) -> Option<Source> {
        let hash = HASHES.get(&*self.store, &height.0.into()).filter(|_| height <= books.height())?;
        Some(Source { height, block: BlockHash::from_byte_array(hash) })
    }

    /// The block of the best chain that has this many confirmations.
    pub fn source_at_depth(&self, books: &Books, confirmations: u32) -> Option<Source> {
        self.source_at(books, BasaltHeight(books.height().0.saturating_add(1).saturating_sub(confirmations)))
    }

    pub fn is_on_best_chain(&self, books: &Books, source: Source) -> bool {
        self.source_at(books, source.height) == Some(source)
    }

    /// The blocks at `height` that this process has lately read, on any branch.
    pub(crate) fn rivals_at(&self, height: BasaltHeight) -> Vec<Source> {
        self.branches.borrow().at(height)
    }

    /// The undone blocks of the branch that ends at `top`, highest first, if this process has read them all.
    pub(crate) fn undone_up_to(&self, books: &Books, top: Source) -> Option<Vec<Source>> {
        // The records lack the block of genesis.
        let is_best = |it: Source| {
            it.height <= books.height() && self.source_at(books, it.height).is_none_or(|best| best == it)
        };
        self.branches.borrow().undone_up_to(top, is_best)
    }

    /// Whether a row of `deposit` named that block, until a reorg moved it.
    pub(crate) fn has_moved(&self, deposit: OutPoint, from: Source) -> bool {
        self.branches.borrow().has_moved(deposit, from)
    }

    /// Call it before a block's deposits are recorded.
    pub(super) fn begin_block(&self, source: Source, parent: BlockHash) {
        self.branches.borrow_mut().add(source, parent);
    }

    /// Call it before a row of `deposit` is replaced. `former` reads the block that the row names.
    pub(super) fn note_move(&self, deposit: OutPoint, former: impl FnOnce() -> Option<Source>, new: Source) {
        let mut branches = self.branches.borrow_mut();
        if branches.has_forked()
            && let Some(former) = former().filter(|&it| it != new)
        {
            branches.note_move(deposit, former);
        }
    }

    pub(super) fn add_block(&self, source: Source, changed: impl IntoIterator<Item = Txid>) {
        let height = source.height.0.into();
        HASHES.put(&*self.store, &height, &source.block.to_byte_array());
        CHANGED.put(&*self.store, &height, &changed.into_iter().map(Txid::to_byte_array).collect());
    }

    pub(super) fn add_payment(&self, payment: &Payment) {
        let deposit = payment.announcement.deposit;
        self.note_move(deposit.outpoint, || Some(self.payment(deposit.outpoint)?.mined), payment.mined);
        PAYMENTS.put(&*self.store, &output_key(deposit.outpoint), payment);
        note_if_uncredited(&*self.store, deposit.account, deposit.outpoint);
        self.add_to_account(deposit.account, payment.mined.height, deposit.outpoint);
        if let Some(spending) = payment.spent {
            self.add_to_account(deposit.account, spending.mined.height, deposit.outpoint);
        }
    }

    /// Records what `block` has brought to the vault, and returns the depositors' transactions.
    pub(super) fn add_arrivals(&self, mined: Source, block: &BasaltBlock, entries: &Entries) -> Vec<Txid> {
        entries.credits.iter().for_each(|credit| self.add_credit_number(credit));
        let (mut txids, is_read_again) =
            (Vec::new(), HASHES.get(&*self.store, &mined.height.0.into()).is_some());
        let searched = if entries.deposits.is_empty() { &[][..] } else { &block.transactions };
        let by_txid = BTreeMap::from_iter(searched.iter().map(|tx| (tx.txid, tx)));
        for coins in entries.deposits.chunk_by(|a, b| a.outpoint.txid == b.outpoint.txid) {
            let arrivals = match by_txid.get(&coins[0].outpoint.txid) {
                Some(forward) if entries.forwards.contains(&forward.txid) => {
                    let credited = coins.iter().filter(|coin| !coin.claims.is_empty());
                    credited.flat_map(|coin| forwarded(coin.outpoint, forward, mined)).collect()
                }
                Some(tx) => paid_directly(coins, tx, mined, entries.rules),
                None => paid_early(coins, mined, entries.deposit_fee),
            };
            for of_output in arrivals.chunk_by(|a, b| a.output == b.output) {
                let shares = of_output.iter().filter_map(|it| Some((it.credited_account()?, it.deposit)));
                self.recent.borrow_mut().add(of_output[0].output, shares.collect());
            }
            for arrival in arrivals {
                self.add_arrival(
                    &Arrival { paid: self.saved_payment(&arrival).or(arrival.paid), ..arrival },
                    is_read_again,
                );
                txids.push(arrival.deposit.txid);
            }
        }
        self.add_lost(mined, entries);
        txids
    }

    /// Records the deposits that a block's thefts have taken before their sweeps.
    fn add_lost(&self, mined: Source, entries: &Entries) {
        for &(by, Claim { deposit: output, account, .. }) in &entries.lost {
            let key = ((output_key(output), account.0), mined.block.to_byte_array());
            LOST.put(&*self.store, &key, &Spending { by, mined });
            self.shares().of(account, output).for_each(|it| self.add_to_account(account, mined.height, it));
        }
    }

    /// The transaction of the best chain that has taken the part of `output` which was to be credited to `account`.
    pub(crate) fn theft_of(&self, books: &Books, output: OutPoint, account: Key) -> Option<Spending> {
        let mut thefts = LOST.under(&*self.store, (output_key(output), account.0));
        thefts.find(|it| self.is_on_best_chain(books, it.mined))
    }

    /// Records the deposits of an undone `credit` from its transaction, which was `mined` in a stale block.
    pub(super) fn add_undone(&self, credit: &Credit, tx: &BasaltTx, mined: Source) {
        let (output, account) = (credit.deposit, Some(credit.account));
        let value = tx.outputs.get(output.vout as usize).map_or(Sats::ZERO, |it| it.value.into());
        let share = |rules| Memo::of(&tx.outputs, rules).shares(value, true).get(&credit.account).copied();
        // The reorg may have moved the payout that posted the second rules, so the books cannot say which have read it.
        let paid = share(if credit.arrived_at.is_some() { Rules::SECOND } else { Rules::FIRST });
        // Only a forward is credited its whole share. A depositor's own transaction pays the deposit fee.
        let arrivals = if share(Rules::SECOND) == Some(credit.amount) {
            forwarded(output, tx, mined)
        } else {
            let (credited, ahead) = (Ok(credit.amount), Sats::ZERO);
            vec![Arrival { deposit: output, output, account, paid, credited, ahead, mined }]
        };
        for undone in arrivals.iter().filter(|it| it.account == account) {
            // A row that is here already is from a block that has held the same transaction, perhaps at a fee that left nothing.
            let known = ARRIVALS.get(&*self.store, &undone.key());
            self.add_arrival(&known.map_or(*undone, |it| Arrival { paid: undone.paid, ..it }), true);
            note_share(&*self.store, undone, true);
        }
    }

    /// Earlier releases did not store what `output` paid if `tx` was mined ahead of the handover to its address.
    pub(super) fn fill_in_paid(&self, output: OutPoint, tx: &BasaltTx) {
        let named = chain::memo_amounts(&tx.outputs);
        let lacking = ARRIVALS.under(&*self.store, output_key(output)).filter(Arrival::lacks_paid);
        for arrival in Vec::from_iter(lacking) {
            // Only that address's own keys can have moved a deposit to an output without its memo.
            let paid = arrival.account.and_then(|it| named.get(&it).copied()).or(arrival.credited.ok());
            ARRIVALS.put(&*self.store, &arrival.key(), &Arrival { paid, ..arrival });
        }
    }

    /// What a deposit was said to have paid when it was saved. Other rules may read it differently when it is mined again.
    fn saved_payment(&self, arrival: &Arrival) -> Option<Sats> {
        let known = arrival.paid.and_then(|_| ARRIVALS.get(&*self.store, &arrival.key()))?;
        self.shares().credited_in(arrival.account?, arrival.output).and(known.paid)
    }

    fn add_arrival(&self, arrival: &Arrival, may_be_credited: bool) {
        let former = || Some(ARRIVALS.get(&*self.store, &arrival.key())?.mined);
        self.note_move(arrival.deposit, former, arrival.mined);
        ARRIVALS.put(&*self.store, &arrival.key(), arrival);
        note_share(&*self.store, arrival, may_be_credited);
        if let Some(account) = arrival.account {
            self.add_to_account(account, arrival.mined.height, arrival.deposit);
        }
    }

    pub(super) fn add_credit_number(&self, credit: &Credit) {
        CREDIT_NUMBERS.put(&*self.store, &(output_key(credit.deposit), credit.account.0), &credit.number);
    }

    /// Whether the deposits of `credit` are recorded, on any branch.
    pub fn has_read(&self, credit: &Credit) -> bool {
        self.credit_number(credit.deposit, credit.account).is_some()
    }

    pub(crate) fn add_to_account(&self, account: Key, height: BasaltHeight, outpoint: OutPoint) {
        let key = (account.0, (position(height, outpoint), output_key(outpoint)));
        BY_ACCOUNT.put(&*self.store, &key, &key);
    }

    pub fn payment(&self, outpoint: OutPoint) -> Option<Payment> {
        PAYMENTS.get(&*self.store, &output_key(outpoint))
    }

    pub(super) fn has_payments(&self) -> bool {
        !PAYMENTS.scan(&*self.store, &Default::default(), 1).is_empty()
    }

    /// On any branch.
    pub fn arrivals(&self, outpoint: OutPoint, account: Key) -> Vec<Arrival> {
        arrivals(&*self.store, outpoint, account)
    }

    pub fn shares(&self) -> Shares<'_> {
        Shares(&*self.store)
    }

    pub(crate) fn claims(&self) -> Claims<'_> {
        Claims(&*self.store)
    }

    /// Notes the first sealed credit for an output.
    pub(super) fn credit(&self, account: Key, output: OutPoint, height: Height) {
        self.shares().credit(account, output, height, &mut self.recent.borrow_mut());
    }

    /// The first sealed block that credited `account` for a deposit, as far as the feed has read.
    pub(crate) fn credited_in(&self, account: Key, deposit: OutPoint) -> Option<Height> {
        credited_in(&*self.store, account, deposit)
    }

    pub(super) fn is_forward(&self, payment: &Payment, spending: Spending) -> bool {
        is_forward(&*self.store, payment, spending)
    }

    /// The payments among the outputs of one transaction, on any branch.
    pub fn payments_of(&self, txid: Txid) -> impl Iterator<Item = Payment> {
        PAYMENTS.under(&*self.store, txid.to_byte_array()).take(MOST_ROWS)
    }

    /// The same for its arrivals.
    pub(crate) fn arrivals_of(&self, txid: Txid) -> impl Iterator<Item = Arrival> {
        ARRIVALS.under(&*self.store, txid.to_byte_array()).take(MOST_ROWS)
    }

    /// The credit that Basalt's best chain gives `account` for `output`.
    pub(crate) fn logged_credit(
        &self,
        follower: &Follower,
        output: OutPoint,
        account: Key,
    ) -> Option<Credit> {
        let credit = follower.logged(self.credit_number(output, account)?)?;
        (credit.deposit == output && credit.account == account).then_some(credit)
    }

    /// It is only a hint. The log of credits has the last word.
    pub(crate) fn credit_number(&self, output: OutPoint, account: Key) -> Option<u64> {
        CREDIT_NUMBERS.get(&*self.store, &(output_key(output), account.0))
    }

    /// The transactions whose deposits the block at `height` has made, forwarded or reclaimed.
    pub(crate) fn changed_at(&self, height: BasaltHeight) -> Vec<Txid> {
        let changed = CHANGED.get(&*self.store, &height.0.into());
        changed.into_iter().flatten().map(Txid::from_byte_array).collect()
    }

    /// The outputs that have paid `account` on any branch, from the position `from` downwards.
    pub fn of_account(&self, account: Key, from: u64) -> impl Iterator<Item = Listed> {
        let at_or_below =
            move |place| BY_ACCOUNT.floor(&*self.store, &(account.0, place)).filter(|row| row.0 == account.0);
        let next = move |&(_, place): &AccountKey| at_or_below(place_before(place)?);
        let rows = std::iter::successors(at_or_below((from, ([u8::MAX; 32], u64::MAX))), next);
        rows.map(|(_, (position, (txid, vout)))| Listed {
            position,
            outpoint: OutPoint::new(Txid::from_byte_array(txid), vout as u32),
        })
    }
}

/// Whether `store` has `block` at `height`, and no deposit of `account` has changed there or above, on any branch.
pub fn has_no_deposit_since(
    store: &dyn Store,
    account: Key,
    height: BasaltHeight,
    block: Option<BlockHash>,
) -> bool {
    let newest = BY_ACCOUNT.floor(store, &(account.0, (u64::MAX, ([u8::MAX; 32], u64::MAX))));
    let is_older =
        |(owner, (position, _)): AccountKey| owner != account.0 || position >> ORDER_BITS < height.0.into();
    newest.is_none_or(is_older) && HASHES.get(store, &height.0.into()) == block.map(BlockHash::to_byte_array)
}

/// Whether `spending` has brought `payment` to the vault.
pub fn is_forward(store: &dyn Store, payment: &Payment, spending: Spending) -> bool {
    let Deposit { outpoint, account, .. } = payment.announcement.deposit;
    ARRIVALS.get(store, &(output_key(outpoint), (account.0, spending.by.to_byte_array()))).is_some()
}

fn arrivals(store: &dyn Store, outpoint: OutPoint, account: Key) -> Vec<Arrival> {
    let rows = ARRIVALS.under(store, (output_key(outpoint), account.0));
    rows.take(MOST_ROWS).take_while(|it| it.account == Some(account)).collect()
}

fn credited_in(store: &dyn Store, account: Key, deposit: OutPoint) -> Option<Height> {
    arrivals(store, deposit, account)
        .iter()
        .filter_map(|it| Shares(store).credited_in(account, it.output))
        .min()
}

/// A node can learn of a payment, or read its block again, long after its credit was sealed.
fn note_if_uncredited(store: &dyn Store, account: Key, deposit: OutPoint) {
    if credited_in(store, account, deposit).is_none() {
        Shares(store).add_uncredited(account, deposit);
    }
}

/// Looking for an earlier credit is most of what an arrival costs, and a block at a new height all but never has one.
fn note_share(store: &dyn Store, arrival: &Arrival, may_be_credited: bool) {
    if let Some(account) = arrival.credited_account() {
        Shares(store).add(account, arrival.deposit, arrival.output, arrival.ahead);
        if may_be_credited {
            note_if_uncredited(store, account, arrival.deposit);
        } else {
            Shares(store).add_uncredited(account, arrival.deposit);
        }
    }
}

/// Release 0.1.0 kept no shares.
pub fn note_all_shares(store: &dyn Store) {
    let rows = |table| store::rows_from(store, table, Vec::new()).map(|(_, row)| row);
    rows(ARRIVALS.name())
        .flat_map(|row| borsh::from_slice(&row))
        .for_each(|it| note_share(store, &it, false));
    for Payment { announcement, .. } in rows(PAYMENTS.name()).flat_map(|row| borsh::from_slice(&row)) {
        note_if_uncredited(store, announcement.deposit.account, announcement.deposit.outpoint);
    }
}

/// The payments that no block of the stored chain has spent.
pub(super) fn unspent_payments(store: &dyn Store) -> impl Iterator<Item = Payment> {
    let is_stale = move |it: Source| HASHES.get(store, &it.height.0.into()) != Some(it.block.to_byte_array());
    PAYMENTS.under(store, ()).filter(move |payment| payment.spent.is_none_or(|it| is_stale(it.mined)))
}

/// The greatest key below this one.
fn place_before((position, (mut txid, vout)): (u64, OutputKey)) -> Option<(u64, OutputKey)> {
    if vout > 0 {
        return Some((position, (txid, vout - 1)));
    }
    for byte in txid.iter_mut().rev() {
        *byte = byte.wrapping_sub(1);
        if *byte != u8::MAX {
            return Some((position, (txid, u64::MAX)));
        }
    }
    Some((position.checked_sub(1)?, (txid, u64::MAX)))
}

/// A forward's memo has one entry for each input after the connector.
fn forwarded(output: OutPoint, forward: &BasaltTx, mined: Source) -> Vec<Arrival> {
    let mut totals = BTreeMap::<Key, Sats>::new();
    let arrival = |(&deposit, (account, amount))| {
        let total = totals.entry(account).or_default();
        let ahead = std::mem::replace(total, *total + amount);
        Arrival { deposit, output, account: Some(account), paid: None, credited: Ok(amount), ahead, mined }
    };
    forward.inputs.iter().skip(1).zip(chain::forward_entries(&forward.outputs)).map(arrival).collect()
}

/// `coins` were mined before the baton named their address, and come without their transaction. Each claim is a share less `deposit_fee`.
fn paid_early(coins: &[Coin], mined: Source, deposit_fee: Sats) -> Vec<Arrival> {
    let claims = coins.iter().flat_map(|coin| coin.claims.iter().map(move |claim| (coin, claim)));
    let arrival = |(coin, claim): (&Coin, &Claim)| {
        Arrival::direct(coin, mined, Some(claim.account), claim.amount + deposit_fee, Ok(claim.amount))
    };
    claims.map(arrival).collect()
}

/// `coins` are all that `tx` pays to the vault.
pub(crate) fn paid_directly(coins: &[Coin], tx: &BasaltTx, mined: Source, rules: Rules) -> Vec<Arrival> {
    let largest = coins.iter().max_by_key(|coin| (coin.amount, !coin.claims.is_empty()));
    let memo = Memo::of(&tx.outputs, rules);
    coins.iter().flat_map(|coin| of_coin(coin, largest == Some(coin), &memo, mined)).collect()
}

fn of_coin(coin: &Coin, is_largest: bool, memo: &Memo, mined: Source) -> Vec<Arrival> {
    let named = memo.shares(coin.amount, is_largest);
    if named.is_empty() {
        return vec![Arrival::direct(coin, mined, None, coin.amount, Err(Uncredited::NoMemo))];
    }
    let is_backed = named.values().sum::<Sats>() <= coin.amount;
    let otherwise = if is_backed { Uncredited::BelowFee } else { Uncredited::MemoTooLarge };
    let of_account = |(account, named): (_, Sats)| {
        let place = coin.claims.binary_search_by_key(&account, |claim| claim.account).ok();
        let credited = place.and_then(|place| coin.claims.get(place)).map(|claim| claim.amount);
        Arrival::direct(coin, mined, Some(account), named, credited.ok_or(otherwise))
    };
    named.into_iter().map(of_account).collect()
}
