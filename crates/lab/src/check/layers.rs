//! Both layers signed every vault spend. Basalt has run the scripts; here the signatures are counted without them,
//! so that a script which asks too little is caught too.

use bitcoin::{Transaction, TxIn};
use rayon::prelude::*;
use vault::{BasaltHeight, Digest, Leaf, Path, Seat, Signature};

use super::{Evidence, Promise, Spend, Trail};

pub(super) fn both_layers(trail: &Trail, evidence: &Evidence) -> Promise {
    let check = |spend: &Spend| {
        let transaction =
            evidence.basalt.get(spend.height.0 as usize).and_then(|block| block.txdata.get(spend.index));
        let checked =
            transaction.ok_or("is not in its block").and_then(|tx| check_spend(trail, spend.height, tx));
        checked.map_err(|flaw| format!("transaction {} {flaw}", spend.txid))
    };
    let checked: Vec<_> = trail.spends.par_iter().map(check).collect();
    let emergencies = checked.iter().filter(|path| **path == Ok(Path::Emergency)).count();
    let inputs = trail.coins.values().filter(|coin| coin.spent_by.is_some()).count();
    let evidence = format!(
        "the signatures of {inputs} inputs in {} transactions, {emergencies} of those by the emergency leaf",
        checked.len()
    );
    Promise::judge("both_layers", evidence, checked.into_iter().filter_map(Result::err).collect())
}

fn check_spend(trail: &Trail, height: BasaltHeight, transaction: &Transaction) -> Result<Path, &'static str> {
    let coins: Option<Vec<_>> =
        transaction.input.iter().map(|input| trail.coins.get(&input.previous_output)).collect();
    let coins = coins.ok_or("spends a stranger's coin beside the vault's")?;
    let epoch =
        coins.first().map(|coin| coin.epoch).filter(|&first| coins.iter().all(|coin| coin.epoch == first));
    let vault = epoch.and_then(|epoch| trail.vaults.get(&epoch)).ok_or("spends from two addresses")?;

    let uses = |leaf: &&Leaf| {
        transaction.input.iter().all(|input| input.witness.second_to_last() == Some(leaf.script().as_bytes()))
    };
    let leaves = [Path::Normal, Path::Emergency].map(|path| vault.leaf(path));
    let leaf = leaves.into_iter().find(uses).ok_or("does not spend by one of its address's two leaves")?;
    if leaf.path() == Path::Emergency && height <= vault.signers().deadline() {
        return Err("uses the emergency leaf before its deadline");
    }
    let spent: Vec<_> = coins.iter().map(|coin| vault.output(coin.value)).collect();
    let sighashes = leaf.sighashes(transaction, &spent).map_err(|_| "has no sighashes")?;
    transaction
        .input
        .par_iter()
        .zip(&sighashes)
        .try_for_each(|(input, sighash)| check_input(leaf, input, sighash))?;
    Ok(leaf.path())
}

fn check_input(leaf: &Leaf, input: &TxIn, sighash: &Digest) -> Result<(), &'static str> {
    let signers = leaf.signers();
    let signed = |(seat, item): (Seat, &[u8])| {
        signers.key_at(seat)?.verify(sighash, &Signature(item.try_into().ok()?)).then_some(seat)
    };
    let seats: Vec<Seat> = signers.seats().rev().zip(&input.witness).filter_map(signed).collect();
    let devices = seats.iter().filter(|seat| matches!(seat, Seat::Device(_))).count();
    let weight = u64::from(signers.weight_of(seats).0);
    let (devices_needed, one_part_in) = match leaf.path() {
        Path::Normal => (signers.federation().threshold(), 2),
        Path::Emergency => (signers.federation().emergency_threshold(), 3),
    };
    if devices < devices_needed {
        return Err("is signed by too few devices");
    }
    if weight * one_part_in <= u64::from(signers.total_weight().0) {
        return Err("is signed by too little of the committee's weight");
    }
    Ok(())
}
