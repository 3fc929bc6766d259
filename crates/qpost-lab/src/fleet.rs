//! The link of each server.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

/// The rates of one server's link in Mbit/s. `None` is unlimited.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ServerLink {
    pub uplink: Option<NonZeroU32>,
    pub downlink: Option<NonZeroU32>,
}

impl ServerLink {
    /// Returns a link with `mbit_per_second` in each direction.
    pub fn from_rate(mbit_per_second: Option<NonZeroU32>) -> Self {
        Self { uplink: mbit_per_second, downlink: mbit_per_second }
    }
}
