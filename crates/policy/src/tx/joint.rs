//! Joint forwards: how payments come in if their own set has no connector, or the reserve could not sweep that set's address.
//!
//! The payments to that set's deposit addresses go into a [forward] of the set that holds the baton. It spends that set's connector and
//! pays its address, so the books read it like any other, and it is just as harmless if it is kept back.
//!
//! The two sets sign it one after the other. So that the second can take any spend path, the transaction depends on neither's.

use bitcoin::Sequence;
use bitcoin::absolute::LockTime;
use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{Epoch, VBytes};
use vault::{SpendPath, Vault};

use super::forward::{self, ForwardTerms};
use super::late_deposits;
use super::load::Load;
use super::refusal::Refusal;
use super::spend::{Spend, input_size};
use crate::view::chains::View;

/// With this bit set, Basalt gives the rest of a sequence no meaning (BIP 68).
const NO_RELATIVE_LOCK: u32 = 1 << 31;

/// No input by a two-key leaf is larger, even at a deposit address.
const LARGEST_AGGREGATE_INPUT: VBytes = VBytes(350);

/// What a coordinator asks of one of the two sets.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct JointTerms {
    /// The set that is to sign.
    pub signers: Epoch,
    /// The forward, with the spend path of `signers`.
    pub forward: ForwardTerms,
}

/// The sequence of each payment in a joint forward, which names its set. A signature by the key path would not show an auditor whose it is.
pub fn joint_sequence(from: Epoch) -> Sequence {
    Sequence(NO_RELATIVE_LOCK | from.0)
}

/// The set that `sequence` names. The sequence of every other input that honest signers make names none.
pub fn joint_epoch(sequence: Sequence) -> Option<Epoch> {
    let epoch = sequence.0.checked_sub(NO_RELATIVE_LOCK).map(Epoch);
    epoch.filter(|_| sequence != Sequence::ENABLE_RBF_NO_LOCKTIME)
}

/// The set that holds the baton, if the payments to `from` must use its connectors.
pub fn partner<'a>(view: &View<'a>, from: &Vault) -> Option<&'a Vault> {
    let lacks_one = !view.books.at(from.into()).has_connector();
    let lacks_a_sweep = !view.is_halted && !late_deposits::can_be_swept(view);
    view.home().filter(|&home| home != from && view.forwards(from) && (lacks_one || lacks_a_sweep))
}

pub fn build(view: &View, JointTerms { signers, forward }: &JointTerms) -> Result<Spend, Refusal> {
    let from = view.vault_of(forward.from).ok_or(Refusal::UnknownEpoch)?;
    // Our operator or our Basalt server may have ended a halt a moment ahead of the coordinator's.
    let home =
        partner(view, from).ok_or(if view.is_halted { Refusal::NoConnector } else { Refusal::NotReady })?;
    let signers = [from, home].into_iter().find(|it| it.epoch() == *signers).ok_or(Refusal::NoConnector)?;

    let mut spend = forward::build_into(view, home, forward)?;
    let open = [from, home].into_iter().flat_map(|it| view.open_tiers(it).iter().map(|&tier| it.leaf(tier)));
    let lock_time = open.map(|leaf| leaf.lock_time().to_consensus_u32()).max();
    spend.tx.lock_time = LockTime::from_consensus(lock_time.unwrap_or(0));
    spend.tx.input.iter_mut().skip(1).for_each(|input| input.sequence = joint_sequence(from.epoch()));
    Ok(spend.shared_with(from, signers))
}

/// Its size if `from` signs by `spend_path`, and `home` by [its largest](largest_spend_path).
pub fn size(view: &View, from: &Vault, home: &Vault, spend_path: SpendPath, load: Load) -> VBytes {
    size_by((from, spend_path), (home, largest_spend_path(view, home)), load)
}

/// The most that its size can be if both sets sign by aggregate keys.
pub fn size_by_aggregate_keys(from: &Vault, load: Load) -> VBytes {
    let more = LARGEST_AGGREGATE_INPUT.saturating_sub(input_size(from, SpendPath::KeyPath));
    forward::size(from, SpendPath::KeyPath, load) + VBytes(more.0.saturating_mul(load.deposits as u64 + 1))
}

/// Its size if each set signs by that spend path.
pub fn size_by(
    (from, first): (&Vault, SpendPath),
    (home, second): (&Vault, SpendPath),
    load: Load,
) -> VBytes {
    (forward::size(from, first, load) + input_size(home, second)).saturating_sub(input_size(from, first))
}

/// A fee that allows for this is enough whichever of the signers of `home` are left.
pub fn largest_spend_path(view: &View, home: &Vault) -> SpendPath {
    let script = |&tier| SpendPath::Script { tier, members: home.leaf(tier).most_members() as u8 };
    let largest = view.open_tiers(home).iter().map(script).max_by_key(|&it| input_size(home, it));
    largest.unwrap_or(forward::largest_spend_path(home))
}
