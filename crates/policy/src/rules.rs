//! The signing policy: whether a proposal may be signed.
//!
//! It reads the two chains and the signer's own estimate of the market fee rate. It reads no mempool and keeps no history, because a
//! signature never expires and the devices can keep it back for as long as they like.
//!
//! The signer builds the transaction itself, so it cannot be made to sign a theft, or a fee that the reserve cannot bear. What is left
//! to validate are the terms: that they rely on what is final, and do not stall the queue.

use borsh::{BorshDeserialize, BorshSerialize};
use chain::Lookup::Found;
use chain::Relation;
use primitives::{BlockId, Epoch, FeeRate, Millis};
use vault::{SpendPath, Tier, Vault};

use super::fees;
use crate::tx::forward::{self, ForwardTerms};
use crate::tx::joint::{self, JointTerms};
use crate::tx::load::Load;
use crate::tx::payout::{Payout, PayoutTerms};
use crate::tx::proposal::{Proposal, Terms};
use crate::tx::refusal::{Refusal, require};
use crate::tx::spend::Spend;
use crate::tx::sweep::{Sweep, SweepTerms};
use crate::tx::top_ups;
use crate::view::chains::View;

/// A seal is recent if it is one of this many, or of those that an honest round may be overtaken by.
const RECENT_BLOCKS: u64 = 6;
const LONGEST_HONEST_ROUND: Millis = Millis(2_000);

/// A signer's promise to vote for no rival of an unsealed block, for as long as its payout from that block could be mined.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pledge {
    /// The block that the payout relies on.
    pub block: BlockId,
    /// The number of the baton that the payout makes.
    pub baton: u64,
    /// The address that the payout spends from.
    pub from: Epoch,
}

/// A transaction that may be signed. Only [`validate`] makes one.
pub struct Approved {
    spend: Spend,
    pledge: Option<Pledge>,
    is_payout: bool,
}

impl Approved {
    /// What a device must be bound to before its signature leaves, if the payout relies on an unsealed block.
    pub fn pledge(&self) -> Option<Pledge> {
        self.pledge
    }

    pub fn is_payout(&self) -> bool {
        self.is_payout
    }

    pub fn spend(&self) -> &Spend {
        &self.spend
    }

    pub fn into_spend(self) -> Spend {
        self.spend
    }
}

/// `lock` is the block that this signer last voted to seal, if that is still undecided.
pub fn validate(
    view: &View,
    estimate: Option<FeeRate>,
    lock: Option<BlockId>,
    proposal: &Proposal,
) -> Result<Approved, Refusal> {
    let repays_advances = match proposal.terms {
        Terms::Forward(_) | Terms::Joint(_) => true,
        // Funds are lost if it relies on an unsealed block. It would settle a rewind that no operator has accepted.
        Terms::Payout(terms) => view.may_post_in_a_halt() && terms.relies_on == view.chain.sealed(),
        Terms::Sweep(_) => false,
    };
    require(!view.is_halted || repays_advances, Refusal::NotReady)?;
    // Coins and the reserve are read at one Basalt block, so both sides must mean the same one.
    require(proposal.basalt_height >= view.books.height(), Refusal::BehindOnBasalt)?;
    require(proposal.basalt_block == view.books.block(), Refusal::AheadOnBasalt)?;
    let approved = match &proposal.terms {
        Terms::Payout(terms) => validate_payout(view, estimate.ok_or(Refusal::NoEstimate)?, lock, terms)?,
        Terms::Sweep(terms) => {
            Approved { spend: validate_sweep(view, terms)?, pledge: None, is_payout: false }
        }
        Terms::Forward(terms) => {
            Approved { spend: validate_forward(view, estimate, terms)?, pledge: None, is_payout: false }
        }
        Terms::Joint(terms) => {
            Approved { spend: validate_joint(view, estimate, terms)?, pledge: None, is_payout: false }
        }
    };
    require(approved.spend.txid == proposal.txid, Refusal::DifferentTransaction)?;
    Ok(approved)
}

