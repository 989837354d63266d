//! A payment to a deposit address reaches its own account once, less no more than its limit, and costs the reserve nothing.

use std::collections::{BTreeMap, BTreeSet};

use api::{Credited, CreditedPayment};
use bitcoin::OutPoint;
use primitives::{Key, Sats};
use vault::AddressTerms;

use crate::{AddressDeposit, Audit, CONNECTOR, Credits, Forwarded, Promise, Records, Spend, VaultHistory};

/// Every forward has its proper shape, names each deposit as its address demands, and is credited as its memo says. No deposit has vanished.
pub fn forwarded_in_full(audit: &Audit, records: &Records) -> Promise {
    let Audit { history, credits, .. } = audit;
    let forwards = || history.spends.iter().filter(|spend| spend.deposits > 0);
    let misshapen = forwards().filter_map(|forward| {
        check_shape(history, records, forward).err().map(|flaw| format!("forward {} {flaw}", forward.txid))
    });
    let wronged = history.forwarded.iter().filter_map(|(outpoint, deposit)| {
        let checked = check_entry(history, deposit, records.address_deposits.get(outpoint))
            .and_then(|()| check_name(audit, records, deposit));
        checked.err().map(|flaw| format!("deposit {outpoint} {flaw}"))
    });
    let breaches = misshapen.chain(wronged).chain(wrong_credits(history, credits, records)).collect();
    let left = records.address_deposits.keys().filter(|it| history.is_unspent_outside(it)).count();
    let (deposits, forwards) = (history.forwarded.len(), forwards().count());
    Promise::new(
        "forwards",
        format!("{deposits} deposits in {forwards} forwards; {left} more stay their owners'"),
        breaches,
    )
    .with_leftover(never_mined(records), records)
}

/// A run that has lost deposits on Basalt has not tested what its scenario says.
fn never_mined(records: &Records) -> Option<String> {
    let mut lost = BTreeSet::from_iter(records.deposits.iter().map(|output| output.txid));
    for transaction in records.basalt.iter().flat_map(|block| &block.txdata) {
        lost.remove(&transaction.compute_txid());
    }
    lost.first()
        .map(|first| format!("{} payments of depositors were never mined, such as {first}", lost.len()))
}

fn check_shape(history: &VaultHistory, records: &Records, forward: &Spend) -> Result<(), &'static str> {
    let block = records.basalt.get(forward.height.0 as usize);
    let tx = block.and_then(|block| block.txdata.get(forward.index)).ok_or("is not in its block")?;
    let connector = tx.input.first().and_then(|input| history.coins.get(&input.previous_output));
    let connector = connector.filter(|coin| coin.value == CONNECTOR).ok_or("spends no connector")?;
    if tx.input.len() != forward.deposits + 1 {
        return Err("spends more than its connector and its deposits");
    }
    let [merged, next] = [0, 1].map(|vout| {
        history.coins.get(&OutPoint::new(forward.txid, vout)).filter(|coin| coin.epoch == connector.epoch)
    });
    next.filter(|coin| coin.value == CONNECTOR).ok_or("does not make the next connector")?;
    if merged.ok_or("does not pay its own set")?.deposits.is_empty() {
        return Err("names more than it brings, or nobody");
    }
    if chain::forward_entries(&tx.output).len() != forward.deposits {
        return Err("does not have one entry for each deposit");
    }
    Ok(())
}

