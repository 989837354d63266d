//! Forwards that rob a depositor, or keep the others waiting.

use cosign::coordinator::bid;
use policy::tx::deposit::Deposit;
use policy::tx::forward::{self, ForwardTerms};
use policy::tx::load::Load;
use policy::tx::proposal::Terms;
use policy::tx::spend::Spend;
use policy::view::chains::View;
use policy::view::mempool::MempoolView;
use policy::view::pool::Pool;
use primitives::{FeeRate, Key, Sats};
use vault::SpendPath;

use crate::attack::Attack;
use crate::attempt::Attempt;
use crate::theft::loot;

/// The account that stolen deposits are credited to.
const THIEVES: Key = Key([0x10; 32]);

/// The way to play `attack` now on one of the deposits that wait, if there is one. `nth` differs each time.
pub(crate) fn attempt(
    view: &View,
    mempool: &MempoolView,
    pool: &Pool,
    attack: Attack,
    nth: usize,
) -> Option<Attempt> {
    let (from, mut deposits) = pool.by_set().pop_last()?;
    deposits.retain(|it| attack != Attack::BurnLimit || it.affordable_fee() > it.max_fee);
    let (vault, real) = (view.vault_of(from)?, *deposits.get(nth.checked_rem(deposits.len())?)?);
    let spend_path =
        if nth.is_multiple_of(3) { SpendPath::KeyPath } else { forward::largest_spend_path(vault) };
    let size = forward::size(vault, spend_path, Load::of(view, from, &[real]));
    let charging = |charge: Sats| charge.saturating_sub(forward::charge(view, 1, Sats::ZERO));
    let one_too_many = charging(real.terms().fee_limit(real.amount) + Sats(1));
    let fair = bid::forward_rate(mempool).fee_for(size);
    let (said, fee) = match attack {
        Attack::Overcharge | Attack::RaiseLimit => {
            (Deposit { max_fee: Sats::MAX, ..real }, one_too_many.max(fair))
        }
        Attack::BurnLimit => {
            // A signer's estimate may be higher than ours, and a fee within its band is no theft.
            let beyond_doubt = (fair + FeeRate::from_sat_per_vb(1).fee_for(size)).saturating_mul(2);
            let fee = Some(charging(real.affordable_fee())).filter(|&fee| fee > beyond_doubt)?;
            (Deposit { max_fee: Sats::MAX, ..real }, fee)
        }
        Attack::Misname => (Deposit { account: THIEVES, ..real }, fair),
        // An older set's memo has only an account to forge.
        Attack::ForgeMemo if !view.chain.rules_of_set(from).names_payments() => {
            (Deposit { account: THIEVES, ..real }, fair)
        }
        Attack::WrongCustomer | Attack::ForgeMemo => {
            (Deposit { customer: Some(real.customer.map_or(0, |it| it ^ 1)), ..real }, fair)
        }
        Attack::UnderpayForward => (real, view.genesis.params.replacement_rate.fee_for(size)),
        _ => (real, fair),
    };
    let mut terms = ForwardTerms { from, deposits: vec![said], spend_path, fee, connector: None };
    let mut spend = forward::build(view, &terms).ok()?;
    if matches!(attack, Attack::Overcharge | Attack::BurnLimit | Attack::ForgeMemo | Attack::Redirect) {
        let (connector, mut outputs) = (spend.tx.input.first()?.previous_output, spend.tx.output);
        if attack == Attack::Redirect {
            outputs.first_mut()?.script_pubkey = loot();
        }
        terms.deposits = vec![real];
        spend =
            Spend::forward(vault, spend_path, (connector, books::coins::CONNECTOR), &[real], outputs, size);
    }
    Some(Attempt::new(view, attack, Terms::Forward(terms), spend))
}
