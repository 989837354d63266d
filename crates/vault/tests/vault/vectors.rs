//! The addresses and spends in `docs/addresses.json`, which the Python checker must arrive at too.

use bitcoin::consensus::encode::serialize_hex;
use bitcoin::{OutPoint, ScriptBuf, TxOut};
use primitives::{BasaltHeight, Epoch, Sats, SecretKey, Weight};
use serde::Deserialize;
use vault::testing::{Keyring, spend};
use vault::{Federation, Seat, SpendPath, Tier};

#[derive(Deserialize)]
struct Vector {
    devices: u8,
    threshold: usize,
    emergency_threshold: usize,
    weights: Vec<Weight>,
    epoch: Epoch,
    deadline: BasaltHeight,
    script: ScriptBuf,
    #[serde(default)]
    spends: Vec<Spend>,
}

#[derive(Deserialize)]
struct Spend {
    #[serde(rename = "way")]
    spend_path: SpendPath,
    seats: Vec<Seat>,
    transaction: String,
}

fn secret(number: u8) -> SecretKey {
    let mut bytes = [0; 32];
    bytes[31] = number;
    SecretKey::from_bytes(bytes).unwrap()
}

fn keyring(vector: &Vector) -> Keyring {
    let devices: Vec<_> = (1..=vector.devices).map(secret).collect();
    let keys = devices.iter().map(SecretKey::key).collect();
    let federation = Federation::new(keys, vector.threshold, vector.emergency_threshold).unwrap();
    let members = (101..=u8::MAX).map(secret).zip(vector.weights.iter().copied());
    Keyring::with(vector.epoch, federation, members, vector.deadline).knowing(devices)
}

#[test]
fn the_documented_addresses_and_spends_are_ours() {
    let vectors: Vec<Vector> = serde_json::from_str(include_str!("../../../../docs/addresses.json")).unwrap();
    for vector in vectors {
        let keyring = keyring(&vector);
        let vault = keyring.vault();
        assert_eq!(vault.script_pubkey(), vector.script.as_script());

        let unsigned = spend(vault.leaf(Tier::Normal), [OutPoint::null()], vec![TxOut::NULL]);
        for Spend { spend_path, seats, transaction } in vector.spends {
            let signed = keyring.sign_by(spend_path, &unsigned, &[vault.output(Sats(1000))]);
            assert_eq!(serialize_hex(&signed), transaction);
            assert_eq!(vault.signers_of(&signed.input[0].witness), Some((spend_path, seats)));
        }
    }
}

#[test]
fn the_deposit_address_in_the_documents_is_ours() {
    let formats = include_str!("../../../../docs/formats.md");
    let field = |name| {
        let value =
            |line: &'static str| line.strip_prefix("    ")?.strip_prefix(name)?.trim().strip_prefix("= ");
        formats.lines().find_map(value).unwrap()
    };
    let [internal_key, root, account] = ["internal_key", "merkle_root", "account"]
        .map(|name| field(name).parse::<primitives::Key>().unwrap());
    let max_fee = primitives::Sats(field("max_fee").parse().unwrap());

    let addresses = vault::DepositAddresses::new(internal_key, root.0).unwrap();
    for (customer, name) in [(None, "address"), (Some(field("customer").parse().unwrap()), "numbered")] {
        let terms = vault::AddressTerms { account, max_fee, customer };
        let script = addresses.script_of(terms);
        assert_eq!(*addresses.of(terms).script_pubkey(), script);
        assert_eq!(
            bitcoin::Address::from_script(&script, bitcoin::Network::Regtest).unwrap().to_string(),
            field(name)
        );
    }
}
