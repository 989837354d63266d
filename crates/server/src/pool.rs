//! A pool's standing, as the API shows it.

use api::{Pool, PoolKey, PoolSignatures};
use replica::{Delivery, Hindrance, Replica};

pub(crate) fn of(replica: &Replica) -> Option<Pool> {
    let (pool, signers) = (replica.signers().pool()?, replica.signers());
    let key = |it: replica::PoolKey| PoolKey {
        key: it.key,
        weight: it.weight,
        rank: it.rank,
        eligible: it.bar.is_none(),
        reason: it.bar.map(|bar| bar.to_string()),
    };
    let signatures = |it: Delivery| PoolSignatures {
        arrive: it.arrives(),
        reason: (!it.arrives()).then(|| why_not(it).into()),
        devices: it.devices,
        devices_needed: it.devices_needed,
        can_vouch: !signers.is_in_doubt(),
        runs_twice: signers.runs_twice(),
    };
    Some(Pool {
        epoch: pool.epoch,
        seats: replica.chain().genesis().params.committee_size,
        last_seat_weight: pool.last_seat,
        keys: pool.keys.into_iter().map(key).collect(),
        signatures: pool.delivery.map(signatures),
    })
}

fn why_not(delivery: Delivery) -> &'static str {
    match delivery.hindrance {
        Some(Hindrance::Paused) => "its operator has paused this signer",
        Some(Hindrance::NoBasalt) => "this signer's Basalt server is down or behind",
        Some(Hindrance::Halted) => "an alarm has halted this signer",
        _ if delivery.devices < delivery.devices_needed => {
            "too few devices answer this signer; check `p2p.federation` and the firewall"
        }
        Some(Hindrance::NotVoting) => {
            "this signer has attested none of the last blocks before they were sealed"
        }
        _ => "this signer is catching up, or hears too few peers",
    }
}
