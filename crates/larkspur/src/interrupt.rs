//! Ctrl-C, for the commands that have a cluster to stop.

use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::oneshot;

/// What a shell reports for a command that Ctrl-C ended.
const INTERRUPTED: i32 = 130;

/// Ready at the first SIGINT or SIGTERM. A second one ends the program at once, and its cluster with it.
pub(crate) fn listen() -> std::io::Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let (tell, told) = oneshot::channel();
    tokio::spawn(async move {
        tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {} }
        let _ = tell.send(());
        tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {} }
        std::process::exit(INTERRUPTED);
    });
    Ok(async {
        let _ = told.await;
    })
}
