//! Reading a [`Bulletin`] from the replica with the keys.

use std::sync::Arc;

use primitives::Now;
use replica::Replica;

use super::view::View;
use crate::bulletin::Bulletin;
use crate::handle::{Handle, Stopped};

impl Bulletin {
    pub(crate) fn of(replica: &Replica, now: Now, node: &Handle) -> Self {
        let (view, absence) = (View::new(replica, now), replica.signers().absence());
        Self {
            status: view.status_of(node),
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
        }
    }
}

impl Handle {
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
