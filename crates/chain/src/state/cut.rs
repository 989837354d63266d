//! The chain's parts of a snapshot. `loader.rs` reads them back.
//!
//! **Every byte must follow from the sealed blocks and seatings alone,** whether a node has replayed them, was upgraded or has started from
//! the last snapshot. Signers that differ reach no quorum, and the epoch then has no snapshot.

use std::sync::Arc;

use ::snapshot::{SnapshotError, Writer};
use primitives::{BasaltHeight, BlockId, Epoch, Height, Seq};
use store::{SharedStore, Store};

use super::accounts;
use super::advances::{REPAID, UNDONE};
use super::reference_list;
use super::snapshot::State;
use super::tables::{BEST, BLOCKS, COMMITMENTS, FIRST_EXTENDED, WATCHES, WATCHES_AND_SIGHTINGS, WITHDRAWALS};
use crate::types::{Credit, Genesis, Header, MAX_EPOCHS_AHEAD, Office, Params, Rules, Turnout, Watch};

/// The chain as it stood when the last block of an election was sealed. Any thread can read it, and later seals do not change it.
#[derive(Clone)]
pub struct Cut {
    genesis: Arc<Genesis>,
    /// Its indexes reach above `header`.
    store: SharedStore,
    header: Header,
    state: State,
    offices: Vec<Office>,
    /// The newest of those that the set in office does not descend from.
    gone_round: Vec<Epoch>,
}

/// Only the newest so many seatings that were gone round may be missing from a snapshot. Each doubles the work of checking it.
const MOST_LATE_SEATINGS: usize = 3;

/// The name of the one part that follows from seals, and not from blocks.
pub const OFFICES_PART: &str = "offices";

/// The name of an empty part, which keeps a build that does not know these `rules` from loading a snapshot under them. It would read on
/// in Basalt by older ones, and an upgrade would not mend its books.
pub(super) fn part_of_rules(rules: Rules) -> Option<String> {
    rules.are_named_in_snapshots().then(|| format!("rules-{}", rules.version()))
}

/// Those of a chain's `offices` that its snapshot at `height` holds. Nodes may yet differ on a seating at the block itself.
pub fn offices_in_snapshot<'a>(
    offices: impl IntoIterator<Item = &'a Office>,
    height: Height,
) -> impl Iterator<Item = &'a Office> {
    offices.into_iter().skip(1).filter(move |office| office.block.height < height)
}

fn lacks(what: &str) -> SnapshotError {
    SnapshotError::Unusable(format!("this node lacks {what} that it must hold"))
}

impl Cut {
    /// `store` is a snapshot whose sealed state is `state`, after the block of `header`.
    pub(crate) fn new(genesis: Arc<Genesis>, store: SharedStore, header: Header, state: &State) -> Self {
        Self {
            genesis,
            header,
            state: state.frozen_in(&store),
            offices: Vec::new(),
            gone_round: Vec::new(),
            store,
        }
    }

    /// A seating below its block may come after the cut was made.
    pub(crate) fn with_offices(self, all: &[Office]) -> Self {
        let offices = Vec::from_iter(offices_in_snapshot(all, self.header.height).cloned());
        let (mut gone_round, mut line) = (Vec::new(), all.last().map(Office::epoch));
        for office in all.iter().rev() {
            if Some(office.epoch()) == line {
                line = office.succeeds;
            } else if office.block.height < self.header.height && gone_round.len() < MOST_LATE_SEATINGS {
                gone_round.push(office.epoch());
            }
        }
        Self { offices, gone_round, ..self }
    }

    /// The cuts of nodes that lacked some of the seatings that the network has gone round. Those can come to light at any time.
    pub fn without_late_seatings(&self) -> impl Iterator<Item = Self> {
        (1..1_usize << self.gone_round.len()).map(|lacked| {
            let place = |office: &Office| self.gone_round.iter().position(|&it| it == office.epoch());
            let kept =
                self.offices.iter().filter(|it| place(it).is_none_or(|place| lacked >> place & 1 == 0));
            Self { offices: kept.cloned().collect(), ..self.clone() }
        })
    }

    /// The network's founding file.
    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// The header of its block.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// The newest credit that is recorded by then.
    pub fn last_credit(&self) -> Option<&Credit> {
        self.state.last_credit.as_ref()
    }

    /// Adds its parts. The books say how many withdrawals are `paid`, which block the baton `relies_on`, and how many of the oldest
    /// elected sets are `retired`, so that nobody watches their addresses any more.
    pub fn write(
        &self,
        writer: &mut Writer,
        paid: Seq,
        relies_on: BlockId,
        retired: usize,
    ) -> Result<(), SnapshotError> {
        self.write_state(writer)?;
        part_of_rules(self.state.rules()).into_iter().for_each(|part| writer.bytes(&part, |_| ()));
        let store = &*self.store;
        writer.rows(OFFICES_PART, &self.offices)?;
        writer.rows("undone-credits", store::rows_from(store, UNDONE.name(), Vec::new()))?;
        writer.rows("repayments", store::rows_from(store, REPAID.name(), Vec::new()))?;
        let (references, newest) =
            reference_list::part(store, self.header.height).ok_or_else(|| lacks("a reference"))?;
        writer.add(references, &newest);
        let turnouts = Vec::from_iter(&self.state.turnouts);
        self.write_queue(
            writer,
            last_block_left_out(store, &self.header, &turnouts, paid, relies_on.height)?,
        )?;
        self.write_watches(writer, self.state.elections.get(retired).map_or(Epoch::ZERO, |set| set.epoch()))?;
        Ok(store.health()?)
    }

