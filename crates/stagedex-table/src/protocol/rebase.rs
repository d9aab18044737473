//! The conflict rules, and the application of a change to the latest manifest.
//!
//! Each cell says what happens to the row's transaction when the column's operation has committed
//! after its base. A drop of the table aborts every open transaction. A commit that compacts follows
//! the rules in `compaction` too, and one that replaces all rows those in `replacement`.
//!
//! | | a change of rows | build, `drop_index` | `auto_index` | restore |
//! | --- | --- | --- | --- | --- |
//! | append | schema recheck | segment recheck | segment recheck | both rechecks |
//! | upsert, update, delete | stale | segment recheck | segment recheck | stale |
//! | build | rebase | conflict if same name | rebase | conflict |
//! | `auto_index` | rebase | conflict if same name | conflict if same segment or fragment | conflict |
//! | restore | replace | replace | replace | replace |
//! | restore of indexes | stale | replace | replace | stale |
//! | `drop_index` | rebase | name and successor recheck | rebase | name and successor recheck |
//! | `add_column` | name recheck | rebase | rebase | name recheck |

use std::collections::BTreeSet;
use std::mem::discriminant;
use std::sync::Arc;

use roaring::MultiOps;
use stagedex_core::{
    Column, ColumnType, DeletionFile, DerivedFile, Error, FileRef, Fragment, FragmentId,
    MAX_COLUMN_COUNT, MAX_LEAF_COUNT, Result, Schema, Segment,
};

use super::row_segments::shift_segment;
use crate::{
    Change, Compaction, FragmentList, Index, IndexSegment, IndexUpdate, Manifest, NewIndex,
    NewRows, Replacement, RowUpdate, SegmentId, TableLayout, TransactionId,
};

/// Fails if the table was restored, or one of `index_names` was built, after `base_version`.
pub(super) fn check_build_conflict<'a>(
    latest: &Manifest,
    base_version: u64,
    index_names: impl IntoIterator<Item = &'a str>,
) -> Result<()> {
    if latest.restore_version > base_version {
        return Err(Error::conflict(format!(
            "the table was restored or replaced in version {}, after base version {base_version}",
            latest.restore_version
        )));
    }
    let mut indexes = index_names
        .into_iter()
        .filter_map(|name| latest.find_index(name));
    match indexes.find(|index| index.build_version > base_version) {
        Some(winner) => Err(Error::conflict(format!(
            "build {} committed index {:?} in version {}, after base version {base_version}",
            winner.build_id, winner.spec.name, winner.build_version
        ))),
        None => Ok(()),
    }
}

/// Fails if `next` adds leaves beyond the limit, which `latest` may predate.
fn check_added_leaves(latest: &Schema, next: &Schema) -> Result<()> {
    let leaf_count = next.count_leaves();
    if leaf_count > MAX_LEAF_COUNT && leaf_count > latest.count_leaves() {
        return Err(Error::invalid_input(format!(
            "the table would have {leaf_count} columns and nested fields; the limit is \
             {MAX_LEAF_COUNT}"
        )));
    }
    Ok(())
}

/// The successor of `latest` while one transaction's change is applied to it.
pub(super) struct Rebase<'a> {
    /// `None` in a preview, which accepts any file.
    layout: Option<TableLayout>,
    transaction: TransactionId,
    pub base_version: u64,
    pub latest: &'a Manifest,
    next: Manifest,
    /// The indexes, of a retained version, whose files a new segment may share.
    shared_indexes: &'a [Index],
    segment_count: u32,
}

impl<'a> Rebase<'a> {
    pub fn new(
        table: &str,
        transaction: TransactionId,
        base_version: u64,
        latest: &'a Manifest,
    ) -> Self {
        Self {
            layout: Some(TableLayout::new(table)),
            base_version,
            ..Self::new_preview(transaction, latest)
        }
    }

    /// Starts a rebase that no other commit conflicts with.
    pub fn new_preview(transaction: TransactionId, latest: &'a Manifest) -> Self {
        let mut next = latest.clone();
        next.version.number += 1;
        Self {
            layout: None,
            transaction,
            base_version: latest.version.number,
            latest,
            next,
            shared_indexes: &latest.indexes,
            segment_count: 0,
        }
    }

    pub fn apply_append(mut self, rows: &NewRows) -> Result<Manifest> {
        self.add_rows(rows)?;
        self.next.row_version = self.next.version.number;
        Ok(self.finish_write(false))
    }

