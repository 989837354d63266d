//! What this node has seen of each deposit on Basalt, by the transaction that made it.
//!
//! Nothing here is ever undone. Each row names the Basalt block that it was read from, and counts only while that block is on the
//! best chain. Reading a block twice, as happens after a restart, writes the same rows.

use std::collections::BTreeMap;
use std::io;

use bitcoin::hashes::Hash;
use bitcoin::{BlockHash, OutPoint, Txid};
use books::follower::Follower;
use books::ledger::Books;
use borsh::{BorshDeserialize, BorshSerialize};
use chain::{Credit, Header};
use policy::tx::deposit::Deposit;
use policy::view::announcement::Announcement;
use primitives::{BasaltHeight, Digest, Height, Key, Sats, codec};
use store::{SharedStore, Sieve, Store, Table};

use crate::{credits, pending, spenders, spends};

/// The hash of each block. It is read for every payment, so it is kept apart from the list below, which grows with the block's payments.
pub(crate) const HASHES: Table<u64, [u8; 32]> = Table::state("deposits/hashes");
/// The transactions whose deposits each block changed.
const CHANGED: Table<u64, Vec<[u8; 32]>> = Table::index("deposits/changed");
pub const PAYMENTS: Table<OutputKey, Payment> = Table::history("deposits/payments");
/// By output, account and the transaction that brought it to the vault. After a reorg, another forward may have done that again.
pub(crate) const ARRIVALS: Table<ArrivalKey, Arrival> = Table::history("deposits/arrivals");
/// The number of the credit of each [origin](Credit::origin) and account.
const CREDIT_NUMBERS: Table<PartKey, u64> = Table::index("deposits/credit-numbers");
/// The theft of an account's part of a vault output that waited for its sweep, by that and the block.
pub(crate) const LOST: Table<(PartKey, [u8; 32]), Spending> = Table::index("deposits/lost");
/// The outputs that have paid each account, at the [`position`] of each block that changed them. A read returns only the value, so it repeats the key.
/// Each customer has such a [list](List) too.
const BY_ACCOUNT: Table<AccountKey, AccountKey> = Table::index("deposits/by-account");
/// The greatest height that a build which keeps those customers' lists has read.
pub(crate) const CUSTOMERS_LISTED: Table<(), BasaltHeight> = Table::state("deposits/customers-listed");

/// It is there while the store lacks some payments of a block that it has. See [`unread`](crate::unread).
pub(crate) const READING: Table<(), Reading> = Table::state("deposits/unread-block");

/// Which block is read, and why.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Reading {
    pub(crate) mined: Source,
    /// Whether later blocks may have been read before it.
    pub(crate) is_late: bool,
}

pub(crate) type OutputKey = ([u8; 32], u64);
/// An account's part of a vault output.
pub(crate) type PartKey = (OutputKey, [u8; 32]);
type ArrivalKey = (OutputKey, ([u8; 32], [u8; 32]));
type AccountKey = ([u8; 32], (u64, OutputKey));

/// Several times the outputs of a standard transaction, and the accounts that its memos can name.
const MOST_ROWS: usize = 16_384;

/// How many bits of a [`position`] order the outputs of one block. The rest is the height, and the whole fits a JSON number.
pub(crate) const ORDER_BITS: u32 = 28;

/// A place in an account's list, which is the same at every node. Two outputs of one block seldom share one.
pub(crate) fn position(height: BasaltHeight, outpoint: OutPoint) -> u64 {
    let [a, b, c, d, ..] = outpoint.txid.to_byte_array();
    let order = u32::from_le_bytes([a, b, c, d]).wrapping_add(outpoint.vout) % (1 << ORDER_BITS);
    u64::from(height.0) << ORDER_BITS | u64::from(order)
}

/// Names a list of deposits.
#[derive(Clone, Copy)]
pub(crate) struct List([u8; 32]);

impl List {
    pub(crate) fn of_account(account: Key) -> Self {
        Self(account.0)
    }

    /// The payments to the addresses with this number, or to the plain ones.
    pub(crate) fn of_customer(account: Key, customer: Option<u32>) -> Self {
        Self(Digest::of("deposits/customer", &(account, customer)).0)
    }
}

/// A row of such a list.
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

pub(crate) fn output_key(outpoint: OutPoint) -> OutputKey {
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
    /// What was paid for that account. A released forward does not show it.
    pub(crate) paid: Option<Sats>,
    pub(crate) credited: Result<Sats, Uncredited>,
    /// What the account's earlier payments in the same forward bring to the credit that they share, if it is released.
    pub(crate) ahead: Sats,
    pub mined: Source,
    /// What its credit will name. A row without one keeps the bytes that earlier releases stored.
    #[borsh(serialize_with = "write_if_any", deserialize_with = "read_if_any")]
    pub(crate) payment: Option<chain::Payment>,
}

