//! What became of the payments to deposit addresses.
//!
//! Basalt does not show whose such an address is, so the audit starts from the sightings in Larkspur's blocks. Anyone can write a false
//! one. So a sighting counts only if the transaction that it names pays its amount to its address, at whatever height.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{Block, OutPoint, Txid};
use books::basalt::{BasaltBlock, BasaltTx};
use chain::Sighting;
use policy::tx::deposit::Deposit;
use primitives::Epoch;
use vault::{DepositAddress, DepositAddresses, Vault};

use crate::Finding;

/// Follows the sighted payments through Basalt's blocks. Each may lie at its address, be forwarded, or be reclaimed by its owner.
pub struct SightedPayments<'a> {
    addresses: BTreeMap<Epoch, DepositAddresses>,
    /// What the sightings say of the transactions that have yet to be read.
    claimed: BTreeMap<Txid, BTreeSet<(Epoch, Deposit)>>,
    unspent: BTreeMap<OutPoint, Deposit>,
    forwards: &'a BTreeSet<Txid>,
}

/// A spend that is no forward, and is a theft unless its witness is the owner's.
#[must_use = "a theft would go unnoticed"]
pub struct Departure {
    by: Txid,
    deposit: Deposit,
}

impl<'a> SightedPayments<'a> {
    pub(crate) fn new(sightings: &[Sighting], vaults: &[Vault], forwards: &'a BTreeSet<Txid>) -> Self {
        let mut claimed = BTreeMap::<_, BTreeSet<_>>::new();
        for it in sightings {
            let deposit = Deposit::new(it.outpoint, it.amount, it.terms());
            claimed.entry(it.outpoint.txid).or_default().insert((it.epoch, deposit));
        }
        let addresses = vaults.iter().map(|vault| (vault.epoch(), vault.deposit_addresses())).collect();
        Self { addresses, claimed, unspent: BTreeMap::new(), forwards }
    }

    /// Whether no later block can concern it.
    pub fn is_done(&self) -> bool {
        self.claimed.is_empty() && self.unspent.is_empty()
    }

    /// Reads the next block of the history, and returns the spends that must be [checked](Departure::check) by their witnesses.
    pub fn connect_block(&mut self, block: &BasaltBlock) -> Result<Vec<Departure>, Finding> {
        let mut departures = Vec::new();
        for tx in &block.transactions {
            departures.extend(self.spend(tx)?);
            for (epoch, deposit) in self.claimed.remove(&tx.txid).unwrap_or_default() {
                if self.is_paid_by(tx, epoch, &deposit) {
                    self.unspent.insert(deposit.outpoint, deposit);
                }
            }
        }
        Ok(departures)
    }

    fn is_paid_by(&self, tx: &BasaltTx, epoch: Epoch, deposit: &Deposit) -> bool {
        let output = tx.outputs.get(deposit.outpoint.vout as usize);
        output.zip(self.addresses.get(&epoch)).is_some_and(|(output, set)| {
            output.value == deposit.amount.into() && output.script_pubkey == set.script_of(deposit.terms())
        })
    }

    fn spend(&mut self, tx: &BasaltTx) -> Result<Vec<Departure>, Finding> {
        let mut departures = Vec::new();
        // A forward's memo has an entry for each input after the first.
        let mut entries = std::iter::once(None).chain(chain::memo_entries(&tx.outputs).map(Some));
        let is_forward = self.forwards.contains(&tx.txid);
        for input in &tx.inputs {
            let entry = if is_forward { entries.next().flatten() } else { None };
            let Some(deposit) = self.unspent.remove(input) else { continue };
            let Some((account, named)) = entry else {
                departures.push(Departure { by: tx.txid, deposit });
                continue;
            };
            if account != deposit.account {
                return Err(Finding::DepositStolen(tx.txid, deposit.outpoint, deposit.amount));
            }
            let excess = deposit.amount.saturating_sub(named + deposit.terms().fee_limit(deposit.amount));
            if excess.0 > 0 {
                return Err(Finding::DepositStolen(tx.txid, deposit.outpoint, excess));
            }
        }
        Ok(departures)
    }
}

