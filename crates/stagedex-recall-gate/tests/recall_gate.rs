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

/// A100: under the random filter of 1%, only about as many rows as the hits pass the scan.
fn check_few_near_rows() -> Result<(), Failed> {
    let options = SampleOptions {
        query_count: 1500,
        ..SampleOptions::DEFAULT
    };
    let measurements = measure_case(&draw_case(3018), options).map_err(|it| format!("{it:#}"))?;
    Ok(check_recall(&measurements)?)
}

/// A search reads 247 kB without the rule for wide lists, and 402 kB if that compares a centroid for each list.
fn check_wide_list_bytes() -> Result<(), Failed> {
    const MAX_READ_BYTES: f64 = 350e3;
    let mut cases = list_generated_cases().into_iter();
    let case = cases
        .find(|it| it.name == "append_six_longer_64_dot")
        .ok_or("the case is missing")?;
    let measurements =
        measure_case(&case, SampleOptions::DEFAULT).map_err(|it| format!("{it:#}"))?;
    match measurements[0].compute_read_bytes() {
        ..=MAX_READ_BYTES => Ok(()),
        read_bytes => {
            Err(format!("a search reads {read_bytes:.0} bytes, above {MAX_READ_BYTES}").into())
        }
    }
}

fn main() {
    let create_trial = |case: Case| Trial::test(case.name.clone(), move || check_case(&case));
    let cases = list_generated_cases()
        .into_iter()
        .chain(SEEDS.map(draw_case));
    let trials = cases.map(create_trial).chain([
        Trial::test("seed_3018", check_few_near_rows),
        Trial::test("wide_lists_read_few_bytes", check_wide_list_bytes),
    ]);
    libtest_mimic::run(&Arguments::from_args(), trials.collect()).exit();
}
