//! How a device that starts without an anchor becomes warm.
//!
//! The numbers are for 15 devices, 11 for a seal and 8 in an emergency. Any *five* then include a signer of every seal, and any
//! *eight* include a member of every roll call too. A *witness* is another device that is warm, and whose seal and Basalt height
//! this one has reached.
//!
//! The device asks the members at the same time, which [`crate::vouched`] describes. [`crate::stage`] lists the states.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use chain::Lookup::Found;
use chain::{BURIED_DEPTH, Chain, Office, RequestStatus};
use primitives::{BasaltHeight, BlockId, Digest, Epoch, Key, Millis, RequestId, StatementId};
use vault::Federation;

use crate::canvass::Canvass;
use crate::floor::Floors;
use crate::frontier::Frontier;
use crate::hot_key::Start;
use crate::marks::Marks;
use crate::newest::Newest;
use crate::pause::Timer;
use crate::record::{Identity, Record};
use crate::rounds::{Abstentions, Rounds};
use crate::sign_state::Decision;
use crate::stage::{Bound, Past, Stage};
use crate::testimony::{Answer, Answers, Testimony};
use crate::tips::{extends, has_lost};
use crate::votes::Lock;

/// No roll call stays open for longer. A node whose roll call has succeeded counts as in touch with the federation until then.
pub const LEASE: Millis = Millis(8_000);

/// By then every roll call that holds a word from before this start has ended, even by a clock that is 1% slow.
const OLD_WORDS_EXPIRE_AFTER: Millis = Millis(LEASE.0 + LEASE.0 / 100);

/// What the node has read on Basalt.
#[derive(Clone, Copy, Debug, Default)]
pub struct Basalt {
    /// Its newest block.
    pub height: BasaltHeight,
    /// The set at whose address the baton is buried, if the chain has its seating.
    pub buried_office: Option<Epoch>,
    /// The block that the buried baton relies on.
    pub paid_from: Option<BlockId>,
    /// Whether neither a block nor the mempool holds any payout. It is false until both have been read.
    pub is_untouched: bool,
    /// Whether its server does not answer, and nothing else keeps the node from having caught up.
    pub is_all_that_it_lacks: bool,
}

/// All that a signer knows besides its keys.
pub(crate) struct State {
    pub(crate) record: Record,
    /// Whether the record has changed since it was written.
    pub(crate) is_dirty: bool,
    pub(crate) stage: Stage,
    pub(crate) past: Past,
    /// The last stamp that it has signed.
    pub(crate) stamp: Option<RequestId>,
    /// Whether it has been at its marks, and level with its peers, at some time since it started.
    pub(crate) has_caught_up: bool,
    pub(crate) basalt: Basalt,
    /// Since when it has been below its mark on Basalt, and never above its present height.
    below_basalt_mark_since: Option<Millis>,
    /// An emergency quorum has stated this Basalt height, or greater ones, in one roll call.
    pub(crate) agreed_height: BasaltHeight,
    /// See [`Testimony::signed`].
    pub(crate) signed: VecDeque<[u8; 32]>,
    pub(crate) answers: Answers,
    /// The devices that have lately said that another process holds this one's key, and when.
    pub(crate) reports_of_a_copy: BTreeMap<Key, Millis>,
    /// Whether those are too many to be all liars, or its own machine says so.
    pub(crate) is_reported_copied: bool,
    /// What the operator has named, until the device can obey that.
    pub(crate) named: Option<Newest>,
    pub(crate) canvass: Canvass,
    pub(crate) floors: Floors,
    /// The last seal, and since when a deep block has waited for the next.
    pub(crate) stopped: Option<(Decision, Millis)>,
    /// The time of its last step.
    pub(crate) now: Millis,
    /// Secret, and different at every start.
    pub(crate) entropy: [u8; 32],
    /// When it started, or last gave up its record.
    began_at: Millis,
    /// The `start` of its hot keys' [certificates](crate::Certificate).
    pub(crate) start: Start,
    pub(crate) timer: Timer,
    /// The last statement that this process has voted for. In the record, a later nil vote takes its place.
    pub(crate) last_backed: Option<StatementId>,
    pub(crate) rounds: Rounds,
    pub(crate) abstentions: Abstentions,
    /// Whether eight witnesses have shown, while it was cold, that it has forgotten no pledge.
    pub(crate) lacks_no_pledge: bool,
}

