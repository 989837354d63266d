//! Which part handles each event and each message.

use primitives::{Key, Now, Sender, Signature};

use super::{Replica, word};
use crate::hindrance::{Hindrance, Turns};
use crate::peers::{Peer, Usage};
use crate::relay::{BlockRelay, OfferRelay, Route, UndoneRelay, lingering};
use crate::signing::{Cosigning, Flooring, Rejoining, Vouching};
use crate::sync::{self, LocalStatus};
use crate::twins::Twins;
use crate::wire::{Direct, Gossip, Status, is_unknown};
use crate::{Action, Event, Misbehaviour, PeerId, Verdict, envelope};

impl Replica {
    /// Takes in one event. What comes of it is returned by the next [`flush`](Self::flush).
    pub fn handle(&mut self, event: Event, now: Now) {
        self.advance_clock(now);
        #[cfg(feature = "testing")]
        self.show_intruder(&event, now);
        match event {
            Event::Connected(peer) => {
                self.remove_peer(peer, now);
                self.cx.peers.insert(peer, Peer::default());
                self.presence.prove_keys(&mut self.cx, peer);
                self.joining.join.connect(Sender(peer.0), self.tracker.follows_signer());
            }
            Event::Neighbour(peer) => _ = self.cx.peers.entry(peer).and_modify(|it| it.is_neighbour = true),
            Event::Listed(peer) => _ = self.cx.peers.entry(peer).and_modify(|it| it.is_listed = true),
            Event::Redialled(peer) => {
                if let Some(device) = self.cx.device_key_of(peer) {
                    self.key_copies.note_refusal(device, now.steady);
                }
            }
            Event::Disconnected(peer) => self.remove_peer(peer, now),
            Event::Gossip { from, id, bytes } => {
                let outcome = self.handle_gossip(from, &bytes, now);
                self.cx.outbox.push(Action::Verdict(id, outcome.unwrap_or(Verdict::Reject)));
                self.ban_if(outcome.err(), from, now);
            }
            Event::Direct { from, bytes } => {
                let outcome = match join::message::Message::of(&bytes) {
                    Some(message) => self.handle_join_message(from, message, &bytes, now),
                    None => self.handle_direct(from, &bytes, now),
                };
                self.ban_if(outcome.err(), from, now);
            }
            Event::Basalt(reply) => {
                let is_block = matches!(reply, books::basalt::Reply::Block(_));
                self.tell_custody(custody::Event::Basalt(reply), now);
                self.clock.note_basalt_time(self.cx.custody.basalt().time().unwrap_or_default());
                if is_block {
                    self.cx.update_best_chain(
                        &self.relay.polkas.preferred,
                        self.relay.settlements.block(),
                        now,
                    );
                }
            }
            Event::BasaltHeight(check, height) => self.tip_checks.handle(check, height),
            Event::Done(done) => self.tell_custody(custody::Event::Done(done), now),
            Event::JoinBasalt(asker, reply) => self.joining.join.handle_basalt(asker, reply, now),
            Event::JoinDone(done) => self.with_join(now, |join, node| join.handle_done(node, done)),
        }
    }

    fn handle_gossip(&mut self, from: PeerId, bytes: &[u8], now: Now) -> Result<Verdict, Misbehaviour> {
        if !self.should_read(from, bytes, now)? || is_unknown::<Gossip>(bytes, self.cx.chain.newest_rules()) {
            return Ok(Verdict::Ignore);
        }
        let message = Gossip::decode(bytes)?;
        let is_as_ours = self.cx.outbox.would_use(envelope::open(bytes).0, &message);
        if matches!(message, Gossip::Block(_) | Gossip::CompactBlock { .. }) {
            self.hold_needed_blocks();
        }
        if matches!(message, Gossip::Polka { .. }) {
            self.tick_soon(now);
        }
        let Self { cx, presence, tracker, relay, sealing, .. } = self;
        match message {
            Gossip::Block(block) => relay.blocks.handle(cx, presence, Route::Gossip(from), block, now),
            Gossip::CompactBlock { block, .. } => {
                relay.blocks.handle_compact(cx, presence, from, block, false, now).map(|()| Verdict::Ignore)
            }
            Gossip::Seal(seal) => relay.seals.handle(cx, presence, tracker, Route::Gossip(from), seal, now),
            Gossip::Polka { lock, .. } => {
                let verdict = relay.polkas.handle(cx, from, &lock, now)?;
                // A device that is locked in an earlier round must learn of it, or it would refuse every payout for that block.
                sealing.handle(cx, presence, from, seal::Message::Lock(lock), now).map(|()| verdict)
            }
            Gossip::Requests { requests, .. } => {
                relay.requests.handle_gossip(cx, presence, from, requests, is_as_ours, now)
            }
            Gossip::SnapshotSignature { signature, .. } => self.snapshots.handle(cx, signature),
            Gossip::Enrolment { enrolment, .. } => Ok(self.enrolling.handle(cx, enrolment)),
            Gossip::Deposits { announcements, .. } => {
                self.tell_custody(custody::Event::Announced(Sender(from.0), announcements), now);
                Ok(Verdict::Ignore)
            }
        }
    }

