//! One node's part in keeping the vault, as a state machine: events in, actions out.
//!
//! Every node follows Basalt. One that holds a key with a seat also signs, and a device in office also coordinates.
//!
//! Questions go to a borrowed view of their subject: [`Basalt`], [`Finality`], [`Deposits`], [`Addresses`], [`Reserve`], [`Payouts`]
//! or [`Coordination`].

mod addresses;
mod basalt;
mod coordination;
mod deposit_answers;
mod deposit_log;
mod expectation;
mod false_branch;
mod finality;
mod forward_waits;
mod found_payments;
mod losses;
mod payouts;
mod pruning;
mod recovery;
mod reserve;
mod settlements;
pub(crate) mod sweep_waits;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::sync::Arc;

use books::alarm::Alarm;
use books::basalt::Reply;
use books::burials::Burials;
use books::follower::Follower;
use books::ledger::Books;
use chain::{Chain, Genesis, Office, Relation};
use policy::priority::Priority;
use policy::tx::forward::ForwardFees;
use policy::view::chains::View;
use policy::view::mempool::{Mempool, MempoolView};
use policy::view::places::{self, awaits_seating};
use policy::view::poller::Poller;
use policy::view::vaults::{self, Vaults};
use primitives::{BasaltHeight, BlockId, Epoch, Height, Key, Millis, Now, Sats, Sender, Slot, Timer};
use signer::Signer;
use store::SharedStore;

pub use self::addresses::Addresses;
pub use self::basalt::Basalt;
pub use self::coordination::Coordination;
pub use self::deposit_answers::Deposits;
pub use self::finality::Finality;
pub use self::losses::{Losses, is_stuck};
pub use self::payouts::Payouts;
pub use self::recovery::{Awaits, Recovery};
pub use self::reserve::Reserve;
use cosign::coordinator::Coordinator;
use cosign::protocol::context::{Action, Context};
use cosign::protocol::deposits::KnownDeposits;
use cosign::protocol::job::{Done, Job, Outcome, Task};
use cosign::protocol::message::Message;
use cosign::signer::Cosigner;
use deposits::log::DepositLog;
use deposits::status::deposits::forwards;
use deposits::tracker::Tracker;
use policy::view::announcement::Announcement;
use policy::view::pool::Pool;

use crate::status::recycle::Recycle;
use crate::timeouts;

/// Something that happened.
#[derive(Debug)]
pub enum Event {
    /// The [next wake](Custody::next_wake) has come, or the [`World`] has changed. What is in no hurry needs a few a second besides.
    Tick,
    /// A message from the holder of a key.
    Message {
        /// The sender, as the transport has established it.
        from: Key,
        /// What it said.
        message: Message,
    },
    /// Another node says that these deposits wait for a forward.
    Announced(Sender, Vec<Announcement>),
    /// Basalt's answer to a request.
    Basalt(Reply),
    /// The result of a job.
    Done(Done),
}

/// What the rest of the node knows.
pub struct World<'a> {
    /// Larkspur.
    pub chain: &'a Chain,
    /// The time.
    pub now: Now,
    /// Whether the node has caught up with its peers. Until then it signs nothing.
    pub ready: bool,
    /// The block that this device last voted to seal, if that is still undecided.
    pub lock: Option<BlockId>,
    /// The signing keys that were heard from lately, this node's own included.
    pub live: &'a BTreeSet<Key>,
}

