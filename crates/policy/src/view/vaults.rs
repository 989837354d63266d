//! The vaults that this node has derived from the signer sets in its chain.
//!
//! Deriving one takes up to a second, so it is a background job, and the result is stored. A node derives only what it
//! needs: the baton's address, those of later sets, retired addresses that have coins at risk or forward, and the oldest whose
//! depositors may have yet to reclaim. Until a vault is here, whatever needs it answers "not yet".
//!
//! Every vault here was derived by this node. An address that was taken on trust could send deposits to a thief.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use books::coins::Address;
use books::ledger::Books;
use chain::{Chain, OfficeSummary, SAVED_DEPTH};
use primitives::{Epoch, Key, Millis};
use store::{SharedStore, Table};
use vault::{SignerSet, Vault};

use super::places::{missing_seating, set_at};
use crate::priority::Priority;

/// By epoch. A set is stored once it is in use, or a later election is sealed.
const STORED: Table<u64, Vec<u8>> = Table::state("vaults");

/// A signer derives an election's address once its closing block is this deep. Few reorgs go so far, and the winners
/// cannot take office for another eight blocks.
const AHEAD_AT_DEPTH: u64 = 4;

pub struct Vaults {
    store: SharedStore,
    own_keys: Vec<Key>,
    /// Whether this node is a device, or may become one. It must then coordinate for addresses at which it has no seat.
    is_device: bool,
    /// The vaults in use. None was elected after the set in office.
    loaded: BTreeMap<Epoch, Vault>,
    /// The signer sets whose vaults are needed and not derived yet, the most pressing first.
    missing: Vec<SignerSet>,
    /// What `loaded` and `missing` were chosen from: the books' block, and the offices.
    chosen_from: Option<(bitcoin::BlockHash, OfficeSummary)>,
    /// See [`missing_seating`].
    missing_seating: Option<Epoch>,
    ahead: BTreeMap<Epoch, Ahead>,
    /// The jobs that are out, and since when: at most one of each priority.
    running: BTreeMap<Priority, (SignerSet, Millis)>,
    /// Whether a client is waiting for what is missing.
    is_awaited: Cell<bool>,
}

/// An election that has not taken office and may yet lose a reorg.
struct Ahead {
    signers: SignerSet,
    vault: Option<Vault>,
}

impl Vaults {
    pub fn open(store: SharedStore, own_keys: Vec<Key>) -> Self {
        let (loaded, missing, ahead, running, is_awaited) = Default::default();
        Self {
            store,
            own_keys,
            is_device: false,
            loaded,
            missing,
            chosen_from: None,
            missing_seating: None,
            ahead,
            running,
            is_awaited,
        }
    }

    pub fn of(&self, epoch: Epoch) -> Option<&Vault> {
        self.loaded.get(&epoch)
    }

    pub fn at(&self, address: Address) -> Option<&Vault> {
        self.iter().rfind(|&vault| Address::from(vault) == address)
    }

