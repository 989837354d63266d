//! Keeps the books on Basalt's best chain, through reorgs, outages and restarts. It takes no server's word for a block: see `branches`.
//!
//! It never asks for a sync. All that it stores can be read from a sound Basalt server again, but for a [`Settlement`], which is written before its block is settled.

mod branches;
mod doubt;
mod headers;
mod in_step;
mod inquiry;
mod keeping;
mod old_coinbases;
mod pruning;
mod snapshots;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::sync::Arc;

use basalt_headers::{Proof, Refusal, Tip};
use borsh::{BorshDeserialize, BorshSerialize};
use chain::{BURIED_DEPTH, Chain, Credit, Genesis, Peg};
use primitives::{BasaltHeight, BlockId, Epoch, FeeRate, Millis, Now, Sats, Seq, Timer, codec};
use store::{SharedStore, Table};
use vault::Vault;

use self::doubt::Doubt;
use self::inquiry::Inquiry;
use self::keeping::Keeping;
use self::old_coinbases::OldCoinbases;
use self::pruning::Checkpoints;
pub use self::snapshots::{DigestedBooks, Draft, Logs, NoDraft, load_snapshot};
use super::ahead::Ahead;
use super::alarm::Alarm;
use super::baton::Baton;
use super::coins::Address;
use super::filters;
use super::ledger::{Books, Entries};
use super::records::PayoutRecord;
use super::rescan::{Reorganized, Rescan};
use super::settlement::Settlement;
use super::stored::StoredBooks;
use super::undone::UndonePayouts;
use crate::basalt::{BasaltBlock, Failure, Fetched, Request};
use crate::checked::CheckedBlock;
use crate::timeouts;

/// By number. Entries past the books' count are left over from a reorg and are never read.
const CREDITS: Table<u64, Credit> = Table::history("credits");
/// By first withdrawal.
const PAYOUTS: Table<u64, PayoutRecord> = Table::state("payouts");

/// The price, the count of payments and the baton's holder after each block. Entries above the books' height are never read.
pub(super) const PRICES: Table<u64, ((FeeRate, Seq), Epoch)> = Table::state("prices");
/// The newest checked block of the last branch that was found to have more work than the books'.
const WINNER: Table<(), Option<Winner>> = Table::state("reorg_winner");

/// Bounds the work of a node whose Larkspur is far behind its Basalt. Leaving credits out can only overstate the loss.
const MAX_CREDITS_ON_THE_WAY: usize = 10_000;

/// A block that the books have connected, and what it added to them.
pub type Connected = (Arc<BasaltBlock>, Entries);

/// The tips of both chains, and the number of offices.
type LossInputs = (bitcoin::BlockHash, BlockId, usize);

/// See [`WINNER`].
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Winner {
    height: BasaltHeight,
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
    hash: bitcoin::BlockHash,
}

/// The next block, while it waits for earlier ones to be read again.
struct Waiting {
    block: CheckedBlock,
    tip: Tip,
    rescan: Rescan,
}

/// Why the books did not get on.
#[derive(derive_more::From)]
enum Stop {
    Alarm(Alarm),
    Refused(Refusal),
}

