//! Reading the nodes' Prometheus metrics, for the figures on the network.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt;

use super::network::{Endpoint, Network};
use crate::cluster::NodeId;
use crate::evidence::Metrics;

/// Those of every node that answers.
pub(crate) async fn read(network: &Network) -> BTreeMap<NodeId, Metrics> {
    let ask = async |endpoint: &Endpoint| {
        Some((endpoint.node, parse(&endpoint.operator_port.metrics().await.ok()?)))
    };
    let answers = futures::stream::iter(0..network.endpoints.len())
        .map(|place| async move { ask(network.endpoints.get(place)?).await })
        .buffer_unordered(64);
    answers.filter_map(std::future::ready).collect().await
}

pub(crate) fn parse(text: &str) -> Metrics {
    let mut metrics = Metrics::default();
    let samples = text.lines().filter_map(|line| line.strip_prefix("larkspur_")?.rsplit_once(' '));
    for (name, exact) in samples.filter_map(|(name, value)| Some((name, value.parse::<f64>().ok()?))) {
        let value = exact as u64;
        match name {
            "tip_height" => metrics.height = value,
            "blocks_seen_total" => metrics.blocks_seen = value,
            "p2p_sent_bytes_total" => metrics.bytes_sent = value,
            "p2p_received_bytes_total" => metrics.bytes_received = value,
            "peak_memory_bytes" => metrics.usage.peak_kib = value / 1024,
            "cpu_seconds_total" => metrics.usage.cpu = Duration::try_from_secs_f64(exact).unwrap_or_default(),
            _ if let Some(purpose) = purpose(name) => {
                _ = metrics.key_operations.insert(purpose.into(), value)
            }
            _ => metrics.block_delays.extend(bucket(name).map(|seconds| (seconds * 1000.0, value))),
        }
    }
    metrics
}

fn bucket(name: &str) -> Option<f64> {
    name.strip_prefix("block_delay_seconds_bucket{le=\"")?.strip_suffix("\"}")?.parse().ok()
}

fn purpose(name: &str) -> Option<&str> {
    name.strip_prefix("key_operations_total{purpose=\"")?.strip_suffix("\"}")
}
