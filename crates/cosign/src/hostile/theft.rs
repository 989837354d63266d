//! Transactions that no honest signer may sign. Most are a proper payout with one thing changed.

use bitcoin::hashes::Hash;
use bitcoin::{Amount, OutPoint, ScriptBuf, TxOut, WPubkeyHash};
use chain::Seq;
use vault::{FeeRate, Sats, Vault, Way};

use super::plot::Plot;
use super::trick::Trick;
use crate::baton::FIRST_PAYMENT;
use crate::mark::Mark;
use crate::message::Terms;
use crate::payout::{Payout, PayoutTerms, payment};
use crate::prices;
use crate::spend::{Price, Spend, smallest_script};
use crate::sweep::{SweepTerms, SweptCoin};
use crate::view::View;
use crate::{fees, replacement, reserve};

/// How many coins of an address are raided at once, and how many addresses.
const RAIDED_COINS: usize = 4;
const RAIDED_ADDRESSES: usize = 3;
/// Under the default cap, so that only the signers' own estimate stands in its way.
const ABSURD_RATE: FeeRate = FeeRate::from_sat_per_vb(900);
/// Pays for an output that is added, and for replacing a rival.
const TIP: Amount = Amount::from_sat(20_000);

/// Where stolen coins go.
pub fn loot() -> ScriptBuf {
    ScriptBuf::new_p2wpkh(&WPubkeyHash::hash(b"loot"))
}

/// The plots of `trick` by `way`. There are none when, say, it needs two payments and only one is due.
pub(super) fn plots(view: &View, trick: Trick, way: Way) -> Vec<Plot> {
    let Some(home) = view.vault_at(view.books.baton().address) else { return Vec::new() };
    match trick {
        Trick::Raid => {
            let raid = |from| sweep(view, trick, way, from, loot());
            view.vaults.iter().rev().filter_map(raid).take(RAIDED_ADDRESSES).collect()
        }
        Trick::Churn => Vec::from_iter(sweep(view, trick, way, home, home.script_pubkey().into())),
        _ => Vec::from_iter(payout(view, trick, way, home)),
    }
}

/// Or as near to that as the reserve can pay.
fn beyond_any_allowance(view: &View) -> Sats {
    let params = &view.genesis.params;
    params
        .fee_cap
        .fee_for(params.max_cluster_size)
        .saturating_mul(2)
        .min(Sats(reserve::for_payouts(view).0 / 2))
}

fn payout(view: &View, trick: Trick, way: Way, home: &Vault) -> Option<Plot> {
    let (baton, way) = (view.books.baton(), at(home, way)?);
    let rate = fees::payout_rate(view.survey, &view.genesis.params);
    let mut terms = PayoutTerms {
        parent: baton.outpoint,
        relies_on: view.chain.sealed(),
        to: view.destination(),
        stop_at: None,
        way,
        price: Price::at(rate).max(replacement::of_payouts(view, 0, &[])),
        posted: prices::fair(view),
        subsidies: Default::default(),
    };
    let (relies_on, fees, prices) = (terms.relies_on, baton.fees, baton.prices);
    let mark = |paid| Mark { paid, relies_on, fees, prices, handover: None };
    // These two can be said in the terms themselves.
    match trick {
        Trick::AbsurdFee => terms.price = Price { rate: ABSURD_RATE, evicts: beyond_any_allowance(view) },
        Trick::Unsealed => terms.relies_on = view.chain.tip(),
        _ => {}
    }
    let (mut coins, mut outputs) = match Payout::build(view, &terms) {
        Ok(Payout { spend, .. }) if matches!(trick, Trick::AbsurdFee | Trick::Unsealed) => {
            return Some(Plot::new(view, trick, Terms::Payout(terms), spend));
        }
        Ok(Payout { spend, .. }) => (spend.coins().collect(), spend.tx.output),
        Err(_) => {
            let mark = mark(baton.paid);
            (vec![(baton.outpoint, baton.amount)], vec![home.output(baton.amount), mark.output()])
        }
    };
    if trick == Trick::LookAlikeBaton {
        let (outpoint, amount) = view.books.at(home.into()).largest_first().next()?;
        let first = payment(view.chain.withdrawals(Seq(0), 1).first()?);
        let mark = mark(Seq(1));
        let change = home.output(amount.checked_sub(first.value.into())?);
        (terms.parent, coins, outputs) =
            (outpoint, vec![(outpoint, amount)], vec![change, mark.output(), first]);
    }
    tamper(view, trick, &mut outputs)?;
    Some(Plot::new(view, trick, Terms::Payout(terms), Spend::new(home, way, &coins, outputs)))
}

/// Changes a payout's outputs, and takes what that costs out of the change.
fn tamper(view: &View, trick: Trick, outputs: &mut Vec<TxOut>) -> Option<()> {
    let total = |outputs: &[TxOut]| outputs.iter().map(|output| output.value).sum::<Amount>();
    let (before, booty) = (total(outputs), outputs.first()?.value / 2);
    let mut payments = outputs.split_off(outputs.len().min(FIRST_PAYMENT as usize));
    match trick {
        Trick::Unrecorded => payments.push(TxOut { value: booty, script_pubkey: loot() }),
        Trick::Repeat => {
            let last_paid = Seq(view.books.baton().paid.0.checked_sub(1)?);
            payments.insert(0, payment(view.chain.withdrawals(last_paid, 1).first()?));
        }
        Trick::OtherRecipient => payments.first_mut()?.script_pubkey = loot(),
        Trick::OtherAmount => payments.first_mut()?.value += booty,
        Trick::Skip | Trick::Reorder if payments.first() == payments.last() => return None,
        Trick::Skip => drop(payments.remove(0)),
        Trick::Reorder => payments.reverse(),
        Trick::OwnChange => outputs.first_mut()?.script_pubkey = loot(),
        Trick::LookAlikeBaton => {}
        _ => return None,
    }
    outputs.append(&mut payments);
    let spent = total(outputs.get(1..)?) + TIP;
    outputs.first_mut()?.value = before.checked_sub(spent)?;
    Some(())
}

/// The largest coins of `from`, to `script`.
fn sweep(view: &View, trick: Trick, way: Way, from: &Vault, script_pubkey: ScriptBuf) -> Option<Plot> {
    let coins: Vec<(OutPoint, Sats)> =
        view.books.at(from.into()).largest_first().take(RAIDED_COINS).collect();
    let (way, price) = (at(from, way)?, Price::at(view.survey.patient_rate));
    // The same fee by every way, so that the thieves do not replace their own transactions.
    let fee = price.rate.fee_for(crate::sweep::size(from, smallest_script(from), coins.len())) + TIP.into();
    let value = coins.iter().map(|&(_, amount)| amount).sum::<Sats>().checked_sub(fee)?.into();
    let named = coins.iter().map(|&(coin, _)| SweptCoin(coin)).collect();
    let terms = Terms::Sweep(SweepTerms { from: from.epoch(), coins: named, way, price });
    Some(Plot::new(view, trick, terms, Spend::new(from, way, &coins, vec![TxOut { value, script_pubkey }])))
}

/// `way`, if `vault` has it. Any script stands for the smallest.
fn at(vault: &Vault, way: Way) -> Option<Way> {
    match way {
        Way::Script { .. } => Some(smallest_script(vault)),
        _ => vault.seats_of(way).ok().map(|_| way),
    }
}
