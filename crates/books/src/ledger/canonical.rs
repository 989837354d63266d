//! The books in the form that is the same at every node.

use primitives::BasaltHeight;

use super::Books;

impl Books {
    /// The books as they stood at `height`, without what only this node remembers. `None` if it can no longer tell, or cannot yet.
    pub fn canonical_at(&self, height: BasaltHeight) -> Option<Self> {
        if self.height().0.checked_sub(height.0)? as usize > self.undo.len() {
            return None;
        }
        let mut books = self.clone();
        while books.height() > height && books.disconnect_block() {}
        // It names every field, so that a new one does not compile until somebody has decided whether nodes agree on it.
        let Self { summary, coins, addresses, stopped_forwarding, fetches, undo: _, postings, coinbases } =
            books;
        let (undo, coinbases) = (Default::default(), coinbases.immature_at(height)?);
        Some(Self { summary, coins, addresses, stopped_forwarding, fetches, undo, postings, coinbases })
    }
}
