//! Termination signals.

use std::io::{self, IsTerminal};

#[cfg(unix)]
use tokio::signal::unix::{Signal as Terminate, Signal as Interrupt, Signal as Hangup, SignalKind, signal};
#[cfg(windows)]
use tokio::signal::windows::{self, CtrlBreak as Terminate, CtrlC as Interrupt, CtrlClose as Hangup};

/// The handlers of SIGTERM, SIGINT and SIGHUP. On Windows, those are Ctrl+Break, Ctrl+C and the closing of the console.
///
/// SIGHUP counts only if the process prints to a terminal, which it does not under `nohup` or log rotation. It never counts
/// after another signal, because the end of one session can send it several times, and after SIGTERM.
pub struct SignalListener {
    terminate: Terminate,
    interrupt: Interrupt,
    hangup: Hangup,
    accepts_hangup: bool,
}

impl SignalListener {
    /// Installs the handlers. Must be called inside a Tokio runtime.
    pub fn install_handlers() -> io::Result<Self> {
        #[cfg(unix)]
        let (terminate, interrupt, hangup) =
            (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?, signal(SignalKind::hangup())?);
        #[cfg(windows)]
        let (terminate, interrupt, hangup) = (windows::ctrl_break()?, windows::ctrl_c()?, windows::ctrl_close()?);
        Ok(Self {
            terminate,
            interrupt,
            hangup,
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
