//! The two copies of the record, and which of them counts at a start.
//!
//! A disk can be restored from a backup, and then looks as valid as before. So a warm device also keeps its record in the *anchor*, in
//! memory that outlasts the process and not the machine's boot. An anchor is never old without being gone.

use primitives::GenesisHash;
use store::{MemoryStore, SharedStore, StoreError};

use crate::keys::Keys;
use crate::record::Record;

/// The row in which a [`SharedStore`] holds a record.
pub(crate) const TABLE: &str = "signer/record";

/// A place for one small value. After a crash in the middle of a write, it holds the old value or the new one.
pub trait Medium: Send {
    /// The value, which is empty if there is none.
    fn read(&mut self) -> Result<Vec<u8>, StoreError>;

    /// Replaces the value, and returns once that will last as long as the medium does.
    fn write(&mut self, value: &[u8]) -> Result<(), StoreError>;
}

/// Where a signer keeps its record.
pub struct Storage {
    /// It outlasts a reboot, but may have been replaced by an older copy.
    pub disk: Box<dyn Medium>,
    /// **Saved withdrawals can be lost if this ever comes back older than it was.** Losing it is always safe.
    pub anchor: Box<dyn Medium>,
}

impl Storage {
    /// Each copy is a row of a store, as in the simulation.
    pub fn in_stores(disk: SharedStore, anchor: SharedStore) -> Self {
        Self { disk: Box::new(disk), anchor: Box::new(anchor) }
    }

    /// The record that counts, and whether the anchor vouches for it. Both copies agree with that afterwards.
    pub(crate) fn load(&mut self, network: GenesisHash, keys: &Keys) -> Result<(Record, bool), StoreError> {
        let is_ours =
            |it: &Record| it.network == network && it.identity.is_none_or(|it| keys.get(it.device).is_some());
        let on_disk = self.disk.read()?;
        let on_disk = (!on_disk.is_empty()).then(|| Record::decode(&on_disk)).transpose()?;
        let on_disk = on_disk.filter(is_ours);
        let (is_disk_empty, on_disk) = (on_disk.is_none(), on_disk.unwrap_or(Record::blank(network)));
        // With another identity, the key may have signed on another machine since this anchor was written.
        let anchored = Record::decode(&self.anchor.read()?).ok().filter(is_ours);
        let Some(anchored) = anchored.filter(|it| is_disk_empty || on_disk.identity == it.identity) else {
            self.anchor.write(&[])?;
            return Ok((on_disk, false));
        };
        let is_disk_current = !is_disk_empty && on_disk.writes >= anchored.writes;
        let mut record = if is_disk_current { on_disk } else { anchored };
        // The anchor goes first here, so that no disk gets more than one write ahead of it, however many starts fail. This write then
        // draws level with any such disk that is out of the machine.
        record.writes = record.writes.saturating_add(1);
        self.anchor.write(&record.encode())?;
        self.disk.write(&record.encode())?;
        Ok((record, true))
    }

    /// The disk goes first, so that one which nobody has touched holds all that has left the process.
    pub(crate) fn save(&mut self, record: &mut Record, is_warm: bool) -> Result<(), StoreError> {
        if !is_warm {
            self.anchor.write(&[])?;
            return self.disk.write(&record.encode());
        }
        record.writes = record.writes.saturating_add(1);
        let bytes = record.encode();
        self.disk.write(&bytes)?;
        self.anchor.write(&bytes)
    }
}

/// Neither copy outlasts the process.
impl Default for Storage {
    fn default() -> Self {
        Self::in_stores(MemoryStore::shared(), MemoryStore::shared())
    }
}

impl Medium for SharedStore {
    fn read(&mut self) -> Result<Vec<u8>, StoreError> {
        let value = self.get(TABLE, &[]).unwrap_or_default();
        self.health().map(|()| value)
    }

    fn write(&mut self, value: &[u8]) -> Result<(), StoreError> {
        self.put(TABLE, Vec::new(), (!value.is_empty()).then(|| value.to_vec()));
        self.sync()
    }
}
