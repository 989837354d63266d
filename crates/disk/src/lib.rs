//! The store on a real disk: sorted segments that never change, and the newest writes in memory and in a log.
//!
//! `live.rs` takes the writes, keeps them in `writes.rs` and appends them to `log.rs`. In the background, `archive.rs` turns them into segments and merges those.
//! `rows.rs` reads through all the layers, `runs/` keeps the list that is too long for a table, and `scrub.rs` looks for damage. `directory.rs` opens a node's store, and has `released/` convert one of release 0.1.0.

mod archive;
mod directory;
mod file;
mod folder;
mod layers;
mod live;
mod log;
mod page;
mod released;
mod rows;
mod runs;
mod schema;
mod scrub;
mod segment;
#[cfg(feature = "faults")]
mod shared;
mod shelf;
mod sifting;
pub mod sync;
mod timeouts;
mod tree;
mod version;
mod walk;
mod writes;

pub use directory::{DataDir, DataDirError};
pub use folder::is_damage;
pub use live::DiskStore;
pub use released::{ReleasedStore, is_in_database};
#[cfg(feature = "faults")]
pub use shared::{reassign, share};
pub use version::FILES_VERSION;

#[cfg(test)]
mod tests;
