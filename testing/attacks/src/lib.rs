//! What a compromised process does with its keys. Tests use it; no rule of custody knows that it exists.
//!
//! A [`Adversary`] stands beside an honest [`Custody`], reads its books, and censors what it says. It makes up
//! transactions of its own and asks for signatures twice: from everyone, in a proposal, and from its accomplices,
//! in an [`AccompliceMessage`] that they sign unseen. For aggregated keys they simply hand it their secrets. Whatever reaches both thresholds goes to Basalt, so when both layers are
//! compromised the vault really is robbed.

mod actions;
mod attack;
mod attempt;
mod forwards;
mod sabotage;
mod session;
mod theft;
mod waste;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use books::basalt::Reply;
use chain::Chain;
use custody::Custody;
use policy::view::chains::View;
use policy::view::mempool::MempoolView;
use primitives::{Key, Millis, SecretKey, Timer};
use vault::{SpendPath, Tier};

use self::actions::MAX_INPUTS;
pub use self::actions::{AccompliceMessage, AdversaryAction};
pub use self::attack::{Attack, Score};
use self::attempt::Attempt;
use self::sabotage::Saboteur;
pub use self::theft::loot;
use cosign::coordinator::plan;
use cosign::protocol::message::{Message, Report, Signatures};
use policy::view::pool::Pool;

/// Thefts are tried whenever there are payments to tamper with, but not more often than this, and not less.
const THEFTS_AT_MOST_EVERY: Millis = Millis(1_000);
const THEFTS_AT_LEAST_EVERY: Millis = Millis(3_000);
/// How long a wasteful payout is given before the next attack is tried.
const WASTE_EVERY: Millis = Millis(150);
/// How long an attack on a forward is given before the next is tried. Honest coordinators gather deposits for longer.
const FORWARD_EVERY: Millis = Millis(250);
const MAX_ATTEMPTS: usize = 96;

/// One of each kind of spend path with aggregated keys.
pub const AGGREGATED_SPEND_PATHS: [SpendPath; 3] =
    [SpendPath::KeyPath, SpendPath::OneKey(0), SpendPath::TwoKeys { devices: 0, members: 0 }];

/// See the [module's description](self).
pub struct Adversary {
    keys: Vec<SecretKey>,
    attacks: Vec<Attack>,
    /// The one spend path by which it steals, if it does not try them all.
    only_spend_path: Option<SpendPath>,
    /// Its own keys and those that accomplices have handed over.
    gang: BTreeMap<Key, SecretKey>,
    saboteur: Saboteur,
    thefts_tried: usize,
    /// Oldest first.
    attempts: VecDeque<Attempt>,
    scores: BTreeMap<Attack, Score>,
    /// Since when a payout has been due.
    due_since: Option<Millis>,
    reported: Option<Report>,
    wastes_tried: usize,
    forwards_tried: usize,
    after_forward: Timer,
    after_waste: Timer,
    after_thefts: Timer,
    before_thefts: Timer,
}

impl Adversary {
    /// One that holds `keys` and plays `attacks`.
    pub fn new(keys: Vec<SecretKey>, attacks: &[Attack]) -> Self {
        Self {
            gang: keys.iter().map(|key| (key.key(), key.clone())).collect(),
            keys,
            only_spend_path: None,
            saboteur: Saboteur::default(),
            thefts_tried: 0,
            attacks: attacks.to_vec(),
            attempts: VecDeque::new(),
            scores: BTreeMap::new(),
            due_since: None,
            reported: None,
            wastes_tried: 0,
            forwards_tried: 0,
            after_forward: Timer::default(),
            after_waste: Timer::default(),
            after_thefts: Timer::default(),
            before_thefts: Timer::default(),
        }
    }

    /// Otherwise it tries each theft by the script, and by each of [`AGGREGATED_SPEND_PATHS`] in turn.
    pub fn stealing_only_by(self, spend_path: SpendPath) -> Self {
        Self { only_spend_path: Some(spend_path), ..self }
    }

    /// What has come of each attack so far.
    pub fn scores(&self) -> &BTreeMap<Attack, Score> {
        &self.scores
    }

