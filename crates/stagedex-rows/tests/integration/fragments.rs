//! Fragments return what was written, to this crate's reader and to a standard Parquet reader.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::common::{collect_rows, damage, generate_rows};
use arrow_array::builder::StringViewBuilder;
use arrow_array::*;
use arrow_schema::DataType;
use arrow_select::concat::{concat, concat_batches};
use arrow_select::take::take;
use bytes::Bytes;
use parquet::arrow::arrow_reader::{
    ArrowReaderOptions, ParquetRecordBatchReaderBuilder, RowSelection,
};
use parquet::file::metadata::PageIndexPolicy;
use rand::prelude::*;
use roaring::RoaringBitmap;
use stagedex_core::*;
use stagedex_index::{MemoryTable, RowSource};
use stagedex_rows::{
    FragmentCache, FragmentEncoder, FragmentFooter, RowReader, create_memory_fragment,
};

/// The same rows as fragments and in a [`MemoryTable`], which is the oracle.
struct TestTable {
    oracle: MemoryTable,
    files: MemoryFiles,
    fragments: Vec<Arc<Fragment>>,
    request_count: AtomicU64,
    read_bytes: AtomicU64,
}

impl FileSource for TestTable {
    fn read_ranges(&self, requests: &[RangeRequest<'_>]) -> Result<Vec<Bytes>> {
        let bytes = requests
            .iter()
            .map(|(_, range)| range.end - range.start)
            .sum();
        self.request_count
            .fetch_add(requests.len() as u64, Ordering::Relaxed);
        self.read_bytes.fetch_add(bytes, Ordering::Relaxed);
        self.files.read_ranges(requests)
    }
}

impl TestTable {
    fn new(batches: Vec<RecordBatch>, mut is_deleted: impl FnMut() -> bool) -> Self {
        let (mut oracle, files) = (MemoryTable::new("id", batches), MemoryFiles::default());
        let mut fragments = Vec::new();
        for (id, batch) in (0..).zip(&oracle.batches) {
            let mut fragment = create_memory_fragment(&files, id, &oracle.schema, batch).unwrap();
            let offsets: RoaringBitmap = (0..fragment.row_count).filter(|_| is_deleted()).collect();
            let addresses = offsets.iter().map(|offset| RowAddress::new(id, offset));
            oracle.deleted_rows.extend(addresses.clone());
            fragment.deletions = (!offsets.is_empty()).then(|| {
                DeletionFile::new(
                    files.insert(
                        &format!("deletions/{id}"),
                        &[DeletionFile::encode_offsets(&offsets)],
                    ),
                    addresses.collect(),
                )
            });
            fragments.push(Arc::new(fragment));
        }
        Self {
            oracle,
            files,
            fragments,
            request_count: 0.into(),
            read_bytes: 0.into(),
        }
    }

    fn generate(seed: u64) -> (Self, StdRng) {
        let mut rng = StdRng::seed_from_u64(seed);
        let dimension = [1, 3, 64, 200][seed as usize % 4];
        let null_rate = [0.0, 0.3, 1.0][seed as usize % 3];
        let batches =
            [1, 9000, 700].map(|rows| generate_rows(&mut rng, rows, dimension, null_rate));
        let deletion_rate = [0.0, 0.001, 0.5, 0.0, 0.99][seed as usize % 5];
        (
            Self::new(batches.into(), || rng.random_bool(deletion_rate)),
            rng,
        )
    }

    fn create_reader(&self) -> RowReader<&Self> {
        RowReader::new(
            self.oracle.schema.clone().into(),
            self,
            FragmentCache::new(1 << 24),
        )
    }

    fn get_column_names(&self) -> Vec<&str> {
        self.oracle
            .schema
            .columns
            .iter()
            .map(|column| &*column.name)
            .collect()
    }

    fn get_whole_slices(&self) -> Vec<FragmentSlice> {
        self.fragments.iter().cloned().map(Into::into).collect()
    }

