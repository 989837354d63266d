//! The checks of a block that need no state, or only state that never changes. They are most of its cost, and any thread can make them ahead of time.

use std::sync::Arc;

use primitives::Key;
use store::SharedStore;

use super::lottery::Lottery;
use super::validate::WonBlock;
use crate::state::Searched;
use crate::state::tables::RequestKeys;
use crate::types::{Action, Block, CheckedRequest, Genesis, InvalidBlock};

/// Checks the signatures in one chain's blocks, searches its old references for theirs, and reads the accounts that they name.
///
/// It reads fewer accounts as the chain moves on, so take a new one for each batch.
pub struct Prechecker {
    pub(crate) genesis: Arc<Genesis>,
    pub(crate) lottery: Lottery,
    pub(crate) store: SharedStore,
    pub(crate) preload: Box<dyn Fn(Key) + Send + Sync>,
}

/// A block whose ticket and signature are good, with those of its first requests that have been checked.
pub struct Prechecked {
    pub(crate) won: WonBlock,
    pub(crate) requests: Vec<CheckedRequest>,
    pub(crate) keys: Vec<RequestKeys>,
    pub(crate) searched: Searched,
}

impl Prechecker {
    /// It stops at a bad request and leaves that to the chain, so that the verdict is the same as without this step.
    pub fn check(&self, block: Block) -> Result<Prechecked, InvalidBlock> {
        let won = WonBlock::new(block, &self.genesis, &self.lottery)?;
        let requests =
            won.block().body.requests.iter().map_while(|it| it.clone().check(self.lottery.network()).ok());
        let keys = won.block().body.requests.iter().map(RequestKeys::of).collect();
        let searched = Searched::for_block(&*self.store, won.block());
        self.preload_accounts(won.block());
        Ok(Prechecked { requests: requests.collect(), keys, searched, won })
    }

    /// Adding the block then waits for no disk.
    fn preload_accounts(&self, Block { body, .. }: &Block) {
        body.credits.iter().for_each(|credit| (self.preload)(credit.account));
        for request in &body.requests {
            (self.preload)(request.account);
            if let Action::Transfer { to, .. } = request.action {
                (self.preload)(to);
            }
        }
    }
}

impl Prechecked {
    /// The block itself.
    pub fn block(&self) -> &Block {
        self.won.block()
    }
}
