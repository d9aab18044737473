//! Chooses the schema of an input, and reads its validated rows.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;

use arrow_array::RecordBatch;
use stagedex_core::{ColumnType, Error, ErrorKind, Result, Schema};

use super::batches::{InputPart, exclude_rows};
use super::descriptor::Input;
use super::format::InputFormat;
use super::inferred_columns::{align_inferred_columns, align_typed_columns};
use super::json_examples::ExampleRow;
use super::normalizer::{MissingColumns, Normalizer};
use super::omissions::PartialRows;
use super::parquet_file::{ParquetFile, Selection};
use super::survey::{self, widen_columns};
use super::time_survey::TimeSurvey;
use super::untyped_survey::UntypedSurvey;
use super::widening::NumberSurvey;
use super::{
    csv_inference, directories, ipc, json_inference, json_lines, pandas_metadata, schema_checks,
    schema_inference,
};

fn list_names(schema: &Schema) -> impl Iterator<Item = &String> {
    schema.columns.iter().map(|column| &column.name)
}

impl Input {
    /// A hash of everything that supplies values: the input's bytes, and the partitions in its name.
    pub fn fingerprint(&self) -> u128 {
        directories::hash_partitions(self, self.fingerprint)
    }

    /// Returns the schema in which a table with `table_schema` stores this input: the inferred one
    /// if the table has no columns, and otherwise the table's, widened as the input requires.
    /// [`Schema::merge_types`] applies it to the table.
    pub fn choose_schema(&self, table_schema: &Schema) -> Result<Schema> {
        if table_schema.columns.is_empty() {
            let inferred = self.infer_schema(&table_schema.key)?;
            return Ok(inferred.unwrap_or_else(|| table_schema.clone()));
        }
        let input = self.with_table_columns(list_names(table_schema));
        self.guard_decoder(|| input.widen_schema(table_schema.clone()))
    }

    /// Returns the schema for `parts` of this input, which lacks some rows. The others require `selected`,
    /// and all require `widened`. A column keeps its type in `widened` unless the selected one holds the
    /// rows and can widen to it: without the number of an excluded row, `NaN` would be text.
    pub fn narrow_schema(
        &self,
        parts: &[InputPart],
        selected: &Schema,
        widened: &Schema,
    ) -> Result<Schema> {
        let holds_rows = |schema: &Schema| {
            let read_part = |part| {
                self.read_partial_rows(part, schema)?
                    .try_for_each(|it| it.map(drop))
            };
            match parts.iter().try_for_each(read_part) {
                Err(error) if error.kind == ErrorKind::InvalidInput => Ok(false),
                result => result.map(|()| true),
            }
        };
        let mut narrowed = widened.clone();
        for (column, selected) in narrowed.columns.iter_mut().zip(&selected.columns) {
            let merged = selected.merge_column(column);
            if merged.is_some_and(|it| it.column_type == column.column_type) {
                *column = selected.clone();
            }
        }
        if narrowed == *widened || holds_rows(&narrowed)? {
            return Ok(narrowed);
        }
        let mut schema = widened.clone();
        for (index, column) in narrowed.columns.into_iter().enumerate() {
            let wide = std::mem::replace(&mut schema.columns[index], column);
            if schema.columns[index].column_type != wide.column_type && !holds_rows(&schema)? {
                schema.columns[index] = wide;
            }
        }
        Ok(schema)
    }

    /// Returns those of `names` that this input has as a column, even of nulls, or as a partition.
    pub fn find_column_names(&self, names: &[String]) -> Result<Vec<String>> {
        let input = self.with_table_columns(names.iter());
        let are_present = self.guard_decoder(|| survey::find_columns(&input, names))?;
        let names = names.iter().zip(are_present);
        let found = names
            .filter(|(name, is_present)| *is_present || directories::has_partition(self, name));
        Ok(found.map(|(name, _)| name.clone()).collect())
    }

    /// Returns a row with every name in the objects of JSON Lines. Invalid lines are skipped.
    pub fn create_example_row(&self) -> Result<ExampleRow> {
        self.guard_decoder(|| ExampleRow::from_input(self))
    }

