//! The addresses from which a query node computes the filter codes of a part.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use arrow_array::{ArrayRef, Int64Array, RecordBatch, StringViewArray};
use bytes::Bytes;
use rand::prelude::*;
use stagedex_core::{FileSource, RangeRequest, Result, count_requested_bytes};
use stagedex_index::{IndexType, MemoryContext, MemoryTable, SearchContext, get_file_key};
use stagedex_text::TextIndex;

use crate::common::corpus::generate_text;
use crate::common::*;

const ROW_COUNT: usize = 20_000;

struct CountingFiles<'a> {
    files: &'a dyn FileSource,
    read_bytes: AtomicU64,
}

impl FileSource for CountingFiles<'_> {
    fn read_ranges(&self, requests: &[RangeRequest<'_>]) -> Result<Vec<Bytes>> {
        self.read_bytes
            .fetch_add(count_requested_bytes(requests), Relaxed);
        self.files.read_ranges(requests)
    }
}

#[test]
fn addresses_of_a_part_that_is_not_loaded_need_only_a_small_read() {
    let random = &mut StdRng::seed_from_u64(1);
    let keys: ArrayRef = Arc::new(Int64Array::from_iter_values(0..ROW_COUNT as i64));
    let texts = (0..ROW_COUNT).map(|_| {
        let word_count = random.random_range(20..120);
        generate_text(random, word_count, 1..50_000)
    });
    let texts: ArrayRef = Arc::new(StringViewArray::from_iter_values(texts));
    let batch = RecordBatch::try_from_iter([("body", texts), ("id", keys)]);
    let table = MemoryTable::new("id", vec![batch.unwrap()]);
    let mut build = Build::new(&table);
    build.spec = create_spec(&["body"], None, true);
    let parts = build.build_parts();
    let files = CountingFiles {
        files: &*parts.files,
        read_bytes: 0.into(),
    };
    let (context, segment) = (MemoryContext::new(&files), &parts.segments[0]);
    let list_addresses = || {
        let mut addresses = Vec::new();
        let visit = &mut |rows: &[_]| addresses.extend_from_slice(rows);
        TextIndex
            .visit_addresses(segment, 0, &context, visit)
            .unwrap();
        (addresses, files.read_bytes.swap(0, Relaxed))
    };
    let (file, (addresses, read_bytes)) = (&segment.files[0], list_addresses());
    assert!(read_bytes < file.content_length / 4, "{read_bytes}");
    assert!(!addresses.is_sorted());

    let open_file = &mut |files: &dyn FileSource| TextIndex.open_file(file, files);
    context.get_object(get_file_key(file), open_file).unwrap();
    files.read_bytes.store(0, Relaxed);
    assert!(list_addresses() == (addresses, 0));
}
