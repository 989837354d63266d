//! What signers and coordinators have in common: their messages, the rounds of MuSig2, and the work that they hand to other threads.

pub mod context;
pub mod deposits;
pub mod job;
pub mod message;
pub mod rounds;
