//! The topics of the mesh, and the size limits of their frames.

mod limits;
mod topic;

pub use self::limits::derive_limits;
pub use self::topic::Topic;
