//! What an answer needs of the node that gives it, and the one test of whether the node has that.
//!
//! Whoever answers a client declares its [`Needs`], and a [`Standing`] meets them or says why it is [`Unready`]. Nothing outside this
//! crate can ask about a lease or a roll call in any other way. A new reason for a node to refuse is a field of each, and a line in
//! [`Standing::check`].

use chain::{Request, RequestError};
use primitives::Height;

/// What an answer rests on. Start from a constant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Needs {
    pub(crate) scope: Scope,
    pub(crate) proof: Proof,
    office: bool,
    no_missed_office: bool,
    deposits: bool,
    loss: bool,
    history: bool,
}

/// With how much the node must be in sync. Each scope includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Scope {
    Node,
    Larkspur,
    BothChains,
}

/// How the node shows that it is not behind other nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Proof {
    None,
    /// A roll call has succeeded in the last few seconds.
    Lease,
    /// The devices have no more seals than the node and have read Basalt as far, whatever their locks.
    Abreast,
    /// The same, and every block that they have precommitted is on the node's best chain.
    OnBestChain,
    /// The same, and those blocks are final here.
    Sealed,
}

/// Why a node may not answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unready {
    /// It has [halted](crate::SyncState::Halted), for this reason.
    #[error("this node has halted: {0}")]
    Halted(String),
    /// It is [cut off](crate::SyncState::CutOff).
    #[error("this node hears too few of its peers")]
    CutOff,
    /// It may lack Basalt's newest blocks.
    #[error("this node is behind Basalt, or cannot reach it")]
    BehindBasalt,
    /// It is a device that has yet to rejoin, for this reason.
    #[error("this node {0}")]
    Absent(String),
    /// It may lack Larkspur's newest blocks.
    #[error("this node is catching up with its peers")]
    CatchingUp,
    /// Its peers have sealed more than it has, and none sends the next block.
    #[error(
        "this node cannot catch up, because its peers seem to have pruned the blocks that it needs; give it a peer that keeps all \
         blocks, or wipe it so that it joins by snapshot"
    )]
    PeersHavePruned,
    /// Its roll calls fail.
    #[error(
        "this node has no word from the federation: too few devices are online or sure of the newest seal, or it cannot reach them, \
         or its Basalt server and theirs are at different heights"
    )]
    NoWord,
    /// It cannot tell [who is in office](Needs::and_the_office).
    #[error(
        "the devices lost their quorum in the middle of a change of office, so a later set may be in office than this node knows"
    )]
    SeatingUndecided,
    /// It has yet to read [the deposits](Needs::and_deposits).
    #[error("this node is still reading deposit addresses, their payments or undone deposits")]
    ReadingDeposits,
    /// It has joined by snapshot, and lacks [the blocks below that](Needs::and_history).
    #[error(
        "this node has joined by snapshot, and is still fetching old blocks; ask again later, or ask another node"
    )]
    FetchingHistory,
    /// It prunes, and will never have the blocks up to this one. Unlike the others, this reason does not pass.
    #[error("this node keeps only the blocks above {}, and an older one may hold the answer", .0.0)]
    Pruned(Height),
}

/// What a node could show at one instant. [`Replica::standing`](crate::Replica::standing) gives one with no roll call behind it, and a
/// [`Read`](crate::Read) gives one with its own.
#[derive(Clone, Debug)]
pub struct Standing {
    pub(crate) on_larkspur: Result<(), Unready>,
    pub(crate) on_both_chains: Result<(), Unready>,
    pub(crate) has_lease: bool,
    /// It has one, or lacks one only because a seal is undecided.
    pub(crate) hears_devices: bool,
    pub(crate) is_seating_undecided: bool,
    pub(crate) may_have_missed_an_office: bool,
    pub(crate) has_read_deposits: bool,
    pub(crate) is_backfilling: bool,
    pub(crate) pruned: Option<Height>,
    pub(crate) knows_its_loss: bool,
    pub(crate) is_emergency: bool,
    /// The kind of roll call that was held for the client, and how much it has covered.
    pub(crate) proved: (Proof, Scope),
}

impl Needs {
    /// Nothing but the node itself. The answer says how the node stands, or its client has said that an old one will do.
    pub const NOTHING: Self = Self {
        scope: Scope::Node,
        proof: Proof::None,
        office: false,
        no_missed_office: false,
        deposits: false,
        loss: false,
        history: false,
    };

    /// All that any node had said of Larkspur's chain. Such an answer stays available while Basalt is not.
    pub const LARKSPUR: Self = Self { scope: Scope::Larkspur, proof: Proof::Sealed, ..Self::NOTHING };

    /// All that any node had said of either chain.
    pub const BOTH_CHAINS: Self = Self { scope: Scope::BothChains, ..Self::LARKSPUR };