fn validate_payout(
    view: &View,
    estimate: FeeRate,
    lock: Option<BlockId>,
    terms: &PayoutTerms,
) -> Result<Approved, Refusal> {
    let (chain, baton, relies_on) = (view.chain, view.books.baton(), terms.relies_on);
    let is_sealed = relies_on.height <= chain.sealed().height;
    require(matches!(chain.on_best_chain(relies_on), Found(())), Refusal::NotSealed)?;
    if !is_sealed {
        validate_unsealed(view, lock, terms)?;
    }
    let newest = if is_sealed { chain.sealed() } else { chain.deep() };
    require(newest.height.since(relies_on.height) <= recent_blocks(view), Refusal::StaleSeal)?;
    // The baton's count of paid withdrawals means something only on the chain that it relies on.
    let extends_baton = matches!(chain.descends(relies_on, baton.relies_on), Found(()));
    require(extends_baton, Refusal::OffParentsChain)?;
    require(view.vault_of(terms.to).is_some(), Refusal::UnknownEpoch)?;
    require(terms.to >= view.destination(), Refusal::OutOfOffice)?;
    require(terms.to <= view.destination(), Refusal::Overdue)?;
    // The baton then commits to the election of the set that holds it. No fork from before that election can be paid
    // from, so no older set's keys, which may have been sold, can vote the usual rate down and elect a thief.
    require(relies_on.height >= view.genesis.params.closing_height(terms.to), Refusal::StaleSeal)?;
    require(
        view.is_halted || !view.is_short() || top_ups::budget(view).is_some(),
        Refusal::BooksDoNotBalance,
    )?;
    validate_spend_path(view, view.home(), terms.spend_path)?;

    let payout = Payout::build(view, terms)?;
    fees::check(view, estimate, terms.rate, payout.size, terms.fee)?;
    let spend = payout.with_fee(terms.fee)?;
    let pledge = Pledge { block: relies_on, baton: baton.number + 1, from: spend.vault.epoch() };
    Ok(Approved { spend, pledge: (!is_sealed).then_some(pledge), is_payout: true })
}

/// Once the deadline of the set in office has passed, depth 12 is enough and Basalt decides between histories.
fn validate_unsealed(view: &View, lock: Option<BlockId>, terms: &PayoutTerms) -> Result<(), Refusal> {
    let chain = view.chain;
    let in_emergency = terms.spend_path.tier() == Tier::Emergency && view.is_emergency();
    require(in_emergency && terms.relies_on.height <= chain.deep().height, Refusal::NotSealed)?;
    // The locked block may already have been sealed, somewhere out of our sight.
    let agrees = |lock| chain.relation(lock, terms.relies_on) == Relation::Compatible;
    require(lock.is_none_or(agrees), Refusal::AgainstLock)
}

fn recent_blocks(view: &View) -> u64 {
    let block_time = view.genesis.real_time(view.genesis.params.block_seconds);
    RECENT_BLOCKS.max(LONGEST_HONEST_ROUND.0 / block_time.0.max(1))
}

/// No rule is needed for a sweep's fee rate. One that pays too much wastes only its fee output, and one that pays too little can be replaced.
fn validate_sweep(view: &View, terms: &SweepTerms) -> Result<Spend, Refusal> {
    validate_spend_path(view, view.vault_of(terms.from), terms.spend_path)?;
    Sweep::build(view, terms)?.with_fee(terms.fee)
}

/// Nor for a forward's, within the limits that its addresses state. A tighter bound could keep a stuck forward from being replaced.
fn validate_forward(view: &View, estimate: Option<FeeRate>, terms: &ForwardTerms) -> Result<Spend, Refusal> {
    validate_spend_path(view, view.vault_of(terms.from), terms.spend_path)?;
    require(terms.deposits.iter().all(|it| view.forwards_for(it.account)), Refusal::NotReady)?;
    let spend = forward::build(view, terms)?;
    fees::check_forward(view, estimate, terms, spend.size).map(|()| spend)
}

/// Both sets check the fee, because two sets can have the same leaf, and then either's signatures are good for the other's inputs. The
/// second cannot know by which spend path the first has signed, so both allow a deposit's higher limit for any but the script.
fn validate_joint(view: &View, estimate: Option<FeeRate>, terms: &JointTerms) -> Result<Spend, Refusal> {
    validate_spend_path(view, view.vault_of(terms.signers), terms.forward.spend_path)?;
    require(terms.forward.deposits.iter().all(|it| view.forwards_for(it.account)), Refusal::NotReady)?;
    let (spend, terms) = (joint::build(view, terms)?, &terms.forward);
    let (from, home) = view.vault_of(terms.from).zip(view.home()).ok_or(Refusal::UnknownEpoch)?;
    let load = Load::of(view, terms.from, &terms.deposits);
    let size = joint::size(view, from, home, forward::largest_spend_path(from), load);
    let size = size.min(joint::size_by_aggregate_keys(from, load));
    fees::check_forward(view, estimate, terms, size).map(|()| spend)
}

/// Every spend path that an address has needs both layers, so any of them may be asked for. An unknown address is caught in the building.
fn validate_spend_path(view: &View, vault: Option<&Vault>, spend_path: SpendPath) -> Result<(), Refusal> {
    let Some(vault) = vault else { return Ok(()) };
    require(view.open_tiers(vault).contains(&spend_path.tier()), Refusal::BeforeDeadline)?;
    let leaf = vault.leaf(spend_path.tier());
    let is_possible = match spend_path {
        SpendPath::Script { members, .. } => {
            (leaf.fewest_members()..=leaf.most_members()).contains(&members.into())
        }
        _ => vault.seats_of(spend_path).is_ok(),
    };
    require(is_possible, Refusal::ImpossibleWitness)
}