/// A node's own reading of Basalt.
pub struct Follower {
    genesis: Arc<Genesis>,
    store: SharedStore,
    books: Option<Books>,
    stored: StoredBooks,
    checkpoints: Checkpoints,
    keeping: Keeping,
    /// The books' block at the last [`has_moved`](Self::has_moved).
    noticed_at: Option<bitcoin::BlockHash>,
    proof: Proof,
    /// The first block that the proof's key has signed. Those below it count only once the books hold it.
    signed_from: BasaltHeight,
    /// The books were past that height when they were stored, perhaps by a node that checked no signature. It lasts until one is checked.
    awaits_signature: bool,
    inquiry: Option<Inquiry>,
    /// The tip of the last shorter branch that was found to have no more work.
    weighed: Option<bitcoin::BlockHash>,
    /// The work of the [`WINNER`], until the books have as much. Its height alone would let a longer and lighter branch pass it.
    work_to_match: Option<bitcoin::Work>,
    /// It lasts until the books connect a block, or the server is at their tip.
    refusal: Option<Refusal>,
    /// Whether the last answer was refused.
    was_refused: bool,
    waiting: Option<Waiting>,
    /// The newest block, until it is [taken](Self::take_connected).
    connected: Option<Connected>,
    ahead: Option<Ahead>,
    /// The books' block when `ahead` was last extended.
    extended_at: Option<bitcoin::BlockHash>,
    /// The height of the outstanding request, if it is for `ahead`.
    asked_ahead: Option<BasaltHeight>,
    /// When the outstanding request was made.
    asked_at: Option<Millis>,
    retry: Timer,
    /// Runs from the moment we asked, so that an answer that sat in a socket during a pause is already stale.
    fresh: Timer,
    /// The last request failed.
    pub is_unreachable: bool,
    doubt: Option<Doubt>,
    /// The time in the header of the last block that the books have connected.
    pub newest_time: Option<Millis>,
    /// The last request was only for that time, which a release did not store, or for that block's signature.
    asked_for_time: bool,
    old_coinbases: OldCoinbases,
    is_reading_old_blocks: bool,
    /// What `reached` was at the last [`ask`](Self::ask), and the time since it last rose.
    reached_before: BasaltHeight,
    chain_moved: Timer,
    /// A height that Basalt is known to have reached. A server that has not is itself behind, whatever it says.
    reached: BasaltHeight,
    /// See [`WINNER`]. A server that ends below it, or beside it, may be on the losing branch, however little of the winning one the books have read.
    winner: Option<Winner>,
    /// The last loss that was worked out, and what it is for.
    loss: Cell<Option<(LossInputs, Sats)>>,
    /// The two credits that were read last, until a block is connected. Every step of a node asks for its newest and its newest firm one.
    last_logged: RefCell<[Option<Credit>; 2]>,
    /// What [`count_from`](Self::count_from) has counted at the books' block.
    counts: RefCell<BTreeMap<(Address, Sats), usize>>,
}

impl PayoutRecord {
    /// The mined payout of withdrawal `seq`, from the store of books whose baton has `paid` so many.
    pub fn mined(store: &dyn store::Store, paid: Seq, seq: Seq) -> Option<Self> {
        (seq < paid).then(|| PAYOUTS.floor(store, &seq.0))?
    }
}

impl Follower {
    pub fn open(genesis: Arc<Genesis>, store: SharedStore) -> Self {
        let ((stored, books), winner) =
            (StoredBooks::open(store.clone(), genesis.basalt.height), WINNER.get(&*store, &()).flatten());
        let (waiting, connected, asked_at, retry, fresh, is_unreachable, reached, loss) = Default::default();
        let (noticed_at, ahead, extended_at, asked_ahead) = Default::default();
        Self {
            proof: genesis.extensions.basalt_proof(),
            inquiry: None,
            weighed: None,
            work_to_match: headers::work_to_match(&*store, books.as_ref()),
            checkpoints: Checkpoints::open(&*store),
            keeping: Keeping::open(&*store),
            signed_from: BasaltHeight::ZERO,
            awaits_signature: false,
            refusal: None,
            was_refused: false,
            genesis,
            store,
            books,
            stored,
            noticed_at,
            last_logged: RefCell::default(),
            ahead,
            extended_at,
            asked_ahead,
            waiting,
            connected,
            asked_at,
            retry,
            fresh,
            is_unreachable,
            doubt: None,
            newest_time: None,
            asked_for_time: false,
            old_coinbases: OldCoinbases::default(),
            is_reading_old_blocks: false,
            reached_before: reached,
            chain_moved: Timer::default(),
            reached,
            winner,
            loss,
            counts: RefCell::default(),
        }
    }

    pub fn books(&self) -> Option<&Books> {
        self.books.as_ref()
    }

    /// The books, if the server has lately confirmed that they are at its tip, and nothing shows the server to be behind.
    ///
    /// Funds are lost if a node answers from a tip of the past, since it would send depositors to an address whose keys may be gone.
    pub fn current(&self, now: Millis) -> Option<&Books> {
        let is_current = |books: &&Books| {
            books.height() >= self.reached
                && self.is_signed(books)
                && self.is_no_loser(books.height(), books.block())
        };
        self.at_servers_tip(now).filter(|_| self.work_to_match.is_none()).filter(is_current)
    }

    fn is_no_loser(&self, height: BasaltHeight, hash: bitcoin::BlockHash) -> bool {
        self.winner.is_none_or(|winner| hash == winner.hash || height > winner.height)
    }