/// One node's part in keeping the vault.
pub struct Custody {
    pub(crate) genesis: Arc<Genesis>,
    store: SharedStore,
    follower: Follower,
    /// See [`Basalt::was_followed`].
    has_reached_tip: bool,
    /// Whether the node has caught up with its peers at any time since it started.
    has_caught_up: bool,
    burials: Burials,
    /// See [`await_settlement_at`](Self::await_settlement_at).
    awaited_settlement: Option<Height>,
    vaults: Vaults,
    mempool: Mempool,
    planned_delay: Cell<Option<payouts::PlannedDelay>>,
    forward_waits: RefCell<forward_waits::ForwardWaits>,
    late_sweeps: RefCell<Arc<sweep_waits::LateSweeps>>,
    poller: Poller,
    expectation: expectation::Expectation,
    tracker: Tracker,
    log: DepositLog,
    pool: Pool,
    /// Runs from a Basalt block until the tracker's deposits are to be announced.
    announcing: Option<Timer>,
    /// Runs until the next part of the log is read, if there is more.
    reading: Timer,
    next_wake: Option<Millis>,
    signer: Cosigner,
    /// See [`await_stamp`](Self::await_stamp).
    stamped: Option<Height>,
    coordinator: Option<Coordinator>,
    /// The epoch that was in office at the last event.
    office: Option<Epoch>,
    /// An alarm that only a restart clears.
    alarm: Option<Alarm>,
    recovery: Option<Recovery>,
    /// Basalt's height when this node last had a recovery under way.
    recovering_at: BasaltHeight,
    /// Since when the server has lacked the branch that undid a credit.
    branch_doubted_since: Option<Slot>,
}

impl Custody {
    /// Picks up from what `store` holds. `signer` has this process's keys: a device's, or some producers'.
    pub fn open(genesis: Arc<Genesis>, store: SharedStore, signer: impl Into<Signer>) -> Self {
        let signer = signer.into();
        let mut follower = Follower::open(genesis.clone(), store.clone());
        follower.newest_time = basalt::TIME.get(&*store, &());
        let recovering_at = losses::RECOVERING_AT.get(&*store, &()).unwrap_or_default();
        let tracker = Tracker::open(store.clone());
        let log = DepositLog::open(store.clone(), &tracker);
        deposits::released::old_thefts::look_for_them(&genesis, &mut follower, &log, &tracker.records);
        Self {
            store: store.clone(),
            follower,
            has_reached_tip: false,
            has_caught_up: false,
            burials: Burials::default(),
            awaited_settlement: None,
            vaults: Vaults::open(store, signer.keys().collect()),
            mempool: Mempool::default(),
            planned_delay: Cell::default(),
            forward_waits: RefCell::default(),
            late_sweeps: RefCell::default(),
            poller: Poller::default(),
            expectation: expectation::Expectation::default(),
            log,
            tracker,
            pool: Pool::default(),
            announcing: Some(Timer::default()),
            reading: Timer::default(),
            next_wake: None,
            signer: Cosigner::new(signer),
            stamped: None,
            coordinator: None,
            office: None,
            alarm: None,
            recovery: None,
            recovering_at,
            branch_doubted_since: None,
            genesis,
        }
    }

    /// From now on this node signs nothing that one of `devices` proposes. They can still sign, and another device steps in for them.
    pub fn refuse_coordinators(&mut self, devices: Vec<Key>) {
        self.signer.refused = devices;
    }

