//! Which fragments share a key lookup, and who writes it. See `journal/key-lookup.md`.
//!
//! The *sources* of a key are the lookups, and the fragments without one, whose range includes it.
//! Sources with disjoint ranges are *ordered*: however many there are, a key has one, so no merge
//! includes them. The smallest of the others are merged into one lookup until no key has too many.
//! A write does that only up to [`MAX_WRITE_MERGE_COST`], and `auto_index` beyond it.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use stagedex_core::{Fragment, Key, Schema};
use stagedex_index::{MAX_KEY_LOOKUP_ROW_COUNT, find_key_lookup};
use stagedex_storage::CHECKSUM_BLOCK_SIZE;

/// Each costs up to two reads.
const MAX_SOURCE_COUNT: usize = 5;
/// The limit on what a search for one key reads of an ordered fragment without a lookup, and of all others.
const MAX_SCAN_BYTES: u64 = 1_600_000;
/// What a merge leaves of that, so that the next write does not need another.
const MERGED_SCAN_BYTES: u64 = MAX_SCAN_BYTES / 4;
/// A fragment's footer, and the rounding of its key column to checksum blocks.
const SCAN_OVERHEAD_BYTES: u64 = 3 * CHECKSUM_BLOCK_SIZE;
/// A merge includes each lookup that is at most this many times larger, so that sizes grow geometrically.
const SIZE_RATIO: u64 = 4;
/// The requests for a fragment cost as much as a scan of this many keys.
pub(crate) const MIN_FRAGMENT_ROW_COUNT: u64 = 5_000;
/// In keys, besides twice those of the write itself. It is a lookup of 2 MB, or of 50 small fragments.
const MAX_WRITE_MERGE_COST: u64 = 250_000;
/// A build divides more rows between tasks, but each further lookup costs every search two reads.
const BUILD_TASK_ROW_COUNT: u64 = 4_000_000;
const MAX_BUILD_TASK_COUNT: u64 = 2;

/// The fragments of one lookup, in ascending order of id.
type FragmentGroup = Vec<Arc<Fragment>>;

#[derive(Clone, Copy, Default)]
struct MergeSize {
    row_count: u64,
    fragment_count: u64,
}

impl MergeSize {
    fn from_fragments(fragments: &[Arc<Fragment>]) -> Self {
        Self {
            row_count: fragments.iter().map(|it| u64::from(it.row_count)).sum(),
            fragment_count: fragments.len() as u64,
        }
    }

    fn add_size(self, other: Self) -> Self {
        Self {
            row_count: self.row_count + other.row_count,
            fragment_count: self.fragment_count + other.fragment_count,
        }
    }

    fn get_cost(self) -> u64 {
        self.row_count
            .max(self.fragment_count * MIN_FRAGMENT_ROW_COUNT)
    }
}

#[derive(Default)]
struct Source<'a> {
    fragments: Vec<&'a Arc<Fragment>>,
    size: MergeSize,
    key_range: Option<(&'a Key, &'a Key)>,
    /// 0 for a lookup.
    scan_bytes: u64,
}

impl<'a> Source<'a> {
    fn from_fragment(fragment: &'a Arc<Fragment>, scan_bytes: u64) -> Self {
        let mut source = Self {
            scan_bytes,
            ..Self::default()
        };
        source.add_fragment(fragment);
        source
    }

    fn add_fragment(&mut self, fragment: &'a Arc<Fragment>) {
        self.fragments.push(fragment);
        self.size.row_count += u64::from(fragment.row_count);
        self.size.fragment_count += 1;
        if let Some((min, max)) = &fragment.key_range {
            let (start, end) = self.key_range.unwrap_or((min, max));
            self.key_range = Some((start.min(min), end.max(max)));
        }
    }
}

/// Whether the key range of `fragment` excludes all keys but one, so that no other search reads it.
fn has_single_key(fragment: &Fragment) -> bool {
    match &fragment.key_range {
        Some((min, max)) if min != max || fragment.row_count > 1 => false,
        Some((min @ Key::Text(text), _)) => {
            Fragment::truncate_key(&Key::Text(format!("{text} "))) != *min
        }
        range => range.is_some(),
    }
}