    fn at_servers_tip(&self, now: Millis) -> Option<&Books> {
        self.books().filter(|_| self.fresh.is_running(now))
    }

    /// Notes how far Basalt had got when both layers signed for the sealed block.
    pub fn follow_seals(&mut self, chain: &Chain) {
        let buried = Some(chain.sealed_header().basalt_height);
        // Headers repeat the vault's first height until a later one is buried.
        let buried = buried.filter(|&height| height > self.genesis.basalt.height);
        self.reached = buried.map(|height| height.plus(BURIED_DEPTH - 1)).unwrap_or_default();
    }

    /// The next request, unless one is outstanding.
    pub fn ask(&mut self, now: Millis) -> Option<Request> {
        if self.asked_at.is_some() || self.retry.is_running(now) || self.waits_for_chain(now) {
            return None;
        }
        self.asked_at = Some(now);
        let (height, parent) = match self.wanted_again(now) {
            Some(height) => (height, None),
            None => (
                self.books().map_or(self.genesis.basalt.height, |books| books.height().plus(1)),
                self.at_servers_tip(now).map(Books::block),
            ),
        };
        Some(Request::Block { height, parent, was_refused: std::mem::take(&mut self.was_refused) })
    }

    /// The block to read in place of the books' next one, if there is any.
    fn wanted_again(&mut self, now: Millis) -> Option<BasaltHeight> {
        let for_rescan = self.waiting.as_ref().and_then(|it| it.rescan.wanted());
        if let Some(height) = for_rescan.or(self.inquiry.as_ref().map(Inquiry::wanted)) {
            return Some(height);
        }
        // Every other request checks the tip, so that a server which lacks that block is still followed.
        let tip = self.current(now).filter(|_| self.newest_time.is_none());
        let tip = tip.or(self.at_servers_tip(now).filter(|_| self.awaits_signature));
        let tip = tip.map(Books::height).filter(|&it| it > self.genesis.basalt.height);
        self.asked_for_time = !self.asked_for_time && tip.is_some();
        if self.asked_for_time {
            return tip;
        }
        if let Some(height) = self.ask_for_coinbase(now) {
            return Some(height);
        }
        self.asked_ahead = self.current(now).and(self.ahead.as_ref()).and_then(Ahead::wanted);
        self.asked_ahead
    }

    /// What [`ask`](Self::ask) waits for after a failure.
    pub fn timer(&self) -> Timer {
        self.retry
    }

    pub fn handle_block(&mut self, fetched: Fetched, Now { steady: now, wall }: Now) -> Result<(), Alarm> {
        let Some(asked_at) = self.asked_at.take() else { return Ok(()) };
        if self.asked_for_time {
            if let Fetched::Block { block, .. } = fetched
                && self.books().is_some_and(|books| books.block() == block.hash)
            {
                self.note_time(&block);
                self.check_stored_tip(&block);
            }
            return Ok(());
        }
        if std::mem::take(&mut self.old_coinbases.is_asked) {
            self.read_coinbase(fetched, now);
            return Ok(());
        }
        self.is_unreachable = matches!(fetched, Fetched::Failed(_) | Fetched::OtherChain);
        if let Some(height) = self.asked_ahead.take() {
            self.read_ahead(height, fetched, now);
            return Ok(());
        }
        self.handle_wanted_block(fetched, asked_at, Now { steady: now, wall })
    }

