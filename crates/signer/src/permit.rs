//! The one decision on what a device may sign, given how far it can trust its record. A member's keys need no record, and never wait.

use bitcoin::Txid;
use bitcoin::hashes::Hash;
use chain::Chain;
use primitives::{BlockId, Key, SealNumber};

use crate::marks::Marks;
use crate::recovery::{State, meets_every_seal};
use crate::stage::Stage;
use crate::tips::extends;
use crate::word::Assurance;

/// What a signer may be asked to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Act {
    /// Vote nil, or sign a transaction that relies only on sealed blocks. Neither can contradict anything forgotten.
    TakePart,
    /// Give a word that answers may rest on.
    GiveWord,
    /// Propose or vote for a statement in this round of this seal.
    Vote(SealNumber, u32),
    /// Offer this block as a floor, and take it.
    TakeFloor(BlockId),
    /// Ask and answer about floors, and sign the recovery seal of its own.
    Recover,
    /// Sign this payout, which relies on an unsealed block.
    Pledge(Txid),
}

/// Why a device may not, for now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Wait {
    /// It has not been level with its peers since it started.
    #[error("is catching up with its peers and with Basalt")]
    CatchingUp,
    /// Its store or its Basalt server is older than its record.
    #[error("has yet to get back to seal {}, final block {} and Basalt block {}, which it had reached before", .0.seal.1.0, .0.sealed.height.0, .0.basalt.0)]
    BelowMarks(Marks),
    /// It is cold, and another process answers with its key.
    #[error("is cold, and another running node holds its key; stop one of the two")]
    KeyInUse,
    /// Its key is unused, and it knows of no seal.
    #[error("waits for a quorum of the devices to found the network")]
    Founders,
    /// It is cold.
    #[error(
        "is cold, so it cannot tell whether its disk is old; it hears {heard} of the {needed} warm devices that can tell it what it has signed"
    )]
    Witnesses {
        /// How many it has.
        heard: usize,
        /// How many it needs.
        needed: usize,
    },
    /// It is cold after a deadline, and may have forgotten a pledge.
    #[error(
        "is cold after a deadline, and waits for a seal or a buried payout that is younger than its start"
    )]
    BuriedPayout,
    /// It is cold, and the members or its operator have vouched for this block.
    #[error(
        "is cold, knows that nothing beyond {0} was final when it started, and waits for a seal of that block or a later one"
    )]
    Seal(BlockId),
    /// It is cold, and has that seal.
    #[error("is cold until the roll calls that it may have taken part in have ended, and votes meanwhile")]
    OldWords,
    /// It has taken this floor.
    #[error(
        "has taken {0} as its floor, and only votes nil until a quorum has sealed that block or a later one"
    )]
    Floor(BlockId),
    /// The block is no higher than its last final one, or does not extend all that the device must keep.
    #[error("takes no floor that could undo a block which may be final")]
    Undoes,
    /// Its operator has paused it.
    #[error("is paused")]
    Paused,
    /// It may have voted in this round, or given a word that still counts, before it lost its record.
    #[error("votes nil until the rounds and roll calls that it may have taken part in have ended")]
    Rounds,
    /// It is new, and its vote could make a seal that no signer of an emergency payout from the old address has voted for.
    #[error("is new, and votes nil until the handover to its set is buried")]
    Handover,
    /// A cold device could hear eight that have not seen the deadline, and forget this pledge.
    #[error("signs for no unsealed block until enough devices have seen the deadline")]
    Deadline,
}

