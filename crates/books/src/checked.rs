//! The only kind of block that the books connect.

use std::ops::Deref;
use std::sync::Arc;

use basalt_headers::{Proof, Refusal, Tip};
use primitives::Millis;

use crate::basalt::BasaltBlock;

/// A block that extends a chain of checked headers. Funds are lost if the books take any other, since a server could make up its deposits.
#[derive(Clone, Debug)]
pub struct CheckedBlock(Arc<BasaltBlock>);

impl CheckedBlock {
    /// Checks the child of `parent` at the Unix time `now`, and returns the chain's new tip too.
    pub fn new(
        block: Arc<BasaltBlock>,
        parent: &Tip,
        proof: &Proof,
        now: Millis,
    ) -> Result<(Self, Tip), Refusal> {
        // It comes first, so that a forged block is never taken for one whose time has yet to come.
        proof
            .check_signature(block.signature.as_ref())
            .map_err(|fault| Refusal { height: parent.height().plus(1), fault })?;
        let tip = parent.extend(&block.header(), proof, now)?;
        Ok((Self(block), tip))
    }

    /// For a test of the books that has no headers.
    #[cfg(feature = "testing")]
    pub fn assumed(block: impl Into<Arc<BasaltBlock>>) -> Self {
        Self(block.into())
    }
}

impl Deref for CheckedBlock {
    type Target = Arc<BasaltBlock>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}
