//! The order of a join: the anchor, a snapshot that it vouches for, that snapshot's manifest and chunks, and the load.
//!
//! Whatever fails leads back to the search for the anchor, which goes on from what it has. So a snapshot that peers drop gives way to a newer one.

use std::collections::BTreeSet;
use std::sync::Arc;

use basalt_headers::Proof;
use chain::Genesis;
use primitives::{BasaltHeight, BlockId, Digest, Millis, Now, Sender};
use snapshot::{Commitment, Manifest, SnapshotError};
use store::SharedStore;
use tracing::{debug, info};

use crate::anchor::{Next, Search};
use crate::basalt::{Asker, Reply};
use crate::job::{Checked, Outcome};
use crate::message::{self, Answer, Question};
use crate::sources::{Asked, Sources};
use crate::state::Target;
use crate::trail::Trail;
use crate::transfer::Transfer;
use crate::{Action, Job, Progress, state, timeouts};

/// How many peers are asked for their newest snapshot.
const CHOICES: usize = 8;

pub(crate) struct Joiner {
    genesis: Arc<Genesis>,
    /// The store that it fills.
    store: SharedStore,
    search: Search,
    stage: Stage,
    /// The peers that have had a round since the last failure of them all.
    tried: BTreeSet<Sender>,
    /// Whether this round has got that far.
    has_asked_a_peer: bool,
    /// How often all peers have failed.
    failures: u32,
    /// The roots of the snapshots that could not be fetched. They come last in later choices.
    given_up: BTreeSet<Digest>,
    /// The replay waits until then.
    holds_until: Option<Millis>,
    /// How the join has ended, until that is taken.
    pub(crate) outcome: Option<Result<Commitment, SnapshotError>>,
}

enum Stage {
    /// It waits until then, and for a peer that offers a snapshot.
    Resting(Millis),
    AskingBasalt,
    /// It needs the steps from this height on, and may have asked for them.
    Walking(BasaltHeight),
    Choosing {
        anchor: BlockId,
        since: Millis,
        best: Option<Target>,
        /// The ancestor of `anchor` to ask about next, if no peer proves a snapshot.
        further: Option<BlockId>,
    },
    Listing(Target),
    Fetching {
        target: Target,
        transfer: Box<Transfer>,
    },
    Loading(Commitment),
}

impl Joiner {
    pub(crate) fn open(
        genesis: Arc<Genesis>,
        store: SharedStore,
        proof: Proof,
        sources: &mut Sources,
    ) -> Self {
        let mut joiner = Self {
            search: Search::open(&genesis, store.clone(), proof),
            stage: Stage::Resting(Millis::ZERO),
            tried: BTreeSet::new(),
            has_asked_a_peer: false,
            failures: 0,
            given_up: BTreeSet::new(),
            holds_until: None,
            outcome: None,
            genesis,
            store,
        };
        if let Some(target) = state::half_loaded(&*joiner.store) {
            joiner.load(target, sources);
        }
        joiner
    }

    pub(crate) fn holds_replay(&self, now: Millis) -> bool {
        match &self.stage {
            Stage::Loading(_) => true,
            Stage::Fetching { transfer, .. } if transfer.is_working() => true,
            _ => self.holds_until.is_some_and(|it| now < it),
        }
    }

    /// `None` while it has no reason to expect a snapshot.
    pub(crate) fn progress(&self, now: Millis) -> Option<Progress> {
        match &self.stage {
            Stage::Loading(commitment) => Some(Progress::Loading { snapshot: commitment.block.height }),
            Stage::Fetching { target, transfer } => {
                let (snapshot, total) = (target.commitment.block.height, transfer.total);
                Some(Progress::Fetching { snapshot, bytes: total - transfer.bytes_left, total })
            }
            _ if self.holds_replay(now) => {
                let headers = self.search.headers().map_or(self.genesis.basalt.height, |it| it.height());
                Some(Progress::Anchoring { walked: self.search.height(), headers })
            }
            _ => None,
        }
    }

    pub(crate) fn extra_connections(&self) -> u8 {
        if let Stage::Fetching { transfer, .. } = &self.stage { transfer.spread.extra_connections } else { 0 }
    }