    /// What goes out in place of something that the honest machine says.
    pub fn censor(&mut self, from: Key, message: Message) -> Vec<Message> {
        self.saboteur.censor(from, message)
    }

    /// Listens for answers to its own proposals.
    pub fn overhear(&mut self, from: Key, message: &Message) {
        for attempt in &mut self.attempts {
            attempt.overhear(from, message);
            if let Message::Answer { txid, answer: Err(refusal) } = message
                && *txid == attempt.txid()
            {
                self.scores.entry(attempt.attack).or_default().refused(attempt.attack, *refusal);
            }
        }
    }

    /// Listens for Basalt's verdict on what it has broadcast.
    pub fn overhear_basalt(&mut self, reply: &Reply) {
        if let Reply::Broadcast { txid, outcome: Ok(()) } = reply
            && let Some(attempt) = self.attempts.iter().find(|attempt| attempt.txid() == *txid)
        {
            self.scores.entry(attempt.attack).or_default().succeeded(attempt.attack);
        }
    }

    /// Hears an accomplice, and returns what to message back.
    pub fn handle_accomplice(&mut self, message: &AccompliceMessage) -> Vec<AccompliceMessage> {
        match message {
            AccompliceMessage::Sign { sighashes, .. } if sighashes.is_empty() => {
                self.keys.iter().map(|key| AccompliceMessage::Secret(key.to_bytes())).collect()
            }
            AccompliceMessage::Secret(bytes) => {
                self.gang.extend(SecretKey::from_bytes(*bytes).map(|key| (key.key(), key)));
                Vec::new()
            }
            AccompliceMessage::Sign { txid, signers, sighashes } => {
                let sign = |key: &SecretKey| AccompliceMessage::Signed {
                    txid: *txid,
                    signer: key.key(),
                    signatures: Signatures(sighashes.iter().map(|sighash| key.sign(sighash)).collect()),
                };
                self.keys.iter().filter(|key| signers.contains(&key.key())).map(sign).collect()
            }
            AccompliceMessage::Signed { txid, signer, signatures } => {
                let attempts = self.attempts.iter_mut().filter(|attempt| attempt.txid() == *txid);
                attempts.for_each(|attempt| attempt.add(*signer, signatures));
                Vec::new()
            }
        }
    }

    /// Starts the attempts that are due and finishes those that are signed. A payout is made to wait for `dawdle`.
    pub fn step(
        &mut self,
        custody: &Custody,
        chain: &Chain,
        now: Millis,
        dawdle: Millis,
    ) -> Vec<AdversaryAction> {
        let mut actions = Vec::new();
        if let Some((view, mempool, pool)) = custody.expose(chain) {
            let on_forward = self.attack_forward(&view, &mempool, pool, now);
            for attempt in self.scheme(&view, &mempool, now, dawdle).into_iter().chain(on_forward) {
                self.start(attempt, now, &mut actions);
            }
            actions.extend(self.report(&view, &mempool));
        }
        actions.extend(self.attempts.iter_mut().flat_map(|attempt| attempt.second_round(&self.gang)));
        let signed = self.attempts.iter_mut().filter_map(|attempt| attempt.finish(now));
        actions.extend(signed.map(Arc::new).map(AdversaryAction::Broadcast));
        actions
    }

    fn report(&mut self, view: &View, mempool: &MempoolView) -> Option<AdversaryAction> {
        let (attack, devices) = (Attack::FalseReport, view.chain.federation().devices());
        let from = self.keys.iter().map(SecretKey::key).find(|key| devices.contains(key))?;
        let report = self.attacks.contains(&attack).then(|| waste::false_report(view, mempool))?;
        (self.reported.replace(report) != Some(report)).then(|| {
            self.scores.entry(attack).or_default().tried(attack);
            AdversaryAction::Send { from, to: devices.to_vec(), message: Message::Report(report) }
        })
    }

