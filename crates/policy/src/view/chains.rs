//! One node's view of both chains at one moment. Transactions are built from it, and proposals are validated by it.
//!
//! It has nothing from the mempool, and nothing that the node remembers.

use books::coins::Address;
use books::commitment::Skipped;
use books::ledger::Books;
use books::limit::Limit;
use books::records::Balance;
use chain::Lookup::Found;
use chain::{BURIED_DEPTH, Chain, Genesis, Params};
use primitives::{BlockId, Epoch, Key, Sats};
use vault::{SignerSet, Tier, Vault};

use super::places;
use super::vaults::Vaults;

/// One payout has room for this many inputs beside the baton, even by the script.
const COINS_AT_HAND: usize = 48;

#[derive(Clone, Copy)]
pub struct View<'a> {
    pub genesis: &'a Genesis,
    pub chain: &'a Chain,
    pub books: &'a Books,
    pub vaults: &'a Vaults,
    /// See [`Books::loss`].
    pub loss: Sats,
    /// Whether an undone credit has stopped all signing but that of the forwards that repay advances, and [what they need](Self::may_post_in_a_halt).
    pub is_halted: bool,
}

impl<'a> View<'a> {
    /// The leaves of `vault` that Basalt accepts now, the normal one first.
    pub fn open_tiers(&self, vault: &Vault) -> &'static [Tier] {
        let is_past_deadline = self.books.height() >= vault.signers().deadline();
        if is_past_deadline { &[Tier::Normal, Tier::Emergency] } else { &[Tier::Normal] }
    }

    /// The settings, as amended up to the newest block that a payout can rely on.
    pub fn params(&self) -> Params {
        self.chain.params_at(self.payable().height)
    }

    /// What is left of the daily limit for such a payout.
    pub fn limit(&self) -> Limit {
        self.books.limit_under(self.params().daily_fee_limit)
    }

    /// The newest block that a payout can rely on.
    pub fn payable(&self) -> BlockId {
        if self.is_emergency() { self.chain.deep() } else { self.chain.sealed() }
    }

    pub fn balance(&self) -> Balance {
        self.books.balance(self.loss)
    }

    /// Whether the vault holds less than it owes. A gift to an old address does not count, since its keys could take that back.
    pub fn is_short(&self) -> bool {
        self.books.is_short(self.loss)
    }

    pub(crate) fn vault_at(&self, address: Address) -> Option<&'a Vault> {
        self.vaults.at(address)
    }

    pub fn vault_of(&self, epoch: Epoch) -> Option<&'a Vault> {
        self.vaults.of(epoch)
    }

    /// The vault that holds the mined baton.
    pub fn home(&self) -> Option<&'a Vault> {
        self.vault_at(self.books.baton().address)
    }

    /// Whether payments to the deposit addresses of `vault` are forwarded. In a halt they [need not wait](crate::tx::joint) for the baton.
    pub fn forwards(&self, vault: &Vault) -> bool {
        self.books.forwards(vault.into()) || (self.is_halted && vault.epoch() > self.books.baton().holder)
    }

    /// Whether a payment of `account` may be forwarded now. During a halt any other is left where its owner can reclaim it, in case the
    /// vault is never made whole.
    pub fn forwards_for(&self, account: Key) -> bool {
        !self.is_halted || self.chain.advance(account) > Sats::ZERO
    }

    /// Whether a halted vault may make the one payout that pays nobody, and only posts the rules under which forwards name their payments.
    ///
    /// The reorg has undone that posting, and with it every connector by which the undone deposits of a newer set could come back.
    pub fn may_post_in_a_halt(&self) -> bool {
        let sealed = self.chain.rules_at(self.chain.sealed().height);
        self.is_halted && sealed.names_payments() && !self.books.rules().names_payments()
    }

    /// The epoch that a payout sends the baton to: that of the set in office, unless the baton must stay where it is.
    pub fn destination(&self) -> Epoch {
        let office = self.chain.office().epoch();
        // Devices can keep back the seating that the payouts before went by, and then the set in office is among those that they named.
        let fits = (1..=self.most_skipped() + 1).contains(&self.unnamed().count());
        let held_at = self.home().filter(|home| {
            home.epoch() < office && (!fits || self.may_post_in_a_halt() || self.must_stay_at(home))
        });
        held_at.map_or(office, Vault::epoch)
    }

    /// The address at which an overdue withdrawal keeps the baton, although a later set has taken office.
    pub fn held_for_overdue(&self) -> Option<&'a Vault> {
        self.home().filter(|home| home.epoch() < self.chain.office().epoch() && self.must_stay_at(home))
    }

    /// The elected sets that no payout has named, oldest first. The last is in office.
    pub(crate) fn unnamed(&self) -> impl Iterator<Item = &'a SignerSet> + Clone + use<'a> {
        self.chain.elected_from(self.books.named())
    }

    /// How many skipped sets one payout lists. They take an eighth of it.
    pub(crate) fn most_skipped(&self) -> usize {
        (self.genesis.params.max_tx_size.0 as usize / 8 / Skipped::BYTES).max(1)
    }

    /// Whether the baton has missed more elections than a handover can list. Payouts at its address then list them, a part each.
    pub fn lists_in_parts(&self) -> bool {
        self.unnamed().nth(self.most_skipped() + 1).is_some()
    }

    /// The baton stays while the next saved withdrawal is overdue, or was recorded before a deadline that has now come.
    ///
    /// A handover starts a new timelock. Five devices that signed nothing else could otherwise keep the emergency leaf shut for ever.
    fn must_stay_at(&self, home: &Vault) -> bool {
        let (chain, baton, now) = (self.chain, self.books.baton(), self.books.height());
        let (deadline, wait) = (home.signers().deadline(), self.genesis.params.overdue_blocks());
        // In an emergency a deep withdrawal counts too. Signers can differ for good on what is settled, if a reorg undid the payout.
        let payable = self.payable();
        let next = chain.withdrawals(baton.paid, 1).pop().filter(|it| it.height <= payable.height);
        let Some(next) = next else { return false };
        let Found(header) = chain.header_at(next.height) else { return false };
        let recorded = header.basalt_height;
        let is_old = now >= recorded.plus(wait);
        let is_stuck = is_old && !chain.is_paid_at_full_speed(baton.paid, now);
        // If only the last week counted, a burst of payments before each deadline would buy weeks of refusing.
        let blocks = now.0.saturating_sub(recorded.0);
        let lags = is_old && !self.genesis.params.is_full_speed(baton.paid.since(header.paid), blocks);
        // No node accepts a header until its height is buried, so no miner can date a withdrawal later than it is.
        let predates_deadline = recorded.plus(BURIED_DEPTH - 1) < deadline;
        let is_overdue = is_stuck || (predates_deadline && (lags || now >= deadline));

        // Its UTXOs may lie where the signers are gone. The rest of the vault must then not stay at the reduced thresholds for ever.
        let is_at_hand = || {
            let beside = self.books.at(baton.address).largest_first().take(COINS_AT_HAND);
            baton.amount + beside.map(|(_, amount)| amount).sum() >= next.amount + self.balance().reserve
        };
        is_overdue && (now < deadline.plus(wait) || is_at_hand())
    }

    /// Whether a baton at `address` has no handover ahead of it for now.
    pub fn is_destination(&self, address: Address) -> bool {
        self.vault_at(address).is_some_and(|vault| vault.epoch() == self.destination())
    }

    /// See [`places::is_emergency`].
    pub fn is_emergency(&self) -> bool {
        places::is_emergency(self.chain, self.books)
    }

    /// The addresses that the mined baton has left behind and that still hold coins, newest first.
    pub fn retired(&self) -> impl Iterator<Item = &'a Vault> + use<'a> {
        let home = self.home().map(Vault::epoch);
        self.vaults.iter().rev().filter(move |vault| Some(vault.epoch()) < home)
    }
}