    #[expect(clippy::too_many_lines, reason = "it has one arm for each kind of message")]
    fn handle_direct(&mut self, from: PeerId, bytes: &[u8], now: Now) -> Result<(), Misbehaviour> {
        if !self.should_read(from, bytes, now)? || is_unknown::<Direct>(bytes, self.cx.chain.newest_rules()) {
            return Ok(());
        }
        let message = Direct::decode(bytes)?;
        if matches!(
            message,
            Direct::Block(_) | Direct::CompactBlock(_) | Direct::FilledBlock(_) | Direct::Batch(_)
        ) {
            self.hold_needed_blocks();
        }
        if matches!(message, Direct::Settlement(_)) {
            self.tick_soon(now);
        }
        let Self {
            cx,
            presence,
            tracker,
            downloader,
            server,
            roll_calls,
            relay,
            sealing,
            rejoining,
            key_copies,
            ..
        } = self;
        cx.peers.entry(from).and_modify(|peer| peer.last_received = now.steady);
        let route = Route::Direct(from);
        match message {
            Direct::Status(status) => self.handle_status(from, status, now)?,
            Direct::Hindered(at, code) => Hindrance::note(cx, from, at, code),
            Direct::Presence(proofs) => self.handle_presence(from, &proofs, now)?,
            Direct::GetBlocks(request) => server.handle(cx, from, request, now),
            Direct::Batch(batch) => downloader.handle_batch(cx, tracker, from, batch, now)?,
            Direct::Block(block) => _ = relay.blocks.handle(cx, presence, route, block, now)?,
            Direct::CompactBlock(block) => {
                relay.blocks.handle_compact(cx, presence, from, block, false, now)?
            }
            Direct::FilledBlock(block) => {
                relay.blocks.handle_compact(cx, presence, from, block, true, now)?
            }
            Direct::WantBlock(id) => BlockRelay::send_again(cx, from, id, None, now),
            Direct::WantFilled { block, places } => {
                BlockRelay::send_again(cx, from, block, Some(places), now)
            }
            Direct::Seal(seal) => {
                self.snapshots.twins.hear(cx, from, &seal, now);
                relay.seals.handle(cx, presence, tracker, route, seal, now)?;
            }
            Direct::Seatings(theirs) => Twins::answer(cx, from, &theirs, now),
            Direct::Requests(requests) => relay.requests.handle_rebroadcast(cx, from, requests, now)?,
            Direct::Inventory(message) => lingering::handle(cx, from, message, now),
            Direct::Sealing(message) => {
                self.equivocations.note(cx, from, &message, now);
                Turns::note(cx, from, &message);
                sealing.handle(cx, presence, from, message, now)?;
            }
            Direct::Cosign { from: key, message, origin } => {
                Cosigning { tracker, presence, lock: sealing.lock() }.handle_message(
                    cx,
                    from,
                    key,
                    message,
                    origin.as_deref(),
                    now,
                );
            }
            Direct::Adversary(_) => {}
            Direct::Knows(rules) => _ = cx.peers.entry(from).and_modify(|peer| peer.knows = Some(rules)),
            Direct::Settlement(settlement) => {
                relay.settlements.handle(cx, &relay.polkas.preferred, from, settlement, now)
            }
            Direct::Offer(offer) => OfferRelay::handle(cx, from, offer, now),
            Direct::KeepWatches(_) | Direct::KeptWatches(_) => {}
            Direct::Undone(message) => UndoneRelay::handle(cx, from, message, now),
            Direct::RollCall(message) => {
                roll_calls.handle(cx, &|cx, challenge| word(cx, sealing, challenge), from, message, now)
            }
            Direct::Abstain(awaited) => Rejoining::abstain(cx, from, awaited, now),
            Direct::Recall(message) => rejoining.handle(cx, sealing, key_copies, from, message, now),
            Direct::RunsTwice if cx.keys.is_device() => Rejoining::hear_of_a_copy(cx, from, now),
            Direct::RunsTwice => self.vouching.hear_of_a_copy(cx, from, now),
            Direct::AskMembers { challenge, block } => {
                Vouching::answer(cx, tracker, from, challenge, block, now)
            }
            Direct::Vouch(vouch) => Vouching::hear(cx, from, &vouch, now),
            Direct::NoVouch(code) => Vouching::hear_objection(cx, from, code),
            Direct::AskFloors(challenge) => self.flooring.answer(cx, tracker, from, challenge, now),
            Direct::OfferFloor(block) => self.flooring.hear_offer(cx, from, block, now),
            Direct::Floor(answer) => Flooring::hear(cx, from, &answer, now),
            Direct::RecoveryVote { floor, signature } => {
                self.flooring.hear_vote(cx, from, floor, signature, now)
            }
        }
        Ok(())
    }

