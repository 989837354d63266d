//! The calls that only the operator's port serves.

use super::connection::{Client, body};
use super::error::{Result, invalid_response};
use crate::{Election, Encoded};

impl Client {
    /// The node's metrics, in Prometheus's text format. Only the operator's port serves them.
    pub async fn metrics(&self) -> Result<String> {
        let call = self.http.get(format!("{}/metrics", self.url)).timeout(self.timeout);
        String::from_utf8(body(self.send(call).await?).await?).map_err(invalid_response)
    }

    /// Has the node's members vote to lower the usual rate of elections. It must be done
    /// [`as_operator`](Self::as_operator), and only once the lost hashrate is known to be gone and not silenced.
    pub async fn vote(&self, vote: crate::CastVote) -> Result<Election> {
        self.json(self.post("operator/vote").json(&vote)).await
    }

    /// Has the node's signers approve this change of device and no other, or none at all. It must be done
    /// [`as_operator`](Self::as_operator).
    pub async fn approve(&self, proposal: Option<&chain::DeviceProposal>) -> Result<crate::Approval> {
        let approval = crate::Approval { proposal: proposal.map(Encoded::of) };
        self.json(self.post("operator/approval").json(&approval)).await
    }

    /// The change of device that the node approves. It must be asked [`as_operator`](Self::as_operator).
    pub async fn approval(&self) -> Result<crate::Approval> {
        self.json(self.get("operator/approval")).await
    }

    /// Where the node stands after Basalt has undone a credit. It must be asked [`as_operator`](Self::as_operator).
    pub async fn recovery(&self) -> Result<crate::Recovery> {
        self.json(self.get("operator/recovery")).await
    }

    /// Lets the node sign again after Basalt has undone a credit. It must be done [`as_operator`](Self::as_operator).
    pub async fn accept_loss(&self, loss: crate::AcceptLoss) -> Result<crate::Recovery> {
        self.json(self.post("operator/recovery").json(&loss)).await
    }

    /// Whom a device waits for after a start. It must be asked [`as_operator`](Self::as_operator).
    pub async fn rejoining(&self) -> Result<crate::Rejoining> {
        self.json(self.get("operator/rejoining")).await
    }

    /// Confirms that a cold device's disk is not old. It must be done [`as_operator`](Self::as_operator).
    pub async fn confirm_disk(&self) -> Result<crate::Rejoining> {
        self.json(self.post("operator/confirm-disk").json(&crate::ConfirmDisk {})).await
    }

    /// Lets a device rejoin without them. It must be done [`as_operator`](Self::as_operator).
    pub async fn vouch(&self, vouch: crate::Vouch) -> Result<crate::Rejoining> {
        self.json(self.post("operator/rejoining").json(&vouch)).await
    }

    /// Whether the signer is paused. It must be asked [`as_operator`](Self::as_operator).
    pub async fn pause(&self) -> Result<crate::Pause> {
        self.json(self.get("operator/pause")).await
    }

    /// Begins, renews or ends the signer's pause. It must be done [`as_operator`](Self::as_operator).
    pub async fn set_pause(&self, paused: bool) -> Result<crate::Pause> {
        self.json(self.post("operator/pause").json(&crate::SetPause { paused })).await
    }

    /// Injects a fault into a node that was started with `testing = true`. It must be done [`as_operator`](Self::as_operator).
    #[cfg(feature = "faults")]
    pub async fn inject(&self, fault: &crate::Fault) -> Result<()> {
        let call = self.http.post(format!("{}/test/fault", self.url)).timeout(self.timeout);
        self.send(call.json(fault)).await.map(drop)
    }
}
