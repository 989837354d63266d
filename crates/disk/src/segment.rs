//! A file of sorted rows that is written once and never changed.
//!
//! It holds a [`Tree`] for each table, and ends with a page that points to their roots. The manifest points to that *directory*.
//! So every read is checked all the way from the manifest, and a start need check nothing.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use store::StoreError;

use super::file::{PageFile, PageWriter, file_name};
use super::folder::{Failure, Folder, disk};
use super::page::{Cache, Layout, Page, Pointer};
use super::tree::{Builder, Tree};
use super::walk::{Span, Walk};

/// The rows of some tables, in the order of their names and then of their keys.
pub(super) type Tables<'a> = Box<dyn Iterator<Item = (&'a str, Walk<'a>)> + 'a>;

/// What the manifest says of a segment.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Listing {
    /// It is random, so no name is used twice.
    pub(super) id: u64,
    directory: Pointer,
}

impl Listing {
    pub(super) fn file_name(self) -> String {
        file_name(self.id)
    }

    pub(super) fn bytes(self) -> u64 {
        self.directory.offset + u64::from(self.directory.length)
    }
}

pub(super) struct Segment {
    pub(super) listing: Listing,
    pub(super) file: Arc<PageFile>,
    pub(super) trees: Vec<(Arc<str>, Arc<Tree>)>,
}

impl Segment {
    pub(super) fn open(
        folder: &Folder,
        listing: Listing,
        cache: &Arc<Cache>,
    ) -> Result<Arc<Self>, StoreError> {
        let file = Arc::new(PageFile::open(folder, listing.id, cache)?);
        let directory = file.read(listing.directory)?;
        let tree = |index| {
            let (name, root) = directory.entry(index);
            let tree = Tree { file: file.clone(), root: borsh::from_slice(root?).ok()? };
            Some((str::from_utf8(name).ok()?.into(), Arc::new(tree)))
        };
        let trees = (0..directory.len()).map(tree).collect::<Option<_>>().ok_or_else(|| file.unreadable())?;
        Ok(Arc::new(Self { listing, file, trees }))
    }

    /// The rows and removals of every table.
    pub(super) fn rows(&self) -> Walk<'_> {
        Box::new(self.trees.iter().filter_map(|(_, tree)| tree.walk(Span::ALL)).flatten())
    }
}

/// Writes a new file and syncs it. It leaves no file if there are no rows, or if it or the store fails.
pub(super) fn write(
    folder: &Folder,
    tables: Tables<'_>,
    failure: &Failure,
) -> Result<Option<Listing>, StoreError> {
    let id = rand::random();
    let directory = fill(&mut PageWriter::create(folder, id).map_err(disk)?, tables, failure);
    if !matches!(directory, Ok(Some(_))) {
        // The next start removes it otherwise.
        _ = folder.remove(&file_name(id));
    }
    Ok(directory?.map(|directory| Listing { id, directory }))
}

fn fill(file: &mut PageWriter, tables: Tables<'_>, failure: &Failure) -> Result<Option<Pointer>, StoreError> {
    let mut directory = Page::default();
    for (name, rows) in tables {
        let mut tree = Builder::default();
        for row in rows {
            failure.check()?;
            tree.add(file, row?.entry()).map_err(disk)?;
        }
        if let Some(root) = tree.finish(file).map_err(disk)? {
            directory.push((name.as_bytes(), Some(&borsh::to_vec(&root).map_err(disk)?)));
        }
    }
    if directory.len() == 0 {
        return Ok(None);
    }
    let pointer = directory.encode(Layout::Rows).and_then(|stored| file.append(&stored)).map_err(disk)?;
    file.sync().map(|()| Some(pointer)).map_err(disk)
}
