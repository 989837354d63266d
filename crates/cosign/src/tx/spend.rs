//! What payouts and sweeps have in common: an unsigned transaction that spends from one address.

use bitcoin::transaction::Version;
use bitcoin::{OutPoint, Transaction, TxOut, Txid};
use vault::{AggregateSpend, Digest, Key, Leaf, Path, Sats, VBytes, Vault, Way};

/// The serialized size of a Taproot output.
pub(crate) const VAULT_OUTPUT_BYTES: u64 = 43;

/// What is given as the size of a spend by a way that the address does not have. It fits in no transaction.
const IMPOSSIBLE: VBytes = VBytes(u32::MAX as u64);

/// As large as a witness of `vault` can be. Only a hostile coordinator fills every seat.
pub(crate) fn fullest_script(vault: &Vault) -> Way {
    let (signers, path) = (vault.signers(), Path::Emergency);
    Way::Script { path, members: (signers.seats().count() - signers.devices_needed(path)) as u8 }
}

/// An unsigned transaction, with all that it takes to sign it.
#[derive(Clone, Debug)]
pub(crate) struct Spend {
    pub(crate) vault: Vault,
    pub(crate) way: Way,
    pub(crate) tx: Transaction,
    pub(crate) txid: Txid,
    /// Its size once it is signed as `way` says.
    pub(crate) size: VBytes,
    /// Inputs less outputs, taken from the finished transaction and not from the plan.
    pub(crate) fee: Sats,
    /// What each input holds.
    pub(crate) amounts: Vec<Sats>,
}

impl Spend {
    pub(crate) fn new(vault: &Vault, way: Way, coins: &[(OutPoint, Sats)], outputs: Vec<TxOut>) -> Self {
        let leaf = vault.leaf(way.path());
        let amounts: Vec<Sats> = coins.iter().map(|&(_, amount)| amount).collect();
        let paid_out = outputs.iter().map(|output| Sats::from(output.value)).sum();
        let output_bytes = outputs.iter().map(|output| output.size() as u64).sum();
        let size = spend_size(vault, way, coins.len(), outputs.len(), output_bytes);
        let tx = Transaction {
            version: Version::TWO,
            lock_time: leaf.lock_time(),
            input: coins.iter().map(|&(outpoint, _)| leaf.input(outpoint)).collect(),
            output: outputs,
        };
        let fee = amounts.iter().sum::<Sats>().saturating_sub(paid_out);
        Self { vault: vault.clone(), way, txid: tx.compute_txid(), tx, size, fee, amounts }
    }

    pub(crate) fn leaf(&self) -> &Leaf {
        self.vault.leaf(self.way.path())
    }

    /// What is signed if it spends by the script.
    pub(crate) fn sighashes(&self) -> Vec<Digest> {
        // There is one amount for each input, and that is all that can go wrong.
        self.leaf().sighashes(&self.tx, &self.spent()).unwrap_or_default()
    }

    /// Its aggregate keys and what they sign, unless it spends by the script. This takes about a millisecond.
    pub(crate) fn expand(&self) -> Option<(AggregateSpend, Vec<Digest>)> {
        let expanded = self.vault.expand(self.way).ok()?;
        let sighashes = expanded.sighashes(&self.tx, &self.spent()).ok()?;
        Some((expanded, sighashes))
    }

    /// Those who must all sign it. There are none if it spends by the script.
    pub(crate) fn aggregated_signers(&self) -> Vec<Key> {
        let seats = self.vault.seats_of(self.way).into_iter().flatten();
        seats.filter_map(|seat| self.vault.signers().key_at(seat)).collect()
    }

    fn spent(&self) -> Vec<TxOut> {
        self.amounts.iter().map(|&amount| self.vault.output(amount)).collect()
    }
}

/// The size of a signed spend. `output_bytes` is the sum of the serialized sizes of its outputs.
pub(crate) fn spend_size(
    vault: &Vault,
    way: Way,
    inputs: usize,
    outputs: usize,
    output_bytes: u64,
) -> VBytes {
    match way {
        // The vault does not count the fullest script among its ways.
        Way::Script { path, members } => {
            vault.leaf(path).spend_size(inputs, members.into(), outputs, output_bytes)
        }
        _ => vault.spend_size(way, inputs, outputs, output_bytes).unwrap_or(IMPOSSIBLE),
    }
}

/// What one more input adds to a spend.
pub(crate) fn input_size(vault: &Vault, way: Way) -> VBytes {
    vault.input_weight(way).map_or(IMPOSSIBLE, VBytes::from)
}
