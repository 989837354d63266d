//! Who signed each input that the vault ever spent.
//!
//! A signature by an aggregate key does not show its signers. But every such key is derived from the signer set, so
//! rebuilding the address tells which devices and members stand behind it, and all of them had to take part.

use std::collections::BTreeMap;

use bitcoin::{Amount, Block, BlockHash, OutPoint, ScriptBuf, Transaction, Txid};
use books::coins::CONNECTOR;
use policy::tx::joint::joint_epoch;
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
    finding: Option<Finding>,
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
        Self { vaults, unspent: BTreeMap::new(), last_block: None, entries: Vec::new(), finding: None }
    }

    /// Reads the next block.
    pub fn connect(&mut self, height: BasaltHeight, block: &Block) -> Result<(), Finding> {
        if self.last_block.replace(block.block_hash()).is_some_and(|last| last != block.header.prev_blockhash)
        {
            return Err(Finding::BasaltMoved);
        }
        block.txdata.iter().for_each(|transaction| self.read(height, transaction));
        Ok(())
    }

    /// All spends so far, oldest first, and the worst that is known of an input whose signers it cannot name.
    ///
    /// Such an input does not end the list, or thieves would add one of their own to hide whose keys they used.
    pub fn finish(self) -> (Vec<Signed>, Option<Finding>) {
        (self.entries, self.finding)
    }

    fn note(&mut self, finding: Finding) {
        self.finding.take_if(|known| finding.is_conclusive() && !known.is_conclusive());
        self.finding.get_or_insert(finding);
    }

    fn read(&mut self, height: BasaltHeight, transaction: &Transaction) {
        let txid = transaction.compute_txid();
        // After a forward's connector come payments to the deposit addresses of the same set, unless they name another.
        let first =
            transaction.input.first().and_then(|input| self.unspent.get(&input.previous_output)).cloned();
        // A signature by the key path would pass for any set's, so thieves could blame one that had no part.
        let may_name = first.as_ref().is_some_and(|first| self.is_forward(transaction, first));
        for (index, input) in transaction.input.iter().enumerate() {
            let own = self.unspent.remove(&input.previous_output).map(|(vault, _)| vault);
            let vault = match joint_epoch(input.sequence).filter(|_| may_name && own.is_none()) {
                Some(named) => {
                    let vault = self.vaults.values().find(|it| it.epoch() == named).cloned();
                    // No handover has named that set yet, so nothing else shows that the node withholds its seating.
                    if vault.is_none() {
                        self.note(Finding::SignersUnknown(txid, named));
                    }
                    vault
                }
                None => own.or_else(|| first.as_ref().map(|(first, _)| first.clone())),
            };
            let Some(vault) = vault else { continue };
            let is_quorum = |(spend_path, seats): &(SpendPath, Vec<Seat>)| {
                vault.leaf(spend_path.tier()).smallest_quorum(seats.clone()).is_some()
            };
            let Some((spend_path, seats)) = vault.signers_of(&input.witness).filter(is_quorum) else {
                self.note(Finding::Unsigned(txid, index));
                continue;
            };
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
    use policy::tx::joint::joint_sequence;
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
        let (entries, finding) = log.finish();
        finding.map_or(Ok(entries), Err)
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

    /// The sets and inputs that are listed for a joint forward, if the log has the vaults of this many of its two sets.
    fn joint_log(spend_path: SpendPath, known: usize) -> (Vec<(Epoch, Vec<usize>)>, Option<Finding>) {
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

        let mut signed = home.sign_by(spend_path, &forward, &spent);
        signed.input[1] = later.sign_by(spend_path, &forward, &spent).input.remove(1);
        let mut log = SignerLog::new([home.vault().clone(), later.vault().clone()].into_iter().take(known));
        log.connect(BasaltHeight(7), &Block { header, txdata: vec![funding, signed] }).unwrap();
        let (entries, finding) = log.finish();
        (entries.into_iter().map(|it| (it.epoch, it.inputs)).collect(), finding)
    }

    const BY_SCRIPT: SpendPath = SpendPath::Script { tier: Tier::Normal, members: 2 };

    #[test]
    fn a_payment_in_a_joint_forward_is_listed_with_its_own_set() {
        for spend_path in [SpendPath::KeyPath, BY_SCRIPT] {
            assert_eq!(joint_log(spend_path, 2), (vec![(Epoch(1), vec![0]), (Epoch(2), vec![1])], None));
        }
    }

    #[test]
    fn nobody_is_accused_or_listed_for_it_if_the_node_withholds_that_sets_seating() {
        for spend_path in [BY_SCRIPT, SpendPath::KeyPath] {
            let (entries, finding) = joint_log(spend_path, 1);

            assert_eq!(finding.as_ref().map(Finding::is_conclusive), Some(false), "{finding:?}");
            assert_eq!(entries, [(Epoch(1), vec![0])]);
        }
    }

    #[test]
    fn thieves_cannot_hide_whose_keys_they_used_by_adding_an_input_of_another_kind() {
        let thieves = keyring();
        let (vault, leaf) = (thieves.vault(), thieves.vault().leaf(Tier::Normal));
        let funding = spend(leaf, [OutPoint::null()], vec![vault.output(Sats(1_000_000)); 3]);
        let coin = |vout| OutPoint::new(funding.compute_txid(), vout);
        let theft = spend(leaf, [coin(0), OutPoint::null(), coin(1)], vec![]);
        let mut theft = thieves.sign_by(SpendPath::KeyPath, &theft, &funding.output);
        theft.input[1].witness = Witness::from_slice(&[&[0x30; 71][..], &[2; 33]]);
        let (txid, header) =
            (theft.compute_txid(), bitcoin::constants::genesis_block(Network::Regtest).header);

        let mut log = SignerLog::new([vault.clone()]);
        log.connect(BasaltHeight(7), &Block { header, txdata: vec![funding, theft] }).unwrap();
        let (entries, finding) = log.finish();
        assert_eq!((&entries[0].inputs, finding), (&vec![0, 2], Some(Finding::Unsigned(txid, 1))));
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
        let (entries, finding) = log.finish();
        assert_eq!((Vec::from_iter(entries.into_iter().map(|it| it.epoch)), finding), (vec![Epoch(1)], None));
    }

    #[test]
    fn a_spend_by_a_leaf_that_the_tree_lacks_is_found() {
        let backdoor =
            |tx: &mut Transaction| tx.input[1].witness = Witness::from_slice(&[&[0x51][..], &[0xc0; 33]]);

        assert!(matches!(log(SpendPath::KeyPath, backdoor), Err(Finding::Unsigned(_, 1))));
    }
}
