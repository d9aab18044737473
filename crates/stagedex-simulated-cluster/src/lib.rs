//! The production coordinator and worker loop under simulation, with a fake index type.

mod cluster;
mod fake_index;
mod fake_match;
mod fake_rows;
mod fake_tier;
mod operations;
mod transport;

pub use cluster::{CoordinatorNode, SimulatedCluster};
pub use fake_index::{
    FakePlanner, StartedAttempt, TaskBehavior, TaskScript, create_build_request, create_schema,
    read_segment_rows,
};
pub use fake_rows::{Row, list_live_rows, read_fragment, read_rows};
pub use fake_tier::{FakeTier, TierState};
pub use operations::check_indexes;
