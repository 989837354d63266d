//! The adversary between the honest replica and its driver.

use std::collections::{BTreeMap, BTreeSet};

use attacks::{Adversary as VaultAdversary, AdversaryAction, Attack, Score};
use books::basalt::Request;
use primitives::{Millis, Now};

use super::context::AttackContext;
use super::decoy::{self, Decoy};
use super::election::Rigging;
use super::forgery;
use super::fork::Forks;
use super::message::{AdversaryMessage, ForgeryMessage};
use super::votes::{self, SlowVoter};
use super::withhold::SelfishMiner;
use crate::context::Context;
use crate::keys::Keys;
use crate::outbox::Outbox;
use crate::signing::with_origin;
use crate::wire::{CompactBlock, Direct, Gossip};
use crate::{Action, Event, PeerId, Rig, Verdict};

const HELLO_INTERVAL: Millis = Millis(500);

/// A little less than a coordinator waits before it steps in, and what it adds for each further device ahead of it that it believes.
const COORDINATOR_DELAY: Millis = Millis(280);
const DELAY_PER_ACCOMPLICE: Millis = Millis(100);

/// What has come of each attack on the vault.
pub(crate) type Scores = BTreeMap<Attack, Score>;

/// The attacks that a test has switched on. By default there are none.
#[derive(Default)]
pub(crate) struct Attacks {
    adversary: Option<Box<Adversary>>,
    pub(crate) selfish_miner: Option<SelfishMiner>,
}

struct Adversary {
    accomplices: BTreeSet<PeerId>,
    greet_at: Millis,
    vault: VaultAdversary,
    slow_voter: SlowVoter,
    forks: Forks,
    decoy: Decoy,
    rigging: Rigging,
    outbox: Outbox,
}

impl Attacks {
    pub(crate) fn compromise(&mut self, keys: &Keys) {
        let attacks = [Attack::THEFTS.as_slice(), &Attack::DEPOSIT_THEFTS, &Attack::WASTES].concat();
        let adversary = Adversary {
            accomplices: BTreeSet::new(),
            greet_at: Millis::ZERO,
            vault: VaultAdversary::new(keys.signer.leak().to_vec(), &attacks),
            slow_voter: SlowVoter::default(),
            forks: Forks::default(),
            decoy: Decoy::default(),
            rigging: Rigging::default(),
            outbox: Outbox::default(),
        };
        self.adversary.get_or_insert(Box::new(adversary));
    }

    pub(crate) fn scores(&self) -> Option<&Scores> {
        Some(self.adversary.as_ref()?.vault.scores())
    }

    pub(crate) fn seal_of_private_fork(&self) -> Option<&chain::Seal> {
        self.adversary.as_ref()?.forks.shown.as_ref()
    }

    /// Shows an event to the adversary, if there is one.
    pub(crate) fn observe(&mut self, node: &Context, event: &Event, now: Now) {
        if let Some(adversary) = &mut self.adversary {
            adversary.observe(node, event, now);
        }
    }

    /// What really leaves the process at the end of a step.
    pub(crate) fn rewrite(
        &mut self,
        node: &Context,
        rigs: &[Rig],
        actions: Vec<Action>,
        now: Now,
    ) -> Vec<Action> {
        let Some(adversary) = &mut self.adversary else { return actions };
        actions.into_iter().for_each(|action| adversary.censor(node, action, now));
        adversary.attack(node, rigs, now);
        if adversary.cx(node, now).holds_the_federation() {
            self.selfish_miner.get_or_insert_default();
        }
        adversary.outbox.take()
    }
}

impl Adversary {
    fn cx<'a>(&'a mut self, node: &'a Context, now: Now) -> AttackContext<'a> {
        AttackContext { node, now, accomplices: &self.accomplices, outbox: &mut self.outbox }
    }

    fn observe(&mut self, node: &Context, event: &Event, now: Now) {
        let (from, message) = match event {
            Event::Direct { from, bytes } => (*from, Direct::decode(bytes)),
            Event::Basalt(reply) => return self.vault.overhear_basalt(reply),
            Event::Disconnected(peer) => return self.accomplices.retain(|other| other != peer),
            _ => return,
        };
        if matches!(message, Ok(Direct::Adversary(_))) {
            self.accomplices.insert(from);
        }
        let mut cx = AttackContext { node, now, accomplices: &self.accomplices, outbox: &mut self.outbox };
        match message {
            Ok(Direct::Adversary(AdversaryMessage::Vault(message))) => {
                for reply in self.vault.handle_accomplice(&message) {
                    cx.outbox.send([from], &Direct::Adversary(AdversaryMessage::Vault(reply)));
                }
            }
            Ok(Direct::Adversary(AdversaryMessage::Mined(block))) => {
                self.forks.handle_private_tip(&mut cx, block)
            }
            Ok(Direct::Adversary(AdversaryMessage::Forgery(ForgeryMessage::Endorse(statement)))) => {
                forgery::answer(&mut cx, from, &statement);
            }
            Ok(Direct::Adversary(AdversaryMessage::Forgery(ForgeryMessage::Endorsed(endorsement)))) => {
                self.forks.add(&endorsement);
                self.decoy.add(&endorsement);
                self.rigging.add(&endorsement);
            }
            Ok(Direct::Sealing(seal::Message::Attestation(attestation))) if self.forks.can_rig(&cx) => {
                self.rigging.observe(attestation);
            }
            Ok(Direct::GetBlocks(fetch)) if self.forks.can_rig(&cx) => {
                self.decoy.observe_get_blocks(from, fetch.timestamp)
            }
            Ok(Direct::Cosign { from, message, .. }) => self.vault.overhear(from, &message),
            Ok(Direct::Sealing(seal::Message::Proposal(proposal))) if cx.accomplices.contains(&from) => {
                votes::vote_for(&mut cx, &proposal);
            }
            _ => {}
        }
    }

