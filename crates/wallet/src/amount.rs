//! Amounts as people type and read them: always with a unit, and never with a guess at what a dot or a comma means.

use std::fmt;
use std::str::FromStr;

use bitcoin::Denomination;
use primitives::{Sats, text};

/// Reads `0.05btc` or `5000000sat`, and shows itself as `0.05 BTC (5000000 sat)`, which it reads too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Deserialize)]
#[serde(try_from = "String")]
pub struct Amount(pub Sats);

/// Below this, satoshis alone are easier to read.
const SHOWN_IN_BTC: Sats = Sats(100_000);

impl FromStr for Amount {
    type Err = String;

    fn from_str(pasted: &str) -> Result<Self, String> {
        let pasted = text::trim(pasted);
        let Some((btc, sats)) = pasted.strip_suffix(')').and_then(|it| it.split_once(" (")) else {
            return with_unit(pasted).map(Self);
        };
        let (btc, sats) = (with_unit(btc)?, with_unit(sats)?);
        if btc == sats { Ok(Self(sats)) } else { Err(format!("that names both {btc} and {sats}")) }
    }
}

pub(crate) fn unit_named(name: &str) -> Option<Denomination> {
    match name.to_lowercase().as_str() {
        "btc" | "bitcoin" | "bitcoins" => Some(Denomination::Bitcoin),
        "sat" | "sats" | "satoshi" | "satoshis" => Some(Denomination::Satoshi),
        _ => None,
    }
}

fn with_unit(text: &str) -> Result<Sats, String> {
    let number = text.trim_matches(char::is_alphabetic);
    let unit = unit_named(&text.replacen(number, "", 1));
    value(number.trim(), unit.ok_or("give the unit, btc or sat, as in 0.05btc or 5000000sat")?)
}

fn value(number: &str, unit: Denomination) -> Result<Sats, String> {
    let amount = bitcoin::Amount::from_str_in(&ungrouped(number, unit)?, unit);
    let amount = amount.map_err(|error| format!("{:#}", anyhow::Error::from(error)))?;
    if amount > bitcoin::Amount::MAX_MONEY {
        return Err("that is more than 21 million BTC; check the unit".into());
    }
    Ok(amount.into())
}

/// Drops the marks between groups of digits. A mark that could be a decimal point to one reader and not to another is an error.
fn ungrouped(number: &str, unit: Denomination) -> Result<String, String> {
    let number = number.replace('_', "");
    let is_gap = |it: char| it.is_whitespace() || "'’".contains(it);
    let whole = number.split(['.', ',']).next().unwrap_or_default();
    let fraction = number.rsplit_once(['.', ',']).map_or("", |it| it.1);
    if whole.contains(is_gap) && !is_in_thousands(whole.split(is_gap))
        || !are_decimals(fraction.split(is_gap))
    {
        return Err("the digits are not in groups of three; write them without gaps".into());
    }
    let number = without_idle_zeros(number.replace(is_gap, ""), unit);
    // No number has two decimal points.
    if ['.', ','].into_iter().any(|it| number.matches(it).count() > 1 && is_in_thousands(number.split(it))) {
        return Ok(number.replace(['.', ','], ""));
    }
    match (Vec::from_iter(number.split(['.', ','])).as_slice(), unit) {
        ([_], _) => Ok(number),
        ([whole, rest], Denomination::Satoshi) if rest.len() >= 3 => Err(format!(
            "that is ambiguous, since a dot or a comma can mark thousands or decimals; write satoshis without it, as in {whole}{rest}sat or {whole}sat"
        )),
        ([_, _], _) if !number.contains(',') => Ok(number),
        ([whole, rest], _) if is_in_thousands([*whole, *rest].into_iter()) => Err(format!(
            "that is ambiguous, since a comma can mark thousands or decimals; write {whole}{rest}btc or {whole}.{rest}btc"
        )),
        ([whole, rest], _) => {
            Err(format!("write the decimal point as a dot and not a comma, as in {whole}.{rest}"))
        }
        _ => Err("write it without a comma, and with one dot at most, which is the decimal point".into()),
    }
}

/// Databases write more decimals than a unit has. Three of them could be a group of thousands, so those stay.
fn without_idle_zeros(number: String, unit: Denomination) -> String {
    let places = if unit == Denomination::Bitcoin { 8 } else { 1 };
    match number.split_once('.') {
        Some((whole, fraction)) if fraction.len() > 3 => match fraction.split_at_checked(places) {
            Some((kept, rest)) if rest.bytes().all(|it| it == b'0') => format!("{whole}.{kept}"),
            _ => number,
        },
        _ => number,
    }
}

pub(crate) fn is_in_thousands<'a>(mut groups: impl Iterator<Item = &'a str>) -> bool {
    groups.next().is_some_and(|first| (1..=3).contains(&first.len()) && !first.starts_with('0'))
        && groups.all(|group| group.len() == 3)
}

/// Such as `012 345 6` and `01 234 560`. The `5 1` of `0.5 1` may be two numbers.
fn are_decimals<'a>(groups: impl Iterator<Item = &'a str>) -> bool {
    match Vec::from_iter(groups.map(str::len))[..] {
        [] | [_] | [2, 3, 3] => true,
        [first, ref middle @ .., last] => first >= last.max(3) && middle.iter().all(|&it| it == first),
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
        for text in [
            "0.05btc",
            "0.05 BTC",
            ".05btc",
            "BTC 0.05",
            "0.05 000 000 bitcoin",
            " “0.05\u{a0}BTC”.\r",
            "5000000sat",
            "5000000.00 satoshis",
            "5000000.0000 sat",
            "0.0500000000btc",
            "5_000_000 sats",
            "5,000,000 sat",
            "5.000.000sat",
            "5\u{202f}000\u{202f}000 sat",
            "5'000'000sat",
            &Amount(Sats(5_000_000)).to_string(),
        ] {
            assert_eq!(text.parse(), Ok(Amount(Sats(5_000_000))), "{text}");
        }
    }

    #[test]
    fn an_amount_that_would_have_to_be_guessed_or_rounded_is_refused() {
        for (text, cause) in [
            ("5", "unit"),
            ("5€", "unit"),
            ("₿5", "unit"),
            ("5mbtc", "unit"),
            ("5ksat", "unit"),
            ("btc5sat", "unit"),
            ("0.5sat", "precis"),
            ("0.000000001btc", "precis"),
            ("-1btc", "less than"),
            ("(1btc)", "unit"),
            ("1e3sat", "'e'"),
            ("btc", "empty"),
            ("1,5btc", "as in 1.5"),
            ("0,050btc", "as in 0.050"),
            ("1,500btc", "1500btc or 1.500btc"),
            ("500.000sat", "500000sat or 500sat"),
            ("500,000sat", "500000sat or 500sat"),
            ("1500.000 sats", "ambiguous"),
            ("1 500.000 sats", "ambiguous"),
            ("1.000,50btc", "one dot at most"),
            ("0.050.000btc", "one dot at most"),
            ("0 5btc", "groups of three"),
            ("50000000btc", "21 million"),
            ("1 BTC (5 sat)", "both"),
        ] {
            let refusal = text.parse::<Amount>().expect_err(text);
            assert!(refusal.contains(cause), "{text}: {refusal}");
        }
    }
}
