//! Writes fragments, deletions and segments to memory, and edits the manifest directly.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow_array::RecordBatch;
use roaring::RoaringBitmap;
use stagedex_core::{
    DeletionFile, Fragment, FragmentId, FragmentIdMap, IndexKind, IndexSpec, MemoryFiles, Metric,
    PlanRequest, RowAddress, RowSpace, Schema, Segment, TOKENIZER_VERSION,
};
use stagedex_index::{LayeredFiles, LocalBuild, build_segments_locally};
use stagedex_rows::{FragmentCache, RowReader, create_memory_fragment};
use stagedex_search::{Snapshot, get_index_type};
use stagedex_table::{
    Change, IndexSegment, Manifest, NewIndex, SegmentId, TransactionId, VersionId,
};

pub struct TestTable {
    pub files: Arc<MemoryFiles>,
    pub manifest: Manifest,
    pub task_row_count: Option<u64>,
    pub parallelism: u32,
    deleted_offsets: BTreeMap<FragmentId, RoaringBitmap>,
    transaction_count: u64,
}

pub fn create_vector_spec(name: &str, column: &str, metric: Metric) -> IndexSpec {
    let kind = IndexKind::Vector {
        column: column.into(),
        metric,
        partition_count: None,
        quantizer: None,
        target_recall: None,
    };
    IndexSpec {
        name: name.into(),
        kind,
    }
}

pub fn create_text_spec(name: &str, columns: &[&str], positions: bool) -> IndexSpec {
    let kind = IndexKind::Text {
        columns: columns.iter().map(ToString::to_string).collect(),
        tokenizer: None,
        positions,
        tokenizer_version: TOKENIZER_VERSION,
    };
    IndexSpec {
        name: name.into(),
        kind,
    }
}

pub fn create_scalar_spec(column: &str) -> IndexSpec {
    let kind = IndexKind::Scalar {
        column: column.into(),
    };
    IndexSpec {
        name: column.into(),
        kind,
    }
}

impl TestTable {
    pub fn new(schema: Schema) -> Self {
        Self {
            files: Arc::default(),
            manifest: Manifest {
                version: VersionId {
                    incarnation: 1,
                    number: 1,
                },
                schema: Arc::new(schema),
                auto_index: false,
                replica_count: 2,
                fragments: stagedex_table::FragmentList::default(),
                indexes: Vec::new(),
                next_fragment_id: 0,
                row_version: 1,
                write_version: 1,
                restore_version: 0,
                erasure: Default::default(),
                layout_cache: stagedex_table::LayoutCache::default(),
            },
            task_row_count: Some(1000),
            parallelism: 1,
            deleted_offsets: BTreeMap::new(),
            transaction_count: 0,
        }
    }

    pub fn create_snapshot(&self) -> Arc<Snapshot> {
        Arc::new(Snapshot::new(
            "products",
            Arc::new(self.manifest.clone()),
            &[],
        ))
    }

    /// Appends one fragment, which no index covers.
    pub fn append_batch(&mut self, batch: &RecordBatch) -> FragmentId {
        let id = self.manifest.next_fragment_id;
        let fragment = create_memory_fragment(&self.files, id, &self.manifest.schema, batch);
        self.manifest.fragments.insert(Arc::new(fragment.unwrap()));
        self.manifest.next_fragment_id += 1;
        id
    }

    /// Adds a segment of the last fragment to each index, with the ordinal 0, as a writer does.
    pub fn index_last_fragment(&mut self, shard_index: u32) {
        let mut fragment = Fragment::clone(self.manifest.fragments.iter().next_back().unwrap());
        let rows = RowSpace::new(vec![Arc::new(Fragment {
            id: 0,
            ..fragment.clone()
        })]);
        for position in 0..self.manifest.indexes.len() {
            let index = self.manifest.indexes[position].clone();
            let mut build = self.build_segments(
                &index.spec,
                &rows,
                rows.as_single_shard(),
                Some(&index.segments[0].segment),
            );
            fragment
                .derived_files
                .extend(build.derived_files.into_iter().map(|(_, file)| file));
            let segment = Arc::new(Segment {
                fragment_ids: [fragment.id].into(),
                fragment_id_map: FragmentIdMap {
                    first_new_ordinal: 0,
                    shift: fragment.id,
                },
                shard_index,
                ..build.segments.remove(0)
            });
            let id = SegmentId {
                transaction: self.create_transaction_id(),
                ordinal: 0,
            };
            self.manifest.indexes[position]
                .segments
                .push(IndexSegment { id, segment });
        }
        self.manifest.fragments.insert(Arc::new(fragment));
    }

