//! `history.jsonl`: every request, answer and fault of a run, for a checker that someone else writes.
//! `docs/scenarios.md` describes each kind of line.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;
use std::sync::{Mutex, MutexGuard, PoisonError};

use anyhow::Context;
use api::{ErrorCode, State, Status, SyncState};
use bitcoin::{OutPoint, Script};
use chain::Reference;
use oracle::AddressDeposit;
use primitives::{Bech32Key, Epoch, Height, Millis, RequestId, Sats, Seq};
use serde::Serialize;

use crate::cluster::NodeId;
use crate::evidence::Notes;
use crate::scenario::Action;

/// One line, less its time. `event` is always an index in the scenario's events.
#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub(crate) enum Entry<'a> {
    Start {
        start_ms: Millis,
        speed: u32,
        seed: u64,
    },
    Request {
        event: usize,
        id: RequestId,
        account: Bech32Key,
        #[serde(flatten)]
        once: Once<'a>,
        script: &'a Script,
        sats: Sats,
    },
    Advertisement {
        event: usize,
        id: RequestId,
        account: Bech32Key,
        nonce: u64,
    },
    Filler {
        event: usize,
        id: RequestId,
        account: Bech32Key,
        nonce: u64,
    },
    Transfer {
        event: usize,
        id: RequestId,
        account: Bech32Key,
        nonce: u64,
        to: Bech32Key,
        sats: Sats,
    },
    Submit {
        node: NodeId,
        id: RequestId,
    },
    Answer {
        node: NodeId,
        id: RequestId,
        answer: Answer,
        code: Option<ErrorCode>,
        reason: Option<&'a str>,
    },
    Lookup {
        node: NodeId,
        id: RequestId,
        state: Option<State>,
    },
    Saved {
        node: NodeId,
        id: RequestId,
        event: Option<usize>,
        seq: Seq,
        height: Option<Height>,
    },
    Paid {
        node: NodeId,
        id: RequestId,
        seq: Seq,
        output: OutPoint,
    },
    Deposit {
        event: usize,
        account: Option<Bech32Key>,
        sats: Sats,
        epoch: Epoch,
        script: &'a Script,
        output: OutPoint,
        #[serde(skip_serializing_if = "Option::is_none")]
        max_fee: Option<Sats>,
    },
    Dropped {
        event: usize,
        output: OutPoint,
    },
    TakenBack {
        event: usize,
        output: OutPoint,
    },
    Announced {
        node: NodeId,
        output: OutPoint,
    },
    Fault {
        event: usize,
        #[serde(flatten)]
        action: &'a Action,
        processes: Vec<String>,
        outcome: &'a str,
    },
    Voted {
        node: NodeId,
        keep: Epoch,
    },
    Approved {
        node: NodeId,
        rules: u32,
    },
    Operator {
        node: NodeId,
        did: Intervention,
    },
    Warning {
        message: &'a str,
    },
    End {
        finished: bool,
        reason: Option<&'a str>,
    },
    /// The deposits that still waited in Basalt's mempool at the end.
    Unmined {
        outputs: &'a BTreeSet<OutPoint>,
    },
    /// A node's committees, if one more has taken office since the end.
    Committees {
        node: NodeId,
        committees: Vec<serde_json::Value>,
    },
    /// From here on, another cluster may listen at the nodes' addresses.
    Stop,
}

/// What keeps a withdrawal from being recorded twice.
#[derive(Clone, Copy, Serialize)]
#[serde(untagged)]
pub(crate) enum Once<'a> {
    Nonce { nonce: u64 },
    Named { reference: &'a Reference, last_height: Height },
}

/// What an operator did for a cold device.
#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Intervention {
    ConfirmDisk,
    Override,
}

/// What came of a submission.
#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Answer {
    Submitted,
    Refused,
    /// No answer, or one that says to try again.
    Retry,
}

pub(crate) struct History(Mutex<Inner>);

struct Inner {
    file: BufWriter<File>,
    failure: Option<io::Error>,
    notes: Notes,
}

impl History {
    pub(crate) fn create_in(dir: &Path) -> anyhow::Result<Self> {
        Self::open(dir, File::options().write(true).truncate(true))
    }

    /// Keeps the lines that are there.
    pub(crate) fn continue_in(dir: &Path) -> anyhow::Result<Self> {
        Self::open(dir, File::options().append(true))
    }

