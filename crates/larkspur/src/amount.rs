//! Amounts as people type and read them: always with a unit.

use std::fmt;
use std::str::FromStr;

use bitcoin::Denomination;
use primitives::Sats;

/// Reads `0.05btc` or `5000000sat`, and shows itself as `0.05 BTC (5000000 sat)`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Deserialize)]
#[serde(try_from = "String")]
pub(crate) struct Amount(pub(crate) Sats);

/// Below this, satoshis alone are easier to read.
const SHOWN_IN_BTC: Sats = Sats(100_000);

impl FromStr for Amount {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (number, unit) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
        let unit = match unit.to_lowercase().as_str() {
            "btc" => Denomination::Bitcoin,
            "sat" | "sats" => Denomination::Satoshi,
            _ => return Err("give the unit, as in 0.05btc or 5000000sat".into()),
        };
        let amount = bitcoin::Amount::from_str_in(&number.trim().replace('_', ""), unit);
        amount.map(|amount| Self(amount.into())).map_err(|error| format!("{:#}", anyhow::Error::from(error)))
    }
}

impl TryFrom<String> for Amount {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl fmt::Display for Amount {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.0 < SHOWN_IN_BTC {
            return self.0.fmt(f);
        }
        write!(f, "{} BTC ({})", self.0.to_amount().display_in(Denomination::Bitcoin), self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn either_unit_gives_the_same_satoshis() {
        for text in ["0.05btc", "0.05 BTC", "5000000sat", "5_000_000 sats"] {
            assert_eq!(text.parse(), Ok(Amount(Sats(5_000_000))), "{text}");
        }
    }

    #[test]
    fn an_amount_that_would_have_to_be_guessed_or_rounded_is_refused() {
        for text in ["5", "0.5sat", "0.000000001btc", "-1btc", "1e3sat", "btc", "5€", "1,5btc"] {
            assert!(text.parse::<Amount>().is_err(), "{text}");
        }
    }
}