impl State {
    /// `own` is the key of this device in office.
    pub(crate) fn permits(&self, chain: &Chain, own: Key, act: Act) -> Result<(), Wait> {
        // In the middle of a Basalt reorg a device is below a mark, which only its word must not show.
        if let Some(marks) =
            self.unreached_marks(chain).filter(|_| !self.has_caught_up || act == Act::GiveWord)
        {
            return Err(Wait::BelowMarks(marks));
        }
        match (self.stage, act) {
            _ if !self.is_warm() && self.is_key_in_use(own) => Err(Wait::KeyInUse),
            (_, Act::GiveWord | Act::Vote(..)) if let Some(floor) = self.record.floor => {
                Err(Wait::Floor(floor))
            }
            (Stage::Unused | Stage::Cold, _) => Err(self.why_cold(chain, own)),
            // The record holds all that a word rests on, and a node that has Basalt counts none from a lower height than its own.
            (Stage::Warm { .. }, Act::GiveWord) if self.basalt.is_all_that_it_lacks => Ok(()),
            _ if !self.has_caught_up => Err(Wait::CatchingUp),
            (_, Act::TakePart) | (Stage::Warm { .. }, Act::GiveWord) => Ok(()),
            (_, Act::Pledge(txid))
                if self.stage.is_informed() && self.is_pledged_by_witnesses(chain, own, txid) =>
            {
                Ok(())
            }
            (_, Act::Vote(number, round)) if self.is_beyond_its_frontier(number, round) => {
                require(!self.awaits_its_handover(chain, own), Wait::Handover)
            }
            // A device that is warm without a frontier may lack a lock.
            (_, Act::Recover | Act::TakeFloor(_))
                if !self.is_asking() || self.stage.bound().is_some() || self.stage == Stage::Passed =>
            {
                require(self.timer.expiry(&self.record.pauses).is_none(), Wait::Paused)?;
                require(!self.awaits_its_handover(chain, own), Wait::Handover)?;
                require(
                    !matches!(act, Act::TakeFloor(block) if !self.undoes_nothing(chain, block)),
                    Wait::Undoes,
                )
            }
            (Stage::Informed | Stage::Vouched { .. } | Stage::Passed, _) => Err(self.why_cold(chain, own)),
            (Stage::Warm { .. }, Act::Pledge(_)) => {
                require(self.agreed_height >= chain.office().signers.deadline(), Wait::Deadline)
            }
            (Stage::Warm { .. }, Act::Vote(..) | Act::Recover | Act::TakeFloor(_)) => Err(Wait::Rounds),
        }
    }

    /// The most that its word in a roll call may count for.
    pub(crate) fn assurance(&self, chain: &Chain, own: Key) -> Option<Assurance> {
        if self.permits(chain, own, Act::GiveWord).is_ok() {
            Some(Assurance::Full)
        } else if self.permits(chain, own, Act::TakePart).is_ok() && self.unreached_marks(chain).is_none() {
            Some(Assurance::Seals)
        } else {
            let is_of_use = self.basalt.height >= chain.office().signers.deadline();
            (is_of_use && self.stage != Stage::Unused).then_some(Assurance::BasaltHeight)
        }
    }

    fn undoes_nothing(&self, chain: &Chain, floor: BlockId) -> bool {
        floor.height > chain.sealed().height
            && self.stage.bound().is_none_or(|it| extends(chain, floor, it.block))
            && self.extends_record(chain, floor)
    }

    fn is_beyond_its_frontier(&self, number: SealNumber, round: u32) -> bool {
        let frontier = self.record.frontier.filter(|_| self.is_warm() || self.stage == Stage::Passed);
        let in_open_seal = self
            .rounds
            .passed_in_open_seal
            .filter(|it| it.number == number && (self.is_warm() || self.lacks_no_pledge));
        let frontier = frontier.or(in_open_seal);
        frontier.is_some_and(|it| it.last_forgotten_round(number, self.record.rounds_ahead) < Some(round))
    }

    fn why_cold(&self, chain: &Chain, own: Key) -> Wait {
        let (heard, needed) = (self.witnesses(chain, own).count(), self.witnesses_needed(chain));
        if self.is_founding(chain) {
            Wait::Founders
        } else if let Some(bound) = self.stage.bound() {
            Wait::Seal(bound.block)
        } else if self.stage == Stage::Passed {
            Wait::OldWords
        } else if heard < needed {
            Wait::Witnesses { heard, needed }
        } else if self.is_past_a_deadline(chain) {
            Wait::BuriedPayout
        } else {
            Wait::Rounds
        }
    }

    /// Whether five witnesses have signed this very payout. Their pledges stop every rival seal, whatever this device forgets.
    fn is_pledged_by_witnesses(&self, chain: &Chain, own: Key, txid: Txid) -> bool {
        let signers =
            self.witnesses(chain, own).filter(|it| it.testimony.signed.contains(txid.as_byte_array()));
        signers.count() >= meets_every_seal(chain.federation())
    }

    /// That takes thresholds whose quorums may share just one device, such as 3 and 2 of 4.
    fn awaits_its_handover(&self, chain: &Chain, own: Key) -> bool {
        let federation = chain.federation();
        federation.emergency_threshold() <= meets_every_seal(federation)
            && self.buried_office(chain).is_some_and(|office| !office.signers.devices().contains(&own))
    }
}

fn require(holds: bool, otherwise: Wait) -> Result<(), Wait> {
    holds.then_some(()).ok_or(otherwise)
}
