//! A valid table in memory, of which an input replaces one metadata file.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use arrow_array::{ArrayRef, Int64Array, RecordBatch};
use arrow_schema::{DataType, Field, Schema};
use bytes::Bytes;
use parquet::arrow::{ArrowWriter, PARQUET_FIELD_ID_META_KEY};
use stagedex_core::{Error, Result};
use stagedex_lakehouse::{TableSnapshot, TableStore, create_view};
use stagedex_rows::{Input, InputReader};
use stagedex_storage::{SourceObject, SourceUrl};

const MAX_MEMORY_BYTES: u64 = 256 << 20;
const MAX_FILE_COUNT: usize = 100;

type ListSnapshot =
    fn(Arc<dyn TableStore>, &SourceUrl, Option<i64>, usize) -> Result<TableSnapshot>;

pub fn encode_parquet(rows: &RecordBatch) -> Vec<u8> {
    let mut writer = ArrowWriter::try_new(Vec::new(), rows.schema(), None).unwrap();
    writer.write(rows).unwrap();
    writer.into_inner().unwrap()
}

/// Returns three rows of the column `id`, whose field id is 1.
pub fn create_data_file() -> Vec<u8> {
    let metadata = [(PARQUET_FIELD_ID_META_KEY.to_owned(), "1".to_owned())];
    let field = Field::new("id", DataType::Int64, true)
        .with_metadata(std::collections::HashMap::from(metadata));
    let ids: ArrayRef = Arc::new(Int64Array::from(vec![1, 2, 3]));
    encode_parquet(&RecordBatch::try_new(Schema::new(vec![field]).into(), vec![ids]).unwrap())
}

/// Its data file is `s3://lake/t/rows.parquet`.
pub struct SampleTable {
    pub source: &'static str,
    /// By key.
    pub metadata_files: Vec<(&'static str, Vec<u8>)>,
    pub list_snapshot: ListSnapshot,
}

impl SampleTable {
    /// The first byte of a sample is the index of the file that it replaces.
    pub fn create_samples(&self, expected_row_count: usize) -> Vec<Vec<u8>> {
        let files = (0..).zip(&self.metadata_files);
        let samples =
            Vec::from_iter(files.map(|(index, (_, content))| [&[index], &content[..]].concat()));
        for sample in &samples {
            assert_eq!(self.read_sample(sample), Ok(expected_row_count));
        }
        samples
    }

    /// Returns the number of live rows.
    pub fn read_sample(&self, sample: &[u8]) -> Result<usize> {
        let (&index, content) = sample.split_first().unwrap_or((&0, &[]));
        let mut files = self.metadata_files.clone();
        files[usize::from(index) % self.metadata_files.len()].1 = content.into();
        files.push(("t/rows.parquet", create_data_file()));
        let store: Arc<dyn TableStore> = Arc::new(MemoryStore {
            objects: files
                .into_iter()
                .map(|(key, content)| (key, content.into()))
                .collect(),
            held_bytes: AtomicU64::default(),
        });
        let snapshot =
            (self.list_snapshot)(store.clone(), &self.source.parse()?, None, MAX_FILE_COUNT)?;
        let mut row_count = 0;
        for file in &snapshot.files {
            let input = store.open_parquet(&file.url, file.size_bytes)?;
            let (view, _memory) = create_view(&store, &snapshot.layout, file, &input, None)?;
            for rows in input.with_view(view).read_raw_rows(None)? {
                row_count += rows?.num_rows();
            }
        }
        Ok(row_count)
    }
}

struct MemoryStore {
    objects: BTreeMap<&'static str, Bytes>,
    held_bytes: AtomicU64,
}

fn check_memory(bytes: u64) -> Result<()> {
    let result = (bytes <= MAX_MEMORY_BYTES).then_some(());
    result.ok_or_else(|| Error::invalid_input("the memory limit is exceeded"))
}

impl TableStore for MemoryStore {
    fn read_objects(&self, urls: &[SourceUrl]) -> Result<Vec<Option<Bytes>>> {
        Ok(urls
            .iter()
            .map(|url| self.objects.get(url.key()).cloned())
            .collect())
    }

    fn list_objects_after(&self, directory: &SourceUrl, offset: &str) -> Result<Vec<SourceObject>> {
        let objects = self.objects.iter();
        let objects = objects.filter(|(key, _)| key.starts_with(directory.key()) && **key > offset);
        let objects = objects.map(|(key, content)| SourceObject {
            key: key.to_string(),
            size_bytes: content.len() as u64,
            e_tag: String::new(),
        });
        Ok(objects.collect())
    }

    fn open_parquet(&self, url: &SourceUrl, _: u64) -> Result<Input> {
        let content = self.objects.get(url.key());
        let content = content.ok_or_else(|| Error::invalid_input("it does not exist"))?;
        let reader = Arc::new(MemoryReader(content.clone()));
        Ok(Input::from_reader(url.key(), reader, content.len() as u64))
    }

    fn require_memory(&self, bytes: u64) -> Result<()> {
        check_memory(bytes.saturating_add(self.held_bytes.load(Relaxed)))
    }

    fn change_held_bytes(&self, old_bytes: u64, new_bytes: u64) {
        self.held_bytes
            .fetch_add(new_bytes.wrapping_sub(old_bytes), Relaxed);
    }
}

struct MemoryReader(Bytes);

impl InputReader for MemoryReader {
    fn read_ranges(&self, ranges: &[std::ops::Range<u64>]) -> std::io::Result<Vec<Bytes>> {
        Ok(ranges
            .iter()
            .map(|it| self.0.slice(it.start as usize..it.end as usize))
            .collect())
    }

    fn get_buffer_bytes(&self) -> u64 {
        32 << 20
    }

    fn require_memory(&self, bytes: u64) -> std::io::Result<()> {
        check_memory(bytes).map_err(std::io::Error::other)
    }
}
