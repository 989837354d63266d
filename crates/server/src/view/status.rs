//! The node's sync state, the reason why payments are late, and the alarms.

use api::{Alarm, Bump, BumpCause, Delay, DelayCause, ErrorCode, JoinStage, Sample, Status, SyncState};
use chain::Lookup::Found;
use chain::{BURIED_DEPTH, Header, MAX_CLOCK_SKEW, SAVED_DEPTH};
use p2p::Identity;
use p2p::Traffic;
use primitives::{Millis, Seq};
use replica::{Needs, Unready};

use super::View;
use super::delay::BLOCKS_OF_GRACE;
use crate::elections;
use crate::error::HttpError;
use crate::role::Roles;
use basalt_client::Need;

impl From<Unready> for HttpError {
    fn from(unready: Unready) -> Self {
        Self::new(
            if let Unready::Pruned(_) = unready { ErrorCode::Pruned } else { ErrorCode::NotReady },
            unready,
        )
    }
}

impl View<'_> {
    pub(crate) fn unready(&self) -> Option<Unready> {
        self.standing.check(Needs::BOTH_CHAINS.lately()).err()
    }

    pub(super) fn is_ready_on_larkspur(&self) -> bool {
        self.standing.meets(Needs::LARKSPUR.without_a_roll_call())
    }

    /// A call that failed counts only once the node lacks what it was for, payments are late, or it keeps failing at every server.
    fn basalt_problem(&self, basalt: &basalt_client::Client, is_late: bool) -> Option<String> {
        let lacks_estimate = self.custody.basalt().market_rate().is_none();
        let needs = [
            (Need::Blocks, !self.custody.basalt().is_followed(self.now)),
            (Need::Mempool, lacks_estimate || is_late),
            (Need::Estimate, lacks_estimate),
            (Need::Settings, true),
        ];
        let trouble =
            needs.into_iter().filter(|&(_, counts)| counts).find_map(|(need, _)| basalt.trouble(need));
        let refusal = || self.custody.basalt().refusal().map(|it| it.to_string());
        trouble.or_else(refusal).or_else(|| basalt.lasting_failure())
    }

    /// A device is connected to the signers itself. If they fall below quorum in the middle of a seal, it cannot tell
    /// what is saved, but it can still report the cause, and that is when people need it.
    pub(crate) fn knows_why_it_is_late(&self) -> bool {
        self.is_ready_on_larkspur()
            && self.custody.basalt().is_followed(self.now)
            && (self.replica.is_device() || self.standing.meets(Needs::LARKSPUR.lately()))
    }

    /// All but what [`with_peers`] adds.
    pub(crate) fn status(&self, node: Identity, roles: &Roles, basalt: &basalt_client::Client) -> Status {
        let (sync_state, reason) =
            self.unready().map_or((SyncState::Ready, None), |it| (sync_state(&it), Some(it.to_string())));
        let withdrawals = self.counts();
        let delay = self
            .knows_why_it_is_late()
            .then(|| self.delay(withdrawals).or_else(|| self.unsaved_transfers(withdrawals)))
            .flatten();
        Status {
            network: self.genesis.name.clone(),
            genesis: self.chain.network(),
            node: node.to_string(),
            version: roles.version.clone(),
            role: Some(roles.of(self.replica)),
            sync_state,
            reason,
            basalt_problem: self.basalt_problem(basalt, delay.is_some()),
            tip: self.chain.tip().into(),
            sealed: self.chain.sealed().into(),
            seal_number: self.chain.last_seal_number(),
            leader: self.chain.proposer_order().first().copied().unwrap_or(0),
            office: self.chain.office().epoch(),
            basalt_height: self.custody.basalt().height(),
            withdrawals,
            prices: super::accounts::prices(self.chain),
            alarms: self.alarms(delay.as_ref()),
            election_rates: elections::of(self.chain),
            incoming_device: self.chain.incoming_device().map(|it| self.approved_change(it)),
            incoming_amendment: self
                .chain
                .incoming_amendment()
                .map(|it| api::ApprovedAmendment::of(it, self.genesis)),
            fees: Some(self.fee_settings()),
            rules: Some(self.chain.rules().version()),
            delay,
            deposit_delay: self.knows_why_it_is_late().then(|| self.deposit_delay()).flatten(),
            bump: self.custody.payouts().bump().map(describe),
            costly_payouts: self.custody.payouts().costly().map(costly).collect(),
            joining: self.replica.join_progress().map(joining),
            pruned: (self.chain.pruned_height().zip(self.chain.pruned_basalt_height()))
                .map(|(height, basalt_height)| api::Pruned { height, basalt_height }),
            peers: self.replica.peers().count(),
            independent_peers: 0,
            configured_peers: 0,
            now_ms: self.now.wall,
        }
    }

    /// The sample, unless it could hide a wait or show a false one. Whatever else a node lacks, what Basalt has not paid is waiting.
    pub(crate) fn telling_sample(&self) -> Option<Sample> {
        let shows_a_wait =
            |it: &Sample| it.oldest_wait_seconds > 0.0 && self.custody.basalt().is_followed(self.now);
        Some(self.sample()).filter(|it| self.knows_why_it_is_late() || shows_a_wait(it))
    }

    /// The books as the node last saw them, unless it is reading the history of either chain, which would raise old alerts again.
    pub(crate) fn telling_vault(&self) -> Option<api::VaultSummary> {
        let is_behind = self.replica.sync_state(self.now) == replica::SyncState::Behind;
        if self.custody.basalt().was_followed() && !is_behind { self.vault().ok() } else { None }
    }

    /// The election, unless the node may lack Larkspur's newest blocks. Its old rates would then hide the other nodes' lower ones.
    pub(crate) fn telling_election(&self) -> Option<api::Election> {
        use replica::SyncState::{Halted, Ready};
        matches!(self.replica.sync_state(self.now), Ready | Halted).then(|| self.election())
    }

    pub(crate) fn sample(&self) -> Sample {
        let withdrawals = self.counts();
        let oldest = self.header_at_saved_depth(withdrawals.paid);
        Sample {
            at_ms: self.now.wall,
            office: self.chain.office().epoch(),
            withdrawals,
            oldest_wait_seconds: self.wait_of(withdrawals.paid).0 as f64 / 1000.0,
            oldest_wait_blocks: oldest.map_or(0, |since| self.basalt_blocks_since(&since)),
            coins_to_sweep: self.custody.addresses().statuses().iter().map(|it| it.worth_sweeping).sum(),
        }
    }

    fn alarms(&self, delay: Option<&Delay>) -> Vec<Alarm> {
        let alarm =
            |name: &str, message: String, stops_signing| Alarm { name: name.into(), message, stops_signing };
        let conflict = self.chain.conflict().map(|it| alarm("conflicting_seals", it.to_string(), true));
        let custody = self.replica.alarm().map(|it| alarm(name_of(it), it.to_string(), true));
        let fees = delay.and_then(|delay| match delay.cause {
            DelayCause::ReserveEmpty => Some(alarm("reserve_empty", delay.message.clone(), false)),
            DelayCause::FeeLimit => Some(alarm("fee_limit", delay.message.clone(), false)),
            _ => None,
        });
        let fees = fees.or_else(|| {
            let covered = self.custody.reserve().outgrown_rescue_rate(self.chain)?;
            let needed = self.custody.reserve().needed_for_rescue()?;
            let message = format!(
                "the reserve can pay to evict a pin only up to {covered}, and the market calls for a reserve of {needed}; \
                 a plain payment to the vault tops it up"
            );
            Some(alarm("reserve_low", message, false))
        });
        let limit = self.custody.reserve().outgrown_fee_limit(self.chain).map(|covered| {
            let message = format!(
                "`daily_fee_limit` lets a payout evict a pin only up to {covered}, and the market is higher; \
                 only an amendment raises that limit"
            );
            alarm("fee_limit_low", message, false)
        });
        let floor = self.custody.reserve().is_at_floor(self.chain);
        let floor = floor.then(|| alarm("reserve_floor", super::delay::AT_FLOOR.into(), false));
        let emergency = (self.is_emergency() && self.knows_why_it_is_late()).then(|| {
            let epoch = self.chain.office().epoch();
            alarm(
                "emergency",
                format!("the deadline of {epoch} has passed, so the reduced thresholds apply"),
                false,
            )
        });
        // A node that is catching up passes elections that were dealt with long ago.
        let void = elections::void_election_warning(self.chain).filter(|_| self.is_ready_on_larkspur());
        let void = void.map(|message| alarm("election_void", message, false));
        let overdue =
            self.custody.payouts().held_for_overdue(self.chain).filter(|_| self.knows_why_it_is_late());
        let overdue = overdue.map(|home| {
            let (epoch, deadline) = (home.epoch(), home.signers().deadline().0);
            let message = format!(
                "a withdrawal is overdue, so the baton stays with {epoch}, whose signers must keep running; \
                 the reduced thresholds apply there from Basalt height {deadline}"
            );
            alarm("withdrawal_overdue", message, false)
        });
        let clock = self.seal_from_the_future().map(|message| alarm("clock_behind", message, false));
        let copied = Some(self.replica.signers().seats_in_use_twice()).filter(|seats| !seats.is_empty()).map(|seats| {
let message = format!("two running nodes hold the key of each device in seats {seats:?}; stop the copy, or replace the device");
alarm("key_in_use_elsewhere", message, false)
});
        let twice = Some(self.replica.signers().seats_that_voted_twice())
            .filter(|seats| !seats.is_empty())
            .map(|seats| {
                alarm(
                    "conflicting_votes",
                    format!("each device in seats {seats:?} has signed two conflicting votes; replace it"),
                    false,
                )
            });
        [conflict, custody, copied, twice, fees, limit, floor, emergency, void, clock, overdue]
            .into_iter()
            .chain([self.last_copy()])
            .chain(self.alarms_about_this_build().into_iter().chain(self.alarms_about_finality()))
            .chain([delay.and_then(|it| self.late_payment(it))])
            .flatten()
            .collect()
    }

    fn last_copy(&self) -> Option<Alarm> {
        self.replica.holds_the_last_copy().then(|| {
            let message = "none of this node's peers keeps the old blocks, so it may hold the last copy; do not wipe it or let it prune \
                           until another node without `prune` passes /readyz";
            Alarm { name: "last_copy".into(), message: message.into(), stops_signing: false }
        })
    }

    fn unconfirmed_settlement(&self) -> Option<Alarm> {
        self.custody.finality().may_have_missed_a_settlement(self.chain).then(|| {
            let message = "a device says that an emergency payout was buried before a reorg, and this node's Basalt server does not show that; \
                           payments may stop until it has a server with the stale blocks";
            Alarm { name: "settlement_unconfirmed".into(), message: message.into(), stops_signing: false }
        })
    }

    fn alarms_about_finality(&self) -> [Option<Alarm>; 4] {
        [
            self.unconfirmed_settlement(),
            self.alarm_about_a_seating(),
            self.alarm_about_unseated_winners(),
            self.alarm_about_silent_devices(),
        ]
    }

    fn alarms_about_this_build(&self) -> [Option<Alarm>; 3] {
        let supply = self.chain.imbalance().map(|it| Alarm {
            name: "supply_mismatch".into(),
            message: format!("this build has a bug, and has refused its own result: {it}"),
            stops_signing: false,
        });
        let rules = self.chain.approved_unknown_rules().map(|it| Alarm {
            name: "unknown_rules".into(),
            message: it.to_string(),
            stops_signing: self.chain.unknown_rules().is_some(),
        });
        let snapshot = custody::snapshots::disputed(self.chain).map(|it| Alarm {
            name: "snapshot_mismatch".into(),
            message: format!(
                "this node's state at height {} differs from the one that both layers have signed",
                it.block.height.0
            ),
            stops_signing: false,
        });
        [supply, rules, snapshot]
    }

    fn seal_from_the_future(&self) -> Option<String> {
        let wait = self.genesis.start_of(self.chain.sealed_header().slot).since(self.now.wall);
        (wait > MAX_CLOCK_SKEW).then(|| {
            let seconds = wait.0 / 1000;
            match self.chain.sealed().height.0 {
                0 => format!("by this node's clock, the network starts only in {seconds} s"),
                _ => format!(
                    "the sealed block is {seconds} s ahead of this node's clock; either that clock is slow, or the signers' clocks were ahead and the chain runs at half speed for twice that long"
                ),
            }
        })
    }

    /// The header that put withdrawal `seq` at depth 12. A wait is counted from it, so no restart resets one.
    pub(super) fn header_at_saved_depth(&self, seq: u64) -> Option<Header> {
        let withdrawal = self.chain.withdrawals(Seq(seq), 1).pop()?;
        let Found(header) = self.chain.header_at(withdrawal.height.plus(SAVED_DEPTH - 1)) else {
            return None;
        };
        Some(header)
    }

    /// How long withdrawal `seq` has been due. A reorg above its seal does not shorten that.
    pub(super) fn wait_of(&self, seq: u64) -> Millis {
        let Some(withdrawal) = self.chain.withdrawals(Seq(seq), 1).pop() else { return Millis::ZERO };
        let deep = self.header_at_saved_depth(seq).map_or(Millis::ZERO, |it| self.wait_since(&it));
        deep.max(self.replica.waits().since_sealed(withdrawal.height, self.now))
    }

    /// The time since a block was made. The chain's lag is no excuse for a block that has sat through the outage, as Basalt's blocks show.
    pub(super) fn wait_since(&self, header: &Header) -> Millis {
        if self.basalt_blocks_since(header) >= BLOCKS_OF_GRACE {
            self.age(header)
        } else {
            self.replica.waits().since_made(self.chain, header, self.now)
        }
    }

    /// The same by the chain's time.
    pub(super) fn age(&self, header: &Header) -> Millis {
        self.now.wall.since(self.genesis.start_of(header.slot))
    }

    /// A header records the Basalt height that was buried when it was made, which gives away Basalt's tip then.
    pub(super) fn basalt_blocks_since(&self, header: &Header) -> u32 {
        let then = header.basalt_height.plus(BURIED_DEPTH - 1);
        self.custody.basalt().height().map_or(0, |now| now.0.saturating_sub(then.0))
    }
}