    fn write_state(&self, writer: &mut Writer) -> Result<(), SnapshotError> {
        // It names every field, so that a new one does not compile until it has a part.
        let State {
            accounts: _,
            producers,
            tally,
            counted,
            votes,
            approvals,
            device_changes,
            amenders,
            amendments,
            turnouts,
            elections,
            last_credit,
            advances,
            watched,
            spenders,
            appointers: _,
            mined,
            unamended: _,
        } = &self.state;
        writer.bytes(accounts::ACCOUNT_ROWS.part, |part| {
            accounts::visit_sealed(&*self.store, &self.genesis, |row| part.push(row))
        });
        writer.rows("producers", producers)?;
        writer.rows("tally", tally)?;
        writer.rows("counted", counted)?;
        writer.rows("votes", votes)?;
        writer.rows("approvals", approvals)?;
        writer.rows("device-changes", device_changes)?;
        writer.rows("amenders", amenders)?;
        writer.rows("amendments", amendments)?;
        writer.rows("turnouts", turnouts)?;
        writer.rows("elections", elections.iter().skip(1))?;
        writer.rows("last-credit", last_credit)?;
        writer.rows("advances", advances)?;
        writer.rows("watched", watched)?;
        writer.rows("spenders", spenders)?;
        // Snapshots under version 3 of the rules must have the bytes that release 0.4.0 gives them.
        if mined.is_some() {
            writer.rows("mined", mined)?;
        }
        writer.rows("first-extended", FIRST_EXTENDED.get(&*self.store, &()))
    }

    fn write_queue(&self, writer: &mut Writer, before: Header) -> Result<(), SnapshotError> {
        let store = &*self.store;
        // See `Chain::buried_before_the_upgrade`.
        let unextended =
            FIRST_EXTENDED.get(store, &()).map(|it| it.height.minus(1)).filter(|&it| it < before.height);
        let recent = BEST.from(store, &before.height).take_while(|it| it.height <= self.header.height);
        writer.rows("headers", unextended.and_then(|it| BEST.get(store, &it)).into_iter().chain(recent))?;
        let queue = WITHDRAWALS.from(store, &before.withdrawals);
        writer.rows("withdrawals", queue.take_while(|it| it.seq < self.header.withdrawals))
    }

    /// The watches of the sets from `oldest` on, by the blocks that record them.
    fn write_watches(&self, writer: &mut Writer, oldest: Epoch) -> Result<(), SnapshotError> {
        let store = &*self.store;
        let first = first_watched(&self.genesis.params, oldest);
        let heights = WATCHES_AND_SIGHTINGS.from(store, &first).take_while(|&it| it <= self.header.height);
        let (doubtful, mut is_whole) = (last_with_doubtful_watches(store), true);
        let rows = heights.filter_map(|height| {
            let row = watches_at(store, height, doubtful);
            is_whole &= row.is_some();
            let (basalt_height, mut watches) = row?;
            watches.retain(|watch| watch.epoch >= oldest);
            (!watches.is_empty()).then_some((height, basalt_height, watches))
        });
        writer.rows("watches", rows)?;
        if is_whole { Ok(()) } else { Err(lacks("a watch")) }
    }
}

/// The newest block whose withdrawals a snapshot at `closing` leaves out. It has the headers from this one on.
///
/// It reaches back an epoch further than payouts read, so that a node can still sign after a reorg has undone some of those.
pub(crate) fn last_block_left_out(
    store: &dyn Store,
    closing: &Header,
    turnouts: &[&Turnout],
    paid: Seq,
    relied_on: Height,
) -> Result<Header, SnapshotError> {
    // Members count their blocks in all the elections that have been void.
    let void = turnouts.iter().rev().take_while(|it| it.is_void()).count();
    let earlier = turnouts.iter().rev().nth(void.max(1));
    let (closed, paid_then) = earlier.map_or((Height::ZERO, Seq::ZERO), |it| (it.closing.height, it.paid));
    let (first, mut height) = (paid.min(paid_then), closed.min(relied_on));
    if first < closing.withdrawals {
        height =
            height.min(WITHDRAWALS.get(store, &first).ok_or_else(|| lacks("a withdrawal"))?.height.minus(1));
    }
    BEST.get(store, &height).ok_or_else(|| lacks("a header"))
}

/// No earlier block holds a watch for the set of `epoch`, or for a later one.
pub(crate) fn first_watched(params: &Params, epoch: Epoch) -> Height {
    params.closing_height(Epoch(epoch.0.saturating_sub(MAX_EPOCHS_AHEAD + 1)))
}

/// Release 0.3.0 may have connected a block up to this height. It never writes [`WATCHES`], so a row there can be missing, or be that
/// of a block which lost a reorg while the node ran that release. It cannot follow the rules that have snapshots.
pub(crate) fn last_with_doubtful_watches(store: &dyn Store) -> Height {
    COMMITMENTS.scan(store, &Height::ZERO, 1).pop().map_or(Height::MAX, |(_, first)| first.block.height)
}

/// Up to the [`doubtful`](last_with_doubtful_watches) height, the block counts before the row.
pub(crate) fn watches_at(
    store: &dyn Store,
    height: Height,
    doubtful: Height,
) -> Option<(BasaltHeight, Vec<Watch>)> {
    let of_row = || WATCHES.get(store, &height);
    let of_block = || {
        let block = BLOCKS.get(store, &BEST.get(store, &height)?.id())?;
        Some((block.header.basalt_height, block.body.watches().collect()))
    };
    if height <= doubtful { of_block().or_else(of_row) } else { of_row().or_else(of_block) }
}