/// Five of 15.
pub(crate) fn meets_every_seal(federation: &Federation) -> usize {
    federation.devices().len() - federation.threshold() + 1
}

/// Eight of 15. So many witnesses bring back any other device before a deadline.
pub fn meets_every_roll_call(federation: &Federation) -> usize {
    federation.devices().len() - federation.emergency_threshold() + 1
}

/// The random part of the identity that a cold device takes when it becomes warm.
fn next_history(entropy: [u8; 32], record: &Record) -> Digest {
    Digest::of("signer/identity", &(entropy, record.writes))
}

impl State {
    pub(crate) fn new(record: Record, is_warm: bool, entropy: [u8; 32], now: Millis) -> Self {
        let history =
            record.identity.filter(|_| is_warm).map_or(next_history(entropy, &record), |it| it.random);
        Self {
            start: Start::new(history, record.writes),
            record,
            is_dirty: false,
            stage: if is_warm { Stage::Warm { bound: None } } else { Stage::Cold },
            past: Past::Unknown,
            stamp: None,
            has_caught_up: false,
            basalt: Basalt::default(),
            below_basalt_mark_since: None,
            agreed_height: BasaltHeight::ZERO,
            signed: VecDeque::new(),
            answers: Answers::default(),
            reports_of_a_copy: BTreeMap::new(),
            is_reported_copied: false,
            named: None,
            canvass: Canvass::default(),
            floors: Floors::default(),
            stopped: None,
            now,
            entropy,
            began_at: now,
            timer: Timer::default(),
            last_backed: None,
            rounds: Rounds::default(),
            abstentions: Abstentions::default(),
            lacks_no_pledge: false,
        }
    }

    pub(crate) fn record_mut(&mut self) -> &mut Record {
        self.is_dirty = true;
        &mut self.record
    }

    pub(crate) fn is_warm(&self) -> bool {
        self.stage.is_warm()
    }

    /// Forgets how far it had come, as a reboot would. What it has signed since its start is then part of its unknown past.
    pub(crate) fn go_cold(&mut self) {
        if self.stage != Stage::Unused {
            (self.stage, self.past, self.stamp, self.began_at) = (Stage::Cold, Past::Unknown, None, self.now);
        }
        self.canvass.begin_afresh();
    }

    /// Whether it has anything left to learn from the other devices.
    pub(crate) fn is_asking(&self) -> bool {
        !self.is_warm() || self.record.frontier.is_none()
    }

    /// Where the node stands now.
    pub(crate) fn position(&self, chain: &Chain) -> Marks {
        Marks::of(chain, self.basalt.height)
    }

    /// They are written only with the next signature that needs them, so a payout waits for no disk.
    pub(crate) fn raise_marks(&mut self, chain: &Chain) {
        let (position, before) = (self.position(chain), self.record.marks);
        if before.is_none_or(|marks| marks.seal < position.seal) {
            self.record_mut().seal = chain.last_seal().cloned();
        }
        if before.is_none_or(|marks| !marks.reach(position)) {
            self.record_mut().marks = Some(before.unwrap_or(position).raised_to(position));
        }
        if self.basalt.height >= chain.office().signers.deadline() {
            self.note_emergency(chain);
        }
        // Only a warm record is whole. A cold one rises with its chain too.
        let sitting = chain.last_seal().map(|seal| seal.statement.sitting);
        if self.is_warm() && self.record.whole_in < sitting {
            self.record_mut().whole_in = sitting;
        }
    }

    pub(crate) fn note_emergency(&mut self, chain: &Chain) {
        if self.record.emergency < Some(chain.office().epoch()) {
            self.record_mut().emergency = Some(chain.office().epoch());
        }
    }

    /// Its marks, if the node is below any of them.
    pub(crate) fn unreached_marks(&self, chain: &Chain) -> Option<Marks> {
        self.record.marks.filter(|&marks| !self.position(chain).reach(marks))
    }

    /// Notes what the node has read.
    pub(crate) fn follow_basalt(&mut self, basalt: Basalt, now: Millis) {
        let is_below = self.record.marks.is_some_and(|it| basalt.height < it.basalt);
        // It states a deadline even below its mark, and a roll call may still count that word.
        if basalt.height < self.basalt.height {
            self.below_basalt_mark_since = None;
        }
        self.below_basalt_mark_since = is_below.then(|| self.below_basalt_mark_since.unwrap_or(now));
        self.basalt = basalt;
    }

