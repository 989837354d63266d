//! Conversions between the addresses that people use and the scripts in requests.

use bitcoin::address::NetworkUnchecked;
use bitcoin::{Address, Amount, Denomination, Network, Script, ScriptBuf};
use primitives::{Sats, text};

use crate::{Error, ErrorCode};

/// Addresses are written as on Bitcoin's regtest, so that no wallet sends real BTC to one.
pub const NETWORK: Network = Network::Regtest;

const COPY_AGAIN: &str =
    "Copy the address again. Basalt's look like Bitcoin regtest's: bcrt1…, m…, n… or 2….";
const ASK_AGAIN: &str = "Ask the recipient for an ordinary address.";
const LIGHTNING: &str = "that is for Lightning, and the vault pays only on the chain";

/// Whom to pay on Basalt, read from an address or a `bitcoin:` link (BIP 21 or 321) as it was pasted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Recipient {
    /// The output script that pays them.
    pub script: ScriptBuf,
    /// What the link asks for, if it names an amount.
    pub amount: Option<Sats>,
}

impl std::str::FromStr for Recipient {
    type Err = Error;

    fn from_str(pasted: &str) -> Result<Self, Error> {
        let pasted = text::compact(pasted);
        let link = match pasted.split_once(':') {
            Some((scheme, link)) if scheme.eq_ignore_ascii_case("bitcoin") => link.trim_start_matches('/'),
            Some((scheme, _)) if scheme.eq_ignore_ascii_case("lightning") => {
                return Err(refuse(LIGHTNING, ASK_AGAIN));
            }
            Some(_) => return Err(refuse("that is neither an address nor a `bitcoin:` link", COPY_AGAIN)),
            None => &pasted,
        };
        let (address, query) = link.split_once('?').unwrap_or((link, ""));
        // A link that was copied from a page's source has `&amp;` for `&`.
        let query = query.to_ascii_lowercase().replace("&amp;", "&");
        let parameters = Vec::from_iter(query.split('&').map(|it| it.split_once('=').unwrap_or((it, ""))));
        let address = if address.is_empty() { address_in(&parameters) } else { address };
        let parsed: Address<NetworkUnchecked> = address.parse().map_err(|_| no_address(address))?;
        let other =
            if parsed.is_valid_for_network(Network::Bitcoin) { "mainnet" } else { "testnet or signet" };
        let elsewhere =
            |_| refuse(format!("that address is not Basalt's, but for Bitcoin's {other}"), COPY_AGAIN);
        let script = parsed.require_network(NETWORK).map_err(elsewhere)?.script_pubkey();
        let amount =
            amount_in(&parameters).map_err(|why| refuse(why, "Ask the recipient for another link."))?;
        Ok(Self { script, amount })
    }
}

/// The output script that pays an address, or the address in a link.
pub fn script_of(address: &str) -> Result<ScriptBuf, Error> {
    address.parse().map(|recipient: Recipient| recipient.script)
}

/// The address that `script` stands for, if it has one.
pub fn address_of(script: &Script) -> Option<String> {
    Address::from_script(script, NETWORK).ok().map(|address| address.to_string())
}

/// A link may give its ways of being paid as parameters alone. If none is ours, another one shows why it cannot be paid.
fn address_in<'a>(parameters: &[(&str, &'a str)]) -> &'a str {
    let value_of = |key| parameters.iter().find(|(name, value)| *name == key && !value.is_empty());
    ["bcrt", "bc", "tb", "sp", "lightning", "lno"].into_iter().find_map(value_of).map_or("", |it| it.1)
}

/// Wallets write an amount of 0, or an empty one, if the payer is to choose it.
fn amount_in(parameters: &[(&str, &str)]) -> Result<Option<Sats>, &'static str> {
    let mut amount = None;
    for &parameter in parameters {
        match parameter {
            ("amount", "") => {}
            ("amount", _) if amount.is_some() => return Err("that link names two amounts"),
            ("amount", btc) => {
                // Zeros may follow the eighth decimal.
                let split = btc.find('.').and_then(|point| btc.split_at_checked(point + 9));
                let btc = split.filter(|(_, rest)| rest.bytes().all(|it| it == b'0')).map_or(btc, |it| it.0);
                let parsed = Amount::from_str_in(btc, Denomination::Bitcoin);
                amount =
                    Some(parsed.map_err(|_| "that link's amount is no number of BTC, such as 0.05")?.into());
            }
            (name, _) if name.starts_with("req-") => {
                return Err("that link has a `req-` parameter, which is a condition that we cannot meet");
            }
            _ => {}
        }
    }
    Ok(amount.filter(|&it| it != Sats::ZERO))
}

