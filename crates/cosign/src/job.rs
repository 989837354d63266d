//! Signature work, packed up so that a driver can do it on other threads.

use std::sync::Arc;

use bitcoin::Txid;
use vault::{Digest, Key, SecretKey};

use crate::message::Share;
use crate::spend::Spend;

/// This many signatures take about as long as waking another thread.
const QUICK_SIGNATURES: usize = 4;

/// Pure CPU work. Run it anywhere, and hand the result back as an event.
#[derive(Debug)]
pub struct Job {
    pub(crate) urgent: bool,
    pub(crate) task: Task,
}

#[derive(Debug)]
pub(crate) enum Task {
    Sign { coordinator: Key, spend: Spend, keys: Vec<SecretKey> },
    Verify { txid: Txid, signer: Key, sighashes: Arc<[Digest]>, share: Arc<Share> },
}

/// The result of a [`Job`].
#[derive(Debug)]
pub struct Done(pub(crate) Outcome);

#[derive(Debug)]
pub(crate) enum Outcome {
    Signed { coordinator: Key, txid: Txid, shares: Vec<(Key, Share)> },
    Verified { txid: Txid, signer: Key, share: Arc<Share>, valid: bool },
}

impl Job {
    /// Whether a withdrawal is waiting on it. Such a job should not queue behind the others.
    pub fn is_urgent(&self) -> bool {
        self.urgent
    }

    /// Whether it is so small that the driver had best do it on the spot.
    pub fn is_quick(&self) -> bool {
        let signatures = match &self.task {
            Task::Sign { spend, keys, .. } => spend.tx.input.len() * keys.len(),
            Task::Verify { sighashes, .. } => sighashes.len(),
        };
        signatures <= QUICK_SIGNATURES
    }

    /// Does the work.
    pub fn run(self) -> Done {
        Done(match self.task {
            Task::Sign { coordinator, spend, keys } => {
                let sighashes = spend.sighashes();
                let share =
                    |key: &SecretKey| Share(sighashes.iter().map(|sighash| key.sign(sighash)).collect());
                let shares = keys.iter().map(|key| (key.key(), share(key))).collect();
                Outcome::Signed { coordinator, txid: spend.txid, shares }
            }
            Task::Verify { txid, signer, sighashes, share } => {
                let valid =
                    share.0.len() == sighashes.len() && signer.verify_all(sighashes.iter().zip(&share.0));
                Outcome::Verified { txid, signer, share, valid }
            }
        })
    }
}
