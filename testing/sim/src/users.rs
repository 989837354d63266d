//! What the network's users do, and their own record of it.

use std::collections::BTreeSet;

use basalt::faucet::{self, Faucet};
use basalt::{Rate, filler};
use bitcoin::opcodes::OP_TRUE;
use bitcoin::opcodes::all::OP_DROP;
use bitcoin::script::{Builder, PushBytesBuf};
use bitcoin::{Amount, OutPoint, ScriptBuf, Transaction, TxIn, TxOut, Witness, absolute, transaction};
use chain::testing::account;
use chain::{Reference, Request};
use primitives::{Height, Key, RequestId, Sats};
use rand::Rng;
use rand::seq::IteratorRandom;
use vault::Vault;

use crate::topology::ACCOUNTS;
use crate::withdrawals::{Payer, Signing, Withdrawal};
use crate::{Cluster, Depositors, HostId, SeededRng};

/// A pin or a filler is this many tenths of the largest transaction, and so fills most of its cluster.
const LARGE_TENTHS: u64 = 8;
const PIN_CHANGE: Amount = Amount::from_sat(330);

/// Enough to be worth sweeping.
const FORGED_BATON: Amount = Amount::from_sat(5_000_000);

/// Everyone who has money on Larkspur.
pub struct Users {
    /// The maximum fee with which they first sign a withdrawal. Whenever they send it again, they offer any fee.
    pub first_offer: Sats,
    /// Those who pay their own deposit addresses.
    pub depositors: Depositors,
    /// With it, half of the withdrawals have a reference, and are signed in any way and any number of times.
    pub(crate) references: Option<SeededRng>,
    accounts: Vec<Payer>,
    pub(crate) withdrawals: Vec<Withdrawal>,
    deposits: Vec<Deposit>,
    /// Deposits and forged batons, mined or not.
    pub(crate) paid_to_the_vault: Vec<Transaction>,
    faucet: Faucet,
}

/// Each is for an account of its own.
pub(crate) struct Deposit {
    pub(crate) coin: OutPoint,
    pub(crate) account: Key,
    pub(crate) amount: Sats,
}

impl Users {
    /// Users who have done nothing yet.
    pub fn new(cluster: &Cluster) -> Self {
        Self {
            first_offer: Sats::MAX,
            depositors: Depositors::new(rand::SeedableRng::from_seed(cluster.genesis().hash().0)),
            references: None,
            accounts: (0..ACCOUNTS).map(|number| Payer::new(cluster.genesis().hash(), number)).collect(),
            withdrawals: Vec::new(),
            deposits: Vec::new(),
            paid_to_the_vault: Vec::new(),
            faucet: Faucet::default(),
        }
    }

    /// The output that each of their withdrawals asks for. No two are alike.
    pub fn payments(&self) -> impl Iterator<Item = &TxOut> {
        self.withdrawals.iter().map(|it| &it.payment)
    }

    /// Signs a withdrawal and hands it to one host, once. `None` if the account could not afford it.
    pub fn withdraw(
        &mut self,
        cluster: &mut Cluster,
        at: HostId,
        from: usize,
        amount: Sats,
    ) -> Option<Request> {
        self.accounts.get_mut(from)?.reserve(amount)?;
        let number = self.withdrawals.len();
        let has_reference = self.references.as_mut().is_some_and(Rng::random);
        let reference = number.to_string().parse::<Reference>().ok().filter(|_| has_reference);
        let script = recipient(number).to_p2wsh();
        self.withdrawals.push(Withdrawal::new(from, script, amount, reference.unwrap_or_default()));
        Some(self.sign_and_send(cluster, at, number))
    }

