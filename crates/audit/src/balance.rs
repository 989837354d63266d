//! The proof of an account's balance at a snapshot, for someone who trusts only genesis and one Basalt block.
//!
//! ```text
//! genesis ─ walk of the baton ─ payout ─ Larkspur headers ─ commitment ─ manifest ─ the account's row
//! ```
//!
//! As in a [receipt](crate::Receipt), no signature of a signer is read, so old keys that were sold are of no use to a forger.

use bitcoin::{BlockHash, block};
use books::step::{Raw, Step};
use books::walk::Walk;
use chain::{ACCOUNT_ROWS, Account, Body, Genesis, Header};
use primitives::{BasaltHeight, BlockId, GenesisHash, Key, Millis, Sats};
use serde::{Deserialize, Serialize};
use snapshot::RowProof;

use crate::mined::{Borsh, Mined, Unproven, header_below};

/// The version of the proofs that this build writes and reads.
pub const BALANCE_PROOF_VERSION: u32 = 1;

/// A proof as it arrives: nothing about it has been checked.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BalanceProof {
    /// [`BALANCE_PROOF_VERSION`].
    pub version: u32,
    /// The network.
    pub genesis: GenesisHash,
    /// Whose balance it is.
    #[serde(with = "primitives::as_bech32")]
    pub account: Key,
    /// The account's row in the snapshot, or its neighbours.
    pub rows: Borsh<RowProof>,
    /// The body of the Larkspur block that commits to the snapshot.
    pub body: Borsh<Body>,
    /// The headers from that block's to that of the block on which the last payout relies.
    pub headers: Vec<Borsh<Header>>,
    /// The walk of the baton. Its first payout spends the baton that genesis names.
    pub walk: Vec<Step>,
    /// The headers of Basalt's blocks, from the one after the block that genesis names.
    pub basalt_headers: Vec<Raw<block::Header>>,
}

/// What such a proof shows. **It says nothing of any later block, and a later snapshot may exist.**
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct ProvenBalance {
    /// Whose balance it is.
    #[serde(with = "primitives::as_bech32")]
    pub account: Key,
    /// Whether the account existed. If not, it had nothing.
    pub exists: bool,
    /// What it held.
    pub balance: Sats,
    /// Its next nonce.
    pub nonce: u64,
    /// The Larkspur block after which that was so.
    pub block: BlockId,
    /// The Basalt height in that block's header.
    pub basalt_height: BasaltHeight,
    /// The time of the later block that commits to the snapshot, which is as a rule minutes after it.
    pub committed_ms: Millis,
}

impl BalanceProof {
    /// The height at which it says that its last payout was mined.
    pub fn anchored_at(&self) -> Option<BasaltHeight> {
        self.walk.last().map(|step| step.height)
    }

    /// Checks it against a Basalt block that is known to be on the best chain: the last payout's, or any later one that it has.
    pub fn check(&self, genesis: &Genesis, trusted: BlockHash) -> Result<ProvenBalance, Unproven> {
        if self.version != BALANCE_PROOF_VERSION {
            return Err(Unproven::Version(self.version));
        }
        if self.genesis != genesis.hash() {
            return Err(Unproven::OtherNetwork);
        }
        let mined = Mined::up_to(trusted, genesis, &self.basalt_headers)?;
        let (_, passed) = mined.pass_all(&mut Walk::from_genesis(genesis), &self.walk)?;
        let carrier = header_below(passed.relies_on, &self.headers, &self.body.0)?;
        let snapshot = self.body.0.annex.as_ref().and_then(|it| it.snapshot()).ok_or(Unproven::NoSnapshot)?;
        // An audit can judge no other snapshot, so both layers could sign a false one unseen.
        if mined.hash_at(snapshot.basalt_height) != Some(snapshot.basalt_block) {
            return Err(Unproven::SnapshotOffBasalt);
        }
        let row = self.rows.0.check(snapshot.root, ACCOUNT_ROWS, &self.account.0).or(Err(Unproven::NoRow))?;
        let found = row.map(borsh::from_slice::<(Key, Account)>).transpose().or(Err(Unproven::NoRow))?;
        Ok(ProvenBalance {
            account: self.account,
            exists: found.is_some(),
            balance: found.map_or(Sats::ZERO, |(_, it)| it.balance),
            nonce: found.map_or(0, |(_, it)| it.nonce),
            block: snapshot.block,
            basalt_height: snapshot.basalt_height,
            committed_ms: genesis.start_of(carrier.slot),
        })
    }
}
