//! The fault controls. The route exists only on a node with `testing = true`.

use api::{ErrorCode, Fault};
use axum::Json;
use axum::extract::State;
use p2p::Cut;

use crate::error::{HttpError, Result};
use crate::{App, SeparateSigner};

pub(super) async fn inject(State(app): State<App>, Json(fault): Json<Fault>) -> Result<()> {
    let controls =
        app.node.controls().ok_or_else(|| HttpError::new(ErrorCode::NoSuchRoute, "this is no test node"))?;
    // It comes first, since the node may start over the moment that the fault takes effect.
    app.node.injected.add(fault.clone());
    match fault {
        Fault::Partition { blocked } => controls.cut_off(cut(&blocked, false)?).await?,
        Fault::SilentCut { blocked } => controls.cut_off(cut(&blocked, true)?).await?,
        Fault::Steer { rig, hashrate, target } => {
            if !controls.steer(rig, hashrate, target).await? {
                return Err(HttpError::new(ErrorCode::NotFound, format!("this node does not run rig {rig}")));
            }
        }
        Fault::SkewClock { millis } => controls.set_clock_offset(millis).await?,
        Fault::Compromise => controls.compromise().await?,
        Fault::Withhold => controls.withhold().await?,
    }
    Ok(())
}

/// A relay has only the network. The other faults are its signer's.
pub(crate) async fn inject_at_relay(signer: &dyn SeparateSigner, fault: Fault) -> Result<()> {
    let cut = match fault {
        Fault::Partition { blocked } => cut(&blocked, false)?,
        Fault::SilentCut { blocked } => cut(&blocked, true)?,
        Fault::SkewClock { .. } => return Ok(()),
        _ => return Err(crate::socket::referral()),
    };
    signer.cut_off(cut).await;
    Ok(())
}

fn cut(blocked: &[String], is_silent: bool) -> Result<Cut> {
    let peers = blocked.iter().map(|peer| peer.parse()).collect::<std::result::Result<_, _>>();
    Ok(Cut { peers: peers.map_err(|why| HttpError::new(ErrorCode::Malformed, why))?, is_silent })
}
