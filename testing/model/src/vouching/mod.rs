//! Members who vouch for rebooted devices. `docs/recovery.md` states the rule. These models write it out again, and run no
//! production code.
//!
//! One model of both layers would have too many states. So `members` checks what a vouch means, whatever the devices do: every block that
//! could have been final when the device started is the vouched block or an ancestor, or else has lost to a final one. `devices` takes
//! just that for granted, and checks what the devices make of it.
//!
//! | To learn about | Read |
//! |---|---|
//! | the blocks, any of which may be 12 deep anywhere at any time | `tree.rs` |
//! | weights, liars, a member's record and its cold start, a second set and the deadline | `members.rs` |
//! | reboots, restored disks, hidden seals and seatings, floors and the recovery seal | `device.rs`, `devices.rs` |
//! | whether the devices can always go on | `calm.rs` |
//! | when they take floors, and what those cost | `progress.rs` |
//! | members who refuse to attest a rival | `rivals.rs` |

mod calm;
mod device;
mod devices;
mod members;
mod outcome;
mod progress;
mod rivals;
mod tree;

pub use devices::{DeviceCondition, Devices, Voting};
pub use members::{Member, MemberCondition, Members};
pub use outcome::{Outcome, Promise};
pub use progress::{Progress, ProgressRule};
pub use rivals::{RivalRule, Rivals};
pub use tree::Tree;
