//! The walk of the baton: which mined payouts are the vault's own, judged from about one in each epoch.
//!
//! Anyone can make a transaction that looks like a payout, and the keys of an old address may have been sold. So a payout is *genuine*
//! only if it spends the last genuine baton, or spends from that baton's address while its signers still had to guard their keys.
//! Honest signers put a commitment in nothing but a payout, and a later buyer of their keys cannot put a transaction into an old block.

use std::ops::Range;
use std::{io, iter};

use bitcoin::{OutPoint, Script, ScriptBuf, Transaction};
use borsh::{BorshDeserialize, BorshSerialize};
use chain::Genesis;
use primitives::{BasaltHeight, BlockId, Epoch, Seq, codec};
use serde::{Deserialize, Serialize};

use crate::coins::{FORWARDING_SETS, GUARD_KEYS_BLOCKS};
use crate::commitment::{Commitment, Handover};

/// How far a walk has come. The caller must know that each payout which it passes was mined at the height that it gives.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Walk {
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
    baton: OutPoint,
    /// The height of the block that holds it.
    height: BasaltHeight,
    paid: Seq,
    /// The epoch of the baton's address.
    holder: Epoch,
    /// The newest sets that may have taken office, oldest first, with their addresses where a handover has shown them. The last is the baton's.
    #[borsh(serialize_with = "write_addresses", deserialize_with = "read_addresses")]
    addresses: Vec<Option<ScriptBuf>>,
}

/// What a genuine payout commits to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Passed {
    /// The withdrawals that it pays, in the order of its outputs.
    pub pays: Range<Seq>,
    /// The Larkspur block whose chain numbers them.
    pub relies_on: BlockId,
}

/// Why nothing shows a transaction to be a payout of the vault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotGenuine {
    /// It lacks a baton or a commitment.
    #[error("it is no payout")]
    NoPayout,
    /// Anyone can make such a transaction.
    #[error("it spends neither the last genuine baton nor another at that address")]
    LookAlike,
    /// Whoever bought the keys of that address could have made it.
    #[error("it does not come within {GUARD_KEYS_BLOCKS} blocks after the last genuine payout")]
    OutOfReach,
}

impl Walk {
    /// Starts at the baton that `genesis` names, if `founding` is the transaction that made it.
    pub fn start(genesis: &Genesis, founding: &Transaction) -> Option<Self> {
        let address = script_at(founding, genesis.basalt.baton)?.into();
        Some(Self { addresses: vec![Some(address)], ..Self::from_genesis(genesis) })
    }

    /// The same without that transaction, which a pruned server lacks. The first payout that it passes must then spend that very baton.
    pub fn from_genesis(genesis: &Genesis) -> Self {
        let (baton, height) = (genesis.basalt.baton, genesis.basalt.height);
        Self { baton, height, paid: Seq::ZERO, holder: Epoch::ZERO, addresses: vec![None] }
    }

    /// Moves on to the baton that `payout` makes. Unless it spends this walk's own baton, it needs the `parent` of its first input.
    pub fn pass(
        &mut self,
        height: BasaltHeight,
        payout: &Transaction,
        parent: Option<&Transaction>,
    ) -> Result<Passed, NotGenuine> {
        let (Some(input), Some(next), Some(commitment)) =
            (payout.input.first(), payout.output.first(), Commitment::among(&payout.output))
        else {
            return Err(NotGenuine::NoPayout);
        };
        let first = match input.previous_output {
            spent if spent == self.baton => self.paid,
            spent => self.jump(height, spent, parent.ok_or(NotGenuine::LookAlike)?)?,
        };
        if self.address() != Some(&next.script_pubkey) {
            commitment.handover.iter().for_each(|handover| self.go_past_the_skipped(handover));
            self.addresses.push(Some(next.script_pubkey.clone()));
            self.addresses.drain(..self.addresses.len().saturating_sub(FORWARDING_SETS));
        }
        (self.baton, self.height, self.paid) =
            (OutPoint::new(payout.compute_txid(), 0), height, commitment.paid);
        Ok(Passed { pays: first..commitment.paid, relies_on: commitment.relies_on })
    }

