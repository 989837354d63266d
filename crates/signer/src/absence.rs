//! What a device that waits tells its operator: why, and the one command that helps. No signature rests on this.

use std::fmt;

use chain::Lookup::{Absent, Found};
use chain::{BURIED_DEPTH, Chain};
use primitives::{BlockId, Height, Key, Millis};

use crate::canvass::Shortfall;
use crate::permit::{Act, Wait};
use crate::recovery::State;
use crate::signer::Signer;
use crate::stage::Stage;
use crate::testimony::Answer;

/// What an operator runs to confirm a disk.
pub const CONFIRM_COMMAND: &str = "larkspur device confirm-disk";

/// What an operator runs to override a device.
pub const OVERRIDE_COMMAND: &str = "larkspur device override";

/// A device that is still cold by then may stay so for good: its round may lack a quorum, or its witnesses may lie.
const LONGEST_WAIT: Millis = Millis(60_000);

/// Why a device does not yet do all of its work.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Absence {
    /// What it waits for.
    pub wait: Wait,
    /// Whether it started without an anchor, and has yet to become warm.
    pub is_cold: bool,
    /// Whether its disk has a record that its operator could confirm.
    pub has_record: bool,
    /// Whether the other devices that answer have enough records to bring it back, and some of those are still cold.
    pub may_others_confirm: bool,
    /// Whether it knows of no final block.
    pub is_network_new: bool,
    /// Whether it has waited for a while, and too few devices are left for it to get on by itself.
    pub needs_operator: bool,
    /// Whether the members have vouched for it, or its operator has in their place.
    pub is_vouched: bool,
    /// What the members say, if too few of them vouch.
    pub members: Option<Shortfall>,
    /// What else stands in the way of a recovery seal.
    pub obstacle: Option<Obstacle>,
    /// The seats of the devices that have not answered, that hold a seal or a Basalt block which this one lacks, or whose lock is unproved.
    pub unheard: Vec<u8>,
    /// The seats of those that are known to have no record, this one included.
    pub new_disks: Vec<u8>,
}

/// Why devices cannot make a recovery seal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Obstacle {
    /// The others are down, paused, not vouched for, cut off from Basalt, or run release 0.3.0.
    #[error(
        "{able} of the {needed} devices that a recovery seal takes are running, can be trusted and offer one"
    )]
    TooFew {
        /// How many could sign one, this one included.
        able: usize,
        /// How many must.
        needed: usize,
    },
    /// A third of the weight may have signed a payout.
    #[error("a deadline has come, so the members cannot vouch for it")]
    Deadline,
    /// The best chain has left the device's floor, its lock or a pledge.
    #[error("the producers have left a block that may be final")]
    Fork,
    /// No block has the attestations for one, or enough devices offer one and it has not come.
    #[error(
        "no recovery seal has come, because the members or the winners of the last election do not attest, a device lacks the newest blocks, or a device withholds its vote"
    )]
    Overdue,
}

/// The safest command that gets a device on. None of them waives the members' word, which only an override that waits for it offers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Remedy {
    /// It risks nothing if the disk is intact. Only the operator knows that, so the text names the plain override for a restored one.
    ConfirmDisk,
    /// The same, at other devices, which then bring this one back.
    ConfirmOtherDisks,
    /// The override that does without nothing.
    Override,
    /// The same, before the first seal.
    FoundAnew,
    /// The only way to drop a floor.
    Force,
}

impl Absence {
    /// What its operator should run, if it needs one.
    pub fn remedy(&self) -> Option<Remedy> {
        self.needs_operator.then_some(match (self.is_cold, self.wait) {
            (true, _) if self.has_record => Remedy::ConfirmDisk,
            (true, _) if self.is_network_new => Remedy::FoundAnew,
            (true, _) if self.may_others_confirm => Remedy::ConfirmOtherDisks,
            (false, Wait::Floor(_)) => Remedy::Force,
            _ => Remedy::Override,
        })
    }
}

impl fmt::Display for Remedy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("start every device, member and follower that is down, and if that does not help")?;
        match self {
            Self::ConfirmDisk => write!(
                f,
                ", and its disk has not been restored or replaced since it was last warm, run `{CONFIRM_COMMAND}`; if it has been, and \
                 too few other disks can be confirmed, run `{OVERRIDE_COMMAND} --block HEIGHT:HASH` instead"
            ),
            Self::ConfirmOtherDisks => write!(
                f,
                ", have the operators of the devices whose disks are intact run `{CONFIRM_COMMAND}`"
            ),
            Self::Override => write!(
                f,
                ", and every disk that is intact has been confirmed, run `{OVERRIDE_COMMAND} --block HEIGHT:HASH`"
            ),
            Self::FoundAnew => {
                write!(f, ", and the network really is new, run `{OVERRIDE_COMMAND} --new-network`")
            }
            Self::Force => write!(
                f,
                ", run `{OVERRIDE_COMMAND} --block HEIGHT:HASH --force`, which can lose saved withdrawals if any node, running or not, \
                 holds a seal of that floor"
            ),
        }
    }
}

impl fmt::Display for Absence {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "is a device that {}; ", self.wait)?;
        if !self.unheard.is_empty() {
            write!(f, "seats {:?} have not answered; ", self.unheard)?;
        }
        if let Some(members) = &self.members {
            write!(f, "{members}; ")?;
        }
        if let Some(obstacle) = self.obstacle {
            write!(f, "{obstacle}; ")?;
        }
        if self.is_cold && !self.has_record {
            f.write_str("its disk has no record; ")?;
        }
        if let Some(remedy) = self.remedy() {
            write!(f, "{remedy}; ")?;
        }
        f.write_str("see \"Devices that wait to rejoin\" in the runbook")
    }
}

