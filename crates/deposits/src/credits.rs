//! The sealed credits that name their payments, by account and by payment, and the rewinds that have undone some. They are all that is
//! final about a deposit.
//!
//! This index reads only Larkspur's sealed blocks, so it is the same at every node, whatever that has seen of Basalt. It can take the
//! blocks in any order. It starts at the sealed block and grows both ways, so a node that lacks the old blocks serves the new ones at once.

use std::collections::BTreeSet;

use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, Txid};
use borsh::{BorshDeserialize, BorshSerialize};
use chain::Lookup::Found;
use chain::{Body, Chain, Credit, PaidAddress, Payment, UndoneCredit};
use policy::tx::deposit::Deposit;
use policy::view::announcement::Announcement;
use primitives::{BasaltHeight, Height, Key, Sats, codec};
use store::{SharedStore, Sieve, Store, Table};

use crate::records::{OutputKey, Records, output_key};
use crate::released::rewinds::Rewinds;
use crate::{pending, spends};

/// By account, block and place in it.
const SAVED: Table<([u8; 32], (Height, u64)), Saved> = Table::index("deposits/saved");
/// The credits that a block has undone, in the same form. Each has the height of that block, and a place after all its other records.
const UNDONE: Table<([u8; 32], (Height, u64)), Saved> = Table::index("deposits/undone-credits");
/// Where the first credit of each payment and account is.
const FIRST: Table<(OutputKey, [u8; 32]), (Key, Height, u32)> = Table::index("deposits/first-credits");
/// For each account, the last block that has a [released](crate::released) credit, its undoing or a sighting of it.
const RELEASED: Table<[u8; 32], Height> = Table::index("deposits/last-released");
/// The same without the sightings that blocks of version 3 hold.
const ATTRIBUTABLE: Table<[u8; 32], Height> = Table::index("deposits/last-attributable");
const SPAN: Table<(), Span> = Table::state("deposits/saved-span");
/// The newest block that a build which fills [`UNDONE`] has read. Release 0.4.0 moves only the span.
const REWINDS_READ: Table<(), Height> = Table::state("deposits/rewinds-read");

/// The place in a block of its first undone credit. No block has as many credits and sightings.
const FIRST_UNDONE: u32 = 1_000_000;
const _: () = assert!(chain::MAX_BLOCK_CREDITS + chain::MAX_BLOCK_SIGHTINGS <= FIRST_UNDONE as usize);

/// Signing waits while blocks are read. Each block counts as eight more records.
const RECORDS_PER_STEP: usize = 2_048;
/// A block that names nobody is not worth a write. After a restart, up to this many are read again.
const NOTE_EVERY_BLOCKS: u64 = 256;

/// One sealed credit.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Saved {
    pub(crate) account: Key,
    pub(crate) height: Height,
    /// Its place among the block's credits.
    pub(crate) record: u32,
    pub(crate) payment: Payment,
    /// Whether a deep reorg had undone an earlier credit for the same payment.
    pub(crate) is_repeat: bool,
    pub(crate) amount: Sats,
    /// The part of that which repaid an advance.
    pub(crate) repaid: Sats,
    /// The output that brought it to the vault.
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
    pub(crate) output: OutPoint,
    /// The height of that output.
    pub(crate) arrived_at: BasaltHeight,
    /// The height at which it met the baton. It is greater if the deposit waited for a sweep.
    pub(crate) earned_at: BasaltHeight,
}

impl Saved {
    fn new(credit: &Credit, height: Height, record: u32, is_repeat: bool, repaid: Sats) -> Option<Self> {
        Some(Self {
            account: credit.account,
            height,
            record,
            payment: credit.payment?,
            is_repeat,
            amount: credit.amount,
            repaid,
            output: credit.deposit,
            arrived_at: credit.arrived_at.unwrap_or(credit.basalt_height),
            earned_at: credit.basalt_height,
        })
    }

