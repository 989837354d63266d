//! Why payments and forwards are late. A node names a cause only if it can see that this alone would hold them up.

use api::{Alarm, Counts, Delay, DelayCause};
use books::coins::Address;
use chain::Lookup::Found;
use chain::SAVED_DEPTH;
use cosign::coordinator::answers::{Duty, LastAnswer, Response};
use policy::tx::delay::Delay as Bound;
use policy::tx::refusal::Refusal;
use primitives::{Epoch, Key, Weight};
use replica::Hindrance;
use vault::{SignerSet, Tier};

use super::View;
use super::signers::{in_words, tally};
use crate::timeouts;

/// A transaction that arrives just before a Basalt block can miss it. Missing this many needs a reason.
pub(super) const BLOCKS_OF_GRACE: u32 = 2;
/// No pin holds a payout for this many.
const LATE_AFTER_BLOCKS: u32 = 6;
/// By chance alone, a gap of this many block times comes once in 500 million blocks.
const STOPPED_AFTER_BLOCK_TIMES: u64 = 20;

pub(super) const AT_FLOOR: &str =
    "sweeps have stopped at the reserve's floor; a plain payment to the vault tops it up";

fn described(bound: Bound) -> Delay {
    let cause = match bound {
        Bound::ReserveEmpty => DelayCause::ReserveEmpty,
        Bound::AwaitingSweeps | Bound::Gathering | Bound::Consolidation | Bound::SmallFeeOutput => {
            DelayCause::AwaitingCoins
        }
        Bound::Full | Bound::BasaltUnreachable | Bound::OverCap => DelayCause::AwaitingBasalt,
        Bound::Pinned | Bound::SmallCushion => DelayCause::Pinned,
        Bound::PassedOver { .. } => DelayCause::PassedOver,
        Bound::FeeLimit => DelayCause::FeeLimit,
        Bound::EstimatesDiffer => DelayCause::EstimatesDiffer,
        Bound::NoEstimate => DelayCause::NoEstimate,
    };
    Delay { cause, message: bound.to_string() }
}

