//! Both layers signed every vault spend. Basalt has run the scripts; here the signers are named and counted without
//! them, so that a script or an aggregate key which asks too little is caught too.

use std::collections::BTreeMap;

use bitcoin::{Transaction, TxOut, Witness};
use primitives::{BasaltHeight, Digest, Key, Signature};
use rayon::prelude::*;
use vault::{Seat, SignerSet, SpendPath, Tier, Vault};

use crate::{Promise, Records, Spend, VaultHistory};

/// The keys whose signatures a witness has room for, in the script's order, each with the seats that stand behind it.
type Checks = Vec<(Key, Vec<Seat>)>;

/// Every input that spends from the vault is signed by a quorum of each layer.
pub fn both_layers(history: &VaultHistory, records: &Records) -> Promise {
    let check = |spend: &Spend| {
        let transaction =
            records.basalt.get(spend.height.0 as usize).and_then(|block| block.txdata.get(spend.index));
        let checked =
            transaction.ok_or("is not in its block").and_then(|tx| check_spend(history, spend.height, tx));
        checked.map_err(|flaw| format!("transaction {} {flaw}", spend.txid))
    };
    let checked: Vec<_> = history.spends.par_iter().map(check).collect();
    let mut by_kind = BTreeMap::<_, usize>::new();
    for spend_path in checked.iter().flatten().flatten() {
        *by_kind.entry(spend_path.kind()).or_default() += 1;
    }
    let inputs =
        history.coins.values().filter(|coin| coin.spent_by.is_some()).count() + history.forwarded.len();
    let by_kind = by_kind.iter().map(|(kind, inputs)| format!(", {inputs} by the {kind}"));
    let summary = format!(
        "the signers of {inputs} inputs in {} transactions{}",
        checked.len(),
        String::from_iter(by_kind)
    );
    Promise::new("both_layers", summary, checked.into_iter().filter_map(Result::err).collect())
}

/// Returns the spend path of each input.
fn check_spend(
    history: &VaultHistory,
    height: BasaltHeight,
    transaction: &Transaction,
) -> Result<Vec<SpendPath>, &'static str> {
    let outpoints = || transaction.input.iter().map(|input| input.previous_output);
    let coins: Vec<_> = outpoints().filter_map(|outpoint| history.coins.get(&outpoint)).collect();
    let epoch =
        coins.first().map(|coin| coin.epoch).filter(|&first| coins.iter().all(|coin| coin.epoch == first));
    let vault = epoch.and_then(|epoch| history.vaults.get(&epoch)).ok_or("spends from two addresses")?;
    let spent = outpoints().map(|outpoint| match history.coins.get(&outpoint) {
        Some(coin) => Some(vault.output(coin.value)),
        None => history.forwarded.get(&outpoint).map(|deposit| deposit.output.clone()),
    });
    let spent = spent.collect::<Option<Vec<_>>>().ok_or("spends a stranger's coin beside the vault's")?;

    let mut by_set = BTreeMap::<_, Vec<_>>::new();
    for (index, outpoint) in outpoints().enumerate() {
        let epoch = history.forwarded.get(&outpoint).map_or(vault.epoch(), |deposit| deposit.epoch);
        by_set.entry(epoch).or_default().push(index);
    }
    let mut spend_paths = Vec::new();
    for (epoch, inputs) in by_set {
        let vault = history.vaults.get(&epoch).ok_or("names a set that was never elected")?;
        spend_paths.extend(vec![check_inputs(vault, height, transaction, &spent, &inputs)?; inputs.len()]);
    }
    Ok(spend_paths)
}

/// Checks those `inputs` that are for `vault` to sign.
fn check_inputs(
    vault: &Vault,
    height: BasaltHeight,
    transaction: &Transaction,
    spent: &[TxOut],
    inputs: &[usize],
) -> Result<SpendPath, &'static str> {
    // All are held to the spend path of the first. The leaf is signed, so any that takes another will lack signers.
    let spend_path =
        inputs.first().and_then(|&first| vault.signers_of(&transaction.input.get(first)?.witness));
    let (spend_path, _) = spend_path.ok_or("does not spend by a way that its address has")?;
    if spend_path.tier() == Tier::Emergency && height <= vault.signers().deadline() {
        return Err("uses the emergency leaf before its deadline");
    }
    let (checks, sighashes) = checks_of(vault, spend_path, transaction, spent).ok_or("has no sighashes")?;
    let all = transaction.input.par_iter().zip(spent).zip(&sighashes).enumerate();
    all.filter(|(index, _)| inputs.binary_search(index).is_ok()).try_for_each(
        |(_, ((input, spent), sighash))| {
            let checks = checks_at(&checks, spend_path, spent, vault);
            check_quorum(vault.signers(), spend_path.tier(), who_signed(&checks, &input.witness, sighash))
        },
    )?;
    Ok(spend_path)
}

fn checks_of(
    vault: &Vault,
    spend_path: SpendPath,
    transaction: &Transaction,
    spent: &[TxOut],
) -> Option<(Checks, Vec<Digest>)> {
    if let SpendPath::Script { tier, .. } = spend_path {
        let signers = vault.signers();
        let checks = signers.seats().filter_map(|seat| Some((signers.key_at(seat)?, vec![seat]))).collect();
        return Some((checks, vault.leaf(tier).sighashes(transaction, spent).ok()?));
    }
    let spend = vault.expand(spend_path).ok()?;
    let checks = spend.groups().iter().map(|group| (group.key.key(), group.seats.clone())).collect();
    Some((checks, spend.sighashes(transaction, spent).ok()?))
}

/// A deposit address has the vault's leaves and its internal key, and so differs only in the key path's tweak.
fn checks_at(checks: &Checks, spend_path: SpendPath, spent: &TxOut, vault: &Vault) -> Checks {
    let is_tweaked = spend_path == SpendPath::KeyPath && spent.script_pubkey != *vault.script_pubkey();
    let output_key = spent.script_pubkey.as_bytes().last_chunk().copied().map(Key).filter(|_| is_tweaked);
    checks.iter().map(|(key, seats)| (output_key.unwrap_or(*key), seats.clone())).collect()
}

fn who_signed(checks: &Checks, witness: &Witness, sighash: &Digest) -> Vec<Seat> {
    let is_signed =
        |key: &Key, item: &[u8]| item.try_into().is_ok_and(|it| key.verify(sighash, &Signature(it)));
    let signed = checks.iter().rev().zip(witness).filter(|((key, _), item)| is_signed(key, item));
    signed.flat_map(|((_, seats), _)| seats).copied().collect()
}

fn check_quorum(signers: &SignerSet, tier: Tier, seats: Vec<Seat>) -> Result<(), &'static str> {
    let devices = seats.iter().filter(|seat| matches!(seat, Seat::Device(_))).count();
    let weight = u64::from(signers.weight_of(seats).0);
    let (devices_needed, one_part_in) = match tier {
        Tier::Normal => (signers.federation().threshold(), 2),
        Tier::Emergency => (signers.federation().emergency_threshold(), 3),
    };
    if devices < devices_needed {
        return Err("is signed by too few devices");
    }
    if weight * one_part_in <= u64::from(signers.total_weight().0) {
        return Err("is signed by too little of the committee's weight");
    }
    Ok(())
}
