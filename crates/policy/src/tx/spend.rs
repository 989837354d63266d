//! What payouts, sweeps and forwards have in common: an unsigned transaction that one signer set signs by one spend path.

use bitcoin::hashes::Hash;
use bitcoin::transaction::Version;
use bitcoin::{OutPoint, Transaction, TxOut, Txid, Witness};
use primitives::{Digest, Key, Sats, VBytes};
use vault::{AggregateSpend, Leaf, SpendPath, Tier, Vault};

use super::deposit::Deposit;

/// The serialized size of a Taproot output.
pub(crate) const VAULT_OUTPUT_BYTES: u64 = 43;

/// What is given as the size of a spend by a spend path that the address does not have. It fits in no transaction.
pub(crate) const IMPOSSIBLE: VBytes = VBytes(u32::MAX as u64);

/// As large as a witness of `vault` can be. Only a hostile coordinator fills every seat.
pub(crate) fn fullest_script(vault: &Vault) -> SpendPath {
    let (signers, tier) = (vault.signers(), Tier::Emergency);
    SpendPath::Script { tier, members: (signers.seats().count() - signers.devices_needed(tier)) as u8 }
}

/// An unsigned transaction, with all that it takes to sign it.
#[derive(Clone, Debug)]
pub struct Spend {
    pub vault: Vault,
    pub spend_path: SpendPath,
    pub tx: Transaction,
    /// What proposals and answers call it. That is its txid, unless it is shared with another set.
    pub txid: Txid,
    /// Its size once it is signed as `spend_path` says, unless it is shared.
    pub size: VBytes,
    /// Inputs less outputs, taken from the finished transaction and not from the plan.
    pub fee: Sats,
    /// What each input holds.
    pub amounts: Vec<Sats>,
    /// The inputs after the first, if it is a forward. All other inputs are at the vault's own address.
    pub deposits: Box<[Deposit]>,
    /// If it is a [joint forward](super::joint), the set that has its connector and the set that has its deposits. `vault` is one of them.
    joint: Option<Box<[Vault; 2]>>,
    /// Whether it is the payout of a halted vault.
    pub(super) only_posts: bool,
}

/// The aggregate keys of a spend, and what they sign.
pub struct Expanded {
    pub at_vault: AggregateSpend,
    at_deposits: Vec<AggregateSpend>,
    pub sighashes: Vec<Digest>,
}

impl Expanded {
    /// Every input has the same groups of signers, but each deposit address has its own tweak and control block.
    pub fn input(&self, index: usize) -> &AggregateSpend {
        index.checked_sub(1).and_then(|deposit| self.at_deposits.get(deposit)).unwrap_or(&self.at_vault)
    }
}

impl Spend {
    pub fn new(
        vault: &Vault,
        spend_path: SpendPath,
        coins: &[(OutPoint, Sats)],
        outputs: Vec<TxOut>,
    ) -> Self {
        let leaf = vault.leaf(spend_path.tier());
        let amounts: Vec<Sats> = coins.iter().map(|&(_, amount)| amount).collect();
        let paid_out = outputs.iter().map(|output| Sats::from(output.value)).sum();
        let output_bytes = outputs.iter().map(|output| output.size() as u64).sum();
        let size = spend_size(vault, spend_path, coins.len(), outputs.len(), output_bytes);
        let tx = Transaction {
            version: Version::TWO,
            lock_time: leaf.lock_time(),
            input: coins.iter().map(|&(outpoint, _)| leaf.input(outpoint)).collect(),
            output: outputs,
        };
        let fee = amounts.iter().sum::<Sats>().saturating_sub(paid_out);
        Self {
            vault: vault.clone(),
            spend_path,
            txid: tx.compute_txid(),
            tx,
            size,
            fee,
            amounts,
            deposits: Box::default(),
            joint: None,
            only_posts: false,
        }
    }

    /// A spend of one UTXO of the vault, and of `deposits`.
    pub fn forward(
        vault: &Vault,
        spend_path: SpendPath,
        connector: (OutPoint, Sats),
        deposits: &[Deposit],
        outputs: Vec<TxOut>,
        size: VBytes,
    ) -> Self {
        let coins: Vec<_> =
            [connector].into_iter().chain(deposits.iter().map(|it| (it.outpoint, it.amount))).collect();
        Self { size, deposits: deposits.into(), ..Self::new(vault, spend_path, &coins, outputs) }
    }

