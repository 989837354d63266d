//! Fetching the blocks below a snapshot, newest first, once the node that joined by it has caught up. Another thread checks and stores them.

use borsh::BorshDeserialize;
use chain::Lookup::Found;
use chain::{Block, Chain, Seal};
use primitives::{BlockId, Height, Millis, Sender, codec};
use store::SharedStore;

use crate::job::Outcome;
use crate::message::{Answer, Question, encode};
use crate::sources::{Asked, Sources};
use crate::{Action, Job};

/// A page takes no further block once it is this long.
const PAGE_BYTES: usize = 500_000;
/// Nor once it has this many.
const PAGE_BLOCKS: usize = 256;

pub(crate) struct Backfill {
    store: SharedStore,
    /// `None` once the node has every block above `floor`.
    pub(crate) wanted: Option<BlockId>,
    /// It goes without the blocks up to this height.
    floor: Height,
    /// It asks for nothing while a page is being stored.
    pub(crate) is_busy: bool,
}

impl Backfill {
    pub(crate) fn open(chain: &Chain, store: SharedStore) -> Self {
        Self { store, wanted: chain.newest_missing_block(), floor: Height::ZERO, is_busy: false }
    }

    pub(crate) fn stop_at(&mut self, floor: Height, chain: &Chain) {
        if std::mem::replace(&mut self.floor, floor) != floor {
            self.find_wanted(chain);
        }
    }

    fn find_wanted(&mut self, chain: &Chain) {
        self.wanted = chain.newest_missing_block().filter(|it| it.height > self.floor);
    }

    pub(crate) fn step(&mut self, sources: &mut Sources, now: Millis) {
        let Some(wanted) = self.wanted.filter(|_| !self.is_busy && sources.open().next().is_none()) else {
            return;
        };
        sources.inquire(now);
        if let Some(peer) = sources.take_turn(now) {
            sources.ask(peer, Question::Blocks(wanted), now);
        }
    }

    pub(crate) fn handle_answer(
        &mut self,
        asked: Asked,
        answer: Option<Answer>,
        chain: &Chain,
        sources: &mut Sources,
        now: Millis,
    ) {
        let Some(Answer::Blocks(bytes)) = answer else { return sources.fail(asked.peer, now) };
        self.is_busy = true;
        let (chain, store, is_quick) =
            (chain.snapshot(), self.store.clone(), sources.was_prompt(asked, bytes.len(), now));
        sources.actions.push(Action::Work(Job::new(move || {
            let is_good = decode(&bytes)
                .is_some_and(|(seatings, blocks)| chain.add_old_blocks(&*store, blocks, &seatings));
            Outcome::Filled(asked.peer, is_good && is_quick)
        })));
    }

    /// A peer whose page was of no use is not banned, since an honest one may hold a rival seating.
    pub(crate) fn note_filled(
        &mut self,
        peer: Sender,
        did_well: bool,
        chain: &Chain,
        sources: &mut Sources,
        now: Millis,
    ) {
        self.is_busy = false;
        self.find_wanted(chain);
        if did_well {
            sources.succeed(peer, Millis::ZERO)
        } else {
            sources.fail(peer, now)
        }
        if chain.first_height() == Height::ZERO {
            tracing::info!("the node now has every block since genesis");
        }
    }
}

/// The `newest` block and its nearest ancestors, after their seatings. `None` unless that block is sealed on `chain`.
pub(crate) fn page(chain: &Chain, newest: BlockId) -> Option<Vec<u8>> {
    let Found(first) = chain.block(newest).filter(|_| newest.height <= chain.sealed().height) else {
        return None;
    };
    let (mut bytes, mut oldest) = (Vec::new(), newest.height);
    for block in
        std::iter::once(first).chain(chain.blocks_down_from(newest.height.minus(1))).take(PAGE_BLOCKS)
    {
        bytes.extend(encode(&block));
        oldest = block.header.height;
        if bytes.len() >= PAGE_BYTES {
            break;
        }
    }
    Some([encode(&chain.seatings_at(oldest..=newest.height)), bytes].concat())
}

/// Reads the bytes of an [`Answer::Blocks`].
pub fn decode(mut bytes: &[u8]) -> Option<(Vec<Seal>, Vec<Block>)> {
    let (seatings, mut blocks) = (codec::bounded::<{ 2 * PAGE_BLOCKS }, _, _>(&mut bytes).ok()?, Vec::new());
    while !bytes.is_empty() && blocks.len() < PAGE_BLOCKS {
        blocks.push(Block::deserialize(&mut bytes).ok()?);
    }
    bytes.is_empty().then_some((seatings, blocks))
}