    /// Takes the books' next block, or the one that their rescan or their inquiry wants.
    fn handle_wanted_block(
        &mut self,
        fetched: Fetched,
        asked_at: Millis,
        Now { steady: now, wall }: Now,
    ) -> Result<(), Alarm> {
        let was_fresh = std::mem::take(&mut self.fresh);
        if let Fetched::Failed(Failure::Unavailable(_)) = fetched {
            // A rescan or an inquiry goes on where it was, or a long one would never end at a server that fails now and then.
            self.doubt = None;
            self.retry.start(now, timeouts::BLOCK_RETRY_AFTER);
            return Ok(());
        }
        let (waiting, inquiry) = (self.waiting.take(), self.inquiry.take());
        let is_rescanning = waiting.is_some();
        let doubt = self.doubt.take();
        // Books that have reached the winner defend it by its work.
        let has_won = self.books().is_some_and(|books| self.is_no_loser(books.height(), books.block()));
        let at_tip = match fetched {
            Fetched::Block { block, .. } if self.puts_off_for_coinbases(&block, now) => false,
            Fetched::Block { block, tip, tip_hash } if has_won || self.is_no_loser(tip, tip_hash) => {
                let (hash, before) = (block.hash, self.books().map(Books::block));
                match self.read(block, tip, (waiting, inquiry), wall) {
                    Err(Stop::Alarm(alarm)) => {
                        self.retry.start(now, timeouts::BASALT_FRESH_FOR);
                        return Err(alarm);
                    }
                    Err(Stop::Refused(refusal)) => self.refuse(refusal, now),
                    Ok(()) => {}
                }
                // A short rescan is like a slow download of the next block. It confirms nothing, and fails no client's call.
                if is_rescanning || self.waiting.is_some() {
                    self.fresh = was_fresh;
                    return Ok(());
                }
                let after = self.books().map(Books::block);
                after != before
                    && after == Some(hash)
                    && self.books().is_some_and(|books| books.height() >= tip)
            }
            Fetched::NoneYet { tip, .. } if self.books().is_some_and(|books| books.block() == tip) => {
                self.refusal.take_if(|_| !self.awaits_signature);
                true
            }
            Fetched::OtherChain => {
                self.retry.start(now, timeouts::BASALT_FRESH_FOR);
                return Err(Alarm::WrongBasalt);
            }
            // A Basalt whose tip is below ours, or beside it, is itself catching up. So is one that has not passed the winner of a reorg.
            Fetched::Block { .. } | Fetched::NoneYet { .. } | Fetched::Failed(_) => {
                if let Fetched::NoneYet { tip, height } = fetched
                    && (has_won || self.is_no_loser(height, tip))
                {
                    self.weigh_shorter(height, tip, wall);
                }
                self.doubt = Doubt::after(doubt, &fetched, now);
                self.retry.start(now, timeouts::BLOCK_RETRY_AFTER);
                false
            }
        };
        if at_tip {
            self.fresh.start(asked_at, timeouts::BASALT_FRESH_FOR);
        }
        Ok(())
    }

    /// The block is asked for again, since another server may have the true one, and since its time may come.
    fn refuse(&mut self, refusal: Refusal, now: Millis) {
        let is_repeated = self.refusal.replace(refusal).is_some();
        self.retry.start(
            now,
            if is_repeated { timeouts::REFUSED_BLOCK_RETRY_AFTER } else { timeouts::BLOCK_RETRY_AFTER },
        );
        self.was_refused = true;
    }

    /// Keeps track of the buried deposits to `vaults`, oldest first, which must be those that the buried baton has yet to reach.
    pub fn look_ahead(&mut self, vaults: &[&Vault]) {
        let addresses = Vec::from_iter(vaults.iter().copied().map(Address::from));
        let rules = self.books().map_or(self.genesis.first_rules(), Books::rules);
        if self.ahead.take_if(|ahead| !ahead.is_for(&addresses, rules)).is_some() {
            self.loss.set(None);
        }
        let (Some(_), Some(buried), Some(books)) = (vaults.first(), self.buried(), &self.books) else {
            return;
        };
        if self.extended_at.replace(books.block()) == Some(books.block()) && self.ahead.is_some() {
            return;
        }
        let ahead = self.ahead.get_or_insert_with(|| Ahead::new(&self.genesis, vaults, rules));
        if ahead.extend(&*self.store, buried).is_err() {
            self.ahead = None;
        }
        self.loss.set(None);
    }

    pub fn is_reading_ahead(&self) -> bool {
        self.ahead.as_ref().is_some_and(|ahead| ahead.wanted().is_some())
    }

    fn read_ahead(&mut self, height: BasaltHeight, fetched: Fetched, now: Millis) {
        let Some(ahead) = self.ahead.as_mut().filter(|ahead| ahead.wanted() == Some(height)) else { return };
        let Fetched::Block { block, .. } = fetched else {
            return self.retry.start(now, timeouts::BLOCK_RETRY_AFTER);
        };
        if ahead.read(&*self.store, &block).is_err() {
            // The books are on another branch too, and must follow first.
            (self.ahead, self.fresh) = Default::default();
        }
        self.loss.set(None);
    }

