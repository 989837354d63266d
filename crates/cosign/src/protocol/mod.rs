//! What signers and coordinators have in common: their messages, the rounds of MuSig2, and the work that they hand to other threads.

pub(crate) mod context;
pub(crate) mod job;
pub(crate) mod message;
pub(crate) mod rounds;