    fn finish_write(mut self, changes_rows: bool) -> Manifest {
        // A new fragment is already removed if `if_greater` has skipped all of its rows.
        let mut new_ids = self.latest.next_fragment_id..self.next.next_fragment_id;
        if changes_rows || new_ids.any(|id| self.next.find_fragment(id).is_some()) {
            self.next.write_version = self.next.version.number;
        }
        self.next
    }

    /// The caller has checked that it undoes no write. An index that `replacement` lacks keeps only its
    /// definition.
    pub fn apply_replacement(mut self, replacement: &Replacement) -> Result<Manifest> {
        let (first_id, number) = (self.next.next_fragment_id, self.next.version.number);
        let resolution = replacement.resolution.as_ref();
        let kept_ids = resolution.iter().flat_map(|it| &it.kept_ids);
        let kept = kept_ids.filter_map(|&id| self.latest.find_fragment(id));
        self.next.fragments = FragmentList::from_iter(kept.cloned());
        let mut indexes = Vec::new();
        for index in &mut self.next.indexes {
            index.segments.clear();
            indexes.extend(replacement.find_index(&index.spec).cloned());
        }
        for segment in indexes.iter_mut().flat_map(|index| &mut index.segments) {
            *segment = shift_segment(std::mem::take(segment), first_id);
        }
        for kept in replacement.iterate_kept_indexes() {
            if let Some(index) = indexes.iter_mut().find(|index| index.spec == kept.spec) {
                index.segments.extend_from_slice(&kept.segments);
                index.derived_files.extend_from_slice(&kept.derived_files);
            }
        }
        self.add_rows(&replacement.rows)?;
        self.delete_rows(resolution.map_or(&[], |it| &it.deletions))?;
        (self.next.write_version, self.next.restore_version) = (number, number);
        self.next.erasure.record_replacement(first_id);
        self.apply_build(&indexes)
    }

    /// The caller has checked that no rows changed after `update.evaluated_version`.
    pub fn apply_update(mut self, update: &RowUpdate) -> Result<Manifest> {
        self.change_rows(update)?;
        let mut ids = update.deletions.iter().map(|(id, _)| *id);
        let has_deletions = ids.any(|id| id < self.latest.next_fragment_id);
        // The writes of a group may cancel each other, and each is still a write.
        Ok(self.finish_write(has_deletions || update.row_count > 0))
    }

    fn change_rows(&mut self, update: &RowUpdate) -> Result<()> {
        if let Some(rows) = &update.new_rows {
            self.add_rows(rows)?;
        }
        self.attach_derived_files(&update.derived_files)?;
        self.delete_rows(&update.deletions)
    }

    /// Applies [`RowUpdate::deletions`].
    fn delete_rows(&mut self, files: &[(FragmentId, DeletionFile)]) -> Result<()> {
        for (id, deletions) in files {
            let current = self.latest.find_fragment(*id);
            let current_file = current.and_then(|it| it.deletions.as_ref()?.file.as_ref());
            if let Some(file) = deletions
                .file
                .as_ref()
                .filter(|&it| Some(it) != current_file)
            {
                self.check_ownership(file)?;
            }
            let fragment = (self.next.fragments.find_mut(*id))
                .ok_or_else(|| Error::invalid_input(format!("fragment {id} does not exist")))?;
            let row_count = u64::from(fragment.row_count);
            let expected = row_count - fragment.count_live_rows()..=row_count;
            if !expected.contains(&deletions.rows.row_count) {
                return Err(Error::invalid_input(format!(
                    "fragment {id} must have {expected:?} deleted rows, but would have {}",
                    deletions.rows.row_count
                )));
            }
            fragment.deletions = Some(deletions.clone());
        }
        for &(id, _) in files {
            if self
                .next
                .find_fragment(id)
                .is_some_and(|it| it.count_live_rows() == 0)
            {
                self.next.fragments.remove(id);
            }
        }
        self.next.row_version = self.next.version.number;
        Ok(())
    }

    pub fn apply_restore(self, source: &Manifest) -> Manifest {
        let version = self.next.version;
        let schema = Schema {
            next_column_id: self.next.schema.next_column_id,
            ..Schema::clone(&source.schema)
        };
        Manifest {
            version,
            schema: Arc::new(schema),
            next_fragment_id: self.next.next_fragment_id,
            row_version: version.number,
            write_version: version.number,
            restore_version: version.number,
            erasure: self.next.erasure.apply_restore(source.erasure),
            replica_count: self.next.replica_count,
            ..source.clone()
        }
    }

