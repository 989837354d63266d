//! Decides whom to dial, admit and ban. Nothing here does IO or reads a clock.

mod address_book;
pub(crate) mod ban_list;
pub(crate) mod manager;
mod netgroup;
