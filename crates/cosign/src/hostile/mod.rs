//! What a compromised process does with its keys. Tests use it; no rule of custody knows that it exists.
//!
//! A [`Traitor`] stands beside an honest [`Custody`], reads its books, and censors what it says. It makes up
//! transactions of its own and asks for signatures twice: from everyone, in a proposal, and from its accomplices,
//! in a [`Whisper`] that they sign unseen. For aggregated keys they simply hand it their secrets. Whatever reaches both thresholds goes to Basalt, so when both layers are
//! compromised the vault really is robbed.

mod plot;
mod sabotage;
mod session;
mod theft;
mod trick;
mod waste;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bitcoin::{Transaction, Txid};
use borsh::{BorshDeserialize, BorshSerialize};
use chain::{Chain, Millis, codec};
use vault::{Digest, Key, MAX_DEVICES, MAX_MEMBERS, Path, SecretKey, Way};

use self::plot::Plot;
use self::sabotage::Saboteur;
pub use self::theft::loot;
pub use self::trick::{Score, Trick};
use crate::basalt::Reply;
use crate::coordinator::plan;
use crate::custody::Custody;
use crate::mempool::Snapshot;
use crate::message::{Message, Share};
use crate::timer::Timer;
use crate::view::View;

/// Thefts are tried whenever there are payments to tamper with, but not more often than this, and not less.
const THEFTS_AT_MOST_EVERY: Millis = Millis(1_000);
const THEFTS_AT_LEAST_EVERY: Millis = Millis(3_000);
/// How long a wasteful payout is given before the next trick is tried.
const WASTE_EVERY: Millis = Millis(150);
const MAX_PLOTS: usize = 96;
const MAX_INPUTS: usize = 256;
const MAX_SEATS: usize = MAX_DEVICES + MAX_MEMBERS;

/// One of each kind of way with aggregated keys.
pub const AGGREGATED_WAYS: [Way; 3] = [Way::KeyPath, Way::OneKey(0), Way::TwoKeys { devices: 0, members: 0 }];

/// What accomplices say to each other.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
#[expect(missing_docs, reason = "the fields are those of a proposal and its answer")]
pub enum Whisper {
    /// Sign this with whichever of these keys you hold, and ask no questions.
    Sign {
        #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
        txid: Txid,
        #[borsh(deserialize_with = "codec::bounded::<MAX_SEATS, _, _>")]
        signers: Vec<Key>,
        #[borsh(deserialize_with = "codec::bounded::<MAX_INPUTS, _, _>")]
        sighashes: Vec<Digest>,
    },
    /// Done.
    Signed {
        #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
        txid: Txid,
        signer: Key,
        share: Share,
    },
    /// The answer to a request without sighashes: here is a key, so sign with it yourself.
    Secret([u8; 32]),
}

/// Something that a traitor wants done.
#[derive(Debug)]
pub enum Deed {
    /// Deliver this as [`Action::Send`](crate::Action::Send) would.
    Send {
        /// Which of this process's keys is speaking.
        from: Key,
        /// The addressees.
        to: Vec<Key>,
        /// What to say.
        message: Message,
    },
    /// Tell every accomplice, and bring back their answers.
    Whisper(Whisper),
    /// Submit this to Basalt.
    Broadcast(Arc<Transaction>),
}

/// See the [module's description](self).
pub struct Traitor {
    keys: Vec<SecretKey>,
    tricks: Vec<Trick>,
    /// The one way by which it steals, if it does not try them all.
    only_way: Option<Way>,
    /// Its own keys and those that accomplices have handed over.
    gang: BTreeMap<Key, SecretKey>,
    saboteur: Saboteur,
    thefts_tried: usize,
    /// Oldest first.
    plots: VecDeque<Plot>,
    scores: BTreeMap<Trick, Score>,
    /// Since when a payout has been due.
    due_since: Option<Millis>,
    wastes_tried: usize,
    after_waste: Timer,
    after_thefts: Timer,
    before_thefts: Timer,
}

impl Traitor {
    /// One that holds `keys` and plays `tricks`.
    pub fn new(keys: Vec<SecretKey>, tricks: &[Trick]) -> Self {
        Self {
            gang: keys.iter().map(|key| (key.key(), key.clone())).collect(),
            keys,
            only_way: None,
            saboteur: Saboteur::default(),
            thefts_tried: 0,
            tricks: tricks.to_vec(),
            plots: VecDeque::new(),
            scores: BTreeMap::new(),
            due_since: None,
            wastes_tried: 0,
            after_waste: Timer::default(),
            after_thefts: Timer::default(),
            before_thefts: Timer::default(),
        }
    }

    /// Otherwise it tries each theft by the script, and by each of [`AGGREGATED_WAYS`] in turn.
    pub fn stealing_only_by(self, way: Way) -> Self {
        Self { only_way: Some(way), ..self }
    }

    /// What has come of each trick so far.
    pub fn scores(&self) -> &BTreeMap<Trick, Score> {
        &self.scores
    }

    /// What goes out in place of something that the honest machine says.
    pub fn censor(&mut self, from: Key, message: Message) -> Vec<Message> {
        self.saboteur.censor(from, message)
    }

    /// Listens for answers to its own proposals.
    pub fn overhear(&mut self, from: Key, message: &Message) {
        for plot in &mut self.plots {
            plot.overhear(from, message);
            if let Message::Answer { txid, answer: Err(refusal) } = message
                && *txid == plot.txid()
            {
                self.scores.entry(plot.trick).or_default().refused(plot.trick, *refusal);
            }
        }
    }

