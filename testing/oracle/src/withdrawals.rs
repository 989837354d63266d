//! Matching the withdrawals that clients asked for with those that Larkspur recorded.

use std::collections::HashMap;

use api::RequestKind;
use bitcoin::TxOut;
use primitives::{BasaltHeight, Height, RequestId, Sats, Seq};

use crate::Records;

/// What the chains say of one withdrawal.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Withdrawal {
    /// Its key in [`Records::orders`].
    pub event: usize,
    /// What it asks Basalt to pay.
    pub output: TxOut,
    /// What its account paid on top, once it is recorded.
    pub fee: Option<Sats>,
    /// Its place in the final chain's order, and the block that records it.
    pub recorded: Option<(Seq, Height)>,
    /// Whether that block reached depth 12.
    pub is_deep: bool,
    /// The block that pays it.
    pub mined: Option<BasaltHeight>,
}

/// Returns every withdrawal that was ordered, and the final chain's queue as places among them. One that is recorded a second
/// time counts as nobody's.
pub(crate) fn read_queue(records: &Records) -> (Vec<Withdrawal>, Vec<Option<usize>>) {
    let unrecorded = |(&event, output): (&usize, &TxOut)| Withdrawal {
        event,
        output: output.clone(),
        fee: None,
        recorded: None,
        is_deep: false,
        mined: None,
    };
    let mut withdrawals: Vec<_> = records.orders.iter().map(unrecorded).collect();
    let id_of = |(place, event)| Some((records.submitted.get(event)?.id, place));
    let mut places: HashMap<RequestId, usize> = records.orders.keys().enumerate().filter_map(id_of).collect();
    let mut queue = Vec::new();
    for block in &records.larkspur {
        for request in block.requests.iter().filter(|request| request.kind == RequestKind::Withdraw) {
            let place = places.remove(&request.id);
            if let Some(withdrawal) = place.and_then(|place| withdrawals.get_mut(place)) {
                withdrawal.recorded = Some((Seq(queue.len() as u64), block.height));
                withdrawal.is_deep = records.depth12.contains_key(&block.height);
            }
            queue.push(place);
        }
    }
    (withdrawals, queue)
}
