//! Nodes tell of a payment only what its depositor did, and once one calls its sighting sealed, none denies it.

use super::Violation;
use crate::{Cluster, Users};

pub(super) fn check(cluster: &Cluster, users: &Users) -> Result<(), Violation> {
    let hosts = cluster.honest_hosts().filter_map(|host| Some((host, cluster.replica(host)?)));
    let hosts =
        Vec::from_iter(hosts.filter(|(_, it)| it.custody().basalt().block() == Some(cluster.ledger().tip())));
    for payment in &users.depositors.payments {
        let (deposit, outpoint) = (payment.deposit, payment.deposit.outpoint);
        let Some(mined) = cluster.ledger().locate(&outpoint.txid) else { continue };
        let told = Vec::from_iter(
            hosts
                .iter()
                .map(|(_, it)| it.custody().deposits().of_output(it.chain(), outpoint, deposit.account)),
        );
        // A saved deposit whose block a deep reorg has undone may keep its old height.
        let is_kept = |it: &cosign::DepositStatus| matches!(it.state, cosign::DepositState::Kept { .. });
        let sealed = told.iter().flatten().filter(|it| !is_kept(it)).filter_map(|it| it.sighted_in).min();
        let Some(sealed) = sealed else { continue };
        for ((host, replica), told) in hosts.iter().zip(told) {
            let answers =
                replica.chain().sealed().height >= sealed && replica.may_list_outputs(outpoint.txid);
            let told = told.and_then(|it| {
                Some((it.sighted_in?, it.mined_at?.0, it.announcement?.epoch, it.announcement?.deposit))
            });
            if answers && told != Some((sealed, mined.height, payment.vault.epoch(), deposit)) {
                return Err(Violation::DeniedPayment(*host, outpoint));
            }
        }
    }
    Ok(())
}