    /// Whether by `time` it had been below its mark on Basalt for so long that no roll call with a word above its present height was open.
    pub(crate) fn doubts_basalt_mark(&self, time: Millis) -> bool {
        self.below_basalt_mark_since.is_some_and(|since| time >= since + OLD_WORDS_EXPIRE_AFTER)
    }

    /// Whether no roll call has succeeded above its present height, as when only a faulty server showed it that mark.
    ///
    /// Eight witnesses include a member of each, and none of them has stated more than this device has read.
    pub(crate) fn is_basalt_mark_void(&self, chain: &Chain, own: Key) -> bool {
        let later = self.witnesses(chain, own).filter(|it| self.doubts_basalt_mark(it.asked_at));
        !self.is_basalt_mark_proved(chain) && later.count() >= meets_every_roll_call(chain.federation())
    }

    /// Whether no server can have made up its mark, and Basalt will soon be back there. The books keep such blocks too.
    fn is_basalt_mark_proved(&self, chain: &Chain) -> bool {
        chain.genesis().extensions.basalt_proof().stops_forgers()
            && self.record.marks.is_some_and(|it| it.basalt < self.basalt.height.plus(BURIED_DEPTH))
    }

    pub(crate) fn lower_basalt_mark(&mut self) {
        let height = self.basalt.height;
        self.record_mut().marks.iter_mut().for_each(|marks| marks.basalt = height);
        self.below_basalt_mark_since = None;
        tracing::warn!(%height, "the other devices never saw the Basalt height that this one stated, so it goes on from theirs");
    }

    /// Takes every transition that is due, and returns the locks that the device must take on with it.
    pub(crate) fn advance(&mut self, chain: &Chain, own: Key) -> Vec<Arc<Lock>> {
        let progress = |it: &Self| {
            (
                it.stage.is_informed(),
                it.is_warm(),
                it.record.frontier,
                it.rounds.passed_in_open_seal,
                it.rounds.passed,
            )
        };
        let before = progress(self);
        let is_kept_out = !self.is_warm() && self.is_key_in_use(own);
        // A device that is kept out holds no bound, so its order waits until the named block is final or has lost.
        let can_obey = |&block: &BlockId| {
            !is_kept_out || block.height <= chain.sealed().height || has_lost(chain, block)
        };
        if let Some(block) = self.named.and_then(|newest| newest.block(chain)).filter(can_obey) {
            self.named = None;
            self.obey(block, chain, own);
        } else if !is_kept_out {
            self.follow_members(chain, own);
            if self.is_asking() && self.stage != Stage::Passed {
                self.follow_witnesses(chain, own);
            }
        } else {
            // The other process goes on signing, so nothing that this one has learned still holds.
            (self.rounds, self.lacks_no_pledge) = (Rounds::default(), false);
            self.forget_members();
        }
        let has_moved = before != progress(self);
        self.heard(chain, own).filter(|_| has_moved).filter_map(|(_, it)| it.testimony.lock.clone()).collect()
    }

    /// Takes it as given that no block beside or above `block` was final at the start. **Saved withdrawals can be lost if one was.**
    fn obey(&mut self, block: BlockId, chain: &Chain, own: Key) {
        if has_lost(chain, block) {
            tracing::warn!(
                "the other devices have made a rival of {block} final, so this one rejoins them instead"
            );
        } else if block.height > chain.sealed().height {
            if !self.stage.bound().is_some_and(|higher| extends(chain, higher.block, block)) {
                self.stage = self.stage.vouched(Bound { block, is_named: true });
            }
        } else {
            if self.record.frontier.is_none() {
                self.record_mut().frontier = Some(Frontier::START);
            }
            if self.is_past_a_deadline(chain) {
                self.note_emergency(chain);
            }
            self.become_warm(own, "the block that its operator has named is final");
        }
    }

    fn follow_witnesses(&mut self, chain: &Chain, own: Key) {
        let witnesses = Vec::from_iter(self.witnesses(chain, own).map(|it| it.testimony.clone()));
        self.rounds.hear(&witnesses, meets_every_seal(chain.federation()), chain.last_seal_number());
        if !self.is_warm() {
            self.advance_while_cold(chain, own);
        } else if self.rounds.passed.is_some() {
            self.take_frontier();
        }
    }

