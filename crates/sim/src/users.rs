//! What the network's users do, and their own record of it.

use basalt::faucet::Faucet;
use bitcoin::opcodes::OP_TRUE;
use bitcoin::opcodes::all::OP_DROP;
use bitcoin::script::{Builder, PushBytesBuf};
use bitcoin::{Amount, OutPoint, ScriptBuf, Transaction, TxIn, TxOut, Witness, absolute, transaction};
use chain::testing::account;
use chain::{GenesisHash, Request};
use vault::{Key, Sats, Vault};

use crate::blueprint::{ACCOUNTS, OPENING_BALANCE};
use crate::{Cluster, HostId};

/// A pin has one output of 43 vB for this much of the largest transaction, and so fills most of its cluster.
const VBYTES_PER_PIN_OUTPUT: u64 = 50;
const PIN_OUTPUT: Amount = Amount::from_sat(330);
/// For each output: just over 1 sat/vB.
const PIN_FEE: Amount = Amount::from_sat(48);

/// Enough to be worth sweeping.
const FORGED_BATON: Amount = Amount::from_sat(5_000_000);

/// Everyone who has money on Larkspur.
pub struct Users {
    network: GenesisHash,
    fee: Sats,
    /// Each opening account's next nonce, and what it has left once all that it asked for is recorded.
    accounts: Vec<(u64, Sats)>,
    pub(crate) withdrawals: Vec<Withdrawal>,
    deposits: Vec<Deposit>,
    faucet: Faucet,
}

/// Each goes to a recipient of its own, so a payment shows which withdrawal it is for.
pub(crate) struct Withdrawal {
    pub(crate) request: Request,
    pub(crate) payment: TxOut,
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
            network: cluster.genesis().hash(),
            fee: cluster.genesis().params.withdrawal_fee,
            accounts: vec![(0, OPENING_BALANCE); ACCOUNTS],
            withdrawals: Vec::new(),
            deposits: Vec::new(),
            faucet: Faucet::default(),
        }
    }

    /// Signs a withdrawal and hands it to one host, once. `None` if the account could not afford it.
    pub fn withdraw(
        &mut self,
        cluster: &mut Cluster,
        at: HostId,
        from: usize,
        amount: Sats,
    ) -> Option<Request> {
        let (nonce, balance) = self.accounts.get_mut(from)?;
        *balance = balance.checked_sub(amount + self.fee)?;
        let script = recipient(self.withdrawals.len()).to_p2wsh();
        let request = Request::withdraw(self.network, &account(from), *nonce, script.clone(), amount);
        *nonce += 1;
        let payment = TxOut { value: Amount::from_sat(amount.0), script_pubkey: script };
        self.withdrawals.push(Withdrawal { request: request.clone(), payment });
        cluster.call(at, |replica, _| replica.submit(request.clone()));
        Some(request)
    }

    /// Pays `vault` on Basalt, for a new account.
    pub fn deposit(&mut self, cluster: &mut Cluster, vault: &Vault, amount: Sats) {
        let account = account(ACCOUNTS + self.deposits.len()).key();
        let mut outputs = [
            vault.output(amount),
            TxOut { value: Amount::ZERO, script_pubkey: chain::deposit_memo(account) },
        ];
        // Every other wallet sorts its outputs (BIP 69), which puts the memo first.
        let vout = self.deposits.len() % outputs.len();
        outputs.rotate_right(vout);
        let payment = self.faucet.pay(cluster.ledger(), &outputs, None).ok();
        if let Some(txid) = payment.and_then(|tx| cluster.broadcast(tx).ok()) {
            self.deposits.push(Deposit { coin: OutPoint::new(txid, vout as u32), account, amount });
        }
    }

    /// A recipient of a pending payout hangs a large, cheap spend on it. False if none can.
    pub fn pin(&self, cluster: &mut Cluster) -> bool {
        let count = cluster.ledger().rules().max_tx_vbytes / VBYTES_PER_PIN_OUTPUT;
        let pending = cluster.ledger().mempool().entries().flat_map(|entry| {
            (0..).zip(&entry.tx.output).map(|(vout, output)| (OutPoint::new(entry.txid, vout), output))
        });
        let child = pending.into_iter().find_map(|(coin, output)| {
            let number = self.withdrawals.iter().position(|withdrawal| withdrawal.payment == *output)?;
            let rest = output.value.checked_sub((PIN_OUTPUT + PIN_FEE) * count)?;
            let crumb = TxOut { value: PIN_OUTPUT, script_pubkey: ScriptBuf::new().to_p2wsh() };
            let mut outputs = vec![crumb; count as usize];
            outputs[0].value += rest;
            Some(Transaction {
                version: transaction::Version::TWO,
                lock_time: absolute::LockTime::ZERO,
                input: vec![TxIn {
                    previous_output: coin,
                    witness: Witness::from_slice(&[recipient(number)]),
                    ..TxIn::default()
                }],
                output: outputs,
            })
        });
        child.is_some_and(|child| cluster.broadcast(child).is_ok())
    }

    /// A stranger pays the vault in a transaction that is a copy of the newest payout in all but its inputs: a baton,
    /// a mark, and one payment more. Only its descent tells it from a real one. False if there is nothing to copy.
    pub fn forge_baton(&mut self, cluster: &mut Cluster) -> bool {
        let custody = cluster.hosts().find_map(|host| Some(cluster.replica(host)?.custody()));
        let Some(baton) = custody.and_then(|custody| custody.baton()) else { return false };
        // The payment is the faucet's change.
        let mut mark = b"LKB".to_vec();
        mark.extend(baton.paid.next().0.to_le_bytes());
        mark.extend(baton.relies_on.height.0.to_le_bytes());
        mark.extend(baton.relies_on.hash.0);
        let Ok(mark) = PushBytesBuf::try_from(mark) else { return false };
        let payout = cluster.ledger().coins().into_iter().find(|&(coin, _)| coin == baton.outpoint);
        let Some((_, home)) = payout else { return false };
        let outputs = [
            TxOut { value: FORGED_BATON, script_pubkey: home.output.script_pubkey.clone() },
            TxOut { value: Amount::ZERO, script_pubkey: ScriptBuf::new_op_return(mark) },
        ];
        self.faucet.pay(cluster.ledger(), &outputs, None).is_ok_and(|tx| cluster.broadcast(tx).is_ok())
    }

    /// The deposits that Basalt has mined. One that the market has left behind is its sender's problem.
    pub(crate) fn mined_deposits<'a>(&'a self, cluster: &'a Cluster) -> impl Iterator<Item = &'a Deposit> {
        self.deposits.iter().filter(|deposit| cluster.ledger().locate(&deposit.coin.txid).is_some())
    }

    /// What each opening account must hold once every request is recorded.
    pub(crate) fn balances(&self) -> impl Iterator<Item = (Key, Sats)> {
        self.accounts.iter().enumerate().map(|(index, &(_, balance))| (account(index).key(), balance))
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