    /// Each epoch that `handover` leaves out counts as a set that took office, since a jump may have missed the payout that listed it.
    /// Funds could be lost if an older set, whose keys may be sold, were still taken to forward.
    fn go_past_the_skipped(&mut self, Handover { to, skipped, .. }: &Handover) {
        let left_out = (to.0.saturating_sub(self.holder.0) as usize).saturating_sub(skipped.len() + 1);
        self.addresses.extend(iter::repeat_n(None, left_out.min(FORWARDING_SETS)));
        let seated = skipped.iter().filter(|it| !it.has_lapsed);
        self.addresses.extend(seated.map(|it| Some(it.address.script_pubkey())));
        self.holder = *to;
    }

    /// How many withdrawals were paid before a payout that has `spent` a later baton than this walk's.
    fn jump(&self, height: BasaltHeight, spent: OutPoint, parent: &Transaction) -> Result<Seq, NotGenuine> {
        if !self.reaches(height) {
            return Err(NotGenuine::OutOfReach);
        }
        let is_at_home = script_at(parent, spent).is_some_and(|it| Some(it) == self.address());
        let before = Commitment::among(&parent.output).filter(|_| is_at_home && spent.vout == 0);
        before.map(|it| it.paid).ok_or(NotGenuine::LookAlike)
    }

    /// Whether the signers of the baton's address are sure to guard their keys at `height`.
    pub fn reaches(&self, height: BasaltHeight) -> bool {
        (self.height..=self.height.plus(GUARD_KEYS_BLOCKS)).contains(&height)
    }

    /// Whether `tx` could be passed, as far as its own outputs show.
    pub fn may_pass(tx: &Transaction) -> bool {
        Commitment::among(&tx.output).is_some()
    }

    /// The last genuine baton.
    pub fn baton(&self) -> OutPoint {
        self.baton
    }

    /// The height of the block that holds it.
    pub fn height(&self) -> BasaltHeight {
        self.height
    }

    /// The epoch of the baton's address.
    pub fn holder(&self) -> Epoch {
        self.holder
    }

    /// Whether a payout that spends the first output of `tx` could be jumped to, with `tx` as its parent.
    pub fn may_jump_from(&self, tx: &Transaction) -> bool {
        Self::may_pass(tx) && tx.output.first().is_some_and(|it| Some(&*it.script_pubkey) == self.address())
    }

    fn address(&self) -> Option<&Script> {
        self.addresses.last()?.as_deref()
    }

    /// Whether `vault` is the address of a set that forwards deposits. Funds are lost if the answer is used while [the baton](Self::baton)
    /// is spent, since the walk may then have stopped at keys that were sold long ago.
    pub fn forwards(&self, vault: &Script) -> bool {
        self.addresses.iter().flatten().any(|it| it == vault)
    }
}

fn script_at(tx: &Transaction, output: OutPoint) -> Option<&Script> {
    let made = tx.output.get(output.vout as usize).filter(|_| tx.compute_txid() == output.txid);
    made.map(|it| it.script_pubkey.as_script())
}

fn write_addresses(addresses: &[Option<ScriptBuf>], writer: &mut impl io::Write) -> io::Result<()> {
    let scripts = Vec::from_iter(addresses.iter().map(|it| it.as_deref().map(Script::as_bytes)));
    BorshSerialize::serialize(&scripts, writer)
}

fn read_addresses(reader: &mut impl io::Read) -> io::Result<Vec<Option<ScriptBuf>>> {
    let scripts = codec::bounded::<FORWARDING_SETS, Option<Vec<u8>>, _>(reader)?;
    Ok(scripts.into_iter().map(|it| it.map(ScriptBuf::from_bytes)).collect())
}
