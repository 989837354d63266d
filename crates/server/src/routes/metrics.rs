//! Prometheus metrics, read afresh at each scrape. `deploy/alerts.yml` says which deserve an alert.

use std::collections::BTreeMap;
use std::sync::PoisonError;
use std::sync::atomic::AtomicU64;

use api::{
    Election, ElectionRate, ErrorCode, JoinStage, Joining, Layer, Sample, Signer, Signers, Status,
    VaultSummary,
};
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use p2p::Traffic;
use primitives::{Bech32Key, Millis, Sats};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use super::status::why_not_ready;
use crate::App;
use crate::Usage;
use crate::error::{HttpError, Result};
use crate::handle::BlockMetrics;
use crate::view::need::NOTHING;

pub(crate) const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Alerts matter most while nodes are halted or cut off, so no metric waits for the node to be ready. A node leaves out only what it
/// does not know, and what it passes on its way through history.
pub(super) async fn metrics(State(app): State<App>) -> Result<impl IntoResponse> {
    let mut metrics = Metrics(Registry::with_prefix("larkspur"));
    let status = app.status().await?;
    metrics.node(&status, why_not_ready(&app, &status).await?.is_none());
    let bulletin = app.node.bulletin().await?;
    metrics.gauge(
        "device_needs_confirmation",
        "1 if this is a cold device that hears too few warm ones to go on without its operator",
        u8::from(bulletin.as_ref().is_some_and(|it| it.needs_operator)),
    );
    if let Some(unsealed) = app.node.unsealed_records().await? {
        metrics.gauge(
            "unsealed_deposit_records",
            "The watches and sightings of this node and its signer that no sealed block holds yet",
            unsealed as f64,
        );
    }
    if let Some(bulletin) = bulletin {
        metrics.keys(&bulletin.key_operations, bulletin.key_operation_time);
        bulletin.rules_readiness.iter().for_each(|it| metrics.rules_readiness(it));
        metrics.signers(&app.node.roles.name_devices(bulletin.signers.clone()));
    }
    metrics.role(&status);
    status.role.iter().flat_map(|role| &role.pool).for_each(|pool| metrics.pool(pool));
    // A separate signer has no network of its own.
    if app.node.identity.is_some() {
        metrics.traffic(app.node.traffic());
        metrics.usage("");
    } else {
        metrics.usage("signer_");
    }
    metrics.block_metrics(app.node.block_metrics.clone());
    let sample = app.read(NOTHING, |view| view.telling_sample()).await?;
    sample.inspect(|sample| metrics.queue(&status, sample));
    let (election, vault) = app.read(NOTHING, |view| (view.telling_election(), view.telling_vault())).await?;
    election.inspect(|election| metrics.elections(election));
    vault.inspect(|vault| metrics.vault(vault, &status));
    let withdrawn = withdrawn_in_a_day(&app).await?;
    metrics.gauge("day_withdrawals_sats", "What the blocks of the last day withdraw", withdrawn.0 as f64);
    Ok(([(CONTENT_TYPE, OPEN_METRICS)], metrics.text()?))
}

/// A relay's own metrics, after those `of_signer`.
pub(crate) fn at_relay(traffic: Traffic, of_signer: Option<&str>) -> Result<String> {
    let mut metrics = Metrics(Registry::with_prefix("larkspur"));
    metrics.traffic(traffic);
    metrics.usage("");
    if of_signer.is_none() {
        metrics.ready(false);
    }
    Ok(of_signer.unwrap_or_default().trim_end_matches("# EOF\n").to_owned() + &metrics.text()?)
}

/// The first scrape reads a whole day of withdrawals, so this stays off the threads that vote and that serve.
async fn withdrawn_in_a_day(app: &App) -> Result<Sats> {
    let (snapshot, monitor) = (app.snapshots.recent().await?, app.monitor.clone());
    let sum = tokio::task::spawn_blocking(move || {
        snapshot.read(|it| {
            it.withdrawn_in_a_day(&mut monitor.outflow.lock().unwrap_or_else(PoisonError::into_inner))
        })
    });
    sum.await.map_err(|why| HttpError::new(ErrorCode::Other, why))?
}

struct Metrics(Registry);