    /// Now and then a user has lost track of a withdrawal that has a reference, and signs it again. Most are still on their way.
    pub(crate) fn sign_again(&mut self, cluster: &mut Cluster, at: HostId) {
        let Some(rng) = &mut self.references else { return };
        let recent = if rng.random_ratio(3, 4) { 1 } else { usize::MAX };
        let candidates = self.withdrawals.iter().enumerate().rev().filter(|(_, it)| !it.reference.is_empty());
        if rng.random_ratio(1, 15)
            && let Some((number, withdrawal)) = candidates.take(recent).choose(rng)
            && self.accounts[withdrawal.payer].reserve(Sats::ZERO).is_some()
        {
            self.sign_and_send(cluster, at, number);
        }
    }

    fn sign_and_send(&mut self, cluster: &mut Cluster, at: HostId, number: usize) -> Request {
        let withdrawal = &mut self.withdrawals[number];
        let tip = cluster.replica(at).map_or(Height::ZERO, |replica| replica.chain().tip().height);
        let draw = |rng: &mut SeededRng| match rng.random_range(0..4) {
            0 => Signing::Named(tip.plus(rng.random_range(0..5))),
            1 => Signing::Named(Height::MAX),
            _ => Signing::Nonce,
        };
        let rng = self.references.as_mut().filter(|_| !withdrawal.reference.is_empty());
        let signing = rng.map_or(Signing::Nonce, draw);
        let [first, again] = self.accounts[withdrawal.payer].sign(withdrawal, signing, self.first_offer);
        cluster.call(at, |replica, _| replica.submit(first));
        again
    }

    /// Users look for their unsaved withdrawals on the chain of a host that has just answered, and so has synced its disk.
    pub(crate) fn look_at(&mut self, cluster: &Cluster, saved: &BTreeSet<RequestId>, host: HostId) {
        if cluster.is_ready(host) && !cluster.is_hostile(host) {
            self.withdrawals.iter_mut().for_each(|it| it.look_at(cluster, saved, host));
        }
    }

    /// Sends `host` the unsaved withdrawals again.
    pub(crate) fn resend(&self, cluster: &mut Cluster, saved: &BTreeSet<RequestId>, host: HostId) {
        self.withdrawals.iter().for_each(|it| it.resend(cluster, saved, host));
    }

    /// Pays `vault` on Basalt, for a new account.
    pub fn deposit(&mut self, cluster: &mut Cluster, vault: &Vault, amount: Sats) {
        let account = account(ACCOUNTS + self.deposits.len()).key();
        let mut outputs = [
            vault.output(amount),
            TxOut { value: Amount::ZERO, script_pubkey: chain::deposit_memo(&[(account, amount)]) },
        ];
        // Every other wallet sorts its outputs (BIP 69), which puts the memo first.
        let vout = self.deposits.len() % outputs.len();
        outputs.rotate_right(vout);
        if let Some(txid) = self.pay_the_vault(cluster, &outputs) {
            self.deposits.push(Deposit { coin: OutPoint::new(txid, vout as u32), account, amount });
        }
    }

    /// A pool pays `vault` for a new account, from the coinbase of a block that it finds at once.
    pub(crate) fn deposit_a_reward(&mut self, cluster: &mut Cluster, vault: &Vault, amount: Sats) {
        let account = account(ACCOUNTS + self.deposits.len()).key();
        let memo = TxOut { value: Amount::ZERO, script_pubkey: chain::deposit_memo(&[(account, amount)]) };
        if let Some((coinbase, coin)) = cluster.mine_paying(&[vault.output(amount), memo]) {
            self.deposits.push(Deposit { coin, account, amount });
            self.paid_to_the_vault.push(coinbase);
        }
    }

    /// The senders of up to `most` deposits that are in the mempool take their money back. Returns the accounts that those were for.
    pub fn double_spend(&self, cluster: &mut Cluster, most: usize) -> Vec<Key> {
        let taken_back = self.deposits.iter().filter(|deposit| {
            let pending = cluster.ledger().mempool().entries().find(|entry| entry.txid == deposit.coin.txid);
            let rival = pending.map(|entry| faucet::double_spend(&entry.tx));
            rival.is_some_and(|rival| cluster.broadcast(rival).is_ok())
        });
        taken_back.map(|deposit| deposit.account).take(most).collect()
    }

