//! Parts that release 0.2.0 wrote for the first rows of `fixtures/format-1/rows.tsv`.

use std::collections::HashMap;
use std::fs;
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::common::*;
use bytes::Bytes;
use stagedex_core::{FileSource, IndexKind, RangeRequest, Result};
use stagedex_index::{AllRows, CreateObject, IndexType, SearchContext, SharedObject};
use stagedex_text::{
    AlternativeCounter, ExpansionOptions, MatchMode, TermExpansion, TextIndex, TextQuery,
    TextRequest, TextScope, TextSegment, search_text,
};

/// Returns a query with completions and corrections. The text's last word is repeated without its last
/// character, so that one term is an alternative of two.
fn expand_query(segments: &Segments, kind: &IndexKind, text: &str) -> TextQuery {
    let mut last_word = text
        .split_whitespace()
        .last()
        .unwrap_or_default()
        .to_owned();
    last_word.pop();
    let text = format!("{text} {last_word}");
    let query = TextQuery::new(kind, MatchMode::Words, &text, None).unwrap();
    let options = ExpansionOptions {
        synonyms: &Default::default(),
        max_edits: 2,
        has_prefix: true,
    };
    let expansion = TermExpansion::new(kind, &query, &text, options).unwrap();
    let mut counter = AlternativeCounter::new(&expansion);
    counter
        .add_segments(&segments.list_segments(&AllRows), segments)
        .unwrap();
    let counts = counter.count_alternatives(50, segments).unwrap();
    query.with_alternatives(&expansion.choose_alternatives(&[counts]).unwrap())
}

/// This also fails if tokenizer version 1 no longer gives the tokens of that release.
#[test]
fn converted_parts_give_the_results_of_a_new_build() {
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/format-1");
    let lines = fs::read_to_string(format!("{directory}/rows.tsv")).unwrap();
    let rows = lines.lines().map(|line| line.split_once('\t').unwrap());
    let rows: Vec<Row> = rows
        .map(|(title, body)| [Some(title.into()), Some(body.into())])
        .collect();
    for (name, tokenizer, has_positions, row_count) in [
        ("default", "default", true, rows.len()),
        ("no-positions", "default", false, rows.len()),
        ("chinese", "chinese", true, 20),
        ("french+ascii_folding", "french+ascii_folding", true, 20),
        ("ngram3", "ngram3", true, 20),
        ("whitespace", "whitespace", true, 20),
    ] {
        let table = create_table(&rows[..row_count], 100);
        let mut build = Build::new(&table);
        build.spec.kind = IndexKind::Text {
            columns: COLUMNS.map(String::from).into(),
            tokenizer: Some(tokenizer.into()),
            positions: has_positions,
            tokenizer_version: 1,
        };
        let content = fs::read(format!("{directory}/{name}.text")).unwrap();
        let stored = Segments::from_contents(&[("0.text", &content)]);
        let (rebuilt, loaded) = (build.build_parts(), stored.clone().load_files().unwrap());
        let mut visited_count = 0;
        TextIndex
            .visit_rows(&stored.segments[0], &*stored.files, &mut |rows| {
                visited_count += rows.len()
            })
            .unwrap();
        assert_eq!(visited_count, row_count);
        let mut hit_count = 0;
        for text in rows[..row_count].iter().flatten().flatten() {
            for &mode in &[MatchMode::Words, MatchMode::Phrase][..=usize::from(has_positions)] {
                let query = TextQuery::new(&build.spec.kind, mode, text, None).unwrap();
                let expected = search_all(&rebuilt, &query, row_count);
                assert_eq!(
                    search_all(&loaded, &query, row_count),
                    expected,
                    "{name}: {text}"
                );
                assert_eq!(
                    search_all(&stored, &query, row_count),
                    expected,
                    "{name}: {text}"
                );
                hit_count += expected.len();
            }
        }
        assert!(hit_count > row_count);
        for text in rows[..5].iter().flatten().flatten() {
            let text = String::from_iter(text.chars().take(40));
            let [expected, results @ ..] = [&rebuilt, &loaded, &stored].map(|segments| {
                search_all(
                    segments,
                    &expand_query(segments, &build.spec.kind, &text),
                    row_count,
                )
            });
            assert!(
                results.iter().all(|hits| *hits == expected),
                "{name}: {text}"
            );
        }
    }
}

