//! One large store for all the test nodes of a machine.

use std::path::Path;
use std::{fs, io};

use primitives::GenesisHash;
use store::StoreError;

use super::directory::STORE;
use super::file::EXTENSION;
use super::live::DiskStore;

/// Gives the data directory `to` a copy of the store in `from` that takes almost no room. Segments and chunks never change, so links will do.
pub fn share(from: &Path, to: &Path) -> io::Result<()> {
    let (from, to) = (from.join(STORE), to.join(STORE));
    fs::create_dir_all(&to)?;
    for file in fs::read_dir(&from)? {
        let name = file?.file_name();
        if [EXTENSION, super::shelf::EXTENSION].iter().any(|it| name.to_string_lossy().ends_with(it))
            || super::runs::is_final(&from.join(&name))?
        {
            fs::hard_link(from.join(&name), to.join(&name))?;
        } else {
            fs::copy(from.join(&name), to.join(&name))?;
        }
    }
    Ok(())
}

/// Gives a store that has no chain yet to another network, and closes it.
pub fn reassign(store: DiskStore, genesis: GenesisHash) -> Result<(), StoreError> {
    super::schema::raise(&store, genesis, None)
}
