//! All that is known when a run has ended.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use bitcoin::TxOut;
use chain::Genesis;
use oracle::Records;
use primitives::{Epoch, Height, Millis};
use rayon::prelude::*;
use serde::Serialize;

use super::Notes;
use crate::cluster::{NodeId, ProcessId, Usage};
use crate::scenario::Scenario;

/// The oracle's records, and the measurements that go into the report.
#[derive(Clone, Debug)]
pub struct Evidence {
    /// The two chains, and what the clients and the nodes said. What outsiders withdrew from the bystander's account is
    /// numbered after the scenario's last event.
    pub records: Records,
    /// When the run ended.
    pub ended: Millis,
    /// Basalt's log of what it accepted and mined, and when.
    pub acceptance_log: PathBuf,
    /// What each process cost.
    pub usage: Vec<(ProcessId, Usage)>,
    /// What each node that answered at the end had counted since its last start.
    pub metrics: BTreeMap<NodeId, Metrics>,
    /// What they had cost, every few seconds.
    pub readings: Vec<Reading>,
    /// Each restart after which the node became ready.
    pub recoveries: Vec<Recovery>,
    /// The faults, and what went wrong on the way.
    pub notes: Notes,
}

/// What the processes had cost at one moment.
#[derive(Clone, Debug)]
pub struct Reading {
    /// When.
    pub at: Millis,
    /// Larkspur's height then.
    pub height: Height,
    /// The epoch in office then.
    pub office: Epoch,
    /// Since the start of the run.
    pub usage: Vec<(ProcessId, Usage)>,
}

/// How long a node took after a restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Recovery {
    /// Which.
    pub node: NodeId,
    /// Whether its disk was empty.
    pub wiped: bool,
    /// Larkspur's height when it was started.
    pub height: Height,
    /// Until it had opened its store and its API answered.
    pub answered_ms: u64,
    /// Until it was ready, at that height or above.
    pub ready_ms: u64,
}

/// A node's own counts of what reached it.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Metrics {
    /// The height of its best chain.
    pub height: u64,
    /// The blocks that it has seen, on any branch.
    pub blocks_seen: u64,
    /// For each of a rising list of milliseconds, how many blocks took no longer to arrive. The last is infinite.
    pub block_delays: Vec<(f64, u64)>,
    /// Bytes sent to peers.
    pub bytes_sent: u64,
    /// Bytes received from peers.
    pub bytes_received: u64,
    /// How often it has used its signing keys since it last started, by purpose.
    pub key_operations: BTreeMap<String, u64>,
    /// Its memory and CPU.
    pub usage: Usage,
}

impl Evidence {
    /// The evidence of a run that never began.
    pub(crate) fn of_nothing(scenario: &Scenario, genesis: Genesis, reason: String) -> Self {
        let ended = crate::time::now();
        let empty = Records::new(Arc::new(Genesis { start_ms: ended, ..genesis }));
        Self {
            records: Records { unfinished: Some(reason), orders: orders_of(scenario), ..empty },
            ended,
            acceptance_log: PathBuf::new(),
            usage: Vec::new(),
            metrics: BTreeMap::new(),
            readings: Vec::new(),
            recoveries: Vec::new(),
            notes: Notes::default(),
        }
    }
}

/// What each `withdraw` event asks Basalt to pay, by its index.
pub(crate) fn orders_of(scenario: &Scenario) -> BTreeMap<usize, TxOut> {
    let orders: Vec<_> = scenario.orders().collect();
    let outputs = orders.par_iter().map(|order| {
        (order.event, TxOut { value: order.sats.into(), script_pubkey: order.recipient.script() })
    });
    outputs.collect()
}
