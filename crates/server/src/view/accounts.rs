//! Accounts and prices.

use api::{Account, Balance, Hold, HoldCause, Prices, Quote};
use bitcoin::hashes::Hash;
use bitcoin::{Script, ScriptBuf, WPubkeyHash};
use chain::{Chain, Obstacle, RequestError};
use primitives::{Bech32Key, Key, Sats};

use super::Snapshot;
use super::queue::expected_seconds;
use crate::error::HttpError;

/// The dust limit of P2PKH, which is the highest.
const ENOUGH_FOR_ANY_RECIPIENT: Sats = Sats(546);

pub(super) fn prices(chain: &Chain) -> Prices {
    prices_at(&chain.genesis().params, chain.tariff())
}

pub(crate) fn prices_at(params: &chain::Params, tariff: chain::Tariff) -> Prices {
    Prices {
        base_rate: tariff.price,
        backlog: tariff.backlog,
        rate: tariff.rate(params),
        withdrawal_fee: tariff.withdrawal_fee(params, &ScriptBuf::new_p2wpkh(&WPubkeyHash::all_zeros())),
        transfer_fee: params.transfer_fee,
        account_fee: params.account_fee,
    }
}

fn withdrawal_fee(chain: &Chain, script: &Script) -> Sats {
    chain.tariff().withdrawal_fee(&chain.genesis().params, script)
}

impl Snapshot {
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

    pub(crate) fn account(&self, key: Key) -> Account {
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
            spends_for: self.chain.spends_for(key).map(Bech32Key),
        }
    }

    /// The caller must also [check the recipient](super::View::check_recipient).
    pub(crate) fn quote(&self, amount: Sats, script: Option<ScriptBuf>) -> Result<Quote, HttpError> {
        let minimum = script.as_deref().map_or(Some(ENOUGH_FOR_ANY_RECIPIENT), chain::dust_limit);
        let minimum = minimum.ok_or(RequestError::NonStandardRecipient)?;
        if amount < minimum {
            return Err(RequestError::Dust { amount, least: minimum }.into());
        }
        let largest = ScriptBuf::new().to_p2wsh();
        let priced = script.as_ref().unwrap_or(&largest);
        let (counts, fee) = (self.progress.counts, withdrawal_fee(&self.chain, priced));
        let (ahead, delay) = (counts.recorded.saturating_sub(counts.paid), self.progress.delay.clone());
        // The fee follows Larkspur's own headers, so a node that has lost Basalt can still quote that.
        let expected_seconds = (delay.is_none() && self.standing.meets(replica::Needs::BOTH_CHAINS.lately()))
            .then(|| expected_seconds(self.chain.genesis(), 0, ahead));
        Ok(Quote {
            amount,
            fee,
            max_fee: self.status.prices.usual_limit(amount, priced),
            prices: self.status.prices,
            total: amount + fee,
            minimum,
            script,
            ahead,
            expected_seconds,
            delay,
        })
    }
}