/// Adds what only the process with the network knows.
pub(crate) fn with_peers(status: Status, Traffic { independent, other_genesis, .. }: Traffic) -> Status {
    // A node that has a peer of its own network does not blame its file on a stranger's word.
    let reason = match other_genesis.filter(|_| status.peers == 0) {
        Some(theirs) => status
            .reason
            .map(|it| format!("{it}, and the peers that it has met have another genesis, {theirs}")),
        None => status.reason,
    };
    Status {
        reason,
        independent_peers: independent.peers,
        configured_peers: independent.configured,
        ..status
    }
}

fn sync_state(unready: &Unready) -> SyncState {
    match unready {
        Unready::Halted(_) => SyncState::Halted,
        Unready::CutOff | Unready::NoWord | Unready::SeatingUndecided => SyncState::CutOff,
        Unready::BehindBasalt
        | Unready::Absent(_)
        | Unready::CatchingUp
        | Unready::PeersHavePruned
        | Unready::ReadingDeposits
        | Unready::Pruned(_)
        | Unready::FetchingHistory => SyncState::CatchingUp,
    }
}

fn describe(policy::view::mempool::Bump { cause, from, to }: policy::view::mempool::Bump) -> Bump {
    let (cause, why) = match cause {
        policy::view::mempool::BumpCause::Market => (BumpCause::MarketRose, "Basalt's market rate rose"),
        policy::view::mempool::BumpCause::Pin => (BumpCause::Pinned, "a recipient pinned it"),
        policy::view::mempool::BumpCause::PassedOver => {
            (BumpCause::PassedOver, "Basalt's blocks left it out")
        }
    };
    Bump { cause, message: format!("the pending payout was bumped from {from} to {to}, because {why}") }
}

