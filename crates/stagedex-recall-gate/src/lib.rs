//! The recall gate: seeded data sets on which a vector index is likely to miss neighbors.
//!
//! A [`Case`] builds one index at the defaults, and measures the recall and the cost of each kind of
//! query under each filter. `geometries` lists the fixed cases, `generator` draws further ones from seeds,
//! and only `adapter` uses the index's crates. `journal/vector-gate.md` has the origin of each case.

mod adapter;
mod case;
mod dataset;
mod embeddings;
mod generator;
mod geometries;
mod ground_truth;
mod measurement;
mod recall_check;
mod sampler;
mod selection;

pub use case::Case;
pub use embeddings::list_embedding_cases;
pub use generator::draw_case;
pub use geometries::list_generated_cases;
pub use measurement::{Measurement, measure_case};
pub use recall_check::check_recall;
pub use sampler::SampleOptions;
