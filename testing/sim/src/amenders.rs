//! Operators who approve one amendment of the fee settings after another, as fast as the rules allow.

use chain::{Amended, Amendment, FeeSettings};
use primitives::{FeeRate, Height, Sats};

use crate::{Cluster, HostId};

/// The cap in sat/vB, the daily limit and the reserve's target. Each leaves room for the calm's work.
const SETTINGS: [(u64, u64, u64); 3] =
    [(1_000, 500_000_000, 2_000_000_000), (3_000, 50_000_000, 3_000_000_000), (2_000, 120_000_001, 0)];

/// The operator of `host` approves the amendment that is next on its chain.
pub(crate) fn attend(cluster: &mut Cluster, host: HostId) {
    let Some(replica) = cluster.replica(host).filter(|it| it.signers().approved_amendment().is_none()) else {
        return;
    };
    let number = replica.chain().next_amendment();
    let (cap, limit, target) = SETTINGS[number as usize % SETTINGS.len()];
    let fees = FeeSettings {
        fee_cap: FeeRate::from_sat_per_vb(cap),
        daily_fee_limit: Sats(limit),
        reserve_target: Sats(target),
    };
    let devices = cluster.topology().federation.threshold as u8;
    let amendment = Amendment {
        number,
        last_height: Height::MAX,
        devices,
        weight_percent: 50,
        change: Amended::Fees(fees),
    };
    cluster.call(host, |replica, _| replica.operator().approve_amendment(Some(amendment)));
}
