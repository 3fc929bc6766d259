//! Whole rounds on the in-memory network, compared with a plaintext model.

mod byzantine;
mod delivery;
mod failures;
mod location;
mod partitions;
mod preparation;
mod privacy;
mod scale;
mod sizes;
mod validation;
mod world;
