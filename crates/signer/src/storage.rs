//! The two copies of the record, and which of them counts at a start.
//!
//! A disk can be restored from a backup, and then looks as valid as before. So a warm device also keeps its record in the *anchor*, in
//! memory that outlasts the process and not the machine's boot. An anchor is never old without being gone. The anchor of any other signer
//! holds only its operator's pauses, and a member's [tips](crate::tips). Any anchor may also hold [orders](crate::Signer::keep_orders).

use primitives::GenesisHash;
use store::{MemoryStore, SharedStore, StoreError};

use crate::keys::Keys;
use crate::pause::Pauses;
use crate::record::{Record, join_orders, split_orders};
use crate::tips::Tips;

/// The row in which a [`SharedStore`] holds a record.
pub(crate) const TABLE: &str = "signer/record";

/// A place for one small value. After a crash in the middle of a write, it holds the old value or the new one.
pub trait Medium: Send {
    /// The value, which is empty if there is none.
    fn read(&mut self) -> Result<Vec<u8>, StoreError>;

    /// Replaces the value, and returns once that will last as long as the medium does.
    fn write(&mut self, value: &[u8]) -> Result<(), StoreError>;

    /// Whether another process that still runs had this place first.
    fn has_another_holder(&mut self) -> bool {
        false
    }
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
}

/// A [`Storage`] that a signer has opened.
pub(crate) struct Copies {
    disk: Box<dyn Medium>,
    anchor: Box<dyn Medium>,
    /// As the anchor holds them.
    pub(crate) orders: Vec<u8>,
}

impl Copies {
    pub(crate) fn open(Storage { disk, mut anchor }: Storage) -> Result<Self, StoreError> {
        let (orders, _) = split_orders(&anchor.read()?);
        Ok(Self { disk, anchor, orders })
    }

    pub(crate) fn has_another_holder(&mut self) -> bool {
        self.anchor.has_another_holder()
    }

    /// Replaces the orders, and leaves the rest of the anchor as it is.
    pub(crate) fn save_orders(&mut self, orders: Vec<u8>) -> Result<(), StoreError> {
        let rest = split_orders(&self.anchor.read()?).1.to_vec();
        self.anchor.write(&join_orders(&orders, rest))?;
        self.orders = orders;
        Ok(())
    }

    fn write_anchor(&mut self, value: Vec<u8>) -> Result<(), StoreError> {
        self.anchor.write(&join_orders(&self.orders, value))
    }

    /// A member's tips, if the anchor has them.
    pub(crate) fn load_tips(&mut self, network: GenesisHash) -> Result<Option<Tips>, StoreError> {
        let anchored = Record::decode_with_tips(&self.anchor.read()?).ok();
        Ok(anchored.filter(|(record, _)| record.network == network).and_then(|(_, tips)| tips))
    }

    /// Replaces them, and leaves the rest of the anchor as it is.
    pub(crate) fn save_tips(&mut self, network: GenesisHash, tips: Option<&Tips>) -> Result<(), StoreError> {
        let anchored = Record::decode(&self.anchor.read()?).unwrap_or(Record::blank(network));
        self.write_anchor(anchored.encode_with(tips))
    }