    /// Returns the schema that this input gives to a table whose key column is `key`, or `None`
    /// if the input has no rows.
    pub fn infer_schema(&self, key: &str) -> Result<Option<Schema>> {
        let input = self.with_table_columns([key.to_owned()].iter());
        input.infer_schema_with_key(key)
    }

    fn infer_schema_with_key(&self, key: &str) -> Result<Option<Schema>> {
        self.guard_decoder(|| {
            self.check_compressed_size()?;
            let schema = match self.format {
                InputFormat::JsonLines | InputFormat::Csv => {
                    json_inference::infer_schema(self, key)?
                }
                InputFormat::ArrowStream => schema_inference::infer_stream_schema(self, key)?,
                InputFormat::Parquet => schema_inference::infer_parquet_schema(self, key)?,
            };
            let complete =
                |schema| self.widen_schema(directories::add_partition_columns(schema, self)?);
            schema.map(complete).transpose()
        })
    }

    /// Fails if a column that CSV should keep as text is misspelled, or has another type already.
    fn check_string_columns(&self, schema: &Schema) -> Result<()> {
        let check_name = |name: &String| match &schema.find_column(name)?.1.column_type {
            ColumnType::Text => Ok(()),
            other => Err(Error::invalid_input(format!(
                "column {name:?} already has type {}",
                crate::format_column_type(other)
            ))),
        };
        let result = self.string_column_names.iter().try_for_each(check_name);
        result.map_err(|error| error.with_context("--string-columns (string_column_names)"))
    }

    fn widen_schema(&self, mut schema: Schema) -> Result<Schema> {
        if self.format == InputFormat::Csv {
            self.check_string_columns(&schema)?;
        }
        for column in &mut schema.columns {
            if column.column_type == ColumnType::Text
                && self.string_column_names.contains(&column.name)
            {
                column.can_widen = false;
            }
        }
        let earlier = schema.clone();
        widen_columns::<UntypedSurvey>(self, &mut schema)?;
        for (before, after) in earlier.columns.iter().zip(&schema.columns) {
            let had_text = before.is_untyped() && before.widening_limits.has_date_text;
            let is_text = after.column_type == ColumnType::Text && !after.can_widen;
            if self.format == InputFormat::Csv && had_text && is_text {
                csv_inference::check_later_text(self, before)?;
            }
        }
        schema_checks::check_widened_schema(&earlier, &schema)?;
        widen_columns::<NumberSurvey>(self, &mut schema)?;
        widen_columns::<TimeSurvey>(self, &mut schema)?;
        directories::fix_partition_types(&mut schema, self);
        Ok(schema)
    }

    /// Splits the input into parts of about `part_bytes` of decoded data, where its format allows.
    pub fn split_parts(&self, part_bytes: u64) -> Result<Vec<InputPart>> {
        match self.format {
            InputFormat::Parquet => {
                self.guard_decoder(|| Ok(ParquetFile::open(self)?.split_parts(part_bytes)))
            }
            _ => Ok(vec![InputPart {
                first_row: 0,
                stored_bytes: self.source.len(),
                buffer_bytes: 0,
                row_groups: 0..0,
            }]),
        }
    }

    /// Returns the number of rows in `part` of this Parquet input, without those that a view deletes.
    pub fn count_part_rows(&self, part: &InputPart) -> Result<u64> {
        self.guard_decoder(|| Ok(ParquetFile::open(self)?.count_live_rows(part)))
    }

    /// Returns the validated rows of `part`, in batches of at most about 8 MiB whose schema is
    /// [`crate::create_arrow_schema`] of `schema`. The iterator ends after an error.
    pub fn read_part(
        &self,
        part: &InputPart,
        schema: &Schema,
    ) -> Result<impl Iterator<Item = Result<RecordBatch>>> {
        let batches = self.read_part_with_omissions(part, schema)?;
        Ok(batches.map(|batch| Ok(batch?.rows)))
    }

    /// Like [`Self::read_part`], but also tells which optional columns the rows omit.
    pub fn read_part_with_omissions(
        &self,
        part: &InputPart,
        schema: &Schema,
    ) -> Result<impl Iterator<Item = Result<PartialRows>>> {
        self.normalize_part(part, schema, MissingColumns::Refuse)
    }

