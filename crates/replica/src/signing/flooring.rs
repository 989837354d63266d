//! Carrying the messages by which devices agree on a floor, and assembling its recovery seal.
//!
//! The [`signer`] decides which floor may be taken, and when it may be signed. The [`Muster`] decides whether that is worth it.

use std::collections::{BTreeMap, VecDeque};

use chain::{Seal, Statement, precommit_digest};
use primitives::{BlockId, Digest, Millis, Now, Signature};
use seal::Voter;
use signer::{RECOVERY_ROUND, SignedFooting, recovery_statement};

use super::muster::{Muster, Roll};
use super::sealing::Sealing;
use crate::PeerId;
use crate::context::Context;
use crate::sync::SyncTracker;
use crate::timeouts::{FLOOR_INTERVAL, SEALS_STOPPED_AFTER};
use crate::wire::Direct;

/// A device's votes for this many of its last floors are kept, since blocks can come faster than votes.
const VOTES_PER_SEAT: usize = 4;

/// All times here are steady times.
#[derive(Default)]
pub(crate) struct Flooring {
    ask_at: Millis,
    muster: Muster,
    /// What this device offered at its last step.
    offered: Option<BlockId>,
    /// Verified, by seat, newest first.
    votes: BTreeMap<u8, VecDeque<(Statement, Signature)>>,
}

impl Flooring {
    pub(crate) fn answer(
        &self,
        cx: &mut Context,
        tracker: &SyncTracker,
        from: PeerId,
        challenge: Digest,
        now: Now,
    ) {
        if cx.device_key_of(from).is_some()
            && tracker.is_ready(cx)
            && let Some(offered) = self.offered
            && let Some(answer) = cx.keys.signer.show_floor(&cx.chain, challenge)
        {
            cx.peers.charge(from, 1, now);
            cx.outbox.send([from], &Direct::OfferFloor(offered));
            cx.outbox.send([from], &Direct::Floor(answer.into()));
        }
    }

    pub(crate) fn hear_offer(&mut self, cx: &Context, from: PeerId, block: BlockId, now: Now) {
        let seat = cx.peers.get(&from).and_then(|peer| peer.device);
        if let Some(seat) = seat.filter(|&seat| cx.keys.device().is_some_and(|own| own != seat)) {
            self.muster.hear_offer(seat, block, now.steady);
        }
    }

    pub(crate) fn hear(cx: &mut Context, from: PeerId, answer: &SignedFooting, now: Now) {
        if let Some(seat) = cx.peers.get(&from).and_then(|peer| peer.device) {
            cx.peers.charge(from, 2, now);
            cx.keys.signer.hear_floor(&cx.chain, seat, answer, now.steady);
        }
    }

    /// A vote that fails here may be for another sitting set, so nobody is blamed.
    pub(crate) fn hear_vote(
        &mut self,
        cx: &mut Context,
        from: PeerId,
        floor: BlockId,
        signature: Signature,
        now: Now,
    ) {
        let seat = cx.peers.get(&from).and_then(|peer| peer.device).filter(|_| cx.keys.is_device());
        let Some((seat, device)) = seat.zip(cx.device_key_of(from)) else { return };
        cx.want(from, floor);
        cx.peers.charge(from, 1, now);
        if let Some(statement) = recovery_statement(&cx.chain, floor)
            && !self.has_vote(seat, &statement)
            && device.verify(
                &precommit_digest(cx.chain.network(), statement.number, RECOVERY_ROUND, statement.id()),
                &signature,
            )
        {
            self.add_vote(seat, statement, signature);
        }
    }

    fn has_vote(&self, seat: u8, statement: &Statement) -> bool {
        self.votes.get(&seat).is_some_and(|votes| votes.iter().any(|(it, _)| it == statement))
    }

    fn add_vote(&mut self, seat: u8, statement: Statement, signature: Signature) {
        let votes = self.votes.entry(seat).or_default();
        votes.push_front((statement, signature));
        votes.truncate(VOTES_PER_SEAT);
    }

