//! What custody can tell a user or an operator. Nothing here decides anything.

pub(crate) mod addresses;
pub(crate) mod deposits;
pub(crate) mod deposits_cursor;
pub(crate) mod deposits_list;
pub(crate) mod diagnosis;
pub(crate) mod feed;
pub(crate) mod recycle;