    fn attack_forward(
        &mut self,
        view: &View,
        mempool: &MempoolView,
        pool: &Pool,
        now: Millis,
    ) -> Option<Attempt> {
        if pool.is_empty() || self.after_forward.is_running(now) {
            return None;
        }
        self.after_forward.start(now, FORWARD_EVERY);
        self.forwards_tried += 1;
        let attacks = Vec::from_iter(self.attacks.iter().copied().filter(|attack| attack.is_forward()));
        let (round, place) =
            (self.forwards_tried.checked_div(attacks.len())?, self.forwards_tried % attacks.len());
        forwards::attempt(view, mempool, pool, *attacks.get(place)?, round)
    }

    fn scheme(&mut self, view: &View, mempool: &MempoolView, now: Millis, dawdle: Millis) -> Vec<Attempt> {
        let is_due = plan::is_due(view, mempool, view.chain.sealed());
        self.due_since = is_due.then(|| self.due_since.unwrap_or(now));
        let (thefts, wastes): (Vec<Attack>, Vec<Attack>) =
            self.attacks.iter().filter(|it| !it.is_forward()).partition(|it| it.is_theft());
        let mut attempts = Vec::new();
        if !self.before_thefts.is_running(now) || (is_due && !self.after_thefts.is_running(now)) {
            self.after_thefts.start(now, THEFTS_AT_MOST_EVERY);
            self.before_thefts.start(now, THEFTS_AT_LEAST_EVERY);
            let in_turn = AGGREGATED_SPEND_PATHS
                .into_iter()
                .cycle()
                .skip(self.thefts_tried % AGGREGATED_SPEND_PATHS.len());
            let usual =
                [SpendPath::Script { tier: Tier::Normal, members: 0 }].into_iter().chain(in_turn.take(1));
            for spend_path in
                self.only_spend_path.map_or_else(|| usual.collect(), |spend_path| vec![spend_path])
            {
                attempts.extend(
                    thefts.iter().flat_map(|&attack| theft::attempts(view, mempool, attack, spend_path)),
                );
            }
            self.thefts_tried += 1;
        }
        let is_time = self.due_since.is_some_and(|since| now.since(since) >= dawdle);
        let is_device = self.keys.iter().any(|key| view.chain.is_device_key(key.key()));
        if is_device && !self.after_waste.is_running(now) {
            let in_turn = wastes.iter().cycle().skip(self.wastes_tried % wastes.len().max(1));
            // Every payout that it wins is a service, so it races only in every other block.
            let races = view.books.height().0.is_multiple_of(2);
            let possible = in_turn.take(wastes.len()).filter(|&&attack| {
                is_time || attack.is_sweep() || (is_due && attack == Attack::Outbid && races)
            });
            if let Some(attempt) =
                possible.copied().find_map(|attack| waste::attempt(view, mempool, attack, self.wastes_tried))
            {
                self.wastes_tried += 1;
                self.after_waste.start(now, WASTE_EVERY);
                attempts.push(attempt);
            }
        }
        attempts
    }

    fn start(&mut self, mut attempt: Attempt, now: Millis, actions: &mut Vec<AdversaryAction>) {
        let signers = attempt.signers();
        let Some(from) = self.speaker(&attempt) else { return };
        let (txid, sighashes) = (attempt.txid(), attempt.sighashes().to_vec());
        if attempt.inputs() > MAX_INPUTS || self.attempts.iter().any(|it| it.is_same(&attempt) && it.is_over)
        {
            return;
        }
        self.scores.entry(attempt.attack).or_default().tried(attempt.attack);
        actions.push(AdversaryAction::Send { from, to: signers.clone(), message: attempt.begin(from, now) });
        self.attempts.retain(|earlier| !earlier.is_same(&attempt));
        self.attempts.push_back(attempt);
        if self.attempts.len() > MAX_ATTEMPTS {
            self.attempts.pop_front();
        }
        let request = AccompliceMessage::Sign { txid, signers, sighashes };
        for own_share in self.handle_accomplice(&request) {
            self.handle_accomplice(&own_share);
        }
        actions.push(AdversaryAction::Tell(request));
    }

    fn speaker(&self, attempt: &Attempt) -> Option<Key> {
        let signers = attempt.signers();
        self.keys.iter().map(SecretKey::key).find(|key| signers.contains(key))
    }
}
