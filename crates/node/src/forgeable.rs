//! Keeping a signer off a Basalt whose blocks it cannot check. Only the genesis of a release before 0.4.0 can name such a one unawares.

use chain::GenesisExtensions;

use crate::{Config, Error};

/// Fails if this process signs, and neither genesis nor its settings stop a forger or accept one.
pub(crate) fn check(config: &Config, genesis: &GenesisExtensions) -> Result<(), Error> {
    let (mut proof, settings) = (genesis.basalt_proof(), &config.basalt);
    if let Some(signed) = settings.signed_blocks
        && *proof.block_key.get_or_insert(signed.key) != signed.key
    {
        return Err(Error::OtherBlockKey);
    }
    proof.min_work_bits = proof.min_work_bits.max(settings.min_work_bits.unwrap_or(0));
    if proof.stops_forgers() || genesis.test_network || config.testing || settings.trust_blocks {
        Ok(())
    } else if config.keys.signing.is_empty() {
        tracing::warn!("{}", Error::ForgeableBasalt);
        Ok(())
    } else {
        Err(Error::ForgeableBasalt)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_signer_needs_a_key_or_real_work_or_its_operators_word() {
        let [key, other] = [0, 1].map(|it| chain::testing::device(it).key());
        let signed = format!("signed_blocks = {{ key = '{}', from = 7 }}", primitives::Bech32Key(key));
        let runs = |genesis: &GenesisExtensions, signing: &str, setting: &str| {
            let text = format!(
                "genesis = 'g'\ndata_dir = 'd'\nkeys = {{ identity = 'i', signing = [{signing}] }}\n[basalt]\nurl = 'u'\n{setting}"
            );
            check(&toml::from_str(&text).unwrap(), genesis).is_ok()
        };
        let older = GenesisExtensions::default();
        let settings = ["", "min_work_bits = 69", "min_work_bits = 70", &signed, "trust_blocks = true"];
        assert_eq!(settings.map(|it| runs(&older, "'s'", it)), [false, false, true, true, true]);
        assert!(runs(&older, "", ""));

        let keyed = GenesisExtensions { basalt_block_key: Some(other), ..older };
        assert!(runs(&keyed, "'s'", "") && !runs(&keyed, "'s'", &signed));
    }
}
