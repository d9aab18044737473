//! One test for each fixed case, and for a few seeds of the generator.

use libtest_mimic::{Arguments, Failed, Trial};
use stagedex_recall_gate::{
    Case, SampleOptions, check_recall, draw_case, list_generated_cases, measure_case,
};

/// Quick cases, most of them with a low recall. The search of 0.5.0 fails seed 17.
const SEEDS: [u64; 5] = [8, 17, 3, 43, 74];

fn check_case(case: &Case) -> Result<(), Failed> {
    let measurements =
        measure_case(case, SampleOptions::DEFAULT).map_err(|it| format!("{it:#}"))?;
    Ok(check_recall(&measurements)?)
}

fn main() {
    let create_trial = |case: Case| Trial::test(case.name.clone(), move || check_case(&case));
    let cases = list_generated_cases()
        .into_iter()
        .chain(SEEDS.map(draw_case));
    let trials = cases.map(create_trial);
    libtest_mimic::run(&Arguments::from_args(), trials.collect()).exit();
}
