//! The calls about amendments.

use super::connection::Client;
use super::error::Result;
use crate::{Amendment, AmendmentApproval, Amendments};

impl Client {
    /// The settings in force, and every amendment.
    pub async fn amendments(&self) -> Result<Amendments> {
        self.json(self.get("amendments")).await
    }

    /// Has the node's signers approve this amendment and no other, or none at all. It must be done [`as_operator`](Self::as_operator).
    pub async fn approve_amendment(&self, amendment: Option<Amendment>) -> Result<AmendmentApproval> {
        self.json(self.post("operator/amendment").json(&AmendmentApproval { amendment })).await
    }

    /// The amendment that the node approves.
    pub async fn approved_amendment(&self) -> Result<AmendmentApproval> {
        self.json(self.get("operator/amendment")).await
    }
}
