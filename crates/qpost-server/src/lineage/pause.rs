//! Stops the ledger while a restart selects its base, and for good once the server is fenced.

use std::convert::Infallible;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use crate::ServerError;
use crate::context::Context;

pub struct Pause {
    end_time: watch::Sender<Option<Instant>>,
    is_engine_stopped: watch::Sender<bool>,
}

impl Pause {
    /// With a `duration`, the engine starts only after it.
    pub(super) fn new(duration: Option<Duration>) -> Self {
        let end_time = watch::Sender::new(duration.map(|duration| Instant::now() + duration));
        Self { end_time, is_engine_stopped: watch::Sender::default() }
    }

    /// Returns once the engine has stopped. It stays stopped for `duration`.
    pub(super) async fn start_pause(&self, duration: Duration) {
        self.end_time.send_replace(Some(Instant::now() + duration));
        // `self` holds the sender.
        _ = self.is_engine_stopped.subscribe().wait_for(|&is_stopped| is_stopped).await;
    }

    /// Makes a running pause last for `duration`, and returns whether there is one.
    pub(super) fn extend_pause(&self, duration: Duration) -> bool {
        self.end_time
            .send_if_modified(|end_time| end_time.as_mut().map(|time| *time = Instant::now() + duration).is_some())
    }

    async fn wait_for_end(&self) {
        while let Some(time) = { *self.end_time.borrow() } {
            sleep_until(time).await;
            self.end_time.send_modify(|end_time| {
                if end_time.take_if(|end_time| *end_time == time).is_some() {
                    self.is_engine_stopped.send_replace(false);
                }
            });
        }
    }
}

/// Polls `engine` except during a pause or under a fence. It then neither votes nor follows decisions.
pub async fn run_pausable_engine(
    context: &Context,
    pause: &Pause,
    engine: impl Future<Output = Result<Infallible, qpost_consensus::Error>>,
) -> Result<Infallible, ServerError> {
    let (mut engine, mut end_times) = (std::pin::pin!(engine), pause.end_time.subscribe());
    loop {
        tokio::select! {
            biased;
            _ = context.fence.wait_for_higher_certificate(context.lineage) => break,
            _ = end_times.wait_for(Option::is_some) => {}
            Err(error) = &mut engine => return Err(error.into()),
        }
        pause.is_engine_stopped.send_replace(true);
        pause.wait_for_end().await;
    }
    pause.is_engine_stopped.send_replace(true);
    std::future::pending().await
}