    /// A payment's first credit, from the row that its rewind has left in the state. Every node has that, even without the credit's block.
    /// It does not say which block that was, so the place is the rewind's.
    pub(crate) fn of_undone(UndoneCredit { credit, repaid, undone_at }: UndoneCredit) -> Option<Self> {
        Self::new(&credit, undone_at, FIRST_UNDONE, false, repaid)
    }

    /// Whether it stands for the undoing of its credit.
    pub(crate) fn is_undoing(&self) -> bool {
        self.record >= FIRST_UNDONE
    }

    fn key(&self) -> ([u8; 32], (Height, u64)) {
        (self.account.0, (self.height, self.record.into()))
    }
}

/// The blocks that have been read.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Span {
    /// The block below the first of them.
    unread: Height,
    last: Height,
    /// The greatest height in [`RELEASED`].
    released: Height,
}

pub struct Credits {
    store: SharedStore,
    span: Option<Span>,
    /// Whether an earlier release has read the last of those.
    is_inherited: bool,
    is_busy: bool,
}

impl Credits {
    pub(crate) fn open(store: SharedStore) -> Self {
        let span = SPAN.get(&*store, &());
        let is_inherited = span.map(|it| it.last) != REWINDS_READ.get(&*store, &());
        Self { span, is_inherited, store, is_busy: false }
    }

    /// The blocks whose rows are sound. Release 0.4.0 wrote none for a rewind, and its pruning took some saved deposits off their lists.
    /// If either can have happened, all blocks are read again.
    fn sound_span(&self, chain: &Chain) -> Option<Span> {
        let is_faulty = || chain.has_undone_any_credit() || spends::has_unbooked(&*self.store);
        self.span.map(|it| if self.is_inherited && is_faulty() { Span { unread: it.last, ..it } } else { it })
    }

    fn set_span(&mut self, span: Span) {
        SPAN.put(&*self.store, &(), &span);
        REWINDS_READ.put(&*self.store, &(), &span.last);
        (self.span, self.is_inherited) = (Some(span), false);
    }

    /// Reads some more sealed blocks: first the new ones, and then those old ones that the chain holds.
    pub(crate) fn follow(&mut self, chain: &Chain, records: &Records) {
        let sealed = chain.sealed().height;
        let mut span =
            self.sound_span(chain).unwrap_or(Span { unread: sealed, last: sealed, released: Height::ZERO });
        let (mut work, mut is_news) = (0, self.span.is_none() || self.is_inherited);
        while work < RECORDS_PER_STEP {
            let height = if span.last < sealed { span.last.next() } else { span.unread };
            if height == Height::ZERO || (height <= span.last && Some(height) <= chain.pruned_height()) {
                break;
            }
            let Found(block) = chain.block_at(height) else {
                if height > span.last {
                    // The chain has jumped to a snapshot.
                    (span, is_news) = (Span { unread: sealed, last: sealed, ..span }, true);
                }
                break;
            };
            let named = self.add_block(chain, height, &block.body, records, &mut span);
            if height > span.last {
                span.last = height;
            } else {
                span.unread = height.minus(1);
            }
            is_news |= named > 0 || height.0.is_multiple_of(NOTE_EVERY_BLOCKS);
            work += 8 + named;
        }
        if is_news {
            self.set_span(span);
        }
        (self.span, self.is_busy) = (Some(span), work >= RECORDS_PER_STEP);
    }