impl Signer {
    /// Why this device does not give its word, or votes nil in every round.
    pub fn absence(&self, chain: &Chain, now: Millis) -> Option<Absence> {
        let (own, state) = (self.device_key(chain)?, &self.lock().state);
        let some_round = Act::Vote(chain.last_seal_number().next(), u32::MAX);
        let wait = state
            .permits(chain, own, Act::GiveWord)
            .and_then(|()| state.permits(chain, own, some_round))
            .err()?;
        let (is_cold, has_record) = (!state.is_warm(), state.record.identity.is_some());
        let seats_where = |holds: &dyn Fn(&Key) -> bool| {
            let seats = (0..).zip(chain.federation().devices()).filter(|_| state.is_asking());
            seats.filter(|(_, device)| holds(device)).map(|(seat, _)| seat).collect()
        };
        let recovering =
            state.permits(chain, own, Act::Recover).ok().map(|()| state.floors.others().len() + 1);
        // The others answer only if they have a block to offer, so without one it cannot count them.
        let is_able =
            recovering.is_some_and(|it| it >= chain.federation().threshold() || state.offered().is_none());
        let is_stranded = |block| is_stranded(chain, block);
        let is_overdue = state.seals_stopped_for(now) >= LONGEST_WAIT;
        let new_disks: Vec<u8> = seats_where(&|device| {
            if *device == own {
                !has_record
            } else {
                state.answers.of(device).is_some_and(|it| !it.testimony.has_record)
            }
        });
        Some(Absence {
            wait,
            is_cold,
            has_record,
            may_others_confirm: may_others_confirm(state, chain, own),
            is_network_new: chain.sealed().height == Height::ZERO,
            needs_operator: now >= needs_operator_at(state, chain, own, wait, is_able && !is_overdue),
            members: state.shortfall(chain),
            obstacle: match wait {
                Wait::Seal(block) | Wait::Floor(block) if is_stranded(block) => Some(Obstacle::Fork),
                Wait::Seal(_) | Wait::Floor(_) if is_able && is_overdue => Some(Obstacle::Overdue),
                _ if !is_able
                    && let Some(able) = recovering.filter(|_| is_cold || state.record.floor.is_some()) =>
                {
                    Some(Obstacle::TooFew { able, needed: chain.federation().threshold() })
                }
                _ if is_cold && state.is_past_a_deadline(chain) => Some(Obstacle::Deadline),
                _ if is_cold && !state.extends_record(chain, chain.tip()) => Some(Obstacle::Fork),
                _ => None,
            },
            is_vouched: state.stage.bound().is_some() || state.stage == Stage::Passed,
            unheard: seats_where(&|device| state.is_unheard(chain, own, device)),
            new_disks,
        })
    }
}

/// The time from which a device with this `wait` asks for its operator. It `expects_a_seal` while a recovery seal should soon come.
fn needs_operator_at(state: &State, chain: &Chain, own: Key, wait: Wait, expects_a_seal: bool) -> Millis {
    let is_sure = |it: &Answer| it.testimony.is_warm && it.testimony.frontier.is_some();
    let is_witness = |&device: &&Key| {
        *device != own
            && state.guards_the_baton(chain, device)
            && state.answers.of(device).is_some_and(is_sure)
    };
    let (warm, is_cold) = (chain.federation().devices().iter().filter(is_witness).count(), !state.is_warm());
    match wait {
        Wait::KeyInUse | Wait::Founders | Wait::OldWords => Millis::MAX,
        Wait::Seal(block) | Wait::Floor(block) if expects_a_seal && !is_stranded(chain, block) => Millis::MAX,
        Wait::Floor(_) => state.old_words_expire_at(),
        // It has become warm without a frontier, which matters only once there is a quorum again.
        Wait::Rounds if !is_cold && state.heard(chain, own).count() + 1 >= chain.federation().threshold() => {
            state.old_words_expire_at() + LONGEST_WAIT
        }
        _ if !is_cold => Millis::MAX,
        _ if warm < state.witnesses_needed(chain) => state.old_words_expire_at(),
        // A confirmation saves an hour. The override is not worth that, unless the payout never comes.
        Wait::BuriedPayout if state.record.identity.is_some() || is_payout_overdue(state, chain) => {
            state.old_words_expire_at()
        }
        Wait::BuriedPayout => Millis::MAX,
        _ => state.old_words_expire_at() + LONGEST_WAIT,
    }
}

fn may_others_confirm(state: &State, chain: &Chain, own: Key) -> bool {
    let others = chain.federation().devices().iter().filter(|&&device| device != own);
    let recorded =
        Vec::from_iter(others.filter_map(|it| state.answers.of(it)).filter(|it| it.testimony.has_record));
    recorded.len() >= state.witnesses_needed(chain) && recorded.iter().any(|it| !it.testimony.is_warm)
}

/// Whether a rival of `block` is deep.
fn is_stranded(chain: &Chain, block: BlockId) -> bool {
    block.height <= chain.deep().height && matches!(chain.on_best_chain(block), Absent)
}

/// Whether Basalt should long have buried a payout that relies on the device's stamp.
fn is_payout_overdue(state: &State, chain: &Chain) -> bool {
    let stamped = state.stamped_block(chain).map(|block| chain.header(block));
    matches!(stamped, Some(Found(it)) if state.basalt.height >= it.basalt_height.plus(4 * BURIED_DEPTH))
}
