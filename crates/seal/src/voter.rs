//! A device's side of the seal: messages in, votes and seals out.

use std::sync::Arc;

use chain::{BlockId, Chain, Genesis, Millis, Seal, SealNumber, Statement};
use store::SharedStore;
use vault::{Epoch, SecretKey};

use crate::ballot::Ballot;
use crate::inbox::{Inbox, Letter};
use crate::leadership::{Expectations, Succession};
use crate::message::{Candidate, Forged, Lock, Message, Proposal};
use crate::pool::{Backing, Pool};
use crate::record::Record;
use crate::roster::Roster;
use crate::world::{Progress, Verdict, World, next_number};

/// How long a device that has nothing new to say waits before it says its last words again. With a bare quorum every
/// vote is needed, so a repeat must arrive before the others give up on the round.
const FIRST_REPEAT: Millis = Millis(100);

/// Each further repeat waits longer, up to this many times as long.
const SLOWEST_REPEAT: u64 = 4;

/// How long a leader holds back the first seal past an election, once, for the incoming members' attestations.
const INCOMING_WAIT: Millis = Millis(50);

/// What the node must do for the voter.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Send this to every other device, **after syncing the store**. A vote that outruns its record can be
    /// contradicted after a crash, and then counts as a lie.
    Broadcast(Message),
    /// Add this seal to the chain, pass it on, and call [`Voter::step`] again.
    Decided(Seal),
}

/// Where the agreement stands, for an operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Status {
    /// The seal being decided.
    pub number: SealNumber,
    /// Above 0 only if a leader has failed at this number.
    pub round: u32,
    /// The device that leads this round.
    pub leader: u8,
}

/// One device's voter.
///
/// It does not serve old seals: a device that has missed one must get it from the node's sync.
pub struct Voter {
    roster: Roster,
    store: SharedStore,
    /// What the store held at the start, until the chain has reached that number.
    saved: Option<Record>,
    ballot: Option<Ballot>,
    pool: Pool,
    inbox: Inbox,
    expectations: Expectations,
    /// For each device, the newest number in which we have seen it vote.
    heard: Vec<Option<SealNumber>>,
    /// The newest election for whose members we have waited as leader, and until when.
    incoming_wait: Option<(Epoch, Millis)>,
    /// When the device last spoke, and how many times in a row it has said the same.
    spoke: Option<(Millis, u64)>,
    next_wake: Option<Millis>,
}

impl Voter {
    /// The voter of the device that holds `secret`, bound by whatever `store` says it has signed. `None` if the
    /// key is not a device's.
    pub fn open(genesis: Arc<Genesis>, store: SharedStore, secret: SecretKey) -> Option<Self> {
        let roster = Roster::new(&genesis, secret)?;
        Some(Self {
            saved: Record::load(&*store),
            heard: vec![None; roster.len()],
            roster,
            store,
            ballot: None,
            pool: Pool::default(),
            inbox: Inbox::default(),
            expectations: Expectations::default(),
            incoming_wait: None,
            spoke: None,
            next_wake: None,
        })
    }

    /// The block that this device last precommitted, while that seal is undecided. It may yet be sealed, so the
    /// device must sign no payout that conflicts with it.
    ///
    /// A later polka takes its place. That could not have formed for another statement if ours had a commit, and
    /// devices that are locked on rival blocks would otherwise never agree on a payout.
    pub fn lock(&self) -> Option<BlockId> {
        let record = self.saved.as_ref().or(self.ballot.as_ref().map(Ballot::record))?;
        let own = record.lock.as_ref()?;
        let later = self.newest_polka().filter(|newest| newest.polka.round > own.polka.round);
        Some(later.unwrap_or(own).candidate.statement.block)
    }

    /// The newest polka that this device knows for the undecided seal.
    pub fn newest_polka(&self) -> Option<&Arc<Lock>> {
        self.ballot.as_ref()?.newest_polka()
    }

    /// Where the agreement stood after the last step.
    pub fn status(&self) -> Option<Status> {
        let ballot = self.ballot.as_ref()?;
        let (number, round) = (ballot.number(), ballot.round());
        Some(Status { number, round, leader: ballot.succession().leader(round) })
    }

    /// When, on the steady clock, [`step`](Self::step) is due even if nothing happens. `None` on an idle network.
    pub fn next_wake(&self) -> Option<Millis> {
        self.next_wake
    }

