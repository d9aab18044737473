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

/// A100: the central queries of one kind share their hits, so one missed row lowers the recall of all.
fn check_central_queries(name: &str, seed: u64) -> Result<(), Failed> {
    let options = SampleOptions {
        seed,
        ..SampleOptions::DEFAULT
    };
    let measurements = measure_case(&find_case(name)?, options).map_err(|it| format!("{it:#}"))?;
    Ok(check_recall(&measurements)?)
}

/// A100, expected to fail: a shard with under a twentieth of the rows classifies no query as distant.
fn check_known_issue_of_many_shards() -> Result<(), Failed> {
    let options = SampleOptions {
        seed: 2,
        ..SampleOptions::DEFAULT
    };
    let case = find_case("few_built_rows_of_a_source_cosine")?.with_shards(32);
    let measurements = measure_case(&case, options).map_err(|it| format!("{it:#}"))?;
    match check_recall(&measurements) {
        Ok(()) => Err("the known issue A100 did not occur".into()),
        Err(_) => Ok(()),
    }
}

fn find_case(name: &str) -> Result<Case, Failed> {
    let mut cases = list_generated_cases().into_iter();
    Ok(cases
        .find(|it| it.name == name)
        .ok_or(format!("the case {name} is missing"))?)
}

/// A search reads 247 kB without the rule for wide lists, and 402 kB if that compares a centroid for each list.
fn check_wide_list_bytes() -> Result<(), Failed> {
    const MAX_READ_BYTES: f64 = 350e3;
    let case = find_case("append_six_longer_64_dot")?;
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
        Trial::test("central_descriptors", || {
            check_central_queries("features_descriptors_128_filtered_l2", 24)
        }),
        Trial::test("central_proportions", || {
            check_central_queries("features_proportions_100_categories_l2", 13)
        }),
        Trial::test(
            "known_issue_few_built_rows_in_32_shards",
            check_known_issue_of_many_shards,
        ),
        Trial::test("wide_lists_read_few_bytes", check_wide_list_bytes),
    ]);
    libtest_mimic::run(&Arguments::from_args(), trials.collect()).exit();
}