fn costly(payout: cosign::signer::costly::CostlyPayout) -> api::CostlyPayout {
    let cosign::signer::costly::CostlyPayout { txid, coordinator, fee, height, why } = payout;
    let mined = why == cosign::signer::costly::Costliness::AboveBand;
    api::CostlyPayout { txid, coordinator, fee, basalt_height: height, mined }
}

fn name_of(alarm: &books::alarm::Alarm) -> &'static str {
    match alarm {
        books::alarm::Alarm::CreditUndone { .. } => "credit_undone",
        books::alarm::Alarm::BatonOffChain(_) | books::alarm::Alarm::OfficeOffChain(_) => "baton_off_chain",
        books::alarm::Alarm::BatonLost(_) => "baton_lost",
        books::alarm::Alarm::UnknownRules(_) => "unknown_rules",
        books::alarm::Alarm::WrongBasalt => "wrong_basalt",
    }
}

fn joining(progress: join::Progress) -> api::Joining {
    let (stage, done, total) = match progress {
        join::Progress::Anchoring { walked, headers } => {
            (JoinStage::Anchoring, walked.0.into(), headers.0.into())
        }
        join::Progress::Fetching { bytes, total, .. } => (JoinStage::Fetching, bytes, total),
        join::Progress::Loading { .. } => (JoinStage::Loading, 0, 0),
        join::Progress::Backfilling { missing } => (JoinStage::Backfilling, 0, missing.0),
    };
    api::Joining { stage, done, total }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clients_can_recognize_a_node_that_is_behind_basalt() {
        assert_eq!(Unready::BehindBasalt.to_string(), Status::BEHIND_BASALT);
    }

    #[test]
    fn clients_can_recognize_a_node_that_doubts_only_the_office() {
        assert_eq!(Unready::SeatingUndecided.to_string(), Status::OFFICE_IN_DOUBT);
    }
}