    /// Files a message for the next [`step`](Self::step). One that can no longer matter is dropped unverified.
    pub fn receive(&mut self, message: Message, chain: &Chain) -> Result<(), Forged> {
        match message {
            Message::Attestation(attestation) => self.pool.add(attestation, chain),
            Message::Proposal(proposal) => self.file(Letter::Proposal(proposal), chain),
            Message::Vote(vote) => self.file(Letter::Vote(vote), chain),
            Message::Lock(lock) => self.adopt(lock, chain),
        }
    }

    /// Does all that the messages, the chain and the time allow. Call it whenever one of them, or the guard, changes.
    pub fn step(&mut self, world: &World) -> Vec<Action> {
        self.follow(world.chain);
        self.next_wake = None;
        let Some(mut ballot) = self.ballot.take() else { return Vec::new() };
        ballot.release_dead_lock(world);
        let mut actions = Vec::new();
        if world.ready && world.chain.conflict().is_none() {
            self.advance(&mut ballot, world);
            actions = self.speak(&mut ballot, world.now.steady);
        }
        self.ballot = Some(ballot);
        actions
    }

    fn file(&mut self, letter: Letter, chain: &Chain) -> Result<(), Forged> {
        let (number, ..) = letter.place();
        let ballot = self.ballot.as_ref().filter(|ballot| ballot.number() == number);
        let wanted = ballot.is_none_or(|ballot| match &letter {
            Letter::Proposal(proposal) => ballot.wants_proposal(proposal),
            Letter::Vote(vote) => ballot.wants_vote(vote),
        });
        if number < next_number(chain) || !wanted || self.inbox.contains(&letter) {
            return Ok(());
        }
        match &letter {
            Letter::Proposal(proposal) => proposal.verify(&self.roster)?,
            Letter::Vote(vote) => vote.verify(&self.roster)?,
        }
        self.inbox.insert(letter);
        Ok(())
    }

    /// A lock that we cannot check yet is not kept: its holder repeats it for as long as it matters.
    fn adopt(&mut self, lock: Arc<Lock>, chain: &Chain) -> Result<(), Forged> {
        let Candidate { statement, attestations } = &lock.candidate;
        if let Some(ballot) = &mut self.ballot
            && ballot.number() == statement.number
            && ballot.wants_polka(&lock.polka)
        {
            lock.verify(self.roster.network(), self.roster.federation())?;
            if chain.check_statement(statement, attestations).is_ok() {
                ballot.add_lock(lock);
            }
        }
        Ok(())
    }

    /// Opens the ballot for the number after the chain's last seal.
    fn follow(&mut self, chain: &Chain) {
        let number = next_number(chain);
        let is_open = self.ballot.as_ref().is_some_and(|ballot| ballot.number() >= number);
        // A record from a later number shows that this one has been decided, perhaps with our vote.
        if is_open || self.saved.as_ref().is_some_and(|saved| saved.number > number) {
            return;
        }
        let record =
            self.saved.take().filter(|saved| saved.number == number).unwrap_or(Record::blank(number));
        if let Some(proposal) = &record.proposal {
            self.inbox.insert(Letter::Proposal(proposal.clone()));
        }
        let succession = Succession(chain.proposer_order());
        if let Some((old, seal)) = self.ballot.as_ref().zip(chain.last_seal())
            && old.number() == seal.number()
        {
            if old.succession().failed_before(seal.round, succession.leader(0)) {
                // Its statement was sealed only because it was locked. It could stall every seal that way.
                self.expectations.distrust(succession.leader(0));
            }
            for &leader in old.succession().0.iter().take(seal.round as usize) {
                self.expectations.note_failure(leader, self.roster.veto() - 1);
            }
        }
        self.expectations.lead_is_with(succession.leader(0));
        self.pool.prune(chain);
        self.spoke = None;
        self.ballot = Some(Ballot::resume(self.roster.clone(), self.store.clone(), succession, record));
    }

    fn advance(&mut self, ballot: &mut Ballot, world: &World) {
        let best = self.pool.best(world);
        self.expectations.observe(best.as_ref().map(Backing::progress), world.now.steady);
        loop {
            let mut inbox = std::mem::take(&mut self.inbox);
            inbox.retain(|letter| self.deliver(letter, ballot, world));
            self.inbox = inbox;
            if ballot.is_to_propose() {
                self.lead(ballot, best.as_ref(), world);
            }
            if !ballot.keep_pace(best.is_some(), world) {
                return;
            }
        }
    }

