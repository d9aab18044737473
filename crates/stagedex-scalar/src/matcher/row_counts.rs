//! Estimates of the matches of a predicate, and of the work to list them.

/// Numbers of rows, deleted rows included.
#[derive(Clone, Copy, Default)]
pub(super) struct RowCounts {
    /// Estimates of the matches if no undecided row matches, and if all do. They assume that tests
    /// are independent.
    pub min_match_count: f64,
    pub max_match_count: f64,
    /// The candidates that indexes list, and those that are in whole fragments.
    pub listed_count: u64,
    pub scanned_count: u64,
}

impl RowCounts {
    pub fn for_fragments(min_match_count: u64, max_match_count: u64) -> Self {
        Self {
            min_match_count: min_match_count as f64,
            max_match_count: max_match_count as f64,
            listed_count: 0,
            scanned_count: max_match_count,
        }
    }

    pub fn for_listed_rows(row_count: u64) -> Self {
        Self {
            listed_count: row_count,
            scanned_count: 0,
            ..Self::for_fragments(row_count, row_count)
        }
    }

    pub fn for_excluded_rows(excluded_count: u64, row_count: u64) -> Self {
        let match_count = row_count - excluded_count;
        Self {
            scanned_count: row_count,
            ..Self::for_fragments(match_count, match_count)
        }
    }

    /// The first of `operands` lists the candidates.
    pub fn intersect_operands(operands: &[Self], row_count: u64) -> Self {
        let first = operands.first().copied();
        let mut counts = first.unwrap_or(Self::for_fragments(row_count, row_count));
        for other in operands.iter().skip(1) {
            counts.min_match_count *= get_fraction(other.min_match_count, row_count);
            counts.max_match_count *= get_fraction(other.max_match_count, row_count);
        }
        counts
    }

    pub fn unite_operands(operands: &[Self], row_count: u64) -> Self {
        let unite = |left: f64, right: f64| left + right * (1.0 - get_fraction(left, row_count));
        let mut counts = Self::default();
        for other in operands {
            counts.min_match_count = unite(counts.min_match_count, other.min_match_count);
            counts.max_match_count = unite(counts.max_match_count, other.max_match_count);
            counts.listed_count += other.listed_count;
            counts.scanned_count = row_count.min(counts.scanned_count + other.scanned_count);
        }
        counts
    }

    /// Returns the fraction of the possible matches that must be read.
    pub fn get_undecided_fraction(&self) -> f64 {
        (self.max_match_count - self.min_match_count) / self.max_match_count.max(f64::MIN_POSITIVE)
    }

    pub fn count_candidates(&self) -> u64 {
        self.listed_count + self.scanned_count
    }
}

fn get_fraction(count: f64, row_count: u64) -> f64 {
    (count / row_count.max(1) as f64).min(1.0)
}
