//! The topics of the mesh, and the limits on peers' frames and requests.

mod limits;
mod quota;
mod topic;
mod utilization;
mod wakeups;

pub use self::limits::{LimitHistory, get_batch_budget, get_max_cell_count, get_max_dealing_bytes};
pub use self::quota::{DropCounter, RoundQuota};
pub use self::topic::Topic;
pub use self::utilization::TrafficSample;
pub use self::wakeups::limit_wakeups;