    /// Has the next offer count as the first. A separate signer's node needs that, since its signer has none until it has joined.
    pub(crate) fn expect_offer(&mut self) {
        self.holds_until = None;
        if let Stage::Resting(until) = &mut self.stage {
            (*until, self.failures) = (Millis::ZERO, 0);
        }
    }

    fn earn(&mut self, bytes: u64, now: Millis) {
        let until = self.holds_until.map_or(now, |it| it.max(now)) + Millis(bytes / timeouts::BYTES_TO_HOLD);
        self.holds_until = Some(until.min(now + timeouts::HOLD));
    }

    pub(crate) fn step(&mut self, sources: &mut Sources, now: Millis) {
        let is_waiting = sources.open().next().is_some();
        match &mut self.stage {
            Stage::Resting(until) if now >= *until && !sources.usable(now).is_empty() => {
                self.holds_until.get_or_insert(now + timeouts::HOLD);
                let next = self.search.begin();
                self.go_on(next, sources, now);
            }
            Stage::Walking(from) if !is_waiting => {
                // A peer whose page was full gives way too, since a liar could fill its pages with payouts that lead nowhere fast.
                let usable = sources.usable(now);
                match usable.iter().find(|it| !self.tried.contains(it)).or(usable.first()) {
                    Some(&peer) => {
                        if self.tried.contains(&peer) {
                            self.tried.clear();
                        }
                        self.tried.insert(peer);
                        self.has_asked_a_peer = true;
                        sources.ask(peer, Question::Steps(*from), now);
                    }
                    None => self.fail("no peer serves the walk", sources, now),
                }
            }
            Stage::Choosing { since, best, further, .. }
                if !is_waiting || (best.is_some() && now >= *since + timeouts::QUICK) =>
            {
                match best.take() {
                    Some(target) => {
                        sources.forget_questions();
                        self.stage = Stage::Listing(target);
                        self.step(sources, now);
                    }
                    None if let Some(ancestor) = *further => self.choose(ancestor, sources, now),
                    None => self.fail("no peer has proved a snapshot", sources, now),
                }
            }
            Stage::Listing(target) if !is_waiting => match sources.usable(now).first() {
                Some(&peer) => sources.ask(peer, Question::Manifest(target.commitment.root), now),
                None => self.give_up(sources, now),
            },
            Stage::Fetching { target, transfer } => {
                transfer.step(sources, now);
                if transfer.is_complete() {
                    let target = target.clone();
                    self.load(target, sources);
                } else if transfer.is_stuck(sources, now) {
                    self.give_up(sources, now);
                }
            }
            _ => {}
        }
    }

    pub(crate) fn handle_basalt(&mut self, reply: Reply, sources: &mut Sources, now: Now) {
        if matches!(self.stage, Stage::AskingBasalt) {
            // The server's time counts only until all peers have failed once, or liars could have the same blocks read for ever.
            let is_progress = !matches!(reply, Reply::Failed(_)) && self.failures == 0;
            if is_progress && self.holds_replay(now.steady) {
                self.holds_until = Some(now.steady + timeouts::HOLD);
            }
            let next = self.search.handle(reply, now.wall);
            self.go_on(next, sources, now.steady);
        }
    }

    fn go_on(&mut self, next: Next, sources: &mut Sources, now: Millis) {
        match next {
            Next::Ask(query) => {
                self.stage = Stage::AskingBasalt;
                sources.actions.push(Action::Basalt(Asker::Joiner, query));
            }
            Next::Steps(from) => self.stage = Stage::Walking(from),
            Next::Found(anchor) => {
                debug!(basalt = %self.search.height(), %anchor, "found the anchor");
                self.choose(anchor, sources, now);
            }
            Next::Failed(reason) => self.fail(&reason, sources, now),
        }
    }

    fn choose(&mut self, anchor: BlockId, sources: &mut Sources, now: Millis) {
        for peer in sources.usable(now).into_iter().take(CHOICES) {
            self.tried.insert(peer);
            sources.ask(peer, Question::Snapshot(anchor), now);
        }
        self.stage = Stage::Choosing { anchor, since: now, best: None, further: None };
    }

