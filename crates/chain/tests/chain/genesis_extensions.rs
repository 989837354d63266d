//! The optional settings of a genesis, and what they must say of Basalt.

use chain::testing::{Setup, account};
use chain::{CHAIN_VERSION, Genesis, GenesisError, GenesisExtensions};
use primitives::Digest;

fn genesis(version: u32, extensions: &str) -> Genesis {
    Genesis { version, extensions: serde_json::from_str(extensions).unwrap(), ..Setup::default().genesis() }
}

#[test]
fn a_new_genesis_has_a_block_key_or_real_work_or_says_that_it_is_a_test() {
    let key = format!(r#"{{"basalt_block_key": "{}"}}"#, account(0).key());
    let no_point = format!(r#"{{"basalt_block_key": "{}"}}"#, "ff".repeat(32));
    for (extensions, verdict) in [
        ("{}", Err(GenesisError::ForgeableBasalt)),
        (r#"{"basalt_min_work_bits": 69}"#, Err(GenesisError::ForgeableBasalt)),
        (r#"{"basalt_min_work_bits": 70}"#, Ok(())),
        (r#"{"test_network": true}"#, Ok(())),
        (&key, Ok(())),
        (&no_point, Err(GenesisError::InvalidBlockKey)),
    ] {
        assert_eq!(genesis(CHAIN_VERSION, extensions).check(), verdict, "{extensions}");
    }
}

#[test]
fn an_older_genesis_has_no_extensions_since_its_hash_would_not_cover_them() {
    let (plain, extended) = (genesis(5, "{}"), genesis(5, r#"{"test_network": true}"#));
    assert_eq!(plain.check(), Ok(()));
    assert!(!serde_json::to_string(&plain).unwrap().contains("extensions"));
    assert_eq!(extended.check(), Err(GenesisError::ExtensionsInOldVersion(5)));
}

#[test]
fn the_hash_covers_the_extensions_that_are_set_and_no_others() {
    let genesis = genesis(6, r#"{"test_network": true, "basalt_min_work_bits": 9}"#);
    let entries = vec![
        ("basalt_min_work_bits", Digest::of("genesis-extension", &9_u8)),
        ("test_network", Digest::of("genesis-extension", &true)),
    ];
    assert_eq!(genesis.hash().0, Digest::of("genesis-6", &(&genesis, entries)).0);
    assert!(serde_json::from_str::<GenesisExtensions>(r#"{"from_a_later_release": 1}"#).is_err());
}
