//! What a compromised process does. Only a test can switch it on.
//!
//! The honest replica goes on running inside, and knows nothing of this. [`Hostile`] sits between it and the driver:
//! it reads what comes in, censors what goes out, and adds messages of its own.
//!
//! | Against | See |
//! |---|---|
//! | the vault | [`cosign::hostile`] |
//! | the devices' agreement | `ballots.rs` |
//! | the chain and the election | `fork.rs` |
//! | its peers | here: it claims a chain that does not exist, and serves nobody's download |

mod ballots;
mod fork;

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use chain::{BlockHash, BlockId, Millis, Now};
use cosign::basalt::Request;
use cosign::hostile::{Deed, Score, Traitor, Trick};

use self::ballots::Ballots;
use self::fork::Forks;
use crate::outbox::Outbox;
use crate::wire::{Direct, Footing, Status};
use crate::{Action, Event, PeerId, Replica};

const GREET_EVERY: Millis = Millis(500);

/// For each accomplice at the head of the line, a little less than the next coordinator waits before it steps in.
const DAWDLE: Millis = Millis(280);

/// What compromised processes say to each other. An honest one ignores it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum Whisper {
    /// The sender is one of them.
    Hello,
    Vault(cosign::hostile::Whisper),
    Fork(fork::Whisper),
}

pub(crate) struct Hostile {
    accomplices: BTreeSet<PeerId>,
    greet_at: Millis,
    traitor: Traitor,
    ballots: Ballots,
    forks: Forks,
    outbox: Outbox,
}

/// What each attack works with.
struct Scene<'a> {
    node: &'a Replica,
    now: Now,
    accomplices: &'a BTreeSet<PeerId>,
    outbox: &'a mut Outbox,
}

impl Replica {
    /// Makes the node hostile until it is restarted.
    pub fn compromise(&mut self) {
        let tricks = [Trick::THEFTS.as_slice(), &Trick::WASTES].concat();
        let hostile = Hostile {
            accomplices: BTreeSet::new(),
            greet_at: Millis::ZERO,
            traitor: Traitor::new(self.presence.secrets().to_vec(), &tricks),
            ballots: Ballots::default(),
            forks: Forks::default(),
            outbox: Outbox::default(),
        };
        self.hostile.get_or_insert(Box::new(hostile));
    }

    /// What has come of its attacks on the vault, if the node is compromised.
    pub fn mischief(&self) -> Option<&BTreeMap<Trick, Score>> {
        Some(self.hostile.as_ref()?.traitor.scores())
    }

    /// Shows an event to the attacker, if there is one.
    pub(crate) fn eavesdrop(&mut self, event: &Event, now: Now) {
        if let Some(mut hostile) = self.hostile.take() {
            hostile.overhear(self, event, now);
            self.hostile = Some(hostile);
        }
    }

    /// What really leaves the process at the end of a step.
    pub(crate) fn past_the_attacker(&mut self, actions: Vec<Action>, now: Now) -> Vec<Action> {
        let Some(mut hostile) = self.hostile.take() else { return actions };
        actions.into_iter().for_each(|action| hostile.censor(self, action, now));
        hostile.attack(self, now);
        let actions = hostile.outbox.take();
        self.hostile = Some(hostile);
        actions
    }
}

impl Hostile {
    fn overhear(&mut self, node: &Replica, event: &Event, now: Now) {
        let (from, message) = match event {
            Event::Direct { from, bytes } => (*from, Direct::decode(bytes)),
            Event::Basalt(reply) => return self.traitor.overhear_basalt(reply),
            Event::Disconnected(peer) => return self.accomplices.retain(|other| other != peer),
            _ => return,
        };
        if matches!(message, Ok(Direct::Whisper(_))) {
            self.accomplices.insert(from);
        }
        let mut scene = Scene { node, now, accomplices: &self.accomplices, outbox: &mut self.outbox };
        match message {
            Ok(Direct::Whisper(Whisper::Vault(whisper))) => {
                for reply in self.traitor.hear(&whisper) {
                    scene.outbox.send([from], &Direct::Whisper(Whisper::Vault(reply)));
                }
            }
            Ok(Direct::Whisper(Whisper::Fork(whisper))) => self.forks.hear(&mut scene, from, whisper),
            Ok(Direct::Cosign { from, message }) => self.traitor.overhear(from, &message),
            Ok(Direct::Sealing(seal::Message::Proposal(proposal))) if scene.accomplices.contains(&from) => {
                ballots::second(&mut scene, &proposal);
            }
            _ => {}
        }
    }

