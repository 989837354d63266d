//! Answering those who join. All reading is done on another thread, one answer at a time, and at a rate that leaves room on the link.

use std::collections::VecDeque;
use std::time::Duration;

use chain::Chain;
use custody::snapshots;
use primitives::{Millis, RateLimiter, Sender};
use snapshot::Chunk;

use crate::Job;
use crate::message::{self, Answer, MAX_WAITING, Question};
use crate::proof::{Ancestors, SnapshotProof};
use crate::trail::Trail;

/// The rates are counted in this many bytes.
const UNIT_BYTES: usize = 1_024;
/// A signer serves 16 MB a second to all its peers together, since its votes share the link. Any other node serves 64 MB.
const SIGNERS_UNIT: Duration = Duration::from_micros(64);
const OTHERS_UNITS_AT_ONCE: u64 = 4;
/// The least that an answer costs, however short.
const LEAST_UNITS: u64 = 32;
/// How far the answers may run ahead of the rate.
const BURST_UNITS: u64 = 1_024;

pub(crate) struct Server {
    /// The peers take turns.
    waiting: VecDeque<(Sender, VecDeque<(u32, Question)>)>,
    is_busy: bool,
    rate: RateLimiter,
}

impl Default for Server {
    fn default() -> Self {
        Self { waiting: VecDeque::new(), is_busy: false, rate: RateLimiter::new(SIGNERS_UNIT) }
    }
}

impl Server {
    pub(crate) fn add(&mut self, peer: Sender, id: u32, question: Question) {
        match self.waiting.iter_mut().find(|it| it.0 == peer) {
            Some((_, questions)) if questions.len() >= MAX_WAITING => {}
            Some((_, questions)) => questions.push_back((id, question)),
            None => self.waiting.push_back((peer, [(id, question)].into())),
        }
    }

    pub(crate) fn disconnect(&mut self, peer: Sender) {
        self.waiting.retain(|it| it.0 != peer);
    }

    /// The job for the next answer, if one is due.
    pub(crate) fn step(&mut self, chain: &Chain, now: Millis) -> Option<Job> {
        if self.is_busy || self.rate.debt(now) > BURST_UNITS {
            return None;
        }
        let (peer, mut questions) = self.waiting.pop_front()?;
        let (id, question) = questions.pop_front()?;
        if !questions.is_empty() {
            self.waiting.push_back((peer, questions));
        }
        self.is_busy = true;
        let chain = chain.snapshot();
        Some(Job::new(move || {
            let answer = answer(&chain, question).filter(|_| chain.store().health().is_ok());
            crate::job::Outcome::Answered(peer, message::answer(id, &answer.unwrap_or(Answer::Lacks)))
        }))
    }

    /// Charges for an answer of so many `bytes` that crosses the network.
    pub(crate) fn finish(&mut self, bytes: usize, is_signer: bool, now: Millis) {
        let units = LEAST_UNITS.max((bytes / UNIT_BYTES) as u64);
        self.is_busy = false;
        self.rate.charge(if is_signer { units } else { units / OTHERS_UNITS_AT_ONCE }, now);
    }

    pub(crate) fn next_wake(&self, now: Millis) -> Option<Millis> {
        let wait = SIGNERS_UNIT * self.rate.debt(now).saturating_sub(BURST_UNITS) as u32;
        (!self.is_busy && !self.waiting.is_empty()).then(|| now + Millis::from(wait) + Millis(1))
    }
}

fn answer(chain: &Chain, question: Question) -> Option<Answer> {
    match question {
        Question::Offer => None,
        Question::Prunes => chain.prunes().then_some(Answer::Prunes),
        Question::Steps(from) => Some(Answer::Steps(Trail::page(chain.store(), from))),
        Question::Snapshot(end) => {
            let proof = SnapshotProof::of(chain, end).map(Box::new).map(Answer::Snapshot);
            proof.or_else(|| Ancestors::of(chain, end).map(Answer::Ancestors))
        }
        Question::Manifest(root) => snapshots::manifest(chain.store(), root).map(Answer::Manifest),
        Question::Chunk(digest) => {
            // A peer would ban this node for what a damaged disk has changed.
            let is_whole = |bytes: &Vec<u8>| Chunk::of(bytes).digest == digest;
            snapshots::chunk(chain.store(), digest).filter(is_whole).map(Answer::Chunk)
        }
        Question::Blocks(newest) => crate::backfill::page(chain, newest).map(Answer::Blocks),
    }
}