    /// This forward, if its deposits are at the addresses of another set, `from`. `signers` is the one of the two that is to sign now.
    ///
    /// A set signs every input, as always. Its signatures for the other's inputs are of no use, since each commits to the script that it spends.
    pub(super) fn shared_with(self, from: &Vault, signers: &Vault) -> Self {
        // The same transaction is proposed more than once, and a late answer must not be taken for a bad one to the next proposal.
        let asked = (self.tx.compute_txid().to_byte_array(), signers.epoch(), self.spend_path);
        let txid = Txid::from_byte_array(Digest::of("joint forward", &asked).0);
        Self { txid, vault: signers.clone(), joint: Some(Box::new([self.vault, from.clone()])), ..self }
    }

    /// What counts of `signed`: the witnesses of this set's inputs, and any that `tx` had for the others.
    pub fn with_own_witnesses(&self, mut signed: Transaction) -> Transaction {
        for (index, (input, before)) in signed.input.iter_mut().zip(&self.tx.input).enumerate() {
            if self.owner(index).epoch() != self.vault.epoch() {
                input.witness = before.witness.clone();
            }
        }
        signed
    }

    /// The same, with the witnesses that `tx` has.
    pub fn with_tx(self, tx: Transaction) -> Self {
        Self { tx, ..self }
    }

    pub fn is_forward(&self) -> bool {
        !self.deposits.is_empty()
    }

    /// Whether a signature for it may leave a signer that has halted since it began to sign.
    pub fn may_leave_in_a_halt(&self) -> bool {
        self.is_forward() || self.only_posts
    }

    pub fn leaf(&self) -> &Leaf {
        self.vault.leaf(self.spend_path.tier())
    }

    /// What is signed if it spends by the script.
    pub fn sighashes(&self) -> Vec<Digest> {
        // There is one amount for each input, and that is all that can go wrong.
        self.leaf().sighashes(&self.tx, &self.spent()).unwrap_or_default()
    }

    /// Its aggregate keys and what they sign, unless it spends by the script. This takes about a millisecond.
    pub fn expand(&self) -> Option<Expanded> {
        let at_vault = self.vault.expand(self.spend_path).ok()?;
        let at_deposits =
            self.deposits.iter().map(|it| at_vault.at(&it.address(&self.vault))).collect::<Option<_>>()?;
        let sighashes = at_vault.sighashes(&self.tx, &self.spent()).ok()?;
        Some(Expanded { at_vault, at_deposits, sighashes })
    }

    /// The witness of one input, from the one that the script would have at the vault's own address.
    pub fn script_witness(&self, input: usize, at_vault: Witness) -> Witness {
        match self.deposit(input) {
            Some(deposit) => deposit.address(&self.vault).leaf_witness(&at_vault),
            None => at_vault,
        }
    }

    /// Those who must all sign it. There are none if it spends by the script.
    pub fn aggregated_signers(&self) -> Vec<Key> {
        let seats = self.vault.seats_of(self.spend_path).into_iter().flatten();
        seats.filter_map(|seat| self.vault.signers().key_at(seat)).collect()
    }

    /// The outputs that its inputs spend.
    pub fn spent(&self) -> Vec<TxOut> {
        let output = |(input, &amount)| match self.deposit(input) {
            Some(deposit) => deposit.address(self.owner(input)).output(amount),
            None => self.owner(input).output(amount),
        };
        self.amounts.iter().enumerate().map(output).collect()
    }

    fn owner(&self, input: usize) -> &Vault {
        self.joint.as_deref().map_or(&self.vault, |[home, from]| if input == 0 { home } else { from })
    }

    fn deposit(&self, input: usize) -> Option<&Deposit> {
        self.deposits.get(input.checked_sub(1)?)
    }
}

/// The size of a signed spend. `output_bytes` is the sum of the serialized sizes of its outputs.
pub(crate) fn spend_size(
    vault: &Vault,
    spend_path: SpendPath,
    inputs: usize,
    outputs: usize,
    output_bytes: u64,
) -> VBytes {
    match spend_path {
        // The vault does not count the fullest script among its spend paths.
        SpendPath::Script { tier, members } => {
            vault.leaf(tier).spend_size(inputs, members.into(), outputs, output_bytes)
        }
        _ => vault.spend_size(spend_path, inputs, outputs, output_bytes).unwrap_or(IMPOSSIBLE),
    }
}

/// What one more input adds to a spend.
pub(crate) fn input_size(vault: &Vault, spend_path: SpendPath) -> VBytes {
    vault.input_weight(spend_path).map_or(IMPOSSIBLE, VBytes::from)
}