    /// The record that counts, and whether the anchor vouches for it. Both copies agree with that afterwards, and the anchor keeps `tips`.
    pub(crate) fn load(
        &mut self,
        network: GenesisHash,
        keys: &Keys,
        tips: Option<&Tips>,
    ) -> Result<(Record, bool), StoreError> {
        let on_disk = self.disk.read()?;
        let on_disk = (!on_disk.is_empty()).then(|| Record::decode(&on_disk)).transpose()?;
        let on_disk = on_disk.filter(|it| it.network == network);
        let anchored = Record::decode(&self.anchor.read()?).ok().filter(|it| it.network == network);
        let mut pauses = Pauses::default();
        on_disk.iter().chain(&anchored).for_each(|copy| pauses.merge(&copy.pauses));
        let binds_a_key = |it: &Record| !it.has_only_pauses() && (it.identity.is_none() || is_of(it, keys));
        let is_disk_empty = !on_disk.as_ref().is_some_and(binds_a_key);
        let found = on_disk.unwrap_or(Record::blank(network));
        let lacks_an_order = found.pauses != pauses;
        let on_disk = Record { pauses: pauses.clone(), ..found };
        // With another identity, the key may have signed on another machine since this anchor was written.
        let vouches = |it: &Record| is_of(it, keys) && (is_disk_empty || on_disk.identity == it.identity);
        let Some(anchored) = anchored.filter(vouches).map(|it| Record { pauses, ..it }) else {
            if lacks_an_order {
                self.disk.write(&on_disk.encode())?;
            }
            self.write_anchor(cold_anchor(&on_disk, tips))?;
            return Ok((if is_disk_empty { on_disk.emptied() } else { on_disk }, false));
        };
        let is_disk_current = !is_disk_empty && on_disk.writes >= anchored.writes;
        let mut record = if is_disk_current { on_disk } else { anchored };
        // The anchor goes first here, so that no disk gets more than one write ahead of it, however many starts fail. This write then
        // draws level with any such disk that is out of the machine.
        record.writes = record.writes.saturating_add(1);
        self.write_anchor(record.encode_with(tips))?;
        self.disk.write(&record.encode())?;
        Ok((record, true))
    }

    /// The disk goes first, so that one which nobody has touched holds all that has left the process.
    pub(crate) fn save(
        &mut self,
        record: &mut Record,
        is_warm: bool,
        tips: Option<&Tips>,
    ) -> Result<(), StoreError> {
        if !is_warm {
            self.write_anchor(cold_anchor(record, tips))?;
            return self.disk.write(&record.encode());
        }
        record.writes = record.writes.saturating_add(1);
        self.disk.write(&record.encode())?;
        self.write_anchor(record.encode_with(tips))
    }
}

/// Whether `record` has at some time held all that binds one of `keys`.
fn is_of(record: &Record, keys: &Keys) -> bool {
    record.identity.is_some_and(|it| keys.get(it.device).is_some())
}

/// An anchor with no identity, which makes no device warm.
fn cold_anchor(record: &Record, tips: Option<&Tips>) -> Vec<u8> {
    if record.pauses == Pauses::default() && tips.is_none() {
        Vec::new()
    } else {
        record.emptied().encode_with(tips)
    }
}

/// The value that must take the place of these anchors once they can no longer vouch for a record. It keeps their pauses.
pub fn only_pauses<'a>(anchors: impl IntoIterator<Item = &'a [u8]>) -> Vec<u8> {
    let records = anchors.into_iter().filter_map(|bytes| Record::decode(bytes).ok());
    let merged = records.reduce(|mut all, other| {
        all.pauses.merge(&other.pauses);
        all
    });
    merged.map(|record| cold_anchor(&record, None)).unwrap_or_default()
}

/// One `copy` of a stopped signer's record with a new pause, which must have the same `id` in each. `None` if the copy is unreadable or of
/// another `network`, or is empty and that is unknown.
pub fn with_a_pause(copy: &[u8], network: Option<GenesisHash>, id: u64) -> Option<Vec<u8>> {
    let (orders, rest) = split_orders(copy);
    let (mut record, tips) = if rest.is_empty() {
        (Record::blank(network?), None)
    } else {
        Record::decode_with_tips(rest).ok()?
    };
    record.pauses.order(id);
    network
        .is_none_or(|it| it == record.network)
        .then(|| join_orders(&orders, record.encode_with(tips.as_ref())))
}

/// Whether that `copy` holds a pause.
pub fn holds_a_pause(copy: &[u8]) -> bool {
    Record::decode(copy).is_ok_and(|it| it.pauses.holds())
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
