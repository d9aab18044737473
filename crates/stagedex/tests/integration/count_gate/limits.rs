//! Compares counts with `limits.txt`, or rewrites that file.

use std::collections::BTreeMap;
use std::path::Path;

const HEADER: &str = "\
# The minimum recall and the maximum mean work of each DIMENSION/STATE/OPERATION.
# `make update-count-limits` writes this file. Justify each limit that it loosens.
";
/// A limit exceeds its count by this factor, because kernels round differently on other processors.
const LIMIT_FACTOR: f64 = 1.2;
/// A limit that is this many times what it would be now could hide a regression.
const MAX_OUTDATED_FACTOR: f64 = 1.5;

/// The values of each operation, after its name.
pub type Counts = Vec<(String, Vec<(Counter, f64)>)>;

#[derive(Clone, Copy, PartialEq)]
pub struct Counter {
    name: &'static str,
    /// The absolute part of the difference between a count and its limit.
    margin: f64,
}

impl Counter {
    pub const RECALL: Self = Self::new("recall", 0.025);
    pub const READ_KB: Self = Self::new("read_kb", 2.0);
    pub const SCANNED_ROWS: Self = Self::new("scanned", 5.0);
    pub const REFINED_ROWS: Self = Self::new("refined", 2.0);
    pub const TESTED_ROWS: Self = Self::new("tested", 5.0);
    pub const WARM_STORE_READS: Self = Self::new("store_reads", 0.5);
    pub const STORE_READS: Self = Self::new("store_reads", 3.0);
    pub const STORE_WRITES: Self = Self::new("store_writes", 1.0);
    pub const WRITTEN_KB: Self = Self::new("written_kb", 5.0);

    const fn new(name: &'static str, margin: f64) -> Self {
        Self { name, margin }
    }

    fn compute_limit(self, value: f64) -> f64 {
        if self == Self::RECALL {
            ((value - self.margin) * 1e3).floor() / 1e3
        } else {
            ((value * LIMIT_FACTOR + self.margin) * 10.0).ceil() / 10.0
        }
    }

    fn find_violation(self, value: f64, limit: f64) -> Option<&'static str> {
        if self == Self::RECALL {
            (value < limit).then_some("below")
        } else if value > limit {
            Some("above")
        } else {
            (limit > MAX_OUTDATED_FACTOR * self.compute_limit(value) + self.margin)
                .then_some("far below")
        }
    }
}

fn format_limits(counts: &Counts) -> String {
    let mut text = HEADER.to_owned();
    for (operation, values) in counts {
        let format_limit = |&(counter, value): &(Counter, f64)| {
            format!("{}={}", counter.name, counter.compute_limit(value))
        };
        text += &format!(
            "{operation:31} {}\n",
            Vec::from_iter(values.iter().map(format_limit)).join(" ")
        );
    }
    text
}

/// Returns the limits by the names of their operation and counter.
fn parse_limits(text: &str) -> BTreeMap<(&str, &str), f64> {
    let mut limits = BTreeMap::new();
    for line in text.lines().filter(|line| !line.starts_with('#')) {
        let (operation, fields) = line.split_once(' ').unwrap();
        for field in fields.split_whitespace() {
            let (name, limit) = field.split_once('=').unwrap();
            limits.insert((operation, name), limit.parse().unwrap());
        }
    }
    limits
}

pub fn check_limits(counts: &Counts) {
    let workspace_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let path = workspace_directory
        .join(file!())
        .with_file_name("limits.txt");
    let new_text = format_limits(counts);
    println!("{new_text}");
    if std::env::var_os("STAGEDEX_TEST_UPDATE_LIMITS").is_some() {
        std::fs::write(&path, new_text).unwrap();
    }
    let text = std::fs::read_to_string(path).unwrap();
    let (mut limits, mut failures) = (parse_limits(&text), Vec::new());
    for (operation, values) in counts {
        for &(counter @ Counter { name, .. }, value) in values {
            let Some(limit) = limits.remove(&(operation, name)) else {
                failures.push(format!("{operation}: {name} has no limit"));
                continue;
            };
            let violation = counter.find_violation(value, limit);
            failures.extend(
                violation.map(|it| {
                    format!("{operation}: {name} is {value:.3}, {it} its limit of {limit}")
                }),
            );
        }
    }
    failures.extend(
        limits
            .keys()
            .map(|(operation, name)| format!("{operation}: {name} was not measured")),
    );
    assert!(
        failures.is_empty(),
        "{}\nIf this is intended, run `make update-count-limits`.",
        failures.join("\n")
    );
}
