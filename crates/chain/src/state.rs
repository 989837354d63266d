//! What the chain says at one block, and the difference that one block makes to it.
//!
//! A [`State`] is cheap to clone, since its maps share structure. Still, a node holds only three: at the sealed
//! block, at the tip, and at the last block it saw off the best chain. It reaches any other by walking
//! [`Delta`]s, which are kept on disk and apply in both directions.

use bitcoin::Script;
use borsh::{BorshDeserialize, BorshSerialize};
use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};
use vault::{Epoch, Key, Sats, Vault, Weight};

use crate::{Credit, Genesis};

/// A key's money on Larkspur. A key that was never used has the default.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Account {
    /// What it can spend.
    pub balance: Sats,
    /// How many of its requests are recorded, and so the nonce of the next.
    pub nonce: u64,
}

/// Where an advertised key stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Candidacy {
    /// It can be elected.
    Eligible,
    /// It has given way to another key. Blocks may still name it, and count for nothing.
    Replaced,
}

/// Everything that the next block is judged by.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct State {
    pub(crate) accounts: OrdMap<Key, Account>,
    pub(crate) producers: OrdMap<Key, Candidacy>,
    /// Blocks by producer, in the election that is open.
    pub(crate) tally: OrdMap<Key, Weight>,
    /// Every address ever elected on this chain, oldest first. The first is that of genesis.
    pub(crate) elections: Vector<Vault>,
    pub(crate) last_credit: Option<Credit>,
}

/// One write to one of a state's maps.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Change<V> {
    pub(crate) key: Key,
    pub(crate) before: Option<V>,
    pub(crate) after: Option<V>,
}

/// Every write that one block makes, in order.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Delta {
    pub(crate) accounts: Vec<Change<Account>>,
    pub(crate) producers: Vec<Change<Candidacy>>,
    pub(crate) tally: Vec<Change<Weight>>,
    pub(crate) elected: Option<Vault>,
    /// The last credit before the block and after it, if it has credits.
    pub(crate) last_credit: Option<(Option<Credit>, Credit)>,
}

impl State {
    pub(crate) fn at_genesis(genesis: &Genesis, first_vault: Vault) -> Self {
        let opening = |&(key, balance)| (key, Account { balance, nonce: 0 });
        Self {
            accounts: genesis.accounts.iter().map(opening).collect(),
            producers: genesis.advertised.iter().map(|&key| (key, Candidacy::Eligible)).collect(),
            tally: OrdMap::new(),
            elections: Vector::unit(first_vault),
            last_credit: None,
        }
    }

    pub(crate) fn account(&self, key: &Key) -> Account {
        self.accounts.get(key).copied().unwrap_or_default()
    }

    pub(crate) fn is_eligible(&self, key: &Key) -> bool {
        self.producers.get(key) == Some(&Candidacy::Eligible)
    }

    pub(crate) fn next_credit(&self) -> u64 {
        self.last_credit.as_ref().map_or(0, |credit| credit.number.saturating_add(1))
    }

    /// The epoch whose address `script` pays, if it is any that this chain has elected.
    pub(crate) fn vault_paid_by(&self, script: &Script) -> Option<Epoch> {
        self.elections.iter().find(|vault| vault.script_pubkey() == script).map(Vault::epoch)
    }

    /// Moves from a block's parent to the block.
    pub(crate) fn apply(&mut self, delta: &Delta) {
        redo(&mut self.accounts, &delta.accounts);
        redo(&mut self.producers, &delta.producers);
        redo(&mut self.tally, &delta.tally);
        self.elections.extend(delta.elected.clone());
        if let Some((_, after)) = &delta.last_credit {
            self.last_credit = Some(after.clone());
        }
    }

    /// Moves from a block to its parent.
    pub(crate) fn revert(&mut self, delta: &Delta) {
        undo(&mut self.accounts, &delta.accounts);
        undo(&mut self.producers, &delta.producers);
        undo(&mut self.tally, &delta.tally);
        if delta.elected.is_some() {
            self.elections.pop_back();
        }
        if let Some((before, _)) = &delta.last_credit {
            self.last_credit.clone_from(before);
        }
    }
}

impl<V: Copy> Change<V> {
    /// Sets or removes `key`, and says what that did.
    pub(crate) fn make(map: &mut OrdMap<Key, V>, key: Key, after: Option<V>) -> Self {
        let before = match after {
            Some(value) => map.insert(key, value),
            None => map.remove(&key),
        };
        Self { key, before, after }
    }
}

fn redo<V: Copy>(map: &mut OrdMap<Key, V>, changes: &[Change<V>]) {
    for change in changes {
        Change::make(map, change.key, change.after);
    }
}

fn undo<V: Copy>(map: &mut OrdMap<Key, V>, changes: &[Change<V>]) {
    for change in changes.iter().rev() {
        Change::make(map, change.key, change.before);
    }
}