    /// Returns the number of requests and bytes since the last call.
    fn take_counters(&self) -> (u64, u64) {
        (
            self.request_count.swap(0, Ordering::Relaxed),
            self.read_bytes.swap(0, Ordering::Relaxed),
        )
    }
}

#[test]
fn scans_match_the_oracle() {
    for seed in 0..15 {
        let (table, mut rng) = TestTable::generate(seed);
        let mut slices = Vec::new();
        for fragment in &table.fragments {
            let mut start = rng.random_range(0..20);
            while start < fragment.row_count {
                let max_length = [1, 8, 5000][rng.random_range(0..61usize) / 30];
                let end = fragment
                    .row_count
                    .min(start + rng.random_range(0..=max_length));
                slices.push(FragmentSlice {
                    fragment: fragment.clone(),
                    offsets: start..end,
                });
                start = end + rng.random_range(0..100);
            }
        }
        let reader = table
            .create_reader()
            .with_coalescing_gap([0, 1 << 16][seed as usize % 2]);
        for columns in [
            &table.get_column_names()[..],
            &["vector", "text", "vector"],
            &[],
        ] {
            for slices in [&slices, &table.get_whole_slices()] {
                let expected = collect_rows(&table.oracle, slices, columns);
                assert!(
                    collect_rows(&reader, slices, columns) == expected,
                    "seed {seed}, {columns:?}"
                );
            }
        }
    }
}

#[test]
fn fragments_near_the_sizes_of_pages_and_batches_are_read_whole() {
    let mut rng = StdRng::seed_from_u64(0);
    let sizes = (0..14).map(|exponent| 1 << exponent).chain([3072]);
    for row_count in sizes.flat_map(|size| [size - 1, size, size + 1]).skip(1) {
        let table = TestTable::new(vec![generate_rows(&mut rng, row_count, 3, 0.1)], || false);
        let (slices, columns) = (table.get_whole_slices(), table.get_column_names());
        for gap_bytes in [0, 1 << 16] {
            let reader = table.create_reader().with_coalescing_gap(gap_bytes);
            let expected = collect_rows(&table.oracle, &slices, &columns);
            assert!(
                collect_rows(&reader, &slices, &columns) == expected,
                "{row_count} rows"
            );
        }
    }
}

#[test]
fn point_reads_keep_their_order_and_duplicates() {
    for seed in 0..12 {
        let (table, mut rng) = TestTable::generate(seed);
        let mut rows: Vec<u32> = (0..500)
            .map(|_| rng.random_range(0..9701))
            .chain([0, 0, 9700])
            .collect();
        if seed % 2 == 0 {
            rows.sort();
            rows.dedup();
        }
        let addresses = rows.iter().map(|&row| match row {
            0 => RowAddress::new(0, 0),
            1..=9000 => RowAddress::new(1, row - 1),
            _ => RowAddress::new(2, row - 9001),
        });
        let (reader, addresses) = (table.create_reader(), addresses.collect::<Vec<_>>());
        let actual = reader
            .take_rows(&table.fragments, &addresses, &table.get_column_names())
            .unwrap();
        for (index, actual) in actual.iter().enumerate() {
            let arrays: Vec<_> = table
                .oracle
                .batches
                .iter()
                .map(|batch| &**batch.column(index))
                .collect();
            let expected = take(
                &concat(&arrays).unwrap(),
                &UInt32Array::from(rows.clone()),
                None,
            );
            assert!(*actual == expected.unwrap(), "seed {seed}, column {index}");
        }
        for address in [
            RowAddress::new(0, 1),
            RowAddress::new(0, u32::MAX),
            RowAddress::new(3, 0),
        ] {
            assert!(
                reader
                    .take_rows(&table.fragments, &[address], &["id"])
                    .is_err()
            );
        }
    }
}

#[test]
fn a_standard_reader_decodes_fragments_through_the_offset_index() {
    for seed in 0..12 {
        let (table, _) = TestTable::generate(seed);
        let (expected, schema) = (&table.oracle.batches[1], &table.oracle.schema);
        let mut encoder = FragmentEncoder::new(schema).unwrap();
        for (start, length) in [(0, 1), (1, 0), (1, 4500), (4501, 4499)] {
            encoder.push_batch(&expected.slice(start, length)).unwrap();
        }
        let options = ArrowReaderOptions::new().with_offset_index_policy(PageIndexPolicy::Required);
        let content = Bytes::from(encoder.finish().unwrap().chunks.concat());
        let builder =
            ParquetRecordBatchReaderBuilder::try_new_with_options(content, options).unwrap();
        let selection = RowSelection::from_consecutive_ranges(std::iter::once(4400..9000), 9000);
        let mut reader = builder
            .with_row_selection(selection)
            .with_batch_size(9000)
            .build()
            .unwrap();
        let actual = reader.next().unwrap().unwrap();
        for (actual, expected) in actual
            .columns()
            .iter()
            .zip(expected.slice(4400, 4600).columns())
        {
            assert!(
                *actual == arrow_cast::cast(expected, actual.data_type()).unwrap(),
                "seed {seed}"
            );
        }
    }
}

#[test]
fn reads_fetch_few_bytes_in_few_requests() {
    let rows = generate_rows(&mut StdRng::seed_from_u64(1), 100_000, 64, 0.0);
    let table = TestTable::new(vec![rows], || false);
    assert_eq!(
        table.fragments[0].key_range,
        Some((Key::Signed(-5), Key::Signed(99_994)))
    );
    let (reader, slices) = (
        table.create_reader().with_prefetch(),
        table.get_whole_slices(),
    );
    let columns = table.get_column_names();
    assert!(
        collect_rows(&reader, &slices, &columns) == collect_rows(&table.oracle, &slices, &columns)
    );
    let (request_count, bytes) = table.take_counters();
    assert!(request_count < 40 && bytes < table.fragments[0].file.size_bytes * 21 / 20);

    let slice = FragmentSlice {
        offsets: 5000..7500,
        ..slices[0].clone()
    };
    let content = table.files.get(&slice.fragment.file.path).unwrap();
    let mut check_sharing = |batch: stagedex_index::RowBatch| {
        let values = batch.columns[0].to_data().child_data()[0].buffers()[0].as_ptr();
        assert!(
            content.as_ptr_range().contains(&values),
            "the vectors were copied"
        );
        Ok(())
    };
    reader
        .scan_rows(&[slice], &["vector"], &mut check_sharing)
        .unwrap();
    assert_eq!(table.take_counters(), (1, 2500 * 64 * 4));

    let addresses: Vec<_> = (0..10)
        .map(|index| RowAddress::new(0, index * 9973))
        .collect();
    reader
        .take_rows(&table.fragments, &addresses, &["text"])
        .unwrap();
    assert!(table.take_counters().1 < 10 * (32 << 10));

    let stopped = reader.scan_rows(&slices, &columns, &mut |_| Err(Error::conflict("stop")));
    assert_eq!(stopped, Err(Error::conflict("stop")));
}

#[test]
fn a_damaged_layout_or_text_page_is_reported_without_a_panic() {
    let original = &damage::create_samples()[0];
    damage::read_sample(original).unwrap();
    let mut error_count = 0;
    for (offset, mask) in (0..original.len()).flat_map(|o| [(o, 0x01), (o, 0x80)]) {
        let mut content = original.clone();
        content[offset] ^= mask;
        error_count += usize::from(damage::read_sample(&content).is_err());
    }
    assert!(error_count > 100);
}

#[test]
fn a_vector_column_that_the_layout_marks_as_generic_is_reported_as_damage() {
    let mut content = damage::create_samples().remove(0);
    let find_last_offset = |pattern: &[u8]| {
        let mut windows = content.windows(pattern.len());
        windows.rposition(|window| window == pattern).unwrap()
    };
    // The repetition levels of three vectors, and the last column's MessagePack field `plain`.
    let levels_offset = find_last_offset(&[2, 0, 2, 1].repeat(3));
    let field_end = find_last_offset(b"plain") + b"plain".len();
    // The `parquet` crate never returns from skipping rows beyond a run of length 0.
    content[levels_offset] = 0;
    // The field becomes nil, and the trailer's `page_index_offset` becomes 0.
    content.splice(field_end..content.len() - 8, [0xC0, 0, 0, 0, 0, 0, 0, 0, 0]);
    let message = damage::read_sample(&content).unwrap_err().to_string();
    assert!(message.contains("Parquet schema"), "{message}");
}

#[test]
fn every_supported_scalar_type_is_read_back() {
    let names = [
        "Int8",
        "UInt16",
        "UInt64",
        "Float16",
        "Float64",
        "Date32",
        "Date64",
        "Time32(s)",
        "Time64(ns)",
        "Duration(ms)",
        "Timestamp(ns)",
        "Decimal32(5, 1)",
        "Decimal128(30, 2)",
        "Decimal256(50, 0)",
        "List(Timestamp(s))",
        "List(Int8)",
    ];
    let numbers = Int32Array::from(vec![Some(1), None, Some(99)]);
    let convert = |name: &'static str| {
        let (data_type, wide) = (
            name.parse().unwrap(),
            arrow_cast::cast(&numbers, &DataType::Int64).unwrap(),
        );
        let array =
            arrow_cast::cast(&wide, &data_type).or_else(|_| arrow_cast::cast(&numbers, &data_type));
        (name, array.unwrap())
    };
    let mut maps = builder::MapBuilder::new(
        None,
        StringViewBuilder::new(),
        builder::BinaryViewBuilder::new(),
    );
    maps.keys().append_value("key");
    maps.values().append_value([0, 255]);
    [true, false, true]
        .into_iter()
        .for_each(|is_valid| maps.append(is_valid).unwrap());
    let others: [(&str, ArrayRef); 3] = [
        ("id", Arc::new(Int8Array::from(vec![1, 2, 3]))),
        (
            "uuid",
            Arc::new(FixedSizeBinaryArray::new(16, vec![7u8; 48].into(), None)),
        ),
        ("map", Arc::new(maps.finish())),
    ];
    let rows = RecordBatch::try_from_iter(others.into_iter().chain(names.map(convert))).unwrap();
    let table = TestTable::new(vec![rows], || false);
    let (slices, columns) = (table.get_whole_slices(), table.get_column_names());
    let actual = collect_rows(&table.create_reader(), &slices, &columns).unwrap();
    assert_eq!(
        actual,
        collect_rows(&table.oracle, &slices, &columns).unwrap()
    );
    for array in actual.1 {
        assert_eq!(stagedex_rows::convert_to_json(&array).unwrap().len(), 3);
    }
}

