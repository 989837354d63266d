//! Describes [`chain::Request`] for the OpenAPI document. A test holds the two to the same JSON.

use bitcoin::ScriptBuf;
use primitives::{Bech32Key, Epoch, Height, Key, Sats, Signature};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Something that an account asks for. `docs/api.md` says how to compute its id and sign it.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct SignedRequest {
    /// Who asks: an x-only public key in bech32m, `lark1…`.
    #[serde(with = "primitives::as_bech32")]
    pub account: Key,
    /// How many of the account's requests with nonces come before this one. Give either this or `last_height`, unless it is a revocation.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub nonce: Option<u64>,
    /// The highest block that may record it, if it has no nonce. Such a request is *named*: it must have a `reference`, and
    /// must be a withdrawal, a transfer or a cancellation.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub last_height: Option<Height>,
    /// What is asked.
    pub action: Action,
    /// Your own name for it, such as an order number: up to 64 printable ASCII characters, with no spaces. It is
    /// part of the id, and it is public. The chain records each of an account's references once.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reference: Option<String>,
    /// The spender that has signed, `lark1…`, unless the account's own key has. Only a named request can have one. It is no part of the id.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub spender: Option<Bech32Key>,
    /// BIP 340, over the genesis hash, the request's id, the maximum fee and any last height.
    pub signature: Signature,
}

/// What a request does.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// Moves money to another Larkspur account.
    Transfer {
        /// The recipient's account, `lark1…`.
        #[serde(with = "primitives::as_bech32")]
        to: Key,
        /// What it gets.
        amount: Sats,
    },
    /// Joins the queue of payments on Basalt. The fee comes on top.
    Withdraw {
        /// The recipient's output script.
        script: ScriptBuf,
        /// Exactly what it gets.
        amount: Sats,
        /// The most that the account will pay as the fee. It is signed, but is no part of the id.
        max_fee: Sats,
    },
    /// Makes the account's key eligible for the committee.
    Advertise {
        /// A key that gives way to this one.
        replaces: Option<Replaced>,
    },
    /// Only uses up its nonce and its reference, so that no other request with either can be recorded.
    Cancel,
    /// Has every node look for payments to some deposit addresses, which may be another account's.
    Watch {
        /// The addresses.
        watch: Watch,
        /// Exactly what the account pays. It must reach the price of those addresses.
        fee: Sats,
    },
    /// Lets another key pay from the account, or changes that key's limit. It has a nonce and no reference.
    Appoint {
        /// The key, `lark1…`.
        #[serde(with = "primitives::as_bech32")]
        spender: Key,
        /// The most that it may take in any 24 hours, fees included.
        daily_limit: Sats,
    },
    /// Ends a spender's authority for good. It is free, and has no nonce, last height or reference.
    Revoke {
        /// The key, `lark1…`.
        #[serde(with = "primitives::as_bech32")]
        spender: Key,
    },
}

/// Some of one account's deposit addresses at one signer set.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Watch {
    /// The signer set.
    pub epoch: Epoch,
    /// Whose addresses they are, `lark1…`.
    #[serde(with = "primitives::as_bech32")]
    pub account: Key,
    /// The fee limit that they state.
    pub max_fee: Sats,
    /// Their customer numbers. With none, it is the account's plain address.
    pub customers: Option<Customers>,
}

/// A range of customer numbers.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Customers {
    /// The lowest.
    pub first: u32,
    /// The highest.
    pub last: u32,
}

/// An advertised key's consent to being replaced.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Replaced {
    /// The old key.
    pub key: Key,
    /// Its signature over the genesis hash and the new key.
    pub signature: Signature,
}

#[cfg(test)]
mod tests {
    use chain::Request;
    use primitives::{GenesisHash, SecretKey};
    use serde_json::{from_value, to_value};

    use super::*;

    #[test]
    fn a_reference_of_null_is_no_reference() {
        let request =
            Request::sign(GenesisHash([7; 32]), &SecretKey::from_seed(b"account"), 0, chain::Action::Cancel);
        let mut json = to_value(&request).unwrap();
        json["reference"] = serde_json::Value::Null;

        assert_eq!(from_value::<Request>(json).unwrap(), request);
    }

    #[test]
    fn a_request_has_a_nonce_or_a_last_height_and_null_is_neither() {
        let request =
            Request::sign(GenesisHash([7; 32]), &SecretKey::from_seed(b"account"), 0, chain::Action::Cancel);
        let mut json = to_value(&request).unwrap();
        for given @ (nonce, last_height) in
            [(None, None), (Some(1), None), (None, Some(Height(2))), (Some(1), Some(Height(2)))]
        {
            (json["nonce"], json["last_height"]) = (to_value(nonce).unwrap(), to_value(last_height).unwrap());

            let read = from_value::<Request>(json.clone()).ok().map(|it| (it.nonce(), it.last_height()));
            assert_eq!(read, (nonce.is_some() != last_height.is_some()).then_some(given));
        }
    }

    #[test]
    fn the_documented_request_is_the_one_that_the_chain_reads() {
        let (network, secret) = (GenesisHash([7; 32]), SecretKey::from_seed(b"account"));
        let watch = chain::Watch {
            epoch: Epoch(1),
            account: secret.key(),
            max_fee: Sats(2),
            customers: Some((3..=4).into()),
        };
        let (hot, named) = (SecretKey::from_seed(b"hot"), chain::Once::Named { last_height: Height(9) });
        for request in [
            Request::sign(
                network,
                &secret,
                0,
                chain::Action::Appoint { spender: hot.key(), daily_limit: Sats(5) },
            ),
            Request::revocation(network, &secret, hot.key()),
            Request::sign_for(
                network,
                &hot,
                secret.key(),
                named,
                chain::Action::Cancel,
                "17".parse().unwrap(),
            ),
            Request::sign(network, &secret, 0, chain::Action::Watch { watch, fee: Sats(5) }),
            Request::transfer(network, &secret, 0, secret.key(), Sats(1)),
            Request::sign(
                network,
                &secret,
                1,
                chain::Action::Withdraw { script: ScriptBuf::new(), amount: Sats(2), max_fee: Sats(3) },
            ),
            Request::sign_with_reference(network, &secret, 1, chain::Action::Cancel, "17".parse().unwrap()),
            Request::named(network, &secret, "17".parse().unwrap(), chain::Action::Cancel, Height(9)),
            Request::advertise(network, &secret, 2, Some(&SecretKey::from_seed(b"old"))),
        ] {
            let json = to_value(request).unwrap();
            let documented: SignedRequest = from_value(json.clone()).unwrap();

            assert_eq!(to_value(documented).unwrap(), json);
        }
    }
}
