//! The status of a relay that has never heard from its signer.

use api::{ElectionRate, ElectionRates, Status, SyncState, Version};
use chain::{Genesis, Tariff};
use primitives::{Epoch, Millis, SealNumber};

/// It knows only genesis, as does a node with an empty disk and no peer.
pub fn first_status(genesis: &Genesis, version: Version) -> Status {
    let (header, params) = (genesis.header(), &genesis.params);
    let (epoch, usual_rate) = (Epoch::ZERO.next(), params.opening_rate());
    let min_rate = usual_rate.saturating_mul(params.void_below_percent()).div_ceil(100);
    let open = ElectionRate { epoch, blocks: 0, seconds: 0, rate: 0, usual_rate, min_rate, void: false };
    Status {
        network: genesis.name.clone(),
        genesis: genesis.hash(),
        node: String::new(),
        version,
        role: None,
        sync_state: SyncState::CutOff,
        reason: None,
        basalt_problem: None,
        tip: header.id().into(),
        sealed: header.id().into(),
        seal_number: SealNumber::default(),
        leader: 0,
        office: Epoch::ZERO,
        basalt_height: None,
        withdrawals: api::Counts::default(),
        prices: crate::view::prices_at(params, Tariff::after(&header, None)),
        delay: None,
        deposit_delay: None,
        bump: None,
        election_rates: ElectionRates {
            open,
            closed: None,
            elected: Epoch::ZERO,
            hashrate_of_majority: None,
        },
        incoming_device: None,
        incoming_amendment: None,
        fees: None,
        rules: None,
        costly_payouts: Vec::new(),
        joining: None,
        pruned: None,
        alarms: Vec::new(),
        peers: 0,
        independent_peers: 0,
        configured_peers: 0,
        now_ms: Millis::from(std::time::UNIX_EPOCH.elapsed().unwrap_or_default()),
    }
}
