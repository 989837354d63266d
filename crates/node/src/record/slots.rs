//! One small value in a file, which no crash can tear and no full file system can keep from being written.
//!
//! The file has two halves, which take the writes in turn, so a write that is cut short leaves the value before it. Each half holds
//! its value twice. One damaged sector would otherwise look like such a write, and quietly bring back an older value.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use borsh::BorshDeserialize;
use primitives::Digest;
use signer::{MAX_RECORD_BYTES, Medium, only_pauses};
use store::StoreError;

use disk::sync;

/// The first bytes of the file are its owner's to use.
const HEADER_BYTES: usize = 4_096;
const SLOT_BYTES: usize = MAX_RECORD_BYTES + 4_096;
const FILE_BYTES: usize = HEADER_BYTES + 4 * SLOT_BYTES;

pub(super) struct Slots {
    file: File,
    is_on_disk: bool,
    /// How many writes there have been.
    generation: u64,
    value: Vec<u8>,
}

impl Slots {
    /// Reads a file on a disk, for which every write then waits. A file with no whole slot holds the empty value.
    pub(super) fn open(file: File) -> io::Result<Self> {
        let slots = Self::load(file, true)?;
        // What a killed process wrote may not be on the disk yet, and the next write goes over the value before it.
        sync::all(&slots.file)?;
        Ok(slots)
    }

    /// The same for a file that need not outlast the machine's boot.
    pub(super) fn in_memory(file: File) -> io::Result<Self> {
        Self::load(file, false)
    }

    fn load(file: File, is_on_disk: bool) -> io::Result<Self> {
        let length = file.metadata()?.len().min(FILE_BYTES as u64) as usize;
        let mut bytes = vec![0; FILE_BYTES];
        file.read_exact_at(&mut bytes[..length], 0)?;
        let newest = bytes[HEADER_BYTES..].chunks(SLOT_BYTES).filter_map(decode).max();
        let (generation, value) = newest.unwrap_or_default();
        let mut slots = Self { file, is_on_disk, generation, value };
        // The part that is missing may have held a later value. That must stay known once the file is whole again.
        let is_cut = length < FILE_BYTES && !slots.value.is_empty();
        if is_cut {
            tracing::warn!("a copy of the signing record was cut short, so only its pause counts");
            slots.replace(&only_pauses([slots.value.as_slice()]))?;
        }
        let length = slots.file.metadata()?.len().min(FILE_BYTES as u64);
        slots.file.write_all_at(&vec![0; FILE_BYTES - length as usize], length)?;
        Ok(slots)
    }

    pub(super) fn replace(&mut self, value: &[u8]) -> io::Result<()> {
        if value.len() > MAX_RECORD_BYTES {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        let generation = self.generation + 1;
        let slot = borsh::to_vec(&(checksum(generation, value), generation, value))?;
        for copy in 0..2 {
            self.file
                .write_all_at(&slot, HEADER_BYTES as u64 + (generation % 2 * 2 + copy) * SLOT_BYTES as u64)?;
        }
        if self.is_on_disk {
            sync::data(&self.file)?;
        }
        (self.generation, self.value) = (generation, value.to_vec());
        Ok(())
    }
}

impl Medium for Slots {
    fn read(&mut self) -> Result<Vec<u8>, StoreError> {
        Ok(self.value.clone())
    }

    fn write(&mut self, value: &[u8]) -> Result<(), StoreError> {
        if value == self.value {
            return Ok(());
        }
        self.replace(value).map_err(|error| StoreError::Disk(format!("writing the signing record: {error}")))
    }
}

/// What is left of a file that the disk cannot read whole.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Remains {
    /// The value of the last write that was completed.
    Newest(Vec<u8>),
    /// A half is lost, and may have held a later value than the other.
    OnlyPauses(Vec<u8>),
}

impl Remains {
    /// Reads each slot by itself.
    pub(super) fn read(read_exact_at: impl Fn(&mut [u8], u64) -> io::Result<()>) -> Self {
        let slots = [0, 1, 2, 3].map(|slot| {
            let mut bytes = vec![0; SLOT_BYTES];
            read_exact_at(&mut bytes, (HEADER_BYTES + slot * SLOT_BYTES) as u64).map(|()| bytes)
        });
        let is_sound = |slot: &Vec<u8>| decode(slot).is_some() || slot.iter().all(|&byte| byte == 0);
        let (_, newest) = slots.iter().flatten().filter_map(|it| decode(it)).max().unwrap_or_default();
        if slots.chunks(2).all(|half| half.iter().flatten().any(is_sound)) {
            Self::Newest(newest)
        } else {
            Self::OnlyPauses(only_pauses([newest.as_slice()]))
        }
    }
}

fn checksum(generation: u64, value: &[u8]) -> Digest {
    Digest::of("record/slot", &(generation, value))
}

fn decode(mut slot: &[u8]) -> Option<(u64, Vec<u8>)> {
    let (sum, generation, value) = <(Digest, u64, Vec<u8>)>::deserialize(&mut slot).ok()?;
    (sum == checksum(generation, &value)).then_some((generation, value))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a file holds that was given "old" and then "new", after one byte of each of these slots is damaged.
    fn value_after_damage_to(slots: &[usize]) -> Vec<u8> {
        let file = tempfile::tempfile().unwrap();
        let mut written = Slots::open(file.try_clone().unwrap()).unwrap();
        [b"old", b"new"].iter().for_each(|value| written.write(*value).unwrap());
        slots.iter().for_each(|slot| {
            file.write_all_at(b"?", (HEADER_BYTES + slot * SLOT_BYTES + 45) as u64).unwrap()
        });
        Slots::open(file).unwrap().read().unwrap()
    }

    #[test]
    fn a_write_that_is_cut_short_leaves_the_value_before_it() {
        assert_eq!(value_after_damage_to(&[0, 1]), b"old");
    }

    #[test]
    fn damage_to_any_one_slot_changes_nothing() {
        (0..4).for_each(|slot| assert_eq!(value_after_damage_to(&[slot]), b"new"));
    }

    #[test]
    fn a_file_that_has_lost_its_end_does_not_bring_back_the_value_before() {
        let file = tempfile::tempfile().unwrap();
        let open = || Slots::open(file.try_clone().unwrap()).unwrap();
        [b"1st", b"2nd", b"3rd"].iter().for_each(|value| open().write(*value).unwrap());
        file.set_len(FILE_BYTES as u64 / 2).unwrap();
        (0..2).for_each(|_| assert_eq!(open().read().unwrap(), b""));
    }

    #[test]
    fn unreadable_slots_leave_the_newest_value_or_none_but_never_the_one_before() {
        let file = tempfile::tempfile().unwrap();
        let mut written = Slots::open(file.try_clone().unwrap()).unwrap();
        for value in [b"1st", b"2nd", b"3rd"] {
            written.write(value).unwrap();
            for bad in 0..16 {
                let remains = Remains::read(|bytes, at| match bad >> (at as usize / SLOT_BYTES) & 1 {
                    0 => file.read_exact_at(bytes, at),
                    _ => Err(rustix::io::Errno::IO.into()),
                });
                let has_lost_a_half = bad & 3 == 3 || bad >> 2 == 3;
                let expected = if has_lost_a_half {
                    Remains::OnlyPauses(vec![])
                } else {
                    Remains::Newest(value.to_vec())
                };
                assert_eq!(remains, expected);
            }
        }
    }

    #[test]
    fn a_file_that_is_damaged_throughout_holds_no_value() {
        assert_eq!(value_after_damage_to(&[0, 1, 2, 3]), b"");
    }
}
