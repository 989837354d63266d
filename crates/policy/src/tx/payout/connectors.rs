//! The connectors that a payout makes for [forwards](crate::tx::forward).
//!
//! A set gets them all with the baton, so its deposits never wait for a later payout. A set that the baton has skipped gets none, since
//! that could end an older set's forwarding. Its deposits go by [joint forwards](crate::tx::joint).

use std::iter;

use bitcoin::TxOut;
use books::coins::{CONNECTOR, FORWARDING_SETS, ORDINARY_CONNECTORS, connectors_of_a_set};
use chain::Rules;
use vault::Vault;

use super::PayoutTerms;
use crate::tx::refusal::{Refusal, require};
use crate::tx::spend::VAULT_OUTPUT_BYTES;
use crate::view::chains::View;

/// What each set lacks of its number: those that the baton goes `from` and `to`, and the older ones that have any.
///
/// The oldest come first. Once a new set's connector has ended an older set's forwarding, one more there would start it again.
pub(super) fn outputs(
    view: &View,
    terms: &PayoutTerms,
    from: &Vault,
    to: &Vault,
) -> Result<Vec<TxOut>, Refusal> {
    let rules = view.books.rules().or_newer(view.chain.rules_at(terms.relies_on.height));
    let mut outputs = Vec::new();
    if let Some(epoch) = terms.connector_for {
        let asked = view.vault_of(epoch).ok_or(Refusal::UnknownEpoch)?;
        // Funds are lost if a set that may be safe to forget can forward again.
        require(!rules.gives_lasting_connectors() && view.forwards(asked), Refusal::NoConnector)?;
        let is_its_first = asked != from && !view.books.at(asked.into()).has_connector();
        if is_its_first || view.books.has_room_for_a_spare(asked.into()) {
            outputs.push(asked.output(CONNECTOR));
        }
    }
    let older = view.books.holdings().filter(|(_, it)| it.has_connector()).map(|(address, _)| address);
    let mut sets = Vec::from_iter(older.chain([from.into(), to.into()]));
    sets.sort_by_key(|&address| view.books.place(address));
    sets.dedup();
    for address in sets {
        let lacking = number(view, rules).saturating_sub(view.books.at(address).connectors.len());
        let connector = TxOut { value: CONNECTOR.into(), script_pubkey: address.script_pubkey() };
        outputs.extend(iter::repeat_n(connector, lacking));
    }
    Ok(outputs)
}

/// How many a set gets. Those for bursts are left out where Basalt's transactions are so small that the payout which fills up every set
/// would be half connectors. It might then never fit, and a handover would have too few fee outputs to sweep them.
fn number(view: &View, rules: Rules) -> usize {
    let all = connectors_of_a_set(rules);
    let for_every_set = ((FORWARDING_SETS + 1) * all) as u64 * VAULT_OUTPUT_BYTES;
    if 2 * for_every_set <= view.genesis.params.max_tx_size.0 { all } else { all.min(ORDINARY_CONNECTORS) }
}