    /// The caller has checked that no rows changed after `updates` were computed.
    pub fn apply_index_restore(
        mut self,
        source: &'a Manifest,
        updates: &[IndexUpdate],
    ) -> Result<Manifest> {
        self.shared_indexes = &source.indexes;
        self.next.indexes.clone_from(&source.indexes);
        self.next.restore_version = self.next.version.number;
        // A restore of the whole table may have removed derived files that these indexes need.
        let mut missing_files = Vec::new();
        let is_unchanged = |earlier: &&Column| {
            let column = self.latest.schema.find_column(&earlier.name);
            column.is_ok_and(|(_, column)| column.can_use_index_of(earlier))
        };
        let unchanged_columns = source.schema.columns.iter().filter(is_unchanged);
        let column_ids = Vec::from_iter(unchanged_columns.map(|column| column.id));
        for fragment in &self.latest.fragments {
            let earlier = source.find_fragment(fragment.id).into_iter();
            for file in earlier.flat_map(|earlier| &earlier.derived_files) {
                if column_ids.contains(&file.column_id)
                    && fragment
                        .find_derived_files(file.column_id, &file.encoding)
                        .next()
                        .is_none()
                {
                    missing_files.push((fragment.id, file.clone()));
                }
            }
        }
        self.next.attach_derived_files(&missing_files);
        self.apply_index_updates(updates)
    }

    /// Writers that still have the old schema commit null in the new column.
    pub fn apply_column_addition(
        mut self,
        name: &str,
        column_type: &ColumnType,
    ) -> Result<Manifest> {
        let schema = Arc::make_mut(&mut self.next.schema);
        let position = schema.columns.len();
        if position == 0 {
            return Err(Error::invalid_input(
                "the table has no columns yet; append rows first, or create it with a schema",
            ));
        }
        if schema.find_column(name).is_ok() {
            return Err(Error::conflict(format!("column {name:?} already exists")));
        }
        if position >= MAX_COLUMN_COUNT {
            return Err(Error::invalid_input(format!(
                "the table already has {position} columns; the limit is {MAX_COLUMN_COUNT}"
            )));
        }
        schema.add_column(name, column_type.clone());
        schema.columns[position].is_optional = true;
        check_added_leaves(&self.latest.schema, schema)?;
        self.next
            .fragments
            .update_fragments(|_| true, |fragment| fragment.column_bytes.push(0));
        Ok(self.next)
    }

    /// The caller has checked that `change` has no conflict, and must check the result.
    pub fn apply_compaction(
        mut self,
        compaction: &Compaction,
        change: &Change,
    ) -> Result<Manifest> {
        let (first_id, source_ids) = (self.next.next_fragment_id, compaction.collect_source_ids());
        for id in source_ids {
            self.next.fragments.remove(id);
        }
        self.change_rows(&compaction.create_update(first_id)?)?;
        self.next.erasure.record_compaction();
        match change.assign_compacted_ids(first_id)? {
            Change::Build(indexes) => self.apply_build(&indexes),
            Change::AutoIndex(updates) => self.apply_auto_index(&updates),
            _ => Err(Error::invalid_input(
                "only a build or auto_index can compact",
            )),
        }
    }

    pub fn apply_index_drop(mut self, name: &str, next_default: Option<&str>) -> Result<Manifest> {
        self.next.remove_index(name, next_default)?;
        Ok(self.next)
    }

    /// The caller has checked that the build has no conflict.
    pub fn apply_build(mut self, indexes: &[NewIndex]) -> Result<Manifest> {
        self.latest
            .check_type_changes(indexes.iter().map(|index| &index.spec))?;
        for new_index in indexes {
            let replaced = self.latest.find_index(&new_index.spec.name);
            let index_type = discriminant(&new_index.spec.kind);
            let rebuilt = replaced.filter(|index| discriminant(&index.spec.kind) == index_type);
            let build_version = self.next.version.number;
            let index = Index {
                spec: Arc::new(new_index.spec.clone()),
                build_id: self.transaction,
                build_version,
                creation_version: rebuilt.map_or(build_version, |index| index.creation_version),
                segments: Vec::new(),
            };
            self.insert_index(index, &new_index.segments)?;
            self.attach_derived_files(&new_index.derived_files)?;
        }
        Ok(self.next)
    }

