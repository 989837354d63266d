//! The file under redb, with a checksum on every page.
//!
//! redb checks its own checksums only when we open the file. On an ordinary read it believes
//! whatever is there, so one flipped bit in a pointer can make a saved entry look absent.
//!
//! The file is a row of groups, each a page of checksums followed by the pages that they cover. A crash can part a
//! page from its checksum, but only for a commit that did not finish, and redb never reads those pages.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

const PAGE: usize = 4096;
const SUM: usize = 4;
const GROUP_PAGES: u64 = (PAGE / SUM) as u64;

/// redb overwrites its header in place, so that has its checksum in the same sector, which a disk writes whole.
const SECTOR: usize = 512;
const HEADER: usize = SECTOR - SUM;

#[derive(Debug)]
pub(super) struct CheckedFile {
    file: File,
    /// The length that a power cut would leave.
    #[cfg(test)]
    synced_length: std::sync::atomic::AtomicU64,
}

/// Consecutive pages of one group.
struct Run {
    /// Their place in the caller's buffer.
    bytes: Range<usize>,
    first_page: u64,
    pages_at: u64,
    sums_at: u64,
}

impl Run {
    fn read(&self, file: &File, out: &mut [u8]) -> io::Result<()> {
        let pages = &mut out[self.bytes.clone()];
        let mut stored = vec![0; pages.len() / PAGE * SUM];
        file.read_exact_at(pages, self.pages_at)?;
        file.read_exact_at(&mut stored, self.sums_at)?;
        if stored == checksums(self.first_page, pages) { Ok(()) } else { Err(damaged(self.first_page)) }
    }
}

impl CheckedFile {
    pub(super) fn open(path: &Path) -> io::Result<Self> {
        Ok(Self {
            file: File::options().read(true).write(true).create(true).truncate(false).open(path)?,
            #[cfg(test)]
            synced_length: 0.into(),
        })
    }

    /// The header's sector, which is all zeros until it is first written.
    fn header(&self) -> io::Result<[u8; SECTOR]> {
        let mut sector = [0; SECTOR];
        self.file.read_exact_at(&mut sector, PAGE as u64)?;
        let (header, sum) = sector.split_at(HEADER);
        if sector == [0; SECTOR] || sum == checksum(0, header) { Ok(sector) } else { Err(damaged(0)) }
    }
}

impl redb::StorageBackend for CheckedFile {
    fn len(&self) -> io::Result<u64> {
        let pages = self.file.metadata()?.len().div_ceil(PAGE as u64);
        // A truncated file must not be mistaken for a new one.
        if pages == 1 { Err(damaged(0)) } else { Ok((pages - pages.div_ceil(GROUP_PAGES + 1)) * PAGE as u64) }
    }

    fn set_len(&self, length: u64) -> io::Result<()> {
        let pages = length.div_ceil(PAGE as u64);
        self.file.set_len((pages + pages.div_ceil(GROUP_PAGES)) * PAGE as u64)?;
        // redb now puts the length in its header. If only that outlasted a power cut, the file would look cut short.
        self.sync_data()
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> io::Result<()> {
        if offset == 0 && out.len() <= HEADER {
            out.copy_from_slice(&self.header()?[..out.len()]);
            return Ok(());
        }
        runs(offset, out.len())?.iter().try_for_each(|run| run.read(&self.file, out))
    }

    fn write(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        if offset == 0 && data.len() <= HEADER {
            let mut sector = [0; SECTOR];
            let (header, sum) = sector.split_at_mut(HEADER);
            header[..data.len()].copy_from_slice(data);
            sum.copy_from_slice(&checksum(0, header));
            return self.file.write_all_at(&sector, PAGE as u64);
        }
        for run in runs(offset, data.len())? {
            let pages = &data[run.bytes];
            self.file.write_all_at(pages, run.pages_at)?;
            self.file.write_all_at(&checksums(run.first_page, pages), run.sums_at)?;
        }
        Ok(())
    }

    fn sync_data(&self) -> io::Result<()> {
        #[cfg(test)]
        self.synced_length.store(self.len()?, std::sync::atomic::Ordering::Relaxed);
        crate::sync::data(&self.file)
    }
}

/// Splits whole pages of redb's into runs that each lie together in the file.
fn runs(offset: u64, length: usize) -> io::Result<Vec<Run>> {
    if !offset.is_multiple_of(PAGE as u64) || !length.is_multiple_of(PAGE) {
        return Err(io::ErrorKind::Unsupported.into());
    }
    let (mut runs, mut done) = (Vec::new(), 0);
    while done < length {
        let first_page = (offset + done as u64) / PAGE as u64;
        let (group, place) = (first_page / GROUP_PAGES, first_page % GROUP_PAGES);
        let group_at = group * (GROUP_PAGES + 1) * PAGE as u64;
        let end = length.min(done + (GROUP_PAGES - place) as usize * PAGE);
        let (pages_at, sums_at) = (group_at + (place + 1) * PAGE as u64, group_at + place * SUM as u64);
        runs.push(Run { bytes: done..end, first_page, pages_at, sums_at });
        done = end;
    }
    Ok(runs)
}

fn checksums(first_page: u64, pages: &[u8]) -> Vec<u8> {
    (first_page..).zip(pages.chunks(PAGE)).flat_map(|(number, page)| checksum(number, page)).collect()
}

/// It covers the page's number, so a sound page in the wrong place fails too.
fn checksum(number: u64, page: &[u8]) -> [u8; SUM] {
    let mut crc = crc32fast::Hasher::new();
    crc.update(&number.to_le_bytes());
    crc.update(page);
    crc.finalize().to_le_bytes()
}

fn damaged(page: u64) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("a checksum fails at page {page}"))
}

#[cfg(test)]
mod tests {
    use redb::StorageBackend;

    use super::*;

    /// redb writes a header that names the new length with no sync in between, and refuses a file that is shorter than its header says.
    #[test]
    fn a_new_length_of_the_tree_is_durable_before_anything_else_is_written() {
        let directory = tempfile::tempdir().unwrap();
        let file = CheckedFile::open(&directory.path().join("tree.redb")).unwrap();

        file.set_len(1 << 20).unwrap();

        assert_eq!(file.synced_length.load(std::sync::atomic::Ordering::Relaxed), 1 << 20);
    }
}