impl View<'_> {
    /// The first thing that stands between the queue and Basalt, if anything does.
    pub(super) fn delay(&self, counts: Counts) -> Option<Delay> {
        self.missing_quorum()
            .or_else(|| self.missing_seal())
            .or_else(|| self.missing_payout(counts))
            .or_else(|| self.missing_blocks())
    }

    /// The alarm for a saved withdrawal that has waited for longer than a pin can hold it, whatever the `delay`. A lost quorum has
    /// alerts of its own.
    pub(super) fn late_payment(&self, delay: &Delay) -> Option<Alarm> {
        let counts = self.counts();
        let blocks = self.basalt_blocks_since(&self.header_at_saved_depth(counts.paid)?);
        let is_late = counts.saved > counts.paid && blocks >= LATE_AFTER_BLOCKS;
        (is_late && self.missing_quorum().is_none()).then(|| Alarm {
            name: "payment_late".into(),
            message: format!("a saved withdrawal has waited for {blocks} Basalt blocks: {}", delay.message),
            stops_signing: false,
        })
    }

    pub(super) fn missing_quorum(&self) -> Option<Delay> {
        self.too_few_can_sign(&self.chain.office().signers, Duty::Payout)
    }

    /// In an emergency, payments do not wait for seals.
    pub(super) fn missing_seal(&self) -> Option<Delay> {
        self.late_seal().filter(|_| !self.is_emergency())
    }

    /// In an emergency without seals, a transfer is saved only by the payout of a withdrawal that comes after it.
    pub(super) fn unsaved_transfers(&self, counts: Counts) -> Option<Delay> {
        let sealed = self.chain.sealed_header().fees;
        let has_requests = matches!(self.chain.header(self.chain.deep()), Found(deep) if deep.fees > sealed);
        self.emergency_without_seals().filter(|_| has_requests && counts.recorded == counts.saved)
    }

    /// The same goes for a credit.
    pub(super) fn unsaved_credits(&self) -> Option<Delay> {
        self.emergency_without_seals().filter(|_| self.chain.last_credit() != self.chain.last_sealed_credit())
    }

    fn emergency_without_seals(&self) -> Option<Delay> {
        let Delay { cause, message } = self.late_seal().filter(|_| self.is_emergency())?;
        let outlook =
            "in an emergency, deposits and transfers are saved only with the payout of a later withdrawal";
        Some(Delay { cause, message: format!("{message}; {outlook}") })
    }

    pub(super) fn late_seal(&self) -> Option<Delay> {
        let Found(header_at_saved_depth) = self.chain.header_at(self.chain.sealed().height.plus(SAVED_DEPTH))
        else {
            return None;
        };
        (self.wait_since(&header_at_saved_depth) > timeouts::DELAY_GRACE).then(|| Delay {
            cause: DelayCause::AwaitingSeal,
            message: format!(
                "the seal is {} blocks behind: too few signers may be online, or this node cannot reach them",
                self.chain.deep().height.since(self.chain.sealed().height)
            ),
        })
    }

    /// Without blocks nothing is recorded or credited, and no seal is ever late.
    pub(super) fn missing_blocks(&self) -> Option<Delay> {
        let usual = self
            .genesis
            .real_time(self.genesis.params.block_seconds.saturating_mul(STOPPED_AFTER_BLOCK_TIMES));
        (self.wait_since(&self.chain.tip_header()) > usual + timeouts::DELAY_GRACE).then(|| Delay {
            cause: DelayCause::AwaitingBlocks,
            message:
                "Larkspur's blocks have stopped: its producers may be offline, or this node cannot reach them"
                    .into(),
        })
    }

    /// Custody finds the reason by planning a payout, which is too much work to do while all is well.
    fn missing_payout(&self, counts: Counts) -> Option<Delay> {
        let is_unsigned = self.is_unsigned(counts);
        if !is_unsigned && !self.is_unmined(counts) {
            return None;
        }
        // While there is an obstacle, no fee is being raised and no pin evicted either.
        if let Some(delay) =
            self.custody.addresses().home().and_then(|home| self.obstacle(home.signers(), Duty::Payout))
        {
            return Some(delay);
        }
        let Some(delay) = self.custody.payouts().delay(self.chain, self.now) else {
            return is_unsigned.then(|| self.without_an_obstacle(counts));
        };
        // A member must answer as a follower does, or this would give it away.
        if delay == Bound::NoEstimate && !self.replica.is_device() {
            let message =
                "the next payout is late, and this node cannot tell why without a fee estimate".into();
            return Some(Delay { cause: DelayCause::Other, message });
        }
        Some(described(delay))
    }

    /// In a long queue each payout waits for the block that mines the one before, which is no fault of the signers.
    fn without_an_obstacle(&self, counts: Counts) -> Delay {
        let unsigned = self.custody.payouts().unsigned_for(self.wait_of(counts.accepted), self.now);
        let (cause, message) = match unsigned > timeouts::DELAY_GRACE {
            true => (DelayCause::AwaitingSignatures, "the next payout is still waiting for signatures"),
            false => (DelayCause::AwaitingBasalt, "the next payout should appear on Basalt at any moment"),
        };
        Delay { cause, message: message.into() }
    }

    /// The sets whose deposits are waiting for a forward that something holds up.
    pub(super) fn stalled_forwards(&self) -> impl Iterator<Item = (Epoch, Delay)> {
        self.custody.coordination().open_duties().filter_map(|duty| {
            let Duty::Forward(epoch) = duty else { return None };
            Some((epoch, self.obstacle(&self.chain.office_of(epoch)?.signers, duty)?))
        })
    }

    /// What holds up the sweeps of an old address, as far as this node can see. Only a payout can make their fee outputs.
    pub(super) fn sweep_obstacle(&self, address: Address) -> Option<Delay> {
        let mut sets = self.chain.offices().iter().zip(self.custody.addresses().of_offices(self.chain));
        if let Some((office, _)) = sets.find(|&(_, it)| it == address)
            && let Some(delay) = self.obstacle(&office.signers, Duty::Sweep(office.epoch()))
        {
            return Some(delay);
        }
        Some(match self.custody.reserve().sweep_bound(self.chain, address)? {
            Bound::ReserveEmpty => Delay { cause: DelayCause::ReserveEmpty, message: AT_FLOOR.into() },
            bound => described(bound),
        })
    }

    /// What keeps the transactions of `set` for `duty` out of Basalt's mempool.
    fn obstacle(&self, set: &SignerSet, duty: Duty) -> Option<Delay> {
        self.too_few_can_sign(set, duty)
            .or_else(|| self.too_many_withhold(set, duty))
            .or_else(|| self.rejected(duty))
    }

    fn rejected(&self, duty: Duty) -> Option<Delay> {
        let reason = self.custody.coordination().rejection(self.now, duty)?;
        let message = format!(
            "the signers have signed, but this device's Basalt server rejects the transaction: {reason}"
        );
        Some(Delay { cause: DelayCause::RejectedByBasalt, message })
    }

    /// Only a device is connected to every signer, so only a device can tell that a quorum is missing.
    fn too_few_can_sign(&self, set: &SignerSet, duty: Duty) -> Option<Delay> {
        if !self.replica.is_device() {
            return None;
        }
        if let Some((cause, layer, figures)) = self.shortfall(set, "online", |key| self.live.contains(key)) {
            return Some(Delay { cause, message: format!("{layer} has {figures}") });
        }
        // Forwards and sweeps need no seal, and go on in a pause or a halt.
        let mut hindrances = self.hindrances(set);
        hindrances.retain(|_, &mut it| duty == Duty::Payout || it == Hindrance::NoBasalt);
        let (cause, layer, figures) = self
            .shortfall(set, "able to sign", |key| self.live.contains(key) && !hindrances.contains_key(key))?;
        hindrances.retain(|key, _| set.devices().contains(key) == (cause == DelayCause::DevicesBelowQuorum));
        let others = tally(hindrances.into_values());
        Some(Delay { cause, message: format!("{layer} has {figures} ({others}); /v1/signers names them") })
    }

    fn too_many_withhold(&self, set: &SignerSet, duty: Duty) -> Option<Delay> {
        let counts = |it: &LastAnswer| it.withholds && it.duty == duty && self.live.contains(&it.key);
        let withheld = Vec::from_iter(self.custody.coordination().last_answers(self.now).filter(counts));
        let answer_of = |key: &Key| withheld.iter().find(|it| it.key == *key);
        let (lacking, layer, figures) = self
            .shortfall(set, "willing to sign", |key| self.live.contains(key) && answer_of(key).is_none())?;
        // Members come heaviest first.
        let (who, answer) = match lacking {
            DelayCause::DevicesBelowQuorum => ("device", set.devices().iter().find_map(answer_of)?),
            _ => ("member", set.members().iter().find_map(|it| answer_of(&it.key))?),
        };
        let cause = match answer.response {
            Response::Refused(Refusal::FeeTooLow | Refusal::FeeTooHigh) => DelayCause::EstimatesDiffer,
            Response::Refused(Refusal::NoEstimate) => DelayCause::NoEstimate,
            _ => DelayCause::SignersRefuse,
        };
        let key = answer.key.to_string();
        Some(Delay { cause, message: format!("{layer} has {figures}; {who} {key:.8} {}", in_words(answer)) })
    }

    /// The layer of `set` in which those that `count` are no quorum: its cause, its name, and how much of it is in that `state`.
    fn shortfall(
        &self,
        set: &SignerSet,
        state: &str,
        counts: impl Fn(&Key) -> bool,
    ) -> Option<(DelayCause, String, String)> {
        let tier = self.lowest_tier(set);
        let name = |layer| match set.epoch() {
            epoch if epoch == self.chain.office().epoch() => format!("the {layer}"),
            epoch => format!("the {layer} of {epoch}"),
        };
        let (devices, needed) =
            (set.devices().iter().filter(|key| counts(key)).count(), set.devices_needed(tier));
        if devices < needed {
            let figures =
                format!("{devices} of its {} devices {state} and needs {needed}", set.devices().len());
            return Some((DelayCause::DevicesBelowQuorum, name("federation"), figures));
        }
        let weight: Weight = set.members().iter().filter(|it| counts(&it.key)).map(|it| it.weight).sum();
        (weight < set.weight_needed(tier)).then(|| {
            let total: Weight = set.members().iter().map(|it| it.weight).sum();
            let percent = u64::from(weight.0).saturating_mul(100).checked_div(total.0.into()).unwrap_or(0);
            let needed = if tier == Tier::Emergency { "a third" } else { "50%" };
            let figures = format!("{percent}% of its weight {state} and needs over {needed}");
            (DelayCause::CommitteeBelowQuorum, name("committee"), figures)
        })
    }
}
