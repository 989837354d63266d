//! Joint forwards: how a halted vault brings in payments to a set that has no connector.
//!
//! A deep reorg can undo the payout that made a set's connector, and halted signers sign no other. The payments to that set's deposit
//! addresses then go into a [forward] of the set that holds the baton. It spends that set's connector and pays its address,
//! so the books read it like any other, and it is just as harmless if it is kept back.
//!
//! The two sets sign it one after the other. So that the second can take any spend path, the transaction depends on neither's.

use bitcoin::Sequence;
use bitcoin::absolute::LockTime;
use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{Epoch, VBytes};
use vault::{SpendPath, Vault};

use super::forward::{self, ForwardTerms};
use super::refusal::{Refusal, require};
use super::spend::{Spend, input_size};
use crate::view::chains::View;

/// With this bit set, Basalt gives the rest of a sequence no meaning (BIP 68).
const NO_RELATIVE_LOCK: u32 = 1 << 31;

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

/// The set that holds the baton, if the payments to `from` must use its connector.
pub fn partner<'a>(view: &View<'a>, from: &Vault) -> Option<&'a Vault> {
    let lacks_one = view.forwards(from) && view.books.at(from.into()).connector.is_none();
    view.home().filter(|_| view.is_halted && lacks_one)
}

pub fn build(view: &View, JointTerms { signers, forward }: &JointTerms) -> Result<Spend, Refusal> {
    let from = view.vault_of(forward.from).ok_or(Refusal::UnknownEpoch)?;
    // Our operator or our Basalt server may be a moment ahead of the coordinator's.
    require(view.is_halted, Refusal::NotReady)?;
    let home = partner(view, from).ok_or(Refusal::NoConnector)?;
    let signers = [from, home].into_iter().find(|it| it.epoch() == *signers).ok_or(Refusal::NoConnector)?;

    let mut spend = forward::build_into(view, home, forward)?;
    let open = [from, home].into_iter().flat_map(|it| view.open_tiers(it).iter().map(|&tier| it.leaf(tier)));
    let lock_time = open.map(|leaf| leaf.lock_time().to_consensus_u32()).max();
    spend.tx.lock_time = LockTime::from_consensus(lock_time.unwrap_or(0));
    spend.tx.input.iter_mut().skip(1).for_each(|input| input.sequence = joint_sequence(from.epoch()));
    Ok(spend.shared_with(from, signers))
}

/// Its size if `from` signs by `spend_path`. The fee is fixed before `home` is asked, so it allows for the script there.
pub fn size(view: &View, from: &Vault, home: &Vault, spend_path: SpendPath, deposits: usize) -> VBytes {
    let script = |&tier| SpendPath::Script { tier, members: home.leaf(tier).most_members() as u8 };
    let connector = view.open_tiers(home).iter().map(|tier| input_size(home, script(tier))).max();
    (forward::size(from, spend_path, deposits) + connector.unwrap_or_default())
        .saturating_sub(input_size(from, spend_path))
}