    /// Pays `vault` with no memo, which adds to the reserve.
    pub fn top_up(&mut self, cluster: &mut Cluster, vault: &Vault, amount: Sats) {
        self.pay_the_vault(cluster, &[vault.output(amount)]);
    }

    /// A recipient of a pending payout hangs a large spend on it. False if none can.
    pub fn pin(&self, cluster: &mut Cluster, rate: Rate) -> bool {
        let vbytes = cluster.ledger().rules().max_tx_vbytes * LARGE_TENTHS / 10;
        let child = self.child(cluster, rate.fee(vbytes), vec![filler::padding(vbytes)]);
        child.is_some_and(|child| cluster.broadcast(child).is_ok())
    }

    /// A recipient spends its pending payment together with a stranger's stuck transaction, and pays `rate` for both. Beside the payout
    /// alone, that small child looks rich. False if none can.
    pub fn spend_with_a_stuck_parent(&mut self, cluster: &mut Cluster, rate: Rate) -> bool {
        let (rules, script) = (cluster.ledger().rules(), recipient(usize::from(u16::MAX)));
        let vbytes = rules.max_tx_vbytes / 2;
        let outputs =
            [TxOut { value: PIN_CHANGE, script_pubkey: script.to_p2wsh() }, filler::padding(vbytes)];
        let stuck = self.faucet.pay(cluster.ledger(), &outputs, Some(rules.min_relay_rate)).ok();
        let Some((stuck, mut child)) = stuck.zip(self.child(cluster, rate.fee(vbytes), Vec::new())) else {
            return false;
        };
        let (previous_output, witness) =
            (OutPoint::new(stuck.compute_txid(), 0), Witness::from_slice(&[script]));
        child.input.push(TxIn { previous_output, witness, ..TxIn::default() });
        [stuck, child].into_iter().all(|tx| cluster.broadcast(tx).is_ok())
    }

    /// A spend of the first pending payment that can pay `fee`.
    fn child(&self, cluster: &Cluster, fee: Amount, more_outputs: Vec<TxOut>) -> Option<Transaction> {
        let mut pending = cluster.ledger().mempool().entries().flat_map(|entry| {
            (0..).zip(&entry.tx.output).map(|(vout, output)| (OutPoint::new(entry.txid, vout), output))
        });
        let (coin, number, value) = pending.find_map(|(coin, output)| {
            let number = self.withdrawals.iter().position(|withdrawal| withdrawal.payment == *output)?;
            Some((coin, number, output.value.checked_sub(fee).filter(|&rest| rest >= PIN_CHANGE)?))
        })?;
        Some(Transaction {
            version: transaction::Version::TWO,
            lock_time: absolute::LockTime::ZERO,
            input: vec![TxIn {
                previous_output: coin,
                witness: Witness::from_slice(&[recipient(number)]),
                ..TxIn::default()
            }],
            output: [vec![TxOut { value, script_pubkey: ScriptBuf::new().to_p2wsh() }], more_outputs]
                .concat(),
        })
    }

    /// Strangers send about `blocks` blocks' worth at `rate`. Blocks of Bitcoin's size are filled with signature operations,
    /// which takes few bytes, and smaller ones with padding. False if Basalt refused any of it.
    pub fn fill(&mut self, cluster: &mut Cluster, rate: Rate, blocks: u32) -> bool {
        let rules = cluster.ledger().rules().clone();
        let mut send = |cluster: &mut Cluster, outputs: &[TxOut]| {
            let tx = self.faucet.pay(cluster.ledger(), outputs, Some(rate)).ok()?;
            cluster.broadcast(tx).ok()
        };
        if rules.max_tx_vbytes < filler::HEAVY_SPEND_VBYTES {
            let vbytes = rules.max_tx_vbytes * LARGE_TENTHS / 10;
            let count = u64::from(blocks) * rules.max_block_vbytes / vbytes;
            return (0..count).all(|_| send(cluster, &[filler::padding(vbytes)]).is_some());
        }
        (0..blocks * filler::HEAVY_SPENDS_IN_A_BLOCK).all(|_| {
            let funding = send(cluster, &filler::heavy_coins(rate));
            funding.is_some_and(|txid| cluster.broadcast(filler::heavy_spend(txid, rate)).is_ok())
        })
    }