fn estimate_scan_bytes(fragment: &Fragment, key_position: usize) -> u64 {
    let bytes = fragment.column_bytes[key_position] + SCAN_OVERHEAD_BYTES;
    bytes.min(fragment.file.size_bytes)
}

/// Returns whether each of `sources` is ordered. Of all sets of several cheap sources with disjoint
/// ranges, the ordered ones are that whose merge would cost most.
fn find_ordered_sources(sources: &[Source<'_>]) -> Vec<bool> {
    let candidates = sources.iter().enumerate();
    let candidates = candidates.filter(|(_, source)| source.scan_bytes <= MAX_SCAN_BYTES);
    let mut ranges =
        Vec::from_iter(candidates.filter_map(|(index, it)| Some((it.key_range?, index))));
    ranges.sort_by_key(|&((_, max), _)| max);
    // For the first N of `ranges`, the highest cost, and how many of them end before the last starts.
    let mut solutions = vec![(0, 0)];
    for (count, &((min, _), index)) in ranges.iter().enumerate() {
        let earlier_count = ranges[..count].partition_point(|&((_, max), _)| max < min);
        let cost = solutions[earlier_count].0 + sources[index].size.get_cost();
        solutions.push((cost.max(solutions[count].0), earlier_count));
    }
    let (mut indexes, mut count) = (Vec::new(), ranges.len());
    while count > 0 {
        if solutions[count].0 == solutions[count - 1].0 {
            count -= 1;
        } else {
            indexes.push(ranges[count - 1].1);
            count = solutions[count].1;
        }
    }
    let mut is_ordered = vec![false; sources.len()];
    for &index in &indexes {
        is_ordered[index] = indexes.len() > 1;
    }
    is_ordered
}

/// The sources that a merge may include.
struct MergeCandidates<'a> {
    /// Cheapest first.
    sources: Vec<Source<'a>>,
    /// How many of `sources` a key may have.
    max_source_count: usize,
    /// The limit on the rows of a merged lookup.
    max_row_count: u64,
}

impl<'a> MergeCandidates<'a> {
    fn new(fragments: &'a [Arc<Fragment>], key_position: usize, max_row_count: u64) -> Self {
        let (mut sources, mut lookup_indexes) = (Vec::new(), HashMap::new());
        for fragment in fragments.iter().filter(|it| !has_single_key(it)) {
            let Some(lookup) = find_key_lookup(fragment) else {
                let scan_bytes = estimate_scan_bytes(fragment, key_position);
                sources.push(Source::from_fragment(fragment, scan_bytes));
                continue;
            };
            let index = *lookup_indexes.entry(&lookup.path).or_insert_with(|| {
                sources.push(Source::default());
                sources.len() - 1
            });
            sources[index].add_fragment(fragment);
        }
        sources.retain(|source| source.size.row_count <= max_row_count / 2);
        let (source_count, mut is_ordered) =
            (sources.len(), find_ordered_sources(&sources).into_iter());
        sources.retain(|_| is_ordered.next() == Some(false));
        sources.sort_by_key(|source| (source.size.get_cost(), source.fragments[0].id));
        Self {
            max_source_count: MAX_SOURCE_COUNT - usize::from(sources.len() < source_count),
            sources,
            max_row_count,
        }
    }