    fn censor(&mut self, node: &Context, action: Action, now: Now) {
        let cx = AttackContext { node, now, accomplices: &self.accomplices, outbox: &mut self.outbox };
        let is_rigging = self.forks.can_rig(&cx) && cx.device().is_some();
        let (to, bytes) = match &action {
            &Action::Send { ref to, ref bytes, bulk } if join::message::Message::of(bytes).is_some() => {
                // Each joiner is told one lie for as long as this process runs.
                let peer = to.first().map_or(0, |it| u64::from(it.0[0]));
                let lie = join::Lie::ALL[((node.run ^ peer) % join::Lie::ALL.len() as u64) as usize];
                let told =
                    lie.tell(bytes.clone(), bulk).map(|bytes| Action::Send { to: to.clone(), bytes, bulk });
                return told.into_iter().for_each(|it| self.outbox.push(it));
            }
            Action::Send { to, bytes, .. } => (to, bytes),
            // A producer whose only peers are these devices is then heard by nobody.
            &Action::Verdict(id, _) if is_rigging => {
                return self.outbox.push(Action::Verdict(id, Verdict::Ignore));
            }
            Action::Publish(bytes)
                if is_rigging
                    && matches!(
                        Gossip::decode(bytes),
                        Ok(Gossip::Block(_) | Gossip::CompactBlock { .. })
                    ) =>
            {
                return;
            }
            _ => return self.outbox.push(action),
        };
        let message = match Direct::decode(bytes) {
            Ok(Direct::Cosign { from, message, .. }) => {
                for message in self.vault.censor(from, message) {
                    self.outbox.send(to.iter().copied(), &with_origin(node, from, message));
                }
                return;
            }
            Ok(Direct::Sealing(_)) if self.forks.can_rig(&cx) => None,
            Ok(Direct::Sealing(message)) => self.slow_voter.censor(&cx, message).map(Direct::Sealing),
            Ok(
                Direct::Block(block)
                | Direct::CompactBlock(CompactBlock { rest: block, .. })
                | Direct::FilledBlock(CompactBlock { rest: block, .. }),
            ) if is_rigging && !cx.is_accomplice(&block.header.producer) => None,
            // Accomplices need each other's help to stay ready. And a whole federation that always lied about its
            // chain would leave the members unsure of theirs, and so unable to be fooled.
            message if to.iter().all(|peer| cx.accomplices.contains(peer)) => message.ok(),
            Ok(Direct::Status(status)) if !cx.holds_the_federation() => {
                Some(Direct::Status(decoy::claim_to_be_ahead(status)))
            }
            Ok(Direct::Status(status)) if is_rigging => Some(Direct::Status(self.decoy.censor(to, status))),
            // The federation's own miner wants its chain to be adopted.
            Ok(Direct::Batch(_)) if cx.device().is_some() || !cx.holds_the_federation() => None,
            message => message.ok(),
        };
        if let Some(message) = message {
            self.outbox.send(to.iter().copied(), &message);
        }
    }

    fn attack(&mut self, node: &Context, rigs: &[Rig], now: Now) {
        if now.steady >= self.greet_at {
            self.greet_at = now.steady + HELLO_INTERVAL;
            self.outbox.send(node.peers.keys().copied(), &Direct::Adversary(AdversaryMessage::Hello));
        }
        let mut cx = AttackContext { node, now, accomplices: &self.accomplices, outbox: &mut self.outbox };
        self.slow_voter.step(&mut cx);
        self.forks.step(&mut cx, rigs);
        if self.forks.can_rig(&cx) && cx.device().is_some() {
            self.decoy.step(&mut cx);
            self.rigging.step(&mut cx);
        }

        let hostile_devices = cx.hostile_devices();
        let in_front =
            node.chain.proposer_order().into_iter().take_while(|device| hostile_devices.contains(device));
        let in_front = in_front.take(votes::max_faulty(node)).count() as u64;
        // It cannot tell whether it is still believed, so it tries each way for a while.
        let is_believed = (node.chain.sealed().height.0 / 20).is_multiple_of(2);
        let behind_first = if is_believed { in_front.saturating_sub(1) } else { 0 };
        let delay = COORDINATOR_DELAY.times(in_front.min(1)) + DELAY_PER_ACCOMPLICE.times(behind_first);
        for action in self.vault.step(&node.custody, &node.chain, now.steady, delay) {
            match action {
                AdversaryAction::Send { from, to, message } => {
                    let peers = node.peers.holders_of(&to);
                    cx.outbox.send(peers, &with_origin(node, from, message));
                }
                AdversaryAction::Tell(message) => cx.tell_accomplices(AdversaryMessage::Vault(message)),
                AdversaryAction::Broadcast(tx) => cx.outbox.push(Action::Basalt(Request::Broadcast(tx))),
            }
        }
    }
}
