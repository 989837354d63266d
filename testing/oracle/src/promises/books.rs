//! The promises about the vault's money: none is left behind, and the books are right to the satoshi.

use std::collections::BTreeMap;

use chain::BURIED_DEPTH;
use primitives::{BasaltHeight, Epoch, Key, Sats, VBytes};
use vault::Tier;

use crate::{Audit, Books, Claims, Coin, Commitment, Promise, Records, Totals, VaultHistory};

/// A set's connector becomes dust once this many later sets have had the baton.
const FORWARDING_SETS: usize = 7;
/// The dust budget comes no more often than this many blocks apart, unless handovers do.
const SHORTEST_DUST_PERIOD: u64 = 20;

/// No coin at an old address is worth more than the most expensive input that could sweep it, at the closing market fee rate, and no
/// smaller one has outstayed the dust budget. A coinbase cannot move before it matures, and a fee output may wait for it.
pub fn nothing_stranded(Audit { history, .. }: &Audit, records: &Records) -> Promise {
    let newest = records.reported_committees().map(|committee| committee.epoch).max();
    let is_old = |coin: &&Coin| coin.epoch != newest.unwrap_or_default().max(history.home);
    let left = history.unspent().filter(is_old);
    let is_worth_sweeping = |coin: &&Coin| {
        let leaf = history.vaults.get(&coin.epoch).map(|vault| vault.leaf(Tier::Normal));
        let size = leaf.map_or(VBytes::ZERO, |leaf| leaf.spend_size(1, leaf.most_members(), 1, 43));
        records.market.is_none_or(|market| coin.value > market.fee_for(size))
    };
    let large = history.unspent_but_connectors().filter(is_old).filter(is_worth_sweeping);
    let small = left.clone().filter(|coin| !is_worth_sweeping(coin));
    let ever_small =
        history.coins.values().filter(|coin| !is_worth_sweeping(coin) && !coin.is_fee_output).count();
    let is_affordable = is_within_dust_budget(ever_small as u64, history, records);
    let stranded = large.chain(small.filter(|coin| is_affordable && has_outstayed(coin, history, records)));
    let tip = BasaltHeight(records.basalt.len().saturating_sub(1) as u32);
    let mut maturing = BTreeMap::<Epoch, usize>::new();
    left.clone()
        .filter(|coin| coin.mature_at > tip)
        .for_each(|coin| *maturing.entry(coin.epoch).or_default() += 1);
    let stranded = stranded.filter(move |coin| match maturing.get_mut(&coin.epoch) {
        Some(waiting @ 1..) if coin.is_fee_output => {
            *waiting -= 1;
            false
        }
        _ => coin.mature_at <= tip,
    });
    let (count, value) = (stranded.clone().count(), stranded.map(|coin| coin.value).sum::<Sats>());
    let moved =
        history.coins.values().filter(|coin| coin.epoch < history.home && coin.spent_by.is_some()).count();
    let summary = format!(
        "{moved} coins left old addresses, where {} connectors, recent dust and young coinbases remain",
        left.count() - count
    );
    Promise::new("nothing_stranded", summary, Vec::new()).with_leftover(
        (count > 0).then(|| format!("{count} coins worth {value} are at old addresses")),
        records,
    )
}

/// Whether one dust budget moves this many coins by the key path, at the highest price that was ever posted.
fn is_within_dust_budget(coins: u64, history: &VaultHistory, records: &Records) -> bool {
    let price = history.commitments().map(|(_, it)| u64::from(it.price)).max().unwrap_or(0);
    // Fee outputs are reckoned at 7/5 of the price.
    coins.saturating_mul(58 * 7 / 5).saturating_mul(price) / 1_000 <= records.genesis.params.dust_budget.0
}

/// Whether the dust budget has come twice since `coin` was dust at an old address: with two buried handovers, or in four epochs' time.
fn has_outstayed(coin: &Coin, history: &VaultHistory, records: &Records) -> bool {
    let (params, tip) = (&records.genesis.params, records.basalt.len().saturating_sub(1) as u64);
    let mut holders = BTreeMap::new();
    for spend in &history.spends {
        spend.baton_to.into_iter().for_each(|to| _ = holders.entry(to).or_insert(spend.height));
    }
    let handovers = Vec::from_iter(holders.into_iter().filter(|&(to, _)| to > coin.epoch).map(|(_, at)| at));
    let Some(retired) = handovers.get(if coin.is_connector() { FORWARDING_SETS - 1 } else { 0 }) else {
        return false;
    };
    let since = coin.mature_at.max(*retired);
    let buried = handovers.iter().filter(|&&at| at > since && u64::from(at.0 + BURIED_DEPTH) <= tip);
    let epoch = params.epoch_blocks.saturating_mul(params.block_seconds) / params.basalt_block_seconds.max(1);
    buried.count() >= 2 || tip > u64::from(since.0) + 4 * epoch.max(SHORTEST_DUST_PERIOD)
}

