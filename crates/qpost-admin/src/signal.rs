//! Termination signals.

use std::io::{self, IsTerminal};

use tokio::signal::unix::{Signal, SignalKind, signal};

/// The handlers of SIGTERM, SIGINT and SIGHUP.
///
/// SIGHUP counts only if the process prints to a terminal, which it does not under `nohup` or log rotation. It never counts
/// after another signal, because the end of one session can send it several times, and after SIGTERM.
pub struct SignalListener {
    terminate: Signal,
    interrupt: Signal,
    hangup: Signal,
    accepts_hangup: bool,
}

impl SignalListener {
    /// Installs the handlers. Must be called inside a Tokio runtime.
    pub fn install_handlers() -> io::Result<Self> {
        Ok(Self {
            terminate: signal(SignalKind::terminate())?,
            interrupt: signal(SignalKind::interrupt())?,
            hangup: signal(SignalKind::hangup())?,
            accepts_hangup: io::stdout().is_terminal() || io::stderr().is_terminal(),
        })
    }

    /// Waits for the next signal. Two different signals never coalesce.
    pub async fn receive_signal(&mut self) {
        tokio::select! {
            biased;
            _ = self.terminate.recv() => {}
            _ = self.interrupt.recv() => {}
            _ = self.hangup.recv(), if self.accepts_hangup => {}
        }
        self.accepts_hangup = false;
    }
}

/// Installs a [`SignalListener`], and returns a future that completes at its first signal.
/// Must be called inside a Tokio runtime.
pub fn listen_for_shutdown() -> io::Result<impl Future<Output = ()> + Send + 'static> {
    let mut listener = SignalListener::install_handlers()?;
    Ok(async move { listener.receive_signal().await })
}