    /// Hands a letter to the ballot. Says whether it must be offered again.
    fn deliver(&mut self, letter: &Letter, ballot: &mut Ballot, world: &World) -> bool {
        let (number, round, _) = letter.place();
        if number != ballot.number() {
            return number > ballot.number();
        }
        match letter {
            Letter::Vote(vote) => {
                if let Some(heard) = self.heard.get_mut(usize::from(vote.device)) {
                    *heard = Some(number);
                }
                ballot.add_vote(vote, world);
                round > ballot.round()
            }
            Letter::Proposal(proposal) if !ballot.wants_proposal(proposal) => false,
            Letter::Proposal(proposal) => round > ballot.round() || !self.consider(proposal, ballot, world),
        }
    }

    /// Acts on a proposal by its round's leader, unless we cannot tell yet. Says whether we could.
    fn consider(&mut self, proposal: &Proposal, ballot: &mut Ballot, world: &World) -> bool {
        let Proposal { round, device: leader, ref candidate, .. } = *proposal;
        let is_new = proposal.polka.is_none();
        if ballot.has_proposal(round) && self.expectations.distrust(leader) {
            tracing::warn!(leader, number = %ballot.number(), round, "a leader made two proposals");
        }
        let names_its_leader = !is_new || candidate.statement.proposer_order.first() == Some(&leader);
        match if names_its_leader { world.judge(candidate) } else { Verdict::Never } {
            Verdict::NotYet => return false,
            Verdict::Valid if is_new && !world.finds_deep(candidate.statement.block) => return false,
            Verdict::Never => ballot.refuse(round, world),
            Verdict::Valid => {
                let progress = Progress::of(&candidate.statement);
                let on_trial = is_new && ballot.succession().is_first_turn(round);
                let takes_over = round > 0 && self.expectations.has_failed_lately(leader);
                if on_trial && (takes_over || !self.expectations.are_met(leader, progress, world.now.steady))
                {
                    ballot.refuse(round, world);
                }
                // Even after a refusal: if a quorum prevotes it all the same, we go along.
                ballot.add_proposal(proposal, world);
            }
        }
        true
    }

    /// Proposes what other devices may be locked on, or else the best that the attestations allow.
    fn lead(&mut self, ballot: &mut Ballot, best: Option<&Backing>, world: &World) {
        let round = ballot.round();
        let usable =
            |lock: &&Arc<Lock>| lock.polka.round < round && world.judge(&lock.candidate) == Verdict::Valid;
        if let Some(lock) = ballot.newest_polka().filter(usable) {
            let Lock { candidate, polka } = Lock::clone(lock);
            return ballot.propose(candidate, Some(polka), world);
        }
        let Some(best) = best.filter(|best| !self.waits_for_incoming(best, world.now.steady)) else { return };
        let number = ballot.number();
        let heard = |device: u8| {
            let last = self.heard.get(usize::from(device)).copied().flatten();
            last.is_some_and(|last| number.since(last) <= 1)
        };
        let statement = Statement {
            number,
            block: best.block,
            sitting: world.chain.office().epoch(),
            office: best.office,
            proposer_order: ballot.succession().next(round, heard),
            basalt_height: world.basalt_height,
        };
        let candidate = Candidate { statement, attestations: best.attestations.clone() };
        if world.judge(&candidate) == Verdict::Valid {
            ballot.propose(candidate, None, world);
        }
    }

    fn waits_for_incoming(&mut self, best: &Backing, now: Millis) -> bool {
        let Some(missing) = best.missing else { return false };
        self.incoming_wait.take_if(|&mut (epoch, _)| epoch < missing);
        let (_, until) = *self.incoming_wait.get_or_insert((missing, now + INCOMING_WAIT));
        now < until
    }

    fn repeat_at(&self) -> Option<Millis> {
        self.spoke.map(|(at, times)| at + FIRST_REPEAT.times(times.min(SLOWEST_REPEAT)))
    }

    /// What is new, or else, when it is time, the device's last words again.
    fn speak(&mut self, ballot: &mut Ballot, now: Millis) -> Vec<Action> {
        let mut actions = ballot.take_outbox();
        if !actions.is_empty() {
            self.spoke = Some((now, 1));
        } else if self.repeat_at().is_none_or(|at| at <= now) {
            actions.extend(ballot.last_words());
            let times = self.spoke.map_or(1, |(_, times)| times + 1);
            self.spoke = (!actions.is_empty()).then_some((now, times));
        }
        let wakes = [ballot.next_deadline(), self.repeat_at(), self.incoming_wait.map(|(_, until)| until)];
        self.next_wake = wakes.into_iter().flatten().filter(|&at| at > now).min();
        actions
    }
}