/// The least and the most that an account may hold.
#[derive(Clone, Copy, Default)]
struct Bounds {
    least: Sats,
    most: Sats,
}

/// Every balance, and each node's totals, are what the two chains make them, and the vault covers what is owed.
pub fn balanced(audit: &Audit, records: &Records) -> Promise {
    let held = held(audit);
    let mut breaches = credited_too_soon(audit);
    let unexplained = audit.credits.undone.iter().filter(|_| records.unburied.is_empty());
    breaches.extend(
        unexplained.map(|it| format!("the credit for {} was undone without a deep reorg", it.deposit)),
    );
    let overstepping = audit.charges.overstepping.iter();
    breaches.extend(overstepping.map(|height| format!("block {} moves the mined count too far", height.0)));
    let may_count = |height: u64| audit.rules.range(..height).any(|(_, &version)| version >= 4);
    let early = records.larkspur.iter().filter(|it| it.mined.is_some() && !may_count(it.height.0));
    breaches.extend(early.map(|it| format!("block {} has a mined count before version 4", it.height.0)));
    let miscounted = audit.charges.miscounted.iter();
    breaches.extend(miscounted.map(|height| format!("block {} has the wrong total of fees", height.0)));
    breaches.extend(miscounts(audit, records));

    let all_credited = records.books.iter().any(|books| books.all_credited);
    let (bounds, unpaid) = (balances(audit, records, &audit.claims, all_credited), unpaid(audit, records));
    let least_owed = bounds.values().map(|bounds| bounds.least).sum::<Sats>() + unpaid;
    if held < least_owed && !records.basalt.is_empty() {
        breaches.push(format!("the vault holds {held}, but Larkspur owes at least {least_owed}"));
    }
    breaches.extend(records.books.iter().flat_map(|books| errors_in(books, audit, &bounds, unpaid)));

    let summary = records.books.iter().find_map(|Books { totals, balances, .. }| {
        let (totals, accounts) = ((*totals)?, balances.len());
        Some(format!(
            "{held} held, {} owed to {accounts} accounts, {} in reserve",
            totals.owed, totals.reserve
        ))
    });
    Promise::new("books", summary.unwrap_or_else(|| format!("the vault holds {held}")), breaches)
        .with_leftover(records.books.is_empty().then(|| "no node's books were read".into()), records)
}

fn held(audit: &Audit) -> Sats {
    audit.history.unspent().map(|coin| coin.value).sum()
}

/// The withdrawals that are recorded and not mined. A fee counts as owed too, until a payout shows that it was earned.
fn unpaid(audit: &Audit, records: &Records) -> Sats {
    let unpaid = audit.withdrawals.iter().filter(|it| it.recorded.is_some() && it.mined.is_none());
    let earned = audit.history.fees_earned(BasaltHeight(records.basalt.len() as u32));
    unpaid.map(|it| Sats::from(it.output.value)).sum::<Sats>() + audit.charges.fees.saturating_sub(earned)
}

