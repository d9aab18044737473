//! One test for each generated case.

use libtest_mimic::{Arguments, Failed, Trial};
use stagedex_recall_gate::{Case, SampleOptions, check_recall, list_generated_cases, measure_case};

fn check_case(case: &Case) -> Result<(), Failed> {
    let measurements =
        measure_case(case, SampleOptions::DEFAULT).map_err(|it| format!("{it:#}"))?;
    match (check_recall(&measurements), case.is_expected_failure()) {
        (result, false) => Ok(result?),
        (Ok(()), true) => Err("the case passes; remove it from EXPECTED_FAILURES".into()),
        (Err(_), true) => Ok(()),
    }
}

fn main() {
    let create_trial = |case: Case| Trial::test(case.name.clone(), move || check_case(&case));
    let trials = list_generated_cases().into_iter().map(create_trial);
    libtest_mimic::run(&Arguments::from_args(), trials.collect()).exit();
}
