//! The adversary between the honest replica and its driver.

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};

use attacks::{Adversary as VaultAdversary, AdversaryAction, Attack, Score};
use books::basalt::Request;
use primitives::{Millis, Now};
use replica::intruder::{Inside, Intruder, Mining, Outbox};
use replica::wire::{CompactBlock, Direct, Gossip, Opaque};
use replica::{Action, Event, PeerId, Replica, Verdict};

use crate::context::AttackContext;
use crate::decoy::{self, Decoy};
use crate::election::Rigging;
use crate::forgery;
use crate::fork::Forks;
use crate::lies::Lie;
use crate::message::{AdversaryMessage, ForgeryMessage};
use crate::votes::{self, SlowVoter};
use crate::withhold::SelfishMiner;

const HELLO_INTERVAL: Millis = Millis(500);

/// A little less than a coordinator waits before it steps in, and what it adds for each further device ahead of it that it believes.
const COORDINATOR_DELAY: Millis = Millis(280);
const DELAY_PER_ACCOMPLICE: Millis = Millis(100);

/// What has come of each attack on the vault.
pub type Scores = BTreeMap<Attack, Score>;

/// The attacks that a test has switched on. By default there are none.
#[derive(Default)]
struct Attacks {
    adversary: Option<Adversary>,
    selfish_miner: Option<SelfishMiner>,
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

/// Turns a replica hostile, until it is restarted.
pub trait Hostile {
    /// Makes it play every attack.
    fn compromise(&mut self);

    /// Makes it hold its blocks back. In all else it stays honest.
    fn withhold(&mut self);

    /// What has come of its attacks on the vault, if it is compromised.
    fn attack_scores(&self) -> Option<&Scores>;

    /// The last seal of a private fork that it has sent to the honest nodes, if it is compromised.
    fn seal_of_private_fork(&self) -> Option<&chain::Seal>;
}

impl Hostile for Replica {
    fn compromise(&mut self) {
        let (attacks, node) = take_over(self);
        attacks.adversary.get_or_insert_with(|| Adversary::new(&node));
    }

    fn withhold(&mut self) {
        take_over(self).0.selfish_miner.get_or_insert_default();
    }

    fn attack_scores(&self) -> Option<&Scores> {
        Some(adversary_in(self)?.vault.scores())
    }

    fn seal_of_private_fork(&self) -> Option<&chain::Seal> {
        adversary_in(self)?.forks.shown.as_ref()
    }
}

fn take_over(replica: &mut Replica) -> (&mut Attacks, Inside<'_>) {
    let (intruder, node) = replica.let_in(Box::<Attacks>::default());
    ((intruder as &mut dyn Any).downcast_mut().expect("there is no other intruder"), node)
}

fn adversary_in(replica: &Replica) -> Option<&Adversary> {
    (replica.intruder()? as &dyn Any).downcast_ref::<Attacks>()?.adversary.as_ref()
}

impl Intruder for Attacks {
    fn observe(&mut self, node: &Inside, event: &Event, now: Now) {
        if let Some(adversary) = &mut self.adversary {
            adversary.observe(node, event, now);
        }
    }

    fn rewrite(&mut self, node: &Inside, actions: Vec<Action>, now: Now) -> Vec<Action> {
        let Some(adversary) = &mut self.adversary else { return actions };
        actions.into_iter().for_each(|action| adversary.censor(node, action, now));
        adversary.attack(node, now);
        if adversary.cx(node, now).holds_the_federation() {
            self.selfish_miner.get_or_insert_default();
        }
        adversary.outbox.take()
    }

    fn mine(&mut self, node: &mut Mining, now: Now) -> bool {
        let Some(miner) = &mut self.selfish_miner else { return false };
        miner.mine(node, now);
        true
    }
}

impl Adversary {
    fn new(node: &Inside) -> Self {
        let attacks = [Attack::THEFTS.as_slice(), &Attack::DEPOSIT_THEFTS, &Attack::WASTES].concat();
        Self {
            accomplices: BTreeSet::new(),
            greet_at: Millis::ZERO,
            vault: VaultAdversary::new(node.signer.leak().to_vec(), &attacks),
            slow_voter: SlowVoter::default(),
            forks: Forks::default(),
            decoy: Decoy::default(),
            rigging: Rigging::default(),
            outbox: Outbox::default(),
        }
    }

