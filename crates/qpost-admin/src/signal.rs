//! Termination signals.

use std::io;

use tokio::signal::unix::{Signal, SignalKind, signal};

/// The handlers of SIGTERM and SIGINT.
pub struct SignalListener {
    terminate: Signal,
    interrupt: Signal,
}

impl SignalListener {
    /// Installs the handlers. Must be called inside a Tokio runtime.
    pub fn install_handlers() -> io::Result<Self> {
        Ok(Self { terminate: signal(SignalKind::terminate())?, interrupt: signal(SignalKind::interrupt())? })
    }

    /// Waits for the next signal. Two different signals never coalesce.
    pub async fn receive_signal(&mut self) {
        tokio::select! {
            biased;
            _ = self.terminate.recv() => {}
            _ = self.interrupt.recv() => {}
        }
    }
}

/// Installs handlers of SIGTERM and SIGINT, and returns a future that completes at the first of them.
/// Must be called inside a Tokio runtime.
pub fn listen_for_shutdown() -> io::Result<impl Future<Output = ()> + Send + 'static> {
    let mut listener = SignalListener::install_handlers()?;
    Ok(async move { listener.receive_signal().await })
}
