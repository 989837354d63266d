//! Transactions that no honest signer may sign. Most are a proper payout with one thing changed.

use bitcoin::hashes::Hash;
use bitcoin::{Amount, OutPoint, ScriptBuf, TxOut, WPubkeyHash};
use books::baton::FIRST_PAYMENT;
use books::commitment::Commitment;
use cosign::coordinator::bid;
use policy::tx::payout::{Payout, PayoutTerms, payment};
use policy::tx::proposal::Terms;
use policy::tx::spend::Spend;
use policy::tx::sweep::SweepTerms;
use policy::view::chains::View;
use policy::view::mempool::MempoolView;
use primitives::{FeeRate, Sats, Seq};
use vault::{SpendPath, Tier, Vault};

use crate::attack::Attack;
use crate::attempt::Attempt;

/// How many coins of an address are raided at once, and how many addresses.
const RAIDED_COINS: usize = 4;
const RAIDED_ADDRESSES: usize = 3;
/// Pays for an output that is added, and for replacing a rival.
const TIP: Amount = Amount::from_sat(20_000);

/// Where stolen coins go.
pub fn loot() -> ScriptBuf {
    ScriptBuf::new_p2wpkh(&WPubkeyHash::hash(b"loot"))
}

/// The attempts of `attack` by `spend_path`. There are none when, say, it needs two payments and only one is due.
pub(crate) fn attempts(
    view: &View,
    mempool: &MempoolView,
    attack: Attack,
    spend_path: SpendPath,
) -> Vec<Attempt> {
    let Some(home) = view.home() else { return Vec::new() };
    let rate = mempool.market.patient;
    match attack {
        Attack::Raid => {
            let raid = |from| sweep(view, rate, attack, spend_path, from, loot());
            view.vaults.iter().rev().filter_map(raid).take(RAIDED_ADDRESSES).collect()
        }
        Attack::Churn => {
            Vec::from_iter(sweep(view, rate, attack, spend_path, home, home.script_pubkey().into()))
        }
        _ => Vec::from_iter(payout(view, mempool, attack, spend_path, home)),
    }
}

fn payout(
    view: &View,
    mempool: &MempoolView,
    attack: Attack,
    spend_path: SpendPath,
    home: &Vault,
) -> Option<Attempt> {
    let (baton, spend_path, params) = (view.books.baton(), at(home, spend_path)?, &view.genesis.params);
    let relies_on = if attack == Attack::Unsealed { view.chain.tip() } else { view.chain.sealed() };
    let rate = mempool.market.urgent;
    let mut terms = PayoutTerms {
        relies_on,
        to: view.destination(),
        spend_path,
        rate,
        fee: Sats::ZERO,
        connector_for: None,
    };
    let commitment = |paid| Commitment {
        paid,
        relies_on,
        fees: baton.fees,
        prices: baton.prices,
        handover: None,
        daily_fee_limit: None,
        rules: None,
    };
    let proper = Payout::build(view, &terms).and_then(|payout| {
        let conflict = mempool.pending.map(|it| (it.chunk_rate, it.with_descendants.fee));
        terms.fee = bid::replacement_fee(conflict, payout.size, params);
        payout.with_fee(terms.fee)
    });
    let (mut coins, mut outputs) = match proper {
        Ok(spend) if attack == Attack::Unsealed => {
            return Some(Attempt::new(view, attack, Terms::Payout(terms), spend));
        }
        Ok(Spend { tx, amounts, .. }) => {
            (tx.input.iter().map(|input| input.previous_output).zip(amounts).collect(), tx.output)
        }
        Err(_) => (
            vec![(baton.outpoint, baton.amount)],
            vec![home.output(baton.amount), commitment(baton.paid).output()],
        ),
    };
    if attack == Attack::AbsurdFee {
        // More than any allowance, or as near to that as the baton can pay.
        let change = &mut outputs.first_mut()?.value;
        let extra = Amount::from(params.fee_cap.fee_for(params.max_cluster_size).saturating_mul(3))
            .min(*change * 3 / 4);
        *change -= extra;
        terms.fee =
            coins.iter().map(|&(_, amount)| amount).sum::<Sats>().saturating_sub(total(&outputs).into());
        return Some(Attempt::new(
            view,
            attack,
            Terms::Payout(terms),
            Spend::new(home, spend_path, &coins, outputs),
        ));
    }
    if attack == Attack::LookAlikeBaton {
        let (outpoint, amount) = view.books.at(home.into()).largest_first().next()?;
        let first = payment(view.chain.withdrawals(Seq(0), 1).first()?);
        let commitment = commitment(Seq(1));
        let change = home.output(amount.checked_sub(first.value.into())?);
        (coins, outputs) = (vec![(outpoint, amount)], vec![change, commitment.output(), first]);
    }
    tamper(view, attack, &mut outputs)?;
    Some(Attempt::new(view, attack, Terms::Payout(terms), Spend::new(home, spend_path, &coins, outputs)))
}