/// Where one node's books differ from the chains.
fn errors_in(books: &Books, audit: &Audit, bounds: &BTreeMap<Key, Bounds>, unpaid: Sats) -> Vec<String> {
    let mut errors = Vec::new();
    for (account, &Bounds { least, most }) in bounds {
        let balance = books.balances.get(account).copied().unwrap_or_default();
        if !(least..=most).contains(&balance) {
            errors.push(format!("account {account} has {balance}, but the chains give it {least} to {most}"));
        }
    }
    let Some(Totals { holdings, owed, reserve, stuck }) = books.totals else { return errors };
    let held = held(audit);
    if holdings != held {
        errors.push(format!("the node counts {holdings} in the vault, and Basalt {held}"));
    }
    let in_accounts = books.balances.values().sum::<Sats>() + unpaid;
    let most_owed = bounds.values().map(|bounds| bounds.most).sum::<Sats>()
        + audit.claims.waiting.values().sum()
        + unpaid;
    if !(in_accounts..=most_owed).contains(&owed) {
        errors.push(format!("the node owes {owed}, but the accounts come to {in_accounts} to {most_owed}"));
    }
    let fee_outputs: Sats = audit.history.unspent().filter(|it| it.is_fee_output).map(|it| it.value).sum();
    // More can be stuck than the reserve would hold.
    if held.checked_sub(owed + fee_outputs).map(|rest| rest.saturating_sub(stuck)) != Some(reserve) {
        errors.push(format!(
            "{owed} owed, {reserve} in reserve, {stuck} stuck and {fee_outputs} in fee outputs are not {held}"
        ));
    }
    let repaying = |(key, &advance): (&Key, &Sats)| Some(advance.min(*audit.claims.waiting.get(key)?));
    let most_stuck: Sats = audit.credits.advances.iter().filter_map(repaying).sum();
    if stuck > most_stuck {
        errors.push(format!(
            "the node calls {stuck} stuck, but only {most_stuck} of undone deposits await a sweep"
        ));
    }
    errors
}

/// A late deposit must not be credited until its sweep is buried, since until then a retired committee could take it back.
fn credited_too_soon(Audit { history, credits, .. }: &Audit) -> Vec<String> {
    let credits = credits.standing.iter().map(|&(buried, credit)| (buried, credit.deposit));
    let too_soon = credits.filter(|&(buried, ref deposit)| {
        let late = history.coins.get(deposit).filter(|coin| coin.epoch < coin.baton_then);
        // A block's Basalt height is buried.
        late.is_some_and(|coin| history.spender(coin).is_none_or(|sweep| sweep.height > buried))
    });
    too_soon
        .map(|(_, deposit)| format!("deposit {deposit} was credited while its coin was at a retired address"))
        .collect()
}

/// The payouts whose commitments misstate the users' fees. A payout has earned those of every block, up to the one that it
/// relies on, whose withdrawals are all paid, and those of the paid withdrawals of the next block. Under version 4 of the rules it counts
/// as if the next 1,024 were paid too, and leaves out their own fees.
fn miscounts(audit: &Audit, records: &Records) -> Vec<String> {
    let due = |commitment: Commitment| {
        let blocks = records.larkspur.get(..usize::try_from(commitment.relies_on.0).ok()?)?;
        let looks_past = audit.rules.range(..=commitment.relies_on.0).any(|(_, &version)| version >= 4);
        let recorded = blocks.last().map_or(0, |block| block.withdrawals);
        let end = commitment.paid
            + if looks_past { recorded.saturating_sub(commitment.paid).min(1_024) } else { 0 };
        let whole = blocks.iter().take(blocks.partition_point(|block| block.withdrawals <= end)).next_back();
        let (first, fees) = whole.map_or((0, Sats::ZERO), |block| (block.withdrawals, block.fees));
        let of = |seqs: std::ops::Range<u64>| {
            seqs.map(|seq| audit.queued(seq as usize)?.fee).sum::<Option<Sats>>()
        };
        Some((fees + of(first..end)?).saturating_sub(of(commitment.paid..end)?))
    };
    let wrong = audit.history.spends.iter().filter_map(|spend| {
        let (stated, due) = (spend.commitment?.fees, due(spend.commitment?)?);
        (stated != due).then(|| format!("payout {} counts {stated} of fees as earned, not {due}", spend.txid))
    });
    wrong.collect()
}

/// The bounds meet unless a deposit is still on its way to its account.
fn balances(audit: &Audit, records: &Records, claims: &Claims, all_credited: bool) -> BTreeMap<Key, Bounds> {
    let mut bounds = BTreeMap::<Key, Bounds>::new();
    let received = audit.charges.received.clone().into_iter().chain(audit.credits.advances.clone());
    for (key, sats) in records.genesis.accounts.iter().copied().chain(received) {
        let account = bounds.entry(key).or_default();
        *account = Bounds { least: account.least + sats, most: account.most + sats };
    }
    // A depositor who has earned nothing yet must hold nothing.
    for account in audit.history.coins.values().flat_map(|coin| coin.deposits.keys().copied()) {
        bounds.entry(account).or_default();
    }
    for &(account, credit) in &claims.earned {
        let account = bounds.entry(account).or_default();
        account.most += credit;
        if all_credited {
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
