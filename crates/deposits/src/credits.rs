//! The sealed credits that name their payments, by account and by payment. They are all that is final about a deposit.
//!
//! This index reads only Larkspur's sealed blocks, so it is the same at every node, whatever that has seen of Basalt. It can take the
//! blocks in any order. It starts at the sealed block and grows both ways, so a node that lacks the old blocks serves the new ones at once.

use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, Txid};
use borsh::{BorshDeserialize, BorshSerialize};
use chain::Lookup::Found;
use chain::{Body, Chain, PaidAddress, Payment};
use policy::tx::deposit::Deposit;
use policy::view::announcement::Announcement;
use primitives::{BasaltHeight, Height, Key, Sats, codec};
use store::{SharedStore, Sieve, Store, Table};

use crate::pending;
use crate::records::{OutputKey, Records, output_key};

/// By account, block and place in it.
const SAVED: Table<([u8; 32], (Height, u64)), Saved> = Table::index("deposits/saved");
/// Where the first credit of each payment and account is.
const FIRST: Table<(OutputKey, [u8; 32]), (Key, Height, u32)> = Table::index("deposits/first-credits");
/// For each account, the last block that has a [released](crate::released) credit or a sighting of it.
const RELEASED: Table<[u8; 32], Height> = Table::index("deposits/last-released");
/// The same without the sightings that blocks of version 3 hold.
const ATTRIBUTABLE: Table<[u8; 32], Height> = Table::index("deposits/last-attributable");
const SPAN: Table<(), Span> = Table::state("deposits/saved-span");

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
    is_busy: bool,
}

impl Credits {
    pub(crate) fn open(store: SharedStore) -> Self {
        Self { span: SPAN.get(&*store, &()), store, is_busy: false }
    }

    /// Reads some more sealed blocks: first the new ones, and then those old ones that the chain holds.
    pub(crate) fn follow(&mut self, chain: &Chain, records: &Records) {
        let sealed = chain.sealed().height;
        let mut span = self.span.unwrap_or(Span { unread: sealed, last: sealed, released: Height::ZERO });
        let (mut work, mut is_news) = (0, self.span.is_none());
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
            SPAN.put(&*self.store, &(), &span);
        }
        (self.span, self.is_busy) = (Some(span), work >= RECORDS_PER_STEP);
    }

    /// Returns how many credits and sightings it has.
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
        let released = body.credits.iter().filter(|it| it.payment.is_none()).map(|it| it.account);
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
        for (record, credit) in (0..).zip(&body.credits) {
            let Some(payment) = credit.payment else { continue };
            let saved = Saved {
                account: credit.account,
                height,
                record,
                payment,
                is_repeat: chain.is_repeat(credit, height),
                amount: credit.amount,
                repaid: chain.repaid_in(credit, height),
                output: credit.deposit,
                arrived_at: credit.arrived_at.unwrap_or(credit.basalt_height),
                earned_at: credit.basalt_height,
            };
            SAVED.put(store, &(saved.account.0, (height, record.into())), &saved);
            if !saved.is_repeat {
                FIRST.put(
                    store,
                    &(output_key(payment.outpoint), saved.account.0),
                    &(saved.account, height, record),
                );
                records.list(
                    saved.account,
                    payment.address.map(|it| it.customer),
                    saved.arrived_at,
                    payment.outpoint,
                );
                pending::remove(store, saved.account, payment.outpoint);
            }
        }
        body.credits.len() + sightings.len()
    }

    /// Counts the blocks up to `last` as unread, and adds their credits to `sieve`.
    pub(crate) fn give_up(&mut self, last: Height, sieve: &mut Sieve) {
        let Some(span) = &mut self.span else { return };
        span.unread = span.unread.max(last);
        SPAN.put(&*self.store, &(), span);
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
        let unread = self.span?.unread;
        (unread > Height::ZERO && chain.rules_at(unread).names_payments()).then_some(unread)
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
        let from = (account.0, (height, u64::from(record)));
        // A long scan would read on into other accounts for nothing.
        let is_own = |it: &Saved| it.account == account;
        let has_any = SAVED.scan(&*self.store, &from, 1).iter().any(is_own);
        let rows = if has_any { SAVED.scan(&*self.store, &from, limit) } else { Vec::new() };
        rows.into_iter().take_while(is_own).collect()
    }

    /// The first credit of each payment among the outputs of a transaction.
    pub(crate) fn of_transaction(&self, txid: Txid) -> impl Iterator<Item = Saved> {
        FIRST.under(&*self.store, txid.to_byte_array()).filter_map(|place| at(&*self.store, place))
    }
}

/// The first sealed credit for `account`'s part of a payment.
pub(crate) fn first(store: &dyn Store, payment: OutPoint, account: Key) -> Option<Saved> {
    at(store, FIRST.get(store, &(output_key(payment), account.0))?)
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