    /// A restore is a conflict even if it kept the index: it may have brought back rows that were
    /// deleted when the new segments were planned, and that they therefore lack.
    pub fn apply_auto_index(self, updates: &[IndexUpdate]) -> Result<Manifest> {
        let names = updates.iter().map(|update| update.name.as_str());
        check_build_conflict(self.latest, self.base_version, names)?;
        self.apply_index_updates(updates)
    }

    fn apply_index_updates(mut self, updates: &[IndexUpdate]) -> Result<Manifest> {
        for update in updates {
            let IndexUpdate { name, build_id, .. } = update;
            if name.is_empty() {
                self.attach_derived_files(&update.derived_files)?;
                continue;
            }
            let index = self.next.find_index(name);
            let Some(mut index) = index.filter(|index| index.build_id == *build_id).cloned() else {
                return Err(Error::conflict(format!(
                    "index {name:?} is no longer that of build {build_id}"
                )));
            };
            let old_count = index.segments.len();
            index
                .segments
                .retain(|entry| !update.replaced_segments.contains(&entry.id));
            if index.segments.len() + update.replaced_segments.len() != old_count {
                return Err(Error::conflict(format!(
                    "another commit already replaced a segment of index {name:?}"
                )));
            }
            self.insert_index(index, &update.new_segments)?;
            self.attach_derived_files(&update.derived_files)?;
        }
        Ok(self.next)
    }

    fn add_rows(&mut self, rows: &NewRows) -> Result<()> {
        if rows.schema.columns.is_empty() && rows.fragments.is_empty() {
            return Ok(());
        }
        let rows = rows.omit_ambiguous_files(&self.next);
        let rows = &*rows.omit_removed_columns(&self.next.schema);
        if self.next.schema.columns.is_empty() && rows.schema.key == self.next.schema.key {
            // A restore of version 1 removes the columns, but their ids stay used.
            let first_id = self.next.schema.next_column_id;
            let mut schema = rows.schema.clone();
            schema.next_column_id += first_id;
            for column in &mut schema.columns {
                column.id += first_id;
            }
            self.next.schema = Arc::new(schema);
        }
        if *self.next.schema != rows.schema {
            let merged = self.next.schema.merge_types(&rows.schema)?;
            check_added_leaves(&self.next.schema, &merged)?;
            self.next.schema = Arc::new(merged);
        }
        let first_id = self.next.next_fragment_id;
        for fragment in rows.create_fragments(&self.next.schema, first_id)? {
            for file in fragment.iterate_files() {
                self.check_ownership(file)?;
            }
            self.next.next_fragment_id = fragment.id + 1;
            self.next.fragments.insert(fragment);
        }
        self.add_row_segments(rows, first_id)
    }

    /// Discards the segments whose index was dropped or replaced.
    fn add_row_segments(&mut self, rows: &NewRows, first_id: FragmentId) -> Result<()> {
        if !rows.segments.is_empty() && rows.fragments.iter().any(|f| f.row_count == 0) {
            return Err(Error::invalid_input(
                "rows with segments have an empty fragment",
            ));
        }
        for entry in &rows.segments {
            if let Some(index) =
                entry.find_index(&self.next, |file| self.check_ownership(file).is_ok())
            {
                let segments = entry
                    .segments
                    .iter()
                    .map(|segment| shift_segment(segment.clone(), first_id));
                self.extend_index(index.clone(), &segments.collect::<Vec<_>>())?;
            }
        }
        Ok(())
    }

    /// Adds `segments` to `index`, and replaces the index of that name.
    fn insert_index(&mut self, index: Index, segments: &[Segment]) -> Result<()> {
        let current_files = self.shared_indexes.iter().flat_map(Index::iterate_files);
        let current_paths: BTreeSet<&str> = current_files.map(|file| &*file.path).collect();
        for file in segments.iter().flat_map(|segment| &segment.files) {
            if !current_paths.contains(&*file.path) {
                self.check_ownership(file)?;
            }
        }
        self.extend_index(index, segments)
    }

