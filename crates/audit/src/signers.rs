//! Who signed each input that the vault ever spent.
//!
//! A signature by an aggregate key does not show its signers. But every such key is derived from the signer set, so
//! rebuilding the address tells which devices and members stand behind it, and all of them had to take part.

use std::collections::BTreeMap;

use bitcoin::{Amount, Block, BlockHash, OutPoint, ScriptBuf, Transaction, Txid};
use cosign::{CONNECTOR, joint_sequence};
use primitives::{BasaltHeight, Epoch};
use serde::Serialize;
use vault::{Seat, SpendPath, Vault};

use crate::Finding;
use crate::vault_history::deposits_credited_by;

/// Reads Basalt's blocks with their witnesses, in order, and keeps a record of every spend from the given addresses.
pub struct SignerLog {
    vaults: BTreeMap<ScriptBuf, Vault>,
    unspent: BTreeMap<OutPoint, (Vault, Amount)>,
    last_block: Option<BlockHash>,
    entries: Vec<Signed>,
}

/// Inputs of one transaction that the same signers signed in the same way.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Signed {
    /// Where the transaction was mined.
    pub height: BasaltHeight,
    /// The transaction.
    pub txid: Txid,
    /// The positions of the inputs.
    pub inputs: Vec<usize>,
    /// The epoch whose address they spend from.
    pub epoch: Epoch,
    /// How they were signed.
    #[serde(rename = "way")]
    pub spend_path: SpendPath,
    /// Who signed, as seats of that epoch's signer set.
    pub seats: Vec<Seat>,
}

impl SignerLog {
    /// The vaults must not be pruned.
    pub fn new(vaults: impl IntoIterator<Item = Vault>) -> Self {
        let vaults = vaults.into_iter().map(|vault| (vault.script_pubkey().into(), vault)).collect();
        Self { vaults, unspent: BTreeMap::new(), last_block: None, entries: Vec::new() }
    }

    /// Reads the next block.
    pub fn connect(&mut self, height: BasaltHeight, block: &Block) -> Result<(), Finding> {
        if self.last_block.replace(block.block_hash()).is_some_and(|last| last != block.header.prev_blockhash)
        {
            return Err(Finding::BasaltMoved);
        }
        block.txdata.iter().try_for_each(|transaction| self.read(height, transaction))
    }

    /// All spends so far, oldest first.
    pub fn into_entries(self) -> Vec<Signed> {
        self.entries
    }

    fn read(&mut self, height: BasaltHeight, transaction: &Transaction) -> Result<(), Finding> {
        let txid = transaction.compute_txid();
        // After a forward's connector come payments to the deposit addresses of the same set, unless they name another.
        let first =
            transaction.input.first().and_then(|input| self.unspent.get(&input.previous_output)).cloned();
        // A signature by the key path would pass for any set's, so thieves could blame one that had no part.
        let may_name = first.as_ref().is_some_and(|first| self.is_forward(transaction, first));
        for (index, input) in transaction.input.iter().enumerate() {
            let named =
                self.vaults.values().filter(|it| may_name && joint_sequence(it.epoch()) == input.sequence);
            let of_deposit = || first.as_ref().and_then(|(first, _)| named.chain([first]).next()).cloned();
            let own = self.unspent.remove(&input.previous_output).map(|(vault, _)| vault);
            let Some(vault) = own.or_else(of_deposit) else { continue };
            let is_quorum = |(spend_path, seats): &(SpendPath, Vec<Seat>)| {
                vault.leaf(spend_path.tier()).smallest_quorum(seats.clone()).is_some()
            };
            let (spend_path, seats) =
                vault.signers_of(&input.witness).filter(is_quorum).ok_or(Finding::Unsigned(txid, index))?;
            let epoch = vault.epoch();
            match self.entries.last_mut() {
                Some(last)
                    if (last.txid, last.epoch, last.spend_path, &last.seats)
                        == (txid, epoch, spend_path, &seats) =>
                {
                    last.inputs.push(index);
                }
                _ => {
                    self.entries.push(Signed { height, txid, inputs: vec![index], epoch, spend_path, seats })
                }
            }
        }
        for (vout, output) in (0..).zip(&transaction.output) {
            if let Some(vault) = self.vaults.get(&output.script_pubkey) {
                self.unspent.insert(OutPoint { txid, vout }, (vault.clone(), output.value));
            }
        }
        Ok(())
    }

