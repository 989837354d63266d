//! Accounts, prices and the books.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use api::{
    Account, AddressRole, Balance, Coin, ErrorCode, Hold, HoldCause, Page, PageQuery, Prices, Quote,
    VaultAddress, VaultSummary,
};
use bitcoin::hashes::Hash;
use bitcoin::{Script, ScriptBuf, WPubkeyHash};
use chain::{Obstacle, RequestError};
use cosign::Address;
use primitives::{Epoch, Key, Sats};
use replica::Unready;
use vault::Vault;

use super::View;
use crate::http::error::HttpError;

/// The dust limit of P2PKH, which is the highest.
const ENOUGH_FOR_ANY_RECIPIENT: Sats = Sats(546);

/// The maximum fee that a quote suggests, as a multiple of the fee.
const ROOM_FOR_THE_PRICE: u64 = 2;

impl View<'_> {
    pub(super) fn prices(&self) -> Prices {
        let (params, tariff) = (&self.genesis.params, self.chain.tariff());
        Prices {
            base_rate: tariff.price,
            backlog: tariff.backlog,
            rate: tariff.rate(params),
            withdrawal_fee: self.withdrawal_fee(&ScriptBuf::new_p2wpkh(&WPubkeyHash::all_zeros())),
            transfer_fee: params.transfer_fee,
            account_fee: params.account_fee,
        }
    }

    fn withdrawal_fee(&self, script: &Script) -> Sats {
        self.chain.tariff().withdrawal_fee(&self.genesis.params, script)
    }

    fn hold(&self, key: Key) -> Option<Hold> {
        let (obstacle, request) = self.chain.hold_on(key)?;
        let cause = match obstacle {
            Obstacle::Gap(_) => HoldCause::MissingRequest,
            Obstacle::Behind(_, RequestError::FeeTooLow { .. }) => HoldCause::FeeTooLow,
            Obstacle::Behind(_, RequestError::InsufficientBalance { .. }) => HoldCause::InsufficientBalance,
            _ => HoldCause::Other,
        };
        Some(Hold { nonce: self.chain.account(key).nonce, request, cause })
    }

    pub(in crate::http) fn account(&self, key: Key) -> Account {
        let hold = self.hold(key);
        let balance = |chain::Account { balance, nonce }| Balance { balance, nonce };
        Account {
            key,
            latest: balance(self.chain.account(key)),
            saved: balance(self.chain.sealed_account(key)),
            advance: self.chain.advance(key),
            advertised: self.chain.candidacy(key).is_some(),
            next_nonce: self.chain.next_nonce(key),
            available: self.chain.available(key),
            held_up: hold.is_some(),
            hold,
        }
    }

    /// The chain allows a withdrawal to the vault, but its sender would lose the money to the reserve. Any Taproot address could be
    /// the vault's until this node knows every office's address. If it may have missed an office, a roll call must show that it `is_current`.
    pub(in crate::http) fn check_recipient(
        &self,
        script: &Script,
        is_current: bool,
    ) -> Result<(), HttpError> {
        let Some(address) = Address::of(script) else { return Ok(()) };
        if self.custody.is_vault(address) {
            return Err(HttpError::new(ErrorCode::RecipientIsVault, "the recipient is the vault itself"));
        }
        if !is_current && self.replica.may_have_missed_an_office(self.now) {
            return Err(Unready::NoWord.into());
        }
        let knows_all = self.custody.office_addresses(self.chain).len() == self.chain.offices().len();
        knows_all.then_some(()).ok_or_else(HttpError::no_address)
    }

    /// Only for a view that follows a roll call.
    pub(in crate::http) fn quote(&self, amount: Sats, script: Option<ScriptBuf>) -> Result<Quote, HttpError> {
        let minimum = script.as_deref().map_or(Some(ENOUGH_FOR_ANY_RECIPIENT), chain::dust_limit);
        let minimum = minimum.ok_or(RequestError::NonStandardRecipient)?;
        if amount < minimum {
            return Err(RequestError::Dust { amount, least: minimum }.into());
        }
        script.as_deref().map_or(Ok(()), |script| self.check_recipient(script, true))?;
        let largest = ScriptBuf::new().to_p2wsh();
        let (counts, fee) = (self.counts(), self.withdrawal_fee(script.as_ref().unwrap_or(&largest)));
        let (ahead, delay) = (counts.recorded.saturating_sub(counts.paid), self.delay(counts));
        // The fee follows Larkspur's own headers, so a node that has lost Basalt can still quote that.
        let expected_seconds =
            (delay.is_none() && self.unready().is_none()).then(|| self.expected_seconds(0, ahead));
        Ok(Quote {
            amount,
            fee,
            max_fee: fee.saturating_mul(ROOM_FOR_THE_PRICE),
            prices: self.prices(),
            total: amount + fee,
            minimum,
            script,
            ahead,
            expected_seconds,
            delay,
        })
    }

    pub(in crate::http) fn vault(&self) -> Option<VaultSummary> {
        let vaults = self.or_hurry(self.custody.vaults(self.chain))?;
        let (balance, home) = (self.custody.known_balance(self.chain)?, self.custody.home()?.epoch());
        let describe = |(vault, status): (&Vault, cosign::AddressStatus)| VaultAddress {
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
        };
        let in_use = vaults.zip(self.custody.addresses());
        let in_use =
            in_use.filter(|(_, status)| status.coins > 0 || status.epoch == self.chain.office().epoch());
        let (limit_left_for_payouts, limit_left_for_sweeps) = self.custody.fee_limit_left()?;
        Some(VaultSummary {
            holdings: balance.held,
            owed: balance.owed + balance.uncredited,
            reserve: balance.reserve,
            secure_reserve: self.custody.secure_reserve(self.chain)?,
            fee_outputs: balance.fee_outputs,
            market_rate: self.custody.market_rate(),
            deposit_fee: self.custody.baton()?.prices.deposit_fee,
            forward_fee: self.custody.forward_fees(self.chain)?.alone,
            forwarding: self.custody.forwarding(self.chain).map(Vault::epoch).collect(),
            limit_left_for_payouts,
            limit_left_for_sweeps,
            safe_to_forget: describe_safe_to_forget(self.custody.safe_to_forget(self.chain)?),
            deposits: self.custody.credits(),
            deposits_credited: self.chain.last_credit().map_or(0, |credit| credit.number.saturating_add(1)),
            baton: self.custody.baton()?.outpoint,
            pending_payouts: self.custody.pending().iter().len(),
            addresses: in_use.map(describe).collect(),
            recycle: self.custody.recycle().map(|it| api::Recycle {
                coins: it.coins,
                swept: it.swept,
                done_at: it.done_at,
            }),
        })
    }

    pub(in crate::http) fn coins(&self, epoch: Epoch, page: PageQuery) -> Result<Page<Coin>, HttpError> {
        let address =
            self.custody.named_address(self.chain, epoch).map_or_else(|| self.office_address(epoch), Ok)?;
        Ok(Page::cut(self.custody.coins(address), page).map(|(outpoint, value)| Coin { outpoint, value }))
    }

    fn office_address(&self, epoch: Epoch) -> Result<Address, HttpError> {
        let place = self.chain.offices().iter().position(|office| office.epoch() == epoch);
        let place = place
            .ok_or_else(|| HttpError::new(ErrorCode::NotFound, format!("{epoch} has not been in office")))?;
        let address = self.or_hurry(self.custody.office_addresses(self.chain).get(place).copied());
        address.ok_or_else(HttpError::no_address)
    }

    /// Passes on what needs a derived address. If that is missing, the client will ask again, so it is wanted soon.
    pub(super) fn or_hurry<T>(&self, found: Option<T>) -> Option<T> {
        if found.is_none() {
            self.custody.hurry();
        }
        found
    }
}

/// A client sees one list of the sets that must keep their keys, whatever the reason.
fn describe_safe_to_forget(safe: cosign::SafeToForget) -> api::SafeToForget {
    let cosign::SafeToForget { before, except, guarded_from, awaiting_reclaims } = safe;
    let mut values = BTreeMap::from_iter(awaiting_reclaims.keys().map(|&epoch| (epoch, Sats::ZERO)));
    values.extend(except);
    let describe =
        |(epoch, value)| api::AtRisk { epoch, value, not_before: awaiting_reclaims.get(&epoch).copied() };
    api::SafeToForget { before: before.min(guarded_from), except: values.into_iter().map(describe).collect() }
}
