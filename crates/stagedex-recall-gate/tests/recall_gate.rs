//! One test for each generated case.

use libtest_mimic::{Arguments, Failed, Trial};
use stagedex_recall_gate::{Case, SampleOptions, check_recall, list_generated_cases, measure_case};

fn check_case(case: &Case) -> Result<(), Failed> {
    let measurements =
        measure_case(case, SampleOptions::DEFAULT).map_err(|it| format!("{it:#}"))?;
    Ok(check_recall(&measurements)?)
}

fn main() {
    let create_trial = |case: Case| Trial::test(case.name.clone(), move || check_case(&case));
    let trials = list_generated_cases().into_iter().map(create_trial);
    libtest_mimic::run(&Arguments::from_args(), trials.collect()).exit();
}
