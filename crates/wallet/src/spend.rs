//! Judging one signature by itself: who is paid, how much, and at what fee.

use std::fmt;

use api::{ErrorCode, Prices};
use bitcoin::{Script, XOnlyPublicKey};
use chain::Action;
use primitives::{Bech32Key, Key, Sats};

use crate::amount::Amount;
use crate::output::advise;

/// A fee above [`Prices::SMALL_FEE`] needs consent if it is over this many times the market's.
const FAR_OVER: u64 = 10;
/// So does any fee, or limit on one, above this. No request or reclaim costs a seventh of it at 1,000 sat/vB.
const HUGE_FEE: Sats = Sats(1_000_000);

/// What the owner has agreed to beyond the usual.
#[derive(Clone, Copy, Default, clap::Args)]
pub(super) struct Consent {
    /// Accept a fee, or a limit on one, that is far above the market's, or above the amount.
    // It lets an urgent payment outbid a stale estimate; there is no gain to measure. It is off because such a fee is nearly
    // always a slip of the unit. Turn it on once you have read the fee that the refusal names. See journal/checks-on-spending.md.
    #[arg(long)]
    allow_high_fee: bool,
}

/// Who gets the amount.
#[derive(Clone, Copy)]
pub(super) enum Payee<'a> {
    Address(&'a Script),
    Account(Key),
    /// It gets the price of a watch.
    Reserve,
    /// A cancellation or an advertisement pays only its fee.
    Nobody,
}

/// What a signature is about to allow.
#[derive(Clone, Copy)]
pub(super) struct Spend<'a> {
    pub(super) to: Payee<'a>,
    /// What the payee gets.
    pub(super) amount: Sats,
    /// What it costs on top, at the present price.
    pub(super) fee: Sats,
    /// The most that it can come to cost, unless the fee is fixed.
    pub(super) max_fee: Option<Sats>,
    /// What it would cost at the market fee rate, if there is an estimate.
    pub(super) market_fee: Option<Sats>,
    /// What there is to pay it from. It is `None` if an earlier signature has committed the money already.
    pub(super) funds: Option<Sats>,
}

impl<'a> Payee<'a> {
    pub(super) fn of(action: &'a Action) -> Self {
        match action {
            Action::Withdraw { script, .. } => Self::Address(script),
            Action::Transfer { to, .. } => Self::Account(*to),
            _ => Self::Nobody,
        }
    }

    pub(super) fn name(self) -> Option<String> {
        match self {
            Self::Address(script) => Some(api::address_of(script).unwrap_or_else(|| script.to_hex_string())),
            Self::Account(key) => Some(Bech32Key(key).to_string()),
            Self::Reserve => Some("the network's reserve".into()),
            Self::Nobody => None,
        }
    }

    /// [Checks](Self::check) the payee, and that the amount is no dust.
    pub(super) fn check_amount(self, amount: Sats) -> Result<(), api::Error> {
        let least = self.check()?;
        if amount < least {
            let problem = format!("{amount} is too little: the least payment to that recipient is {least}");
            return Err(refuse(ErrorCode::Dust, problem, "Check the amount and its unit."));
        }
        Ok(())
    }

    /// Refuses a payee that could not spend the money, or from whom anyone could take it. Returns the least that it can be paid.
    pub(super) fn check(self) -> Result<Sats, api::Error> {
        let unfit =
            |why| refuse(ErrorCode::NonStandardRecipient, why, "Ask the recipient for another address.");
        match self {
            Self::Address(script)
                if script.is_p2tr() && XOnlyPublicKey::from_slice(&script.as_bytes()[2..]).is_err() =>
            {
                Err(unfit("nobody can hold the key of that Taproot address"))
            }
            Self::Address(script) => chain::dust_limit(script).ok_or_else(|| {
                unfit(
                    "that address is not P2WPKH, P2WSH, P2TR, P2PKH or P2SH, so anyone could take the money",
                )
            }),
            Self::Account(key) if !key.is_valid() => {
                Err(advise("nobody can hold that key", "Check the recipient's account."))
            }
            Self::Account(_) | Self::Reserve => Ok(Sats(1)),
            Self::Nobody => Ok(Sats::ZERO),
        }
    }
}

impl<'a> Spend<'a> {
    /// A request that costs the market's `fee`, with no word yet on its funds.
    pub(super) fn of(action: &'a Action, fee: Sats) -> Self {
        let (amount, max_fee) = (action.amount(), action.max_fee());
        Self { to: Payee::of(action), amount, fee, max_fee, market_fee: Some(fee), funds: None }
    }

    /// Checks it, and tells the owner what is about to be signed.
    pub(super) fn approve(&self, consent: Consent) -> Result<(), api::Error> {
        self.check(consent)?;
        eprintln!("  {self}");
        Ok(())
    }

    pub(super) fn check(&self, consent: Consent) -> Result<(), api::Error> {
        self.to.check_amount(self.amount)?;
        self.funds.map_or(Ok(()), |funds| check_funds(self.total(), funds))?;
        match self.excess().filter(|_| !consent.allow_high_fee) {
            Some(problem) => Err(refuse(ErrorCode::Other, problem, "If you mean it, add --allow-high-fee.")),
            None => Ok(()),
        }
    }

    /// What it is likely to take from the account.
    pub(super) fn total(&self) -> Sats {
        self.amount.saturating_add(self.likely_fee())
    }

    /// A withdrawal whose limit is below the present fee waits until it costs no more than that.
    pub(super) fn likely_fee(&self) -> Sats {
        self.max_fee.map_or(self.fee, |limit| limit.min(self.fee))
    }

