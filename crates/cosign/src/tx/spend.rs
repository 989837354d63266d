//! What payouts and sweeps have in common: an unsigned transaction that spends from one address.

use bitcoin::transaction::Version;
use bitcoin::{OutPoint, Transaction, TxOut, Txid};
use primitives::{Digest, Key, Sats, VBytes};
use vault::{AggregateSpend, Leaf, SpendPath, Tier, Vault};

/// The serialized size of a Taproot output.
pub(crate) const VAULT_OUTPUT_BYTES: u64 = 43;

/// What is given as the size of a spend by a spend path that the address does not have. It fits in no transaction.
const IMPOSSIBLE: VBytes = VBytes(u32::MAX as u64);

/// As large as a witness of `vault` can be. Only a hostile coordinator fills every seat.
pub(crate) fn fullest_script(vault: &Vault) -> SpendPath {
    let (signers, tier) = (vault.signers(), Tier::Emergency);
    SpendPath::Script { tier, members: (signers.seats().count() - signers.devices_needed(tier)) as u8 }
}

/// An unsigned transaction, with all that it takes to sign it.
#[derive(Clone, Debug)]
pub(crate) struct Spend {
    pub(crate) vault: Vault,
    pub(crate) spend_path: SpendPath,
    pub(crate) tx: Transaction,
    pub(crate) txid: Txid,
    /// Its size once it is signed as `spend_path` says.
    pub(crate) size: VBytes,
    /// Inputs less outputs, taken from the finished transaction and not from the plan.
    pub(crate) fee: Sats,
    /// What each input holds.
    pub(crate) amounts: Vec<Sats>,
}

impl Spend {
    pub(crate) fn new(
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
        Self { vault: vault.clone(), spend_path, txid: tx.compute_txid(), tx, size, fee, amounts }
    }

    pub(crate) fn leaf(&self) -> &Leaf {
        self.vault.leaf(self.spend_path.tier())
    }

    /// What is signed if it spends by the script.
    pub(crate) fn sighashes(&self) -> Vec<Digest> {
        // There is one amount for each input, and that is all that can go wrong.
        self.leaf().sighashes(&self.tx, &self.spent()).unwrap_or_default()
    }

    /// Its aggregate keys and what they sign, unless it spends by the script. This takes about a millisecond.
    pub(crate) fn expand(&self) -> Option<(AggregateSpend, Vec<Digest>)> {
        let expanded = self.vault.expand(self.spend_path).ok()?;
        let sighashes = expanded.sighashes(&self.tx, &self.spent()).ok()?;
        Some((expanded, sighashes))
    }

    /// Those who must all sign it. There are none if it spends by the script.
    pub(crate) fn aggregated_signers(&self) -> Vec<Key> {
        let seats = self.vault.seats_of(self.spend_path).into_iter().flatten();
        seats.filter_map(|seat| self.vault.signers().key_at(seat)).collect()
    }

    fn spent(&self) -> Vec<TxOut> {
        self.amounts.iter().map(|&amount| self.vault.output(amount)).collect()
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