    /// Returns the ascending indexes of the sources of the next lookup, and their size, whose cost is at
    /// most `max_cost`. There are none if no key costs too much.
    fn select_merge(&self, max_cost: u64) -> (Vec<usize>, MergeSize) {
        let sources = &self.sources;
        let mut bounds: Vec<(&Key, bool, usize)> = Vec::new();
        for (index, source) in sources.iter().enumerate() {
            if let Some((min, max)) = source.key_range {
                bounds.extend([(min, false, index), (max, true, index)]);
            }
        }
        bounds.sort_unstable();
        let exceeds_limits = |merged_count: usize, max_scan_bytes: u64| {
            let (mut source_count, mut scan_bytes) = (merged_count.min(1), 0);
            let mut bounds = bounds.iter().filter(|bound| bound.2 >= merged_count);
            bounds.any(|&(_, is_end, index)| {
                if is_end {
                    source_count -= 1;
                    scan_bytes -= sources[index].scan_bytes;
                } else {
                    source_count += 1;
                    scan_bytes += sources[index].scan_bytes;
                }
                source_count > self.max_source_count || scan_bytes > max_scan_bytes
            })
        };
        let (mut indexes, mut merged) = (Vec::new(), MergeSize::default());
        if !exceeds_limits(0, MAX_SCAN_BYTES) {
            return (indexes, merged);
        }
        let min_count = 1 + Vec::from_iter(1..sources.len())
            .partition_point(|&count| exceeds_limits(count, MERGED_SCAN_BYTES));
        for (index, source) in sources.iter().enumerate() {
            let is_similar_lookup =
                source.scan_bytes == 0 && source.size.get_cost() <= SIZE_RATIO * merged.get_cost();
            let size = merged.add_size(source.size);
            if (index < min_count || is_similar_lookup)
                && size.row_count <= self.max_row_count
                && size.get_cost() <= max_cost
            {
                indexes.push(index);
                merged = size;
            }
        }
        (indexes, merged)
    }

    /// Removes the sources at the ascending `indexes`, and returns their fragments.
    fn extract_fragments(&mut self, indexes: &[usize]) -> FragmentGroup {
        let mut all_indexes = 0..;
        let is_selected = |_: &mut Source<'_>| {
            (all_indexes.next()).is_some_and(|it| indexes.binary_search(&it).is_ok())
        };
        let sources = self.sources.extract_if(.., is_selected);
        let mut fragments = Vec::from_iter(sources.flat_map(|source| source.fragments).cloned());
        fragments.sort_unstable_by_key(|fragment| fragment.id);
        fragments
    }
}

/// Returns the limit on the merge of a write that adds `new_fragments`. `auto_index` does larger ones.
pub(crate) fn compute_write_merge_limit(new_fragments: &[Arc<Fragment>]) -> u64 {
    MAX_WRITE_MERGE_COST + 2 * MergeSize::from_fragments(new_fragments).get_cost()
}

/// Returns the fragments of the lookup that a write adds, which are none if no key costs too much.
pub(crate) fn plan_write_lookup(
    fragments: &[Arc<Fragment>],
    key_position: usize,
    max_cost: u64,
) -> FragmentGroup {
    let mut candidates = MergeCandidates::new(fragments, key_position, MAX_KEY_LOOKUP_ROW_COUNT);
    let (mut indexes, size) = candidates.select_merge(u64::MAX);
    if size.get_cost() > max_cost {
        // Until `auto_index` has done that merge, the smallest sources must not accumulate.
        let max_source_cost = max_cost / MAX_SOURCE_COUNT as u64;
        (candidates.sources).retain(|source| source.size.get_cost() <= max_source_cost);
        (indexes, _) = candidates.select_merge(max_cost);
    }
    candidates.extract_fragments(&indexes)
}

/// Returns the fragments of each lookup that the table needs, and that is too large for a write. None
/// has over `max_row_count` rows.
pub fn plan_lookup_merges(
    schema: &Schema,
    fragments: &[Arc<Fragment>],
    max_row_count: u64,
) -> Vec<FragmentGroup> {
    let Ok((key_position, _)) = schema.find_column(&schema.key) else {
        return Vec::new();
    };
    let max_row_count = max_row_count.min(MAX_KEY_LOOKUP_ROW_COUNT);
    let mut candidates = MergeCandidates::new(fragments, key_position, max_row_count);
    let plan_merge = || {
        let (indexes, size) = candidates.select_merge(u64::MAX);
        (size.get_cost() > MAX_WRITE_MERGE_COST).then(|| candidates.extract_fragments(&indexes))
    };
    std::iter::from_fn(plan_merge).collect()
}

