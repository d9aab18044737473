//! The peak heap of long texts. It is that of the process, so each test holds `ALLOCATOR_LOCK`.

mod common;

use std::sync::Mutex;

use common::*;
use peak_alloc::PeakAlloc;
use stagedex_text::{MatchMode, TextQuery};

#[global_allocator]
static ALLOCATOR: PeakAlloc = PeakAlloc;
static ALLOCATOR_LOCK: Mutex<()> = Mutex::new(());

fn measure_peak_bytes(operation: impl FnOnce()) -> usize {
    let initial_bytes = ALLOCATOR.current_usage();
    ALLOCATOR.reset_peak_usage();
    operation();
    ALLOCATOR.peak_usage().saturating_sub(initial_bytes)
}

#[test]
fn matches_of_a_folded_phrase_are_not_buffered() {
    let _guard = ALLOCATOR_LOCK.lock();
    let word_count = 4096;
    let rows = vec![[Some("créée ".repeat(word_count)), None]; 64];
    let table = create_table(&rows, rows.len());
    let mut build = Build::new(&table);
    build.spec = create_spec(&["title"], Some("french+ascii_folding"), true);
    let segments = build.build_parts();
    let phrase = "créée ".repeat(3);
    let query = TextQuery::new(&build.spec.kind, MatchMode::Phrase, &phrase, None).unwrap();
    let peak_bytes =
        measure_peak_bytes(|| assert_eq!(search_all(&segments, &query, 100).len(), rows.len()));
    // A start position takes 4 bytes.
    let bytes_per_word = peak_bytes / (rows.len() * word_count);
    assert!(bytes_per_word <= 20, "bytes_per_word is {bytes_per_word}");
}

#[test]
fn ngrams_of_a_long_word_with_a_symbol_are_not_buffered() {
    let _guard = ALLOCATOR_LOCK.lock();
    let measure_build = |text: String| {
        let table = create_table(&[[Some(text), None]], 1);
        let mut build = Build::new(&table);
        build.spec = create_spec(&["title"], Some("ngram3"), true);
        measure_peak_bytes(|| drop(build.build_parts()))
    };
    let length = 1 << 20;
    let control_bytes = measure_build("a".repeat(length) + "é");
    // The second word also has the token `a`.
    for text in ["a".repeat(length) + "¹", format!("a{}", "¹".repeat(length))] {
        let peak_bytes = measure_build(text);
        assert!(
            peak_bytes <= 2 * control_bytes,
            "peak_bytes is {peak_bytes}; control_bytes is {control_bytes}"
        );
    }
}
