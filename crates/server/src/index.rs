//! The optional index behind searches and accounts' histories.
//!
//! Nothing in it is ever undone. It reads only sealed Larkspur blocks, and a row about a Basalt payout is only a hint,
//! which its reader checks against the books. It is written on the replica's thread to the replica's store, so a crash
//! leaves both at the same moment.

use bitcoin::hashes::Hash;
use bitcoin::{Script, Txid};
use books::records::PayoutRecord;
use borsh::{BorshDeserialize, BorshSerialize};
use chain::Lookup::Found;
use chain::{Action, Block, Chain, Credit, MAX_BLOCK_CREDITS, MAX_BLOCK_REQUESTS, Reference, Request};
use custody::Custody;
use primitives::{Digest, Height, Key, Seq};
use store::{SharedStore, Table};

use super::charges::{self, Charge};
use crate::{Handle, timeouts};

/// An item's position is its block's height times this, plus its place in the block.
const POSITIONS_PER_BLOCK: u64 = 10_000;
const _: () = assert!(MAX_BLOCK_CREDITS + MAX_BLOCK_REQUESTS <= POSITIONS_PER_BLOCK as usize);

/// One step reads about this many blocks and items, and as many payouts, because signing waits while it runs.
const STEP: usize = 500;

/// The last block that is indexed, under the key [`LAYOUT`].
const HEIGHT: Table<u64, Height> = Table::index("index/height");
/// An index from before there were charges has its height under another key, so its blocks are all read again.
const LAYOUT: u64 = 2;
/// The last block whose credits can be found by their payments. Release 0.4.0 indexed only the outputs that paid the vault. Its blocks cannot
/// be indexed anew under another layout, since each has moved the balances of the charges.
const PAYMENTS_HEIGHT: Table<(), Height> = Table::index("index/payments-height");
/// By position.
const CHARGES: Table<u64, Charge> = Table::index("index/charges");
/// By position.
const ITEMS: Table<u64, (Height, Item)> = Table::index("index/items");
/// The positions that each term finds. A read returns only the value, so it repeats the key.
const MATCHES: Table<(Term, u64), (Term, u64)> = Table::index("index/matches");
/// The first withdrawal of each payout that was ever seen mined.
const PAYOUTS: Table<[u8; 32], Seq> = Table::index("index/payouts");
/// The end of the last payout that was indexed.
const PAID: Table<(), Seq> = Table::index("index/paid");

pub(crate) fn first_position(height: Height) -> u64 {
    height.0.saturating_mul(POSITIONS_PER_BLOCK)
}

pub(crate) fn last_position(height: Height) -> u64 {
    first_position(height).saturating_add(POSITIONS_PER_BLOCK - 1)
}

pub(crate) fn height_of(position: u64) -> Height {
    Height(position / POSITIONS_PER_BLOCK)
}

/// The hash of something that can be searched for.
pub(crate) type Term = [u8; 32];

pub(crate) fn account_term(account: Key) -> Term {
    Digest::of("index-account", &account).0
}

pub(crate) fn reference_term(reference: &Reference, account: Option<Key>) -> Term {
    Digest::of("index-reference", &(reference, account)).0
}

pub(crate) fn recipient_term(script: &Script) -> Term {
    Digest::of("index-recipient", script.as_bytes()).0
}

pub(crate) fn deposit_term(txid: Txid) -> Term {
    Digest::of("index-deposit", txid.as_byte_array()).0
}

/// A copy of part of a block, so that a page of results need not decode a page of blocks.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Item {
    Credit(Credit),
    Request(Request),
}

impl Item {
    fn terms(&self) -> Vec<Term> {
        let Request { account, action, reference, .. } = match self {
            Self::Credit(credit) => {
                return vec![account_term(credit.account), deposit_term(credit.deposit.txid)];
            }
            Self::Request(request) => request,
        };
        let mut terms = vec![account_term(*account)];
        if !reference.is_empty() {
            terms.extend([None, Some(*account)].map(|account| reference_term(reference, account)));
        }
        match action {
            Action::Transfer { to, .. } => terms.push(account_term(*to)),
            Action::Withdraw { script, .. } => terms.push(recipient_term(script)),
            _ => {}
        }
        terms
    }
}

/// A block counts as one, and so does each of its items.
fn work_of(Block { body, .. }: &Block) -> usize {
    body.credits.len().saturating_add(body.requests.len()).saturating_add(1)
}

/// What a search can find, in tables of its own in the node's store.
#[derive(Clone)]
pub struct Index {
    store: SharedStore,
}

impl Index {
    /// Continues whatever index `store` holds.
    pub fn new(store: SharedStore) -> Self {
        Self { store }
    }

    /// Keeps the index near the two chains until the node stops.
    pub(crate) async fn follow(&self, node: &Handle) {
        loop {
            let index = self.clone();
            match node.read_unsynced(move |replica, _| index.step(replica.chain(), replica.custody())).await {
                Ok(true) => tokio::time::sleep(timeouts::INDEX_INTERVAL).await,
                Ok(false) => {}
                Err(_) => return,
            }
        }
    }

    /// Indexes a bounded part of what is missing, and says whether the index is now complete.
    pub fn step(&self, chain: &Chain, custody: &Custody) -> bool {
        let has_all_blocks = self.add_blocks(chain);
        let has_all_payments = self.add_payments(chain);
        self.add_payouts(custody) && has_all_blocks && has_all_payments
    }

    /// The last block that is indexed.
    pub(crate) fn height(&self) -> Option<Height> {
        HEIGHT.get(&*self.store, &LAYOUT)
    }

