//! Accounts, ids and references on the command line, as people paste them.

use std::str::FromStr;

use bitcoin::{OutPoint, Txid};
use chain::Reference;
use primitives::{Bech32Key, RequestId, Seq, text};

/// How someone names a withdrawal.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Name {
    Id(RequestId),
    /// Its place in the queue that all accounts share.
    Seq(Seq),
}

impl FromStr for Name {
    type Err = String;

    fn from_str(pasted: &str) -> Result<Self, String> {
        // The dashboard writes a number as #1,132.
        let seq = |why| text::trim(pasted).replace(['#', ','], "").parse().map(Seq).map_err(|_| why);
        request_id(pasted).map(Self::Id).or_else(|why| seq(why).map(Self::Seq))
    }
}

pub(super) fn request_id(pasted: &str) -> Result<RequestId, String> {
    hash(pasted, "a request's id")
}

/// The wallet itself names a payment as `TXID:VOUT`.
pub(super) fn txid(pasted: &str) -> Result<Txid, String> {
    payment(pasted).map(|(txid, _)| txid)
}

/// A transaction, and perhaps one of its outputs.
pub(super) fn payment(pasted: &str) -> Result<(Txid, Option<u32>), String> {
    match text::compact(pasted).parse() {
        Ok(OutPoint { txid, vout }) => Ok((txid, Some(vout))),
        Err(_) => Ok((hash(pasted, "a transaction's id")?, None)),
    }
}

pub(super) fn hash<T: FromStr>(pasted: &str, what: &str) -> Result<T, String> {
    let pasted = text::compact(pasted);
    let digits = pasted.strip_prefix("0x").unwrap_or(&pasted);
    digits.parse().map_err(|_| match digits.chars().find(|it| !it.is_ascii_hexdigit()) {
        Some('…' | '.') => format!("that is abbreviated; {what} has 64 hex digits"),
        Some(other) => format!("{what} has 64 hex digits, and {other:?} is not one"),
        None if digits.parse::<u64>().is_ok() => {
            format!("that is a number; give {what}, which has 64 hex digits")
        }
        None => format!("{what} has 64 hex digits, not {}", digits.len()),
    })
}

pub(super) fn account(pasted: &str) -> Result<Bech32Key, String> {
    if api::script_of(pasted).is_ok() {
        return Err(
            "that is a Basalt address, which `wallet withdraw` pays; an account starts with lark1".into()
        );
    }
    text::compact(pasted).parse().map_err(|why: primitives::KeyTextError| why.to_string())
}

/// Nothing is trimmed, since another spelling would be another payment.
pub(super) fn reference(typed: &str) -> Result<Reference, String> {
    // A script whose variable is unset would otherwise pay without the guarantee that it asked for.
    if typed.is_empty() {
        return Err("the reference is empty".into());
    }
    Reference::from_str(typed).map_err(|why| why.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_is_read_however_it_was_pasted() {
        let hex = "ab".repeat(32);
        for pasted in [format!("\"{hex}\",\r"), format!("0x{}", hex.to_uppercase()), format!("{hex}.")] {
            assert_eq!(pasted.parse(), Ok(Name::Id(RequestId([0xab; 32]))), "{pasted}");
            assert_eq!(txid(&pasted), Ok(hex.parse().unwrap()));
        }
        assert_eq!(payment(&format!("{hex}:7")), Ok((hex.parse().unwrap(), Some(7))));
        assert_eq!("#1,132".parse(), Ok(Name::Seq(Seq(1_132))));
    }

    #[test]
    fn so_is_an_account() {
        let key = Bech32Key(chain::testing::account(0).key());
        for pasted in [format!("`{key}`\u{200b}\n"), key.to_string().to_uppercase()] {
            assert_eq!(account(&pasted), Ok(key));
        }
    }

    #[test]
    fn a_refusal_names_its_cause() {
        for (refusal, cause) in [
            (request_id("2").err(), "that is a number"),
            (request_id("11c6fc25…22aa8").err(), "abbreviated"),
            (request_id("11c6fc25").err(), "not 8"),
            (request_id("order-17").err(), "'o' is not one"),
            (account("bcrt1qzyg3zyg3zyg3zyg3zyg3zyg3zyg3zyg3lgth6c").err(), "Basalt address"),
            (reference("").err(), "empty"),
        ] {
            assert!(refusal.as_ref().is_some_and(|it| it.contains(cause)), "{refusal:?}");
        }
    }
}