    /// Oldest first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Vault> {
        self.loaded.values()
    }

    /// Those in use, and those of winners that have yet to take office.
    pub fn with_winners(&self) -> impl Iterator<Item = &Vault> {
        self.iter().chain(self.ahead.values().filter_map(|ahead| ahead.vault.as_ref()))
    }

    /// Whether every address in use has its vault, and is the one that the baton named.
    pub fn has_all(&self, chain: &Chain, books: &Books) -> bool {
        needed_sets(chain, books).all(|set| self.of(set.epoch()).is_some())
            && self.off_chain(chain, books).is_none()
    }

    /// A set in whose place the baton has named another address, or whose seating only Basalt shows.
    ///
    /// Funds are lost if a node that has other elections than the baton's says whose keys can be deleted.
    pub fn off_chain(&self, chain: &Chain, books: &Books) -> Option<Epoch> {
        let is_misplaced = |vault: &&Vault| {
            chain
                .elected_before(vault.epoch())
                .is_some_and(|place| books.has_other_at(place, (*vault).into()))
        };
        self.iter().find(is_misplaced).map(Vault::epoch).or(self.missing_seating)
    }

    /// Whether the baton's address and every later one has its vault.
    pub fn has_current(&self, chain: &Chain, books: &Books) -> bool {
        current_sets(chain, books).all(|set| self.of(set.epoch()).is_some())
    }

    /// The newest epoch whose address this node could hand the baton to, whether or not its set is in office yet.
    pub fn derived_up_to(&self, chain: &Chain, books: &Books) -> Option<Epoch> {
        let ahead = self.ahead.values().map_while(|ahead| ahead.vault.as_ref().map(Vault::epoch));
        self.has_current(chain, books).then(|| ahead.fold(chain.office().epoch(), Epoch::max))
    }

    /// Derives what is missing at the priority of a signer's work.
    pub fn hurry(&self) {
        self.is_awaited.set(true);
    }

    /// Loads the vaults that have come into use, and drops those that no longer are.
    pub fn update(&mut self, chain: &Chain, books: &Books) {
        let chosen_from = Some((books.block(), chain.office_summary()));
        if std::mem::replace(&mut self.chosen_from, chosen_from) == chosen_from {
            return;
        }
        self.is_device = self.own_keys.iter().any(|&key| chain.is_device_key(key));
        self.missing_seating = missing_seating(chain, books);
        self.missing.clear();
        let mut before = std::mem::take(&mut self.loaded);
        for signers in needed_sets(chain, books) {
            let vault = before.remove(&signers.epoch()).or_else(|| self.load(signers));
            match vault.or_else(|| self.adopt_ahead(signers)).filter(|vault| !self.lacks_tables(vault)) {
                Some(vault) => drop(self.loaded.insert(signers.epoch(), vault)),
                None => self.missing.push(signers.clone()),
            }
        }
    }

    /// Picks the elections to derive ahead. Each epoch gets one guess, which is corrected only at depth 12, so rival closing blocks
    /// cause no more work. `signs` is whether this node signs for an address in use.
    pub fn look_ahead(&mut self, chain: &Chain, signs: impl FnOnce() -> bool) {
        let is_new = |signers: &&SignerSet| signers.epoch() > chain.office().epoch();
        let oldest = chain.newest_election(chain.sealed()).map(SignerSet::epoch);
        self.ahead.retain(|_, ahead| is_new(&&ahead.signers));
        // The next handover names the winners that a later election has overtaken, and should not wait for them to be derived again.
        let overtaken = self.ahead.extract_if(.., |&epoch, _| Some(epoch) < oldest);
        for vault in Vec::from_iter(overtaken.filter_map(|(_, ahead)| ahead.vault)) {
            self.save(vault);
        }

        let guess = chain.newest_election(chain.tip()).filter(is_new).filter(|signers| {
            let depth = chain.tip().height.since(chain.genesis().params.closing_height(signers.epoch())) + 1;
            !self.ahead.contains_key(&signers.epoch())
                && depth >= if self.has_seat(signers) || signs() { AHEAD_AT_DEPTH } else { self.own_turn() }
        });
        let certain = [chain.sealed(), chain.deep()].map(|block| chain.newest_election(block).filter(is_new));
        for signers in certain.into_iter().chain([guess]).flatten() {
            if self.ahead.get(&signers.epoch()).is_none_or(|ahead| ahead.signers != *signers) {
                self.ahead.insert(signers.epoch(), Ahead { signers: signers.clone(), vault: None });
            }
        }
    }

    /// The depth at which a node with no seat starts. They come after the signers and spread out by key, since many may share a machine.
    fn own_turn(&self) -> u64 {
        let lot = self.own_keys.first().map_or(0, |key| u64::from(key.0[0]));
        AHEAD_AT_DEPTH + 1 + lot % (SAVED_DEPTH - AHEAD_AT_DEPTH)
    }

    /// The next derivation to start, if any. `signs` is whether this node signs for an address in use.
    pub fn next_derivation(
        &mut self,
        now: Millis,
        signs: impl FnOnce() -> bool,
    ) -> Option<(Priority, SignerSet)> {
        if self.missing.is_empty() {
            self.is_awaited.set(false);
        }
        let ahead = self.ahead.values().find(|ahead| ahead.vault.is_none()).map(|ahead| &ahead.signers);
        let signers = self.missing.first().or(ahead)?;
        // A node that only follows delays no payment, so it takes only the processor time that nothing else wants.
        // One that is newly elected attests only once it has the baton's address, and takes office only by attesting.
        let is_elected = self.ahead.values().any(|ahead| self.has_seat(&ahead.signers));
        let is_pressing = self.is_awaited.get() || is_elected || signs();
        let priority = if is_pressing { Priority::Address } else { Priority::Idle };
        if self.running.contains_key(&priority) || self.running.contains_key(&Priority::Address) {
            return None;
        }
        self.running.insert(priority, (signers.clone(), now));
        Some((priority, signers.clone()))
    }

    /// Takes the result of a job. Only those who sign or coordinate for an address need its tables of leaves.
    pub fn derived(&mut self, now: Millis, vault: Vault) {
        let vault = if self.needs_tables(&vault) { vault } else { vault.pruned() };
        for (priority, (_, since)) in
            self.running.extract_if(.., |_, (signers, _)| signers == vault.signers())
        {
            tracing::info!(
                epoch = vault.epoch().0,
                ?priority,
                took_ms = now.since(since).0,
                "derived an address"
            );
        }
        if let Some(ahead) = self.ahead.values_mut().find(|ahead| ahead.signers == *vault.signers()) {
            ahead.vault = Some(vault.clone());
        }
        if self.missing.contains(vault.signers()) {
            self.missing.retain(|signers| signers != vault.signers());
            self.loaded.insert(vault.epoch(), self.save(vault));
        }
    }

    fn adopt_ahead(&self, signers: &SignerSet) -> Option<Vault> {
        let vault =
            self.ahead.get(&signers.epoch())?.vault.clone().filter(|vault| vault.signers() == signers)?;
        Some(self.save(vault))
    }

    fn save(&self, vault: Vault) -> Vault {
        STORED.put(&*self.store, &vault.epoch().0.into(), &vault.to_bytes());
        vault
    }

    /// A stored vault that does not fit is derived again.
    fn load(&self, signers: &SignerSet) -> Option<Vault> {
        let vault = Vault::from_bytes(&STORED.get(&*self.store, &signers.epoch().0.into())?).ok()?;
        (vault.signers() == signers).then_some(vault)
    }

    /// Whether it was pruned before this node had a use for its tables, and so must be derived again.
    fn lacks_tables(&self, vault: &Vault) -> bool {
        vault.is_pruned() && self.needs_tables(vault)
    }

    fn needs_tables(&self, vault: &Vault) -> bool {
        self.is_device || self.has_seat(vault.signers())
    }

    fn has_seat(&self, signers: &SignerSet) -> bool {
        self.own_keys.iter().any(|key| signers.seat_of(key).is_some())
    }
}

