//! The vault's books.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use api::{AddressRole, Coin, ErrorCode, Page, PageQuery, VaultAddress, VaultSummary, Waypoint};
use bitcoin::Script;
use books::coins::Address;
use primitives::{BasaltHeight, Epoch, Sats};
use replica::Needs;
use vault::Vault;

use super::{Snapshot, View};
use crate::error::HttpError;

const NOT_FOR_DEPOSITS: &str = "these addresses are not for deposits, and a payment to one cannot be reclaimed; ask for /v1/accounts/{key}/deposit-address";

impl Snapshot {
    pub(crate) fn waypoints(&self, page: PageQuery) -> Page<Waypoint> {
        let from = BasaltHeight(u32::try_from(page.start()).unwrap_or(u32::MAX));
        let (from, tip) =
            (from.max(self.chain.genesis().basalt.height), self.status.basalt_height.unwrap_or_default());
        let mut heights = books::waypoints::waypoints(self.chain.store(), from, tip);
        let items =
            Vec::from_iter(heights.by_ref().take(page.length()).map(|it| Waypoint { basalt_height: it }));
        Page { next: heights.next().and(items.last()).map(|it| it.basalt_height.0.into()), items }
    }
}

impl View<'_> {
    /// The sender of a withdrawal to the vault would lose the money to the reserve. Any Taproot address could be
    /// the vault's until this node knows every office's address.
    pub(crate) fn check_recipient(&self, script: &Script) -> Result<(), HttpError> {
        let Some(address) = Address::of(script) else { return Ok(()) };
        if self.custody.addresses().is_vault(address) {
            return Err(HttpError::new(ErrorCode::RecipientIsVault, "the recipient is the vault itself"));
        }
        let knows_all = self.custody.addresses().of_offices(self.chain).len() == self.chain.offices().len();
        knows_all.then_some(()).ok_or_else(HttpError::no_address)
    }

    pub(crate) fn vault(&self) -> Result<VaultSummary, HttpError> {
        self.vault_if_derived().ok_or_else(HttpError::no_address)
    }

    fn vault_if_derived(&self) -> Option<VaultSummary> {
        let vaults = self.or_hurry(self.custody.addresses().in_use(self.chain))?;
        let (balance, home) =
            (self.custody.reserve().known_balance(self.chain)?, self.custody.addresses().home()?.epoch());
        let describe = |(vault, status): (&Vault, custody::AddressStatus)| VaultAddress {
            epoch: status.epoch,
            role: match status.epoch.cmp(&home) {
                Ordering::Less => AddressRole::Retired,
                Ordering::Equal => AddressRole::Current,
                Ordering::Greater => AddressRole::Incoming,
            },
            address: vault.address(api::NETWORK).to_string(),
            script: vault.script_pubkey().into(),
            coins: status.coins,
            value: status.value,
            coins_worth_sweeping: status.worth_sweeping,
            deadline: vault.signers().deadline(),
            sweep_delay: Address::of(vault.script_pubkey())
                .filter(|_| status.epoch < home && status.worth_sweeping > 0)
                .and_then(|it| self.sweep_obstacle(it)),
        };
        let in_use = vaults.zip(self.custody.addresses().statuses());
        let in_use =
            in_use.filter(|(_, status)| status.coins > 0 || status.epoch == self.chain.office().epoch());
        let (limit_left_for_payouts, limit_left_for_sweeps) =
            self.custody.reserve().fee_limit_left(self.chain)?;
        Some(VaultSummary {
            holdings: balance.held,
            owed: balance.owed + balance.uncredited,
            reserve: balance.reserve,
            secure_reserve: self.custody.reserve().secure(self.chain)?,
            stuck: self.custody.reserve().stuck(self.chain),
            fee_outputs: balance.fee_outputs,
            market_rate: self.custody.basalt().market_rate(),
            deposit_fee: self.custody.basalt().baton()?.prices.deposit_fee,
            forward_fee: self.custody.basalt().forward_fees(self.chain)?.alone,
            forwarding: self.custody.deposits().forwarding(self.chain).map(Vault::epoch).collect(),
            limit_left_for_payouts,
            limit_left_for_sweeps,
            safe_to_forget: describe_safe_to_forget(self.custody.addresses().safe_to_forget(self.chain)?),
            deposits: self.custody.basalt().credits(),
            deposits_credited: self.chain.last_credit().map_or(0, |credit| credit.number.saturating_add(1)),
            baton: self.custody.basalt().baton()?.outpoint,
            pending_payouts: self.custody.payouts().pending().iter().len(),
            addresses: in_use.map(describe).collect(),
            warning: NOT_FOR_DEPOSITS.into(),
            recycle: self.custody.addresses().recycle().map(|it| api::Recycle {
                coins: it.coins,
                swept: it.swept,
                done_at: it.done_at,
            }),
        })
    }

    pub(crate) fn coins(&self, epoch: Epoch, page: PageQuery) -> Result<Page<Coin>, HttpError> {
        let address = self
            .custody
            .addresses()
            .named(self.chain, epoch)
            .map_or_else(|| self.office_address(epoch), Ok)?;
        Ok(Page::cut(self.custody.addresses().coins(address), page)
            .map(|(outpoint, value)| Coin { outpoint, value }))
    }

    fn office_address(&self, epoch: Epoch) -> Result<Address, HttpError> {
        let place = self.chain.offices().iter().position(|office| office.epoch() == epoch);
        if place.is_none() {
            self.standing.check(Needs::NOTHING.and_the_office())?;
        }
        let place = place
            .ok_or_else(|| HttpError::new(ErrorCode::NotFound, format!("{epoch} has not been in office")))?;
        let address = self.or_hurry(self.custody.addresses().of_offices(self.chain).get(place).copied());
        address.ok_or_else(HttpError::no_address)
    }

    /// Passes on what needs a derived address. If that is missing, the client will ask again, so it is wanted soon.
    pub(super) fn or_hurry<T>(&self, found: Option<T>) -> Option<T> {
        if found.is_none() {
            self.custody.addresses().hurry();
        }
        found
    }
}

/// A client sees one list of the sets that must keep their keys, whatever the reason.
fn describe_safe_to_forget(safe: custody::SafeToForget) -> api::SafeToForget {
    let custody::SafeToForget { before, except, guarded_from, awaiting_reclaims } = safe;
    let mut values = BTreeMap::from_iter(awaiting_reclaims.keys().map(|&epoch| (epoch, Sats::ZERO)));
    values.extend(except);
    let describe =
        |(epoch, value)| api::AtRisk { epoch, value, not_before: awaiting_reclaims.get(&epoch).copied() };
    api::SafeToForget { before: before.min(guarded_from), except: values.into_iter().map(describe).collect() }
}
