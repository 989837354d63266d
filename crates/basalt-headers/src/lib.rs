//! The rules that a chain of Basalt's headers must meet, so that nobody has to take a server's word for a block.
//!
//! They are Bitcoin Core's: an exact target, a time after the median of the last eleven, and no time far in the future. A network adds
//! its own [`Proof`], which says what makes a block costly or impossible to forge. [`Tip`] applies them all, one [`Header`] at a time.
//!
//! Nothing here checks a block's spends. So whoever can mine a block, or holds the block key, is trusted to mine only valid ones.

mod fault;
mod header;
mod proof;
mod signature;
mod tip;

pub use fault::Fault;
pub use header::Header;
pub use proof::{Proof, REAL_WORK_BITS};
pub use signature::{BlockSignature, SIGNATURE_SCRIPT_BYTES, sign};
pub use tip::{Refusal, Tip};