    fn read(
        &mut self,
        block: Arc<BasaltBlock>,
        servers_tip: BasaltHeight,
        (waiting, inquiry): (Option<Waiting>, Option<Inquiry>),
        wall: Millis,
    ) -> Result<(), Stop> {
        if self.books.is_none() {
            // The height of another network's chain must not outlast the operator's mistake.
            let books = Books::open(&self.genesis, &block).inspect_err(|_| self.set_winner(None))?;
            self.stored.replace(Some(&books));
            self.books = Some(books);
            filters::add(&*self.store, self.genesis.basalt.height, &block);
            self.begin_headers(&block);
            return Ok(());
        }
        let mut next = match waiting {
            Some(mut waiting) => match waiting.rescan.read(&block) {
                Ok(()) => waiting,
                Err(Reorganized) => return Ok(()),
            },
            None => {
                let checked = self.check(block, servers_tip, inquiry, wall)?;
                let Some(((block, tip), books)) = checked.zip(self.books()) else { return Ok(()) };
                Waiting { rescan: books.rescan_for(&self.genesis, &block), block, tip }
            }
        };
        next.rescan.read_stored(&*self.store);
        if next.rescan.wanted().is_some() {
            self.waiting = Some(next);
            return Ok(());
        }
        self.connect(&next)?;
        self.note_age(servers_tip);
        Ok(())
    }

    fn connect(&mut self, Waiting { block, tip, rescan }: &Waiting) -> Result<(), Alarm> {
        let (store, Some(books)) = (&*self.store, &mut self.books) else { return Ok(()) };
        let entries = books.connect_block(block, rescan)?;
        (self.refusal, self.awaits_signature) = (None, false);
        self.counts.get_mut().clear();
        let baton = books.baton();
        PRICES.put(store, &books.height().0.into(), &((baton.prices.rate, baton.paid), baton.holder));
        filters::add(store, books.height(), block);
        // No later rescan starts earlier, not even for a handover that replaces this one in a reorg.
        if let Some(start) = rescan.start {
            filters::remove_before(store, start);
        }
        self.last_logged.take();
        for credit in &entries.credits {
            CREDITS.put(store, &credit.number, credit);
        }
        Settlement::connect(store, books.height(), books.block(), &entries.settlements);
        note_replaced(store, books, &entries.payouts);
        for payout in &entries.payouts {
            // Payouts that a reorg undid may have started inside this one, and would shadow it.
            let undone = PAYOUTS.scan(store, &payout.first.0, usize::from(u16::MAX));
            for undone in undone.iter().take_while(|undone| undone.first < payout.end) {
                PAYOUTS.remove(store, &undone.first.0);
            }
            PAYOUTS.put(store, &payout.first.0, payout);
        }
        self.stored.connected(books);
        self.keep_connected(tip.height(), block, rescan);
        self.take_checkpoint();
        self.keep_header(tip);
        self.note_time(block);
        self.connected = Some((Arc::clone(block), entries));
        Ok(())
    }

    fn note_time(&mut self, block: &BasaltBlock) {
        self.newest_time = Some(Millis(u64::from(block.time) * 1000));
    }

    /// Whether the books are at another block than at the last call. A sync of the store makes them durable.
    pub fn has_moved(&mut self) -> bool {
        self.books.as_ref().is_some_and(|books| self.noticed_at.replace(books.block()) != Some(books.block()))
    }

    /// The block that the last reply added to the books, if it added one.
    pub fn take_connected(&mut self) -> Option<Connected> {
        self.connected.take()
    }

    fn set_winner(&mut self, tip: Option<Winner>) {
        self.winner = tip;
        WINNER.put(&*self.store, &(), &tip);
    }

    /// Our newest block has lost a reorg. The logs are about to be overwritten from here on, so the snapshot must
    /// not stay on the losing branch.
    fn step_back(&mut self) {
        let lost = self.books().map(Books::baton).copied();
        self.noticed_at = None;
        self.counts.get_mut().clear();
        self.drop_checkpoints(self.books().map_or(BasaltHeight::ZERO, Books::height));
        self.books = self.books.take().and_then(|mut books| books.disconnect_block().then_some(books));
        self.stored.disconnected(self.books.as_ref());
        self.note_undone(lost);
        if self.books.is_none() {
            self.books = self.newest_checkpoint();
            self.stored.replace(self.books.as_ref());
        }
    }