    /// Whether `transaction` takes nothing from the vault but a connector, its first input, and credits all the others there.
    fn is_forward(&self, transaction: &Transaction, (vault, amount): &(Vault, Amount)) -> bool {
        *amount == CONNECTOR.into()
            && transaction.input.iter().skip(1).all(|it| !self.unspent.contains_key(&it.previous_output))
            && transaction.output.get(1) == Some(&vault.output(CONNECTOR))
            && deposits_credited_by(&transaction.into()).is_some()
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::{Network, Witness};
    use primitives::{Sats, Weight};
    use vault::Tier;
    use vault::testing::{Keyring, federation, producer, spend};

    use super::*;

    fn keyring() -> Keyring {
        let members = (0..).map(producer).zip([5, 3, 3].map(Weight));
        Keyring::with(Epoch(1), federation(4, 3, 2), members, BasaltHeight(100))
    }

    /// The log of a block in which the vault gets two coins, and spends them by `spend_path`.
    fn log(spend_path: SpendPath, tamper: impl Fn(&mut Transaction)) -> Result<Vec<Signed>, Finding> {
        let keyring = keyring();
        let (vault, leaf) = (keyring.vault(), keyring.vault().leaf(Tier::Normal));
        let funding = spend(leaf, [OutPoint::null()], vec![vault.output(Sats(1000)); 2]);
        let coins = [0, 1].map(|vout| OutPoint::new(funding.compute_txid(), vout));
        let mut signed = keyring.sign_by(spend_path, &spend(leaf, coins, vec![]), &funding.output);
        tamper(&mut signed);
        let header = bitcoin::constants::genesis_block(Network::Regtest).header;

        let mut log = SignerLog::new([vault.clone()]);
        log.connect(BasaltHeight(7), &Block { header, txdata: vec![funding, signed] })?;
        Ok(log.into_entries())
    }

    #[test]
    fn the_signers_are_named_whichever_spend_path_they_took() {
        use Seat::{Device, Member};
        let usual = vec![Device(0), Device(1), Device(2), Member(0), Member(1)];
        let others = vec![Device(1), Device(2), Device(3), Member(1), Member(2)];
        let vault = keyring().vault().clone();
        let is_theirs = |spend_path: &SpendPath| vault.seats_of(*spend_path).as_ref() == Ok(&others);
        let one_key = (0..11).map(SpendPath::OneKey).find(is_theirs).unwrap();
        let two_keys = (0..12)
            .map(|it| SpendPath::TwoKeys { devices: it % 4, members: it / 4 })
            .find(is_theirs)
            .unwrap();
        let script = SpendPath::Script { tier: Tier::Normal, members: 2 };

        for (spend_path, seats) in
            [(SpendPath::KeyPath, &usual), (one_key, &others), (two_keys, &others), (script, &usual)]
        {
            let [entry] = log(spend_path, |_| {}).unwrap().try_into().unwrap();
            assert_eq!((entry.spend_path, &entry.seats, entry.inputs), (spend_path, seats, vec![0, 1]));
        }
    }

    #[test]
    fn a_forwarded_deposit_is_listed_with_its_connector() {
        let from_outside = |tx: &mut Transaction| tx.input[1].previous_output = OutPoint::null();
        let [entry] = log(SpendPath::KeyPath, from_outside).unwrap().try_into().unwrap();

        assert_eq!(entry.inputs, [0, 1]);
    }

    #[test]
    fn a_payment_in_a_joint_forward_is_listed_with_its_own_set() {
        let home = keyring();
        let members = (5..).map(producer).zip([4, 4, 3].map(Weight));
        let later = Keyring::with(Epoch(2), federation(4, 3, 2), members, BasaltHeight(200));
        let leaf = home.vault().leaf(Tier::Normal);
        let funding = spend(leaf, [OutPoint::null()], vec![home.vault().output(Sats(330))]);
        let spent = [funding.output[0].clone(), later.vault().output(Sats(1000))];
        let memo = chain::deposit_memo(&[(producer(0).key(), Sats(500))]);
        let mut outputs = Vec::from([Sats(900), CONNECTOR].map(|amount| home.vault().output(amount)));
        outputs.push(bitcoin::TxOut { value: Amount::ZERO, script_pubkey: memo });
        let mut forward = spend(leaf, [OutPoint::new(funding.compute_txid(), 0), OutPoint::null()], outputs);
        forward.input[1].sequence = joint_sequence(Epoch(2));
        let header = bitcoin::constants::genesis_block(Network::Regtest).header;

        for spend_path in [SpendPath::KeyPath, SpendPath::Script { tier: Tier::Normal, members: 2 }] {
            let mut signed = home.sign_by(spend_path, &forward, &spent);
            signed.input[1] = later.sign_by(spend_path, &forward, &spent).input.remove(1);
            let mut log = SignerLog::new([home.vault().clone(), later.vault().clone()]);
            log.connect(BasaltHeight(7), &Block { header, txdata: vec![funding.clone(), signed] }).unwrap();

            let entries = Vec::from_iter(log.into_entries().into_iter().map(|it| (it.epoch, it.inputs)));
            assert_eq!(entries, [(Epoch(1), vec![0]), (Epoch(2), vec![1])]);
        }
    }

    /// They add an input of their own, by the key path.
    #[test]
    fn thieves_cannot_have_another_set_listed_by_naming_it_in_a_sequence() {
        let thieves = keyring();
        let members = (5..).map(producer).zip([4, 4, 3].map(Weight));
        let honest = Keyring::with(Epoch(2), federation(4, 3, 2), members, BasaltHeight(200));
        let (vault, leaf) = (thieves.vault(), thieves.vault().leaf(Tier::Normal));
        let funding = spend(leaf, [OutPoint::null()], vec![vault.output(Sats(1_000_000))]);
        let mut theft = spend(leaf, [OutPoint::new(funding.compute_txid(), 0), OutPoint::null()], vec![]);
        theft.input[1].sequence = joint_sequence(Epoch(2));
        let theft = thieves.sign_by(SpendPath::KeyPath, &theft, &vec![funding.output[0].clone(); 2]);
        let header = bitcoin::constants::genesis_block(Network::Regtest).header;

        let mut log = SignerLog::new([vault.clone(), honest.vault().clone()]);
        log.connect(BasaltHeight(7), &Block { header, txdata: vec![funding, theft] }).unwrap();
        assert_eq!(Vec::from_iter(log.into_entries().into_iter().map(|it| it.epoch)), [Epoch(1)]);
    }

    #[test]
    fn a_spend_by_a_leaf_that_the_tree_lacks_is_found() {
        let backdoor =
            |tx: &mut Transaction| tx.input[1].witness = Witness::from_slice(&[&[0x51][..], &[0xc0; 33]]);

        assert!(matches!(log(SpendPath::KeyPath, backdoor), Err(Finding::Unsigned(_, 1))));
    }
}
