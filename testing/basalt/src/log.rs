//! The acceptance log: what Basalt accepted and mined, and when, as JSON lines for whoever audits a run.

use std::fs::{File, OpenOptions};
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom, Write};
use std::path::Path;
use std::sync::{Mutex, PoisonError};
use std::time::{SystemTime, UNIX_EPOCH};

use bitcoin::{Amount, BlockHash, Transaction, Txid};
use serde::{Deserialize, Serialize};

use crate::{Entry, Rate};

/// One line of the log. Lines are in the order in which things happened.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// Wall-clock milliseconds since 1970.
    pub ms: u64,
    /// What happened.
    #[serde(flatten)]
    pub event: Event,
}

/// Something that Basalt did.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    /// The server started, with an empty mempool. A crash may have kept this tip's own line from the log.
    Started {
        /// The tip's height.
        height: u32,
        /// The tip's hash.
        hash: BlockHash,
    },
    /// A caller's transaction entered the mempool. Those that a reorg puts back are not logged again.
    Accepted {
        /// Its id.
        txid: Txid,
        /// Its size, witnesses included.
        vsize: u64,
        /// Its fee, in satoshis.
        fee: Amount,
        /// The whole transaction, in hex. For one that is never mined, this is the only record of who signed it.
        #[serde(with = "bitcoin::consensus::serde::With::<bitcoin::consensus::serde::Hex>")]
        tx: Transaction,
    },
    /// The miner chose the next block's transactions. What is accepted while it saves that block is too late for it.
    Filled,
    /// A block joined the best chain.
    Connected {
        /// Its height.
        height: u32,
        /// Its hash.
        hash: BlockHash,
    },
    /// A block left the best chain.
    Disconnected {
        /// Its height.
        height: u32,
        /// Its hash.
        hash: BlockHash,
        /// Its transactions, which nothing else shows once it is stale.
        txids: Vec<Txid>,
    },
    /// The market rate was set, or found at a start.
    MarketRate {
        /// The rate from now on.
        sat_per_vb: Rate,
    },
}

impl Event {
    pub(crate) fn accepted(entry: &Entry) -> Self {
        let tx = Transaction::clone(&entry.tx);
        Self::Accepted { txid: entry.txid, vsize: entry.vbytes, fee: entry.fee, tx }
    }
}

/// Reads a log. A last line that is still being written is left out.
pub fn read(path: &Path) -> io::Result<impl Iterator<Item = io::Result<Record>> + use<>> {
    let mut file = BufReader::new(File::open(path)?);
    Ok(std::iter::from_fn(move || {
        let mut line = String::new();
        match file.read_line(&mut line) {
            Ok(_) => line.ends_with('\n').then(|| serde_json::from_str(&line).map_err(io::Error::from)),
            Err(error) => Some(Err(error)),
        }
    }))
}

pub(crate) fn now_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_millis() as u64)
}

/// Appends to a log. Events are noted under the ledger's lock, which fixes their order, and written after it
/// is released, so that a slow disk holds up only the writers. Every noter flushes, which bounds the queue.
pub(crate) struct Writer {
    file: Option<Mutex<File>>,
    noted: Mutex<Vec<Record>>,
}

impl Writer {
    /// With no path, events are thrown away.
    pub(crate) fn open(path: Option<&Path>) -> io::Result<Self> {
        let open = |path| -> io::Result<_> {
            let mut file = OpenOptions::new().read(true).append(true).create(true).open(path)?;
            drop_torn_line(&mut file)?;
            Ok(Mutex::new(file))
        };
        Ok(Self { file: path.map(open).transpose()?, noted: Mutex::default() })
    }

    pub(crate) fn note(&self, event: Event) {
        if self.file.is_some() {
            self.noted.lock().unwrap_or_else(PoisonError::into_inner).push(Record { ms: now_ms(), event });
        }
    }

    /// A failure is reported, not returned: what was noted has happened, and the caller must be told so.
    pub(crate) fn flush(&self) {
        let Some(file) = &self.file else { return };
        let mut file = file.lock().unwrap_or_else(PoisonError::into_inner);
        let records = std::mem::take(&mut *self.noted.lock().unwrap_or_else(PoisonError::into_inner));
        let written = records.iter().try_for_each(|record| {
            let line = serde_json::to_string(record)? + "\n";
            file.write_all(line.as_bytes())
        });
        if let Err(error) = written {
            tracing::error!(%error, "the acceptance log is incomplete");
        }
    }
}

/// A crash can leave half a line, which would spoil the next one too.
fn drop_torn_line(file: &mut File) -> io::Result<()> {
    let mut end = file.metadata()?.len();
    let mut buffer = [0; 4096];
    while end > 0 {
        let start = end.saturating_sub(buffer.len() as u64);
        let chunk = &mut buffer[..(end - start) as usize];
        file.seek(SeekFrom::Start(start))?;
        file.read_exact(chunk)?;
        if let Some(newline) = chunk.iter().rposition(|byte| *byte == b'\n') {
            return file.set_len(start + newline as u64 + 1);
        }
        end = start;
    }
    file.set_len(0)
}