impl Metrics {
    fn text(&self) -> Result<String> {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &self.0)
            .map_err(|why| HttpError::new(ErrorCode::Other, why))?;
        Ok(text)
    }

    fn ready(&mut self, is_ready: bool) {
        self.gauge("ready", "1 if the node passes /readyz", u8::from(is_ready));
    }

    fn joining(&mut self, joining: Option<Joining>) {
        let Some(Joining { stage, done, total }) = joining else { return };
        if stage == JoinStage::Backfilling {
            let help = "The blocks that a node which has joined by snapshot has yet to fetch";
            return self.gauge("missing_old_blocks", help, total as f64);
        }
        let name = format!("{stage:?}").to_lowercase();
        self.gauges("join_done", "How much of its stage a join has done", "stage", [(&name, done as f64)]);
        self.gauges("join_total", "How much that stage has to do", "stage", [(&name, total as f64)]);
    }

    fn node(&mut self, status: &Status, is_ready: bool) {
        self.ready(is_ready);
        if let Some(pruned) = status.pruned {
            self.gauge(
                "pruned_height",
                "The newest block that this node does not keep",
                pruned.height.0 as f64,
            );
        }
        self.gauge("peers", "Connected peers", status.peers as f64);
        self.joining(status.joining);
        self.gauge("tip_height", "The height of the best chain", status.tip.height.0 as f64);
        self.gauge("sealed_height", "The height of the sealed block", status.sealed.height.0 as f64);
        self.gauge("seal_number", "The number of the newest seal", status.seal_number.0 as f64);
        self.gauge("epoch", "The epoch in office", status.office.0);
        status.rules.inspect(|&it| self.gauge("rules", "The version of the rules in force", it));
        self.gauge(
            "basalt_height",
            "The height of Basalt's best chain",
            status.basalt_height.unwrap_or_default().0,
        );
        self.gauge(
            "incoming_device",
            "1 from the approval of a change of device until the new device is in office",
            u8::from(status.incoming_device.is_some()),
        );
        self.gauge(
            "incoming_amendment",
            "1 from the approval of an amendment until it is in force",
            u8::from(status.incoming_amendment.is_some()),
        );
        self.gauges(
            "alarm",
            "1 for each alarm that is raised",
            "name",
            status.alarms.iter().map(|alarm| (&alarm.name, 1.0)),
        );
    }

    fn rules_readiness(&mut self, api::Readiness { sets, .. }: &api::Readiness) {
        let shares = sets.iter().flat_map(|set| {
            let layers = [("devices", Some(&set.devices)), ("members", set.members.as_ref())];
            layers.into_iter().filter_map(|(name, layer)| {
                let share = layer.map(|it| f64::from(it.ready) / f64::from(it.total.max(1)))?;
                Some(([set.epoch.0.to_string(), name.into()], share))
            })
        });
        let help = "The share of each layer of each signing set that knows this build's newest rules";
        self.family("rules_ready_ratio", help, ["epoch", "layer"], shares);
        let holds_up = sets.iter().filter(|it| it.holds_up).count();
        self.gauge(
            "rules_unready_sets",
            "The signer sets whose quorum those rules would cost",
            holds_up as f64,
        );
    }

    fn role(&mut self, Status { version, role, .. }: &Status) {
        let build = [version.release.clone(), version.protocol.to_string(), version.store.to_string()];
        self.family("build_info", "The node's versions", ["release", "protocol", "store"], [(build, 1.0)]);
        self.gauges("role", "1 for the node's role", "role", role.iter().map(|role| (role.kind, 1.0)));
        let seats = role.iter().flat_map(|role| &role.seats);
        self.family(
            "seat_weight",
            "The weight of each seat that the node holds",
            ["seat", "name"],
            seats
                .map(|it| ([it.number.to_string(), it.name.clone().unwrap_or_default()], it.weight.0.into())),
        );
    }

    fn pool(&mut self, pool: &api::Pool) {
        let each = |value: fn(&api::PoolKey) -> Option<f64>| {
            pool.keys.iter().filter_map(move |it| Some((Bech32Key(it.key), value(it)?)))
        };
        let help = "The blocks of each of this pool's keys in the open election";
        self.gauges("pool_weight", help, "key", each(|it| Some(it.weight.0.into())));
        self.gauges("pool_rank", "Its place there, from 1", "key", each(|it| Some(it.rank? as f64)));
        let help = "1 if that election can seat it";
        self.gauges("pool_eligible", help, "key", each(|it| Some(it.eligible.into())));
        let help = "The weight that would win the last seat, or 0 while one is free";
        self.gauge("pool_last_seat_weight", help, pool.last_seat_weight.0);
        let Some(signatures) = &pool.signatures else { return };
        let help = "1 if this member attests, and the devices get what it sends";
        self.gauge("pool_signatures_arrive", help, signatures.arrive);
        self.gauge("pool_devices_reached", "The devices that do", signatures.devices as f64);
        self.gauge("pool_key_runs_twice", "1 if two processes hold this member's key", signatures.runs_twice);
    }

    fn keys(&mut self, operations: &BTreeMap<String, u64>, time: Millis) {
        let family = Family::<[(&str, String); 1], Counter>::default();
        for (purpose, &count) in operations {
            family.get_or_create(&[("purpose", purpose.clone())]).inc_by(count);
        }
        self.0.register("key_operations", "Nonces and signatures made with the signing keys", family);
        self.gauge("key_operation_seconds", "How long one of them has lately taken", time.0 as f64 / 1e3);
    }

    fn usage(&mut self, process: &str) {
        let Some(usage) = Usage::of(std::process::id()) else { return };
        self.gauge(
            &format!("{process}peak_memory_bytes"),
            "The most memory that was ever resident",
            usage.peak_kib as f64 * 1024.0,
        );
        self.0.register(
            format!("{process}cpu_seconds"),
            "User and system time",
            ConstCounter::new(usage.cpu.as_secs_f64()),
        );
    }

    fn traffic(&mut self, traffic: Traffic) {
        self.gauge(
            "independent_peers",
            "Connected peers that are not the federation's hosts",
            traffic.independent.peers as f64,
        );
        self.gauge(
            "configured_peers",
            "Those of them that the operator listed",
            traffic.independent.configured as f64,
        );
        for (name, help, value) in [
            ("p2p_sent_bytes", "Bytes sent to peers", traffic.bytes_sent),
            ("p2p_received_bytes", "Bytes received from peers", traffic.bytes_received),
            ("p2p_dropped_messages", "Messages dropped because a queue was full", traffic.messages_dropped),
            ("p2p_bans", "Peers dropped for an offence", traffic.peers_banned),
        ] {
            self.0.register(name, help, ConstCounter::new(value));
        }
    }

    fn block_metrics(&mut self, BlockMetrics { blocks, delays }: BlockMetrics) {
        self.0.register("blocks_seen", "Blocks that were new to this node, on any branch", blocks);
        self.0.register("block_delay_seconds", "From a block's slot to its arrival here", delays);
    }

    fn queue(&mut self, status: &Status, sample: &Sample) {
        let counts = sample.withdrawals;
        let states = [
            ("recorded", counts.recorded),
            ("saved", counts.saved),
            ("accepted", counts.accepted),
            ("paid", counts.paid),
        ];
        self.gauges(
            "withdrawals",
            "Withdrawals that have reached a state",
            "state",
            states.map(|(state, count)| (state, count as f64)),
        );
        self.gauge(
            "queue_age_seconds",
            "The oldest unpaid withdrawal's wait since depth 12",
            sample.oldest_wait_seconds,
        );
        self.gauge(
            "queue_age_basalt_blocks",
            "The Basalt blocks that it has missed",
            sample.oldest_wait_blocks,
        );
        self.gauge(
            "payments_delayed",
            "1 while something holds payments up",
            u8::from(status.delay.is_some() || (status.reason.is_some() && sample.oldest_wait_blocks > 0)),
        );
        self.gauge(
            "deposits_delayed",
            "1 while something holds deposits up",
            u8::from(status.deposit_delay.is_some()),
        );
    }

    fn elections(&mut self, Election { election_rates, void, .. }: &Election) {
        let each = |value: fn(ElectionRate) -> u64| {
            [("open", Some(election_rates.open)), ("closed", election_rates.closed)]
                .into_iter()
                .filter_map(move |(name, it)| Some((name, value(it?) as f64)))
        };
        self.gauges(
            "election_blocks",
            "The blocks that an election counts",
            "election",
            each(|it| it.blocks),
        );
        self.gauges("election_rate", "Its winners' weight for each day", "election", each(|it| it.rate));
        self.gauges("election_usual_rate", "The usual rate", "election", each(|it| it.usual_rate));
        self.gauges(
            "election_min_rate",
            "The rate below which it is void",
            "election",
            each(|it| it.min_rate),
        );
        self.gauge(
            "election_void",
            "1 while the election that closed last is void",
            u8::from(void.is_some()),
        );
        if let Some(void) = void {
            self.gauge(
                "election_voted_weight",
                "The weight that has voted to lower the usual rate",
                void.voted.0,
            );
            self.gauge("election_votes_needed", "The weight that lowers it", void.needed.0);
            self.gauge(
                "election_vote_withheld",
                "1 if this node objected to voting at the last close",
                u8::from(void.objection.is_some()),
            );
        }
        let share = election_rates.hashrate_of_majority.unwrap_or(f64::NAN);
        self.gauge(
            "hashrate_of_majority",
            "The share of the hashrate behind half the weight in office",
            share,
        );
    }

    /// Only the federation's hosts are connected to every signer. On any other node these metrics would raise false
    /// alarms.
    fn signers(&mut self, signers: &Signers) {
        if !signers.hears_all {
            return;
        }
        let each = |weight: &dyn Fn(&Layer) -> primitives::Weight| {
            [("devices", &signers.devices), ("members", &signers.members)]
                .map(|(name, layer)| (name, weight(layer).0.into()))
        };
        self.gauges("weight_live", "A layer's weight that can sign now", "layer", each(&|layer| layer.live));
        self.gauges(
            "weight_needed",
            "The least weight that can sign",
            "layer",
            each(&|layer| signers.needed(layer)),
        );
        self.gauges(
            "weight_withholding",
            "The live weight that withholds its signatures",
            "layer",
            each(&|layer| layer.withholding),
        );
        self.payers(signers.baton_holder.as_deref().unwrap_or(signers));
        self.gauges("weight_in_office", "All of a layer's weight", "layer", each(&|layer| layer.total));
        let devices = signers
            .devices
            .signers
            .iter()
            .enumerate()
            .map(|(seat, device)| ([seat.to_string(), name_of(device)], u8::from(device.live).into()));
        self.family(
            "device_live",
            "1 if a device in office can sign, or only waits for the others",
            ["seat", "name"],
            devices,
        );
        let layers = [("devices", &signers.devices), ("members", &signers.members)];
        let hindered = layers.into_iter().flat_map(|(name, layer)| {
            layer.signers.iter().filter_map(move |it| {
                Some(([name.into(), name_of(it), it.hindrance.clone()?.cause], it.weight.0.into()))
            })
        });
        self.family(
            "signer_hindered",
            "The weight of each signer in office that cannot sign",
            ["layer", "name", "cause"],
            hindered,
        );
    }

    /// The set that holds the baton.
    fn payers(&mut self, signers: &Signers) {
        let layers = [("devices", &signers.devices), ("members", &signers.members)];
        let spare =
            |it: &Layer| f64::from(it.live.0) - f64::from(it.withholding.0) - f64::from(signers.needed(it).0);
        self.gauges(
            "payout_weight_spare",
            "The weight that is willing to sign payouts, less what is needed",
            "layer",
            layers.map(|(name, layer)| (name, spare(layer))),
        );
        let seats =
            layers.into_iter().flat_map(|(name, layer)| layer.signers.iter().map(move |it| (name, it)));
        let answers = seats.filter_map(|(layer, signer)| {
            let last = signer.last_answer.clone()?;
            Some(([layer.into(), name_of(signer), last.answer, last.refusal.unwrap_or_default()], 1.0))
        });
        self.family(
            "signer_answer",
            "1 for each signer's last answer",
            ["layer", "name", "answer", "refusal"],
            answers,
        );
    }

    fn vault(&mut self, vault: &VaultSummary, status: &Status) {
        let daily_fee_limit = status.fees.map_or(Sats::ZERO, |it| it.daily_fee_limit);
        self.gauge("vault_sats", "What the vault holds", vault.holdings.0 as f64);
        self.gauge("owed_sats", "What Larkspur owes", vault.owed.0 as f64);
        self.gauge("reserve_sats", "What is left for Basalt's fees", vault.secure_reserve.0 as f64);
        self.gauge("fee_limit_sats", "Each half of the daily fee limit", (daily_fee_limit.0 / 2) as f64);
        let left = vault.limit_left_for_payouts.min(vault.limit_left_for_sweeps);
        self.gauge(
            "fee_limit_left_sats",
            "What is left of the emptier half of the daily fee limit",
            left.0 as f64,
        );
        let now = f64::from(status.basalt_height.unwrap_or_default().0);
        let each = |value: fn(&api::VaultAddress, f64) -> f64| {
            vault.addresses.iter().map(move |it| (it.epoch.0, value(it, now)))
        };
        self.gauges("address_sats", "What an address holds", "epoch", each(|it, _| it.value.0 as f64));
        self.gauges("address_coins", "Its coins", "epoch", each(|it, _| it.coins as f64));
        self.gauges(
            "address_deadline_blocks",
            "Basalt blocks until its deadline",
            "epoch",
            each(|it, now| f64::from(it.deadline.0) - now),
        );
    }

    fn gauge(&mut self, name: &str, help: &str, value: impl Into<f64>) {
        let gauge = Gauge::<f64, AtomicU64>::default();
        gauge.set(value.into());
        self.0.register(name, help, gauge);
    }

    fn gauges(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
        values: impl IntoIterator<Item = (impl ToString, f64)>,
    ) {
        self.family(
            name,
            help,
            [label],
            values.into_iter().map(|(which, value)| ([which.to_string()], value)),
        );
    }

    fn family<const N: usize>(
        &mut self,
        name: &str,
        help: &str,
        labels: [&'static str; N],
        values: impl IntoIterator<Item = ([String; N], f64)>,
    ) {
        let family = Family::<Vec<(&str, String)>, Gauge<f64, AtomicU64>>::default();
        for (which, value) in values {
            family.get_or_create(&labels.into_iter().zip(which).collect()).set(value);
        }
        self.0.register(name, help, family);
    }
}

fn name_of(signer: &Signer) -> String {
    signer.name.clone().unwrap_or_else(|| Bech32Key(signer.key).to_string())
}
