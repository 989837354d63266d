//! Answers to "where is the vault?", and what is left at its old addresses.

use bitcoin::OutPoint;
use books::coins::Address;
use books::follower::Follower;
use books::ledger::Books;
use chain::{Chain, Genesis, Office};
use policy::tx::fee_outputs::Planner;
use policy::view::places;
use policy::view::vaults::Vaults;
use primitives::{Epoch, Sats};
use store::SharedStore;
use vault::{Federation, SignerSet, Vault};

use super::Custody;
use crate::status::addresses::{AddressStatus, SafeToForget};
use crate::status::recycle::{RECYCLE, Recycle};

/// The vault's addresses, as far as this node has derived them.
#[derive(Clone, Copy)]
pub struct Addresses<'a> {
    genesis: &'a Genesis,
    store: &'a SharedStore,
    follower: &'a Follower,
    vaults: &'a Vaults,
}

impl Custody {
    /// The vault's addresses, as far as this node has derived them.
    pub fn addresses(&self) -> Addresses<'_> {
        Addresses {
            genesis: &self.genesis,
            store: &self.store,
            follower: &self.follower,
            vaults: &self.vaults,
        }
    }
}

impl<'a> Addresses<'a> {
    /// Where the mined baton is. `None` until this node has derived it.
    pub fn home(self) -> Option<&'a Vault> {
        self.vaults.at(self.follower.books()?.baton().address)
    }

    /// Where the buried baton is. This is the address to pay with a memo. `None` until this node has derived it.
    ///
    /// A later one is not shown. A reorg can undo the handover to it, and what was paid there would wait for the next.
    pub fn buried_home(self) -> Option<&'a Vault> {
        let first = || self.follower.books()?.addresses().next();
        self.vaults.at(self.follower.buried_baton().map(|baton| baton.address).or_else(first)?)
    }

    /// Where operators top up the reserve: the baton's address, unless the handover to it is not buried yet.
    ///
    /// The address that the baton has left is no safer meanwhile. A top-up there needs a sweep, and its signers may be gone.
    pub fn home_for_top_ups(self) -> Option<&'a Vault> {
        self.home().filter(|&home| Some(home) == self.buried_home())
    }

    /// The vaults in use, oldest first: the baton's, those of later sets, retired ones that have coins at risk or forward, and the oldest that awaits reclaims.
    /// `None` until this node has derived them all, and found them to be the addresses that the baton named.
    pub fn in_use(self, chain: &Chain) -> Option<impl Iterator<Item = &'a Vault>> {
        let books = self.follower.books().filter(|_| self.home().is_some())?;
        self.vaults.has_all(chain, books).then(|| self.vaults.iter())
    }

    /// The addresses in use that this node has derived, oldest first.
    pub fn statuses(self) -> Vec<AddressStatus> {
        let Some(books) = self.follower.books() else { return Vec::new() };
        let home = self.home().map(Vault::epoch);
        let status = |vault: &Vault| {
            let (epoch, holding) = (vault.epoch(), books.at(vault.into()));
            let baton = (home == Some(epoch)).then_some(books.baton().amount);
            AddressStatus {
                epoch,
                has_baton: baton.is_some(),
                coins: holding.largest_first().len()
                    + holding.fee_outputs.len()
                    + usize::from(baton.is_some()),
                connectors: holding.connectors.iter().copied().collect(),
                value: holding.value + baton.unwrap_or_default(),
                to_sweep: holding.largest_first().len(),
                worth_sweeping: if Some(epoch) < home { self.worth_sweeping(books, vault.into()) } else { 0 },
            }
        };
        self.vaults.iter().map(status).collect()
    }

    /// The address of each of the chain's offices, oldest first, for as far as they are known.
    ///
    /// Those that this node has not derived are what the baton named on Basalt. Never show one as a deposit address.
    pub fn of_offices(self, chain: &Chain) -> Vec<Address> {
        let named = Vec::from_iter(self.follower.books().into_iter().flat_map(Books::addresses));
        let address = |epoch| {
            let placed = || named.get(chain.elected_before(epoch)?).copied();
            self.vaults.of(epoch).map(Address::from).or_else(placed)
        };
        chain.offices().iter().map(Office::epoch).map_while(address).collect()
    }

    /// The address of the set of `epoch`, if a handover has named it, whether or not it has taken office.
    pub fn named(self, chain: &Chain, epoch: Epoch) -> Option<Address> {
        self.follower.books()?.addresses().nth(chain.elected_before(epoch)?)
    }

    /// Whether `address` is that of a present or past office, or of other winners that a handover has named or is about to. It knows every
    /// address that has had the baton, and so every one that was shown for deposits, without deriving any.
    pub fn is_vault(self, address: Address) -> bool {
        self.vaults.at(address).is_some()
            || self.follower.books().is_some_and(|books| books.has_named(address))
    }

    /// Keeps withdrawals to every address that this node knows out of the mempool and the chain. `named` counts those on Basalt that earlier calls have covered.
    pub fn refuse_as_recipients(self, chain: &mut Chain, named: &mut usize) {
        self.vaults.with_winners().for_each(|vault| chain.refuse_derived(vault));
        if let Some(books) = self.follower.books().filter(|books| books.named() != *named) {
            books.addresses().for_each(|address| chain.refuse_recipient(&address.script_pubkey()));
            *named = books.named();
        }
    }

    /// Says that a client was told "not yet". A node that does not sign otherwise derives addresses only when idle.
    pub fn hurry(self) {
        self.vaults.hurry();
    }

    /// The newest epoch whose address this node could hand the baton to. `None` while it lacks that of the set in office.
    pub fn derived_up_to(self, chain: &Chain) -> Option<Epoch> {
        self.vaults.derived_up_to(chain, self.follower.books()?)
    }

    /// The set at whose address the baton is buried. Until a later handover is buried, that set's payouts can still be mined.
    pub fn buried_office(self, chain: &Chain) -> Option<&Office> {
        let books = self.follower.books()?;
        let place = self.follower.buried_baton().map_or(0, |baton| books.place_of(baton));
        chain.office_of(places::set_at(chain, place)?.epoch())
    }

    /// The devices of the address at which the baton is buried. `None` unless this node has derived the
    /// [addresses in use](Self::in_use), which shows that its list of offices is the true one.
    pub fn buried_federation(self, chain: &Chain) -> Option<&Federation> {
        Some(self.buried_office(chain).filter(|_| self.in_use(chain).is_some())?.signers.federation())
    }

    /// Which signer sets may delete their keys. Only the [vaults in use](Self::in_use) show whose each address is.
    pub fn safe_to_forget(self, chain: &Chain) -> Option<SafeToForget> {
        let books = self.follower.books().filter(|_| self.in_use(chain).is_some())?;
        let epoch_at = |place| places::set_at(chain, place).map(SignerSet::epoch);
        let before = epoch_at(self.follower.buried_baton().map_or(0, |baton| books.place_of(baton)))?;
        let at_risk =
            books.at_risk().into_iter().filter_map(|(place, amount)| Some((epoch_at(place)?, amount)));
        let except = at_risk.filter(|&(epoch, _)| epoch < before).collect();
        let awaiting_reclaims =
            books.awaiting_reclaims().filter_map(|(place, end)| Some((epoch_at(place)?, end)));
        let guarded_from = epoch_at(books.oldest_guarded())?;
        Some(SafeToForget { before, except, guarded_from, awaiting_reclaims: awaiting_reclaims.collect() })
    }

    /// The coins at an address, largest first, and then its fee outputs. The baton and the connectors are not among them.
    pub fn coins(self, address: impl Into<Address>) -> impl Iterator<Item = (OutPoint, Sats)> {
        let address = address.into();
        self.follower.books().map(|books| books.at(address)).into_iter().flat_map(|holding| {
            holding
                .largest_first()
                .chain(holding.fee_outputs.iter().map(|(&outpoint, &(amount, _))| (outpoint, amount)))
        })
    }

    /// How far the recycle to the baton's address has come, unless the baton has never moved.
    pub fn recycle(self) -> Option<Recycle> {
        RECYCLE.get(&**self.store, &()).filter(|it| it.to > Epoch::ZERO)
    }

    pub(super) fn worth_sweeping(self, books: &Books, address: Address) -> usize {
        let planner = Planner::as_posted(self.genesis, books);
        let least = planner.by_script(1).max(planner.dust_limit(address) + Sats(1));
        // Fee outputs that were not needed are the last to go home, unless they wait for a coinbase to mature.
        let holding = books.at(address);
        let are_spare = || holding.largest_first().all(|(coin, _)| books.is_mature(&coin));
        match self.follower.count_from(address, least) {
            0 => usize::from(holding.in_fee_outputs() >= least && are_spare()),
            coins => coins,
        }
    }
}