    /// A fragment leaves the table with its last row.
    pub fn delete_rows(&mut self, addresses: impl IntoIterator<Item = RowAddress>) {
        for address in addresses {
            self.deleted_offsets
                .entry(address.fragment_id())
                .or_default()
                .insert(address.offset());
        }
        let transaction = self.create_transaction_id();
        let mut fragments = self.manifest.fragments.to_vec();
        for fragment in &mut fragments {
            if let Some(offsets) = self.deleted_offsets.get(&fragment.id) {
                let path = format!("{transaction}/{}.deletions", fragment.id);
                Arc::make_mut(fragment).deletions = Some(DeletionFile::new(
                    self.files
                        .insert(&path, &[DeletionFile::encode_offsets(offsets)]),
                    offsets
                        .iter()
                        .map(|offset| RowAddress::new(fragment.id, offset))
                        .collect(),
                ));
            }
        }
        fragments.retain(|fragment| fragment.count_live_rows() > 0);
        self.manifest.fragments = fragments.into_iter().collect();
    }

    pub fn is_live(&self, address: RowAddress) -> bool {
        let offsets = self.deleted_offsets.get(&address.fragment_id());
        offsets.is_none_or(|offsets| !offsets.contains(address.offset()))
    }

    /// Creates or replaces indexes, with the fragments striped over `shard_count` shards.
    pub fn build_indexes(&mut self, specs: &[IndexSpec], shard_count: usize) {
        let indexes = specs
            .iter()
            .map(|spec| self.build_index(spec, shard_count))
            .collect();
        let transaction = self.create_transaction_id();
        self.manifest = self
            .manifest
            .preview_change(transaction, &Change::Build(indexes));
        assert_eq!(
            self.manifest.find_index(&specs[0].name).unwrap().build_id,
            transaction
        );
    }

    fn build_index(&mut self, spec: &IndexSpec, shard_count: usize) -> NewIndex {
        let select_shard = |index| {
            self.manifest
                .fragments
                .iter()
                .skip(index)
                .step_by(shard_count)
        };
        let shards: Vec<Vec<_>> = (0..shard_count)
            .map(|index| select_shard(index).cloned().collect())
            .collect();
        let group_length = if get_index_type(&spec.kind).shares_model() {
            shard_count
        } else {
            1
        };
        let mut index = NewIndex {
            spec: spec.clone(),
            segments: Vec::new(),
            derived_files: Vec::new(),
        };
        for group in shards.chunks(group_length) {
            let (mut ranges, mut end) = (Vec::new(), 0);
            for fragments in group {
                let start = end;
                end += RowSpace::new(fragments.clone()).row_count();
                ranges.push(start..end);
            }
            let build = self.build_segments(spec, &RowSpace::new(group.concat()), &ranges, None);
            index.segments.extend(build.segments);
            index.derived_files.extend(build.derived_files);
        }
        for (segment, shard_index) in index.segments.iter_mut().zip(0..) {
            segment.shard_index = shard_index;
        }
        index
    }

    fn build_segments(
        &mut self,
        spec: &IndexSpec,
        rows: &RowSpace,
        shard_row_ranges: &[std::ops::Range<u64>],
        base_segment: Option<&Segment>,
    ) -> LocalBuild {
        let prefix = self.create_transaction_id().to_string();
        let (schema, memory) = (&self.manifest.schema, &*self.files);
        let request = PlanRequest {
            spec,
            schema,
            rows,
            shard_row_ranges,
            base_segment,
            replaced_segment: None,
            query_sample: None,
            task_row_count: self.task_row_count,
            parallelism: self.parallelism,
            task_memory_bytes: 1 << 30,
            min_read_bytes: 1,
        };
        let reader = RowReader::new(schema.clone(), memory, FragmentCache::new(16 << 20));
        let files = LayeredFiles {
            memory,
            fallback: memory,
        };
        build_segments_locally(
            get_index_type(&spec.kind),
            &request,
            &reader,
            &files,
            &prefix,
        )
        .unwrap()
    }

    fn create_transaction_id(&mut self) -> TransactionId {
        self.transaction_count += 1;
        TransactionId {
            number: self.transaction_count,
            request_id: 0,
        }
    }
}