fn write_if_any(payment: &Option<chain::Payment>, writer: &mut impl io::Write) -> io::Result<()> {
    payment.iter().try_for_each(|it| it.serialize(writer))
}

fn read_if_any(reader: &mut impl io::Read) -> io::Result<Option<chain::Payment>> {
    let mut rest = Vec::new();
    reader.read_to_end(&mut rest)?;
    if rest.is_empty() { Ok(None) } else { borsh::from_slice(&rest).map(Some) }
}

impl Arrival {
    /// The [origin](Credit::origin) of its credit.
    pub(crate) fn origin(&self) -> OutPoint {
        self.payment.map_or(self.output, |it| it.outpoint)
    }

    pub(crate) fn credited_account(&self) -> Option<Key> {
        self.account.filter(|_| self.credited.is_ok())
    }

    pub(crate) fn key(&self) -> ArrivalKey {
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
    pub(crate) store: SharedStore,
}

impl Records {
    pub(crate) fn new(store: SharedStore) -> Self {
        Self { store }
    }

    /// Adds to `sieve` the deposits that had ended by the block `last`, and the credits below the number `first_credit`.
    ///
    /// One that still waits for its forward or its credit stays, however old it is.
    pub(crate) fn give_up(&self, last: &Header, first_credit: u64, sieve: &mut Sieve) {
        let (last_block, last) = (last.height, last.basalt_height);
        let rows = self.store.snapshot();
        sieve.by_value(
            &PAYMENTS,
            move |Payment { announcement: Announcement { deposit, .. }, spent, .. }| {
                spent.is_some_and(|it| it.mined.height <= last)
                    && !pending::has(&*rows, deposit.account, deposit.outpoint)
            },
        );
        let rows = self.store.snapshot();
        sieve.by_value(&ARRIVALS, move |Arrival { deposit, account, mined, .. }| {
            mined.height <= last && account.is_none_or(|it| !pending::has(&*rows, it, deposit))
        });
        let rows = self.store.snapshot();
        sieve.by_value(&BY_ACCOUNT, move |(_, (position, deposit))| {
            position >> ORDER_BITS <= last.0.into() && !outlasts(&*rows, deposit, last_block)
        });
        spends::give_up(last, sieve);
        sieve.by_value(&CREDIT_NUMBERS, move |number| number < first_credit);
        sieve.below(&CHANGED, &last.0.into());
    }