    fn open(dir: &Path, how: &mut std::fs::OpenOptions) -> anyhow::Result<Self> {
        std::fs::create_dir_all(dir).with_context(|| format!("creating {}", dir.display()))?;
        let file = BufWriter::new(
            how.create(true).open(dir.join("history.jsonl")).context("creating history.jsonl")?,
        );
        Ok(Self(Mutex::new(Inner { file, failure: None, notes: Notes::default() })))
    }

    pub(crate) fn record(&self, entry: Entry) {
        #[derive(Serialize)]
        struct Line<'a> {
            ms: Millis,
            #[serde(flatten)]
            entry: Entry<'a>,
        }
        // The time is read under the lock, so that the lines are in its order.
        let mut inner = self.lock();
        if let Entry::Deposit { event, output, account, epoch, max_fee, .. } = entry {
            inner.notes.deposits.insert(event, output);
            if let Some((Bech32Key(account), max_fee)) = account.zip(max_fee) {
                inner
                    .notes
                    .address_deposits
                    .insert(output, AddressDeposit { epoch, account, max_fee, customer: None });
            }
        }
        if let Entry::Dropped { output, .. } = entry {
            inner.notes.address_deposits.remove(&output);
            inner.notes.dropped_deposits += 1;
        }
        if let Entry::Operator { .. } = entry {
            inner.notes.operator_actions += 1;
        }
        if let Entry::Announced { output, .. } = entry {
            inner.notes.announced.insert(output);
        }
        if let Entry::Answer { code: Some(ErrorCode::Busy), .. } = entry {
            inner.notes.service.busy_answers += 1;
        }
        let written = serde_json::to_writer(&mut inner.file, &Line { ms: crate::time::now(), entry });
        if let Err(error) = written.map_err(io::Error::from).and_then(|()| inner.file.write_all(b"\n")) {
            inner.failure.get_or_insert(error);
        }
    }

    pub(crate) fn fault(&self, event: usize, action: &Action, processes: Vec<String>, outcome: &str) {
        let verb = serde_json::to_value(action).unwrap_or_default();
        let named = if processes.len() == 1 { processes.concat() } else { String::new() };
        let label = format!("{} {named}", verb["do"].as_str().unwrap_or_default());
        self.lock().notes.faults.push((crate::time::now(), format!("{}: {outcome}", label.trim_end())));
        self.record(Entry::Fault { event, action, processes, outcome });
    }

    /// Counts a node's status, or its silence.
    pub(crate) fn polled(&self, status: Option<&Status>) {
        let service = &mut self.lock().notes.service;
        service.polls += 1;
        if let Some(status) = status.filter(|status| status.sync_state == SyncState::Ready) {
            service.ready_polls += 1;
            service.seals = service.seals.max(status.seal_number.0);
            service.max_seal_lag_blocks =
                service.max_seal_lag_blocks.max(status.tip.height.since(status.sealed.height));
        }
    }

    /// Notes that a node has sealed `height`, if none was seen that far before.
    pub(crate) fn sealed(&self, height: Height) {
        let sealed = &mut self.lock().notes.sealed;
        if sealed.last_key_value().is_none_or(|(&highest, _)| highest < height) {
            sealed.insert(height, crate::time::now());
        }
    }

    pub(crate) fn read_seal(&self, seal: &chain::Seal) {
        self.lock().notes.seal_rounds.insert(seal.statement.block.height, seal.round);
    }

    pub(crate) fn voted(&self, node: NodeId, keep: Epoch) {
        self.record(Entry::Voted { node, keep });
    }

    pub(crate) fn warn(&self, message: String) {
        self.record(Entry::Warning { message: &message });
        self.lock().notes.warnings.push(message);
    }

    pub(crate) fn wrong_answer(&self, message: String) {
        self.record(Entry::Warning { message: &message });
        self.lock().notes.wrong_answers.push(message);
    }

    /// So that the file can be followed, and is of use even if the lab is killed.
    pub(crate) fn flush(&self) {
        let mut inner = self.lock();
        if let Err(error) = inner.file.flush() {
            inner.failure.get_or_insert(error);
        }
    }

    /// Flushes the file, and hands over the notes. A line that could not be written is among the warnings.
    pub(crate) fn close(&self) -> Notes {
        self.flush();
        let mut inner = self.lock();
        if let Some(error) = inner.failure.take() {
            inner.notes.warnings.push(format!("history.jsonl is incomplete: {error}"));
        }
        std::mem::take(&mut inner.notes)
    }

    fn lock(&self) -> MutexGuard<'_, Inner> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