    /// The two chains and the mempool as this node last saw them, however long ago that was.
    pub(crate) fn view<'a>(&'a self, chain: &'a Chain) -> Option<(View<'a>, MempoolView<'a>)> {
        let books = self.follower.books()?;
        Some((
            View {
                genesis: &self.genesis,
                chain,
                books,
                vaults: &self.vaults,
                loss: self.follower.loss(chain),
                is_halted: self.is_halted_by_a_credit(),
            },
            self.mempool.view(books)?,
        ))
    }

    /// Takes one event, and does all that has become possible.
    pub fn handle(&mut self, event: Event, world: &World) -> Vec<Action> {
        let mut poller = std::mem::take(&mut self.poller);
        let World { chain, lock, live, .. } = *world;
        let refused = &self.signer.refused.clone();
        let of_quorum = self.coordinator.as_ref().map_or(Millis::ZERO, Coordinator::quorums_operation_time);
        let mut cx = Context {
            operation: self.signer.signer.operation_time().max(of_quorum),
            now: world.now.steady,
            chain,
            lock,
            stamped: self.stamped,
            awaited_settlement: self.awaited_settlement.filter(|&height| height > chain.sealed().height),
            needs_a_settlement: self.finality().needs_a_settlement(chain),
            live,
            refused,
            poller: &mut poller,
            actions: Vec::new(),
        };
        self.follow_office(chain);
        // No round of signing waits for the log of deposits.
        let reads_log = matches!(
            event,
            Event::Tick
                | Event::Basalt(Reply::Block(_) | Reply::OldBlock(_))
                | Event::Done(Done(_, Priority::Address))
        );
        let is_tick = matches!(event, Event::Tick);
        let is_about_a_block = matches!(event, Event::Basalt(Reply::Block(_)));
        match event {
            Event::Tick => {}
            Event::Message { from, message } => self.handle_message(&mut cx, from, message),
            Event::Announced(from, announcements) => self.pool.add(from, announcements),
            Event::Basalt(reply) => self.handle_reply(&mut cx, reply, world.now),
            Event::Done(Done(outcome, priority)) => {
                self.coordinator.iter_mut().for_each(|it| it.job_done(cx.now, priority));
                self.handle_outcome(&mut cx, outcome, priority)
            }
        }
        if is_about_a_block {
            self.leave_false_branch(chain, world.now);
        }
        self.derive(&mut cx, world.ready);
        self.look_ahead(chain);
        self.expect_handover(chain);
        self.check_credits(chain);
        // A node that restarted with older books could follow a server that has stalled on the losing branch, and forget its alarm.
        if self.recovery.is_some() && self.follower.has_moved() {
            cx.actions.push(Action::Sync);
        }
        self.check_chains(&cx);
        self.act(&mut cx, world.ready);
        if is_tick && self.has_more_to_read(cx.now) {
            self.read_on(&cx);
        }
        if reads_log && !self.tracker.is_reading() {
            self.read_deposit_log(&mut cx);
            let is_done = self.log.is_idle(chain, &self.tracker);
            self.reading =
                if is_done { Timer::default() } else { Timer::started(cx.now, timeouts::BUSY_TICK) };
        }
        self.tracker.offer_sightings(chain);
        self.announce(&cx, world.ready);
        self.ask_basalt(&mut cx);
        self.coordinator.iter_mut().for_each(|it| it.jobs_begun(cx.now, &cx.actions));
        let actions = cx.actions;
        self.poller = poller;
        self.next_wake = self.first_deadline(world.now.steady);
        actions
    }

    /// When, on the steady clock, a [tick](Event::Tick) is due even if nothing happens.
    pub fn next_wake(&self) -> Option<Millis> {
        self.next_wake
    }

    fn first_deadline(&self, now: Millis) -> Option<Millis> {
        let is_busy = self.signer.is_busy() || self.coordinator.as_ref().is_some_and(Coordinator::is_busy);
        let timers = [self.follower.timer(), self.reading, self.announcing.unwrap_or_default()]
            .into_iter()
            .chain(self.poller.timers())
            .chain([self.pool.timer(), self.expectation.timer()])
            .chain(self.coordinator.iter().flat_map(Coordinator::timers))
            .chain(is_busy.then(|| Timer::started(now, timeouts::BUSY_TICK)));
        // Only a tick reads the log, so no other event may put that off.
        let is_overdue = self.reading != Timer::default() && !self.reading.is_running(now);
        if is_overdue || self.has_more_to_read(now) { Some(now) } else { Timer::first_end(timers, now) }
    }

    /// A new device begins to coordinate when it takes office, and a retired one stops.
    fn follow_office(&mut self, chain: &Chain) {
        if self.office.replace(chain.office().epoch()) != Some(chain.office().epoch()) {
            let device = self.signer.keys().find(|key| chain.federation().index_of(key).is_some());
            let former = self.coordinator.take().filter(|former| Some(former.key) == device);
            self.coordinator = device.map(|key| former.unwrap_or_else(|| Coordinator::new(key)));
        }
    }

    fn handle_message(&mut self, cx: &mut Context, from: Key, message: Message) {
        match (message, &mut self.coordinator) {
            (Message::Proposal(proposal), _) => self.signer.receive(cx, from, proposal),
            (Message::NonceRequest(request), _) => self.signer.receive_nonce_request(cx, from, request),
            (Message::SessionProposal(proposal), _) => {
                self.signer.receive_session_proposal(cx, from, proposal)
            }
            (Message::Answer { txid, answer }, Some(coordinator)) => {
                coordinator.handle_answer(cx, from, txid, answer)
            }
            (reply, Some(coordinator)) => coordinator.receive(cx, from, &reply),
            (_, None) => {}
        }
    }

    fn handle_block(&mut self, cx: &mut Context, fetched: books::basalt::Fetched, now: Now) {
        let before = self.follower.books().map(Books::block);
        let refused = self.follower.refusal();
        if let Err(alarm) = self.follower.handle_block(fetched, now) {
            self.raise(alarm);
        }
        if let Some(refusal) = self.follower.refusal().filter(|&it| Some(it) != refused) {
            tracing::warn!("{refusal}");
        }
        self.has_reached_tip |= self.follower.current(cx.now).is_some();
        if let (Some((block, entries)), Some(books)) = (self.follower.take_connected(), self.follower.books())
        {
            let forwards = |epoch| forwards(cx.chain, books, epoch);
            self.tracker.block_connected(books, &block, &entries, forwards);
            self.log.block_connected(block, cx.chain, books, &self.tracker);
            self.note_recycle();
            if let Some(time) = self.follower.newest_time {
                basalt::TIME.put(&*self.store, &(), &time);
            }
        }
        if let Some(books) = self.follower.current(cx.now) {
            self.tracker.reached_tip(books, |epoch| forwards(cx.chain, books, epoch));
        }
        if self.follower.books().map(Books::block) != before {
            cx.poller.refresh();
            self.pool.block_connected(self.coordinator.is_some());
            self.announcing
                .get_or_insert(Timer::started(cx.now, cosign::timeouts::announce_after(&self.genesis)));
        }
    }

    fn handle_reply(&mut self, cx: &mut Context, reply: Reply, now: Now) {
        match reply {
            Reply::Block(fetched) => self.handle_block(cx, fetched, now),
            Reply::Outputs { unspent, failed } => {
                self.pool.handle_failures(&failed, cx.now);
                let is_halted = self.is_halted_by_a_credit();
                let view = self.follower.books().map(|books| View {
                    loss: self.follower.loss(cx.chain),
                    is_halted,
                    genesis: &self.genesis,
                    chain: cx.chain,
                    books,
                    vaults: &self.vaults,
                });
                let confirmed = self.pool.handle_outputs(view.as_ref(), &unspent);
                cx.actions.extend((!confirmed.is_empty()).then_some(Action::Announce(confirmed)));
            }
            Reply::OldBlock(block) => {
                self.log.rereads.handle_block(block, self.follower.books(), &mut self.tracker, cx.now)
            }
            Reply::BlockToKeep(block) => self.follower.handle_copy(block, cx.now),
            Reply::Witnesses(witnesses) => {
                self.tracker.spenders.handle_witnesses(witnesses.ok(), &self.tracker.records, cx.now)
            }
            Reply::ConnectedBlock(block) => {
                self.burials.handle_block(block.as_deref().ok(), self.follower.proof(), cx.now)
            }
            Reply::StaleBlock(block) => {
                self.tracker.undone.handle_block(block.as_deref().ok(), &self.tracker.records, cx.now)
            }
            Reply::Mempool(Ok(snapshot)) => self.mempool.update(
                snapshot,
                cx.poller.succeeded(),
                self.basalt().height().unwrap_or_default(),
                self.follower.books(),
                &*self.store,
            ),
            Reply::Mempool(Err(_)) => {
                cx.poller.failed(cx.now);
                self.mempool.poll_failed(self.basalt().height().unwrap_or_default());
            }
            Reply::Broadcast { txid, outcome } => {
                let coordinator = self.coordinator.as_mut();
                if let Some(payout) = coordinator.and_then(|it| it.broadcast_done(cx, txid, outcome)) {
                    self.mempool.add_payout(payout);
                }
            }
        }
    }

    fn handle_outcome(&mut self, cx: &mut Context, outcome: Outcome, priority: Priority) {
        match (outcome, &mut self.coordinator) {
            (Outcome::Derived(vault), _) => {
                self.vaults.derived(cx.now, vault);
            }
            (Outcome::DerivedSighted(vault), _) => self.tracker.sets.derived(&vault),
            (Outcome::DerivedPages(pages), _) => {
                let books = self.follower.books();
                let forwards = |epoch| books.is_none_or(|books| forwards(cx.chain, books, epoch));
                self.tracker.watchlist.sealed.derived(&pages, forwards);
            }
            (Outcome::Signed { coordinator, answers, may_leave_in_a_halt }, _) => {
                self.signer.signed(coordinator, answers, may_leave_in_a_halt, priority)
            }
            (Outcome::NoncesMade { coordinator, session, nonces }, _) => {
                self.signer.nonces_made(cx, coordinator, session, nonces)
            }
            (Outcome::Stepped(task), _) => self.signer.stepped(cx, Job { priority, task: *task }),
            (Outcome::SpareNonceMade(nonce), _) => self.signer.spare_nonce_made(nonce),
            (Outcome::Verified { txid, signer, signatures, valid }, Some(coordinator)) => {
                coordinator.verified(txid, signer, signatures, valid);
            }
            (Outcome::Session(session, result), Some(coordinator)) => coordinator.worked(session, result),
            (Outcome::Verified { .. } | Outcome::Session(..), None) => {}
        }
    }

    /// A node that is catching up passes many addresses that it will never need, so it derives none on the way.
    /// One without Basalt needs them all, to tell a withdrawal to the vault from others.
    fn derive(&mut self, cx: &mut Context, ready: bool) {
        let Some(books) = self.follower.books() else { return };
        self.vaults.update(cx.chain, books);
        let signs = || is_seated(&self.signer, cx.chain, Some(books));
        if ready {
            self.vaults.look_ahead(cx.chain, signs);
        }
        if self.follower.current(cx.now).is_some() || self.follower.is_unreachable {
            let job = |(priority, signers)| Action::Work(Job { priority, task: Task::Derive(signers) });
            cx.actions.extend(self.vaults.next_derivation(cx.now, signs).map(job));
        }
    }

    /// While accounts have advances, their deposits to the offices that the buried baton has yet to reach are looked for.
    fn look_ahead(&mut self, chain: &Chain) {
        let offices = self.offices_ahead(chain);
        let vaults = Vec::from_iter(offices.iter().filter_map(|&epoch| self.vaults.of(epoch)));
        if vaults.len() < offices.len() {
            self.vaults.hurry();
        }
        self.follower.look_ahead(&vaults);
    }

    fn offices_ahead(&self, chain: &Chain) -> Vec<Epoch> {
        let Some(books) = self.follower.books() else { return Vec::new() };
        let reached = self.follower.buried_baton().map_or(0, |baton| books.place_of(baton));
        let later = chain.elected_from(reached.saturating_add(1));
        let later = later.take_while(|_| chain.advances().next().is_some());
        later.filter_map(|set| chain.office_of(set.epoch())).map(Office::epoch).collect()
    }

    /// Whether it has derived those addresses, and read their deposits. Until then they count as lost.
    fn has_looked_ahead(&self, chain: &Chain) -> bool {
        !self.follower.is_reading_ahead()
            && self.offices_ahead(chain).into_iter().all(|epoch| self.vaults.of(epoch).is_some())
    }

    /// Checks that the two chains still agree with each other.
    fn check_chains(&mut self, cx: &Context) {
        let Some(books) = self.follower.current(cx.now) else { return };
        let baton = *books.baton();
        if let Some(buried) = self.follower.buried_baton() {
            let home = places::holder(cx.chain, books, buried);
            self.signer.signer.release_pledges(buried, home, cx.chain);
        }
        if cx.chain.relation(baton.relies_on, cx.chain.sealed()) == Relation::Conflicting {
            self.raise(Alarm::BatonOffChain(baton.relies_on));
        } else if let Some(epoch) = self.vaults.off_chain(cx.chain, books)
            && !awaits_seating(cx.chain, books)
        {
            self.raise(Alarm::OfficeOffChain(epoch));
        } else if matches!(self.alarm, Some(Alarm::OfficeOffChain(_)))
            && self.addresses().in_use(cx.chain).is_some()
        {
            tracing::info!("the offices agree with Basalt again");
            self.alarm = None;
        }
    }

    /// Raises or ends the alarm for an undone credit. Call it before attesting or voting, since a seal can bring such a credit.
    pub fn check_credits(&mut self, chain: &Chain) {
        self.follower.follow_seals(chain);
        self.tracker.undone.follow_seals(chain, &self.tracker.records);
        self.recovery = Recovery::update(self.recovery.take(), chain, &self.follower);
        if self.recovery.is_some()
            && let Some(height) = self.basalt().height().filter(|&it| it != self.recovering_at)
        {
            self.recovering_at = height;
            losses::RECOVERING_AT.put(&*self.store, &(), &height);
        }
    }

    /// The operator agrees to go on at a loss of up to `most`. Returns false if no credit is undone.
    pub fn accept_loss(&mut self, most: Sats, chain: &Chain) -> bool {
        let Some(recovery) = &mut self.recovery else { return false };
        recovery.accepted = Some(most);
        self.check_credits(chain);
        true
    }

    /// The recovery from an undone credit, until a seal ends it.
    pub fn recovery(&self) -> Option<&Recovery> {
        self.recovery.as_ref()
    }

    fn raise(&mut self, alarm: Alarm) {
        // An alarm that can end must not hide one that cannot.
        let can_end = |alarm: &Alarm| matches!(alarm, Alarm::OfficeOffChain(_));
        self.alarm.take_if(|raised| can_end(raised) && !can_end(&alarm));
        self.alarm.get_or_insert_with(|| {
            tracing::error!(%alarm, "signing has stopped");
            alarm
        });
    }

    /// Brings the [recycle](Addresses::recycle) up to the block that the books have just connected.
    fn note_recycle(&self) {
        let Some(books) = self.follower.books() else { return };
        let baton = books.baton();
        Recycle::note(&*self.store, books.height(), |before| {
            if let Some(done) = before.filter(|it| it.to == baton.holder && it.done_at.is_some()) {
                return done;
            }
            let old = || books.holdings().filter(|&(address, _)| address != baton.address);
            let coins = old().map(|(address, _)| self.addresses().worth_sweeping(books, address)).sum();
            let with_dust = old().map(|(_, holding)| holding.largest_first().len()).sum();
            Recycle::after(before, baton.holder, books.height(), coins, with_dust)
        });
    }

    /// All that an attacker who has this process can read of the vault.
    #[cfg(feature = "testing")]
    pub fn expose<'a>(&'a self, chain: &'a Chain) -> Option<(View<'a>, MempoolView<'a>, &'a Pool)> {
        self.view(chain).map(|(view, mempool)| (view, mempool, &self.pool))
    }

    fn act(&mut self, cx: &mut Context, ready: bool) {
        // Funds are lost if a seal is taken as proof of a deposit. Retired keys can show a node a seal of anything.
        let is_backed = || self.follower.backs(cx.chain);
        let books = self.follower.current(cx.now).filter(|_| ready && self.alarm.is_none() && is_backed());
        let is_halted = self.is_halted_by_a_credit();
        let view = books.and_then(|books| {
            let view = View {
                genesis: &self.genesis,
                chain: cx.chain,
                books,
                vaults: &self.vaults,
                loss: self.follower.loss(cx.chain),
                is_halted,
            };
            Some((view, self.mempool.view(books)?))
        });
        let deposits =
            KnownDeposits { pool: &self.pool, found: &found_payments::Tracked(&self.tracker, cx.chain) };
        self.signer.step(cx, view.as_ref(), self.coordinator.as_mut(), deposits);
        if let Some((coordinator, (view, mempool))) = self.coordinator.as_mut().zip(view) {
            coordinator.step(cx, &view, &mempool, &self.pool, self.signer.signer.operation_time());
        }
    }

    /// A node's own deposits go through its pool like any others, and are passed on from there.
    fn announce(&mut self, cx: &Context, ready: bool) {
        if self.announcing.is_some_and(|timer| !timer.is_running(cx.now))
            && ready
            && !self.has_more_to_read(cx.now)
            && let Some((view, mempool)) = self.view(cx.chain)
            && let Some(home) = view.home()
        {
            let least_fee = ForwardFees::at(&view, home, mempool.market.urgent.scaled(3, 4)).least;
            let announcements = self.tracker.announcements(&view, least_fee);
            let sealed = &self.tracker.watchlist.sealed;
            let is_common =
                |it: &Announcement| sealed.covers(&chain::Watch::of(it.epoch, it.deposit.terms()));
            self.pool.add_found(announcements, is_common, self.coordinator.is_some());
            self.announcing = None;
        }
    }

    fn ask_basalt(&mut self, cx: &mut Context) {
        cx.actions.extend(self.follower.ask(cx.now).map(Action::Basalt));
        cx.actions.extend(self.follower.ask_for_copy(cx.now).map(Action::Basalt));
        let Some(books) = self.follower.current(cx.now) else { return };
        cx.actions.extend(self.pool.ask(cx.now).map(Action::Basalt));
        let is_on_best_chain = |block| self.tracker.records.is_on_best_chain(books, block);
        cx.actions.extend(self.tracker.spenders.ask(cx.now, is_on_best_chain).map(Action::Basalt));
        cx.actions.extend(self.tracker.undone.ask(cx.now).map(Action::Basalt));
        cx.actions.extend(self.burials.ask(cx.now).map(Action::Basalt));
        let is_expected =
            self.view(cx.chain).is_some_and(|(view, mempool)| expectation::is_expected(&view, &mempool));
        self.expectation.step(is_expected, books.baton().outpoint, cx.poller, cx.now);
        let every =
            || if self.signs(cx.chain) { timeouts::SIGNERS_POLL_EVERY } else { timeouts::OTHERS_POLL_EVERY };
        if let Some(request) = cx.poller.ask(cx.now, every, books.baton().outpoint) {
            self.mempool.poll_begun();
            cx.actions.push(Action::Basalt(request));
        }
    }

    /// What Larkspur's blocks are checked against.
    pub fn peg(&self) -> &Follower {
        &self.follower
    }

    /// Why signing has stopped, if it has.
    pub fn alarm(&self) -> Option<&Alarm> {
        self.alarm.as_ref().or_else(|| self.recovery.as_ref()?.alarm())
    }

    /// Whether its only alarm is for an undone credit. It then still signs the forwards that repay advances, or the operators would have
    /// to pay for every deposit whose forward the reorg has undone.
    pub fn is_halted_by_a_credit(&self) -> bool {
        self.alarm.is_none() && self.alarm().is_some()
    }

    /// The sets that may be asked to sign: the one in office, and those that have coins or forward. Some may come twice.
    pub fn signing_sets<'a>(&'a self, chain: &'a Chain) -> impl Iterator<Item = &'a vault::SignerSet> {
        signing_sets(chain, self.follower.books())
    }

    /// Whether this node holds a key that may be asked to sign: for the address in office, or one that has coins.
    pub fn signs(&self, chain: &Chain) -> bool {
        is_seated(&self.signer, chain, self.follower.books())
    }

    /// Names the block with the [stamp](chain::Action::Stamp) of this cold device. If seals have stopped, it makes a payout that settles it.
    pub fn await_stamp(&mut self, block: Option<BlockId>) {
        self.stamped = block.map(|block| block.height);
    }
}

fn signing_sets<'a>(
    chain: &'a Chain,
    books: Option<&'a Books>,
) -> impl Iterator<Item = &'a vault::SignerSet> {
    let in_use = books.into_iter().flat_map(|books| vaults::signing_sets(chain, books));
    [&chain.office().signers].into_iter().chain(in_use)
}

fn is_seated(signer: &Cosigner, chain: &Chain, books: Option<&Books>) -> bool {
    signing_sets(chain, books).any(|set| signer.keys().any(|key| set.seat_of(&key).is_some()))
}