    /// Notes the payouts that lie between the books and the baton that they have just `lost`.
    ///
    /// Books that start again do not know the fork yet. They note an empty range, below which [`note_replaced`] looks for it.
    fn note_undone(&self, lost: Option<Baton>) {
        let (store, kept) = (&*self.store, self.books().map(Books::baton));
        let Some(lost) = lost.filter(|lost| kept.is_none_or(|kept| kept.outpoint != lost.outpoint)) else {
            return;
        };
        let (first, end) = (kept.unwrap_or(&lost).paid, lost.paid);
        let payout = PayoutRecord::mined(store, end, first);
        let txid = payout.as_ref().map_or(lost.outpoint.txid, |it| it.txid);
        let was_buried = payout.is_some_and(|it| was_seen_buried(store, &it));
        UndonePayouts { number: UndonePayouts::count(store), txid, first, end, was_buried }.save(store);
    }

    /// Forgets the books' branch, and reads the server's, even if it is shorter. It begins at the oldest checkpoint if the server has
    /// got that far, since a pruned one lacks the vault's first block.
    ///
    /// Funds are lost if signers do so while the longer branch may be the true one, since they would pay from a vault that is short.
    pub fn start_over(&mut self) {
        let lost = self.books().map(Books::baton).copied();
        let servers_tip = self.doubt.take().map(|it| it.servers_tip);
        let kept = self.checkpoints.oldest().filter(|&oldest| Some(oldest) <= servers_tip);
        (self.books, self.noticed_at, self.inquiry) = (None, None, None);
        self.counts.get_mut().clear();
        self.drop_checkpoints(kept.map_or(BasaltHeight::ZERO, |it| it.plus(1)));
        self.note_undone(lost);
        self.books = self.newest_checkpoint();
        // The answer to a request that is out would be taken for the first block.
        debug_assert!(self.asked_at.is_none());
        self.stored.replace(self.books.as_ref());
        self.set_winner(None);
        self.set_work_to_match(None);
    }

    /// How many mature coins at `address` are worth at least `least`. However often clients ask, they are counted once for each block.
    pub fn count_from(&self, address: Address, least: Sats) -> usize {
        let Some(books) = self.books() else { return 0 };
        let coins = books.at(address).largest_first().take_while(|&(_, amount)| amount >= least);
        let count = || coins.filter(|(coin, _)| books.is_mature(coin)).count();
        *self.counts.borrow_mut().entry((address, least)).or_insert_with(count)
    }

    /// The newest baton that is buried.
    pub fn buried_baton(&self) -> Option<&Baton> {
        self.books()?.baton_at_depth(BURIED_DEPTH as usize)
    }

    /// The emergency payout that relies on the `last` final block, even if a reorg has undone it.
    pub fn settlement(&self, last: BlockId) -> Option<Settlement> {
        Settlement::load(&*self.store, last)
    }

    /// Keeps one that this node did not see buried, and whose block it is about to settle.
    pub fn keep(&self, settlement: &Settlement) {
        settlement.save(&*self.store);
    }

    /// The mined payout that pays `seq`.
    pub fn payout_of(&self, seq: Seq) -> Option<PayoutRecord> {
        PayoutRecord::mined(&*self.store, self.books()?.baton().paid, seq)
    }

    /// Whether Basalt's best chain holds the newest credit of `chain`, and so every credit before it.
    pub fn backs(&self, chain: &Chain) -> bool {
        self.holds(chain.last_credit())
    }

    /// The same for any log that ends in `newest`.
    pub fn holds(&self, newest: Option<&Credit>) -> bool {
        newest.is_none_or(|credit| self.logged(credit.number).as_ref() == Some(credit))
    }

    /// The [`Books::loss`] at the tips of both chains.
    pub fn loss(&self, chain: &Chain) -> Sats {
        let Some(books) = self.books() else { return Sats::ZERO };
        let inputs = (books.block(), chain.tip(), chain.offices().len());
        let known = self.loss.get().filter(|&(of, _)| of == inputs);
        let (_, loss) = known.unwrap_or_else(|| (inputs, self.loss_if(chain, |_| true)));
        self.loss.set(Some((inputs, loss)));
        loss
    }

