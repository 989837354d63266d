//! A benchmark of how many users one node serves, and of what they cost the network. It checks every answer.
//!
//! Each [`Part`] starts a network of its own, so that none inherits another's mempool or peak memory. The clients use only
//! what the first release has documented, unless they can do without, so they can measure any build. Only the parts about an exchange need a
//! newer one.

mod answers;
mod burst;
mod connection;
mod costs;
mod customers;
mod flood;
mod inflow;
mod reads;
mod seals;
mod stage;
mod streams;
mod submissions;
mod trial;
mod users;

use stage::Stage;
pub use trial::{Figures, Part, Trial};

/// Measures one part. It fails if any answer was wrong.
pub async fn measure(part: Part, trial: &Trial) -> anyhow::Result<Figures> {
    let mut stage = Stage::start(part, trial).await?;
    match part {
        Part::Reads => reads::measure(&mut stage).await,
        Part::Streams => streams::measure(&mut stage).await,
        Part::Submissions => submissions::measure(&mut stage, None).await,
        Part::Batches => submissions::measure(&mut stage, Some(api::MAX_PAGE)).await,
        Part::Payroll => submissions::measure_payroll(&mut stage).await,
        Part::Seals => seals::measure(&mut stage).await,
        Part::Customers => customers::measure(&mut stage).await,
        Part::Burst => burst::measure(&mut stage).await,
        Part::Inflow => inflow::measure(&mut stage).await,
        Part::Network => costs::measure(&mut stage).await,
    }?;
    stage.end()
}