/// Of a stranger's deposit, only the amount is known.
fn check_entry(
    history: &VaultHistory,
    deposit: &Forwarded,
    asked: Option<&AddressDeposit>,
) -> Result<(), String> {
    let (account, named) = deposit.entry.ok_or("is missing from its forward's memo")?;
    let charge =
        Sats::from(deposit.output.value).checked_sub(named).ok_or("is named for more than was paid")?;
    let Some(asked) = asked else { return Ok(()) };
    let terms = AddressTerms { account: asked.account, max_fee: asked.max_fee, customer: asked.customer };
    let limit = asked.limit(deposit.output.value.into());
    let address = history.vaults.get(&asked.epoch).map(|it| it.deposit_addresses().of(terms));
    if address.is_none_or(|address| *address.script_pubkey() != deposit.output.script_pubkey) {
        Err("was paid to another address than the one that its client asked for".into())
    } else if deposit.epoch != asked.epoch {
        Err(format!("is forwarded as if it had paid the set of epoch {}", deposit.epoch.0))
    } else if account != asked.account {
        Err(format!("is named for {account}, who did not pay it"))
    } else if charge > limit {
        Err(format!("is charged {charge}, and its limit is {limit}"))
    } else {
        Ok(())
    }
}

/// A set that was elected under version 3 of the rules names each payment just as it was made, and no older set names any.
fn check_name(audit: &Audit, records: &Records, deposit: &Forwarded) -> Result<(), String> {
    let elected_at = u64::from(deposit.epoch.0) * records.genesis.params.epoch_blocks;
    let must_name = audit.rules.range(..elected_at.max(1)).any(|(_, &version)| version >= 3);
    let is_true = |(epoch, terms, paid)| {
        audit
            .history
            .vaults
            .get(&epoch)
            .is_some_and(|it| it.deposit_addresses().of(terms).output(paid) == deposit.output)
    };
    if deposit.named.is_some() != must_name {
        Err("has a memo of other rules than its set's".into())
    } else if !deposit.named.is_none_or(is_true) {
        Err("is named for another address or amount than it paid".into())
    } else {
        Ok(())
    }
}

/// Whether a credit for a forward's output, which holds these `shares`, is just what that forward's memo says.
fn follows_memo(history: &VaultHistory, credit: &Credited, shares: &BTreeMap<Key, Sats>) -> bool {
    let of_this_forward =
        |it: &&Forwarded| history.spends.get(it.spend).is_some_and(|it| it.txid == credit.deposit.txid);
    let Some(payment) = credit.payment else {
        let names_payments = history.forwarded.values().filter(of_this_forward).any(|it| it.named.is_some());
        return !names_payments && shares.get(&credit.account) == Some(&credit.amount);
    };
    let Some(deposit) = history.forwarded.get(&payment.output).filter(of_this_forward) else { return false };
    let named = deposit.named.map(|(epoch, AddressTerms { max_fee, customer, .. }, paid)| CreditedPayment {
        output: payment.output,
        paid,
        epoch: Some(epoch),
        max_fee: Some(max_fee),
        customer,
    });
    named == Some(payment) && deposit.entry == Some((credit.account, credit.amount))
}

/// Whether a credit for a depositor's own memo names that very output and its share, if it names any payment.
fn names_its_share(credit: &Credited, shares: &BTreeMap<Key, Sats>) -> bool {
    let own =
        |&paid| CreditedPayment { output: credit.deposit, paid, epoch: None, max_fee: None, customer: None };
    credit.payment.is_none() || credit.payment == shares.get(&credit.account).map(own)
}

/// A credit needs a forward on the final chain, and then a reclaim cannot be there too. A run that halts may have lost that forward.
fn wrong_credits(history: &VaultHistory, credits: &Credits, records: &Records) -> Vec<String> {
    let mut seen = BTreeSet::new();
    let wrong = credits.standing.iter().map(|(_, credit)| credit).filter_map(|credit| {
        let flaw = match history.coins.get(&credit.deposit) {
            _ if !seen.insert((credit.payment.map_or(credit.deposit, |it| it.output), credit.account)) => {
                "twice"
            }
            None if records.unfinished.is_none() => "although the vault never had it",
            Some(coin) if coin.is_from_signers && !follows_memo(history, credit, &coin.deposits) => {
                "with another amount or payment than its memo names"
            }
            Some(coin) if !coin.is_from_signers && !names_its_share(credit, &coin.deposits) => {
                "for another payment than its own"
            }
            _ => return None,
        };
        Some(format!("{} is credited to {} {flaw}", credit.deposit, credit.account))
    });
    wrong.collect()
}
