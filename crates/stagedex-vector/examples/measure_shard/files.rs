//! Index files in a directory. Refine files would be five times as large as the index, so their records
//! are generated when a search first reads them.

use std::collections::HashMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Mutex;

use bytes::Bytes;
use stagedex_core::{Error, FileRef, FileSource, MemoryFiles, RangeRequest, Result, copy_aligned};
use stagedex_generator::Generator;
use stagedex_vector::RefineEncoder;

pub struct DirectoryFiles<'a>(pub &'a Path);

impl DirectoryFiles<'_> {
    pub fn write_file(&self, path: &str, chunks: &[Bytes]) -> Result<FileRef> {
        let files = MemoryFiles::default();
        let file = files.insert(path, chunks);
        if !path.contains("refine-") {
            std::fs::write(self.0.join(path), files.read_file(&file)?).map_err(Error::internal)?;
        }
        Ok(file)
    }
}

impl FileSource for DirectoryFiles<'_> {
    fn read_ranges(&self, requests: &[RangeRequest<'_>]) -> Result<Vec<Bytes>> {
        let read_range = |(file, range): &RangeRequest<'_>| {
            let mut content = vec![0; (range.end - range.start) as usize];
            File::open(self.0.join(&*file.path))?.read_exact_at(&mut content, range.start)?;
            Ok(copy_aligned(&[content.into()]))
        };
        let contents: std::io::Result<_> = requests.iter().map(read_range).collect();
        contents.map_err(Error::internal)
    }
}

/// Serves the refine files whose `checksum` was replaced with the id of their first row, plus one.
pub struct GeneratedRefineFiles<'a> {
    pub others: DirectoryFiles<'a>,
    pub generator: &'a Generator,
    pub dimension: usize,
    pub records: Mutex<HashMap<u64, Bytes>>,
}

impl FileSource for GeneratedRefineFiles<'_> {
    fn read_ranges(&self, requests: &[RangeRequest<'_>]) -> Result<Vec<Bytes>> {
        if requests.iter().any(|(file, _)| file.checksum == 0) {
            return self.others.read_ranges(requests);
        }
        let generate_record = |&id: &u64| {
            let (mut vector, mut record) = (vec![0.0; self.dimension], Vec::new());
            self.generator.generate_embedding(id, &mut vector);
            RefineEncoder::new(self.dimension).append_record(Some(&vector), &mut record);
            Bytes::from(record)
        };
        let mut records = self.records.lock().map_err(Error::internal)?;
        let get_record = |(file, range): &RangeRequest<'_>| {
            let id = file.checksum - 1 + range.start / (range.end - range.start);
            records
                .entry(id)
                .or_insert_with_key(generate_record)
                .clone()
        };
        Ok(requests.iter().map(get_record).collect())
    }
}