    /// Returns how many credits, undone credits and sightings it has.
    fn add_block(
        &self,
        chain: &Chain,
        height: Height,
        body: &Body,
        records: &Records,
        span: &mut Span,
    ) -> usize {
        let store = &*self.store;
        let sightings = body.extension.as_ref().map_or(&[][..], |it| &it.sightings);
        let undone = body.rewind.as_ref().map_or(&[][..], |it| &it.undone);
        let released =
            body.credits.iter().chain(undone).filter(|it| it.payment.is_none()).map(|it| it.account);
        let sighted = sightings.iter().map(|it| it.account);
        let is_amended = chain.rules_at(height).names_payments();
        for account in released.clone().chain(sighted.clone().filter(|_| !is_amended)) {
            if ATTRIBUTABLE.get(store, &account.0) < Some(height) {
                ATTRIBUTABLE.put(store, &account.0, &height);
            }
        }
        for account in released.chain(sighted) {
            if RELEASED.get(store, &account.0) < Some(height) {
                RELEASED.put(store, &account.0, &height);
                span.released = span.released.max(height);
            }
        }
        for (record, credit) in (0..).zip(&body.credits).filter(|(_, it)| it.payment.is_some()) {
            let (is_repeat, repaid) = (chain.is_repeat(credit, height), chain.repaid_in(credit, height));
            Saved::new(credit, height, record, is_repeat, repaid).inspect(|it| self.add(it, records));
        }
        let mut released = body.credits.iter().filter(|it| it.payment.is_none()).peekable();
        // Looking each one up would take a new node minutes.
        if released.peek().is_some() && chain.has_undone_any_credit() {
            released
                .filter(|it| chain.is_repeat(it, height))
                .for_each(|it| Rewinds(store).add_repeat(it, height));
        }
        if !undone.is_empty() {
            // These come after the block's credits in a feed. So a payment that it credits again at once is left out.
            let again = BTreeSet::from_iter(body.credits.iter().map(|it| (it.origin(), it.account)));
            let gone =
                (FIRST_UNDONE..).zip(undone).filter(|(_, it)| !again.contains(&(it.origin(), it.account)));
            for (record, credit) in gone {
                match Saved::new(credit, height, record, false, Sats::ZERO) {
                    Some(row) => UNDONE.put(store, &row.key(), &row),
                    None => Rewinds(store).add_undone(credit, height, record),
                }
            }
        }
        body.credits.len() + undone.len() + sightings.len()
    }

    fn add(&self, saved: &Saved, records: &Records) {
        let (store, Saved { account, height, record, payment, arrived_at, .. }) = (&*self.store, *saved);
        SAVED.put(store, &saved.key(), saved);
        pending::remove(store, account, payment.outpoint);
        if !saved.is_repeat {
            FIRST.put(store, &(output_key(payment.outpoint), account.0), &(account, height, record));
            records.list(account, payment.address.map(|it| it.customer), arrived_at, payment.outpoint);
        }
    }

    /// Counts the blocks up to `last` as unread, and adds their credits to `sieve`.
    pub(crate) fn give_up(&mut self, chain: &Chain, last: Height, sieve: &mut Sieve) {
        let Some(span) = self.sound_span(chain) else { return };
        self.set_span(Span { unread: span.unread.max(last), ..span });
        sieve.by_value(&UNDONE, move |undone| undone.height <= last);
        sieve.by_value(&SAVED, move |saved| saved.height <= last);
        sieve.by_value(&FIRST, move |(_, height, _)| height <= last);
    }

    /// Whether its last step has left blocks that it could read.
    pub(crate) fn is_busy(&self) -> bool {
        self.is_busy
    }

    /// The newest block that has been read.
    pub(crate) fn last(&self) -> Height {
        self.span.map_or(Height::ZERO, |it| it.last)
    }

    /// The newest old block that it has yet to read and that may name a payment, if there is one.
    pub(crate) fn unread(&self, chain: &Chain) -> Option<Height> {
        let unread = self.sound_span(chain)?.unread;
        (unread > Height::ZERO && chain.rules_at(unread).names_payments()).then_some(unread)
    }

    /// Whether a block that it has yet to read may have undone a credit, under any rules.
    pub(crate) fn may_lack_a_rewind(&self, chain: &Chain) -> bool {
        chain.has_undone_any_credit() && self.sound_span(chain).is_none_or(|it| it.unread > Height::ZERO)
    }

