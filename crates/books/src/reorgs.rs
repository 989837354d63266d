//! How deep a reorg the books can undo.

/// How many blocks can be disconnected. After a deeper reorg the books are read again from the start.
pub(crate) const UNDO_DEPTH: usize = 24;