    fn take_frontier(&mut self) {
        (self.record.frontier, self.record.rounds_ahead, self.is_dirty) =
            (self.rounds.passed, self.rounds.ahead, true);
    }

    fn advance_while_cold(&mut self, chain: &Chain, own: Key) {
        let federation = chain.federation();

        if self.is_founding(chain) && self.heard(chain, own).count() + 1 >= federation.threshold() {
            return self.become_warm(own, "this is the network's first start");
        }
        if !self.may_yet_found(chain) && self.witnesses(chain, own).count() >= meets_every_seal(federation) {
            self.stage = self.stage.informed();
        }
        // A device pledges only once eight have stated the deadline. One of eight witnesses would then show it, so this one has no pledge.
        // Nor has it once its stamp is final, since every older block is then final or has lost.
        let had_no_emergency = self.had_no_emergency(chain, own, self.basalt.buried_office);
        let unrecorded = self.first_unrecorded_set(chain, own);
        let holds_every_pledge = self.had_no_emergency(chain, own, unrecorded);
        let has_no_pledge = had_no_emergency
            || holds_every_pledge
            || self.stamped_block(chain).is_some_and(|block| block.height <= chain.sealed().height);
        let has_heard_enough = has_no_pledge
            && self.later_witnesses(chain, own).count() >= self.witnesses_for_warmth(federation);
        self.lacks_no_pledge |= has_heard_enough;
        if has_heard_enough && self.rounds.passed.is_some() {
            self.take_frontier();
            self.become_warm(own, "enough warm devices have told it what it may have signed");
        } else if self.is_stamp_paid_from(chain) && self.later_witnesses(chain, own).next().is_some() {
            self.take_frontier();
            self.become_warm(own, "Basalt has buried a payout that is younger than this process");
        }
        if self.is_warm() && !had_no_emergency {
            let before = unrecorded.filter(|_| holds_every_pledge).map(|it| Epoch(it.0.saturating_sub(1)));
            self.record_mut().emergency = self.record.emergency.max(before.or(Some(chain.office().epoch())));
        }
    }

    /// The first set on whose deadline a pledge could rest that the disk lacks. Sets with one deadline count as one.
    fn first_unrecorded_set(&self, chain: &Chain, own: Key) -> Option<Epoch> {
        self.record.identity.filter(|it| it.device == own)?;
        let deadline = chain.office_of(self.record.whole_in?)?.signers.deadline();
        chain.offices().iter().find(|it| it.signers.deadline() >= deadline).map(Office::epoch)
    }

    /// Whether no roll call has stated the deadline of a set in office, from the set `since` on.
    ///
    /// The buried baton's deadline can pass with no emergency, if sets take office while no handover is mined. No payout could then rely on a stamp.
    fn had_no_emergency(&self, chain: &Chain, own: Key, since: Option<Epoch>) -> bool {
        let never_stated = self.later_witnesses(chain, own).filter(|it| it.emergency < since);
        !self.is_past_a_deadline(chain)
            || (self.basalt.height < chain.office().signers.deadline()
                && never_stated.count() >= self.witnesses_for_warmth(chain.federation()))
    }

    /// Once informed or vouched for it would sign the first payout, and that ends the founding for itself and for all who are as late.
    pub(crate) fn may_yet_found(&self, chain: &Chain) -> bool {
        self.stage == Stage::Unused && chain.last_seal().is_none() && !self.is_past_a_deadline(chain)
    }

    /// Whether its key was unused at its start, and neither chain shows that any device has signed.
    ///
    /// After a deadline its witnesses may have informed it before it has read Basalt's mempool, so the stage does not tell.
    pub(crate) fn is_founding(&self, chain: &Chain) -> bool {
        self.past == Past::Blank && chain.last_seal().is_none() && self.basalt.is_untouched
    }

    pub(crate) fn become_warm(&mut self, device: Key, because: &str) {
        if !self.is_warm() {
            let random = next_history(self.entropy, &self.record);
            self.record_mut().identity = Some(Identity { device, random });
            self.start = Start::new(random, self.record.writes);
            self.stage = Stage::Warm { bound: self.stage.bound() };
            tracing::info!("this device is warm, because {because}");
        }
    }

