//! From a scenario to the two chains' starting points: the rigs, the first committee and the balances.

use anyhow::Context;
use bitcoin::{Amount, OutPoint, TxOut};
use chain::{BasaltStart, Genesis, GenesisExtensions, Hashrate, Params, Rig, RigId};
use primitives::{BasaltHeight, Key, Millis, Sats, VBytes};
use rand::distr::weighted::WeightedIndex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use vault::{Federation, Member};

use super::{Keyring, release};
use crate::scenario::{BLOCK_SECONDS, Scenario};

/// Turns a file's relative hashrates into the lottery's. The opening ones add up to one block in 30 seconds.
#[derive(Clone, Copy, Debug)]
pub(super) struct HashrateScale {
    total: f64,
}

impl HashrateScale {
    pub(super) fn of(scenario: &Scenario) -> Self {
        Self { total: scenario.producers.iter().sum() }
    }

    pub(super) fn hashrate(self, share: f64) -> Hashrate {
        Hashrate::from_share(share / self.total)
    }
}

/// Both chains at height 0.
pub(crate) struct Founding {
    /// Its clock is yet to be set.
    pub(crate) genesis: Genesis,
    pub(crate) basalt_outputs: Vec<TxOut>,
}

impl Founding {
    pub(crate) fn new(scenario: &Scenario, keyring: Keyring, speed: u32) -> anyhow::Result<Self> {
        let version = if scenario.from_release { release::GENESIS_OF_0_3_0 } else { chain::CHAIN_VERSION };
        Self::of_version(version, scenario, keyring, speed)
    }

    pub(super) fn of_version(
        version: u32,
        scenario: &Scenario,
        keyring: Keyring,
        speed: u32,
    ) -> anyhow::Result<Self> {
        let has_extensions = version >= release::GENESIS_OF_0_4_0;
        let usual = scenario.fee_params();
        let params = Params {
            block_seconds: BLOCK_SECONDS,
            epoch_blocks: scenario.epoch_blocks.into(),
            emergency_delay_blocks: scenario.emergency_delay_blocks,
            device_change_delay_seconds: u64::from(scenario.epoch_blocks) * BLOCK_SECONDS,
            min_rate_percent: scenario.min_rate_percent,
            reserve_target: scenario.funding().reserve,
            max_tx_size: VBytes(usual.max_tx_size.0 * scenario.basalt_limits),
            max_cluster_size: VBytes(usual.max_cluster_size.0 * scenario.basalt_limits),
            ..usual
        };
        let size = scenario.federation;
        let federation = Federation::new(keyring.device_keys(size.n), size.m, size.emergency())?;
        let advertised: Vec<Key> =
            (0..scenario.producers.len()).map(|number| keyring.producer(number).key()).collect();
        let committee = warm_up(scenario, &advertised, &params, keyring.seed)?;
        let made: u64 = committee.iter().map(|member| u64::from(member.weight.0)).sum();
        let params = Params { winners_percent: (100 * made / params.epoch_blocks).max(1) as u8, ..params };

        let vault = chain::first_vault(&federation, &committee, &params, BasaltHeight::ZERO)?;
        let basalt_outputs =
            with_faucet(scenario.vault_outputs.iter().map(|&sats| vault.output(sats)).collect());
        let block = basalt::genesis_block(&basalt_outputs);
        let (largest, _) =
            (0..).zip(&scenario.vault_outputs).max_by_key(|coin| coin.1).context("no coins")?;
        let baton = OutPoint::new(block.coinbase().context("an empty block")?.compute_txid(), largest);

        let genesis = Genesis {
            version,
            name: scenario.name.clone(),
            start_ms: Millis::ZERO,
            speed,
            params,
            federation,
            rigs: rigs(scenario, keyring),
            advertised,
            committee,
            accounts: accounts(scenario, keyring),
            basalt: BasaltStart { height: BasaltHeight::ZERO, block: block.block_hash(), baton },
            extensions: GenesisExtensions {
                basalt_block_key: has_extensions.then(|| keyring.basalt_miner().key()),
                no_consolidation: !scenario.consolidation && has_extensions,
                ..Default::default()
            },
        };
        genesis.check()?;
        Ok(Self { genesis, basalt_outputs })
    }
}

/// Basalt's limits. Its blocks grow in step with the largest transaction that genesis allows for.
pub(crate) fn basalt_rules(params: &Params) -> basalt::Rules {
    let usual = basalt::Rules::default();
    basalt::Rules {
        max_block_vbytes: params.max_tx_size.0 * (usual.max_block_vbytes / usual.max_tx_vbytes),
        max_tx_vbytes: params.max_tx_size.0,
        max_cluster_vbytes: params.max_cluster_size.0,
        ..usual
    }
}

/// Elects epoch 0's committee from one epoch of blocks drawn at the opening shares.
fn warm_up(scenario: &Scenario, keys: &[Key], params: &Params, seed: u64) -> anyhow::Result<Vec<Member>> {
    let winners = ChaCha8Rng::seed_from_u64(seed).sample_iter(WeightedIndex::new(&scenario.producers)?);
    Ok(oracle::elect(
        winners.take(scenario.epoch_blocks as usize).filter_map(|winner| keys.get(winner).copied()),
        params,
    ))
}

/// A rig for each key, and a spare that wins every slot, so that a staged branch can outgrow any other at once.
fn rigs(scenario: &Scenario, keyring: Keyring) -> Vec<Rig> {
    let shares = HashrateScale::of(scenario);
    let ceilings = scenario.highest_shares().into_iter().map(|share| shares.hashrate(share));
    let spare = scenario.has_spare_rig.then(|| Hashrate::from_share(BLOCK_SECONDS as f64));
    let rig = |(number, ceiling)| Rig { owner: keyring.rig(RigId(number)).key(), ceiling };
    (0..).zip(ceilings.chain(spare)).map(rig).collect()
}

fn accounts(scenario: &Scenario, keyring: Keyring) -> Vec<(Key, Sats)> {
    let funding = scenario.funding();
    let clients =
        funding.accounts.into_par_iter().map(|(account, sats)| (keyring.account(account).key(), sats));
    clients.chain([(keyring.bystander().key(), funding.bystander)]).collect()
}

/// The faucet's coins go in block 0 too, so that no later block makes money. If the vault leaves no room for them,
/// Basalt grants them in block 1.
fn with_faucet(vault: Vec<TxOut>) -> Vec<TxOut> {
    let both = [vault.as_slice(), &basalt::faucet::endowment()].concat();
    let total: Sats = both.iter().map(|output| Sats::from(output.value)).sum();
    if total <= Amount::MAX_MONEY.into() { both } else { vault }
}
