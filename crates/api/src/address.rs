//! Conversions between the addresses that people use and the scripts in requests.

use bitcoin::address::NetworkUnchecked;
use bitcoin::{Address, Network, Script, ScriptBuf};

use crate::{Error, ErrorCode};

/// Addresses are written as on Bitcoin's regtest, so that no wallet sends real BTC to one.
pub const NETWORK: Network = Network::Regtest;

/// The output script that pays `address`.
pub fn script_of(address: &str) -> Result<ScriptBuf, Error> {
    let refuse = |why| Error {
        what_to_do: "Copy the address again. Basalt's look like Bitcoin regtest's: bcrt1…, m…, n… or 2…."
            .into(),
        ..Error::new(ErrorCode::NonStandardRecipient, why)
    };
    let address: Address<NetworkUnchecked> = address.parse().map_err(|_| refuse("that is not an address"))?;
    Ok(address.require_network(NETWORK).map_err(|_| refuse("that address is not Basalt's"))?.script_pubkey())
}

/// The address that `script` stands for, if it has one.
pub fn address_of(script: &Script) -> Option<String> {
    Address::from_script(script, NETWORK).ok().map(|address| address.to_string())
}