    fn censor(&mut self, node: &Replica, action: Action, now: Now) {
        let Action::Send { to, bytes, .. } = &action else { return self.outbox.push(action) };
        let scene = Scene { node, now, accomplices: &self.accomplices, outbox: &mut self.outbox };
        let message = match Direct::decode(bytes) {
            Ok(Direct::Cosign { from, message }) => {
                Traitor::censor(from, message).map(|message| Direct::Cosign { from, message })
            }
            Ok(Direct::Sealing(_)) if self.forks.needs_time(&scene) => None,
            Ok(Direct::Sealing(message)) => self.ballots.censor(&scene, message).map(Direct::Sealing),
            // Accomplices need each other's help to stay ready. And a whole federation that lied about its chain
            // would leave the members unsure of theirs, and so unable to be fooled.
            message if to.iter().all(|peer| scene.accomplices.contains(peer)) => message.ok(),
            Ok(Direct::Status(status)) if !scene.holds_the_federation() => {
                Some(Direct::Status(boast(status)))
            }
            Ok(Direct::Batch(_)) => None,
            message => message.ok(),
        };
        if let Some(message) = message {
            self.outbox.send(to.iter().copied(), &message);
        }
    }

    fn attack(&mut self, node: &Replica, now: Now) {
        if now.steady >= self.greet_at {
            self.greet_at = now.steady + GREET_EVERY;
            self.outbox.send(node.peers.keys().copied(), &Direct::Whisper(Whisper::Hello));
        }
        let mut scene = Scene { node, now, accomplices: &self.accomplices, outbox: &mut self.outbox };
        self.ballots.step(&mut scene);
        self.forks.step(&mut scene);

        let gang = scene.hostile_devices();
        let in_front = node.chain.succession().into_iter().take_while(|device| gang.contains(device));
        let dawdle = DAWDLE.times(in_front.take(ballots::most_faulty(node)).count() as u64);
        for deed in self.traitor.step(&node.custody, &node.chain, now.steady, dawdle) {
            match deed {
                Deed::Send { from, to, message } => {
                    let peers = node.peers_where(|_, peer| to.iter().any(|key| peer.holds(key)));
                    scene.outbox.send(peers, &Direct::Cosign { from, message });
                }
                Deed::Whisper(whisper) => scene.whisper(Whisper::Vault(whisper)),
                Deed::Broadcast(tx) => scene.outbox.push(Action::Basalt(Request::Broadcast(tx))),
            }
        }
    }
}

impl Scene<'_> {
    fn whisper(&mut self, whisper: Whisper) {
        self.outbox.send(self.accomplices.iter().copied(), &Direct::Whisper(whisper));
    }

    fn tell_devices(&mut self, message: seal::Message) {
        self.outbox.send(self.node.devices(), &Direct::Sealing(message));
    }

    /// By number, this process included.
    fn hostile_devices(&self) -> BTreeSet<u8> {
        let others = self.accomplices.iter().filter_map(|peer| self.node.peers.get(peer)?.device);
        others.chain(self.node.presence.device).collect()
    }

    fn holds_the_federation(&self) -> bool {
        self.hostile_devices().len() >= self.node.genesis.federation.threshold()
    }

    /// This process's number in the federation, and its key.
    fn device(&self) -> Option<(u8, &vault::SecretKey)> {
        let federation = &self.node.genesis.federation;
        let mut secrets = self.node.presence.secrets().iter();
        secrets.find_map(|secret| Some((federation.index_of(&secret.key())?, secret)))
    }
}

/// An honest status, made out to be far ahead.
fn boast(status: Status) -> Status {
    let tip = BlockId { height: status.tip.height.plus(1_000), hash: BlockHash([0xee; 32]) };
    Status { tip, seal: status.seal.plus(1_000), footing: Footing::Firm, ..status }
}
