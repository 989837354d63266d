//! How well blocks travelled, from the metrics of the nodes that still answered at the end.

use serde::Serialize;

use super::Percentiles;
use crate::evidence::Metrics;

/// The figures on the peer-to-peer network.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct NetworkFigures {
    /// From the start of a block's slot until a node has checked it, in real milliseconds, over every block and
    /// node. The nodes keep histograms whose buckets grow by half, and these are the buckets' upper ends.
    pub propagation_ms: Option<Percentiles>,
    /// The part of all blocks that are not on the best chain, as the median node saw it.
    pub fork_rate: Option<f64>,
}

impl NetworkFigures {
    pub(super) fn of<'a>(metrics: impl Iterator<Item = &'a Metrics> + Clone) -> Self {
        // A node that was restarted has counted fewer blocks than its chain has.
        let rate = |it: &Metrics| Some(it.blocks_seen.checked_sub(it.height)? as f64 / it.blocks_seen as f64);
        let mut rates: Vec<f64> = metrics.clone().filter_map(rate).filter(|rate| rate.is_finite()).collect();
        rates.sort_by(f64::total_cmp);
        Self { propagation_ms: propagation(metrics), fork_rate: rates.get(rates.len() / 2).copied() }
    }
}

fn propagation<'a>(mut metrics: impl Iterator<Item = &'a Metrics>) -> Option<Percentiles> {
    let mut buckets = metrics.next()?.block_delays.clone();
    for other in metrics {
        buckets.iter_mut().zip(&other.block_delays).for_each(|(sum, (_, count))| sum.1 += count);
    }
    let all = buckets.pop().map(|(_, count)| count).filter(|&count| count > 0)?;
    let at = |percent: u64| {
        let bucket = buckets.iter().find(|&&(_, count)| count * 100 >= all * percent).or(buckets.last())?;
        Some(bucket.0.round() as i64)
    };
    Percentiles::of((1..=100).filter_map(at).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn histograms_are_added_up_and_a_restarted_node_has_no_say_on_forks() {
        let node = |blocks_seen, counts: [u64; 4]| Metrics {
            height: 90,
            blocks_seen,
            block_delays: [2.0, 3.0, 9.0, f64::INFINITY].into_iter().zip(counts).collect(),
            ..Metrics::default()
        };
        let nodes = [node(100, [60, 98, 100, 100]), node(20, [0, 20, 20, 20]), node(0, [0; 4])];
        let figures = NetworkFigures::of(nodes.iter());

        assert_eq!(figures.propagation_ms, Some(Percentiles { mean: 2.62, p50: 2, p95: 3, p99: 9, max: 9 }));
        assert_eq!(figures.fork_rate, Some(0.1));
    }
}