    /// Strangers keep two blocks' worth of small transactions in the mempool at `rate`, so nothing that pays less finds a gap. The estimate
    /// for later blocks does not show them.
    pub fn crowd(&mut self, cluster: &mut Cluster, rate: Rate) {
        while cluster.ledger().mempool().vbytes() < 2 * cluster.ledger().rules().max_block_vbytes
            && let Ok(tx) = self.faucet.pay(cluster.ledger(), &[filler::padding(100)], Some(rate))
            && cluster.broadcast(tx).is_ok()
        {}
    }

    /// A stranger pays the vault in a transaction that is a copy of the newest payout in all but its inputs: a baton,
    /// a commitment, and one payment more. Only its descent tells it from a real one. False if there is nothing to copy.
    pub fn forge_baton(&mut self, cluster: &mut Cluster) -> bool {
        let custody = cluster.hosts().find_map(|host| Some(cluster.replica(host)?.custody()));
        let Some(baton) = custody.and_then(|custody| custody.basalt().baton()) else { return false };
        // The payment is the faucet's change.
        let mut commitment = b"LKB".to_vec();
        commitment.extend(baton.paid.next().0.to_le_bytes());
        commitment.extend(baton.relies_on.height.0.to_le_bytes());
        commitment.extend(baton.relies_on.hash.0);
        commitment.extend(baton.fees.0.to_le_bytes());
        commitment.extend(
            [baton.prices.rate.sat_per_kvb(), baton.prices.deposit_fee.0]
                .into_iter()
                .flat_map(|it| (it as u32).to_le_bytes()),
        );
        let Ok(commitment) = PushBytesBuf::try_from(commitment) else { return false };
        let payout = cluster.ledger().coins().into_iter().find(|&(coin, _)| coin == baton.outpoint);
        let Some((_, home)) = payout else { return false };
        let outputs = [
            TxOut { value: FORGED_BATON, script_pubkey: home.output.script_pubkey.clone() },
            TxOut { value: Amount::ZERO, script_pubkey: ScriptBuf::new_op_return(commitment) },
        ];
        self.pay_the_vault(cluster, &outputs).is_some()
    }

    fn pay_the_vault(&mut self, cluster: &mut Cluster, outputs: &[TxOut]) -> Option<bitcoin::Txid> {
        let tx = self.faucet.pay(cluster.ledger(), outputs, None).ok()?;
        cluster.broadcast(tx.clone()).ok().inspect(|_| self.paid_to_the_vault.push(tx))
    }

    /// The deposits that Basalt has mined. One that the market has left behind is its sender's problem.
    pub(crate) fn mined_deposits<'a>(&'a self, cluster: &'a Cluster) -> impl Iterator<Item = &'a Deposit> {
        self.deposits.iter().filter(|deposit| cluster.ledger().locate(&deposit.coin.txid).is_some())
    }

    /// The opening accounts, and those of the depositors.
    pub(crate) fn accounts(&self) -> impl Iterator<Item = Key> {
        let opening = (0..self.accounts.len()).map(|index| account(index).key());
        opening.chain(self.deposits.iter().map(|deposit| deposit.account)).chain(self.depositors.accounts())
    }
}

/// Anyone can satisfy it.
fn recipient(number: usize) -> ScriptBuf {
    Builder::new()
        .push_slice((number as u64).to_le_bytes())
        .push_opcode(OP_DROP)
        .push_opcode(OP_TRUE)
        .into_script()
}