    /// The height of the oldest block of which it still has the changes.
    pub(crate) fn oldest_connected(&self) -> Option<BasaltHeight> {
        let (key, _) = store::rows_from(&*self.store, CHANGED.name(), Vec::new()).next()?;
        Some(BasaltHeight(u32::from_be_bytes(*key.last_chunk()?)))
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

    /// The same for thousands of rows that share a few blocks, each of which is looked up once.
    pub(crate) fn best_chain(&self, books: &Books) -> impl FnMut(Source) -> bool {
        let mut known = BTreeMap::new();
        move |it| *known.entry((it.height, it.block)).or_insert_with(|| self.is_on_best_chain(books, it))
    }

    pub(crate) fn add_block(&self, source: Source, changed: impl IntoIterator<Item = Txid>) {
        let height = source.height.0.into();
        if HASHES.get(&*self.store, &height).is_none() {
            CUSTOMERS_LISTED.put(&*self.store, &(), &source.height);
        }
        HASHES.put(&*self.store, &height, &source.block.to_byte_array());
        CHANGED.put(&*self.store, &height, &changed.into_iter().map(Txid::to_byte_array).collect());
    }

    /// The transaction of the best chain that has taken the part of `output` which was to be credited to `account`.
    pub(crate) fn theft_of(&self, books: &Books, output: OutPoint, account: Key) -> Option<Spending> {
        let mut thefts = LOST.under(&*self.store, (output_key(output), account.0));
        thefts.find(|it| self.is_on_best_chain(books, it.mined))
    }

    pub(crate) fn add_credit_number(&self, credit: &Credit) {
        CREDIT_NUMBERS.put(&*self.store, &(output_key(credit.origin()), credit.account.0), &credit.number);
    }

    pub(crate) fn add_to_account(&self, account: Key, height: BasaltHeight, outpoint: OutPoint) {
        self.add_to(List::of_account(account), height, outpoint);
    }

    /// The same, and to the list of its `customer` if it has paid a deposit address.
    pub(crate) fn list(
        &self,
        account: Key,
        customer: Option<Option<u32>>,
        height: BasaltHeight,
        outpoint: OutPoint,
    ) {
        self.add_to_account(account, height, outpoint);
        if let Some(customer) = customer {
            self.add_to(List::of_customer(account, customer), height, outpoint);
        }
    }

    pub(crate) fn add_to(&self, List(list): List, height: BasaltHeight, outpoint: OutPoint) {
        let key = (list, (position(height, outpoint), output_key(outpoint)));
        BY_ACCOUNT.put(&*self.store, &key, &key);
    }

    pub fn payment(&self, outpoint: OutPoint) -> Option<Payment> {
        PAYMENTS.get(&*self.store, &output_key(outpoint))
    }

    pub(crate) fn has_payments(&self) -> bool {
        !PAYMENTS.scan(&*self.store, &Default::default(), 1).is_empty()
    }

    /// On any branch.
    pub fn arrivals(&self, outpoint: OutPoint, account: Key) -> Vec<Arrival> {
        arrivals(&*self.store, outpoint, account)
    }

    pub(crate) fn is_forward(&self, payment: &Payment, spending: Spending) -> bool {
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

    /// The credit that Basalt's best chain gives `account` for the output `origin`.
    pub(crate) fn logged_credit(
        &self,
        follower: &Follower,
        origin: OutPoint,
        account: Key,
    ) -> Option<Credit> {
        let credit = follower.logged(self.credit_number(origin, account)?)?;
        (credit.origin() == origin && credit.account == account).then_some(credit)
    }

    /// It is only a hint. The log of credits has the last word.
    pub(crate) fn credit_number(&self, origin: OutPoint, account: Key) -> Option<u64> {
        CREDIT_NUMBERS.get(&*self.store, &(output_key(origin), account.0))
    }

    /// The transactions whose deposits the block at `height` has made, forwarded or reclaimed.
    pub(crate) fn changed_at(&self, height: BasaltHeight) -> Vec<Txid> {
        let changed = CHANGED.get(&*self.store, &height.0.into());
        changed.into_iter().flatten().map(Txid::from_byte_array).collect()
    }

    /// The outputs of a list on any branch, from the position `from` downwards.
    pub(crate) fn rows(&self, List(list): List, from: u64) -> impl Iterator<Item = Listed> {
        let at_or_below =
            move |place| BY_ACCOUNT.floor(&*self.store, &(list, place)).filter(|row| row.0 == list);
        let next = move |&(_, place): &AccountKey| at_or_below(place_before(place)?);
        let rows = std::iter::successors(at_or_below((from, ([u8::MAX; 32], u64::MAX))), next);
        rows.map(|(_, (position, (txid, vout)))| Listed {
            position,
            outpoint: OutPoint::new(Txid::from_byte_array(txid), vout as u32),
        })
    }
}

/// Whether a node that prunes the blocks up to `last` still knows `deposit`. It must then stay in its lists, or those would lack it once
/// the node has stopped pruning.
fn outlasts(store: &dyn Store, deposit: OutputKey, last: Height) -> bool {
    let outpoint = OutPoint::new(Txid::from_byte_array(deposit.0), deposit.1 as u32);
    let paid = PAYMENTS.get(store, &deposit).map(|it| it.announcement.deposit.account);
    let mut accounts = paid.into_iter().chain(ARRIVALS.under(store, deposit).filter_map(|it| it.account));
    credits::is_first_credited_after(store, deposit, last)
        || spenders::has_reclaim(store, deposit)
        || accounts.any(|account| pending::has(store, account, outpoint))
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
    newest.is_none_or(is_older)
        && READING.get(store, &()).is_none()
        && HASHES.get(store, &height.0.into()) == block.map(BlockHash::to_byte_array)
}

/// Whether `spending` has brought `payment` to the vault.
pub fn is_forward(store: &dyn Store, payment: &Payment, spending: Spending) -> bool {
    let Deposit { outpoint, account, .. } = payment.announcement.deposit;
    ARRIVALS.get(store, &(output_key(outpoint), (account.0, spending.by.to_byte_array()))).is_some()
}

pub(crate) fn arrivals(store: &dyn Store, outpoint: OutPoint, account: Key) -> Vec<Arrival> {
    let rows = ARRIVALS.under(store, (output_key(outpoint), account.0));
    rows.take(MOST_ROWS).take_while(|it| it.account == Some(account)).collect()
}

/// The payments that no block of the stored chain has spent.
pub(crate) fn unspent_payments(store: &dyn Store) -> impl Iterator<Item = Payment> {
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
