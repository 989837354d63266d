//! What a user is told of deposits. Nothing here decides anything.

pub mod deposits;
mod deposits_cursor;
pub mod deposits_list;
pub mod doubt;
pub mod feed;
pub mod saved;