    fn handle_presence(
        &mut self,
        from: PeerId,
        proofs: &[(Key, Signature)],
        now: Now,
    ) -> Result<(), Misbehaviour> {
        self.presence.handle_proofs(&mut self.cx, from, proofs, now)?;
        self.equivocations.remind(&mut self.cx, from);
        Ok(())
    }

    fn handle_status(&mut self, from: PeerId, status: Status, now: Now) -> Result<(), Misbehaviour> {
        if !sync::record_status(&mut self.cx, from, status, now)? {
            return Ok(());
        }
        if let Some(device) = self.cx.device_key_of(from) {
            let own_run = self.cx.keys.owns(&device).then_some(self.cx.run);
            own_run
                .into_iter()
                .chain([status.timestamp.run])
                .for_each(|run| self.key_copies.note_status(device, run, now.steady));
        }
        if self.cx.keys.is_device() {
            self.warn_member_of_a_copy(from, status.timestamp.run, now);
        }
        if !status.knows_keys {
            self.presence.prove_keys(&mut self.cx, from);
        }
        if status.wants_reply {
            let (has_lease, hindrance) = (self.roll_calls.hears_devices(now), self.hindrance(now));
            let local =
                LocalStatus { tracker: &self.tracker, presence: &self.presence, has_lease, hindrance };
            local.send(&mut self.cx, from, false, now);
        }
        Ok(())
    }

    /// Notes that the `run` behind `peer` is alive, and tells it if another process has held a seat's key beside it.
    fn warn_member_of_a_copy(&mut self, peer: PeerId, run: u64, now: Now) {
        let Some(holder) = self.cx.peers.get(&peer) else { return };
        let mut has_a_copy = false;
        for member in self.cx.chain.office().signers.members().iter().filter(|it| holder.holds(&it.key)) {
            self.key_copies.note_status(member.key, run, now.steady);
            self.key_copies.note_holder(member.key, peer, run, now.steady);
            has_a_copy |= self.key_copies.ran_twice(member.key, now.steady);
        }
        // A device would take the word for one about its own key.
        if has_a_copy && holder.device.is_none() {
            self.cx.outbox.send([peer], &Direct::RunsTwice);
        }
    }

    /// Nothing is decoded for a peer that is over its rate limit, or whose connection has closed.
    pub(super) fn should_read(&mut self, from: PeerId, bytes: &[u8], now: Now) -> Result<bool, Misbehaviour> {
        match self.cx.peers.get_mut(&from).map(|peer| peer.rate_limit.charge_message(bytes.len(), now.steady))
        {
            Some(Usage::WithinLimit) => Ok(true),
            Some(Usage::OverLimit) | None => Ok(false),
            Some(Usage::Flooding) => Err(Misbehaviour::Flooding),
        }
    }

    pub(super) fn ban_if(&mut self, misbehaviour: Option<Misbehaviour>, peer: PeerId, now: Now) {
        // A node that lacks the rules in force cannot tell what is malformed.
        if let Some(misbehaviour) =
            misbehaviour.filter(|&it| it == Misbehaviour::Flooding || self.cx.chain.unknown_rules().is_none())
        {
            self.remove_peer(peer, now);
            self.cx.outbox.push(Action::Ban(peer, misbehaviour));
        }
    }

    fn remove_peer(&mut self, peer: PeerId, now: Now) {
        if let Some(device) = self.cx.device_key_of(peer) {
            self.key_copies.note_disconnection(device);
        }
        self.cx.peers.remove(&peer);
        self.cx.custody.forget_offer(Sender(peer.0));
        self.downloader.remove_peer(peer, now.steady);
        self.joining.join.disconnect(Sender(peer.0));
    }
}
