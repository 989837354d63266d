//! Derives a vault's address without starving the signing threads of CPU time.

#[cfg(feature = "faults")]
mod shared;

use std::thread;
use std::time::Instant;

use vault::{SignerSet, Vault};

use crate::Config;
use crate::timeouts;

/// A derivation gives up this many slices, and then one for every [`STEPS_PER_SLICE`] steps. Beside threads that always take a whole
/// slice, it would otherwise be several times slower.
const FREE_SLICES: u32 = 8;
const STEPS_PER_SLICE: u32 = 16;

/// Obtains a signer set's address. Outside tests it always derives the address itself.
#[derive(Clone)]
pub(crate) struct Deriver {
    #[cfg(feature = "faults")]
    faults: std::sync::Arc<crate::config::Faults>,
}

impl Deriver {
    #[cfg_attr(not(feature = "faults"), expect(unused_variables))]
    pub(crate) fn new(config: &Config) -> Self {
        Self {
            #[cfg(feature = "faults")]
            faults: config.faults.clone().into(),
        }
    }

    #[cfg(not(feature = "faults"))]
    #[expect(clippy::unused_self)]
    pub(crate) fn derive(&self, signers: &SignerSet, _: policy::priority::Priority) -> Vault {
        derive(signers, &mut || {})
    }

    #[cfg(feature = "faults")]
    pub(crate) fn derive(&self, signers: &SignerSet, priority: policy::priority::Priority) -> Vault {
        if let Some(seconds) =
            self.faults.derive_seconds.filter(|_| signers.epoch() > primitives::Epoch::ZERO)
        {
            thread::sleep(std::time::Duration::from_secs(seconds));
        }
        let dir = self.faults.share_derivations_in.as_deref();
        dir.and_then(|dir| shared::fetch(dir, signers, priority))
            .unwrap_or_else(|| derive(signers, &mut || {}))
    }
}

/// When every core is busy, a thread that wakes up waits for the rest of another's time slice, and a payout needs some twenty wake-ups in
/// a row. So this offers the processor to others between steps.
fn derive(signers: &SignerSet, on_step: &mut dyn FnMut()) -> Vault {
    let (mut steps, mut slices_lost) = (0, 0);
    Vault::in_steps(signers.clone(), &mut || {
        on_step();
        steps += 1;
        if slices_lost < FREE_SLICES + steps / STEPS_PER_SLICE {
            let offered = Instant::now();
            thread::yield_now();
            slices_lost += u32::from(offered.elapsed() > timeouts::WHOLE_TIME_SLICE);
        }
    })
}
