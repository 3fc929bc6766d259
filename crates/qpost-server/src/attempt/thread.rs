//! Keeps a pipeline's arithmetic off the thread that serves the sockets.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Wake, Waker};
use std::thread::ThreadId;

use futures::task::AtomicWaker;
use qpost_runtime::Environment;
use tokio::sync::{Notify, oneshot};

use crate::ServerError;

/// The waker of a pipeline. Wakeups from the thread of the sockets pass through a task there, which runs after those of
/// all readable sockets. The pipeline's thread thus wakes once for a batch of frames.
struct BatchingWaker {
    socket_thread: ThreadId,
    has_deferred_wakeup: Notify,
    pipeline: AtomicWaker,
}

impl Wake for BatchingWaker {
    fn wake(self: Arc<Self>) {
        if std::thread::current().id() == self.socket_thread {
            self.has_deferred_wakeup.notify_one();
        } else {
            self.pipeline.wake();
        }
    }
}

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
    let batching = Arc::new(BatchingWaker {
        socket_thread: std::thread::current().id(),
        has_deferred_wakeup: Notify::new(),
        pipeline: AtomicWaker::new(),
    });
    let (mut pipeline, shared, waker) = (Box::pin(pipeline), batching.clone(), Waker::from(batching.clone()));
    let pipeline = poll_fn(move |context| {
        shared.pipeline.register(context.waker());
        pipeline.as_mut().poll(&mut Context::from_waker(&waker))
    });
    let (_cancellation_guard, cancellation) = oneshot::channel::<()>();
    let run_pipeline = async {
        tokio::select! {
            biased;
            _ = cancellation => Err(std::io::Error::from(std::io::ErrorKind::Interrupted).into()),
            result = pipeline => result,
        }
    };
    let run_thread = || tokio::runtime::Builder::new_current_thread().enable_time().build()?.block_on(run_pipeline);
    let forward_wakeups = async {
        loop {
            batching.has_deferred_wakeup.notified().await;
            batching.pipeline.wake();
        }
    };
    tokio::select! {
        biased;
        result = environment.run_blocking(run_thread) => result,
        never = forward_wakeups => never,
    }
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

    #[tokio::test]
    async fn pipeline_is_woken_from_the_calling_thread_and_by_its_own_timers() {
        let ((request_sender, request), (response_sender, response)) = (oneshot::channel(), oneshot::channel());
        let pipeline = async move {
            tokio::time::sleep(std::time::Duration::from_millis(1)).await;
            let send_request = async { request_sender.send(()).unwrap() };
            Ok(tokio::join!(biased; response, send_request).0)
        };
        let environment = Environment::from_disk(Arc::new(MemoryDisk::default()));
        tokio::spawn(async { request.await.map(|()| response_sender.send(7)) });
        assert_eq!(run_on_thread(&environment, pipeline).await.unwrap(), Ok(7));
    }
}