    /// Ends a round. The next begins at once if some peer has not had one. Otherwise the replay waits no longer.
    fn fail(&mut self, reason: &str, sources: &mut Sources, now: Millis) {
        sources.forget_questions();
        let has_asked_a_peer = std::mem::take(&mut self.has_asked_a_peer);
        let has_untried = sources.usable(now).iter().any(|it| !self.tried.contains(it));
        if has_asked_a_peer && has_untried && self.tried.len() < 2 * CHOICES {
            debug!(reason, "trying another peer's snapshot");
            self.stage = Stage::Resting(now);
            return;
        }
        info!(reason, "no snapshot can be used yet; will look again");
        self.tried.clear();
        self.holds_until = Some(now);
        self.failures += 1;
        self.search.widen();
        self.stage = Stage::Resting(now + timeouts::rest(self.failures));
    }

    fn give_up(&mut self, sources: &mut Sources, now: Millis) {
        if let Stage::Listing(target) | Stage::Fetching { target, .. } = &self.stage {
            self.given_up.insert(target.commitment.root);
        }
        self.fail("the peers do not send the snapshot", sources, now);
    }

    /// Takes the `answer` to a question. There is none if its time is up.
    pub(crate) fn handle_answer(
        &mut self,
        asked: Asked,
        answer: Option<Answer>,
        sources: &mut Sources,
        now: Millis,
    ) {
        let (peer, took) = (asked.peer, now.since(asked.at));
        let is_useful = match (asked.question, answer, &mut self.stage) {
            (Question::Steps(_), Some(Answer::Steps(steps)), Stage::Walking(_)) => {
                let (is_full, before) = (Trail::is_full(&steps), self.search.height());
                let bytes = self.search.take_steps(steps);
                self.earn(bytes as u64, now);
                if let Err(error) = self.store.write_out() {
                    self.outcome = Some(Err(error.into()));
                }
                let has_more = is_full && self.search.height() > before;
                let next = if has_more { Next::Steps(self.search.height()) } else { self.search.read_tail() };
                self.go_on(next, sources, now);
                sources.was_prompt(asked, bytes, now) || !has_more
            }
            // The steps of earlier peers may be enough.
            (Question::Steps(_), _, Stage::Walking(_)) => {
                let next = self.search.read_tail();
                self.go_on(next, sources, now);
                false
            }
            (Question::Snapshot(_), Some(Answer::Snapshot(proof)), Stage::Choosing { anchor, best, .. }) => {
                let Some(commitment) = proof.check(*anchor) else { return sources.ban(peer, now) };
                sources.was_prompt(asked, message::encoded_len(&proof), now);
                // The snapshot's books are false for a node whose Basalt has another block there.
                let tip = self
                    .search
                    .headers()
                    .and_then(|it| it.tip_at(commitment.basalt_height, commitment.basalt_block));
                let rank =
                    |it: &Target| (!self.given_up.contains(&it.commitment.root), it.commitment.block.height);
                *best = best
                    .take()
                    .into_iter()
                    .chain(tip.map(|tip| Target { commitment, tip: tip.clone() }))
                    .max_by_key(rank);
                tip.is_some()
            }
            (
                Question::Snapshot(_),
                Some(Answer::Ancestors(page)),
                Stage::Choosing { anchor, further, .. },
            ) => {
                let Some(oldest) = page.check(*anchor) else { return sources.ban(peer, now) };
                *further = Some(oldest);
                sources.was_prompt(asked, message::encoded_len(&page), now);
                true
            }
            (Question::Manifest(root), Some(Answer::Manifest(manifest)), Stage::Listing(target)) => {
                if manifest.root() != root {
                    return sources.ban(peer, now);
                }
                let target = target.clone();
                self.fetch(target, &manifest, sources, now);
                true
            }
            (Question::Chunk(digest), Some(Answer::Chunk(bytes)), Stage::Fetching { transfer, .. }) => {
                transfer.spread.note_chunk(asked, bytes.len() as u64, now);
                transfer.take(peer, digest, bytes, sources) || took <= timeouts::QUICK
            }
            (Question::Chunk(_), None, Stage::Fetching { transfer, .. }) => {
                transfer.spread.shrink();
                false
            }
            _ => false,
        };
        if is_useful { sources.succeed(peer, took) } else { sources.fail(peer, now) }
    }

