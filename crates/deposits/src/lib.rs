//! Finding deposits, bringing them to a coordinator, and saying what became of them.
//!
//! The vault's money depends on nothing here. A payment to a deposit address is not the vault's until its [forward](policy::tx::forward)
//! is mined. If every node forgets the payment, its owner can announce it again, or reclaim it.
//!
//! There are two kinds of answer. [`credits`] has the final ones, and reads only Larkspur's sealed blocks. All else is this node's own view:
//! [`log`] follows the watches in those blocks, and [`tracker`] looks for their payments in Basalt's. [`status`] joins the two.
//!
//! [`released`] serves only the signer sets that were elected before version 3 of the rules. A reader can leave it out.

#![expect(
    missing_docs,
    reason = "only our own crates use this one, and a comment should say more than a name does"
)]

mod arrivals;
mod before_snapshot;
mod coverage;
pub mod credits;
mod index;
pub mod learnt_late;
pub mod log;
mod look_back;
mod offers;
mod pending;
pub mod records;
pub mod released;
mod rereads;
mod sets;
pub mod spenders;
mod spends;
pub mod status;
mod timeouts;
pub mod tracker;
mod uncredited;
mod unread;
mod unsealed_blocks;
pub mod waiting;
pub mod watches;
pub mod watchlist;
