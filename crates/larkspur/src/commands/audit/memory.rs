//! The folder in which an audit keeps what it has checked, so that the next one reads only what is new.
//!
//! All of it follows from the two chains. So whatever is wrong with it, the audit empties it and starts from genesis. Whoever can write
//! there can hide a fault, so the audit uses no folder that another user can change.

use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{env, fs};

use anyhow::Context;
use disk::{DataDir, DataDirError, DiskStore};
use primitives::GenesisHash;
use store::{SharedStore, Store, StoreError};
use tempfile::TempDir;

#[derive(Debug, thiserror::Error)]
#[error("another user can change {}, and may have hidden a fault there; name a new, private folder with --memory", .0.display())]
struct Exposed(PathBuf);

/// The folder is locked while this lives.
pub(super) struct Memory {
    store: Arc<DiskStore>,
    path: PathBuf,
    lock: DataDir,
    temporary: Option<TempDir>,
}

impl Memory {
    /// Opens this network's folder under `parent`. Without one it uses the user's cache, or else a folder that lasts for this audit.
    pub(super) fn open(parent: Option<&Path>, genesis: GenesisHash) -> anyhow::Result<Self> {
        let under = |parent: &Path| {
            let path = parent.join(format!("audit-{genesis}"));
            Self::in_folder(path.clone()).with_context(|| format!("opening {}", path.display()))
        };
        let cache = env::var_os("XDG_CACHE_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
        let cache = cache.or_else(|| Some(env::home_dir()?.join(".cache"))).map(|it| it.join("larkspur"));
        let lasting = parent.or(cache.as_deref()).context("this user has no home");
        lasting.and_then(under).or_else(|error| {
            if parent.is_some() && !error.is::<Exposed>() {
                return Err(error);
            }
            eprintln!("warning: {error:#}. This audit starts from genesis, and keeps nothing for the next.");
            let private = fs::Permissions::from_mode(0o700);
            let temporary = tempfile::Builder::new().permissions(private).tempdir();
            let temporary = temporary.context("making a temporary folder")?;
            under(temporary.path()).map(|memory| Self { temporary: Some(temporary), ..memory })
        })
    }

    fn in_folder(path: PathBuf) -> anyhow::Result<Self> {
        private_folder(&path)?;
        private_folder(&store_in(&path))?;
        let lock = DataDir::lock(&path).map_err(|error| match error {
            DataDirError::InUse => anyhow::anyhow!("another audit is using it"),
            other => other.into(),
        })?;
        let kept = DiskStore::open(&store_in(&path)).ok().filter(|it| audit::has_adopted(it));
        let store = kept.map_or_else(|| empty_store(&path), Ok)?.into();
        Ok(Self { store, path, lock, temporary: None })
    }

    pub(super) fn store(&self) -> SharedStore {
        self.store.clone()
    }

    /// Forgets all that earlier audits have checked. Nothing else may still hold the store.
    pub(super) fn emptied(self) -> anyhow::Result<Self> {
        let Self { store, path, lock, temporary } = self;
        drop(store);
        let store = empty_store(&path).with_context(|| format!("emptying {}", path.display()))?.into();
        Ok(Self { store, path, lock, temporary })
    }

    /// Saves what has been checked. If this fails, a read may have failed too and looked like a missing row, so no verdict may be given.
    pub(super) fn close(self) -> anyhow::Result<()> {
        let Err(error) = self.store.sync() else { return Ok(()) };
        let place = self.path.display().to_string();
        if matches!(error, StoreError::Disk(_)) {
            anyhow::bail!("{place}: {error}. Make room there, or name another folder with --memory.");
        }
        self.emptied()?;
        anyhow::bail!("{place}: {error}. It has been emptied, so run the audit again.")
    }
}

/// Makes the folder if need be, and fails if another user can change or replace it.
fn private_folder(path: &Path) -> anyhow::Result<()> {
    fs::DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    node::check_trusted(path).map_err(|error| match error {
        node::Error::Untrusted(part) => Exposed(part).into(),
        other => other.into(),
    })
}

fn store_in(folder: &Path) -> PathBuf {
    folder.join("store")
}

fn empty_store(folder: &Path) -> anyhow::Result<DiskStore> {
    let path = store_in(folder);
    if path.try_exists()? {
        fs::remove_dir_all(&path)?;
    }
    private_folder(&path)?;
    let store = DiskStore::open(&path)?;
    audit::adopt(&store);
    Ok(store)
}
