//! Taking a snapshot, and the rules for reading one.

use std::borrow::Cow;
use std::ops::Range;

use api::{Alarm, RoleKind, Status, SyncState};
use books::undone::UndonePayouts;
use chain::Ending;
use primitives::{BasaltHeight, Height, Key, RequestId, Seq};
use replica::{Needs, Unready};

use super::queue::Queue;
use super::{Snapshot, View};
use crate::bulletin::with_signer;
use crate::deposit_feed::Mark;
use crate::error::{Result, contain};
use crate::handle::{Handle, Stopped};

/// The alarm that only a node with keys can raise.
const PAUSED: &str = "signer_paused";

impl View<'_> {
    pub(super) fn snapshot(&self, node: &Handle) -> Snapshot {
        self.custody.payouts().note_question();
        Snapshot {
            chain: self.chain.snapshot(),
            progress: self.progress(),
            status: self.status_of(node),
            chain_time: self.replica.waits().chain_time(self.now),
            standing: self.standing.clone(),
        }
    }

    pub(crate) fn status_of(&self, node: &Handle) -> Status {
        let identity = node.identity.unwrap_or(self.replica.id().into());
        let mut own = super::with_peers(self.status(identity, &node.roles, &node.basalt), node.traffic());
        own.alarms.extend(self.replica.signers().pause_expiry().map(|_| Alarm {
            name: PAUSED.into(),
            message:
                "its operator has paused this signer, which saves and pays no withdrawal meanwhile".into(),
            stops_signing: false,
        }));
        match &node.gateway {
            Some(gateway) => with_signer(own, gateway.bulletin().as_deref()),
            None => own,
        }
    }
}

impl Snapshot {
    /// What `look` finds. A row that could not be read looks like a missing one, so nothing is given out after a failure.
    pub(crate) fn read<T>(&self, look: impl FnOnce(&Self) -> T) -> Result<T> {
        let found = contain(|| look(self))?;
        self.chain.store().health().map_or(Err(Stopped.into()), |()| Ok(found))
    }

    /// The status, which says `ready` only if this snapshot `is_current`.
    pub(crate) fn status(&self, is_current: bool) -> Status {
        let mut status = self.status.clone();
        if !is_current && status.sync_state == SyncState::Ready {
            (status.sync_state, status.reason) = (SyncState::CutOff, Some(Unready::NoWord.to_string()));
        }
        status
    }

    /// Fails if old blocks, which the node lacks, may hold what it has not found.
    pub(crate) fn check_history(&self) -> Result<()> {
        Ok(self.standing.check(Needs::NOTHING.and_history())?)
    }

    /// Fails if the withdrawal with this number is in such a block.
    pub(crate) fn check_queue_from(&self, seq: Seq) -> Result<()> {
        let is_recorded = seq < self.chain.tip_header().withdrawals;
        // Those of a block that is being stored may have gaps.
        let is_whole = |height| self.chain.prunes() || height > self.chain.first_height();
        let is_held = || self.chain.withdrawals(seq, 1).pop().is_some_and(|it| is_whole(it.height));
        match self.check_history() {
            Err(lack) if is_recorded && !is_held() => Err(lack),
            _ => Ok(()),
        }
    }

    pub(crate) fn queue(&self) -> Queue<'_> {
        Queue::new(&self.chain, Cow::Borrowed(&self.progress))
    }

    pub(crate) fn prunes(&self) -> bool {
        self.chain.prunes()
    }

    /// One that has been pruned counts as nobody's.
    pub(crate) fn accounts_of(&self, seqs: Range<u64>) -> impl Iterator<Item = Key> {
        let is_pruned = |&seq: &u64| self.prunes() && self.chain.withdrawals(Seq(seq), 1).is_empty();
        let pruned = seqs.clone().take_while(is_pruned).count();
        let kept = self.chain.withdrawals(Seq(seqs.start).plus(pruned as u64), seqs.skip(pruned).count());
        std::iter::repeat_n(Key([0; 32]), pruned).chain(kept.into_iter().map(|it| it.account))
    }

    /// Fails if it has pruned the deposits that have changed at this height.
    pub(crate) fn check_deposits_since(&self, height: BasaltHeight) -> Result<()> {
        let is_pruned = Some(height) <= self.chain.pruned_basalt_height();
        if is_pruned { Err(deposits::status::doubt::PRUNED.into()) } else { Ok(()) }
    }

    /// Whether it is sure that no deposit of `account` has changed since `mark`, or has a credit in the block `from` or later.
    pub(crate) fn is_quiet_since(&self, account: Key, Mark { height, block }: Mark, from: Height) -> bool {
        self.standing.meets(Needs::NOTHING.and_deposits())
            && self.status.basalt_height >= Some(height)
            && deposits::records::has_no_deposit_since(self.chain.store(), account, height, block)
            && deposits::credits::has_none_since(self.chain.store(), account, from)
    }

    pub(crate) fn undone_payouts(&self) -> Vec<UndonePayouts> {
        UndonePayouts::since(self.chain.store(), 0)
    }

    pub(crate) fn ending(&self, id: RequestId) -> Option<Ending> {
        self.chain.ending(id)
    }
}

/// The status as a client gets it, which says `ready` only if the node is sure of `office` too.
///
/// The streams and `/readyz` go by the status without this doubt. It can last for good, and withdrawals must go on meanwhile.
pub(crate) fn with_doubt_of_the_office(mut status: Status) -> Status {
    let is_undecided = status.alarms.iter().any(|alarm| alarm.name == Status::SEATING_UNDECIDED);
    if is_undecided && status.sync_state == SyncState::Ready {
        (status.sync_state, status.reason) = (SyncState::CutOff, Some(Unready::SeatingUndecided.to_string()));
    }
    status
}

/// The status without what would give a member away. A producer and a follower hide their roles too, or a member would
/// be known by its silence.
pub(crate) fn for_the_public(mut status: Status) -> Status {
    if status.role.take_if(|role| role.kind != RoleKind::Device).is_some() {
        status.costly_payouts.clear();
        status.alarms.retain(|alarm| alarm.name != PAUSED);
    }
    status
}
