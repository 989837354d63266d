//! `larkspur genesis`: turns a list of public keys into the files that found a network.
//!
//! The result depends on the plan and [Basalt's block key](block_key) alone, so each party can build it and compare hashes instead of trusting a copy.

mod block_key;
mod units;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, bail, ensure};
use bitcoin::{OutPoint, TxOut};
use books::coins::{CONNECTOR, connectors_of_a_set};
use chain::{BasaltStart, Genesis, GenesisExtensions, Hashrate, Params, Rig};
use keyfile::whole;
use primitives::{BasaltHeight, Bech32Key, Key, Millis, Sats, Weight};
use serde::Deserialize;
use serde_json::json;
use vault::{Federation, Member};

use self::block_key::{BlockKey, PlannedBasalt};
use wallet::amount::Amount;
use wallet::output::Output;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The founders' public keys and the network's settings (see deploy/network.toml). Unless it names Basalt's block key, that
    /// is read from basalt.key beside it, which is made if it is missing.
    plan: PathBuf,
    /// Where to write genesis.json, for every node, and basalt.toml, for the Basalt that funds its vault.
    #[arg(long, value_name = "DIR", default_value = ".")]
    out: PathBuf,
    #[command(flatten)]
    output: Output,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Plan {
    name: String,
    start_ms: Millis,
    speed: u32,
    reserve: Amount,
    federation: Devices,
    producers: Vec<Producer>,
    rigs: Vec<PlannedRig>,
    #[serde(default)]
    accounts: Vec<Account>,
    #[serde(default)]
    params: Params,
    #[serde(default)]
    basalt: PlannedBasalt,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Devices {
    devices: Vec<Bech32Key>,
    threshold: usize,
    emergency_threshold: usize,
    /// Lets the emergency threshold be no majority. That only serves to rebuild the files of a network that was founded so. It is off because
    /// split nodes can then contradict each other. See journal/bugs/emergency-minority.md.
    #[serde(default)]
    emergency_minority: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Producer {
    #[serde(with = "primitives::as_bech32")]
    key: Key,
    /// In the committee of epoch 0, which no blocks could elect.
    weight: Option<Weight>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PlannedRig {
    #[serde(with = "primitives::as_bech32")]
    owner: Key,
    share: f64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Account {
    #[serde(with = "primitives::as_bech32")]
    key: Key,
    balance: Amount,
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    args.output.finish(found(&args))
}

fn found(Args { plan, out, output }: &Args) -> anyhow::Result<ExitCode> {
    let build = || {
        let text = node::config::read_text(plan)?;
        if let Some(line) = node::config::line_of_secret_key(&text) {
            bail!(
                "line {line} holds a secret key; a plan takes only public keys, so replace that key if others have seen the plan"
            );
        }
        let mut planned = toml::from_str::<Plan>(&text)?;
        if text.parse::<toml::Table>()?.get("params").and_then(|it| it.get("daily_fee_limit")).is_none() {
            planned.params.daily_fee_limit = Params::NEW_DAILY_FEE_LIMIT;
        }
        let key = BlockKey::of(&planned.basalt, &plan.with_file_name("basalt.key"))?;
        anyhow::Ok((planned.build(key.public())?, key))
    };
    let ((genesis, genesis_outputs), key) = build().with_context(|| format!("plan {}", plan.display()))?;
    let reserve = describe_reserve(&genesis, &genesis_outputs);
    let basalt = basalt::server::Config {
        listen: ([127, 0, 0, 1], 8332).into(),
        p2p_listen: Some(([127, 0, 0, 1], 8333).into()),
        block_interval_ms: Some(genesis.real_time(genesis.params.basalt_block_seconds).0),
        genesis_outputs,
        ..Default::default()
    };

    let (genesis_file, basalt_file) = (out.join("genesis.json"), out.join("basalt.toml"));
    fs::create_dir_all(out).with_context(|| format!("making {}", out.display()))?;
    key.save()?;
    write_new(&genesis_file, &serde_json::to_string_pretty(&genesis)?, whole::Readers::Usual)?;
    let mut wrote = genesis_file.display().to_string();
    if let Some(basalt) = key.add_to(basalt) {
        // It holds the block key.
        write_new(&basalt_file, &toml::to_string_pretty(&basalt)?, whole::Readers::Owner)?;
        wrote = format!("{wrote} and {}", basalt_file.display());
    }

    let (hash, address) = (genesis.hash(), genesis.first_vault()?.address(api::NETWORK).to_string());
    let rows = [
        ("wrote", wrote),
        ("genesis hash", format!("{hash}  (every party must get the same)")),
        ("block key", key.describe()),
        ("first vault", address.clone()),
        ("reserve", reserve.clone()),
    ];
    output.show(&json!({"genesis": hash, "address": address, "reserve": reserve, "block_key": key.public().map(Bech32Key)}), &rows)?;
    Ok(ExitCode::SUCCESS)
}

/// Says how high a market the opening reserve is good for.
fn describe_reserve(genesis: &Genesis, outputs: &[TxOut]) -> String {
    let held = outputs.first().map_or(Sats::ZERO, |baton| baton.value.into());
    let reserve = held.saturating_sub(genesis.accounts.iter().map(|(_, balance)| balance).sum());
    let rates = policy::tx::budget::highest_rescue_rate(reserve, &genesis.params);
    let (covered, cap) = (rates.of_reserve.min(rates.of_limit), genesis.params.fee_cap);
    let fault = match (rates.of_reserve < cap, rates.of_limit < cap) {
        (false, false) => return format!("pays for evicting a pin at any fee rate up to the cap of {cap}"),
        (true, false) => "too small",
        (true, true) => "too small, and so is `daily_fee_limit`",
        (false, true) => "enough, but `daily_fee_limit` is too low",
    };
    format!("{fault}: above {covered}, a pin can hold all payments until the market falls")
}

impl Plan {
    /// The genesis, and the outputs of Basalt's block 0. The baton comes first and holds the vault's money, and then its connectors.
    fn build(mut self, block_key: Option<Key>) -> anyhow::Result<(Genesis, Vec<TxOut>)> {
        units::check(self.start_ms, self.speed, &self.params)?;
        units::check_shares(&Vec::from_iter(self.rigs.iter().map(|rig| rig.share)))?;
        if self.params.reserve_target == Sats::ZERO {
            self.params.reserve_target = self.reserve.0;
        }
        let Devices { devices, threshold, emergency_threshold, emergency_minority } = self.federation;
        let federation =
            Federation::new(devices.iter().map(|device| device.0).collect(), threshold, emergency_threshold)?;
        ensure!(
            2 * emergency_threshold > devices.len() || emergency_minority,
            "`emergency_threshold` must be a majority of the devices, as with 4 and 3 of 5, or the two sides of a split could \
             give answers that contradict each other"
        );
        let seat = |producer: &Producer| Some(Member { key: producer.key, weight: producer.weight? });
        let committee: Vec<Member> = self.producers.iter().filter_map(seat).collect();
        let vault = chain::first_vault(&federation, &committee, &self.params, BasaltHeight::ZERO)?;
        let mut owners = self.accounts.iter().map(|it| it.key).chain(self.rigs.iter().map(|rig| rig.owner));
        if let Some(key) = owners.find(|key| !key.is_valid()) {
            bail!("nobody can own {}: it is not a point on the curve", Bech32Key(key));
        }

        let accounts: Vec<(Key, Sats)> = self.accounts.iter().map(|it| (it.key, it.balance.0)).collect();
        let baton = vault.output(accounts.iter().map(|(_, balance)| balance).sum::<Sats>() + self.reserve.0);
        ensure!(baton.value <= bitcoin::Amount::MAX_MONEY, "the vault would hold more than 21 million BTC");
        ensure!(self.reserve.0 >= baton.script_pubkey.minimal_non_dust().into(), "the reserve is dust");
        let connectors = vec![vault.output(CONNECTOR); connectors_of_a_set(chain::Rules::NEWEST)];
        let outputs = [vec![baton], connectors, basalt::faucet::endowment()].concat();
        let block = basalt::genesis_block(&outputs);
        let grant = block.coinbase().context("Basalt's block 0 is empty")?.compute_txid();

        let rig = |rig: &PlannedRig| Rig { owner: rig.owner, ceiling: Hashrate::from_share(rig.share) };
        let genesis = Genesis {
            version: chain::CHAIN_VERSION,
            name: self.name,
            start_ms: self.start_ms,
            speed: self.speed,
            params: self.params,
            federation,
            rigs: self.rigs.iter().map(rig).collect(),
            advertised: self.producers.iter().map(|producer| producer.key).collect(),
            committee,
            accounts,
            basalt: BasaltStart {
                height: BasaltHeight::ZERO,
                block: block.block_hash(),
                baton: OutPoint::new(grant, 0),
            },
            extensions: GenesisExtensions {
                basalt_block_key: block_key,
                no_consolidation: false,
                test_network: self.basalt.test_network,
                ..Default::default()
            },
        };
        genesis.check()?;
        policy::tx::settings::check_settings(&genesis)?;
        policy::tx::settings::check_relay_limits(&genesis.params)?;
        Ok((genesis, outputs))
    }
}

/// A network's genesis is never replaced: nodes that ran from the old one could not start again.
fn write_new(path: &Path, text: &str, readers: whole::Readers) -> anyhow::Result<()> {
    let written = whole::create(path, format!("{text}\n").as_bytes(), readers);
    written.with_context(|| format!("writing {}", path.display()))
}
