//! Termination signals.

use std::io;

use tokio::signal::unix::{SignalKind, signal};

/// Installs handlers of SIGTERM and SIGINT, and returns a future that completes at the first of them.
/// Must be called inside a Tokio runtime.
pub fn listen_for_shutdown() -> io::Result<impl Future<Output = ()> + Send + 'static> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    Ok(async move {
        tokio::select! {
            biased;
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}
