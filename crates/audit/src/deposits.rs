//! What became of the payments to deposit addresses.
//!
//! Basalt does not show whose such an address is, so the audit derives those that Larkspur's blocks name. An address commits to its
//! account and its limit, so a false record names one that nobody has paid, and accuses nobody.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use bitcoin::{Block, OutPoint, Script, Txid};
use books::basalt::{BasaltBlock, BasaltTx};
use policy::tx::deposit::Deposit;
use primitives::{BasaltHeight, Epoch};
use store::{Paged, SharedStore};
use vault::{AddressTerms, DepositAddress};

use crate::addresses::{Addresses, SEARCHED};
use crate::{Finding, VaultHistory};

/// Those that were unspent when the search last [kept](DepositPayments::keep) its place. A search that goes back finds some of them again.
const UNSPENT: Paged<Vec<(Epoch, Deposit)>> = Paged::state("audit/unspent");

/// The search keeps its place after this many blocks, so that an audit which is interrupted loses little.
const KEEP_EVERY_BLOCKS: u32 = 1_008;

/// Follows every payment to the deposit addresses through Basalt's blocks. Each may lie at its address, be forwarded, or be reclaimed by its owner.
pub struct DepositPayments<'a> {
    store: SharedStore,
    basalt: &'a VaultHistory,
    addresses: Addresses,
    unspent: Unspent,
    next: BasaltHeight,
}

/// The payments that lie at their addresses, each with the set of its address.
#[derive(Default)]
struct Unspent(BTreeMap<OutPoint, (Epoch, Deposit)>);

/// A spend that is no forward, and is a theft unless its witness is the owner's.
#[must_use = "a theft would go unnoticed"]
pub struct Departure {
    by: Txid,
    deposit: Deposit,
}

impl<'a> DepositPayments<'a> {
    pub(crate) fn open(store: SharedStore, addresses: Addresses, basalt: &'a VaultHistory) -> Self {
        let unspent = UNSPENT.get(&*store).into_iter().flatten().map(|it| (it.1.outpoint, it)).collect();
        let next = SEARCHED.get(&*store, &()).unwrap_or(basalt.genesis.basalt.height);
        Self { store, basalt, addresses, unspent: Unspent(unspent), next }
    }

    /// The heights of the blocks that have yet to be read.
    pub fn wanted(&self) -> RangeInclusive<u32> {
        self.next.0..=self.basalt.height().0
    }

    /// Reads the first of them, and returns the spends that must be [checked](Departure::check) by their witnesses before the next call.
    pub fn connect_block(&mut self, block: &BasaltBlock) -> Result<Vec<Departure>, Finding> {
        if self.basalt.hash_at(self.next) != Some(block.hash) {
            return Err(Finding::BasaltMoved);
        }
        let unburied = self.basalt.buried_height().plus(1);
        if self.next == unburied || (self.next < unburied && self.next.0.is_multiple_of(KEEP_EVERY_BLOCKS)) {
            self.keep();
        }
        let forwards = self.basalt.forwards_at(self.next);
        self.next = self.next.plus(1);
        self.unspent.connect_block(block, &forwards, |script| self.addresses.terms_of(script))
    }

    /// Has the next audit go on from here. Every block before is buried, and shows no theft.
    fn keep(&self) {
        self.basalt.rest_on(self.basalt.buried_height());
        UNSPENT.put(&*self.store, &self.unspent.0.values().copied().collect());
        SEARCHED.put(&*self.store, &(), &self.next);
    }
}

impl Unspent {
    fn connect_block(
        &mut self,
        block: &BasaltBlock,
        forwards: &BTreeSet<Txid>,
        terms_of: impl Fn(&Script) -> Option<(Epoch, AddressTerms)>,
    ) -> Result<Vec<Departure>, Finding> {
        let mut departures = Vec::new();
        for tx in &block.transactions {
            departures.extend(self.spend(tx, forwards.contains(&tx.txid))?);
            for (vout, output) in (0..).zip(&tx.outputs) {
                if let Some((epoch, terms)) = terms_of(&output.script_pubkey) {
                    let outpoint = OutPoint::new(tx.txid, vout);
                    self.0.insert(outpoint, (epoch, Deposit::new(outpoint, output.value.into(), terms)));
                }
            }
        }
        Ok(departures)
    }