/// Returns the fragments of each lookup that a build writes, so that no later write has to merge
/// them. They replace every existing lookup, which repairs a damaged one. There are none if the table
/// has no lookup and no key costs too much.
pub fn plan_build_lookups(schema: &Schema, fragments: &[Arc<Fragment>]) -> Vec<FragmentGroup> {
    let Ok((key_position, _)) = schema.find_column(&schema.key) else {
        return Vec::new();
    };
    let has_lookup = |fragment: &Arc<Fragment>| find_key_lookup(fragment).is_some();
    if !fragments.iter().any(has_lookup)
        && plan_write_lookup(fragments, key_position, u64::MAX).is_empty()
    {
        return Vec::new();
    }
    let fragments = fragments.iter();
    let fragments = Vec::from_iter(fragments.filter(|it| has_lookup(it) || !has_single_key(it)));
    let sources = Vec::from_iter(fragments.iter().map(|it| Source::from_fragment(it, 0)));
    let (mut ordered, mut unordered) = (Vec::new(), Vec::new());
    for (fragment, is_ordered) in fragments.into_iter().zip(find_ordered_sources(&sources)) {
        let scan_bytes = estimate_scan_bytes(fragment, key_position);
        if !is_ordered {
            unordered.push(fragment.clone());
        } else if has_lookup(fragment) || scan_bytes > MAX_SCAN_BYTES {
            ordered.push(fragment.clone());
        }
    }
    // A small table gets one lookup. In a large one, the lookups of ordered fragments are ordered too.
    if MergeSize::from_fragments(&ordered).row_count <= BUILD_TASK_ROW_COUNT {
        unordered.append(&mut ordered);
    }
    ordered.sort_by(|left, right| left.key_range.cmp(&right.key_range));
    [ordered, unordered]
        .into_iter()
        .flat_map(divide_fragments)
        .collect()
}