/// Fails the test on a read outside `range`.
struct RangeFiles<'a> {
    files: &'a MemoryFiles,
    range: std::ops::Range<u64>,
}

impl FileSource for RangeFiles<'_> {
    fn read_ranges(&self, requests: &[RangeRequest<'_>]) -> Result<Vec<Bytes>> {
        for (_, range) in requests {
            assert!(self.range.start <= range.start && range.end <= self.range.end);
        }
        self.files.read_ranges(requests)
    }
}

#[test]
fn reads_of_a_column_lie_within_its_range() {
    for seed in 0..3 {
        let (table, _) = TestTable::generate(seed);
        let (schema, fragment) = (Arc::new(table.oracle.schema.clone()), &table.fragments[1]);
        let (cache, slices) = (FragmentCache::new(1 << 24), [fragment.clone().into()]);
        let footers = stagedex_rows::FragmentMetadata::load_footers(&cache, &[fragment], &table);
        let footer: Arc<FragmentFooter> = footers.unwrap().remove(0);
        let mut total_bytes = 0;
        for column in &schema.columns {
            let range = footer.get_column_range(column).unwrap_or_default();
            total_bytes += range.end - range.start;
            let files = RangeFiles {
                files: &table.files,
                range,
            };
            let reader = RowReader::new(schema.clone(), &files, cache.clone()).with_deleted_rows();
            let (addresses, _) = collect_rows(&reader, &slices, &[&column.name]).unwrap();
            assert_eq!(addresses.len(), 9000);
            let addresses = [addresses[8999], addresses[17]];
            reader
                .take_rows(&table.fragments, &addresses, &[&column.name])
                .unwrap();
        }
        assert!(total_bytes < fragment.file.content_length);
    }
}

#[test]
fn fragment_records_whether_its_keys_ascend() {
    let rows = generate_rows(&mut StdRng::seed_from_u64(1), 300, 4, 0.0);
    let schema = MemoryTable::new("id", vec![rows.clone()]).schema;
    let encode = |batches: &[RecordBatch]| {
        let mut encoder = FragmentEncoder::new(&schema).unwrap();
        for batch in batches {
            encoder.push_batch(batch).unwrap();
        }
        let files = MemoryFiles::default();
        let fragment = encoder.finish().unwrap().store_in_memory(&files, 0);
        fragment.has_sorted_keys
    };
    let [first, last] = [0, 200].map(|offset| rows.slice(offset, 100));
    assert!(encode(&[first.clone(), last.clone()]));
    let swapped = [last, first];
    assert!(!encode(&swapped));
    assert!(!encode(
        &[concat_batches(&rows.schema(), &swapped).unwrap()]
    ));
}
