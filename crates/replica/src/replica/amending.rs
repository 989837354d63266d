//! What an operator can do about amendments.

use chain::Amendment;

use super::Replica;
use crate::Unapprovable;

impl Replica {
    /// The amendment that this node's operator has approved, until it lapses, or it or another with its number is complete.
    pub fn approved_amendment(&self) -> Option<Amendment> {
        self.approval.amendment(&self.cx, self.stepped_at)
    }

    /// From now on this node's signers approve `amendment` and no other, or none at all. It lapses at a restart, or after two weeks.
    pub fn approve_amendment(&mut self, amendment: Option<Amendment>) -> Result<(), Unapprovable> {
        self.approval.set_amendment(&self.cx, amendment, self.stepped_at)
    }

    /// Makes this a build that knows the version of the rules which exists only in tests.
    #[cfg(feature = "hostile")]
    pub fn know_test_rules(&mut self) {
        self.cx.chain.know_test_rules();
    }
}
