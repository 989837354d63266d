//! The fault controls. The route exists only on a node with `testing = true`.

use api::{ErrorCode, Fault};
use axum::Json;
use axum::extract::State;

use crate::http::App;
use crate::http::error::{HttpError, Result};

pub(super) async fn inject(State(app): State<App>, Json(fault): Json<Fault>) -> Result<()> {
    let controls =
        app.node.controls().ok_or_else(|| HttpError::new(ErrorCode::NoSuchRoute, "this is no test node"))?;
    match fault {
        Fault::Partition { blocked } => {
            let peers = blocked.iter().map(|peer| peer.parse()).collect::<std::result::Result<_, _>>();
            controls.cut_off(peers.map_err(|why| HttpError::new(ErrorCode::Malformed, why))?).await?;
        }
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
