//! A receipt: the proof that one Basalt output paid one request, for someone who trusts only genesis and one Basalt block.
//!
//! The trusted block's ancestors show which transactions were mined, and the [walk](books::walk) shows which of those are the vault's payouts.
//! A payout names a Larkspur block, whose ancestors give the request its number, and that number gives the output.
//! No signature of the vault is read, because replaced payouts are signed too. Nor is Basalt's work, for which the trusted block vouches.

use bitcoin::{BlockHash, OutPoint, ScriptBuf, Transaction, TxOut, block};
use books::records::PayoutRecord;
use books::step::{Raw, Step};
use books::walk::{NotGenuine, Passed, Walk};
use borsh::{BorshDeserialize, BorshSerialize};
use chain::{Action, Body, Genesis, Header, Reference, Request};
use primitives::{BasaltHeight, BlockId, GenesisHash, Height, Key, RequestId, Sats, Seq};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The version of the receipts that this build writes and reads.
pub const RECEIPT_VERSION: u32 = 1;

/// A receipt as it arrives: nothing about it has been checked.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Receipt {
    /// [`RECEIPT_VERSION`].
    pub version: u32,
    /// The network.
    pub genesis: GenesisHash,
    /// The withdrawal.
    pub request: RequestId,
    /// The body of the Larkspur block that records it.
    pub body: Borsh<Body>,
    /// The headers from that block's to that of the block on which its payout relies.
    pub headers: Vec<Borsh<Header>>,
    /// The Basalt transaction that made the first baton.
    pub founding: Raw<Transaction>,
    /// The walk of the baton. Its last payout is the one that pays the withdrawal.
    pub walk: Vec<Step>,
    /// The headers of Basalt's blocks, from the one after the block that genesis names.
    pub basalt_headers: Vec<Raw<block::Header>>,
}

/// What a receipt proves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Proven {
    /// The request's id.
    pub id: RequestId,
    /// The account that signed it.
    #[serde(with = "primitives::as_bech32")]
    pub account: Key,
    /// The account's own name for it.
    pub reference: Reference,
    /// The recipient.
    pub script: ScriptBuf,
    /// What the recipient got.
    pub amount: Sats,
    /// The Larkspur block that records it.
    pub height: Height,
    /// Its number in the queue.
    pub seq: Seq,
    /// The Basalt output that paid it.
    pub output: OutPoint,
    /// The Basalt block that holds that output.
    pub basalt_height: BasaltHeight,
    /// That block and those above it, up to the trusted one.
    pub confirmations: u32,
}

/// Why a receipt proves nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unproven {
    /// This build cannot judge it.
    #[error("it has version {0}, and this build reads only version {RECEIPT_VERSION}")]
    Version(u32),
    /// It does not begin with this genesis.
    #[error("it is for another network than the genesis file's")]
    OtherNetwork,
    /// Its Basalt may be made up, or a reorg may have undone it.
    #[error("its Basalt headers do not lead from genesis to the trusted block")]
    OtherBasalt,
    /// The payout may have been replaced, or never broadcast.
    #[error("it does not show that the payout of {0} was mined in the trusted block or below it")]
    NotMined(BasaltHeight),
    /// The walk breaks off.
    #[error("the transaction of {0} is not shown to be the vault's: {1}")]
    NotGenuine(BasaltHeight, NotGenuine),
    /// The Larkspur block may be made up, or may have lost a reorg.
    #[error("its Larkspur block is not among those on which its payout relies")]
    OtherLarkspur,
    /// The block has no such request, or has it only as a duplicate.
    #[error("its Larkspur block does not record that request as a signed withdrawal")]
    NotRecorded,
    /// Another payout paid it, if any did.
    #[error("its payout does not pay withdrawal {0} as that was recorded")]
    NotPaid(Seq),
}

impl Receipt {
    /// The height at which it says that the withdrawal was paid.
    pub fn paid_at(&self) -> Option<BasaltHeight> {
        self.walk.last().map(|step| step.height)
    }