/// Names what `text` is instead. It is not quoted, since it may be a secret.
fn no_address(text: &str) -> Error {
    let lower = text.to_ascii_lowercase();
    let why = if lower.starts_with("larksecret1") {
        "that is a secret key, which nobody else may see"
    } else if lower.starts_with("lark1") {
        return refuse(
            "that is a Larkspur account, and not a Basalt address",
            "To pay an account, make a transfer.",
        );
    } else if ["sp1", "tsp1", "sprt1"].iter().any(|it| lower.starts_with(it)) {
        return refuse("that is a silent payment address, which the vault cannot pay", ASK_AGAIN);
    } else if ["lnbc", "lntb", "lno1", "lnurl"].iter().any(|it| lower.starts_with(it)) {
        return refuse(LIGHTNING, ASK_AGAIN);
    } else if text.is_empty() {
        "the address is empty"
    } else if text.contains('…') || text.contains("..") {
        "that address is abbreviated"
    } else if lower.parse::<Address<NetworkUnchecked>>().is_ok() {
        return refuse("that address mixes capital and small letters", "Write it in small letters.");
    } else if text.bytes().all(|it| it.is_ascii_hexdigit()) {
        "that is not an address, but a script, key or id in hex"
    } else {
        "that is not an address: a character is wrong, missing or out of place"
    };
    refuse(why, COPY_AGAIN)
}

fn refuse(why: impl ToString, what_to_do: &str) -> Error {
    Error { what_to_do: what_to_do.into(), ..Error::new(ErrorCode::NonStandardRecipient, why) }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ADDRESS: &str = "bcrt1qzyg3zyg3zyg3zyg3zyg3zyg3zyg3zyg3lgth6c";

    fn read(pattern: &str) -> Result<Recipient, Error> {
        pattern.replace('@', ADDRESS).parse()
    }

    #[test]
    fn an_address_is_read_however_it_was_pasted() {
        let script = ScriptBuf::from_hex(&format!("0014{}", "11".repeat(20))).unwrap();
        for (pasted, amount) in [
            ("@", None),
            (" @\r\n", None),
            ("\u{200e}“@”.\u{a0}", None),
            ("bcrt 1qzy g3zy g3zy g3zy g3zy\ng3zy g3zy g3zy g3lg th6c", None),
            ("<bitcoin:@>", None),
            ("bitcoin://@?label=Bob%27s&message=a:b", None),
            ("bitcoin:?lightning=lnbcrt1&bcrt=@&amount=1", Some(100_000_000)),
            ("bitcoin:@?amount=0", None),
            ("bitcoin:@?amount=&label=x", None),
            ("bitcoin:@?amount=0.0010000000", Some(100_000)),
            ("bitcoin:@?amount=0.05", Some(5_000_000)),
            ("bitcoin:@?label=x&amp;amount=2", Some(200_000_000)),
            (&format!("BITCOIN:{}?AMOUNT=1", ADDRESS.to_uppercase()), Some(100_000_000)),
        ] {
            assert_eq!(
                read(pasted),
                Ok(Recipient { script: script.clone(), amount: amount.map(Sats) }),
                "{pasted}"
            );
        }
    }

    #[test]
    fn a_refusal_names_its_cause() {
        for (pasted, cause) in [
            ("", "empty"),
            ("@q", "a character is wrong"),
            ("@ @", "a character is wrong"),
            ("bcrt1qzyg…lgth6c", "abbreviated"),
            (&ADDRESS.replacen('b', "B", 1), "capital"),
            ("bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t4", "mainnet"),
            ("tb1qw508d6qejxtdg4y5r3zarvary0c5xw7kxpjzsx", "testnet"),
            ("lark1wzwgpzp3jxsjxu093rv9d0fqlge8lfc34mjnp7uh9kmum92y6vzqhegc76", "Larkspur account"),
            ("00141111", "hex"),
            ("litecoin:@", "`bitcoin:` link"),
            ("lightning:lnbcrt10u1p", "Lightning"),
            ("bitcoin:?lno=lno1qcp4256", "Lightning"),
            ("sprt1qqfumuen7l8wth", "silent payment"),
            ("bitcoin:?sp=sp1qqfumuen7l8wth", "silent payment"),
            ("bitcoin:?bc=bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t4", "mainnet"),
            ("bitcoin:@?amount=0.000000001", "no number of BTC"),
            ("bitcoin:@?amount=1,5", "no number of BTC"),
            ("bitcoin:@?amount=1&amount=2", "two amounts"),
            ("bitcoin:@?req-expires=1", "condition"),
        ] {
            let refusal = read(pasted).unwrap_err().message;
            assert!(refusal.contains(cause), "{pasted}: {refusal}");
        }
    }
}
