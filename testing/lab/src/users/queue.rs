//! How the clients learn that their withdrawals are saved, and then paid: they read the queue in order, from one
//! node after another.

use std::sync::Arc;
use std::time::Duration;

use api::{MAX_PAGE, PageQuery, RequestStatus, State};
use bitcoin::OutPoint;

use super::clients::Clients;
use crate::observe::history::Entry;
use crate::observe::network::{Endpoint, Network};

const POLL: Duration = Duration::from_millis(50);

pub(crate) async fn follow(network: Arc<Network>, clients: Clients) {
    let (mut saved, mut paid) = (0, 0);
    loop {
        let counts = network.view().latest.as_ref().map(|status| status.withdrawals).unwrap_or_default();
        let read_before = saved + paid;
        if let Some(endpoint) = network.any_node() {
            for status in read(&network, &endpoint, saved..counts.saved, RequestStatus::is_saved).await {
                clients.told_saved(&endpoint, &status);
                saved += 1;
            }
            for RequestStatus { id, withdrawal, .. } in
                read(&network, &endpoint, paid..counts.paid, |status| status.state == State::Paid).await
            {
                if let Some((seq, Some(payment))) =
                    withdrawal.map(|withdrawal| (withdrawal.seq, withdrawal.payment))
                {
                    let output = OutPoint::new(payment.txid, payment.vout);
                    network.history.record(Entry::Paid { node: endpoint.node, id, seq, output });
                }
                paid += 1;
            }
        }
        if saved + paid < read_before + MAX_PAGE as u64 {
            tokio::time::sleep(POLL).await;
        }
    }
}

/// The first of the withdrawals at `seqs`, for as long as this node's answers satisfy `has_arrived`.
async fn read(
    network: &Network,
    endpoint: &Endpoint,
    seqs: std::ops::Range<u64>,
    has_arrived: fn(&RequestStatus) -> bool,
) -> Vec<RequestStatus> {
    if seqs.is_empty() {
        return Vec::new();
    }
    let limit = (seqs.end - seqs.start).min(MAX_PAGE as u64) as usize;
    match endpoint.api.withdrawals(PageQuery { from: Some(seqs.start), limit: Some(limit) }).await {
        Ok(page) => page.items.into_iter().take_while(has_arrived).collect(),
        Err(_) => {
            network.view().avoid(endpoint.node);
            Vec::new()
        }
    }
}