    /// Returns the rows of `part`, or all rows, of this Parquet input, without any validation. The
    /// caller stops at the first error.
    pub fn read_raw_rows(
        &self,
        part: Option<&InputPart>,
    ) -> Result<impl Iterator<Item = Result<RecordBatch>>> {
        let selection = Selection {
            part,
            ..Selection::default()
        };
        let mut batches =
            self.guard_decoder(|| ParquetFile::open(self)?.read_batches(selection))?;
        Ok(std::iter::from_fn(move || {
            let batch = self.guard_decoder(|| batches.next().transpose());
            Some(batch.transpose()?.map(|batch| batch.rows))
        }))
    }

    /// Like [`Self::read_part`], but the rows may omit any column except the key.
    pub fn read_partial_rows(
        &self,
        part: &InputPart,
        schema: &Schema,
    ) -> Result<impl Iterator<Item = Result<PartialRows>>> {
        self.normalize_part(part, schema, MissingColumns::Allow)
    }

    fn normalize_part(
        &self,
        part: &InputPart,
        schema: &Schema,
        missing_columns: MissingColumns,
    ) -> Result<impl Iterator<Item = Result<PartialRows>>> {
        let mut normalizer = Some(self.guard_decoder(|| {
            self.check_compressed_size()?;
            let input = &self.with_table_columns(list_names(schema));
            let mut batches = match self.format {
                InputFormat::JsonLines | InputFormat::Csv => {
                    json_lines::read_batches(input, schema)?
                }
                InputFormat::ArrowStream => {
                    let batches = exclude_rows(ipc::read_batches(&self.source), self, 0);
                    align_inferred_columns(batches, schema)
                }
                InputFormat::Parquet => {
                    let batches = ParquetFile::open(self)?.read_batches(Selection {
                        part: Some(part),
                        ..Selection::default()
                    })?;
                    exclude_rows(batches, self, part.first_row)
                }
            };
            batches = align_typed_columns(batches, schema);
            if missing_columns == MissingColumns::Allow {
                self.check_pandas_index(schema)?;
            }
            Normalizer::new(
                directories::fill_partition_columns(batches, input, schema, missing_columns)?,
                schema,
                missing_columns,
                self,
                part,
            )
        })?);
        Ok(std::iter::from_fn(move || {
            let active = normalizer.as_mut()?;
            let batch = self.guard_decoder(|| active.read_batch());
            normalizer.take_if(|_| batch.is_err());
            batch.transpose()
        }))
    }

    /// Fails if the unnamed index of this input's frame would replace the one that the table stores.
    fn check_pandas_index(&self, table_schema: &Schema) -> Result<()> {
        if !table_schema
            .columns
            .iter()
            .any(|column| pandas_metadata::is_level_name(&column.name))
        {
            return Ok(());
        }
        let schema = match self.format {
            InputFormat::JsonLines | InputFormat::Csv => None,
            InputFormat::Parquet => Some(ParquetFile::open(self)?.get_arrow_schema().into()),
            InputFormat::ArrowStream => {
                let batch = ipc::read_batches(&self.source).next().transpose()?;
                batch.map(|batch| batch.rows.schema())
            }
        };
        schema.map_or(Ok(()), |schema| {
            pandas_metadata::check_unnamed_levels(&schema)
        })
    }

    /// Compression is recognized by the first bytes, so only the name shows that all are missing.
    fn check_compressed_size(&self) -> Result<()> {
        if self.source.len() == 0 && InputFormat::is_compressed_path(Path::new(&self.name)) {
            return Err(Error::invalid_input(
                "the compressed data is truncated: it has 0 bytes",
            ));
        }
        Ok(())
    }

    /// Names the input in errors. The Arrow and Parquet decoders panic on some corrupt files.
    fn guard_decoder<T>(&self, decode: impl FnOnce() -> Result<T>) -> Result<T> {
        let result = catch_unwind(AssertUnwindSafe(decode));
        let result = result.unwrap_or_else(|_| Err(Error::invalid_input("the content is corrupt")));
        result.map_err(|error| error.with_context(&self.name))
    }
}
