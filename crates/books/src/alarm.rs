//! The events after which no signature can be trusted to be safe.

use bitcoin::{OutPoint, Txid};
use chain::Rules;
use primitives::{BlockId, Epoch};

/// Something that must never happen has happened. The node stops signing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Alarm {
    /// Larkspur owes coins that the vault may never get. This is the one alarm that operators can lift.
    #[error("a Basalt reorg undid deposit {deposit}, which Larkspur has credited")]
    CreditUndone {
        /// The newest deposit whose credit is sealed.
        deposit: OutPoint,
    },
    /// Basalt has paid a different history than the one that is sealed here.
    #[error("the baton relies on Larkspur block {} at height {}, which is off the sealed chain", .0.hash, .0.height.0)]
    BatonOffChain(BlockId),
    /// The devices have sealed two versions of a change of office, and this node lacks the one that Basalt followed. It ends when a peer brings that.
    #[error("the baton and the sealed chain differ on the signer set of {0}")]
    OfficeOffChain(Epoch),
    /// Both layers signed something that no honest signer would.
    #[error("transaction {0} spent the baton and is not a payout")]
    BatonLost(Txid),
    /// The books cannot read on from the payout that posted these rules. It ends with an upgrade.
    #[error("the vault has come under {0}, which this build does not know; upgrade it")]
    UnknownRules(Rules),
    /// The node is connected to some other Basalt.
    #[error("Basalt does not have the block and the baton that genesis names")]
    WrongBasalt,
}
