//! The pings of one connection, and whether its peer has answered.
//!
//! A *ping* is a record that has a priority byte and no frame. Its receiver answers with a keep-alive.

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::frame::Priority;

const PING: [u8; 1] = [Priority::Normal as u8];

#[derive(Default)]
struct LivenessState {
    /// Whether neither a record nor a pull has arrived since the latest ping.
    awaits_answer: bool,
    is_unresponsive: bool,
    needs_ping: bool,
    needs_answer: bool,
}

#[derive(Default)]
pub(crate) struct Liveness {
    state: Mutex<LivenessState>,
    has_work: Notify,
    has_recovered: Notify,
}

impl Liveness {
    /// Makes the next arrival count as an answer, without sending a ping.
    pub(crate) fn await_arrival(&self) {
        self.state.lock().awaits_answer = true;
    }

    pub(crate) fn request_ping(&self) {
        let state = &mut *self.state.lock();
        (state.awaits_answer, state.needs_ping) = (true, true);
        self.has_work.notify_one();
    }

    /// Records the arrival of a record with `plaintext`, which is empty for a pull.
    pub(crate) fn record_arrival(&self, plaintext: &[u8]) {
        let state = &mut *self.state.lock();
        state.awaits_answer = false;
        if std::mem::take(&mut state.is_unresponsive) {
            self.has_recovered.notify_waiters();
        }
        if plaintext == PING {
            state.needs_answer = true;
            self.has_work.notify_one();
        }
    }

    pub(crate) fn awaits_answer(&self) -> bool {
        self.state.lock().awaits_answer
    }

    /// Makes the peer unresponsive until the next arrival, unless it has answered the latest ping.
    pub(crate) fn expire_ping(&self) {
        let state = &mut *self.state.lock();
        state.is_unresponsive = state.awaits_answer;
    }

    pub(crate) fn is_unresponsive(&self) -> bool {
        self.state.lock().is_unresponsive
    }

    pub(crate) async fn wait_until_responsive(&self) {
        if self.is_unresponsive() {
            let has_recovered = self.has_recovered.notified();
            if self.is_unresponsive() {
                has_recovered.await;
            }
        }
    }

    /// Returns the plaintext of the next ping or answer. A ping also serves as an answer.
    pub(crate) async fn wait_for_plaintext(&self) -> Vec<u8> {
        loop {
            let needs = {
                let state = &mut *self.state.lock();
                (std::mem::take(&mut state.needs_ping), std::mem::take(&mut state.needs_answer))
            };
            match needs {
                (true, _) => return PING.to_vec(),
                (false, true) => return Vec::new(),
                (false, false) => self.has_work.notified().await,
            }
        }
    }
}