/// The sets whose vaults are in use: the baton's, since payouts wait for it, and then the others, newest first.
///
/// The books list the vault's addresses in the order of the elections, which tells which to derive.
fn needed_sets<'a>(chain: &'a Chain, books: &Books) -> impl Iterator<Item = &'a SignerSet> {
    let mut current = current_sets(chain, books);
    current.next().into_iter().chain(current.rev()).chain(retired_sets(chain, books))
}

/// The sets that may be asked to sign: the baton's, later ones that have taken office, and those that hold coins or forward.
pub fn signing_sets<'a>(chain: &'a Chain, books: &Books) -> impl Iterator<Item = &'a SignerSet> {
    let in_use = books.places_with_coins().chain(books.places_for_joint_forwards());
    let in_use = in_use.filter_map(|place| set_at(chain, place));
    current_sets(chain, books).filter(|set| chain.office_of(set.epoch()).is_some()).chain(in_use)
}

/// The set that has the mined baton, and those that the next handover names. There is none while the chain lags behind the books.
fn current_sets<'a>(chain: &'a Chain, books: &Books) -> impl DoubleEndedIterator<Item = &'a SignerSet> {
    chain.elected_from(books.place_of(books.baton()))
}

/// The sets before those, if they have coins at risk or still forward. Newest first.
///
/// The oldest that must guard its keys is among them, since only its address shows that the chain has the right set in that place.
fn retired_sets<'a>(chain: &'a Chain, books: &Books) -> impl Iterator<Item = &'a SignerSet> {
    let home = books.place_of(books.baton());
    let in_use = BTreeSet::from_iter(books.at_risk().into_keys().chain([books.oldest_guarded()]));
    let in_use = in_use.into_iter().filter(move |&place| place < home);
    in_use.rev().filter_map(|place| set_at(chain, place))
}
