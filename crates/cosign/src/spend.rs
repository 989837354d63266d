//! What payouts and sweeps have in common: a price, and an unsigned transaction that spends from one address.

use bitcoin::transaction::Version;
use bitcoin::{OutPoint, Transaction, TxOut, Txid};
use borsh::{BorshDeserialize, BorshSerialize};
use chain::Params;
use vault::{Digest, FeeRate, Leaf, Path, Sats, VBytes, Vault};

/// The serialized size of a Taproot output.
pub(crate) const VAULT_OUTPUT_BYTES: u64 = 43;

/// The witness that a spend is priced for. The fee is signed, so the size must be fixed before anyone signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Shape {
    /// Which leaf is used.
    pub path: Path,
    /// How many members' signatures each input has room for.
    pub members: u8,
}

impl Shape {
    /// The witness of the fewest members that make a quorum.
    pub(crate) fn smallest(vault: &Vault) -> Self {
        Self { path: Path::Normal, members: vault.leaf(Path::Normal).fewest_members() as u8 }
    }

    /// The witness of the most members that a quorum can need.
    pub(crate) fn largest(vault: &Vault) -> Self {
        Self { path: Path::Normal, members: vault.leaf(Path::Normal).most_members() as u8 }
    }

    /// As large as a witness of `vault` can be. Only a hostile coordinator fills every seat.
    pub(crate) fn fullest(vault: &Vault) -> Self {
        let (signers, path) = (vault.signers(), Path::Emergency);
        Self { path, members: (signers.seats().count() - signers.devices_needed(path)) as u8 }
    }
}

/// How a spend's fee follows from its size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Price {
    /// The least rate.
    pub rate: FeeRate,
    /// The fees of what it replaces, which it must pay again.
    pub evicts: Sats,
}

impl Price {
    pub(crate) fn at(rate: FeeRate) -> Self {
        Self { rate, evicts: Sats::ZERO }
    }

    /// The least price that is as high as both.
    pub(crate) fn max(self, other: Self) -> Self {
        Self { rate: self.rate.max(other.rate), evicts: self.evicts.max(other.evicts) }
    }

    pub(crate) fn fee_for(self, size: VBytes, params: &Params) -> Sats {
        self.rate.fee_for(size).max(self.evicts + params.replacement_rate.fee_for(size))
    }
}

/// An unsigned transaction, with all that it takes to sign it.
#[derive(Clone, Debug)]
pub(crate) struct Spend {
    pub(crate) vault: Vault,
    pub(crate) shape: Shape,
    pub(crate) tx: Transaction,
    pub(crate) txid: Txid,
    /// Its size once it is signed as `shape` says.
    pub(crate) size: VBytes,
    /// Inputs less outputs, taken from the finished transaction and not from the plan.
    pub(crate) fee: Sats,
    amounts: Vec<Sats>,
}

impl Spend {
    pub(crate) fn new(vault: &Vault, shape: Shape, coins: &[(OutPoint, Sats)], outputs: Vec<TxOut>) -> Self {
        let leaf = vault.leaf(shape.path);
        let amounts: Vec<Sats> = coins.iter().map(|&(_, amount)| amount).collect();
        let paid_out = outputs.iter().map(|output| Sats::from(output.value)).sum();
        let output_bytes = outputs.iter().map(|output| output.size() as u64).sum();
        let size = leaf.spend_size(coins.len(), shape.members.into(), outputs.len(), output_bytes);
        let tx = Transaction {
            version: Version::TWO,
            lock_time: leaf.lock_time(),
            input: coins.iter().map(|&(outpoint, _)| leaf.input(outpoint)).collect(),
            output: outputs,
        };
        let fee = amounts.iter().sum::<Sats>().saturating_sub(paid_out);
        Self { vault: vault.clone(), shape, txid: tx.compute_txid(), tx, size, fee, amounts }
    }

    pub(crate) fn leaf(&self) -> &Leaf {
        self.vault.leaf(self.shape.path)
    }

    /// What it spends.
    pub(crate) fn coins(&self) -> impl Iterator<Item = (OutPoint, Sats)> {
        self.tx.input.iter().map(|input| input.previous_output).zip(self.amounts.iter().copied())
    }

    /// What a payout spends after its first input.
    pub(crate) fn beside_baton(&self) -> Vec<OutPoint> {
        self.coins().skip(1).map(|(coin, _)| coin).collect()
    }

    pub(crate) fn sighashes(&self) -> Vec<Digest> {
        let spent: Vec<TxOut> = self.amounts.iter().map(|&amount| self.vault.output(amount)).collect();
        // There is one amount for each input, and that is all that can go wrong.
        self.leaf().sighashes(&self.tx, &spent).unwrap_or_default()
    }
}

/// What one more input adds to a spend.
pub(crate) fn input_size(vault: &Vault, shape: Shape) -> VBytes {
    vault.leaf(shape.path).input_weight(shape.members.into()).into()
}