    /// Whether another process with this device's key has answered, this one or its witnesses.
    pub(crate) fn is_key_in_use(&self, own: Key) -> bool {
        self.answers.of(&own).is_some() || self.is_reported_copied
    }

    /// A pledge outlasts the emergency in which it was made, until the next set's handover is buried.
    pub(crate) fn is_past_a_deadline(&self, chain: &Chain) -> bool {
        self.buried_office(chain).is_some_and(|office| self.basalt.height >= office.signers.deadline())
    }

    pub(crate) fn buried_office<'a>(&self, chain: &'a Chain) -> Option<&'a Office> {
        chain.office_of(self.basalt.buried_office?)
    }

    /// Eight of 15, which meet every roll call. An unused key has no pledge to forget, so it asks for no more devices than a seal does.
    fn witnesses_for_warmth(&self, federation: &Federation) -> usize {
        let needed = meets_every_roll_call(federation);
        let rest_of_a_quorum = meets_every_seal(federation).max(federation.threshold() - 1);
        if self.past == Past::Blank { needed.min(rest_of_a_quorum) } else { needed }
    }

    /// How many witnesses it needs in order to get on without its operator.
    pub(crate) fn witnesses_needed(&self, chain: &Chain) -> usize {
        if self.is_past_a_deadline(chain) {
            meets_every_seal(chain.federation())
        } else {
            self.witnesses_for_warmth(chain.federation())
        }
    }

    /// The block of the best chain that records this process's stamp. No clock, server or peer can make an older block look like it.
    pub(crate) fn stamped_block(&self, chain: &Chain) -> Option<BlockId> {
        let stamp = self.stamp.filter(|_| self.stage.is_informed());
        let RequestStatus::Recorded { block, .. } = chain.request_status(stamp?)? else { return None };
        Some(block)
    }

    /// Such a payout has spent the baton of every payout that the device signed before it started, and lies above every height that it stated.
    fn is_stamp_paid_from(&self, chain: &Chain) -> bool {
        self.stamped_block(chain).zip(self.basalt.paid_from).is_some_and(|(stamped, paid_from)| {
            matches!(chain.descends(paid_from, stamped), Found(()))
                && paid_from.height <= chain.sealed().height
        })
    }

    /// The answers of the other devices in office that this one has reached, by key.
    pub(crate) fn heard<'a>(
        &'a self,
        chain: &'a Chain,
        own: Key,
    ) -> impl Iterator<Item = (&'a Key, &'a Answer)> {
        let others = chain.federation().devices().iter().filter(move |&&device| device != own);
        let answers = others.filter_map(|device| Some((device, self.answers.of(device)?)));
        answers.filter(|(_, answer)| answer.is_reached(chain, self.position(chain)))
    }

    pub(crate) fn is_unheard(&self, chain: &Chain, own: Key, device: &Key) -> bool {
        *device != own && self.heard(chain, own).all(|(heard, _)| heard != device)
    }

    /// A new device is no witness until its handover is buried, because it knows nothing of the payouts from the address before it.
    pub(crate) fn guards_the_baton(&self, chain: &Chain, device: &Key) -> bool {
        self.buried_office(chain).is_some_and(|it| it.signers.devices().contains(device))
    }

    pub(crate) fn witnesses<'a>(&'a self, chain: &'a Chain, own: Key) -> impl Iterator<Item = &'a Answer> {
        self.heard(chain, own)
            .filter(move |(device, it)| it.testimony.is_warm && self.guards_the_baton(chain, device))
            .map(|(_, it)| it)
    }

    /// When no roll call can count a word that this key gave before the start. An unused key has given none.
    pub(crate) fn old_words_expire_at(&self) -> Millis {
        self.began_at + if self.past == Past::Blank { Millis::ZERO } else { OLD_WORDS_EXPIRE_AFTER }
    }

    /// The witnesses that were asked after that.
    fn later_witnesses<'a>(&'a self, chain: &'a Chain, own: Key) -> impl Iterator<Item = &'a Testimony> {
        self.witnesses(chain, own)
            .filter(|it| it.asked_at >= self.old_words_expire_at())
            .map(|it| &it.testimony)
    }
}
