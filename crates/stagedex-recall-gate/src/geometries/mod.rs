//! The generated data sets. A label such as A43 is that of a file in `journal/bugs`.

mod appends;
mod distributions;
mod duplicates;
mod features;
mod minorities;
mod mixed_sources;
mod model_outputs;
mod norms;
mod ordinary;
mod uneven_rounds;
mod unusual_queries;

use crate::case::Case;

pub fn list_generated_cases() -> Vec<Case> {
    let groups = [
        ordinary::list_cases(),
        minorities::list_cases(),
        unusual_queries::list_cases(),
        appends::list_cases(),
        norms::list_cases(),
        duplicates::list_cases(),
        model_outputs::list_cases(),
        features::list_cases(),
        uneven_rounds::list_cases(),
        mixed_sources::list_cases(),
    ];
    groups.concat()
}