    fn spend(&mut self, tx: &BasaltTx, is_forward: bool) -> Result<Vec<Departure>, Finding> {
        let mut departures = Vec::new();
        // A forward's memo has an entry for each input after the first.
        let mut entries =
            std::iter::once(None).chain(chain::forward_entries(&tx.outputs).into_iter().map(Some));
        let memo = chain::ForwardMemo::of(&tx.outputs);
        for (index, input) in tx.inputs.iter().enumerate() {
            let entry = if is_forward { entries.next().flatten() } else { None };
            let Some((epoch, deposit)) = self.0.remove(input) else { continue };
            let Some((account, named)) = entry else {
                departures.push(Departure { by: tx.txid, deposit });
                continue;
            };
            let said = memo.as_ref().and_then(|memo| memo.entries.get(index.checked_sub(1)?));
            if account != deposit.account || said.is_some_and(|&it| it != (deposit.terms(), deposit.amount)) {
                return Err(Finding::DepositStolen(tx.txid, deposit.outpoint, deposit.amount));
            }
            let excess = deposit.amount.saturating_sub(named + deposit.terms().fee_limit(deposit.amount));
            if excess.0 > 0 {
                return Err(Finding::DepositStolen(tx.txid, deposit.outpoint, excess));
            }
            if memo.as_ref().is_some_and(|memo| memo.epoch != epoch) {
                return Err(Finding::MisnamedDeposit(tx.txid, deposit.outpoint));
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
    use chain::Watch;
    use chain::testing::{Setup, account};
    use primitives::{Key, Sats};

    use super::*;

    const PAID: Sats = Sats(1_000_000);
    const LIMIT: Sats = Sats(10_000);

    fn tx(name: &str, inputs: Vec<OutPoint>, outputs: Vec<TxOut>) -> BasaltTx {
        let (txid, first_witness) = (Txid::hash(name.as_bytes()), Default::default());
        BasaltTx { txid, time_locked: false, first_witness, may_reclaim: false, inputs, outputs }
    }

    /// A payment to the address of account 0 is spent beside a memo with `entry`. Returns how many spends need their witnesses checked.
    fn follow(named: impl Fn(Watch) -> Watch, entry: (Key, Sats), is_forward: bool) -> Result<usize, Sats> {
        follow_memo(named, chain::deposit_memo(&[entry]), is_forward)
    }

    fn follow_memo(
        named: impl Fn(Watch) -> Watch,
        script_pubkey: bitcoin::ScriptBuf,
        is_forward: bool,
    ) -> Result<usize, Sats> {
        judge(named, script_pubkey, is_forward).map_err(|finding| match finding {
            Finding::DepositStolen(.., taken) => taken,
            other => panic!("{other}"),
        })
    }

    fn judge(
        named: impl Fn(Watch) -> Watch,
        script_pubkey: bitcoin::ScriptBuf,
        is_forward: bool,
    ) -> Result<usize, Finding> {
        let vault = vault::testing::derived(&Setup::default().genesis().first_signers().unwrap());
        let payment =
            tx("payment", vec![], vec![vault.deposit_address(account(0).key(), LIMIT).output(PAID)]);
        let outpoint = OutPoint::new(payment.txid, 0);
        let memo = TxOut { value: bitcoin::Amount::ZERO, script_pubkey };
        let spend = tx(
            "spend",
            vec![OutPoint::null(), outpoint],
            vec![vault.output(PAID), vault.output(Sats(330)), memo],
        );
        let watch = Watch { epoch: Epoch::ZERO, account: account(0).key(), max_fee: LIMIT, customers: None };
        let store = store::MemoryStore::shared();
        crate::addresses::note(&*store, &named(watch));
        let addresses = Addresses::derive(store, &Setup::default().genesis(), &[vault], &[], drop);
        let forwards = BTreeSet::from_iter(is_forward.then_some(spend.txid));
        let (hash, transactions) = (BlockHash::all_zeros(), vec![payment, spend]);

        let block = BasaltBlock {
            hash,
            parent: hash,
            time: 0,
            bits: Default::default(),
            signature: None,
            transactions,
        };

        Ok(Unspent::default().connect_block(&block, &forwards, |script| addresses.terms_of(script))?.len())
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

    #[test]
    fn a_forward_that_names_another_customer_has_stolen_the_payment() {
        let naming = |customer| {
            let entries = vec![(AddressTerms { account: account(0).key(), max_fee: LIMIT, customer }, PAID)];
            follow_memo(
                |it| it,
                chain::ForwardMemo { epoch: Epoch::ZERO, charge: LIMIT, entries }.script(),
                true,
            )
        };

        assert_eq!([naming(None), naming(Some(7))], [Ok(0), Err(PAID)]);
    }

    #[test]
    fn a_forward_that_names_another_set_than_that_of_the_address_is_found() {
        let naming = |epoch| {
            let entries = vec![(AddressTerms::plain(account(0).key(), LIMIT), PAID)];
            judge(|it| it, chain::ForwardMemo { epoch, charge: LIMIT, entries }.script(), true)
        };

        assert_eq!(naming(Epoch::ZERO), Ok(0));
        assert!(matches!(naming(Epoch(1)), Err(Finding::MisnamedDeposit(..))));
    }

    #[test]
    fn a_memo_does_not_excuse_a_spend_that_the_books_do_not_take_for_a_forward() {
        assert_eq!(follow(|it| it, (account(0).key(), PAID), false), Ok(1));
    }

    #[test]
    fn a_false_record_of_an_address_accuses_nobody() {
        let honest = (account(0).key(), PAID.saturating_sub(LIMIT));
        let lies: [fn(Watch) -> Watch; 4] = [
            |it| Watch { account: account(1).key(), ..it },
            |it| Watch { max_fee: Sats(1), ..it },
            |it| Watch { customers: Some((0..=0).into()), ..it },
            |it| Watch { epoch: Epoch(9), ..it },
        ];

        assert_eq!(lies.map(|lie| follow(lie, honest, true)), [Ok(0); 4]);
    }
}