    fn add_blocks(&self, chain: &Chain) -> bool {
        let mut height = self.height().unwrap_or_else(|| {
            charges::begin(&*self.store, chain.genesis());
            HEIGHT.put(&*self.store, &LAYOUT, &Height::ZERO);
            Height::ZERO
        });
        let mut work = 0;
        while height < chain.sealed().height
            && work < STEP
            && let Found(block) = chain.block_at(height.next())
        {
            height = height.next();
            work = work.saturating_add(work_of(&block));
            let charges = charges::of(&*self.store, &block, &chain.genesis().params);
            if self.payments_height().next() == height {
                self.add_payments_of(&block);
            }
            self.add_block(block, charges);
            HEIGHT.put(&*self.store, &LAYOUT, &height);
        }
        height >= chain.sealed().height
    }

    fn payments_height(&self) -> Height {
        PAYMENTS_HEIGHT.get(&*self.store, &()).unwrap_or_default()
    }

    /// Catches up with the blocks that were indexed without them.
    fn add_payments(&self, chain: &Chain) -> bool {
        let (indexed, mut work) = (self.height().unwrap_or_default(), 0_usize);
        while self.payments_height() < indexed
            && work < STEP
            && let Found(block) = chain.block_at(self.payments_height().next())
        {
            work = work.saturating_add(work_of(&block));
            self.add_payments_of(&block);
        }
        self.payments_height() >= indexed
    }

    fn add_payments_of(&self, Block { header, body, .. }: &Block) {
        for (position, credit) in (first_position(header.height)..).zip(&body.credits) {
            credit.payment.inspect(|it| self.add_match(deposit_term(it.outpoint.txid), position));
        }
        PAYMENTS_HEIGHT.put(&*self.store, &(), &header.height);
    }

    fn add_match(&self, term: Term, position: u64) {
        MATCHES.put(&*self.store, &(term, position), &(term, position));
    }

    fn add_block(&self, Block { header, body, .. }: Block, charges: Vec<Charge>) {
        let items =
            body.credits.into_iter().map(Item::Credit).chain(body.requests.into_iter().map(Item::Request));
        for ((position, item), charge) in (first_position(header.height)..).zip(items).zip(charges) {
            CHARGES.put(&*self.store, &position, &charge);
            item.terms().into_iter().for_each(|term| self.add_match(term, position));
            ITEMS.put(&*self.store, &position, &(header.height, item));
        }
    }

    /// A payout spends the one before it and is indexed after it. So after a reorg it is enough to step back to the
    /// newest payout that is both mined and indexed.
    fn add_payouts(&self, custody: &Custody) -> bool {
        let (store, paid) = (&*self.store, custody.basalt().baton().map_or(Seq::ZERO, |baton| baton.paid));
        let mut next = PAID.get(store, &()).unwrap_or_default().min(paid);
        while let Some(last) = next.0.checked_sub(1).and_then(|last| custody.payouts().of(Seq(last)))
            && PAYOUTS.get(store, last.txid.as_byte_array()).is_none()
        {
            next = last.first;
        }
        for _ in 0..STEP {
            let Some(payout) = custody.payouts().of(next).filter(|_| next < paid) else { return true };
            PAYOUTS.put(store, payout.txid.as_byte_array(), &payout.first);
            PAID.put(store, &(), &payout.end);
            next = payout.end;
        }
        false
    }

    /// The payout with this txid, if it is pending or on Basalt's best chain.
    pub(crate) fn payout(&self, custody: &Custody, txid: Txid) -> Option<PayoutRecord> {
        let mined =
            PAYOUTS.get(&*self.store, txid.as_byte_array()).and_then(|first| custody.payouts().of(first));
        mined.into_iter().chain(custody.payouts().pending()).find(|payout| payout.txid == txid)
    }

    /// The positions that `term` finds, from `from` downwards.
    pub(crate) fn positions(&self, term: Term, from: u64) -> impl Iterator<Item = u64> {
        let at_or_below = move |position| {
            MATCHES.floor(&*self.store, &(term, position)).filter(|row| row.0 == term).map(|row| row.1)
        };
        std::iter::successors(at_or_below(from), move |position| at_or_below(position.checked_sub(1)?))
    }

    /// The item at a position, with its block's height and its charge.
    pub(crate) fn item(&self, position: u64) -> Option<(Height, Item, Charge)> {
        let (height, item) = ITEMS.get(&*self.store, &position)?;
        Some((height, item, CHARGES.get(&*self.store, &position)?))
    }
}

#[cfg(test)]
mod tests {
    use chain::testing::{Network, Setup, account};
    use primitives::Sats;
    use store::MemoryStore;

    use super::*;

    #[test]
    fn an_index_of_release_0_4_0_learns_its_credits_payments_and_keeps_its_balances() {
        let genesis = chain::Genesis { version: chain::CHAIN_VERSION, ..Setup::default().genesis() };
        let (mut net, store) = (Network::with(genesis), MemoryStore::shared());
        let (mut chain, outpoint) = (net.chain(), bitcoin::OutPoint::null());
        net.peg.deposit(account(1).key(), Sats(11_000));
        net.peg.credits[0].payment = Some(chain::Payment { outpoint, paid: Sats(14_000), address: None });
        net.grow(&mut chain, [0]);
        chain.add_seal(net.seal(&chain, chain.tip())).unwrap();
        let custody = Custody::open(net.genesis.clone(), MemoryStore::shared(), vec![]);
        let (index, term) = (Index::new(store.clone()), deposit_term(outpoint.txid));
        assert!(index.step(&chain, &custody));
        let (whole, position) = (store.rows(), index.positions(term, u64::MAX).next().unwrap());
        MATCHES.remove(&*store, &(term, position));
        PAYMENTS_HEIGHT.remove(&*store, &());

        assert!(index.step(&chain, &custody));

        assert_eq!(store.rows(), whole);
    }
}