/// Changes a payout's outputs, and takes what that costs out of the change.
fn tamper(view: &View, attack: Attack, outputs: &mut Vec<TxOut>) -> Option<()> {
    let (before, booty) = (total(outputs), outputs.first()?.value / 2);
    let mut payments = outputs.split_off(outputs.len().min(FIRST_PAYMENT as usize));
    match attack {
        Attack::Unrecorded => payments.push(TxOut { value: booty, script_pubkey: loot() }),
        Attack::Repeat => {
            let last_paid = Seq(view.books.baton().paid.0.checked_sub(1)?);
            payments.insert(0, payment(view.chain.withdrawals(last_paid, 1).first()?));
        }
        Attack::OtherRecipient => payments.first_mut()?.script_pubkey = loot(),
        Attack::OtherAmount => payments.first_mut()?.value += booty,
        Attack::Skip | Attack::Reorder if payments.first() == payments.last() => return None,
        Attack::Skip => drop(payments.remove(0)),
        Attack::Reorder => payments.reverse(),
        Attack::OwnChange => outputs.first_mut()?.script_pubkey = loot(),
        Attack::LookAlikeBaton => {}
        _ => return None,
    }
    outputs.append(&mut payments);
    let spent = total(outputs.get(1..)?) + TIP;
    outputs.first_mut()?.value = before.checked_sub(spent)?;
    Some(())
}

fn total(outputs: &[TxOut]) -> Amount {
    outputs.iter().map(|output| output.value).sum()
}

/// The largest coins of `from`, to `script`.
fn sweep(
    view: &View,
    rate: FeeRate,
    attack: Attack,
    spend_path: SpendPath,
    from: &Vault,
    script_pubkey: ScriptBuf,
) -> Option<Attempt> {
    let coins: Vec<(OutPoint, Sats)> =
        view.books.at(from.into()).largest_first().take(RAIDED_COINS).collect();
    let spend_path = at(from, spend_path)?;
    // The same fee by every spend path, so that the thieves do not replace their own transactions.
    let fee = rate.fee_for(policy::tx::sweep::size(from, smallest_script(from), coins.len())) + TIP.into();
    let value = coins.iter().map(|&(_, amount)| amount).sum::<Sats>().checked_sub(fee)?.into();
    let terms =
        Terms::Sweep(SweepTerms { from: from.epoch(), batch: 0, spend_path, fee, leaves_spares: false });
    Some(Attempt::new(
        view,
        attack,
        terms,
        Spend::new(from, spend_path, &coins, vec![TxOut { value, script_pubkey }]),
    ))
}

/// `spend_path`, if `vault` has it. Any script stands for the smallest.
fn at(vault: &Vault, spend_path: SpendPath) -> Option<SpendPath> {
    match spend_path {
        SpendPath::Script { .. } => Some(smallest_script(vault)),
        _ => vault.seats_of(spend_path).ok().map(|_| spend_path),
    }
}

fn smallest_script(vault: &Vault) -> SpendPath {
    SpendPath::Script { tier: Tier::Normal, members: vault.leaf(Tier::Normal).fewest_members() as u8 }
}