    /// Returns a recovery seal, once this device holds all its parts.
    pub(crate) fn step(
        &mut self,
        cx: &mut Context,
        sealing: &Sealing,
        tracker: &SyncTracker,
        now: Now,
    ) -> Option<Seal> {
        let voter = sealing.voter()?;
        self.forget_stale_votes(cx);
        let signer = cx.keys.signer.clone();
        let is_wanted = signer.seals_stopped_for(now.steady) >= SEALS_STOPPED_AFTER
            || signer.floor().is_some()
            || signer.vouched_block().is_some();
        if !tracker.is_ready(cx) || !is_wanted {
            self.offered = signer.offer_floor(&cx.chain, None);
            self.muster.rest();
            return tracker.is_ready(cx).then(|| self.assemble(cx, voter)).flatten();
        }
        self.raise_floor(cx, voter, now);
        let is_due = now.steady >= self.ask_at;
        if is_due {
            self.ask_at = now.steady + FLOOR_INTERVAL;
            if let Some(challenge) = signer.ask_floors(&cx.chain, now.steady) {
                if let Some((seat, offered)) = cx.keys.device().zip(self.offered) {
                    self.muster.hear_offer(seat, offered, now.steady);
                    cx.outbox.send(cx.peers.devices(), &Direct::OfferFloor(offered));
                }
                cx.outbox.send(cx.peers.devices(), &Direct::AskFloors(challenge));
            }
        }
        if let Some((statement, vote)) = signer.floor().and_then(|_| signer.recovery_vote(&cx.chain)) {
            let is_new = !self.has_vote(vote.device, &statement);
            if is_new || is_due {
                let message = Direct::RecoveryVote { floor: statement.block, signature: vote.signature };
                cx.outbox.send(cx.peers.devices(), &message);
            }
            if is_new {
                self.add_vote(vote.device, statement, vote.signature);
            }
        }
        self.assemble(cx, voter)
    }

    fn forget_stale_votes(&mut self, cx: &Context) {
        let (office, last) = (cx.chain.office().epoch(), cx.chain.last_seal_number());
        self.votes.retain(|_, votes| {
            votes.retain(|(it, _)| it.sitting == office && it.number > last);
            !votes.is_empty()
        });
    }

    /// Offers the best floor that it may take, and takes the best that a quorum offers once that is due.
    fn raise_floor(&mut self, cx: &Context, voter: &Voter, now: Now) {
        let Context { chain, custody, keys, .. } = cx;
        let world = seal::World {
            chain,
            now,
            ready: true,
            must_agree: &custody.finality().must_agree(chain),
            is_derived: &|_| true,
            may_seat: &|_| true,
            basalt_height: custody.basalt().height().unwrap_or_default(),
        };
        let may_seat = |block| {
            let elected = chain.newest_election(block).filter(|it| it.epoch() > chain.office().epoch());
            elected.is_none_or(|set| crate::readiness::may_seat(cx, set))
        };
        let (signer, roll) = (&keys.signer, Roll::of(cx, now.steady));
        self.muster.follow(chain, signer.floor(), &roll, now.steady);
        // A device that has yet to become warm has no other way on.
        let is_fit = |muster: &Muster, block| {
            signer.may_take_floor(chain, block)
                && may_seat(block)
                && (signer.is_asking() || !muster.repeats_a_failure(chain, block))
        };
        let before = self.offered;
        self.offered = signer.offer_floor(chain, voter.best_floor(&world, |it| is_fit(&self.muster, it)));
        let own = keys.device().zip(signer.footing(chain, Digest([0; 32])));
        let Some((seat, own)) = own.filter(|_| self.offered.is_some()) else { return self.muster.rest() };
        let agreed = |muster: &Muster, since| {
            voter.best_floor(&world, |it| {
                muster.is_offered(chain, seat, &roll, it, since) && is_fit(muster, it)
            })
        };
        let is_due = self.muster.is_due(chain, &own, &roll, now.steady);
        let lately = is_due.then(|| agreed(&self.muster, Millis::ZERO)).flatten();
        let offered_since = self.muster.note_offer(lately.is_some(), now.steady);
        // An answer counts for 2 s, and its device may have died since. A first floor costs too much to rest on that.
        let floor = if own.floor.is_some() {
            lately
        } else {
            offered_since.and_then(|since| agreed(&self.muster, since))
        };
        floor.into_iter().for_each(|floor| signer.take_floor(chain, floor));
        // The others offer and take the same floor at about the same time.
        if floor.is_some()
            || (is_due && before != self.offered)
            || (lately.is_some() && offered_since.is_none())
        {
            self.ask_at = now.steady;
        }
    }

    fn assemble(&self, cx: &Context, voter: &Voter) -> Option<Seal> {
        let quorum = cx.chain.federation().threshold();
        let mut commits: BTreeMap<&Statement, Vec<(u8, Signature)>> = BTreeMap::new();
        for (&seat, votes) in &self.votes {
            for (statement, signature) in votes {
                commits.entry(statement).or_default().push((seat, *signature));
            }
        }
        commits.into_iter().rev().filter(|(_, commit)| commit.len() >= quorum).find_map(
            |(statement, mut commit)| {
                commit.truncate(quorum);
                let attestations = voter.attestations_for(statement, &cx.chain)?;
                cx.chain.check_prevoted_statement(statement, &attestations).ok()?;
                Some(Seal { statement: statement.clone(), round: RECOVERY_ROUND, commit, attestations })
            },
        )
    }
}
