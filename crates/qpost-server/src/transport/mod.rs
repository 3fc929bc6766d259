//! The topics of the mesh, and the limits on peers' frames and requests.

mod limits;
mod quota;
mod topic;
mod utilization;

pub use self::limits::derive_limits;
pub use self::quota::RoundQuota;
pub use self::topic::Topic;
pub use self::utilization::TrafficSample;