    /// What that comes to if deposits at an old address repay nothing unless it `will_sweep` them.
    pub fn loss_if(&self, chain: &Chain, will_sweep: impl Fn(super::coins::Address) -> bool) -> Sats {
        let Some(books) = self.books() else { return Sats::ZERO };
        let next = chain.last_credit().map_or(0, |credit| credit.number.saturating_add(1));
        let on_the_way = (next..=u64::MAX).map_while(|number| self.logged(number));
        let ahead = self.ahead.as_ref().map_or(&[][..], |ahead| &ahead.claims);
        books.loss_with(chain, on_the_way.take(MAX_CREDITS_ON_THE_WAY), ahead, will_sweep)
    }

    pub fn logged(&self, number: u64) -> Option<Credit> {
        if number >= self.books()?.credits() {
            return None;
        }
        let mut last = self.last_logged.borrow_mut();
        if let Some(credit) = last.iter().flatten().find(|credit| credit.number == number) {
            return Some(credit.clone());
        }
        *last = [CREDITS.get(&*self.store, &number), last[0].take()];
        last[0].clone()
    }

    /// A store that has failed shows every row as missing, until the node stops.
    pub fn can_read(&self) -> bool {
        self.store.health().is_ok()
    }

    /// What headers repeat of the newest baton at `height`, once that is buried.
    fn posted(&self, height: BasaltHeight) -> Option<((FeeRate, Seq), Epoch)> {
        if height == self.genesis.basalt.height {
            return Some(((self.genesis.params.opening_price, Seq::ZERO), Epoch::ZERO));
        }
        (height <= self.buried()?).then(|| PRICES.get(&*self.store, &height.0.into()))?
    }
}

/// Whether the books had read the block that buried `payout`. A reorg leaves the prices above the books' height in place.
fn was_seen_buried(store: &dyn store::Store, payout: &PayoutRecord) -> bool {
    payout.mined_at.is_some_and(|at| PRICES.get(store, &at.plus(BURIED_DEPTH - 1).0.into()).is_some())
}

/// While books that have started again are read, finds the first stored payout that their branch lacks, and notes it and all later ones as undone.
///
/// `mined` are the payouts of the books' newest block, which must not be stored yet.
fn note_replaced(store: &dyn store::Store, books: &Books, mined: &[PayoutRecord]) {
    let Some(UndonePayouts { first: end, .. }) = UndonePayouts::last(store) else { return };
    let starts = mined.iter().map(|it| it.first).chain([books.baton().paid]);
    let replaced = starts
        .take_while(|&first| first < end)
        .filter_map(|first| PAYOUTS.get(store, &first.0))
        .find(|old| old.mined_at <= Some(books.height()) && !mined.contains(old));
    if let Some(old @ PayoutRecord { txid, first, .. }) = replaced {
        let was_buried = was_seen_buried(store, &old);
        UndonePayouts { number: UndonePayouts::count(store), txid, first, end, was_buried }.save(store);
    }
}

impl Peg for Follower {
    fn buried(&self) -> Option<BasaltHeight> {
        // Funds are lost if a deposit counts before a signed block vouches for it.
        let books = self.books().filter(|books| self.is_signed(books))?;
        let buried = books.height().0.saturating_sub(BURIED_DEPTH - 1);
        Some(BasaltHeight(buried).max(self.genesis.basalt.height))
    }

    fn credit(&self, number: u64) -> Option<Credit> {
        self.logged(number).filter(|credit| Some(credit.basalt_height) <= self.buried())
    }

    fn price(&self, height: BasaltHeight) -> Option<(FeeRate, Seq)> {
        self.posted(height).map(|(price, _)| price)
    }

    fn unburied(&self) -> Vec<(FeeRate, Seq)> {
        let Some((buried, books)) = self.buried().zip(self.books()) else { return Vec::new() };
        let heights = buried.plus(1).0..=books.height().0;
        heights.map_while(|it| PRICES.get(&*self.store, &it.into())).map(|(posted, _)| posted).collect()
    }

    fn holder(&self, height: BasaltHeight) -> Option<Epoch> {
        self.posted(height).map(|(_, holder)| holder)
    }

    fn block_hash(&self, height: BasaltHeight) -> Option<bitcoin::BlockHash> {
        (height <= self.buried()?).then(|| headers::hash_at(&*self.store, height))?
    }

    fn is_vault(&self, script: &bitcoin::Script, sets: usize) -> Option<bool> {
        Address::of(script).map_or(Some(false), |address| self.books()?.is_among_first(sets, address))
    }
}
