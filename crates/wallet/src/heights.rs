//! The heights for `Larkspur-Seen` that the wallet carries from one command to the next, and dropping those that a node has made up.
//!
//! A node that is behind them may only be lagging. But a block that really was sealed is older than the file that names it, and so
//! is every block below it. A lower sealed block that is younger than the file therefore shows the file to be wrong.

use std::fs::File;
use std::io::ErrorKind::{PermissionDenied, ReadOnlyFilesystem, StorageFull};
use std::io::{self, Read, Seek};
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::Context;
use api::{Seen, SyncState};
use chain::BURIED_DEPTH;
use primitives::Height;

use super::{Wallet, files};

impl Wallet {
    /// From here on, no answer is older than one that an earlier command has had.
    pub(super) async fn recall_seen(&self) -> anyhow::Result<()> {
        if !files::exists(&self.key_file)? {
            return Ok(());
        }
        let (outbox, status) = (self.outbox().await?, self.first_status().await?);
        let recall = async {
            let file = outbox.seen_file()?;
            self.drop_if_overstated(&file, status).await?;
            self.node.keep_seen_in(&file)
        };
        match recall.await {
            // A key on a medium that cannot be written can still look its account up.
            Err(error) if matches!(error.kind(), PermissionDenied | ReadOnlyFilesystem | StorageFull) => {
                eprintln!(
                    "warning: this answer may be older than an earlier one, since the outbox cannot be written: {error}"
                );
                Ok(())
            }
            kept => kept.with_context(|| format!("reading the outbox of {}", self.key_file.display())),
        }
    }

    async fn drop_if_overstated(&self, path: &Path, status: &api::Status) -> io::Result<()> {
        let Some(mut file) = files::if_there(File::options().read(true).write(true).open(path))? else {
            return Ok(());
        };
        // A gateway may drop the header that carries the heights, so they are read from the status too.
        let stated = Seen { sealed: status.sealed.height, basalt: status.basalt_height.unwrap_or_default() };
        let ((kept, raised), shown) = (read(&mut file)?, self.node.seen().and(stated));
        // Basalt's heights have no times here. A node that follows the seals can lack its blocks that are not buried.
        let is_ahead = kept.sealed > shown.sealed || kept.basalt > shown.basalt.plus(BURIED_DEPTH);
        if !is_ahead || status.sync_state != SyncState::Ready {
            return Ok(());
        }
        // Each age is read from one clock, so the two need not agree. The file's is read first, and so is never too great.
        let age = raised.elapsed().unwrap_or_default();
        if self.age_of(status.sealed.height).await.is_none_or(|it| it >= age) {
            eprintln!(
                "warning: this node is behind the heights in {}. If another node has overstated them, they lapse once a younger block is saved.",
                path.display()
            );
            return Ok(());
        }
        file.lock()?;
        if read(&mut file)? == (kept, raised) {
            eprintln!(
                "warning: a node that this wallet used earlier gave it false heights, {kept}. Do not rely on its answers."
            );
            file.set_len(0)?;
        }
        Ok(())
    }

    /// How long ago a block was made, unless the node cannot say.
    async fn age_of(&self, height: Height) -> Option<Duration> {
        let status = self.node.status().await.ok()?;
        let block = self.node.block(height).await.ok()??;
        status.now_ms.0.checked_sub(block.time_ms.0).map(Duration::from_millis)
    }
}

/// The heights, and when they were last raised.
fn read(file: &mut File) -> io::Result<(Seen, SystemTime)> {
    let mut text = String::new();
    file.rewind()?;
    file.read_to_string(&mut text)?;
    Ok((text.trim().parse().unwrap_or_default(), file.metadata()?.modified()?))
}