impl Departure {
    /// Checks that each of `departures` is a reclaim. `block` is theirs, with its witnesses.
    pub fn check(departures: &[Self], block: &Block) -> Result<(), Finding> {
        let inputs = block.txdata.iter().flat_map(|tx| &tx.input);
        let reclaims = inputs.filter(|input| DepositAddress::reclaimed_by(&input.witness).is_some());
        let reclaimed = BTreeSet::from_iter(reclaims.map(|input| input.previous_output));
        match departures.iter().find(|it| !reclaimed.contains(&it.deposit.outpoint)) {
            Some(Self { by, deposit }) => Err(Finding::DepositStolen(*by, deposit.outpoint, deposit.amount)),
            None => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::hashes::Hash;
    use bitcoin::{BlockHash, TxOut};
    use chain::Sighted;
    use chain::testing::{Setup, account};
    use primitives::{BasaltHeight, Key, Sats};

    use super::*;

    const PAID: Sats = Sats(1_000_000);
    const LIMIT: Sats = Sats(10_000);

    fn tx(name: &str, inputs: Vec<OutPoint>, outputs: Vec<TxOut>) -> BasaltTx {
        let (txid, first_witness) = (Txid::hash(name.as_bytes()), Default::default());
        BasaltTx { txid, time_locked: false, first_witness, may_reclaim: false, inputs, outputs }
    }

    /// A payment to the address of account 0 is spent beside a memo with `entry`. Returns how many spends need their witnesses checked.
    fn follow(
        sighted: impl Fn(Sighting) -> Sighting,
        entry: (Key, Sats),
        is_forward: bool,
    ) -> Result<usize, Sats> {
        let vault = vault::testing::derived(&Setup::default().genesis().first_signers().unwrap());
        let payment =
            tx("payment", vec![], vec![vault.deposit_address(account(0).key(), LIMIT).output(PAID)]);
        let outpoint = OutPoint::new(payment.txid, 0);
        let memo = TxOut { value: bitcoin::Amount::ZERO, script_pubkey: chain::deposit_memo(&[entry]) };
        let spend = tx("spend", vec![OutPoint::null(), outpoint], vec![vault.output(PAID), memo]);
        let sighting = Sighting {
            height: BasaltHeight(7),
            event: Sighted::Paid,
            outpoint,
            amount: PAID,
            epoch: Epoch::ZERO,
            account: account(0).key(),
            max_fee: LIMIT,
            customer: None,
        };
        let forwards = BTreeSet::from_iter(is_forward.then_some(spend.txid));
        let (hash, transactions) = (BlockHash::all_zeros(), vec![payment, spend]);

        let mut payments = SightedPayments::new(&[sighted(sighting)], &[vault], &forwards);
        match payments.connect_block(&BasaltBlock {
            hash,
            parent: hash,
            time: 0,
            bits: Default::default(),
            signature: None,
            transactions,
        }) {
            Ok(departures) => Ok(departures.len()),
            Err(Finding::DepositStolen(.., taken)) => Err(taken),
            Err(other) => panic!("{other}"),
        }
    }

    #[test]
    fn a_forward_may_take_a_payments_limit_and_not_a_satoshi_more() {
        let charged = |fee| follow(|it| it, (account(0).key(), PAID.saturating_sub(fee)), true);

        assert_eq!([charged(LIMIT), charged(LIMIT + Sats(1))], [Ok(0), Err(Sats(1))]);
    }

    #[test]
    fn a_forward_that_credits_another_account_has_stolen_the_payment() {
        assert_eq!(follow(|it| it, (account(1).key(), PAID), true), Err(PAID));
    }

    /// The only sighting is of another payment.
    #[test]
    #[should_panic(expected = "the audit passes the theft")]
    fn the_theft_of_a_payment_without_a_sighting_is_found() {
        let of_another = |it| Sighting { outpoint: OutPoint::new(Txid::hash(b"another"), 0), ..it };
        assert_eq!(
            follow(of_another, (account(1).key(), PAID), true),
            Err(PAID),
            "the audit passes the theft"
        );
    }

    #[test]
    fn a_memo_does_not_excuse_a_spend_that_the_books_do_not_take_for_a_forward() {
        assert_eq!(follow(|it| it, (account(0).key(), PAID), false), Ok(1));
    }

    #[test]
    fn a_false_sighting_accuses_nobody() {
        let honest = (account(0).key(), PAID.saturating_sub(LIMIT));
        let lies: [fn(Sighting) -> Sighting; 4] = [
            |it| Sighting { account: account(1).key(), ..it },
            |it| Sighting { max_fee: Sats(1), ..it },
            |it| Sighting { amount: PAID + PAID, ..it },
            |it| Sighting { epoch: Epoch(9), ..it },
        ];

        assert_eq!(lies.map(|lie| follow(lie, honest, true)), [Ok(0); 4]);
    }
}