/// Divides `fragments` into runs of about equal size, each of which fits a lookup.
fn divide_fragments(fragments: Vec<Arc<Fragment>>) -> Vec<FragmentGroup> {
    let row_count = MergeSize::from_fragments(&fragments).row_count;
    let max_row_count = fragments.iter().map(|it| it.row_count).max().unwrap_or(0);
    let capacity = MAX_KEY_LOOKUP_ROW_COUNT.saturating_sub(max_row_count.into());
    let task_count = MAX_BUILD_TASK_COUNT.min(row_count.div_ceil(BUILD_TASK_ROW_COUNT));
    let lookup_count = row_count.div_ceil(capacity.max(1)).max(task_count);
    let (mut groups, mut start) = (BTreeMap::<u64, FragmentGroup>::new(), 0);
    for fragment in fragments {
        let group = groups.entry(start / row_count.div_ceil(lookup_count));
        start += u64::from(fragment.row_count);
        group.or_default().push(fragment);
    }
    let mut groups = Vec::from_iter(groups.into_values());
    // No lookup can number the rows of a single fragment that is larger.
    groups.retain(|group| MergeSize::from_fragments(group).row_count <= MAX_KEY_LOOKUP_ROW_COUNT);
    for group in &mut groups {
        group.sort_unstable_by_key(|fragment| fragment.id);
    }
    groups
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::prelude::*;
    use stagedex_core::{ColumnType, MemoryFiles};
    use stagedex_index::describe_key_lookup;

    use super::*;

    struct Table {
        schema: Schema,
        /// By id.
        fragments: Vec<Arc<Fragment>>,
        lookup_count: u32,
    }

    impl Table {
        /// The keys of each fragment follow those of the previous one, unless `is_unordered`.
        fn new(fragment_count: u64, row_count: u32, is_unordered: bool) -> Self {
            let mut table = Self {
                schema: Schema::new("id"),
                fragments: Vec::new(),
                lookup_count: 0,
            };
            table
                .schema
                .add_column("id", ColumnType::Arrow("UInt64".into()));
            let width = u64::from(row_count);
            for index in 0..fragment_count {
                match is_unordered {
                    true => table.append_fragment(0, fragment_count * width - 1, row_count),
                    false => {
                        table.append_fragment(index * width, (index + 1) * width - 1, row_count)
                    }
                }
            }
            table
        }

        fn append_fragment(&mut self, min: u64, max: u64, row_count: u32) {
            let mut file = MemoryFiles::default().insert("data", &[]);
            file.size_bytes = 100 * u64::from(row_count);
            self.fragments.push(Arc::new(Fragment {
                id: self.fragments.len() as u32,
                file,
                row_count,
                column_bytes: vec![8 * u64::from(row_count)],
                deletions: None,
                key_range: Some((Key::Unsigned(min), Key::Unsigned(max))),
                has_sorted_keys: false,
                derived_files: Vec::new(),
            }));
        }

        /// Returns the cost of the lookups of `groups`.
        fn attach_lookups(&mut self, groups: Vec<FragmentGroup>) -> u64 {
            for group in &groups {
                self.lookup_count += 1;
                let file = MemoryFiles::default().insert(&self.lookup_count.to_string(), &[]);
                for (id, file) in describe_key_lookup(&file, 0, group) {
                    Arc::make_mut(&mut self.fragments[id as usize]).derived_files = vec![file];
                }
            }
            MergeSize::from_fragments(&groups.concat()).get_cost()
        }

        fn count_sources(&self, key: u64) -> usize {
            let key = Key::Unsigned(key);
            let has_key = |it: &&Arc<Fragment>| {
                (it.key_range.iter()).all(|(min, max)| (min..=max).contains(&&key))
            };
            let fragments = self.fragments.iter().filter(has_key);
            let sources = fragments.map(|it| find_key_lookup(it).map(|it| &it.path).ok_or(it.id));
            BTreeSet::from_iter(sources).len()
        }
    }

    #[test]
    fn merges_follow_the_writes_and_not_the_size_of_the_table() {
        const WRITE_COUNT: u64 = 600;
        // Fragments of 1,000,000 rows are too large to scan, so the build gives them lookups.
        for (fragment_count, row_count, is_unordered) in [
            (200, 100_000, false),
            (2000, 100_000, false),
            (20, 1_000_000, false),
            (2000, 1_000_000, false),
            (200, 100_000, true),
        ] {
            let mut table = Table::new(fragment_count, row_count, is_unordered);
            table.attach_lookups(plan_build_lookups(&table.schema, &table.fragments));
            let (key_count, mut random) = (
                fragment_count * u64::from(row_count),
                StdRng::seed_from_u64(1),
            );
            let mut total_cost = 0;
            for index in 0..WRITE_COUNT {
                let min = random.random_range(0..key_count / 2);
                table.append_fragment(min, random.random_range(min + 1..key_count), 100);
                let group = plan_write_lookup(&table.fragments, 0, compute_write_merge_limit(&[]));
                let cost = table.attach_lookups(vec![group]);
                assert!(cost <= MAX_WRITE_MERGE_COST);
                total_cost += cost;
                if index % 5 == 0 {
                    let groups = plan_lookup_merges(&table.schema, &table.fragments, u64::MAX);
                    total_cost += table.attach_lookups(groups);
                }
                assert!(table.count_sources(key_count / 2) <= 2 * MAX_SOURCE_COUNT);
            }
            let repeat_count = total_cost / (WRITE_COUNT * MIN_FRAGMENT_ROW_COUNT);
            assert!(repeat_count <= 20, "{key_count}: {repeat_count}");
        }
    }

    #[test]
    fn merges_of_a_bulk_load_fit_their_workers_and_end() {
        let (mut table, max_row_count) = (Table::new(1000, 100_000, true), 16_000_000);
        let groups = plan_lookup_merges(&table.schema, &table.fragments, max_row_count);
        let sizes = groups
            .iter()
            .map(|it| MergeSize::from_fragments(it).row_count);
        assert_eq!(sizes.max(), Some(max_row_count));
        assert_eq!(table.attach_lookups(groups), 100_000_000);
        assert!(plan_lookup_merges(&table.schema, &table.fragments, max_row_count).is_empty());
    }

    #[test]
    fn build_covers_only_the_writes_of_an_ordered_table() {
        let mut table = Table::new(2000, 100_000, false);
        for min in 0..10 {
            table.append_fragment(min, 150_000_000, 2);
        }
        let groups = plan_build_lookups(&table.schema, &table.fragments);
        assert_eq!(groups, [&table.fragments[2000..]]);
    }
}
