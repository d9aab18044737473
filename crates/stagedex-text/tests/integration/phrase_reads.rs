//! The number of reads of a phrase whose words have two stems.

use std::sync::atomic::{AtomicUsize, Ordering};

use crate::common::{Build, Segments, create_spec, create_table};
use bytes::Bytes;
use stagedex_core::{FileSource, RangeRequest, Result};
use stagedex_index::{AllRows, CreateObject, SearchContext, SharedObject};
use stagedex_text::{MatchMode, TextQuery, TextRequest, TextScope, TextSegment, search_text};

struct CountingContext<'a> {
    segments: &'a Segments,
    read_count: AtomicUsize,
}

impl FileSource for CountingContext<'_> {
    fn read_ranges(&self, requests: &[RangeRequest<'_>]) -> Result<Vec<Bytes>> {
        self.read_count.fetch_add(1, Ordering::Relaxed);
        self.segments.files.read_ranges(requests)
    }
}

impl SearchContext for CountingContext<'_> {
    fn files(&self) -> &dyn FileSource {
        self
    }

    fn find_object(&self, key: u128) -> Option<SharedObject> {
        self.segments.find_object(key)
    }

    fn get_object(&self, _: u128, create: &mut CreateObject<'_>) -> Result<SharedObject> {
        Ok(create(self)?.0)
    }

    fn check_cancellation(&self) -> Result<()> {
        Ok(())
    }
}

#[test]
fn reads_of_a_folded_phrase_are_a_small_multiple_of_an_unaccented_one() {
    let text = "première détaillée ".repeat(5);
    let rows = vec![[Some(text.repeat(8)), None]; 2000];
    let table = create_table(&rows, rows.len());
    let mut build = Build::new(&table);
    build.spec = create_spec(&["title"], Some("french+ascii_folding"), true);
    let segments = &build.build_parts();
    let count_reads = |phrase: &str| {
        let context = &CountingContext {
            segments,
            read_count: AtomicUsize::new(0),
        };
        let segment = TextSegment {
            segment: &segments.segments[0],
            filter: &AllRows,
            context,
            is_counted: true,
            deleted_rows: None,
        };
        let query = TextQuery::new(&build.spec.kind, MatchMode::Phrase, phrase, None).unwrap();
        let request = TextRequest::new(query, 10);
        let result = search_text(&request, &[segment], TextScope::WholeVersion, None, context);
        assert_eq!(result.unwrap().iterate_hits_mut().count(), 10);
        context.read_count.load(Ordering::Relaxed)
    };
    // Four combinations read two stems of each word. Their bounds may admit twice as many batches.
    let max_read_count = 16 * count_reads(&"premiere detaillee ".repeat(5));
    let read_count = count_reads(&text);
    assert!(
        (1..=max_read_count).contains(&read_count),
        "read_count is {read_count}; expected 1 to {max_read_count}"
    );
}
