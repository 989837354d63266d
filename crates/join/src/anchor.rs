//! The search for the anchor: the newest genuine payout that is buried. It names a Larkspur block that both layers have signed for.
//!
//! One round reads the server's new headers, takes a peer's steps of the walk, and reads the server's last blocks for the payouts since.
//! It succeeds only if the server shows the walk's last baton unspent, so no peer can end the walk early. Each step is checked by itself,
//! so one peer's steps can follow another's, and a liar can only waste a round.

use basalt_headers::Proof;
use books::coins::GUARD_KEYS_BLOCKS;
use books::step::Step;
use books::walk::Walk;
use chain::{BURIED_DEPTH, Genesis};
use primitives::{BasaltHeight, BlockId, Millis};
use store::SharedStore;

use crate::basalt::{HEADERS_AT_ONCE, Query, Reply};
use crate::headers::Headers;
use crate::trail::{Parents, Trail};

/// How many of the last blocks are read at first. They hold a buried payout and its parent, if the vault is busy.
const FIRST_WINDOW: u32 = 2 * BURIED_DEPTH;

pub(crate) struct Search {
    proof: Proof,
    headers: Option<Headers>,
    trail: Trail,
    window: u32,
    /// Whether this round has had its peer's steps.
    has_walked: bool,
    tail: Option<Tail>,
}

/// The reading of the last blocks.
struct Tail {
    next: BasaltHeight,
    parents: Parents,
    /// The walk through the blocks that are not buried, which the trail does not take.
    unburied: Option<Walk>,
}

/// What the search needs next.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Next {
    Ask(Query),
    /// A peer's steps from this height on.
    Steps(BasaltHeight),
    /// The anchor relies on this block.
    Found(BlockId),
    /// This round has failed, for this reason.
    Failed(String),
}

impl Search {
    pub(crate) fn open(genesis: &Genesis, store: SharedStore, proof: Proof) -> Self {
        Self {
            proof,
            headers: None,
            trail: Trail::open(genesis, store),
            window: FIRST_WINDOW,
            has_walked: false,
            tail: None,
        }
    }

    pub(crate) fn headers(&self) -> Option<&Headers> {
        self.headers.as_ref()
    }

    /// How far the walk has come.
    pub(crate) fn height(&self) -> BasaltHeight {
        self.trail.walk().height()
    }

    /// Begins a round.
    pub(crate) fn begin(&mut self) -> Next {
        (self.has_walked, self.tail) = (false, None);
        self.ask_for_headers()
    }

    fn ask_for_headers(&self) -> Next {
        Next::Ask(self.headers.as_ref().map_or(Query::Start, |it| Query::Headers(it.height().plus(1))))
    }

    /// Has the next rounds read twice as many blocks. Call it once every peer has had a round.
    pub(crate) fn widen(&mut self) {
        self.window = (2 * self.window).min(GUARD_KEYS_BLOCKS);
    }

    /// Takes the server's `reply` at the Unix time `now`.
    pub(crate) fn handle(&mut self, reply: Reply, now: Millis) -> Next {
        match (reply, &mut self.headers) {
            (Reply::Start(tip), _) => {
                self.headers = Some(Headers::new(tip));
                self.ask_for_headers()
            }
            (Reply::Headers(page), Some(headers)) => match headers.extend(&page, &self.proof, now) {
                Err(refusal) => Next::Failed(refusal.to_string()),
                Ok(()) if page.len() >= HEADERS_AT_ONCE as usize => self.ask_for_headers(),
                Ok(()) => {
                    let is_buried = |trail: &Trail| headers.buried_at(trail.walk().height()).map(|it| it.0);
                    while self.trail.block().is_some() && self.trail.block() != is_buried(&self.trail) {
                        self.trail.go_back();
                    }
                    if self.has_walked { self.begin_tail() } else { Next::Steps(self.height()) }
                }
            },
            (Reply::Block(block), Some(headers)) if let Some(tail) = &mut self.tail => {
                if !headers.has(tail.next, &block, &self.proof) {
                    headers.go_back();
                    return Next::Failed(format!("the Basalt server has changed or forged {}", tail.next));
                }
                if headers.buried_at(tail.next).is_some() {
                    self.trail.read(tail.next, &block, &mut tail.parents);
                } else {
                    let walk = tail.unburied.get_or_insert_with(|| self.trail.walk().clone());
                    tail.parents.pass(walk, tail.next, &block);
                }
                tail.next = tail.next.plus(1);
                match &tail.unburied {
                    Some(walk) if tail.next > headers.height() => Next::Ask(Query::IsUnspent(walk.baton())),
                    _ => Next::Ask(Query::Block(tail.next)),
                }
            }
            (Reply::IsUnspent(true), _) if let Some(block) = self.trail.relies_on() => {
                self.window = FIRST_WINDOW;
                Next::Found(block)
            }
            (Reply::Failed(reason), _) => Next::Failed(reason),
            _ => Next::Failed("the walk has not reached the unspent baton".into()),
        }
    }

    /// Takes those of a peer's `steps` that are genuine, and returns how many bytes they have.
    pub(crate) fn take_steps(&mut self, steps: Vec<Step>) -> usize {
        let Some(headers) = &self.headers else { return 0 };
        let take = |step: Step| {
            // A parent that the walk does not need could be any padding.
            let bytes = crate::message::encoded_len(&step.payout);
            if self.trail.take(step, headers) { bytes } else { 0 }
        };
        steps.into_iter().map(take).sum()
    }

    /// Goes on to the server's last blocks, once a peer has sent all the steps that it will. Basalt may have moved on meanwhile.
    pub(crate) fn read_tail(&mut self) -> Next {
        self.has_walked = true;
        self.ask_for_headers()
    }

    fn begin_tail(&mut self) -> Next {
        let Some(headers) = self.headers.as_ref().filter(|_| self.trail.block().is_some()) else {
            return Next::Failed("no peer has shown a buried payout".into());
        };
        let next = BasaltHeight(headers.height().0.saturating_sub(self.window)).max(self.height()).plus(1);
        self.tail = Some(Tail { next, parents: Parents::default(), unburied: None });
        Next::Ask(Query::Block(next))
    }
}

#[cfg(test)]
mod tests;
