//! Spending from a vault: how a spend path is chosen, sized, checked, expanded and recognized.

use std::sync::PoisonError;

use bitcoin::Witness;
use bitcoin::taproot::TAPROOT_CONTROL_NODE_SIZE;
use primitives::VBytes;

use crate::aggregate_spend::{key_path_weight, leaf_weight};
use crate::tree::{self, Tree};
use crate::{AggregateSpend, Group, Seat, SpendPath, SpendPathError, Tier, Vault, transaction};

impl Vault {
    /// The spend path with the smallest witness that needs only `live` seats. `None` if the normal leaf would refuse them.
    pub fn cheapest_spend_path(&self, live: impl IntoIterator<Item = Seat>) -> Option<SpendPath> {
        let live = Vec::from_iter(live);
        let quorum = self.leaf(Tier::Normal).smallest_quorum(live.iter().copied())?;
        if quorum.seats().eq(self.key_path_seats()) {
            return Some(SpendPath::KeyPath);
        }
        let script = SpendPath::Script { tier: Tier::Normal, members: quorum.members() as u8 };
        let leaves = self.tree().into_iter().flat_map(|tree| tree.shallowest(&live));
        // The script comes first so that it wins a tie: it takes one round and not two.
        [script].into_iter().chain(leaves).min_by_key(|&spend_path| self.input_weight(spend_path).ok())
    }

    /// The exact weight of one input and its witness.
    pub fn input_weight(&self, spend_path: SpendPath) -> Result<bitcoin::Weight, SpendPathError> {
        self.input_weight_below(0, spend_path)
    }

    /// The same where the vault's tree lies this many `levels` below the root.
    fn input_weight_below(
        &self,
        levels: usize,
        spend_path: SpendPath,
    ) -> Result<bitcoin::Weight, SpendPathError> {
        let depth = || {
            Ok(self.in_tree(|tree| tree.depth(spend_path))? + self.siblings_above(spend_path).len() + levels)
        };
        match spend_path {
            SpendPath::KeyPath => Ok(key_path_weight()),
            SpendPath::OneKey(_) => Ok(leaf_weight(1, depth()?)),
            SpendPath::TwoKeys { .. } => Ok(leaf_weight(2, depth()?)),
            SpendPath::Script { tier, members } => {
                let (leaf, members) = (self.leaf(tier), usize::from(members));
                let is_possible = (leaf.fewest_members()..=self.signers().members().len()).contains(&members);
                // Its control block is short, so the length before it keeps its one byte.
                let deeper = bitcoin::Weight::from_wu((levels * TAPROOT_CONTROL_NODE_SIZE) as u64);
                is_possible.then(|| leaf.input_weight(members) + deeper).ok_or(SpendPathError::Unknown)
            }
        }
    }

    /// The exact size of a signed transaction whose inputs all spend by `spend_path`.
    ///
    /// `output_bytes` is the sum of the serialized sizes of its `outputs` outputs.
    pub fn spend_size(
        &self,
        spend_path: SpendPath,
        inputs: usize,
        outputs: usize,
        output_bytes: u64,
    ) -> Result<VBytes, SpendPathError> {
        Ok(transaction::size(&[(inputs, self.input_weight(spend_path)?)], outputs, output_bytes))
    }

    /// The same for a transaction with one input at the vault's address, and `deposits` more at its deposit addresses.
    pub fn forward_size(
        &self,
        spend_path: SpendPath,
        deposits: usize,
        outputs: usize,
        output_bytes: u64,
    ) -> Result<VBytes, SpendPathError> {
        let inputs =
            [(1, self.input_weight(spend_path)?), (deposits, self.input_weight_below(1, spend_path)?)];
        Ok(transaction::size(&inputs, outputs, output_bytes))
    }

    /// The seats that `spend_path` cannot do without, in order. A script names none, since any quorum can sign it.
    pub fn seats_of(&self, spend_path: SpendPath) -> Result<Vec<Seat>, SpendPathError> {
        match spend_path {
            SpendPath::KeyPath => Ok(self.key_path_seats()),
            SpendPath::OneKey(_) | SpendPath::TwoKeys { .. } => {
                Ok(self.in_tree(|tree| tree.groups(spend_path))?.concat())
            }
            SpendPath::Script { .. } => self.input_weight(spend_path).map(|_| Vec::new()),
        }
    }

    /// Works out the keys and the leaf of `spend_path`. That takes a millisecond or two, unless it was also the last one asked for.
    pub fn expand(&self, spend_path: SpendPath) -> Result<AggregateSpend, SpendPathError> {
        let last = || self.last_expanded.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some((_, spend)) = last().as_ref().filter(|(last_path, _)| *last_path == spend_path) {
            return Ok(spend.clone());
        }
        let spend = self.expand_anew(spend_path)?;
        *last() = Some((spend_path, spend.clone()));
        Ok(spend)
    }

    fn expand_anew(&self, spend_path: SpendPath) -> Result<AggregateSpend, SpendPathError> {
        let groups = match spend_path {
            SpendPath::Script { .. } => return Err(SpendPathError::NotAggregate),
            SpendPath::KeyPath => {
                let Group { seats, key } = Group::new(self.signers(), self.seats_of(spend_path)?);
                let internal_key = Some(key.clone());
                let key = key.tweaked(self.tweak()).expect("the address was made with this tweak");
                return Ok(AggregateSpend { groups: vec![Group { seats, key }], leaf: None, internal_key });
            }
            SpendPath::OneKey(_) | SpendPath::TwoKeys { .. } => {
                self.in_tree(|tree| tree.groups(spend_path))?
            }
        };
        let groups: Vec<_> = groups.into_iter().map(|seats| Group::new(self.signers(), seats)).collect();
        let script = match &groups[..] {
            [both] => tree::one_key_script(&both.key.key()).to_vec(),
            [devices, members] => tree::two_key_script(&devices.key.key(), &members.key.key()).to_vec(),
            _ => return Err(SpendPathError::Unknown),
        };
        let proof = [self.in_tree(|tree| tree.proof(spend_path))?, self.siblings_above(spend_path)].concat();
        Ok(AggregateSpend { groups, leaf: Some([script, self.control_block(&proof)]), internal_key: None })
    }

    /// How a UTXO of this vault was spent, and who signed. `None` if the witness fits no spend path that this copy knows.
    ///
    /// Signatures are not verified here, so the answer is evidence only for a witness that Basalt accepted.
    pub fn signers_of(&self, witness: &Witness) -> Option<(SpendPath, Vec<Seat>)> {
        for tier in [Tier::Normal, Tier::Emergency] {
            if let Some(seats) = self.leaf(tier).signers_of(witness) {
                let members = seats.iter().filter(|seat| matches!(seat, Seat::Member(_))).count() as u8;
                return Some((SpendPath::Script { tier, members }, seats));
            }
        }
        let spend_path = match witness.len() {
            1 => SpendPath::KeyPath,
            _ => self.tree()?.find(witness.second_to_last()?)?,
        };
        Some((spend_path, self.seats_of(spend_path).ok()?))
    }

    fn key_path_seats(&self) -> Vec<Seat> {
        crate::address::key_path_seats(self.signers())
    }

    fn in_tree<T>(&self, look_up: impl FnOnce(&Tree) -> Option<T>) -> Result<T, SpendPathError> {
        look_up(self.tree().ok_or(SpendPathError::Pruned)?).ok_or(SpendPathError::Unknown)
    }
}
