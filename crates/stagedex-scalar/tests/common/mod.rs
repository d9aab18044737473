//! Builds indexes for the tests.

pub mod damage;
mod final_files;

use std::sync::{Arc, Mutex};

use stagedex_core::*;
use stagedex_index::*;
use stagedex_scalar::*;

use self::final_files::RecordingContext;

/// Also checks that the segment has every file that the build did not write as intermediate.
pub fn build_index(
    table: &MemoryTable,
    column: &str,
    rows: &RowSpace,
    task_row_count: Option<u64>,
    memory: &MemoryFiles,
) -> Result<Segment> {
    let spec = IndexSpec {
        name: column.into(),
        kind: IndexKind::Scalar {
            column: column.into(),
        },
    };
    let request = PlanRequest {
        spec: &spec,
        schema: &table.schema,
        rows,
        shard_row_ranges: rows.as_single_shard(),
        base_segment: None,
        replaced_segment: None,
        query_sample: None,
        task_row_count,
        parallelism: 1,
        task_memory_bytes: 100_000,
        min_read_bytes: 1,
    };
    let final_files = &Mutex::default();
    let mut build = run_graph_locally(&ScalarIndex, &request, &|task, task_index| {
        let context = RecordingContext {
            path_prefix: format!("{column}/{task_index}"),
            table,
            files: memory,
            final_files,
        };
        ScalarIndex.run_task(task, &context)
    })?;
    let segment = build.segments.swap_remove(0);
    assert_eq!(final_files.lock().unwrap().len(), segment.files.len());
    Ok(segment)
}

/// Returns the live rows that match `filter`, once for each way of finding them. With `is_loaded`, the
/// indexes are in memory, and so is the order of a column named `key`. Each way then runs with the
/// values and key hashes of no block, of some blocks and of all.
pub fn match_rows(
    table: &MemoryTable,
    rows: &RowSpace,
    filter: &Filter,
    indexes: &[(&str, &Segment)],
    files: &MemoryFiles,
    is_loaded: bool,
) -> Result<Vec<Vec<RowAddress>>> {
    let fragments = Arc::new(FragmentSet::new(rows.fragments().to_vec()));
    let (context, mut coverages) = (MemoryContext::new(files), Vec::new());
    for &(column, segment) in indexes {
        if is_loaded {
            context.load_segment(&ScalarIndex, segment)?;
        }
        let coverage = Coverage::new(&fragments, vec![Arc::new(segment.clone())]);
        coverages.push((column.to_owned(), Arc::new(coverage)));
    }
    if is_loaded && table.schema.find_column("key").is_ok() {
        for fragment in rows.fragments() {
            let order = Arc::new(KeyOrder::compute(fragment, "key", table)?);
            context.get_object(KeyOrder::get_key(fragment), &mut |_| Ok((order.clone(), 0)))?;
        }
    }
    let scope = FilterScope::new(Arc::new(table.schema.clone()), fragments, coverages);
    let mut results = Vec::from(run_matchers(table, rows, filter, &scope, &context)?);
    if is_loaded {
        for stride in [2, 1] {
            load_blocks(table, filter, &scope, &context, stride)?;
            results.extend(run_matchers(table, rows, filter, &scope, &context)?);
        }
    }
    Ok(results)
}

/// Loads every `stride`-th block of each column of `filter`.
fn load_blocks(
    table: &MemoryTable,
    filter: &Filter,
    scope: &FilterScope,
    context: &dyn SearchContext,
    stride: usize,
) -> Result<()> {
    let table = MemoryTable {
        schema: table.schema.clone(),
        ..MemoryTable::new("", table.batches.clone())
    };
    for (index, name) in filter.columns().into_iter().enumerate() {
        let (_, column) = table.schema.find_column(name)?;
        for block in scope
            .get_blocks()
            .blocks()
            .iter()
            .skip(index % stride)
            .step_by(stride)
        {
            if name == "key" {
                context.get_typed_object(KeyHashes::get_key(block), |_| {
                    Ok((KeyHashes::compute(block, name, &table)?, 0))
                })?;
            } else if RowBuckets::estimate_bytes(column, 0).is_some() {
                let key = ColumnValues::get_key(ColumnValues::compute_column_key(column), block);
                context.get_typed_object(key, |_| {
                    Ok((
                        ColumnValues::compute(column, &block.create_slices(), &table)?,
                        0,
                    ))
                })?;
            }
        }
    }
    Ok(())
}

fn run_matchers(
    table: &MemoryTable,
    rows: &RowSpace,
    filter: &Filter,
    scope: &FilterScope,
    context: &dyn SearchContext,
) -> Result<[Vec<RowAddress>; 4]> {
    let sources = FilterSources {
        context,
        rows: table,
        cached_rows: table,
        text_match_rows: &[],
        thread_count: 1,
    };
    let create_matcher = || Matcher::new(filter, scope, sources);
    let (matcher, mut tested) = (create_matcher()?, Vec::new());
    for (position, fragment) in rows.fragments().iter().enumerate() {
        for address in (0..fragment.row_count).map(|offset| RowAddress::new(fragment.id, offset)) {
            match matcher.decide_row(position, address) {
                Some(is_match) => tested.extend(is_match.then_some(address)),
                None => tested.extend(matcher.read_matches(vec![address])?),
            }
        }
    }
    let (matcher, mut by_fragment) = (create_matcher()?, RowSet::default());
    for fragment in matcher.iterate_fragments_by_key()? {
        let selection = FirstMatches {
            limit: usize::MAX,
            max_key: None,
            is_live: &|_| true,
        };
        by_fragment |= matcher.find_first_matches(&[fragment], selection)?;
    }
    let mut results = [
        tested,
        by_fragment.iter_addresses().collect(),
        create_matcher()?.list_rows()?,
        create_matcher()?.get_matches()?.iter_addresses().collect(),
    ];
    for addresses in &mut results {
        addresses.retain(|address| !table.deleted_rows.contains(address));
    }
    Ok(results)
}