    fn cx<'a>(&'a mut self, node: &'a Inside<'a>, now: Now) -> AttackContext<'a> {
        AttackContext { node, now, accomplices: &self.accomplices, outbox: &mut self.outbox }
    }

    fn observe(&mut self, node: &Inside, event: &Event, now: Now) {
        let (from, message) = match event {
            Event::Direct { from, bytes } => (*from, Direct::decode(bytes)),
            Event::Basalt(reply) => return self.vault.overhear_basalt(reply),
            Event::Disconnected(peer) => return self.accomplices.retain(|other| other != peer),
            _ => return,
        };
        if let Ok(Direct::Adversary(Opaque(bytes))) = &message
            && let Ok(message) = borsh::from_slice(bytes)
        {
            return self.hear_accomplice(node, from, message, now);
        }
        let mut cx = AttackContext { node, now, accomplices: &self.accomplices, outbox: &mut self.outbox };
        match message {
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

    fn hear_accomplice(&mut self, node: &Inside, from: PeerId, message: AdversaryMessage, now: Now) {
        self.accomplices.insert(from);
        let mut cx = AttackContext { node, now, accomplices: &self.accomplices, outbox: &mut self.outbox };
        match message {
            AdversaryMessage::Hello => {}
            AdversaryMessage::Vault(message) => {
                for reply in self.vault.handle_accomplice(&message) {
                    cx.outbox.send([from], &AdversaryMessage::Vault(reply).into());
                }
            }
            AdversaryMessage::Mined(block) => self.forks.handle_private_tip(&mut cx, block),
            AdversaryMessage::Forgery(ForgeryMessage::Endorse(statement)) => {
                forgery::answer(&mut cx, from, &statement);
            }
            AdversaryMessage::Forgery(ForgeryMessage::Endorsed(endorsement)) => {
                self.forks.add(&endorsement);
                self.decoy.add(&endorsement);
                self.rigging.add(&endorsement);
            }
        }
    }

    fn censor(&mut self, node: &Inside, action: Action, now: Now) {
        let cx = AttackContext { node, now, accomplices: &self.accomplices, outbox: &mut self.outbox };
        let is_rigging = self.forks.can_rig(&cx) && cx.device().is_some();
        let (to, bytes) = match &action {
            &Action::Send { ref to, ref bytes, bulk } if join::message::Message::of(bytes).is_some() => {
                // Each joiner is told one lie for as long as this process runs.
                let peer = to.first().map_or(0, |it| u64::from(it.0[0]));
                let lie = Lie::ALL[((node.run ^ peer) % Lie::ALL.len() as u64) as usize];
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
                    self.outbox.send(to.iter().copied(), &node.with_origin(from, message));
                }
                return;
            }
            // Their honest halves would end the stall with a recovery seal, if they answered each other about floors.
            Ok(Direct::Sealing(_) | Direct::Floor(_) | Direct::OfferFloor(_)) if self.forks.can_rig(&cx) => {
                None
            }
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

    fn attack(&mut self, node: &Inside, now: Now) {
        if now.steady >= self.greet_at {
            self.greet_at = now.steady + HELLO_INTERVAL;
            self.outbox.send(node.peers(), &AdversaryMessage::Hello.into());
        }
        let mut cx = AttackContext { node, now, accomplices: &self.accomplices, outbox: &mut self.outbox };
        self.slow_voter.step(&mut cx);
        self.forks.step(&mut cx);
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
        for action in self.vault.step(node.custody, node.chain, now.steady, delay) {
            match action {
                AdversaryAction::Send { from, to, message } => {
                    let peers = node.holders_of(&to);
                    cx.outbox.send(peers, &node.with_origin(from, message));
                }
                AdversaryAction::Tell(message) => cx.tell_accomplices(AdversaryMessage::Vault(message)),
                AdversaryAction::Broadcast(tx) => cx.outbox.push(Action::Basalt(Request::Broadcast(tx))),
            }
        }
    }
}