    /// No later block that it has reached holds a released credit or a sighting: of `account`, or else of any. It is zero if none does.
    pub(crate) fn released_until(&self, chain: &Chain, account: Option<Key>) -> Height {
        let sealed = chain.sealed().height;
        let Some(span) = self.span.filter(|_| chain.rules_at(sealed).names_payments()) else { return sealed };
        let last =
            account.map_or(Some(span.released), |it| RELEASED.get(&*self.store, &it.0)).unwrap_or_default();
        if crate::released::has_sets(chain) { last.max(span.unread) } else { last }
    }

    /// Whether a released deposit may have an entry in the feed of `account`, in the block `from` or later.
    ///
    /// Anyone can have a sighting sealed for any account, for ever. If each counted, it would stop that feed at every node that cannot judge it.
    pub(crate) fn may_feed_released(&self, chain: &Chain, account: Key, from: Height) -> bool {
        let until = self.released_until(chain, Some(account));
        if until == Height::ZERO || from > until {
            return false;
        }
        let Some(span) = self.span.filter(|_| chain.rules_at(chain.sealed().height).names_payments()) else {
            return true;
        };
        let unread = (span.unread > Height::ZERO).then_some(span.unread);
        let last = ATTRIBUTABLE.get(&*self.store, &account.0).max(unread);
        last.is_some_and(|it| crate::released::attribution::may_attribute(chain, it, from))
    }

    /// Up to `limit` of an account's credits, from this place on.
    pub(crate) fn of_account(&self, account: Key, height: Height, record: u32, limit: usize) -> Vec<Saved> {
        rows_of(&SAVED, &*self.store, account, (height, record), limit)
    }

    /// The same for its undone credits.
    pub(crate) fn undone_of(&self, account: Key, height: Height, record: u32, limit: usize) -> Vec<Saved> {
        rows_of(&UNDONE, &*self.store, account, (height, record), limit)
    }

    /// The first credit of each payment among the outputs of a transaction.
    pub(crate) fn of_transaction(&self, txid: Txid) -> impl Iterator<Item = Saved> {
        FIRST.under(&*self.store, txid.to_byte_array()).filter_map(|place| at(&*self.store, place))
    }
}

fn rows_of(
    table: &Table<([u8; 32], (Height, u64)), Saved>,
    store: &dyn Store,
    account: Key,
    (height, record): (Height, u32),
    limit: usize,
) -> Vec<Saved> {
    let from = (account.0, (height, u64::from(record)));
    // A long scan would read on into other accounts for nothing.
    let is_own = |it: &Saved| it.account == account;
    let has_any = table.scan(store, &from, 1).iter().any(is_own);
    let rows = if has_any { table.scan(store, &from, limit) } else { Vec::new() };
    rows.into_iter().take_while(is_own).collect()
}

/// Whether `store` has no credit of `account` in the block `from` or later.
pub fn has_none_since(store: &dyn Store, account: Key, from: Height) -> bool {
    rows_of(&SAVED, store, account, (from, 0), 1).is_empty()
}

/// The first sealed credit for `account`'s part of a payment.
pub(crate) fn first(store: &dyn Store, payment: OutPoint, account: Key) -> Option<Saved> {
    at(store, FIRST.get(store, &(output_key(payment), account.0))?)
}

/// Whether a block after `last` holds the first credit of some account's part of `payment`.
pub(crate) fn is_first_credited_after(store: &dyn Store, payment: OutputKey, last: Height) -> bool {
    FIRST.under(store, payment).any(|(_, height, _)| height > last)
}

fn at(store: &dyn Store, (account, height, record): (Key, Height, u32)) -> Option<Saved> {
    SAVED.get(store, &(account.0, (height, record.into())))
}

/// The same payment in the form in which nodes tell each other of it, unless it paid the vault's own address.
pub(crate) fn announcement(
    account: Key,
    Payment { outpoint, paid, address }: Payment,
) -> Option<Announcement> {
    let PaidAddress { epoch, max_fee, customer } = address?;
    Some(Announcement { epoch, deposit: Deposit { outpoint, amount: paid, account, max_fee, customer } })
}
