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
    /// Being fit to be chosen, if it is one of several.
    Standby,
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
        let (begins, ends) = match need {
            Need::Blocks => ("lost sight of Basalt; will keep trying", "Basalt answers again"),
            Need::Mempool => ("cannot read Basalt's mempool", "Basalt's mempool can be read again"),
            Need::Estimate => {
                ("no payout is signed here without a fee estimate", "Basalt has a fee estimate again")
            }
            Need::Standby => {
                ("one of the Basalt servers cannot be used", "that Basalt server can be used again")
            }
            Need::Settings => {
                ("the Basalt server's settings must be changed", "the Basalt server's settings are right now")
            }
        };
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
