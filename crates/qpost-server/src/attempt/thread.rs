//! Keeps a pipeline's arithmetic off the thread that serves the sockets.

use qpost_runtime::Environment;
use tokio::sync::oneshot;

use crate::ServerError;

/// Runs `pipeline` on its own thread, or inline if the clock is virtual. Dropping the result cancels it at its next wait.
///
/// The server thus keeps sending queued dealings, voting and relaying while it computes.
pub async fn run_on_thread<T: Send + 'static>(
    environment: &Environment,
    pipeline: impl Future<Output = Result<T, ServerError>> + Send + 'static,
) -> Result<T, ServerError> {
    if environment.clock.is_virtual() {
        return pipeline.await;
    }
    let (pipeline, (_cancellation_guard, cancellation)) = (Box::pin(pipeline), oneshot::channel::<()>());
    let run_pipeline = async {
        tokio::select! {
            biased;
            _ = cancellation => Err(std::io::Error::from(std::io::ErrorKind::Interrupted).into()),
            result = pipeline => result,
        }
    };
    environment
        .run_blocking(|| tokio::runtime::Builder::new_current_thread().enable_time().build()?.block_on(run_pipeline))
        .await
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, mpsc};

    use qpost_runtime::MemoryDisk;

    use super::*;

    #[tokio::test]
    async fn blocked_pipeline_does_not_block_the_caller_and_ends_with_it() {
        let ((started_sender, started), (release_sender, release)) = (oneshot::channel(), mpsc::channel());
        let (drop_guard, dropped) = oneshot::channel::<()>();
        let pipeline = async move {
            let _drop_guard = drop_guard;
            started_sender.send(()).unwrap();
            release.recv().unwrap();
            std::future::pending::<Result<(), _>>().await
        };
        let task = tokio::spawn(async {
            run_on_thread(&Environment::from_disk(Arc::new(MemoryDisk::default())), pipeline).await
        });
        started.await.unwrap();
        release_sender.send(()).unwrap();
        task.abort();
        assert!(dropped.await.is_err());
    }
}
