//! The promises about the vault's money: none is left behind, and the books are right to the satoshi.

use std::collections::BTreeMap;

use vault::{BasaltHeight, Key, Path, Sats, VBytes};

use super::claims::Claims;
use super::{Audit, Books, Coin, Evidence, Promise};

/// No coin at an old address is worth more than the dearest input that could sweep it, at the closing market rate.
pub(super) fn nothing_stranded(Audit { trail, timeline, .. }: &Audit, evidence: &Evidence) -> Promise {
    let newest = evidence.committees.values().flatten().map(|committee| committee.epoch).max();
    let left = trail.unspent().filter(|coin| coin.epoch != newest.unwrap_or_default().max(trail.home));
    let is_worth_sweeping = |coin: &&Coin| {
        let leaf = trail.vaults.get(&coin.epoch).map(|vault| vault.leaf(Path::Normal));
        let size = leaf.map_or(VBytes::ZERO, |leaf| leaf.spend_size(1, leaf.most_members(), 1, 43));
        timeline.market.is_none_or(|market| coin.value > market.fee(size.0).into())
    };
    let stranded = left.clone().filter(is_worth_sweeping);
    let (count, value) = (stranded.clone().count(), stranded.map(|coin| coin.value).sum::<Sats>());
    let moved =
        trail.coins.values().filter(|coin| coin.epoch < trail.home && coin.spent_by.is_some()).count();
    let summary = format!("{moved} coins left old addresses, where {} of dust remain", left.count() - count);
    Promise::judge("nothing_stranded", summary, Vec::new()).with_leftover(
        (count > 0).then(|| format!("{count} coins worth {value} are at old addresses")),
        evidence,
    )
}

/// The least and the most that an account may hold.
#[derive(Clone, Copy, Default)]
struct Bounds {
    least: Sats,
    most: Sats,
}

/// Every balance, and the node's totals, are what the two chains make them, and the vault covers what is owed.
pub(super) fn balanced(audit: &Audit, evidence: &Evidence) -> Promise {
    let trail = &audit.trail;
    let held: Sats = trail.unspent().map(|coin| coin.value).sum();
    let unpaid = audit.fates.iter().filter(|fate| fate.recorded.is_some() && fate.mined.is_none());
    // Basalt's books count a fee as owed until a payout shows that it was earned.
    let earned: Sats = trail.fees_earned(BasaltHeight(evidence.basalt.len() as u32));
    let unpaid = unpaid.map(|fate| Sats::from(fate.output.value)).sum::<Sats>()
        + audit.charges.fees.saturating_sub(earned);
    let is_settled =
        evidence.books.as_ref().is_some_and(|books| books.vault.deposits == books.vault.deposits_credited);
    let claims = &audit.claims;
    let bounds = balances(audit, evidence, claims, is_settled);
    let least_owed = bounds.values().map(|bounds| bounds.least).sum::<Sats>() + unpaid;
    let most_owed = bounds.values().map(|bounds| bounds.most).sum::<Sats>() + claims.waiting + unpaid;

    let miscounted = audit.charges.miscounted.iter();
    let mut breaches: Vec<_> =
        miscounted.map(|height| format!("block {} has the wrong total of fees", height.0)).collect();
    breaches.extend(super::marks::miscounts(audit, evidence));
    if held < least_owed && !evidence.basalt.is_empty() {
        breaches.push(format!("the vault holds {held}, but Larkspur owes at least {least_owed}"));
    }
    let Some(Books { vault, balances }) = &evidence.books else {
        return Promise::judge("books", format!("the vault holds {held}"), breaches)
            .with_leftover(Some("no node's books were read".into()), evidence);
    };
    for (account, Bounds { least, most }) in bounds {
        let balance = balances.get(&account).copied().unwrap_or_default();
        if !(least..=most).contains(&balance) {
            breaches
                .push(format!("account {account} has {balance}, but the chains give it {least} to {most}"));
        }
    }
    let fee_outputs: Sats = trail.unspent().filter(|coin| coin.is_fee_output).map(|coin| coin.value).sum();
    let in_accounts = balances.values().sum::<Sats>() + unpaid;
    for (is_right, wrong) in [
        (
            vault.holdings == held,
            format!("the node counts {} in the vault, and Basalt {held}", vault.holdings),
        ),
        (
            (in_accounts..=most_owed).contains(&vault.owed),
            format!("the node owes {}, but the accounts come to {in_accounts} to {most_owed}", vault.owed),
        ),
        (
            vault.owed + vault.reserve + fee_outputs == held,
            format!(
                "{} owed, {} in reserve and {fee_outputs} in fee outputs are not {held}",
                vault.owed, vault.reserve
            ),
        ),
    ] {
        breaches.extend((!is_right).then_some(wrong));
    }
    let summary = format!(
        "{held} held, {} owed to {} accounts, {} in reserve",
        vault.owed,
        balances.len(),
        vault.reserve
    );
    Promise::judge("books", summary, breaches)
}

/// The bounds meet unless a deposit is still on its way to its account.
fn balances(audit: &Audit, evidence: &Evidence, claims: &Claims, is_settled: bool) -> BTreeMap<Key, Bounds> {
    let mut bounds = BTreeMap::<Key, Bounds>::new();
    for (key, sats) in evidence.genesis.accounts.iter().copied().chain(audit.charges.received.clone()) {
        let account = bounds.entry(key).or_default();
        *account = Bounds { least: account.least + sats, most: account.most + sats };
    }
    // A depositor who has earned nothing yet must hold nothing.
    for account in audit.trail.coins.values().flat_map(|coin| coin.deposits.keys().copied()) {
        bounds.entry(account).or_default();
    }
    for &(account, credit) in &claims.earned {
        let account = bounds.entry(account).or_default();
        account.most += credit;
        if is_settled {
            account.least += credit;
        }
    }
    for (&key, &spent) in &audit.charges.spent {
        let account = bounds.entry(key).or_default();
        *account =
            Bounds { least: account.least.saturating_sub(spent), most: account.most.saturating_sub(spent) };
    }
    bounds
}
