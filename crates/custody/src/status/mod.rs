//! What custody can tell a user or an operator. Nothing here decides anything.

pub(crate) mod addresses;
pub(crate) mod recycle;