    /// What custody says of a [recovery](custody::Custody::recovery). A halted node can show this, even in the middle of a seal.
    pub const RECOVERY: Self = Self { proof: Proof::Abreast, loss: true, ..Self::NOTHING };

    /// No set can have taken office in seals that the node has missed. That takes a roll call only when an election may have closed.
    pub const NO_MISSED_OFFICE: Self = Self { no_missed_office: true, ..Self::NOTHING };

    /// The node need only be in sync as far as its peers can tell. It may be some seconds behind, so **no client must be able to take
    /// something's absence for an answer.**
    pub const fn without_a_roll_call(self) -> Self {
        Self { proof: Proof::None, ..self }
    }

    /// The same, but it must have been in touch with the devices in the last few seconds.
    pub const fn lately(self) -> Self {
        Self { proof: Proof::Lease, ..self }
    }

    /// The node's best chain need only hold every final block. That can be shown in the middle of a seal too, so **the answer must not
    /// take the node's word for what is unsealed.**
    pub const fn despite_an_open_seal(self) -> Self {
        Self { proof: Proof::OnBestChain, ..self }
    }

    /// For an answer which says that a set has not taken office. The survivors of an emergency may be locked on a change of office that
    /// devices out of their reach have decided, and roll calls then vouch for everything else.
    pub const fn and_the_office(self) -> Self {
        Self { office: true, ..self }
    }

    /// Since it started, the node must have caught up on the sealed watches and sightings, and on the transactions of undone credits.
    pub const fn and_deposits(self) -> Self {
        Self { deposits: true, ..self }
    }

    /// For an answer which says that no block records something, or which lists old blocks. The node must have every block since genesis.
    pub const fn and_history(self) -> Self {
        Self { history: true, ..self }
    }

    /// Whether the node must be in sync at all.
    pub fn includes_larkspur(self) -> bool {
        self.scope >= Scope::Larkspur
    }

    /// The same roll call with no further needs, which every answer that takes one of this kind can share.
    pub fn roll_call(self) -> Self {
        Self { proof: self.proof, ..Self::NOTHING }
    }
}

impl Standing {
    /// Whether the node may give an answer with these needs.
    pub fn check(&self, needs: Needs) -> Result<(), Unready> {
        match needs.scope {
            Scope::Node => {}
            Scope::Larkspur => self.on_larkspur.clone()?,
            Scope::BothChains => self.on_both_chains.clone()?,
        }
        if !self.has_proof(needs) || (needs.loss && !self.knows_its_loss) {
            return Err(Unready::NoWord);
        }
        if needs.no_missed_office && self.may_have_missed_an_office && !self.has_proof(Needs::LARKSPUR) {
            return Err(Unready::NoWord);
        }
        if needs.office && self.is_seating_undecided {
            return Err(Unready::SeatingUndecided);
        }
        if needs.deposits && !self.has_read_deposits {
            return Err(Unready::ReadingDeposits);
        }
        if needs.history && self.is_backfilling {
            return Err(Unready::FetchingHistory);
        }
        if let Some(height) = self.pruned.filter(|_| needs.history) {
            return Err(Unready::Pruned(height));
        }
        Ok(())
    }

    /// The same, for a caller that needs no reason.
    pub fn meets(&self, needs: Needs) -> bool {
        self.check(needs).is_ok()
    }

    /// Whether the node may tell a client that it refuses `request` for this reason.
    pub fn check_refusal(&self, request: &Request, refusal: &RequestError) -> Result<(), Unready> {
        let may_be_stale = match refusal {
            // A later seal may have used its nonce too.
            RequestError::ReferenceUsed if request.nonce().is_some() => true,
            // In an emergency, the rival may be settled by a Basalt block that other nodes have yet to read.
            RequestError::NonceUsed | RequestError::ReferenceUsed => self.is_emergency,
            // These deny that a saved request has ended it, just as taking it does. Both get their roll call afterwards.
            RequestError::NonceContested | RequestError::ReferenceContested => false,
            // These say nothing of the request.
            RequestError::MempoolFull | RequestError::AccountFull | RequestError::TooManySignatures => false,
            // A node that is behind may have missed the request's cancellation, or the very deposit that pays for it.
            _ => true,
        };
        if may_be_stale {
            self.check(Needs::LARKSPUR)?;
        }
        self.check(Needs::LARKSPUR.lately())
    }

    pub(crate) fn has_proof(&self, needs: Needs) -> bool {
        let (proof, covered) = self.proved;
        match needs.proof {
            Proof::None => true,
            Proof::Lease => self.has_lease,
            // A Basalt server that comes back ends the lease, since it may have an old disk.
            Proof::Sealed if needs.scope == Scope::BothChains && !self.has_lease => false,
            Proof::OnBestChain if needs.scope == Scope::BothChains && !self.hears_devices => false,
            _ => proof == needs.proof && covered >= needs.scope.max(Scope::Larkspur),
        }
    }
}
