//! A receipt: the proof that one Basalt output paid one request, for someone who trusts only genesis and one Basalt block.
//!
//! The trusted block's ancestors show which transactions were mined, and the [walk](books::walk) shows which of those are the vault's payouts.
//! A payout names a Larkspur block, whose ancestors give the request its number, and that number gives the output.
//! No signature of the vault is read, because replaced payouts are signed too. Nor is Basalt's work, for which the trusted block vouches.

use bitcoin::{BlockHash, OutPoint, ScriptBuf, Transaction, TxOut, block};
use books::records::PayoutRecord;
use books::step::{Raw, Step};
use books::walk::{Passed, Walk};
use chain::{Action, Body, Genesis, Header, Reference, Request};
use primitives::{BasaltHeight, GenesisHash, Height, Key, RequestId, Sats, Seq};
use serde::{Deserialize, Serialize};

use crate::mined::{Borsh, Mined, Unproven, header_below};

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
        let mined = Mined::up_to(trusted, genesis, &self.basalt_headers)?;
        let (step, Passed { pays, relies_on }) = mined.pass_all(&mut walk, &self.walk)?;

        let header = header_below(relies_on, &self.headers, &self.body.0)?;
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
            confirmations: mined.tip().0 - step.height.0 + 1,
        })
    }

    /// The request and its number. A header counts the withdrawals so far, and a duplicate is none.
    fn withdrawal(&self, header: &Header) -> Option<(Seq, Request)> {
        let newest_first = self.body.0.requests.iter().rev().filter(|it| it.is_withdrawal());
        let (from_end, request) = (1..).zip(newest_first).find(|(_, it)| it.id() == self.request)?;
        request.clone().check(self.genesis).ok()?;
        Some((Seq(header.withdrawals.0.checked_sub(from_end)?), request.clone()))
    }
}