    /// Listens for Basalt's verdict on what it has broadcast.
    pub fn overhear_basalt(&mut self, reply: &Reply) {
        if let Reply::Broadcast { txid, outcome: Ok(()) } = reply
            && let Some(plot) = self.plots.iter().find(|plot| plot.txid() == *txid)
        {
            self.scores.entry(plot.trick).or_default().succeeded(plot.trick);
        }
    }

    /// Hears an accomplice, and returns what to whisper back.
    pub fn hear(&mut self, whisper: &Whisper) -> Vec<Whisper> {
        match whisper {
            Whisper::Sign { sighashes, .. } if sighashes.is_empty() => {
                self.keys.iter().map(|key| Whisper::Secret(key.to_bytes())).collect()
            }
            Whisper::Secret(bytes) => {
                self.gang.extend(SecretKey::from_bytes(*bytes).map(|key| (key.key(), key)));
                Vec::new()
            }
            Whisper::Sign { txid, signers, sighashes } => {
                let sign = |key: &SecretKey| Whisper::Signed {
                    txid: *txid,
                    signer: key.key(),
                    share: Share(sighashes.iter().map(|sighash| key.sign(sighash)).collect()),
                };
                self.keys.iter().filter(|key| signers.contains(&key.key())).map(sign).collect()
            }
            Whisper::Signed { txid, signer, share } => {
                let plots = self.plots.iter_mut().filter(|plot| plot.txid() == *txid);
                plots.for_each(|plot| plot.add(*signer, share));
                Vec::new()
            }
        }
    }

    /// Starts the plots that are due and finishes those that are signed. A payout is made to wait for `dawdle`.
    pub fn step(&mut self, custody: &Custody, chain: &Chain, now: Millis, dawdle: Millis) -> Vec<Deed> {
        let mut deeds = Vec::new();
        if let Some((view, mempool)) = custody.view(chain) {
            for plot in self.scheme(&view, &mempool, now, dawdle) {
                self.start(plot, now, &mut deeds);
            }
        }
        deeds.extend(self.plots.iter_mut().flat_map(|plot| plot.second_round(&self.gang)));
        let signed = self.plots.iter_mut().filter_map(|plot| plot.finish(now));
        deeds.extend(signed.map(Arc::new).map(Deed::Broadcast));
        deeds
    }

    fn scheme(&mut self, view: &View, mempool: &Snapshot, now: Millis, dawdle: Millis) -> Vec<Plot> {
        let is_due = plan::is_due(view, mempool, view.chain.sealed());
        self.due_since = is_due.then(|| self.due_since.unwrap_or(now));
        let (thefts, wastes): (Vec<Trick>, Vec<Trick>) = self.tricks.iter().partition(|it| it.is_theft());
        let mut plots = Vec::new();
        if !self.before_thefts.is_running(now) || (is_due && !self.after_thefts.is_running(now)) {
            self.after_thefts.start(now, THEFTS_AT_MOST_EVERY);
            self.before_thefts.start(now, THEFTS_AT_LEAST_EVERY);
            let in_turn = AGGREGATED_WAYS.into_iter().cycle().skip(self.thefts_tried % AGGREGATED_WAYS.len());
            let usual = [Way::Script { path: Path::Normal, members: 0 }].into_iter().chain(in_turn.take(1));
            for way in self.only_way.map_or_else(|| usual.collect(), |way| vec![way]) {
                plots.extend(thefts.iter().flat_map(|&trick| theft::plots(view, mempool, trick, way)));
            }
            self.thefts_tried += 1;
        }
        let is_time = self.due_since.is_some_and(|since| now.since(since) >= dawdle);
        let is_device = self.keys.iter().any(|key| view.genesis.federation.index_of(&key.key()).is_some());
        if is_device && !self.after_waste.is_running(now) {
            let in_turn = wastes.iter().cycle().skip(self.wastes_tried % wastes.len().max(1));
            let possible = in_turn.take(wastes.len()).filter(|&&trick| is_time || trick.is_sweep());
            if let Some(plot) =
                possible.copied().find_map(|trick| waste::plot(view, mempool, trick, self.wastes_tried))
            {
                self.wastes_tried += 1;
                self.after_waste.start(now, WASTE_EVERY);
                plots.push(plot);
            }
        }
        plots
    }

    fn start(&mut self, mut plot: Plot, now: Millis, deeds: &mut Vec<Deed>) {
        let signers = plot.signers();
        let Some(from) = self.speaker(&plot) else { return };
        let (txid, sighashes) = (plot.txid(), plot.sighashes().to_vec());
        if plot.inputs() > MAX_INPUTS || self.plots.iter().any(|it| it.is_same(&plot) && it.is_over) {
            return;
        }
        self.scores.entry(plot.trick).or_default().tried(plot.trick);
        deeds.push(Deed::Send { from, to: signers.clone(), message: plot.begin(from, now) });
        self.plots.retain(|earlier| !earlier.is_same(&plot));
        self.plots.push_back(plot);
        if self.plots.len() > MAX_PLOTS {
            self.plots.pop_front();
        }
        let request = Whisper::Sign { txid, signers, sighashes };
        for own_share in self.hear(&request) {
            self.hear(&own_share);
        }
        deeds.push(Deed::Whisper(request));
    }

    fn speaker(&self, plot: &Plot) -> Option<Key> {
        let signers = plot.signers();
        self.keys.iter().map(SecretKey::key).find(|key| signers.contains(key))
    }
}
