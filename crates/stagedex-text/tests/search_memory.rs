//! The heap of a search, which shows how many documents it lists. It is alone here, as it measures the process.

mod common;

use common::*;
use peak_alloc::PeakAlloc;
use stagedex_text::{MatchMode, TextQuery};

#[global_allocator]
static ALLOCATOR: PeakAlloc = PeakAlloc;

#[test]
fn rare_conjunction_allocates_nothing_for_the_rows_of_its_common_word() {
    let [small_bytes, large_bytes] = [3_000, 300_000].map(|row_count| {
        let create_row = |index: usize| match index % (row_count / 3) {
            77 => [Some("red umbrella".into()), None],
            _ => [Some("red shoe".into()), None],
        };
        let table = create_table(&Vec::from_iter((0..row_count).map(create_row)), row_count);
        let build = Build::new(&table);
        let (kind, segments) = (&build.spec.kind, build.build_parts());
        let query = TextQuery::new(kind, MatchMode::AllWords, "red umbrella", None).unwrap();
        // A new thread has no buffers of an earlier search.
        let measure_search = || {
            ALLOCATOR.reset_peak_usage();
            let initial_bytes = ALLOCATOR.current_usage();
            assert_eq!(search_all(&segments, &query, 10).len(), 3);
            ALLOCATOR.peak_usage().saturating_sub(initial_bytes)
        };
        std::thread::scope(|scope| scope.spawn(measure_search).join().unwrap())
    });
    // One bit for each row would take 37,500 bytes.
    assert!(
        large_bytes < small_bytes + 20_000,
        "{small_bytes} and {large_bytes} bytes"
    );
}
