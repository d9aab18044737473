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

/// An expected failure (A100): seed 3018 has a recall of about 0.94 under its random filter of 1%.
fn check_known_issue() -> Result<(), Failed> {
    let options = SampleOptions {
        query_count: 1500,
        ..SampleOptions::DEFAULT
    };
    let measurements = measure_case(&draw_case(3018), options).map_err(|it| format!("{it:#}"))?;
    match check_recall(&measurements) {
        Ok(()) => Err("seed 3018 reaches the target recall; move it to SEEDS".into()),
        Err(_) => Ok(()),
    }
}

fn main() {
    let create_trial = |case: Case| Trial::test(case.name.clone(), move || check_case(&case));
    let cases = list_generated_cases()
        .into_iter()
        .chain(SEEDS.map(draw_case));
    let known_issue = Trial::test("known_issue_seed_3018", check_known_issue);
    let trials = cases.map(create_trial).chain([known_issue]);
    libtest_mimic::run(&Arguments::from_args(), trials.collect()).exit();
}