    /// Like [`Self::insert_index`], for segments whose files have been checked.
    fn extend_index(&mut self, mut index: Index, segments: &[Segment]) -> Result<()> {
        // No existing segment reaches the ids of appended fragments.
        let min_id = segments.iter().filter_map(|it| it.fragment_ids.min()).min();
        let existing = index
            .segments
            .iter()
            .filter(|it| it.segment.fragment_ids.max() >= min_id);
        let mut coverage = existing.map(|entry| &entry.segment.fragment_ids).union();
        for segment in segments {
            if let Some(id) = (&coverage & &segment.fragment_ids).min() {
                return Err(Error::conflict(format!(
                    "another segment of index {:?} already covers fragment {id}",
                    index.spec.name
                )));
            }
            if segment.fragment_ids.max() >= Some(self.next.next_fragment_id) {
                return Err(Error::invalid_input(format!(
                    "a segment of index {:?} covers a fragment that was never committed",
                    index.spec.name
                )));
            }
            coverage |= &segment.fragment_ids;
            index.segments.push(IndexSegment {
                id: SegmentId {
                    transaction: self.transaction,
                    ordinal: self.segment_count,
                },
                segment: Arc::new(segment.clone()),
            });
            self.segment_count += 1;
        }
        let indexes = &mut self.next.indexes;
        match indexes.binary_search_by(|other| other.spec.name.cmp(&index.spec.name)) {
            Ok(position) => indexes[position] = index,
            Err(position) => indexes.insert(position, index),
        }
        Ok(())
    }

    fn attach_derived_files(&mut self, files: &[(FragmentId, DerivedFile)]) -> Result<()> {
        for file in self.next.attach_derived_files(files) {
            self.check_ownership(file)?;
        }
        Ok(())
    }

    /// A file of another transaction may already be garbage, and garbage must stay garbage.
    fn check_ownership(&self, file: &FileRef) -> Result<()> {
        let layout = self.layout.as_ref();
        if layout.is_none_or(|layout| layout.is_file_of(&file.path, self.transaction)) {
            return Ok(());
        }
        Err(Error::invalid_input(format!(
            "file {:?} does not belong to transaction {}",
            file.path, self.transaction
        )))
    }
}

impl NewRows {
    /// Returns the fragments that a commit adds to a table with `schema`, with ids from `first_id`.
    pub fn create_fragments(
        &self,
        schema: &Schema,
        first_id: FragmentId,
    ) -> Result<Vec<Arc<Fragment>>> {
        let column_order = match_columns(schema, &self.schema)?;
        let mut ids = first_id..FragmentId::MAX;
        let fragments = self.fragments.iter().filter(|f| f.row_count > 0);
        let fragments = fragments.map(|fragment| {
            let get_bytes = |index: &Option<usize>| {
                index.map_or(Some(0), |index| fragment.column_bytes.get(index).copied())
            };
            let column_bytes: Option<Vec<u64>> = column_order.iter().map(get_bytes).collect();
            let mut derived_files = fragment.derived_files.clone();
            for file in &mut derived_files {
                file.column_id = self.translate_column_id(file.column_id, schema)?;
            }
            derived_files.sort_by_key(|file| file.offsets.start);
            Ok(Arc::new(Fragment {
                id: ids.next().ok_or_else(|| {
                    Error::invalid_input("the table has used all 2^32 fragment ids")
                })?,
                file: fragment.file.clone(),
                row_count: fragment.row_count,
                column_bytes: column_bytes
                    .ok_or_else(|| Error::invalid_input("column_bytes lacks a column"))?,
                deletions: None,
                key_range: fragment.key_range.clone(),
                has_sorted_keys: fragment.has_sorted_keys,
                derived_files,
            }))
        });
        fragments.collect()
    }

    /// Concurrent first appends each infer a schema, and may number the same columns differently.
    fn translate_column_id(&self, id: u32, schema: &Schema) -> Result<u32> {
        let column = self.schema.columns.iter().find(|column| column.id == id);
        let column = column.ok_or_else(|| {
            Error::invalid_input(format!("a derived file has the unknown column_id {id}"))
        })?;
        Ok(schema.find_column(&column.name)?.1.id)
    }
}

/// Returns the index in `input` of each column of `table`, or `None` for an omitted optional one.
fn match_columns(table: &Schema, input: &Schema) -> Result<Vec<Option<usize>>> {
    let create_error = |detail: String| {
        Error::invalid_input(format!("the rows do not have the table's schema: {detail}"))
    };
    if input.key != table.key {
        let detail = format!("the key is {:?}, expected {:?}", input.key, table.key);
        return Err(create_error(detail));
    }
    for column in &input.columns {
        table
            .find_column(&column.name)
            .map_err(|error| create_error(error.message))?;
    }
    table.merge_types(input)?;
    let find_index = |column: &Column| match input.find_column(&column.name) {
        Ok((index, _)) => Ok(Some(index)),
        Err(_) if column.is_optional => Ok(None),
        Err(_) => Err(create_error(format!("column {:?} is missing", column.name))),
    };
    table.columns.iter().map(find_index).collect()
}
