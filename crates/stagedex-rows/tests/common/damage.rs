//! Reads a fragment whose content is arbitrary, for the mutation test and the fuzz target.
//!
//! Checksums reject such files first; this checks that the decoders do not rely on that.

use std::sync::LazyLock;

use bytes::Bytes;
use stagedex_index::MemoryTable;
use stagedex_rows::{FragmentCache, RowReader, create_memory_fragment};

use super::*;

struct ValidFragment {
    schema: Arc<Schema>,
    fragment: Fragment,
    /// The pages and the layout, which this crate decodes.
    body: Bytes,
    footer: Bytes,
}

/// It has the columns whose pages this crate decodes itself.
static ORIGINAL: LazyLock<ValidFragment> = LazyLock::new(|| {
    let rows = generate_rows(&mut StdRng::seed_from_u64(2), 40, 2, 0.2);
    let table = MemoryTable::new("id", vec![rows.project(&[0, 2, 4]).unwrap()]);
    let files = MemoryFiles::default();
    let fragment = create_memory_fragment(&files, 0, &table.schema, &table.batches[0]).unwrap();
    let mut footer = files.get(&fragment.file.path).unwrap();
    ValidFragment {
        schema: table.schema.into(),
        body: footer.split_to(fragment.file.checksum_offset as usize),
        footer,
        fragment,
    }
});

/// Returns a fragment without its Parquet footer.
pub fn create_samples() -> Vec<Vec<u8>> {
    vec![ORIGINAL.body.to_vec()]
}

/// Scans the fragment that has `body`, and takes some of its rows.
pub fn read_sample(body: &[u8]) -> Result<()> {
    let (files, mut fragment) = (MemoryFiles::default(), ORIGINAL.fragment.clone());
    fragment.file = files.insert("damaged", &[body.to_vec().into(), ORIGINAL.footer.clone()]);
    fragment.file.checksum_offset = body.len() as u64;
    let fragments = [Arc::new(fragment)];
    let reader = RowReader::new(ORIGINAL.schema.clone(), &files, FragmentCache::new(1 << 20));
    let columns = ["id", "text", "vector"];
    let addresses = [39, 0, 7].map(|offset| RowAddress::new(0, offset));
    let results = [
        collect_rows(&reader, &[fragments[0].clone().into()], &columns).map(drop),
        reader.take_rows(&fragments, &addresses, &columns).map(drop),
    ];
    for error in results.iter().filter_map(|result| result.as_ref().err()) {
        let path = "damaged".into();
        assert_eq!(error.kind, ErrorKind::DamagedFile { path }, "{error}");
    }
    results.into_iter().collect()
}