    fn fetch(&mut self, target: Target, manifest: &Manifest, sources: &mut Sources, now: Millis) {
        let transfer = match Transfer::new(self.store.clone(), manifest, now) {
            Ok(transfer) => transfer,
            Err(error @ SnapshotError::Store(_)) => return self.outcome = Some(Err(error)),
            Err(_) => return self.give_up(sources, now),
        };
        info!(block = %target.commitment.block, bytes = manifest.bytes(), lacking = transfer.bytes_left, "fetching a snapshot");
        if !self.given_up.contains(&target.commitment.root) {
            self.holds_until = Some(now + timeouts::HOLD);
        }
        self.stage = Stage::Fetching { target, transfer: Box::new(transfer) };
    }

    fn load(&mut self, target: Target, sources: &mut Sources) {
        sources.forget_questions();
        self.stage = Stage::Loading(target.commitment);
        let (genesis, store) = (self.genesis.clone(), self.store.clone());
        let load = move || Outcome::Loaded(state::load(&genesis, &store, &target));
        sources.actions.push(Action::Work(Job::new(load)));
    }

    pub(crate) fn handle_done(&mut self, outcome: Outcome, sources: &mut Sources, now: Millis) {
        match (outcome, &mut self.stage) {
            (Outcome::Checked { peer, digest, verdict }, Stage::Fetching { transfer, .. }) => {
                if matches!(verdict, Checked::False) {
                    sources.ban(peer, now);
                }
                match transfer.note_checked(digest, verdict, now) {
                    Ok(bytes) => self.earn(bytes, now),
                    Err(error) => self.outcome = Some(Err(error)),
                }
            }
            (Outcome::Imported(Ok(())), Stage::Fetching { transfer, .. }) => transfer.note_imported(now),
            (Outcome::Imported(Err(error)), _) => self.outcome = Some(Err(error)),
            (Outcome::Loaded(outcome), Stage::Loading(commitment)) => {
                self.outcome = Some(outcome.map(|()| *commitment))
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use chain::Header;

    use super::*;
    use crate::proof::{Ancestors, MAX_HEADERS};

    /// What a joiner asks next, and whether it bans the peer, after it has been sent the last `count` headers up to its anchor.
    fn after_ancestors(count: usize) -> (Vec<Header>, Vec<Question>, bool) {
        let genesis = Arc::new(chain::testing::Setup::default().genesis());
        let child = |it: &Header| Some(Header { parent: it.hash(), height: it.height.next(), ..*it });
        let headers =
            Vec::from_iter(std::iter::successors(Some(genesis.header()), child).skip(5).take(count));
        let (mut sources, peer, now) = (Sources::default(), Sender([1; 32]), Millis::ZERO);
        sources.connect(peer);
        sources.note_offer(peer, Some(&Answer::Offer));
        let mut joiner = Joiner::open(genesis, store::MemoryStore::shared(), Proof::default(), &mut sources);
        joiner.choose(headers[count - 1].id(), &mut sources, now);
        let asked = *sources.open().next().unwrap();
        sources.forget_questions();

        let page = Answer::Ancestors(Ancestors { headers: headers.clone() });
        joiner.handle_answer(asked, Some(page), &mut sources, now);
        joiner.step(&mut sources, now);

        let is_banned = sources.actions.iter().any(|it| matches!(it, Action::Ban(_)));
        (headers, sources.open().map(|it| it.question).collect(), is_banned)
    }

    #[test]
    fn a_snapshot_that_is_too_far_back_for_one_proof_is_reached_by_whole_pages() {
        let (headers, asked, is_banned) = after_ancestors(MAX_HEADERS);
        assert_eq!((asked, is_banned), (vec![Question::Snapshot(headers[0].id())], false));

        let (_, asked, is_banned) = after_ancestors(MAX_HEADERS - 1);
        assert_eq!((asked, is_banned), (Vec::new(), true));
    }
}
