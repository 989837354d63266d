//! Conversions between the addresses that people use and the scripts in requests.

use bitcoin::address::NetworkUnchecked;
use bitcoin::{Address, Amount, Denomination, Network, Script, ScriptBuf};
use primitives::{Sats, text};

use crate::{Error, ErrorCode};

/// Addresses are written as on Bitcoin's regtest, so that no wallet sends real BTC to one.
pub const NETWORK: Network = Network::Regtest;

const COPY_AGAIN: &str =
    "Copy the address again. Basalt's look like Bitcoin regtest's: bcrt1…, m…, n… or 2….";

/// Whom to pay on Basalt, read from an address or a `bitcoin:` link (BIP 21) as it was pasted.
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
            Some(_) => return Err(refuse("that is neither an address nor a `bitcoin:` link", COPY_AGAIN)),
            None => &pasted,
        };
        let (address, parameters) = link.split_once('?').unwrap_or((link, ""));
        let parsed: Address<NetworkUnchecked> = address.parse().map_err(|_| no_address(address))?;
        let other =
            if parsed.is_valid_for_network(Network::Bitcoin) { "mainnet" } else { "testnet or signet" };
        let elsewhere =
            |_| refuse(format!("that address is not Basalt's, but for Bitcoin's {other}"), COPY_AGAIN);
        let script = parsed.require_network(NETWORK).map_err(elsewhere)?.script_pubkey();
        let amount =
            amount_in(parameters).map_err(|why| refuse(why, "Ask the recipient for another link."))?;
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

fn amount_in(parameters: &str) -> Result<Option<Sats>, &'static str> {
    let mut amount = None;
    // A link that was copied from a page's source has `&amp;` for `&`.
    for parameter in parameters.to_ascii_lowercase().replace("&amp;", "&").split('&') {
        match parameter.split_once('=').unwrap_or((parameter, "")) {
            ("amount", _) if amount.is_some() => return Err("that link names two amounts"),
            ("amount", btc) => {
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
    Ok(amount)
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
            ("lightning:@", "`bitcoin:` link"),
            ("bitcoin:@?amount=1,5", "no number of BTC"),
            ("bitcoin:@?amount=1&amount=2", "two amounts"),
            ("bitcoin:@?req-expires=1", "condition"),
        ] {
            let refusal = read(pasted).unwrap_err().message;
            assert!(refusal.contains(cause), "{pasted}: {refusal}");
        }
    }
}
