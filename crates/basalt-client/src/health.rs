//! What is wrong with a Basalt server now. Each trouble is logged when it begins and when it ends, and not at every retry.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};

use tracing::{info, warn};

/// Something that a node needs from its server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    /// Its chain.
    Blocks,
    /// The vault's transactions in its mempool.
    Mempool,
    /// Its estimate of the market fee rate.
    Estimate,
    /// Settings that suit the vault.
    Settings,
    /// The sweeps and forwards in its mempool.
    Sweeps,
    /// Mempool entries that can be read.
    Entries,
    /// Which deposits are unspent.
    Lookups,
    /// What a client's question needs.
    Questions,
    /// A block of its best chain that was read before.
    OldBlocks,
    /// A block that a late handover will need, while the server still has it.
    Copies,
    /// The witnesses of such a block, and what they spend.
    Witnesses,
    /// A block that a reorg has undone.
    StaleBlocks,
    /// The blocks in which a peer says that a payout was buried.
    Burials,
    /// A verdict on a signed transaction.
    Broadcasts,
    /// Being fit to be chosen, if it is one of several.
    Standby,
}

impl Need {
    /// What to say when it goes unmet, and when it is met again.
    pub(super) fn words(self) -> (&'static str, &'static str) {
        match self {
            Self::Blocks => ("lost sight of Basalt; will keep trying", "Basalt answers again"),
            Self::Mempool => ("cannot read Basalt's mempool", "Basalt's mempool can be read again"),
            Self::Estimate => {
                ("no payout is signed here without a fee estimate", "Basalt has a fee estimate again")
            }
            Self::Settings => {
                ("the Basalt server's settings must be changed", "the Basalt server's settings are right now")
            }
            Self::Sweeps => ("cannot find the sweeps in Basalt's mempool", "sweeps can be found again"),
            Self::Entries => {
                ("cannot read the fee of a sweep in Basalt's mempool", "the sweeps' fees can be read again")
            }
            Self::Lookups => ("cannot look up deposits", "deposits can be looked up again"),
            Self::Questions => {
                ("cannot look up what clients ask for", "what clients ask for can be looked up again")
            }
            Self::OldBlocks => ("cannot read an old Basalt block", "old Basalt blocks can be read again"),
            Self::Copies => (
                "cannot copy a Basalt block that a late handover may need",
                "Basalt's blocks can be copied again",
            ),
            Self::Witnesses => ("cannot read a Basalt block's witnesses", "witnesses can be read again"),
            Self::StaleBlocks => {
                ("cannot read a stale Basalt block", "stale Basalt blocks can be read again")
            }
            Self::Burials => ("cannot check that a payout was buried", "burials can be checked again"),
            Self::Broadcasts => ("cannot broadcast transactions", "transactions can be broadcast again"),
            Self::Standby => {
                ("one of the Basalt servers cannot be used", "that Basalt server can be used again")
            }
        }
    }
}

pub(super) struct Health {
    server: String,
    troubles: Mutex<BTreeMap<Need, String>>,
}

impl Health {
    pub(super) fn of(server: String) -> Self {
        Self { server, troubles: Mutex::default() }
    }

    pub(super) fn trouble(&self, need: Need) -> Option<String> {
        self.troubles().get(&need).cloned()
    }

    pub(super) fn note(&self, need: Need, trouble: Option<impl ToString>) {
        let (begins, ends) = need.words();
        let Some(error) = trouble.map(|it| it.to_string()) else {
            self.troubles().remove(&need).inspect(|_| info!(server = self.server, "{ends}"));
            return;
        };
        // A server that is syncing gives a new height each time.
        let words = |text: &str| text.replace(char::is_numeric, "");
        if self.troubles().insert(need, error.clone()).is_none_or(|last| words(&last) != words(&error)) {
            warn!(server = self.server, %error, "{begins}");
        }
    }

    fn troubles(&self) -> MutexGuard<'_, BTreeMap<Need, String>> {
        self.troubles.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