/// Caches only objects, and counts the bytes that it reads.
struct CountingContext<'a> {
    segments: &'a Segments,
    read_bytes: AtomicU64,
    ranges: Mutex<Vec<Range<u64>>>,
    objects: Mutex<HashMap<u128, SharedObject>>,
}

impl FileSource for CountingContext<'_> {
    fn read_ranges(&self, requests: &[RangeRequest<'_>]) -> Result<Vec<Bytes>> {
        let lengths = requests.iter().map(|(_, range)| range.end - range.start);
        self.read_bytes.fetch_add(lengths.sum(), Ordering::Relaxed);
        let ranges = requests.iter().map(|(_, range)| range.clone());
        self.ranges.lock().unwrap().extend(ranges);
        self.segments.files.read_ranges(requests)
    }
}

impl SearchContext for CountingContext<'_> {
    fn files(&self) -> &dyn FileSource {
        self
    }

    fn find_object(&self, _: u128) -> Option<SharedObject> {
        None
    }

    fn get_object(&self, key: u128, create: &mut CreateObject<'_>) -> Result<SharedObject> {
        let mut objects = self.objects.lock().unwrap();
        let object = objects.entry(key).or_insert_with(|| {
            let (object, size_bytes) = create(self).unwrap();
            assert!(size_bytes < 100, "the search cached {size_bytes} bytes");
            object
        });
        Ok(object.clone())
    }

    fn check_cancellation(&self) -> Result<()> {
        Ok(())
    }
}

#[test]
fn search_of_an_unloaded_part_reads_only_its_ranges() {
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/format-1");
    let mut content = fs::read(format!("{directory}/default.text")).unwrap();
    // Unused bytes before the footer stand for the lists of other terms.
    let (offset_start, unused_bytes) = (content.len() - 12, 240_000);
    let footer_offset = u64::from_le_bytes(*content[offset_start..].first_chunk().unwrap());
    content[offset_start..][..8].copy_from_slice(&(footer_offset + unused_bytes).to_le_bytes());
    let (sections, tail) = content.split_at(footer_offset as usize);
    let content = [sections, &vec![0; unused_bytes as usize], tail].concat();
    let segments = &Segments::from_contents(&[("0.text", &content)]);
    let context = &CountingContext {
        segments,
        read_bytes: AtomicU64::new(0),
        ranges: Mutex::default(),
        objects: Mutex::default(),
    };
    let kind = IndexKind::Text {
        columns: COLUMNS.map(String::from).into(),
        tokenizer: None,
        positions: true,
        tokenizer_version: 1,
    };
    let lines = fs::read_to_string(format!("{directory}/rows.tsv")).unwrap();
    let word = lines.split_whitespace().next().unwrap();
    let query = TextQuery::new(&kind, MatchMode::Words, word, None).unwrap();
    let segment = TextSegment {
        segment: &segments.segments[0],
        filter: &AllRows,
        context,
        is_counted: true,
        deleted_rows: None,
    };
    let request = TextRequest::new(query, 10);
    let mut result =
        search_text(&request, &[segment], TextScope::WholeVersion, None, context).unwrap();
    assert!(result.iterate_hits_mut().count() > 0);
    let read_bytes = context.read_bytes.load(Ordering::Relaxed);
    assert!(read_bytes < 200_000, "the search read {read_bytes} bytes");
    // Only the first search counts the rows with tokens.
    search_text(&request, &[segment], TextScope::WholeVersion, None, context).unwrap();
    assert!(context.read_bytes.load(Ordering::Relaxed) < 2 * read_bytes);
    // The hits use what the counts have read.
    context.ranges.lock().unwrap().clear();
    search_text(&request, &[segment], TextScope::WholeVersion, None, context).unwrap();
    let ranges = context.ranges.lock().unwrap();
    let footer_reads = ranges.iter().filter(|it| it.end == content.len() as u64);
    assert_eq!(footer_reads.count(), 1, "{ranges:?}");
}
