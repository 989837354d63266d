//! Nodes tell of a payment only what its depositor did, and once one calls its sighting sealed, none denies it. All have one feed.

use std::collections::BTreeSet;

use deposits::status::feed::FeedPlace;

use super::Violation;
use crate::{Cluster, Users};

pub(super) fn check(cluster: &Cluster, users: &Users) -> Result<(), Violation> {
    let hosts = cluster.honest_hosts().filter_map(|host| Some((host, cluster.replica(host)?)));
    // One that has started from a snapshot cannot tell what the blocks that it lacks have sighted.
    let hosts = hosts.filter(|(_, it)| it.chain().first_height().0 == 0);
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
        let is_kept = |it: &deposits::status::deposits::DepositStatus| {
            matches!(it.state, deposits::status::deposits::DepositState::Kept { .. })
        };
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

/// Each node's feed is a beginning of the longest, and names each payment's true customer at most once.
pub(super) fn check_feeds(cluster: &Cluster, users: &Users) -> Result<(), Violation> {
    let payments = &users.depositors.payments;
    for account in BTreeSet::from_iter(payments.iter().map(|it| it.deposit.account)) {
        let mut longest = Vec::new();
        for (host, replica) in cluster.honest_hosts().filter_map(|host| Some((host, cluster.replica(host)?)))
        {
            let (custody, chain) = (replica.custody(), replica.chain());
            if chain.first_height().0 > 0
                || !custody.basalt().backs_credits(chain)
                || custody.deposits().lacks_one_of(account)
            {
                continue;
            }
            let mut named = BTreeSet::new();
            let feed = custody.deposits().feed(chain, account, FeedPlace::default(), usize::MAX).items;
            for (place, item) in feed.into_iter().enumerate() {
                longest.extend((place == longest.len()).then_some(item));
                let truth = payments.iter().map(|it| it.deposit).find(|it| it.outpoint == item.outpoint);
                let is_true =
                    truth.is_none_or(|it| (it.customer, Some(it.amount)) == (item.customer, item.paid));
                if item != longest[place] || (item.is_attributed && !(is_true && named.insert(item.outpoint)))
                {
                    return Err(Violation::WrongFeed(host, item.outpoint));
                }
            }
        }
    }
    Ok(())
}
