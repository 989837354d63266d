//! The steps of the walk that a node keeps on disk, in order to serve them: about one in each epoch.
//!
//! A pruned Basalt server cannot give them again, so a joiner keeps those that it has checked.

use std::collections::VecDeque;

use bitcoin::{Block, BlockHash, Transaction, Txid};
use books::commitment::Commitment;
use books::step::Step;
use books::walk::Walk;
use borsh::{BorshDeserialize, BorshSerialize};
use chain::Genesis;
use primitives::{BasaltHeight, BlockId, codec};
use store::{SharedStore, Store, Table};

use crate::headers::Headers;
use crate::message::PAGE_STEPS;

/// By Basalt height.
const ROWS: Table<u64, Row> = Table::state("join/walk");

/// A page of steps takes no further block once it is this long.
pub(crate) const PAGE_BYTES: usize = 500_000;

/// How many transactions are remembered in case one is a payout's parent. Strangers can add to them, at a price.
const MAX_PARENTS: usize = 32;

/// The payouts of one buried block, and the walk after them.
#[derive(BorshSerialize, BorshDeserialize)]
struct Row {
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
    block: BlockHash,
    steps: Vec<Step>,
    walk: Walk,
}

/// A walk from genesis whose steps are in a store.
pub(crate) struct Trail {
    store: SharedStore,
    start: Walk,
    last: Option<Row>,
}

/// The transactions that a later payout may need for its parent.
#[derive(Default)]
pub(crate) struct Parents(VecDeque<(Txid, Transaction)>);

impl Trail {
    pub(crate) fn open(genesis: &Genesis, store: SharedStore) -> Self {
        Self { last: ROWS.floor(&*store, &u64::MAX), start: Walk::from_genesis(genesis), store }
    }

    pub(crate) fn walk(&self) -> &Walk {
        self.last.as_ref().map_or(&self.start, |row| &row.walk)
    }

    /// The Basalt block of its last step, if it has one.
    pub(crate) fn block(&self) -> Option<BlockHash> {
        self.last.as_ref().map(|row| row.block)
    }

    /// The Larkspur block on which that step's payout relies.
    pub(crate) fn relies_on(&self) -> Option<BlockId> {
        Commitment::among(&self.last.as_ref()?.steps.last()?.payout.0.output).map(|it| it.relies_on)
    }

    /// Drops the steps of its last block, which a reorg has undone.
    pub(crate) fn go_back(&mut self) {
        ROWS.remove(&*self.store, &self.walk().height().0.into());
        self.last = ROWS.floor(&*self.store, &u64::MAX);
    }

    /// Takes a peer's `step` if it is buried under `headers` and is genuine. Funds are lost if a joiner takes any other.
    pub(crate) fn take(&mut self, step: Step, headers: &Headers) -> bool {
        let mut walk = self.walk().clone();
        // Within one block, a jump could also lead backwards.
        let spends_baton = step.payout.0.input.first().is_some_and(|it| it.previous_output == walk.baton());
        if step.height < walk.height() || (step.height == walk.height() && !spends_baton) {
            return false;
        }
        let Some((block, merkle_root)) = headers.buried_at(step.height) else { return false };
        let parent = step.parent.as_ref().map(|it| &it.0).filter(|_| !spends_baton);
        if !step.is_in(merkle_root) || walk.pass(step.height, &step.payout.0, parent).is_err() {
            return false;
        }
        let parent = step.parent.filter(|_| !spends_baton);
        self.add(block, vec![Step { parent, ..step }], walk);
        true
    }

    /// Passes the payouts of the buried `block` at `height`, and returns whether it had any.
    pub(crate) fn read(&mut self, height: BasaltHeight, block: &Block, parents: &mut Parents) -> bool {
        let mut walk = self.walk().clone();
        let steps = parents.pass(&mut walk, height, block);
        let has_payout = !steps.is_empty();
        if has_payout {
            self.add(block.block_hash(), steps, walk);
        }
        has_payout
    }

    /// Takes `steps` that have been checked.
    pub(crate) fn add(&mut self, block: BlockHash, steps: Vec<Step>, walk: Walk) {
        let earlier = self.last.take().filter(|row| row.block == block).map_or(Vec::new(), |row| row.steps);
        let row = Row { block, steps: [earlier, steps].concat(), walk };
        ROWS.put(&*self.store, &row.walk.height().0.into(), &row);
        self.last = Some(row);
    }

    /// The first steps in `store` at or above the height `from`.
    pub(crate) fn page(store: &dyn Store, from: BasaltHeight) -> Vec<Step> {
        let (mut steps, _) = kept_steps(store, from, PAGE_STEPS);
        steps.truncate(PAGE_STEPS);
        steps
    }

    /// Whether more steps may follow this page.
    pub(crate) fn is_full(page: &[Step]) -> bool {
        page.len() >= PAGE_STEPS || crate::message::encoded_len(&page) >= PAGE_BYTES
    }
}

/// The steps in `store` from a height on, in whole blocks until there are `most` or the page is long, and the height of the next.
pub fn kept_steps(store: &dyn Store, from: BasaltHeight, most: usize) -> (Vec<Step>, Option<BasaltHeight>) {
    let (mut steps, mut rows) = (Vec::new(), rows_from(store, from));
    while steps.len() < most.max(1)
        && !Trail::is_full(&steps)
        && let Some(row) = rows.next()
    {
        steps.extend(row.steps);
    }
    (steps, rows.next().map(|row| row.walk.height()))
}

/// The height of the last step in `store`.
pub fn last_kept_step(store: &dyn Store) -> Option<BasaltHeight> {
    ROWS.floor(store, &u64::MAX).map(|row| row.walk.height())
}

/// Rows can be long, so it reads them one at a time.
fn rows_from(store: &dyn Store, from: BasaltHeight) -> impl Iterator<Item = Row> {
    let mut next = u64::from(from.0);
    std::iter::from_fn(move || {
        ROWS.scan(store, &next, 1).pop().inspect(|row| next = u64::from(row.walk.height().0) + 1)
    })
}

impl Parents {
    /// Has `walk` pass the genuine payouts of the `block` at `height`, and remembers what else may be one.
    pub(crate) fn pass(&mut self, walk: &mut Walk, height: BasaltHeight, block: &Block) -> Vec<Step> {
        let mut steps = Vec::new();
        for tx in block.txdata.iter().filter(|tx| Walk::may_pass(tx)) {
            let spent = tx.input.first().map(|it| it.previous_output).filter(|&it| it != walk.baton());
            let parent = spent.and_then(|spent| self.0.iter().find(|it| it.0 == spent.txid)).map(|it| &it.1);
            if walk.pass(height, tx, parent).is_ok() {
                steps.extend(Step::new(height, block, tx, parent));
            } else {
                self.note(walk, tx);
            }
        }
        steps
    }

    /// Remembers `tx`, if `walk` could jump to its child.
    pub(crate) fn note(&mut self, walk: &Walk, tx: &Transaction) -> bool {
        let may_be_parent = walk.may_jump_from(tx);
        if may_be_parent {
            self.0.truncate(MAX_PARENTS - 1);
            self.0.push_front((tx.compute_txid(), books::step::Raw::without_witnesses(tx).0));
        }
        may_be_parent
    }
}
