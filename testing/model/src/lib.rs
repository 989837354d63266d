//! Every interleaving of the baton, the seal, taking office and the emergency, in a small federation.
//!
//! The simulation samples long histories of the whole system. This checks all short histories of the part where two
//! authorities meet: the devices' seal, and Basalt as the arbiter after the deadline.
//!
//! **Real.** To decide anything, a device is rebuilt as a real [`chain::Chain`] and [`custody::Custody`], with real
//! blocks, seals and transactions. So these are the production rules: the checks on a statement and a seal, taking
//! office, fork choice, settling, the guard on votes, the books and the baton, building a payout, the signing policy,
//! and making and releasing pledges.
//!
//! **Abstract.**
//! - Larkspur is the fixed tree of [`Block`]. At any step any device may find any fork the heaviest, and 12 deep.
//! - Members attest and sign whatever they are asked to, so all safety here rests on the devices.
//! - Tendermint is cut down to polkas, locks and commits. All prevotes of one polka are cast at one moment. A device
//!   may prevote a block that it does not find deep, and drops its lock once a rival block is final.
//! - Basalt is the chain of mined payouts. It has no scripts, fees, deposits or sweeps, and a buried block stays.
//! - A liar signs and votes for anything. A device that is away just takes no steps.
//! - A replaced device counts only in the first set's seals and payouts, and its successor only in the others'. The approvals are left out.
//! - Coordinators are the adversary. They ask anyone for anything, and may hold a signed payout back for any time.
//!
//! | To learn about | Read |
//! |---|---|
//! | the blocks and the state | `state.rs` |
//! | how the real code is asked | `device.rs`, `fixture.rs` |
//! | what can happen | `steps.rs` |
//! | what must hold | `properties.rs`, `liveness.rs` |
//! | the model as a whole, and its search | `protocol.rs`, `search.rs` |
//! | a second model, of machines that are restored | `recovery.rs` |
//! | a third, of reboots while no round ends | `stall.rs` |
//! | a fourth, of the deadlines that a witness has stated | `upgrade.rs` |
//! | a fifth, of a founder whose memory is restored | `founding.rs` |
//! | a sixth, of the pledges on a disk that may be old | `old_pledges.rs` |
//! | a seventh, of a device that lowers its Basalt mark | `false_marks.rs` |
//! | four more, of members who vouch for rebooted devices | [`vouching`] |

mod device;
mod false_marks;
mod fixture;
mod founding;
mod histories;
mod liveness;
mod memo;
mod old_pledges;
mod properties;
mod protocol;
mod recovery;
mod search;
mod stall;
mod state;
mod steps;
mod upgrade;
pub mod vouching;

pub use device::SignRequest;
pub use false_marks::MarkPromise;
pub use founding::FounderPromise;
pub use old_pledges::PledgePromise;
pub use protocol::Protocol;
pub use recovery::{Clash, RecoveryRule, Restores};
pub use search::Findings;
pub use stall::{StallPromise, StallRule};
pub use state::{Basalt, Block, Clock, Motion, Payout, Set, State};
pub use steps::Step;
pub use upgrade::WitnessPromise;

/// How much is explored.
#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    /// How many devices there are, how many a seal needs, and how many an emergency payout.
    pub federation: (usize, usize, usize),
    /// How many of them sign and vote for anything.
    pub liars: usize,
    /// How many honest devices the elected sets replace. Honest signers allow one.
    pub replaced: usize,
    /// How many different payouts are ever signed by anyone.
    pub payouts: usize,
    /// How many polkas ever form.
    pub polkas: u8,
    /// A rule to do without, to see what breaks.
    pub without: Option<Rule>,
}

/// A rule that can be taken out. The production code has no such switch: the model withholds the rule's input, or
/// overrides its refusal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A device votes for no rival of a block that it has signed an emergency payout for.
    Pledge,
    /// A device signs no emergency payout for a rival of the block that it is locked on.
    Lock,
    /// A payout relies on a block that extends its parent's.
    ParentsChain,
    /// Producers build on a block that devices are locked on.
    FollowLock,
}
