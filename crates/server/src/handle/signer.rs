//! How the server hears from the replica with the keys, which may be in another process.

use std::sync::Arc;

use futures::future::BoxFuture;
use primitives::Now;
use replica::{Needs, Replica};

use crate::bulletin::{Bulletin, DepositRecords};
use crate::handle::{Handle, Stopped};
use crate::view::Unchecked;
use crate::{Question, Reply};

/// A node's link to the process that holds its keys, and whose peers it borrows.
pub trait SeparateSigner: Send + Sync {
    /// What the signer has lately said of itself, unless it is down or hung.
    fn bulletin(&self) -> Option<Arc<Bulletin>>;

    /// The last that it has said, however long ago.
    fn last_bulletin(&self) -> Option<Arc<Bulletin>>;

    /// Its answer, unless it is down or hung.
    fn ask(&self, question: Question) -> BoxFuture<'_, Option<Reply>>;

    /// What has crossed the peer-to-peer network since the signer was linked.
    fn traffic(&self) -> p2p::Traffic;

    /// Sets a partition, which holds for later links too.
    #[cfg(feature = "faults")]
    fn cut_off(&self, cut: p2p::Cut) -> BoxFuture<'_, ()>;
}

impl Bulletin {
    /// Reads it from the replica with the keys.
    pub fn of(replica: &Replica, now: Now, node: &Handle) -> Self {
        let (view, absence) = (Unchecked::new(replica, now), replica.signers().absence());
        Self {
            status: view.status(node),
            refusal: replica
                .standing(now)
                .check(Needs::LARKSPUR.without_a_roll_call())
                .err()
                .map(|it| it.to_string()),
            signers: view.signers(),
            needs_operator: absence.as_ref().is_some_and(|it| it.needs_operator),
            absence: absence.map(|it| format!("this node {it}")),
            key_operations: replica
                .signers()
                .key_operations()
                .iter()
                .map(|(it, &count)| (it.to_string(), count))
                .collect(),
            key_operation_time: replica.signers().key_operation_time(),
            rules_readiness: crate::view::amendments::readiness(replica),
            deposits: Some(DepositRecords {
                unsealed: replica.custody().deposits().unsealed(),
                has_own_addresses: replica.custody().deposits().has_own_addresses(),
            }),
        }
    }
}

impl Handle {
    /// How many watches and sightings a wipe could lose, in this node's store and in its signer's. `None` while the signer is silent.
    pub(crate) async fn unsealed_records(&self) -> Result<Option<usize>, Stopped> {
        let own = self.call(|replica, _| replica.custody().deposits().unsealed()).await?;
        let Some(gateway) = &self.gateway else { return Ok(Some(own)) };
        Ok(gateway.bulletin().and_then(|it| it.deposits).map(|it| it.unsealed.saturating_add(own)))
    }

    /// Whether a separate signer may watch deposit addresses that this node's own replica lacks.
    pub(crate) fn signer_may_have_own_addresses(&self) -> bool {
        let Some(gateway) = &self.gateway else { return false };
        gateway.bulletin().and_then(|it| it.deposits).is_none_or(|it| it.has_own_addresses)
    }

    /// What the replica with the keys says of itself. `None` if that is a separate signer's, which is silent.
    pub(crate) async fn bulletin(&self) -> Result<Option<Arc<Bulletin>>, Stopped> {
        match (&self.gateway, self.clone()) {
            (Some(gateway), _) => Ok(gateway.bulletin()),
            (None, node) => {
                self.call(move |replica, now| Some(Bulletin::of(replica, now, &node).into())).await
            }
        }
    }
}