    /// Why the fee looks like a mistake, if it does. A signature binds only the limit, so that is what counts.
    fn excess(&self) -> Option<String> {
        let fee = self.max_fee.unwrap_or(self.fee);
        let why = match self.market_fee {
            _ if fee <= Prices::SMALL_FEE => None,
            None => Some("is high, and there is no estimate of the market's to compare it with".into()),
            Some(market) if fee > market.saturating_mul(FAR_OVER) => {
                Some(format!("is over {FAR_OVER} times the market's {market}"))
            }
            Some(_) if fee > self.amount && !matches!(self.to, Payee::Nobody) => {
                Some(format!("is more than the {} that would arrive", self.amount))
            }
            Some(_) => (fee > HUGE_FEE).then(|| format!("is over {}", Amount(HUGE_FEE))),
        };
        why.map(|why| match self.max_fee {
            Some(_) => format!("that allows a fee of {}, which {why}", Amount(fee)),
            None => format!("a fee of {} {why}", Amount(fee)),
        })
    }
}

impl fmt::Display for Spend<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (amount, fee) = (Amount(self.amount), Amount(self.fee));
        let Some(to) = self.to.name() else { return write!(f, "paying only a fee, of at most {fee}") };
        write!(f, "paying {amount} to {to}, for a fee of {fee}")?;
        self.max_fee.map_or(Ok(()), |limit| write!(f, " now and at most {}", Amount(limit)))
    }
}

pub(super) fn check_funds(total: Sats, funds: Sats) -> Result<(), api::Error> {
    if funds < total {
        let (total, funds) = (Amount(total), Amount(funds));
        let problem = format!("this takes {total}, fee included, and the account has {funds} to spend");
        let advice = "Check the amount and its unit, or deposit more first.";
        return Err(refuse(ErrorCode::InsufficientBalance, problem, advice));
    }
    Ok(())
}

/// Refuses to pay a link anything but the amount that it asks for. `paid` is `None` if that is whatever there is.
pub(super) fn check_link(to: &api::Recipient, paid: Option<Sats>) -> Result<(), api::Error> {
    let Some(asked) = to.amount.filter(|&asked| Some(asked) != paid) else { return Ok(()) };
    let paid = paid.map_or("all that there is".into(), |it| Amount(it).to_string());
    let problem = format!("the link asks for {}, and this command would pay {paid}", Amount(asked));
    Err(refuse(ErrorCode::Other, problem, "Pay what the link asks for, or give its address alone."))
}

/// Money that reaches the vault without a memo goes to the reserve.
pub(super) fn pays_the_vault() -> api::Error {
    refuse(ErrorCode::RecipientIsVault, "that is the vault's own address", "Name an address of your own.")
}

fn refuse(code: ErrorCode, problem: impl ToString, advice: &str) -> api::Error {
    api::Error { what_to_do: format!("Nothing was signed. {advice}"), ..api::Error::new(code, problem) }
}

#[cfg(test)]
mod tests {
    use bitcoin::ScriptBuf;
    use chain::testing::recipient;

    use super::*;

    const CONSENT: Consent = Consent { allow_high_fee: true };

    fn usual(to: &Script) -> Spend<'_> {
        let (amount, fee) = (Sats(5_000_000), Sats(640));
        Spend { to: Payee::Address(to), amount, fee, max_fee: None, market_fee: Some(fee), funds: None }
    }

    #[test]
    fn a_fee_that_looks_like_a_mistake_needs_consent() {
        let to = recipient(0);
        for (amount, fee, max_fee, market_fee, is_mistake) in [
            (5_000_000, 10_000, None, Some(128), false),
            (5_000_000, 10_001, None, Some(128), true),
            (5_000_000, 10_001, None, None, true),
            (5_000_000, 120_000, None, Some(12_000), false),
            (5_000_000, 120_001, None, Some(12_000), true),
            (11_999, 12_000, None, Some(12_000), true),
            (500_000_000, 3_200_000, None, Some(3_200_000), true),
            (5_000, 195, Some(10_000), Some(195), false),
            (5_000_000, 195, Some(10_001), Some(195), true),
            (11_999, 6_000, Some(12_000), Some(6_000), true),
            (500_000_000, 500_000, Some(1_000_000), Some(500_000), false),
            (500_000_000, 500_000, Some(1_000_001), Some(500_000), true),
            (5_000, 50_000, Some(400), Some(195), false),
        ] {
            let (max_fee, market_fee) = (max_fee.map(Sats), market_fee.map(Sats));
            let spend = Spend { amount: Sats(amount), fee: Sats(fee), max_fee, market_fee, ..usual(&to) };
            assert_eq!(spend.check(Consent::default()).is_err(), is_mistake, "{spend}");
            assert_eq!(spend.check(CONSENT), Ok(()));
        }
    }

    #[test]
    fn the_funds_must_cover_the_amount_and_the_present_fee() {
        let to = recipient(0);
        let with = |funds| {
            Spend { funds: Some(Sats(funds)), max_fee: Some(Sats(1_280)), ..usual(&to) }.check(CONSENT)
        };

        assert_eq!(with(5_000_640), Ok(()));
        assert_eq!(with(5_000_639).unwrap_err().code, ErrorCode::InsufficientBalance);
    }

    #[test]
    fn no_consent_pays_an_address_that_anyone_or_nobody_can_spend_from() {
        let (future_version, off_the_curve) =
            (format!("5220{}", "11".repeat(32)), format!("5120{}", "ff".repeat(32)));
        for script in [&future_version, &off_the_curve, "51024e73"] {
            let refusal = usual(&ScriptBuf::from_hex(script).unwrap()).check(CONSENT).unwrap_err();
            assert_eq!(refusal.code, ErrorCode::NonStandardRecipient, "{script}");
        }
    }
}