    /// Checks it against a Basalt block that is known to be on the best chain: the payout's, or any later one that it has.
    pub fn check(&self, genesis: &Genesis, trusted: BlockHash) -> Result<Proven, Unproven> {
        if self.version != RECEIPT_VERSION {
            return Err(Unproven::Version(self.version));
        }
        let walk = Walk::start(genesis, &self.founding.0).filter(|_| self.genesis == genesis.hash());
        let mut walk = walk.ok_or(Unproven::OtherNetwork)?;
        let headers = self.basalt_headers_to(genesis, trusted).ok_or(Unproven::OtherBasalt)?;
        let mut last = None;
        for step @ &Step { height, .. } in &self.walk {
            let place = height.0.checked_sub(genesis.basalt.height.0).and_then(|it| it.checked_sub(1));
            if !place.and_then(|it| headers.get(it as usize)).is_some_and(|it| step.is_in(it.0.merkle_root)) {
                return Err(Unproven::NotMined(height));
            }
            let passed = walk.pass(height, &step.payout.0, step.parent.as_ref().map(|it| &it.0));
            last = Some((step, passed.map_err(|why| Unproven::NotGenuine(height, why))?));
        }
        let (step, Passed { pays, relies_on }) = last.ok_or(Unproven::NotMined(genesis.basalt.height))?;

        let header = self.header_below(relies_on).ok_or(Unproven::OtherLarkspur)?;
        let (seq, request) = self.withdrawal(header).ok_or(Unproven::NotRecorded)?;
        let Action::Withdraw { script, amount, .. } = request.action else {
            return Err(Unproven::NotRecorded);
        };
        let payout =
            PayoutRecord { txid: walk.baton().txid, first: pays.start, end: pays.end, mined_at: None };
        let expected = TxOut { value: amount.into(), script_pubkey: script.clone() };
        let output =
            payout.payment(seq).filter(|it| step.payout.0.output.get(it.vout as usize) == Some(&expected));
        Ok(Proven {
            id: self.request,
            account: request.account,
            reference: request.reference,
            script,
            amount,
            height: header.height,
            seq,
            output: output.ok_or(Unproven::NotPaid(seq))?,
            basalt_height: step.height,
            confirmations: genesis.basalt.height.plus(headers.len() as u32).0 - step.height.0 + 1,
        })
    }

    /// Those that end in the `trusted` block, if they are one chain from genesis. A header's place then gives its height.
    fn basalt_headers_to(&self, genesis: &Genesis, trusted: BlockHash) -> Option<&[Raw<block::Header>]> {
        let mut parent = genesis.basalt.block;
        for (place, Raw(header)) in self.basalt_headers.iter().enumerate() {
            parent = (header.prev_blockhash == parent).then(|| header.block_hash())?;
            if parent == trusted {
                return self.basalt_headers.get(..=place);
            }
        }
        None
    }

    /// The header of the body, if the headers are one chain from there to `end`.
    fn header_below(&self, end: BlockId) -> Option<&Header> {
        let (first, last) = (&self.headers.first()?.0, &self.headers.last()?.0);
        let is_chain = self.headers.array_windows().all(|[parent, child]| child.0.parent == parent.0.hash());
        (is_chain && last.id() == end && first.body == self.body.0.digest()).then_some(first)
    }

    /// The request and its number. A header counts the withdrawals so far, and a duplicate is none.
    fn withdrawal(&self, header: &Header) -> Option<(Seq, Request)> {
        let newest_first = self.body.0.requests.iter().rev().filter(|it| it.is_withdrawal());
        let (from_end, request) = (1..).zip(newest_first).find(|(_, it)| it.id() == self.request)?;
        request.clone().check(self.genesis).ok()?;
        Some((Seq(header.withdrawals.0.checked_sub(from_end)?), request.clone()))
    }
}

/// Something of Larkspur's, written in hex as it is hashed.
#[derive(Clone, Debug, PartialEq)]
pub struct Borsh<T>(pub T);

impl<T: BorshSerialize> Serialize for Borsh<T> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        hex::serialize(borsh::to_vec(&self.0).map_err(serde::ser::Error::custom)?, to)
    }
}

impl<'de, T: BorshDeserialize> Deserialize<'de> for Borsh<T> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let bytes: Vec<u8> = hex::deserialize(from)?;
        borsh::from_slice(&bytes).map(Self).map_err(serde::de::Error::custom)
    }
}
