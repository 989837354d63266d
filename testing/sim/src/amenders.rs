//! Operators who amend the fee settings again and again, or who upgrade one by one and amend the rules.

use chain::{Amended, Amendment, FeeSettings, Rules};
use primitives::{FeeRate, Height, Sats};

use rand::Rng;

use crate::{Cluster, HostId};

/// The cap in sat/vB, the daily limit and the reserve's target. Each leaves room for the calm's work.
const SETTINGS: [(u64, u64, u64); 3] =
    [(1_000, 500_000_000, 2_000_000_000), (3_000, 50_000_000, 3_000_000_000), (2_000, 120_000_001, 0)];

/// What the operators amend.
#[derive(Clone, Copy)]
pub(crate) enum Amends {
    Fees,
    Rules,
}

/// The operator of `host` approves the amendment that is next on its chain.
pub(crate) fn amend_fees(cluster: &mut Cluster, host: HostId) {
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

/// The operator of `host` may upgrade it, and approves the newest rules once it has. Some are slow enough to be left behind.
pub(crate) fn amend_rules(cluster: &mut Cluster, host: HostId, rng: &mut impl Rng) {
    let patience = if host.0 % 5 == 3 { 100 } else { 10 };
    if !cluster.is_upgraded(host) && rng.random_ratio(1, patience) {
        cluster.upgrade(host);
    }
    if cluster.replica(host).is_some_and(|it| it.signers().approved_amendment().is_none()) {
        let (devices, change) =
            (cluster.topology().federation.threshold as u8, Amended::Rules(Rules::NEWEST.version()));
        let amendment =
            Amendment { number: 1, last_height: Height::MAX, devices, weight_percent: 50, change };
        cluster.call(host, |replica, _| replica.operator().approve_amendment(Some(amendment)));
    }
}
