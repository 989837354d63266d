//! A block's way from the network to the tree, cheapest check first. Each stage is a type:
//! [`Block`] → [`WonBlock`] → [`CheckedBlock`] → [`ValidBlock`].
//!
//! Nothing here reads a clock or Basalt, so every node reaches the same verdict at any time.

use vault::{Key, Sats};

use crate::draft::Draft;
use crate::state::{Delta, State};
use crate::{
    Block, CheckedRequest, Genesis, Hashrate, Header, Lottery, MAX_BLOCK_CREDITS, MAX_BLOCK_ORPHANS, Refusal,
    Request, RequestId, SignedHeader, Tariff,
};

/// A rule that a block breaks. No honest node relays such a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Invalid {
    /// The rig does not exist, or did not win that slot.
    #[error("its ticket does not win")]
    LosingTicket,
    /// Someone other than the rig's owner signed it.
    #[error("it is not signed by the owner of its rig")]
    BadSignature,
    /// The body was changed after the header was signed.
    #[error("its body is not the one that its header names")]
    WrongBody,
    /// Over the network's limits.
    #[error("it holds too many requests, credits or orphans")]
    TooLarge,
    /// Only genesis has height zero.
    #[error("its height is not one more than its parent's")]
    WrongHeight,
    /// A ticket would be used twice on one chain.
    #[error("its slot is not later than its parent's")]
    SlotNotLater,
    /// Deadlines would move back.
    #[error("its Basalt height is below its parent's")]
    BasaltHeightFalls,
    /// The header misstates the length of the queue.
    #[error("its count of withdrawals is wrong")]
    WrongWithdrawalCount,
    /// Withdrawals would pay another fee than the baton sets.
    #[error("it changes the price without a new Basalt height")]
    WrongPrice,
    /// The books would owe more or less than the accounts hold.
    #[error("its total of fees is wrong")]
    WrongFees,
    /// Nobody has shown that they hold the key.
    #[error("its producer {0} is not an advertised key")]
    UnknownProducer(Key),
    /// One ticket would count twice, or in an election whose span does not include it.
    #[error("it names an orphan that is counted already, or is not from this epoch")]
    UncountableOrphan,
    /// A deposit would be credited twice, or passed over.
    #[error("a credit is not the next of the log")]
    CreditOutOfOrder,
    /// The credit is from above the block's own Basalt height.
    #[error("a credit is not buried")]
    CreditNotBuried,
    /// A balance would not fit in 64 bits.
    #[error("a credit overflows its account")]
    CreditOverflows,
    /// A request that must be refused.
    #[error("request {0}: {1}")]
    Request(RequestId, Refusal),
}

/// A whole block, signed by the owner of a winning ticket.
pub(crate) struct WonBlock(Block);

/// A block that follows its parent's header, and whose requests are signed and well formed.
pub(crate) struct CheckedBlock {
    block: Block,
    requests: Vec<CheckedRequest>,
    /// The parent's total of fees.
    earlier_fees: Sats,
}

/// A block that breaks no rule, with what it does.
pub(crate) struct ValidBlock {
    pub(crate) block: Block,
    pub(crate) delta: Delta,
    pub(crate) state: State,
}

fn check_win(SignedHeader { header, signature }: &SignedHeader, lottery: &Lottery) -> Result<(), Invalid> {
    // The ticket wins at its rig's ceiling.
    let rig = lottery.rig(header.rig).filter(|_| lottery.wins(header.ticket(), Hashrate::MAX));
    let rig = rig.ok_or(Invalid::LosingTicket)?;
    // Only the rig's owner can use its tickets.
    rig.owner.verify(&header.digest(lottery.network()), signature).then_some(()).ok_or(Invalid::BadSignature)
}

impl WonBlock {
    pub(crate) fn new(block: Block, genesis: &Genesis, lottery: &Lottery) -> Result<Self, Invalid> {
        let Block { header, body, .. } = &block;
        check_win(&block.signed_header(), lottery)?;
        // A block is bounded.
        if body.requests.len() > genesis.params.max_block_requests
            || body.credits.len() > MAX_BLOCK_CREDITS
            || body.orphans.len() > MAX_BLOCK_ORPHANS
        {
            return Err(Invalid::TooLarge);
        }
        // The signature covers the body.
        if body.digest() != header.body {
            return Err(Invalid::WrongBody);
        }
        // An orphan was won just as a block is. Nothing else in its header matters but the producer.
        body.orphans.iter().try_for_each(|orphan| check_win(orphan, lottery))?;
        Ok(Self(block))
    }

    /// `check_request` is [`Request::check`], or a memory of having run it.
    pub(crate) fn follow(
        self,
        parent: &Header,
        check_request: impl Fn(&Request) -> Result<CheckedRequest, Refusal>,
    ) -> Result<CheckedBlock, Invalid> {
        let Block { header, body, .. } = &self.0;
        // Heights count blocks. The parent was looked up one below, but there is nothing below zero.
        if header.height != parent.height.next() {
            return Err(Invalid::WrongHeight);
        }
        // Slots rise, so a chain is no longer than the tickets behind it.
        if header.slot <= parent.slot {
            return Err(Invalid::SlotNotLater);
        }
        // What was buried stays buried.
        if header.basalt_height < parent.basalt_height {
            return Err(Invalid::BasaltHeightFalls);
        }
        // The header counts the queue.
        if parent.withdrawals.0.checked_add(body.withdrawal_count()) != Some(header.withdrawals.0) {
            return Err(Invalid::WrongWithdrawalCount);
        }
        // The price changes only with the Basalt height. A new one is for the node's own Basalt to vouch for.
        if header.basalt_height == parent.basalt_height
            && (header.price, header.paid) != (parent.price, parent.paid)
        {
            return Err(Invalid::WrongPrice);
        }
        // Every request passes the checks that need no state.
        let check = |request| check_request(request).map_err(|why| Invalid::Request(request.id(), why));
        let requests = body.requests.iter().map(check).collect::<Result<_, _>>()?;
        Ok(CheckedBlock { block: self.0, requests, earlier_fees: parent.fees })
    }
}

impl CheckedBlock {
    pub(crate) fn execute(self, genesis: &Genesis, parent: State) -> Result<ValidBlock, Invalid> {
        let mut draft = Draft::on(genesis, parent, self.block.header.producer, Tariff::opening(&self.block));
        for credit in &self.block.body.credits {
            draft.credit(credit, self.block.header.basalt_height)?;
        }
        for request in &self.requests {
            draft.request(request).map_err(|why| Invalid::Request(request.id(), why))?;
        }
        for orphan in &self.block.body.orphans {
            draft.orphan(&orphan.header, self.block.header.ticket())?;
        }
        // The header adds up the fees.
        if self.earlier_fees.checked_add(draft.fees()) != Some(self.block.header.fees) {
            return Err(Invalid::WrongFees);
        }
        let (state, delta) = draft.finish(&self.block.header)?;
        Ok(ValidBlock { block: self.block, delta, state })
    }
}
